package io.minitable.gateway.peers;

import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.minitable.protocol.RecentHistogram;
import io.minitable.protocol.RecentHistogramList;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Histogram;
import io.minitable.rpc.methods.GatewayMethods;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Tells consoles what this gateway's histograms have counted in the last five minutes. It runs on the loop. */
public final class RecentHistograms {
    private static final Duration STEP = Duration.ofSeconds(10);
    private static final int STEPS = 30;

    private final Histogram histogram;
    private final Timer timer;

    /** The timer's counts, which only rise, after each step. */
    private final Deque<long[]> earlier = new ArrayDeque<>();

    private RecentHistograms(Histogram histogram, Environment environment) {
        this.histogram = histogram;
        this.timer = histogram.in(environment.meters());
        earlier.add(counts());
        environment.loop().every(STEP, this::step);
    }

    public static void serve(Environment environment) {
        List<RecentHistograms> all = Stream.of(Histogram.values())
                .map(histogram -> new RecentHistograms(histogram, environment))
                .toList();
        environment
                .rpc()
                .serve(
                        GatewayMethods.RECENT_HISTOGRAMS,
                        _ -> CompletableFuture.completedFuture(RecentHistogramList.newBuilder()
                                .addAllHistograms(all.stream()
                                        .map(RecentHistograms::recent)
                                        .toList())
                                .build()));
    }

    private void step() {
        earlier.add(counts());
        if (earlier.size() > STEPS) {
            earlier.remove();
        }
    }

    private long[] counts() {
        HistogramSnapshot snapshot = timer.takeSnapshot();
        return LongStream.concat(
                        Stream.of(snapshot.histogramCounts()).mapToLong(bucket -> (long) bucket.count()),
                        LongStream.of(snapshot.count()))
                .toArray();
    }

    private RecentHistogram recent() {
        long[] now = counts();
        long[] then = earlier.element();
        return RecentHistogram.newBuilder()
                .setName(histogram.name())
                .addAllCounts(IntStream.range(0, now.length)
                        .mapToObj(index -> now[index] - then[index])
                        .toList())
                .build();
    }
}
