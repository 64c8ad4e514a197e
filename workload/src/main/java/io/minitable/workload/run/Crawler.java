package io.minitable.workload.run;

import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.history.Event;
import io.minitable.workload.history.Event.Operation;
import io.minitable.workload.history.Event.Outcome;
import io.minitable.workload.history.Event.Page;
import io.minitable.workload.history.Recorder;
import io.minitable.workload.report.Measurements;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One Java client that writes and reads pages, and records what happened. For one thread. */
final class Crawler implements AutoCloseable {
    private static final int MAX_READS_IN_FLIGHT = 10_000;

    private final MinitableClient client;
    private final Table table;
    private final Recorder recorder;
    private final Predicate<String> covered;
    private final Measurements measurements;
    private final RandomGenerator random = new SplittableRandom();
    private final Semaphore readPermits = new Semaphore(MAX_READS_IN_FLIGHT);

    /** A write to make. A delete has no page. */
    record Intent(String url, Operation operation, @Nullable Page page) {}

    Crawler(Target target, Plan plan, Path historyDir, Measurements measurements) throws IOException {
        this.client = target.newClient();
        this.table = client.table(plan.table);
        this.recorder = new Recorder(historyDir, plan.coverage());
        this.covered = plan.coverage().keys();
        this.measurements = measurements;
    }

    RandomGenerator random() {
        return random;
    }

    /**
     * Sends the writes without waiting for them, unless too many are unfinished.
     *
     * @param due when each of them fell due, by its index
     */
    void write(List<Intent> intents, LongUnaryOperator due) {
        List<Write> writes = new ArrayList<>(intents.size());
        intents.forEach(intent -> writes.add(encode(intent)));
        long start = Recorder.nowMicros();
        measurements.record(Measurements.LATENESS, start, start - due.applyAsLong(0));
        List<CompletableFuture<WriteResult>> results = table.writeAll(writes);
        for (int i = 0; i < intents.size(); i++) {
            Intent intent = intents.get(i);
            long dueMicros = due.applyAsLong(i);
            results.get(i).whenComplete((result, failure) -> {
                long end = Recorder.nowMicros();
                Outcome outcome = failure == null ? outcomeOf(result) : outcomeOf(MinitableException.from(failure));
                if (failure == null) {
                    measurements.record(Measurements.WRITE, end, end - dueMicros);
                }
                if (covered.test(intent.url)) {
                    long timestamp = failure == null ? result.commitTimestamp() : 0;
                    recorder.record(
                            new Event.Write(intent.url, intent.operation, intent.page, outcome, timestamp, start, end));
                }
            });
        }
    }

    private Write encode(Intent intent) {
        Key key = table.key(intent.url);
        if (intent.page == null) {
            return Write.delete(key);
        }
        return intent.operation == Operation.PUT
                ? Write.put(key, Crawl.encode(Crawl.row(intent.url, intent.page, random), table.schema()))
                : Write.update(key, table.schema().patchOf(Crawl.changes(intent.page)));
    }

    private Outcome outcomeOf(WriteResult result) {
        if (result.applied()) {
            return Outcome.APPLIED;
        }
        measurements.count("updates and deletes that found no row", 1);
        return Outcome.SKIPPED;
    }

    private Outcome outcomeOf(MinitableException error) {
        measurements.count(Measurements.FAILED_WRITES, 1);
        measurements.count("write error " + error.state().code(), 1);
        return error.is(SqlState.OUTCOME_UNKNOWN) ? Outcome.UNKNOWN : Outcome.FAILED;
    }

    void read(String url, long dueMicros) {
        readPermits.acquireUninterruptibly();
        long start = Recorder.nowMicros();
        table.get(table.key(url)).whenComplete((row, failure) -> {
            long end = Recorder.nowMicros();
            if (failure == null) {
                measurements.record(Measurements.POINT_READ, end, end - dueMicros);
                if (covered.test(url)) {
                    recorder.record(new Event.SourceRead(
                            Event.Keys.only(url), row.map(Crawl::seen).stream().toList(), start, end));
                }
            } else {
                measurements.count("point reads failed", 1);
            }
            readPermits.release();
        });
    }

    /** Waits for all that was sent. */
    @Override
    public void close() {
        readPermits.acquireUninterruptibly(MAX_READS_IN_FLIGHT);
        client.close();
        recorder.close();
    }
}
