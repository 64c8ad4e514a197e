package io.minitable.workload.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Micros;
import io.minitable.workload.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MeasurementsTest {
    /** A hundred writes a second, from the middle of second 0 to the middle of second 10. */
    private static Measurements steadyRun() {
        Measurements run = new Measurements();
        for (int write = 50; write < 1_050; write++) {
            run.record(Measurements.WRITE, write * Micros.PER_SECOND / 100, 2_000);
        }
        return run;
    }

    @Test
    void theSummaryAndTheComparisonGiveTheTrueRateOfAStretch() {
        Measurements run = steadyRun();
        run.keepOnly(2, 7);

        assertThat(Report.summary(run)).containsPattern("writes a second +100\n");
        assertThat(new Comparison(run).line("stretch", run)).startsWith("stretch,100,2.0,");
    }

    @Test
    void whatSeveralProcessesSavedAddsUp(@TempDir Path dir) throws IOException, DataFormatException {
        for (String miss : List.of(Measurements.MISSED_ANSWERS, Measurements.FAILED_WRITES)) {
            Measurements part = steadyRun();
            part.count(miss, 3);
            part.save(dir);
        }

        Measurements all = new Measurements();
        for (Path file : History.find(List.of(dir), Measurements.SUFFIX)) {
            all.load(file);
        }
        assertThat(all.perSecond(Measurements.WRITE)).isEqualTo(200);
        assertThat(all.misses()).isEqualTo(6);
    }
}
