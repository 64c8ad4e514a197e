package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.BackupCommand;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupOrders;
import io.minitable.protocol.BackupRuns;
import io.minitable.rpc.methods.BackupMethods;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A job belongs to one run at a time, through changes of the controllers' leader. */
class BackupRunsTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 3);

    private BackupJob save(long run, long revision) {
        return cluster.call(
                BackupMethods.SAVE_JOB,
                BackupJob.newBuilder()
                        .setId(7)
                        .setRun(run)
                        .setRevision(revision)
                        .build());
    }

    private BackupOrders report(long... runs) {
        BackupRuns.Builder report = BackupRuns.newBuilder();
        LongStream.of(runs).forEach(run -> report.addRunsBuilder().setJobId(7).setRun(run));
        return cluster.call(BackupMethods.REPORT_RUNS, report.build());
    }

    @Test
    void aSilentRunLosesItsJobToOneOtherAndCanSaveNoMore() {
        BackupJob first = save(1, 1);
        for (int second = 0; second < 10; second++) {
            cluster.runSeconds(1);
            assertThat(report(1)).isEqualTo(BackupOrders.getDefaultInstance());
        }
        cluster.leader().crash();
        assertThat(report().getUnattendedList()).isEmpty();
        cluster.runSeconds(6);
        assertThat(report().getUnattendedList()).containsExactly(first);

        cluster.call(
                BackupMethods.COMMAND,
                BackupCommand.newBuilder().setCancelJobId(7).build());
        BackupJob taken = save(2, 2);

        assertThat(taken.getRun()).isEqualTo(2);
        assertThat(List.of(save(2, 2), save(3, 2), save(1, 2), save(1, 1))).containsOnly(taken);
        assertThat(report(1, 2))
                .isEqualTo(BackupOrders.newBuilder()
                        .addDeposedRuns(1)
                        .addCancelledRuns(2)
                        .build());
    }
}
