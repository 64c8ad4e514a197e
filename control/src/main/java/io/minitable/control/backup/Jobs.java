package io.minitable.control.backup;

import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupRef;
import io.minitable.protocol.BackupSchedule;
import io.minitable.protocol.KnownIncrements;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** What the records of jobs and schedules mean. */
public final class Jobs {
    private static final long RETRY_MICROS = TimeUnit.MINUTES.toMicros(10);

    private Jobs() {}

    static boolean hasSucceeded(BackupJob job) {
        return job.getEnded() && !job.hasFailure();
    }

    static boolean hasFailedWith(BackupJob job, SqlState state) {
        return job.getFailure().getSqlState().equals(state.code());
    }

    /** A job that somebody cancelled is no cause for a retry or an alert. */
    static boolean hasFailed(BackupJob job) {
        return job.getEnded() && job.hasFailure() && !hasFailedWith(job, SqlState.QUERY_CANCELED);
    }

    /** Whether it is a backup that has ended and left files: a finished one, or a failed one that could not clean up. */
    static boolean hasFiles(BackupJob job) {
        return job.getKind() == BackupJob.Kind.BACKUP
                && job.getEnded()
                && job.getBackupId() != 0
                && !job.getMarks().getDropped();
    }

    /** Whether it is a backup that can be restored, for all that is known. */
    static boolean isGoodBackup(BackupJob job) {
        return hasFiles(job) && hasSucceeded(job) && !job.getMarks().getDamaged();
    }

    /** Whether the job reads or writes the backup at the location. */
    static boolean uses(BackupJob job, String location) {
        return job.getLocation().equals(location) || job.getBase().equals(location);
    }

    /** The backups that one builds on, nearest first, as far as these jobs tell. They are in the order in which they began. */
    public static List<BackupRef> basesOf(long backupId, List<BackupJob> jobs) {
        List<BackupRef> bases = new ArrayList<>();
        String next = "";
        for (BackupJob job : jobs.reversed()) {
            if (job.getKind() == BackupJob.Kind.BACKUP && job.getBackupId() == backupId) {
                next = job.getBase();
            } else if (hasFiles(job) && hasSucceeded(job) && job.getLocation().equals(next)) {
                bases.add(BackupRef.newBuilder()
                        .setId(job.getBackupId())
                        .setLocation(next)
                        .build());
                next = job.getBase();
            }
        }
        return bases;
    }

    /** All finished increments among the jobs, since a base may have been renamed. Its claims say which are its own. */
    public static KnownIncrements incrementsIn(List<BackupJob> jobs) {
        KnownIncrements.Builder known = KnownIncrements.newBuilder();
        for (BackupJob job : jobs) {
            if (job.getBase().isEmpty() || !hasSucceeded(job)) {
                continue;
            }
            if (job.getMarks().getDropped()) {
                known.addDroppedBuilder().setId(job.getBackupId()).setLocation(job.getLocation());
            } else {
                known.addKeptIds(job.getBackupId());
            }
        }
        return known.build();
    }

    /** The first of the schedule's times that it has yet to begin a backup for. Of those that it has missed, one is made up for. */
    public static long nextBackupAt(BackupSchedule schedule) {
        long periods =
                Math.floorDiv(schedule.getLastStartedAt() - schedule.getStartingAt(), schedule.getEveryMicros()) + 1;
        return schedule.getStartingAt() + Math.max(0, periods) * schedule.getEveryMicros();
    }

    /** No span of so many months is longer, wherever in the calendar it begins. */
    public static long mostDaysIn(int months) {
        return months < 0 ? 28L * months : 366L * (months / 12) + 31L * (months % 12);
    }

    /** When a job of the schedule that failed at this time may be tried again. */
    static long retryAt(BackupSchedule schedule, long failedAt) {
        return failedAt + Math.min(RETRY_MICROS, schedule.getEveryMicros());
    }

    public static String kindOf(BackupJob job) {
        return job.getKind().name().toLowerCase(Locale.ROOT);
    }

    /** For a job that has ended. */
    public static String stateOf(BackupJob job) {
        if (job.hasFailure()) {
            return hasFailed(job) ? "failed" : "cancelled";
        } else if (job.getMarks().getDropped()) {
            return "dropped";
        }
        return job.getMarks().getDamaged() ? "damaged" : "done";
    }
}
