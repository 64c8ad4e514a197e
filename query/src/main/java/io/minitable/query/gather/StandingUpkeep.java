package io.minitable.query.gather;

import com.google.common.collect.Range;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ShardWork;
import io.minitable.query.fetch.Shards;
import io.minitable.query.fetch.Trace;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Retention;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.scheduling.Requester;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Updates the large standing results that nobody has asked for lately, before the shards forget the rows of their watermarks. So a
 * dashboard that is refreshed every five minutes is not merged anew each time. A small result is left to be sent again. It also
 * merges the successors of aging results.
 */
public final class StandingUpkeep {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Environment environment;
    private final StandingResults standing;
    private final SampleFetcher fetcher;
    private final WatermarkReader watermarks;
    private final Duration retention;

    public StandingUpkeep(
            Environment environment, StandingResults standing, SampleFetcher fetcher, WatermarkReader watermarks) {
        this.environment = environment;
        this.standing = standing;
        this.fetcher = fetcher;
        this.watermarks = watermarks;
        this.retention = Duration.of(Retention.micros(environment.settings()), ChronoUnit.MICROS);
    }

    /**
     * With two minutes of retention, a round starts every 20 s and takes the results that are over 80 s old. Those may not scan, since they may
     * never be asked for again. A renewal may, or else a panel soon would. It has its own thread, so that no idle result lapses meanwhile.
     */
    public void start() {
        Worker worker = environment.newBackgroundWorker("standing-upkeep", 2);
        Range<Duration> ages = Range.closed(retention.dividedBy(3).multipliedBy(2), retention);
        environment.loop().execute(() -> {
            repeat(worker, () -> standing.keepUp(ages, read -> latestShards(read, false)));
            repeat(worker, () -> standing.renewAging(read -> latestShards(read, true)));
        });
    }

    private void repeat(Worker worker, Runnable round) {
        environment.loop().schedule(retention.dividedBy(6), () -> {
            var _ = worker.run(round::run).whenComplete((_, _) -> repeat(worker, round));
        });
    }

    private Shards latestShards(Read.Partial read, boolean mayScan) {
        long tableId = read.table().id();
        WatermarkReading reading = Futures.await(watermarks.read(List.of(tableId), PATIENCE));
        var work = new ShardWork(new ShardWork.Terms(mayScan, Duration.ZERO, Duration.ZERO), new AtomicBoolean());
        return fetcher.shards(
                new SampleView(
                        reading,
                        reading.watermark(tableId),
                        System.nanoTime() + PATIENCE.toNanos(),
                        Requester.UNKNOWN,
                        Trace.NONE,
                        work,
                        () -> {}),
                new Cancellation());
    }
}
