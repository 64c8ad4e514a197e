package io.minitable.control.backup;

import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What the alerts go by.
 *
 * @param failed the kinds of work whose latest job has failed within the last day
 * @param missing the schedules that are overdue or, without any, 1 if the tables have had no good backup for a week
 */
record BackupHealth(long failed, long missing) {
    static final BackupHealth UNKNOWN = new BackupHealth(0, 0);

    private static final long FAILURE_SHOWN_MICROS = TimeUnit.DAYS.toMicros(1);

    /** A week, and a day for the next to finish. */
    private static final long MAX_UNSCHEDULED_AGE_MICROS = TimeUnit.DAYS.toMicros(8);

    /** Jobs of which a later success makes up for an earlier failure. */
    private record Work(BackupJob.Kind kind, String subject) {}

    static BackupHealth of(BackupLedger ledger, boolean hasTables, long now) {
        Map<Work, BackupJob> latest = new HashMap<>();
        for (BackupJob job : ledger.jobs()) {
            if ((Jobs.hasSucceeded(job) || Jobs.hasFailed(job)) && isWatched(job, ledger)) {
                latest.put(
                        new Work(
                                job.getKind(),
                                job.getKind() == BackupJob.Kind.BACKUP ? job.getSchedule() : job.getLocation()),
                        job);
            }
        }
        long failed = latest.values().stream()
                .filter(job -> Jobs.hasFailed(job) && now - job.getMarks().getEndedAt() < FAILURE_SHOWN_MICROS)
                .count();
        if (ledger.schedules().isEmpty()) {
            boolean isRecent = ledger.latest(Jobs::isGoodBackup)
                    .filter(backup -> now - backup.getMarks().getStartedAt() < MAX_UNSCHEDULED_AGE_MICROS)
                    .isPresent();
            return new BackupHealth(failed, hasTables && !isRecent ? 1 : 0);
        }
        return new BackupHealth(
                failed,
                ledger.schedules().stream()
                        .filter(schedule -> new Scheduler(ledger, schedule, now).isOverdue())
                        .count());
    }

    /** Only what puts the backups at risk: not a restore, a mistyped location, or a base that is rightly spared. */
    private static boolean isWatched(BackupJob job, BackupLedger ledger) {
        boolean isScheduled = ledger.schedule(job.getSchedule()).isPresent();
        return switch (job.getKind()) {
            case BACKUP -> isScheduled || job.getSchedule().isEmpty();
            case VERIFY -> job.getBackupId() != 0 || Jobs.hasFailedWith(job, SqlState.DATA_CORRUPTED);
            case DROP -> isScheduled && !Jobs.hasFailedWith(job, SqlState.DEPENDENT_OBJECTS_EXIST);
            case RESTORE, UNRECOGNIZED -> false;
        };
    }
}
