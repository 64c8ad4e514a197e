package io.minitable.rpc.methods;

import io.minitable.protocol.BackupJobs;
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

    /** To a gateway. */
    public static final Method<Empty, BackupJobs> LIST_JOBS =
            Method.live("backup.list_jobs", Empty.parser(), BackupJobs.parser());

    /** How long a gateway waits for each answer, and a server for the next call about a task. */
    public static final Duration TASK_PATIENCE = Duration.ofSeconds(10);

    private BackupMethods() {}
}
