package io.minitable.control.backup;

import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupJobMarks;
import io.minitable.protocol.BackupRecords;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides what a gateway's request about a job changes in the ledger. */
final class JobRules {
    private static final int MAX_RUNNING = 32;
    private static final long DROP_PATIENCE_MICROS = TimeUnit.SECONDS.toMicros(15);

    /** Of the jobs that have ended, beside the backups that schedules keep. */
    static final int MAX_HISTORY = 200;

    private JobRules() {}

    /** Changes nothing unless the job is the next revision of one that is running, or the first of a new one. */
    static BackupRecords save(BackupLedger ledger, BackupJob asked, long now) {
        Optional<BackupJob> stored = ledger.job(asked.getId());
        if (asked.getRevision() != stored.map(BackupJob::getRevision).orElse(0L) + 1
                || stored.filter(BackupJob::getEnded).isPresent()) {
            return BackupRecords.getDefaultInstance();
        }
        BackupJob.Builder job = stored.map(before -> asked.toBuilder().setMarks(before.getMarks()))
                .orElseGet(() -> admit(ledger, asked, now));
        if (stored.filter(before -> before.getRun() != asked.getRun() && isStaleDrop(before, now))
                .isPresent()) {
            job.getMarksBuilder().setCancelled(true);
        }
        BackupRecords.Builder change = BackupRecords.newBuilder();
        if (asked.getEnded()) {
            job.clearStagedTableIds().getMarksBuilder().setEndedAt(now);
            ledger.latest(backup -> Jobs.hasFiles(backup)
                            && backup.getBackupId() == asked.getBackupId()
                            && backup.getLocation().equals(asked.getLocation()))
                    .ifPresent(backup -> change.addJobs(withFindings(backup, asked, now)));
            change.addAllRemovedJobIds(surplus(ledger));
        }
        return change.addJobs(job).build();
    }

    /**
     * The job as a new run may take it over. One from before a break of the clock may be a copy of a job that ended long ago. It must not
     * drop a backup that was kept or replaced since, nor restore its tables once more. Tables that it has on record show what became of it.
     */
    static BackupJob afterBreak(BackupLedger ledger, BackupJob asked, long unbrokenSince) {
        boolean mayRepeatItself = ledger.job(asked.getId())
                .filter(job -> job.getRun() != asked.getRun()
                        && !job.hasFailure()
                        && job.getMarks().getStartedAt() < unbrokenSince)
                .filter(job -> job.getKind() == BackupJob.Kind.DROP
                        || (job.getKind() == BackupJob.Kind.RESTORE && job.getStagedTableIdsCount() == 0))
                .isPresent();
        if (!mayRepeatItself) {
            return asked;
        }
        SqlState state = asked.getSchedule().isEmpty() ? SqlState.OUTCOME_UNKNOWN : SqlState.QUERY_CANCELED;
        return asked.toBuilder()
                .setFailure(Messages.of(state.error(
                        "the job was given up, since the controllers have restarted and cannot tell how far it had come",
                        "Look for the backup or the tables, and repeat the call if need be.")))
                .build();
    }

    /** Notes in the job that a change ends how much of the clock's time had not been measured by then. */
    static BackupRecords withUnmeasured(BackupRecords change, long jobId, long unmeasuredMicros) {
        BackupRecords.Builder noted = change.toBuilder();
        noted.getJobsBuilderList().stream()
                .filter(job -> job.getId() == jobId && job.getEnded())
                .forEach(job -> job.getMarksBuilder().setUnmeasuredMicros(unmeasuredMicros));
        return noted.build();
    }

    /** A schedule's drop rests on the verification just before it, which says nothing once the cluster has been down meanwhile. */
    private static boolean isStaleDrop(BackupJob job, long now) {
        return job.getKind() == BackupJob.Kind.DROP
                && !job.getSchedule().isEmpty()
                && now - job.getMarks().getStartedAt() > DROP_PATIENCE_MICROS;
    }

