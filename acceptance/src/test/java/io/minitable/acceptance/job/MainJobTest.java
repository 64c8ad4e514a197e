package io.minitable.acceptance.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.RecordedLoad;
import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.node.Commands;
import io.minitable.workload.check.Checker;
import io.minitable.workload.check.Verdict;
import io.minitable.workload.history.ExcerptCommand;
import io.minitable.workload.report.Measurements;
import io.minitable.workload.run.Plan;
import io.minitable.workload.run.Run;
import io.minitable.workload.run.Target;
import io.minitable.workload.run.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@UnderLoad
class MainJobTest {
    @Test
    void everyDashboardAnswerIsExactUnderChurn(@TempDir Path history) throws IOException, SQLException {
        Plan plan = Plan.of(
                "--table=main_job",
                "--seed=1",
                "--rows=50000",
                "--rate=1000",
                "--tablets=6",
                "--analysts=6",
                "--refresh-seconds=2",
                "--probe-millis=200");
        try (RecordedLoad load = new RecordedLoad(TestCluster.shared(), plan, history)) {
            await().atMost(TestCluster.PATIENCE)
                    .until(() ->
                            load.measurements().total(Measurements.ANSWER_AGE).getTotalCount() >= 240);

            Verdict verdict = load.assertPromisesKept();
            assertThat(verdict.counted("estimates")).isGreaterThanOrEqualTo(240);
            assertThat(verdict.counted("pairs of nested samples")).isPositive();
        }
    }

    /**
     * Every analyst has panels of one top-level domain, whose few keys must be read at the source. The last two count the HTML pages by
     * language, which are too few at 1% and plenty at 10%. The others' filters leave a sample next to nothing.
     */
    @Test
    void answersAtTheAutomaticRateAreExactOnSamplesAndSourceAlike(@TempDir Path history)
            throws IOException, SQLException {
        Plan plan = Plan.of(
                "--table=automatic_job",
                "--seed=1",
                "--rows=30000",
                "--rate=500",
                "--tablets=3",
                "--analysts=7",
                "--refresh-seconds=2",
                "--cover=100%",
                "--auto=50%");
        try (RecordedLoad load = new RecordedLoad(TestCluster.shared(), plan, history)) {
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(List.of("off", "10%"))
                            .as("%s", load.measurements().counts())
                            .allMatch(origin -> load.measurements().counted(Measurements.CHOSEN + origin) >= 5));

            assertThat(load.assertPromisesKept().counted("estimates")).isGreaterThanOrEqualTo(10);
        } finally {
            TestCluster.shared().execute("DROP TABLE IF EXISTS automatic_job");
        }
    }

    @Test
    void eachPartChecksItsOwnKeysAndTheirExcerptsCheckThePanels(@TempDir Path dir) throws IOException, SQLException {
        Workload first = part(0, dir.resolve("0"));
        Workload second = part(1, dir.resolve("1"));
        first.create();
        first.load();
        second.load();
        try (Run run = first.start();
                Run other = second.start()) {
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> Stream.of(run, other)
                            .allMatch(each -> each.measurements()
                                            .total(Measurements.ANSWER_AGE)
                                            .getTotalCount()
                                    >= 60));
        }
        first.verify();
        second.verify();

        Path excerpts = dir.resolve("excerpts");
        for (Path history : List.of(dir.resolve("0"), dir.resolve("1"))) {
            Verdict own = Checker.of(List.of(history), Checker.Scope.OWN_KEYS).verdict();
            assertThat(own.faults()).as(own.toString()).isEmpty();
            assertThat(own.counted("sample rows")).isGreaterThan(400);
            assertThat(Checker.check(history).faults()).containsExactly(Verdict.Fault.WRONG_ESTIMATE);
            assertThat(Commands.of(new ExcerptCommand())
                            .execute("--up-to=1%", "--into=" + excerpts, history.toString()))
                    .isZero();
        }
        Verdict panels = Checker.check(excerpts);
        assertThat(panels.faults()).as(panels.toString()).isEmpty();
        assertThat(panels.counted("estimates")).isPositive();
    }

    private static Workload part(int part, Path history) throws IOException {
        Plan plan = Plan.of(
                "--table=shared_job",
                "--seed=2",
                "--rows=10000",
                "--rate=500",
                "--tablets=3",
                "--analysts=6",
                "--refresh-seconds=1",
                "--probe-millis=200",
                "--parts=2",
                "--part=" + part);
        return new Workload(Target.of(TestCluster.shared().local()), plan, history);
    }
}
