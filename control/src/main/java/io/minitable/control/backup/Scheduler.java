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
import java.util.function.LongSupplier;

/** Decides which jobs of one schedule are due at one moment. A schedule runs one backup at a time and, beside it, one step of {@link Expiry}. */
final class Scheduler {
    private final BackupLedger ledger;
    private final BackupSchedule schedule;
    private final long now;
    private final long unmeasuredMicros;

    /** The schedule's jobs, newest first. */
    private final List<BackupJob> own;

    Scheduler(BackupLedger ledger, BackupSchedule schedule, long now) {
        this(ledger, schedule, now, 0);
    }

    /** @param unmeasuredMicros as in the clock's reading */
    Scheduler(BackupLedger ledger, BackupSchedule schedule, long now, long unmeasuredMicros) {
        this.ledger = ledger;
        this.schedule = schedule;
        this.now = now;
        this.unmeasuredMicros = unmeasuredMicros;
        this.own = ledger.jobs().reversed().stream()
                .filter(job -> job.getSchedule().equals(schedule.getLocation()))
                .toList();
    }

    void addDueJobs(BackupRecords.Builder change, LongSupplier ids) {
        addDueBackup(change, ids);
        new Expiry(ledger, schedule, own, now, unmeasuredMicros)
                .dueStep()
                .ifPresent(step -> change.addJobs(begun(step, ids)));
    }

    void addDueBackup(BackupRecords.Builder change, LongSupplier ids) {
        BackupSchedule stored = ledger.schedule(schedule.getLocation()).orElseThrow();
        dueBackup()
                .ifPresent(backup -> change.addSchedules(stored.toBuilder().setLastStartedAt(now))
                        .addJobs(begun(backup, ids)));
    }

    private BackupJob.Builder begun(BackupJob.Builder job, LongSupplier ids) {
        return job.setId(ids.getAsLong())
                .setRevision(1)
                .setSchedule(schedule.getLocation())
                .setMarks(BackupJobMarks.newBuilder().setStartedAt(now));
    }

    /** Whether two periods have passed without a good backup, of which one is the time that a backup may take. */
    boolean isOverdue() {
        long since = lastGood().map(backup -> backup.getMarks().getStartedAt()).orElse(schedule.getCreatedAt());
        return now - Math.max(since, schedule.getStartingAt()) > 2 * schedule.getEveryMicros();
    }

    private Optional<BackupJob.Builder> dueBackup() {
        Optional<BackupJob> last = own.stream().filter(Scheduler::isBackup).findFirst();
        boolean isRetryDue = last.filter(job -> Jobs.hasFailed(job)
                        && now >= Jobs.retryAt(schedule, job.getMarks().getEndedAt()))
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

    private Optional<BackupJob> lastGood() {
        return own.stream().filter(Jobs::isGoodBackup).findFirst();
    }

    private static boolean isBackup(BackupJob job) {
        return job.getKind() == BackupJob.Kind.BACKUP;
    }
}
