package io.minitable.lab.writes;

import com.google.common.math.Quantiles;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.servers.ServerCpu;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.jspecify.annotations.Nullable;

/** Puts one contender through all the phases, and prints a line for each. */
final class WriteTrial implements AutoCloseable {
    static final int BATCH = 100;

    /** How many of the phases of a {@link SampleCost} write as much as a round. */
    private static final int PHASES_IN_A_ROUND = 25;

    private static final int SAMPLE_CHECKS = 5;

    private final Contender contender;
    private final WriteBenchCommand plan;
    private final Writers writers = new Writers();

    record Phase(long mutations, double seconds, double cpuSeconds, double worstP99Millis) {
        Phase plus(Phase other) {
            return new Phase(
                    mutations + other.mutations,
                    seconds + other.seconds,
                    cpuSeconds + other.cpuSeconds,
                    Math.max(worstP99Millis, other.worstP99Millis));
        }

        double perSecond() {
            return mutations / seconds;
        }

        double perCpuSecond() {
            return mutations / cpuSeconds;
        }
    }

    /** The phases are summed over the rounds, since a large compaction or vacuum falls in only some of them. */
    record Result(Phase batched, Phase single, Phase steady, double medianBackfillSeconds) {}

    WriteTrial(Contender contender, WriteBenchCommand plan) {
        this.contender = contender;
        this.plan = plan;
    }

    Result run(int sampleCycles) throws IOException, SQLException, InterruptedException {
        Crawl crawl = new Crawl(plan.seed, plan.rows);
        contender.start(crawl);
        writers.open(contender, crawl, plan.seed, plan.rows, plan.clients, plan.sessions);
        Sampler sampler = contender instanceof Sampler able ? able : null;
        Load batches = latency -> writers.write(plan.mutations, BATCH, latency);
        Load singles = latency -> writers.write(plan.singles, 1, latency);
        phase("load", latency -> writers.load(plan.rows, latency));
        if (sampler != null) {
            sampler.createSample();
        }
        phase(
                "warm-up",
                latency -> batches.run(latency)
                        + singles.run(latency)
                        + steadily(plan.warmUpSeconds).run(latency));
        Phase batched = new Phase(0, 0, 0, 0);
        Phase single = batched;
        Phase steady = batched;
        List<Double> backfills = new ArrayList<>();
        for (int round = 0; round < plan.rounds; round++) {
            steady = steady.plus(phase("steadily", steadily(plan.steadySeconds)));
            single = single.plus(phase("singly", singles));
            batched = batched.plus(phase("batches", batches));
            if (sampler != null) {
                sampler.dropSample();
                backfills.add(backfill(sampler));
            }
        }
        if (sampler != null && sampleCycles > 0) {
            new SampleCost(sampler, writers, plan.mutations / PHASES_IN_A_ROUND).measure(sampleCycles);
        }
        verify(sampler);
        return new Result(
                batched,
                single,
                steady,
                backfills.isEmpty() ? Double.NaN : Quantiles.median().compute(backfills));
    }

    /** Writes, reports each request's nanoseconds, and returns the number of mutations. */
    private interface Load {
        long run(LongConsumer latencyNanos) throws InterruptedException;
    }

    private Load steadily(int seconds) {
        return latency -> writers.writeSteadily(plan.rate, Duration.ofSeconds(seconds), latency);
    }

    private Phase phase(String name, Load load) throws InterruptedException {
        var latencyNanos = new ConcurrentHistogram(2);
        ServerCpu.awaitQuiet(contender.servers());
        Map<String, Double> countedBefore = contender.counts();
        Map<String, Double> before = ServerCpu.seconds(contender.servers());
        long startNanos = System.nanoTime();
        long written = load.run(latencyNanos::recordValue);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        ServerCpu.awaitQuiet(contender.servers());
        Map<String, Double> used = ServerCpu.seconds(contender.servers());
        used.replaceAll((job, after) -> after - before.getOrDefault(job, 0.0));
        Phase phase = new Phase(written, seconds, ServerCpu.total(used), latencyNanos.getValueAtPercentile(99) / 1e6);
        System.out.printf(
                "  %-20s %,9.0f a second %,8.0f a CPU-second, p99 %5.1f ms; microseconds each:",
                name, phase.perSecond(), phase.perCpuSecond(), phase.worstP99Millis());
        used.forEach((job, cpuSeconds) -> System.out.printf(" %s %.1f", job, cpuSeconds * 1e6 / phase.mutations()));
        contender
                .counts()
                .forEach((what, count) -> System.out.printf(
                        "; %s %,.3f", what, (count - countedBefore.getOrDefault(what, 0.0)) / written));
        System.out.println();
        return phase;
    }

    private double backfill(Sampler sampler) throws SQLException {
        long startNanos = System.nanoTime();
        sampler.createSample();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf("  %-20s %9.2f s%n", "backfill", seconds);
        return seconds;
    }

    private void verify(@Nullable Sampler sampler) throws SQLException, InterruptedException {
        Fingerprint expected = writers.expected();
        Fingerprint found = contender.fingerprint();
        if (!found.equals(expected)) {
            throw new IllegalStateException("the table has " + found + " and should have " + expected);
        }
        for (int check = 1; sampler != null && !sampler.sampleIsExact(); check++) {
            if (check == SAMPLE_CHECKS) {
                throw new IllegalStateException("the sample differs from its source");
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
        System.out.printf("  checked: %,d rows%s%n", expected.rows(), sampler == null ? "" : ", and the sample");
    }

    @Override
    public void close() throws SQLException {
        writers.close();
    }
}
