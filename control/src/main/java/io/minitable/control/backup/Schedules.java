package io.minitable.control.backup;

import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupJobMarks;
import io.minitable.protocol.BackupRecords;
import io.minitable.protocol.BackupSchedule;
import io.minitable.protocol.ScheduleChange;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Decides what an operator's change to the schedules changes in the ledger. */
final class Schedules {
    private static final int MAX_SCHEDULES = 8;
    private static final int MAX_KEPT = 2_500;

    /** Of one schedule's backups. It leaves room for a time in which none can be dropped. */
    static final int MAX_REMEMBERED = 2 * MAX_KEPT;

    /** Each takes about 200 bytes of the catalog. */
    private static final int MAX_LISTED = 1_000;

    /** Sums of times and periods must not overflow. */
    private static final long MAX_PERIOD_MICROS = TimeUnit.DAYS.toMicros(36_600);

    private Schedules() {}

    /** Adds the schedule, or replaces the one at its location, whose backups it takes over. */
    static BackupRecords set(BackupLedger ledger, BackupSchedule asked, long now) {
        requireSensible(asked);
        Optional<BackupSchedule> before = ledger.schedule(asked.getLocation());
        if (before.isEmpty() && ledger.schedules().size() >= MAX_SCHEDULES) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a cluster can have " + MAX_SCHEDULES + " schedules of backups",
                    "End one with minitable.unschedule_backup.");
        }
        BackupSchedule.Builder schedule = asked.toBuilder()
                .setCreatedAt(before.map(BackupSchedule::getCreatedAt).orElse(now))
                .setLastStartedAt(before.map(BackupSchedule::getLastStartedAt).orElse(0L));
        if (asked.getStartingAt() == 0) {
            schedule.setStartingAt(before.map(BackupSchedule::getStartingAt).orElse(now));
        }
        return put(ledger, schedule.build());
    }

    private static BackupRecords put(BackupLedger ledger, BackupSchedule schedule) {
        boolean keepsAlike = ledger.schedule(schedule.getLocation())
                .filter(old -> old.getKeepMicros() == schedule.getKeepMicros())
                .isPresent();
        return (keepsAlike ? BackupRecords.newBuilder() : stopExpiry(ledger, schedule))
                .addSchedules(schedule)
                .build();
    }

    static BackupRecords end(BackupLedger ledger, String location) {
        return ledger.schedule(location)
                .map(schedule -> stopExpiry(ledger, schedule))
                .orElseGet(BackupRecords::newBuilder)
                .addRemovedSchedules(location)
                .build();
    }

    /** What expiry has decided under one keep does not hold under another. The mark also keeps an ended step from being followed up. */
    private static BackupRecords.Builder stopExpiry(BackupLedger ledger, BackupSchedule schedule) {
        BackupRecords.Builder change = BackupRecords.newBuilder();
        ledger.latest(job -> Expiry.isStepOf(schedule, job))
                .map(JobRules::cancelled)
                .ifPresent(change::addJobs);
        return change;
    }

    /** A command's changes, as this version of the catalog lists them. */
    static List<ScheduleChange> changesIn(BackupRecords command, long version) {
        return Stream.concat(
                        command.getSchedulesList().stream()
                                .map(set -> ScheduleChange.newBuilder()
                                        .setLocation(set.getLocation())
                                        .setSchedule(set)),
                        command.getRemovedSchedulesList().stream()
                                .map(ended -> ScheduleChange.newBuilder().setLocation(ended)))
                .map(change -> change.setVersion(version).build())
                .toList();
    }

    /** The backups that controllers which went back in time have to hear of, or those would never expire. It has only what never changes. */
    static List<BackupJob> backupsToList(BackupLedger ledger) {
        return ledger.jobs().reversed().stream()
                .filter(job -> !job.getSchedule().isEmpty() && Jobs.hasFiles(job) && Jobs.hasSucceeded(job))
                .limit(MAX_LISTED)
                .map(job -> job.toBuilder()
                        .clearRevision()
                        .clearGateway()
                        .clearNotices()
                        .setMarks(BackupJobMarks.newBuilder()
                                .setStartedAt(job.getMarks().getStartedAt())
                                .setEndedAt(job.getMarks().getEndedAt())
                                .setUnmeasuredMicros(job.getMarks().getUnmeasuredMicros()))
                        .build())
                .toList()
                .reversed();
    }

    /** Makes a listed change again, if the ledger lacks it. */
    static BackupRecords follow(BackupLedger ledger, ScheduleChange change) {
        Optional<BackupSchedule> present = ledger.schedule(change.getLocation());
        if (!change.hasSchedule()) {
            return present.isEmpty() ? BackupRecords.getDefaultInstance() : end(ledger, change.getLocation());
        }
        BackupSchedule wanted = change.getSchedule().toBuilder()
                .setLastStartedAt(present.orElse(change.getSchedule()).getLastStartedAt())
                .build();
        return present.equals(Optional.of(wanted)) ? BackupRecords.getDefaultInstance() : put(ledger, wanted);
    }

    /** A schedule that the catalog does not list may be from release 0.4, which stored each month of its keep as 30 days. */
    static BackupSchedule asMeant(BackupSchedule stored, List<ScheduleChange> listed) {
        if (listed.stream().anyMatch(change -> change.getLocation().equals(stored.getLocation()))) {
            return stored;
        }
        int months = Math.toIntExact(TimeUnit.MICROSECONDS.toDays(stored.getKeepMicros()) / 30);
        return stored.toBuilder()
                .setKeepMicros(stored.getKeepMicros() + TimeUnit.DAYS.toMicros(Jobs.mostDaysIn(months) - 30L * months))
                .build();
    }

    private static void requireSensible(BackupSchedule schedule) {
        if (schedule.getEveryMicros() < Micros.PER_SECOND) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("every must be a second or more");
        } else if (schedule.getFullEveryMicros() < schedule.getEveryMicros()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "full_every is shorter than every", "Make them equal if each backup is to be a full one.");
        } else if (Math.max(schedule.getFullEveryMicros(), schedule.getKeepMicros()) > MAX_PERIOD_MICROS
                || schedule.getStartingAt() < 0
                || schedule.getStartingAt() > 10 * MAX_PERIOD_MICROS) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "a schedule's periods must be at most 100 years, and its start between 1970 and 2971");
        }
        long kept = (schedule.getKeepMicros() + schedule.getFullEveryMicros()) / schedule.getEveryMicros();
        if (kept > MAX_KEPT) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "the schedule would keep %d backups, and the limit is %d".formatted(kept, MAX_KEPT),
                    "Keep frequent backups briefly, and add a rarer schedule for the long term.");
        }
    }
}
