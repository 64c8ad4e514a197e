package io.minitable.lab.failures;

import io.minitable.workload.report.Measurements;
import io.minitable.workload.report.Report;
import io.minitable.workload.run.Run;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** Prints a row for each phase of a run, with what its writers and analysts saw. */
final class PhaseTable {
    private static final String ROW = "%-26s %7s %8s %9s %9s %9s %8s %8s %8s %9s %9s %9s %7s %7s%n";

    private final Run run;

    interface Step {
        void run() throws IOException, SQLException, InterruptedException;
    }

    PhaseTable(Run run) {
        this.run = run;
        System.out.printf(
                ROW,
                "milliseconds",
                "took",
                "writes/s",
                "write p50",
                "write p99",
                "write max",
                "age p50",
                "age p99",
                "age max",
                "probe p50",
                "probe p99",
                "probe max",
                "missed",
                "biased");
    }

    void measure(String phase, Step step) throws IOException, SQLException, InterruptedException {
        run.restartMeasurements();
        long startNanos = System.nanoTime();
        step.run();
        long tookMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        Measurements measured = run.measurements();
        Histogram writes = measured.total(Measurements.WRITE);
        Histogram ages = measured.total(Measurements.ANSWER_AGE);
        Histogram probes = measured.total(AgeProbe.SERIES);
        System.out.printf(
                ROW,
                phase,
                tookMillis,
                1_000 * writes.getTotalCount() / Math.max(1, tookMillis),
                millis(writes, 50),
                millis(writes, 99),
                millis(writes, 100),
                millis(ages, 50),
                millis(ages, 99),
                millis(ages, 100),
                millis(probes, 50),
                millis(probes, 99),
                millis(probes, 100),
                measured.misses(),
                measured.counted(Measurements.BIASED_ANSWERS));
    }

    private static String millis(Histogram micros, double percentile) {
        return micros.getTotalCount() == 0
                ? "-"
                : String.format(Locale.ROOT, "%.1f", Report.millis(micros, percentile));
    }
}