    private static BackupJob.Builder admit(BackupLedger ledger, BackupJob asked, long now) {
        if (ledger.running().size() >= MAX_RUNNING) {
            throw SqlState.OVERLOADED.error(
                    MAX_RUNNING + " backup jobs are running already",
                    "Wait for one in minitable.backup_jobs, or cancel it.");
        }
        for (BackupJob other : ledger.running()) {
            if (dropsFrom(asked, other) || dropsFrom(other, asked)) {
                throw SqlState.OBJECT_IN_USE.error(
                        "the job \"%s %s\" is in the way".formatted(Jobs.kindOf(other), other.getLocation()),
                        "Wait until it has left minitable.backup_jobs.");
            }
        }
        BackupJob.Builder job =
                asked.toBuilder().setMarks(BackupJobMarks.newBuilder().setStartedAt(now));
        if (asked.getKind() != BackupJob.Kind.BACKUP) {
            ledger.latest(known ->
                            known.getBackupId() != 0 && known.getLocation().equals(asked.getLocation()))
                    .ifPresent(known -> job.setBackupId(known.getBackupId()));
        }
        if (asked.getKind() == BackupJob.Kind.DROP) {
            ledger.jobs().stream()
                    .filter(earlier -> earlier.getKind() == BackupJob.Kind.BACKUP
                            && earlier.getEnded()
                            && earlier.hasFailure()
                            && earlier.getLocation().equals(asked.getLocation()))
                    .flatMap(failed ->
                            Stream.concat(Stream.of(failed.getBackupId()), failed.getAbandonedBackupIdsList().stream()))
                    .filter(id -> id != 0)
                    .forEach(job::addAbandonedBackupIds);
        }
        return job;
    }

    private static boolean dropsFrom(BackupJob job, BackupJob user) {
        return job.getKind() == BackupJob.Kind.DROP && Jobs.uses(user, job.getLocation());
    }

    /** The backup's record, with what a later job has found out about it or done to it. */
    private static BackupJob withFindings(BackupJob backup, BackupJob later, long now) {
        BackupJobMarks.Builder marks = backup.getMarks().toBuilder();
        if (later.getKind() == BackupJob.Kind.DROP) {
            marks.setDropped(!later.hasFailure()).setSparedAt(later.hasFailure() ? now : 0);
        } else if (Jobs.hasFailedWith(later, SqlState.DATA_CORRUPTED)
                || Jobs.hasFailedWith(later, SqlState.UNDEFINED_FILE)) {
            marks.setDamaged(true);
        } else if (later.getKind() == BackupJob.Kind.VERIFY && !later.hasFailure()) {
            marks.setDamaged(false).setVerifiedAt(now);
        }
        return backup.toBuilder().setMarks(marks).build();
    }

    /** The records to forget. Their files, if they have any, stay. */
    private static List<Long> surplus(BackupLedger ledger) {
        long lastGoodId =
                ledger.latest(Jobs::isGoodBackup).map(BackupJob::getId).orElse(0L);
        Map<String, Integer> countsBySchedule = new HashMap<>();
        List<Long> surplus = new ArrayList<>();
        int others = 0;
        for (BackupJob job : ledger.jobs().reversed()) {
            if (job.getEnded() && job.getId() != lastGoodId) {
                boolean isKept =
                        Jobs.hasFiles(job) && ledger.schedule(job.getSchedule()).isPresent();
                if (isKept
                        ? countsBySchedule.merge(job.getSchedule(), 1, Integer::sum) > Schedules.MAX_REMEMBERED
                        : ++others >= MAX_HISTORY) {
                    surplus.add(job.getId());
                }
            }
        }
        return surplus;
    }

    static BackupRecords cancel(BackupLedger ledger, Predicate<BackupJob> which) {
        BackupRecords.Builder change = BackupRecords.newBuilder();
        ledger.running().stream().filter(which).map(JobRules::cancelled).forEach(change::addJobs);
        return change.build();
    }

    static BackupJob cancelled(BackupJob job) {
        return job.toBuilder()
                .setMarks(job.getMarks().toBuilder().setCancelled(true))
                .build();
    }
}
