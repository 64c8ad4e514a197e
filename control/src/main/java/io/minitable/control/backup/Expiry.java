package io.minitable.control.backup;

import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupSchedule;
import io.minitable.rpc.cluster.MeasuredDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides the next <em>step</em> of one schedule's expiry at one moment: a verification of its newest good backup, or the drop of an
 * earlier one.
 *
 * <p>A backup is <em>due</em> once it is older than the schedule keeps them and nothing uses it, so a chain goes from its newest end.
 * Files can be lost at any time, so a verification vouches only for what was due when it began, and only while the drops follow it
 * without a break. So the last good backup always stays, even if those after it have failed, rotted or been deleted by hand.
 */
final class Expiry {
    private static final long NEVER = Long.MAX_VALUE;

    private final BackupLedger ledger;
    private final BackupSchedule schedule;
    private final long now;
    private final long unmeasuredMicros;

    /** Those of the schedule that have files, newest first. */
    private final List<BackupJob> backups;

    /** Newest first. */
    private final List<BackupJob> steps;

    /** @param own the schedule's jobs, newest first */
    Expiry(BackupLedger ledger, BackupSchedule schedule, List<BackupJob> own, long now, long unmeasuredMicros) {
        this.ledger = ledger;
        this.schedule = schedule;
        this.now = now;
        this.unmeasuredMicros = unmeasuredMicros;
        this.backups = own.stream().filter(Jobs::hasFiles).toList();
        this.steps = own.stream().filter(job -> isStepOf(schedule, job)).toList();
    }

    static boolean isStepOf(BackupSchedule schedule, BackupJob job) {
        return job.getKind() != BackupJob.Kind.BACKUP && job.getSchedule().equals(schedule.getLocation());
    }

    Optional<BackupJob.Builder> dueStep() {
        if (schedule.getKeepMicros() == 0 || !steps.stream().allMatch(BackupJob::getEnded)) {
            return Optional.empty();
        }
        Map<String, Long> dueAt = dueTimesByLocation();
        return standingVerification()
                .flatMap(verification -> backups.stream()
                        .dropWhile(backup -> backup.getBackupId() != verification.getBackupId() || !mayVouch(backup))
                        .skip(1)
                        .filter(backup -> dueAt.getOrDefault(backup.getLocation(), NEVER)
                                <= verification.getMarks().getStartedAt())
                        .findFirst())
                .map(backup -> step(BackupJob.Kind.DROP, backup))
                .or(() -> dueVerification(dueAt));
    }

    private Optional<BackupJob.Builder> dueVerification(Map<String, Long> dueAt) {
        List<BackupJob> fromNewestGood =
                backups.stream().dropWhile(backup -> !mayVouch(backup)).toList();
        boolean isAnyDue = fromNewestGood.stream()
                .skip(1)
                .anyMatch(backup -> dueAt.getOrDefault(backup.getLocation(), NEVER) <= now);
        boolean hasJustFailed = steps.stream()
                .limit(1)
                .anyMatch(last -> last.getKind() == BackupJob.Kind.VERIFY
                        && last.hasFailure()
                        && now < Jobs.retryAt(schedule, last.getMarks().getEndedAt()));
        return isAnyDue && !hasJustFailed
                ? Optional.of(step(BackupJob.Kind.VERIFY, fromNewestGood.getFirst()))
                : Optional.empty();
    }

    /** The last verification, if it passed and nothing has broken the steps off since: a failure, a cancel, or a pause of a whole period. */
    private Optional<BackupJob> standingVerification() {
        return steps.stream()
                .dropWhile(step -> step.getKind() == BackupJob.Kind.DROP && wentAsPlanned(step))
                .findFirst()
                .filter(Expiry::wentAsPlanned)
                .filter(_ -> now - steps.getFirst().getMarks().getEndedAt() < schedule.getEveryMicros());
    }

    private static boolean wentAsPlanned(BackupJob step) {
        return (Jobs.hasSucceeded(step) || metAnIncrement(step))
                && !step.getMarks().getCancelled();
    }

    /** Increments that are not the schedule's are known by their claims among the files, since their owners may delete them by hand. */
    private static boolean metAnIncrement(BackupJob step) {
        return Jobs.hasFailedWith(step, SqlState.DEPENDENT_OBJECTS_EXIST);
    }

    private boolean mayVouch(BackupJob backup) {
        return Jobs.isGoodBackup(backup)
                && ledger.running().stream()
                        .noneMatch(job -> job.getKind() == BackupJob.Kind.DROP && Jobs.uses(job, backup.getLocation()));
    }

    /** For each backup, when the last thing that keeps it ends. */
    private Map<String, Long> dueTimesByLocation() {
        Map<String, Long> dueAt = new HashMap<>();
        Map<String, String> basesByLocation = new HashMap<>();
        for (BackupJob backup : backups) {
            dueAt.merge(backup.getLocation(), keptUntil(backup), Math::max);
            dueAt.merge(
                    backup.getLocation(),
                    Jobs.retryAt(schedule, backup.getMarks().getSparedAt()),
                    Math::max);
            dueAt.put(backup.getBase(), NEVER);
        }
        for (BackupJob job : ledger.jobs()) {
            long endsAt = job.getEnded() ? job.getMarks().getEndedAt() : NEVER;
            if (job.getKind() == BackupJob.Kind.BACKUP) {
                basesByLocation.put(job.getLocation(), job.getBase());
            }
            if (!isStepOf(schedule, job)) {
                dueAt.merge(job.getLocation(), endsAt, Math::max);
                dueAt.merge(basesByLocation.getOrDefault(job.getLocation(), ""), endsAt, Math::max);
            } else if (metAnIncrement(job)) {
                // The increment may stay for good, and each new try takes a verification.
                dueAt.merge(job.getLocation(), endsAt + schedule.getEveryMicros(), Math::max);
            }
        }
        return dueAt;
    }

    /** A leap of the clock since the backup ended does not age it. */
    private long keptUntil(BackupJob backup) {
        long keepMicros = schedule.getKeepMicros();
        return backup.getMarks().getEndedAt()
                + keepMicros
                + MeasuredDate.doubtedMicros(
                        unmeasuredMicros - backup.getMarks().getUnmeasuredMicros(), keepMicros);
    }

    private static BackupJob.Builder step(BackupJob.Kind kind, BackupJob backup) {
        return BackupJob.newBuilder()
                .setKind(kind)
                .setLocation(backup.getLocation())
                .setBackupId(backup.getBackupId())
                .setIdentified(true);
    }
}
