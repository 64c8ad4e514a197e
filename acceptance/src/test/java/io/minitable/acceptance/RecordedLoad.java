package io.minitable.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.workload.check.Checker;
import io.minitable.workload.check.Verdict;
import io.minitable.workload.report.Measurements;
import io.minitable.workload.run.Plan;
import io.minitable.workload.run.Run;
import io.minitable.workload.run.Target;
import io.minitable.workload.run.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;

/** The main job, running on a test's cluster and recorded for the checker. */
public final class RecordedLoad implements AutoCloseable {
    private final Path history;
    private final Workload workload;
    private final Run run;
    private boolean running = true;

    /** Makes and fills the table, and starts the writers and the analysts. */
    public RecordedLoad(TestCluster cluster, Plan plan, Path history) throws IOException, SQLException {
        this(Target.of(cluster.local()), plan, history);
    }

    public RecordedLoad(Target target, Plan plan, Path history) throws IOException, SQLException {
        this.history = history;
        this.workload = new Workload(target, plan, history);
        workload.create();
        workload.load();
        this.run = workload.start();
    }

    public Measurements measurements() {
        return run.measurements();
    }

    public long acknowledgedWrites() {
        return measurements().total(Measurements.WRITE).getTotalCount();
    }

    /** Demands that no write has failed so far, and measures afresh. */
    public void restartMeasurements() {
        assertNoWriteFailed();
        run.restartMeasurements();
    }

    /** Ends the load, and judges all that was recorded, with a last reading of the table and its samples. */
    public Verdict assertPromisesKept() throws IOException, SQLException {
        close();
        workload.verify();
        Verdict verdict = Checker.check(history);
        assertThat(verdict.faults()).as("%s", verdict).isEmpty();
        assertNoWriteFailed();
        return verdict;
    }

    private void assertNoWriteFailed() {
        assertThat(measurements().counted(Measurements.FAILED_WRITES))
                .as("%s", measurements().counts())
                .isZero();
    }

    @Override
    public void close() throws IOException, SQLException {
        if (running) {
            running = false;
            run.close();
        }
    }
}
