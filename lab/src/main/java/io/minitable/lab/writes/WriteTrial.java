package io.minitable.lab.writes;

import com.google.common.math.Quantiles;
import io.minitable.lab.servers.ServerCpu;
import io.minitable.lab.workload.Crawl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Puts one contender through all the phases, and prints a line for each. */
final class WriteTrial implements AutoCloseable {
    private static final int BATCH = 100;
    private static final int SAMPLE_CHECKS = 5;

    private final Contender contender;
    private final WriteBenchCommand plan;
    private final List<EditStream> streams = new ArrayList<>();
    private final List<Contender.Session> sessions = new ArrayList<>();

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
    record Result(Phase unsampled, Phase batched, Phase single, double medianBackfillSeconds) {
        /** With and without the sample together: either alone may have missed the large compactions. */
        double batchedPerCpuSecond() {
            return batched.plus(unsampled).perCpuSecond();
        }
    }

    WriteTrial(Contender contender, WriteBenchCommand plan) {
        this.contender = contender;
        this.plan = plan;
    }

    Result run() throws IOException, SQLException, InterruptedException {
        Crawl crawl = new Crawl(plan.seed, plan.rows);
        contender.start(crawl);
        for (int session = 0; session < plan.sessions; session++) {
            streams.add(new EditStream(crawl, plan.seed, session, plan.sessions, plan.rows / plan.sessions));
            sessions.add(contender.openSession());
        }
        phase("load", plan.rows, BATCH);
        contender.createSample();
        phase("warm-up, batches", plan.mutations / 2, BATCH);
        phase("warm-up, singly", plan.singles / 2, 1);
        Phase unsampled = new Phase(0, 0, 0);
        Phase batched = unsampled;
        Phase single = unsampled;
        List<Double> backfills = new ArrayList<>();
        for (int round = 0; round < plan.rounds; round++) {
            // Half before and half after, so that the table's growth favours neither.
            batched = batched.plus(phase("batches", plan.mutations / 2, BATCH));
            contender.dropSample();
            unsampled = unsampled.plus(phase("batches, no sample", plan.mutations, BATCH));
            backfills.add(backfill());
            batched = batched.plus(phase("batches", plan.mutations / 2, BATCH));
            single = single.plus(phase("singly", plan.singles, 1));
        }
        verify();
        return new Result(unsampled, batched, single, Quantiles.median().compute(backfills));
    }

    private Phase phase(String name, int mutations, int batch) throws InterruptedException {
        ServerCpu.awaitQuiet(contender.servers());
        Map<String, Double> before = ServerCpu.seconds(contender.servers());
        int batchesEach = Math.ceilDiv(mutations, batch * plan.sessions);
        long startNanos = System.nanoTime();
        write(batchesEach, batch);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        ServerCpu.awaitQuiet(contender.servers());
        Map<String, Double> used = ServerCpu.seconds(contender.servers());
        used.replaceAll((job, after) -> after - before.getOrDefault(job, 0.0));
        Phase phase = new Phase((long) batchesEach * batch * plan.sessions, seconds, ServerCpu.total(used));
        System.out.printf(
                "  %-20s %,9.0f a second %,8.0f a CPU-second; microseconds each:",
                name, phase.perSecond(), phase.perCpuSecond());
        used.forEach((job, cpuSeconds) -> System.out.printf(" %s %.1f", job, cpuSeconds * 1e6 / phase.mutations()));
        System.out.println();
        return phase;
    }

    private void write(int batchesEach, int batch) throws InterruptedException {
        List<Callable<Boolean>> writers = IntStream.range(0, plan.sessions)
                .<Callable<Boolean>>mapToObj(session -> () -> {
                    for (int i = 0; i < batchesEach; i++) {
                        sessions.get(session).write(streams.get(session).next(batch));
                    }
                    return true;
                })
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(plan.sessions)) {
            for (Future<Boolean> writer : threads.invokeAll(writers)) {
                if (writer.state() != Future.State.SUCCESS) {
                    throw new IllegalStateException("a write failed", writer.exceptionNow());
                }
            }
        }
    }

    private double backfill() throws SQLException {
        long startNanos = System.nanoTime();
        contender.createSample();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf("  %-20s %9.2f s%n", "backfill", seconds);
        return seconds;
    }

    private void verify() throws SQLException, InterruptedException {
        Fingerprint expected = streams.stream()
                .map(EditStream::expected)
                .reduce(Fingerprint::plus)
                .orElseThrow();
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
        for (Contender.Session session : sessions) {
            session.close();
        }
    }
}
