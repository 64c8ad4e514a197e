package io.minitable.rpc.methods;

import io.minitable.protocol.BackupCommand;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupOrders;
import io.minitable.protocol.BackupRecords;
import io.minitable.protocol.BackupRuns;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.protocol.Empty;
import io.minitable.rpc.Method;
import java.time.Duration;

/** The calls of backups and restores. */
public final class BackupMethods {
    /** To a tablet server. */
    public static final Method<BackupTask, BackupTaskResult> RUN_TASK =
            Method.bulk("backup.run_task", BackupTask.parser(), BackupTaskResult.parser());

    /** To the controllers, as are all that follow. Makes a job, takes it over or records a step. Gives the job as it then is. */
    public static final Method<BackupJob, BackupJob> SAVE_JOB =
            Method.live("backup.save_job", BackupJob.parser(), BackupJob.parser());

    /** From every gateway, each second. */
    public static final Method<BackupRuns, BackupOrders> REPORT_RUNS =
            Method.live("backup.report_runs", BackupRuns.parser(), BackupOrders.parser());

    /** Gives the job of the same id once it has ended, or after a moment. */
    public static final Method<BackupJob, BackupJob> AWAIT_JOB =
            Method.live("backup.await_job", BackupJob.parser(), BackupJob.parser());

    public static final Method<BackupCommand, Empty> COMMAND =
            Method.live("backup.command", BackupCommand.parser(), Empty.parser());

    public static final Method<Empty, BackupRecords> LIST =
            Method.bulk("backup.list", Empty.parser(), BackupRecords.parser());

    /** How long a gateway waits for each answer, and a server for the next call about a task. */
    public static final Duration TASK_PATIENCE = Duration.ofSeconds(10);

    private BackupMethods() {}
}
