package io.minitable.lab.writes;

import com.google.common.math.Quantiles;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.servers.ServerCpu;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Puts one contender through all the phases, and prints a line for each. */
final class WriteTrial implements AutoCloseable {
    static final int BATCH = 100;

    /** How many of the phases of a {@link SampleCost} write as much as a round. */
    private static final int PHASES_IN_A_ROUND = 25;

    private static final int SAMPLE_CHECKS = 5;

    private final Contender contender;
    private final WriteBenchCommand plan;
    private final Writers writers = new Writers();

    record Phase(long mutations, double seconds, double cpuSeconds) {
        Phase plus(Phase other) {
            return new Phase(mutations + other.mutations, seconds + other.seconds, cpuSeconds + other.cpuSeconds);
        }

        double perSecond() {
            return mutations / seconds;
        }

        double perCpuSecond() {
            return mutations / cpuSeconds;
        }
    }

    /** The phases are summed over the rounds, since a large compaction or vacuum falls in only some of them. */
    record Result(Phase batched, Phase single, double medianBackfillSeconds) {}

    WriteTrial(Contender contender, WriteBenchCommand plan) {
        this.contender = contender;
        this.plan = plan;
    }

    Result run(int sampleCycles) throws IOException, SQLException, InterruptedException {
        Crawl crawl = new Crawl(plan.seed, plan.rows);
        contender.start(crawl);
        writers.open(contender, crawl, plan);
        phase("load", plan.rows, BATCH);
        contender.createSample();
        phase("warm-up, batches", plan.mutations / 2, BATCH);
        phase("warm-up, singly", plan.singles / 2, 1);
        Phase batched = new Phase(0, 0, 0);
        Phase single = batched;
        List<Double> backfills = new ArrayList<>();
        for (int round = 0; round < plan.rounds; round++) {
            batched = batched.plus(phase("batches", plan.mutations, BATCH));
            single = single.plus(phase("singly", plan.singles, 1));
            contender.dropSample();
            backfills.add(backfill());
        }
        if (sampleCycles > 0) {
            new SampleCost(contender, writers, plan.mutations / PHASES_IN_A_ROUND).measure(sampleCycles);
        }
        verify();
        return new Result(batched, single, Quantiles.median().compute(backfills));
    }

    private Phase phase(String name, int mutations, int batch) throws InterruptedException {
        ServerCpu.awaitQuiet(contender.servers());
        Map<String, Double> before = ServerCpu.seconds(contender.servers());
        long startNanos = System.nanoTime();
        long written = writers.write(mutations, batch);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        ServerCpu.awaitQuiet(contender.servers());
        Map<String, Double> used = ServerCpu.seconds(contender.servers());
        used.replaceAll((job, after) -> after - before.getOrDefault(job, 0.0));
        Phase phase = new Phase(written, seconds, ServerCpu.total(used));
        System.out.printf(
                "  %-20s %,9.0f a second %,8.0f a CPU-second; microseconds each:",
                name, phase.perSecond(), phase.perCpuSecond());
        used.forEach((job, cpuSeconds) -> System.out.printf(" %s %.1f", job, cpuSeconds * 1e6 / phase.mutations()));
        System.out.println();
        return phase;
    }

    private double backfill() throws SQLException {
        long startNanos = System.nanoTime();
        contender.createSample();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf("  %-20s %9.2f s%n", "backfill", seconds);
        return seconds;
    }

    private void verify() throws SQLException, InterruptedException {
        Fingerprint expected = writers.expected();
        try (Connection connection = contender.connect()) {
            Fingerprint found = Fingerprint.of(connection, "docs");
            if (!found.equals(expected)) {
                throw new IllegalStateException("the table has " + found + " and should have " + expected);
            }
        }
        for (int check = 1; !contender.sampleIsExact(); check++) {
            if (check == SAMPLE_CHECKS) {
                throw new IllegalStateException("the sample differs from its source");
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
        System.out.printf("  checked: %,d rows, and the sample%n", expected.rows());
    }

    @Override
    public void close() throws SQLException {
        writers.close();
    }
}
