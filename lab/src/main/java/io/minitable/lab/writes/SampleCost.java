package io.minitable.lab.writes;

import com.google.common.math.StatsAccumulator;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.commons.math3.distribution.TDistribution;

/**
 * What a sample costs the writes to its table. A compaction changes their speed by more than that, so the sample is
 * dropped and made many times, and each short phase with it is compared with its neighbour without.
 */
final class SampleCost {
    private static final Duration USUAL_PHASE = Duration.ofMillis(500);

    private final Sampler contender;
    private final Writers writers;
    private final int phaseMutations;
    private final Histogram usualNanos = new ConcurrentHistogram(3);
    private final Histogram backfillNanos = new ConcurrentHistogram(3);

    SampleCost(Sampler contender, Writers writers, int phaseMutations) {
        this.contender = contender;
        this.writers = writers;
        this.phaseMutations = phaseMutations;
    }

    /** The sample exists before and after. Each cycle has its phases in the order with, without, without, with. */
    void measure(int cycles) throws SQLException, InterruptedException {
        StatsAccumulator lostPercent = new StatsAccumulator();
        for (int cycle = 0; cycle < cycles; cycle++) {
            double sampledSeconds = timeBatches();
            contender.dropSample();
            double unsampledSeconds = timeBatches() + timeBatches();
            backfillBesideWrites();
            sampledSeconds += timeBatches();
            lostPercent.add(100 * (1 - unsampledSeconds / sampledSeconds));
        }
        double margin = new TDistribution(cycles - 1).inverseCumulativeProbability(0.975)
                * lostPercent.sampleStandardDeviation()
                / Math.sqrt(cycles);
        System.out.printf(
                "  the sample costs %.1f%% of the throughput, give or take %.1f at 95%% confidence%n",
                lostPercent.mean(), margin);
        System.out.printf(
                "  single writes' p99 is %.1f ms during backfills and %.1f ms before them%n",
                backfillNanos.getValueAtPercentile(99) / 1e6, usualNanos.getValueAtPercentile(99) / 1e6);
    }

    private double timeBatches() throws InterruptedException {
        long startNanos = System.nanoTime();
        writers.write(phaseMutations, WriteTrial.BATCH, _ -> {});
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private void backfillBesideWrites() throws InterruptedException {
        // The flush that the batches left must not count against the usual latency alone.
        writeSinglyFor(USUAL_PHASE, new ConcurrentHistogram(3));
        writeSinglyFor(USUAL_PHASE, usualNanos);
        FutureTask<Boolean> backfill = new FutureTask<>(() -> {
            contender.createSample();
            return true;
        });
        Thread.startVirtualThread(backfill);
        writers.writeWhile(_ -> !backfill.isDone(), 1, backfillNanos::recordValue);
        try {
            backfill.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("the backfill failed", e);
        }
    }

    private void writeSinglyFor(Duration time, Histogram latencyNanos) throws InterruptedException {
        long endNanos = System.nanoTime() + time.toNanos();
        writers.writeWhile(_ -> System.nanoTime() - endNanos < 0, 1, latencyNanos::recordValue);
    }
}
