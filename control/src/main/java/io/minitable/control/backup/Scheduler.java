package io.minitable.control.backup;

import io.minitable.core.Micros;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupJobMarks;
import io.minitable.protocol.BackupRecords;
import io.minitable.protocol.BackupSchedule;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which jobs of one schedule are due at one moment. A schedule runs one backup at a time and, beside it, one step of expiry.
 *
 * <p>A backup expires once it is older than the schedule keeps them and no other backup starts from it, so a chain goes from
 * its newest end. It is dropped only after a later backup has passed a verification since. So the last good one always stays,
 * even if those after it have failed, rotted or been deleted by hand.
 */
final class Scheduler {
    private static final long RETRY_MICROS = TimeUnit.MINUTES.toMicros(10);

    private final BackupLedger ledger;
    private final BackupSchedule schedule;
    private final long now;

    /** The schedule's jobs, newest first. */
    private final List<BackupJob> own;

    Scheduler(BackupLedger ledger, BackupSchedule schedule, long now) {
        this.ledger = ledger;
        this.schedule = schedule;
        this.now = now;
        this.own = ledger.jobs().reversed().stream()
                .filter(job -> job.getSchedule().equals(schedule.getLocation()))
                .toList();
    }

    void addDueJobs(BackupRecords.Builder change, LongSupplier ids) {
        Optional<BackupJob.Builder> backup = dueBackup();
        if (backup.isPresent()) {
            change.addSchedules(schedule.toBuilder().setLastStartedAt(now));
        }
        Stream.concat(backup.stream(), dueExpiry().stream())
                .forEach(job -> change.addJobs(job.setId(ids.getAsLong())
                        .setRevision(1)
                        .setSchedule(schedule.getLocation())
                        .setMarks(BackupJobMarks.newBuilder().setStartedAt(now))));
    }

    /** Whether two periods have passed without a good backup, of which one is the time that a backup may take. */
    boolean isOverdue() {
        long since = lastGood().map(backup -> backup.getMarks().getStartedAt()).orElse(schedule.getCreatedAt());
        return now - Math.max(since, schedule.getStartingAt()) > 2 * schedule.getEveryMicros();
    }

    private Optional<BackupJob.Builder> dueBackup() {
        Optional<BackupJob> last = own.stream().filter(Scheduler::isBackup).findFirst();
        boolean isRetryDue = last.filter(
                        job -> Jobs.hasFailed(job) && isLongAgo(job.getMarks().getEndedAt()))
                .isPresent();
        if (last.filter(job -> !job.getEnded()).isPresent() || (now < Jobs.nextBackupAt(schedule) && !isRetryDue)) {
            return Optional.empty();
        }
        BackupJob.Builder job = BackupJob.newBuilder().setLocation(schedule.getLocation() + "/" + nameAt(now));
        lastGood()
                .filter(base -> chainAt(base.getMarks().getStartedAt()) == chainAt(now))
                .ifPresent(base -> job.setBase(base.getLocation()));
        return Optional.of(job);
    }

    /** Such as {@code 20270108T030000.250Z}. */
    private static String nameAt(long micros) {
        return DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSX", Locale.ROOT)
                .withZone(ZoneOffset.UTC)
                .format(Micros.toInstant(micros));
    }

    private long chainAt(long micros) {
        return Math.floorDiv(micros - schedule.getStartingAt(), schedule.getFullEveryMicros());
    }

    private Optional<BackupJob.Builder> dueExpiry() {
        Optional<BackupJob> lastStep =
                own.stream().filter(job -> !isBackup(job)).findFirst();
        if (schedule.getKeepMicros() == 0
                || lastStep.filter(job -> !job.getEnded()).isPresent()) {
            return Optional.empty();
        }
        Set<String> needed = neededLocations();
        BackupJob newestGood = null;
        long laterVerifiedAt = 0;
        Optional<BackupJob.Builder> verification = Optional.empty();
        for (BackupJob backup : own) {
            long expiresAt = backup.getMarks().getEndedAt() + schedule.getKeepMicros();
            if (newestGood != null
                    && Jobs.hasFiles(backup)
                    && expiresAt <= now
                    && !needed.contains(backup.getLocation())
                    && isLongAgo(backup.getMarks().getSparedAt())) {
                if (laterVerifiedAt >= expiresAt) {
                    return Optional.of(step(BackupJob.Kind.DROP, backup));
                }
                verification = Optional.of(step(BackupJob.Kind.VERIFY, newestGood));
            }
            if (Jobs.isGoodBackup(backup)) {
                newestGood = newestGood == null ? backup : newestGood;
                laterVerifiedAt = Math.max(laterVerifiedAt, backup.getMarks().getVerifiedAt());
            }
        }
        return verification.filter(_ -> lastStep.filter(job -> job.getKind() == BackupJob.Kind.VERIFY
                        && job.hasFailure()
                        && !isLongAgo(job.getMarks().getEndedAt()))
                .isEmpty());
    }

    /** Other increments are known by their claims among the files, since their owners may delete them by hand. */
    private Set<String> neededLocations() {
        return Stream.concat(
                        own.stream().filter(Jobs::hasFiles).map(BackupJob::getBase),
                        ledger.running().stream().flatMap(job -> Stream.of(job.getLocation(), job.getBase())))
                .collect(Collectors.toSet());
    }

    private static BackupJob.Builder step(BackupJob.Kind kind, BackupJob backup) {
        return BackupJob.newBuilder()
                .setKind(kind)
                .setLocation(backup.getLocation())
                .setBackupId(backup.getBackupId())
                .setIdentified(true);
    }

    /** Whether what failed then may be tried again. */
    private boolean isLongAgo(long micros) {
        return now - micros >= Math.min(RETRY_MICROS, schedule.getEveryMicros());
    }

    private Optional<BackupJob> lastGood() {
        return own.stream().filter(Jobs::isGoodBackup).findFirst();
    }

    private static boolean isBackup(BackupJob job) {
        return job.getKind() == BackupJob.Kind.BACKUP;
    }
}
