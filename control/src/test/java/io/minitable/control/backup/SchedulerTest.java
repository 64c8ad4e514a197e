package io.minitable.control.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupRecords;
import io.minitable.protocol.BackupSchedule;
import io.minitable.protocol.ScheduleChange;
import io.minitable.rpc.Messages;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Months of a daily schedule, with a model of the gateways and the store. */
class SchedulerTest {
    private static final long HOUR = TimeUnit.HOURS.toMicros(1);
    private static final long DAY = 24 * HOUR;
    private static final BackupSchedule DAILY = BackupSchedule.newBuilder()
            .setLocation("/b")
            .setEveryMicros(DAY)
            .setFullEveryMicros(7 * DAY)
            .setKeepMicros(10 * DAY)
            .build();

    private final BackupLedger ledger = new BackupLedger();

    /** The backups in the store, by location. */
    private final NavigableMap<String, BackupJob> stored = new TreeMap<>();

    private final Set<String> rotten = new HashSet<>();
    private Predicate<BackupJob> fails = _ -> false;
    private long now = 20_000 * DAY;
    private long unmeasured;
    private long lastId;

    @BeforeEach
    void schedule() {
        ledger.apply(Schedules.set(ledger, DAILY, now));
    }

    private void pass(long micros) {
        for (long end = now + micros; now < end; now += HOUR) {
            startDueJobs().forEach(job -> end(carryOut(job)));
        }
    }

    private void end(BackupJob.Builder job) {
        BackupRecords change = JobRules.save(
                ledger, job.setRevision(job.getRevision() + 1).setEnded(true).build(), now);
        ledger.apply(JobRules.withUnmeasured(change, job.getId(), unmeasured));
    }

    private BackupJob.Builder carryOut(BackupJob job) {
        BackupJob.Builder outcome = job.toBuilder();
        if (fails.test(job)) {
            outcome.setFailure(Messages.of(SqlState.IO_ERROR.error("the store is down")));
        } else if (job.getKind() == BackupJob.Kind.BACKUP) {
            stored.put(job.getLocation(), outcome.setBackupId(job.getId()).build());
        } else if (job.getKind() == BackupJob.Kind.DROP) {
            assertThat(now - stored.remove(job.getLocation()).getMarks().getStartedAt())
                    .isGreaterThanOrEqualTo(DAILY.getKeepMicros());
            assertThat(stored.values()).noneMatch(kept -> kept.getBase().equals(job.getLocation()));
            assertThat(stored.tailMap(job.getLocation()).keySet())
                    .as("later backups")
                    .anyMatch(later -> !rotten.contains(later));
        } else if (rotten.contains(job.getLocation())) {
            outcome.setFailure(Messages.of(SqlState.DATA_CORRUPTED.error("rot")));
        }
        return outcome;
    }

    private BackupHealth health() {
        return BackupHealth.of(ledger, true, now);
    }

    private String shape() {
        return stored.values().stream()
                .map(job -> job.getBase().isEmpty() ? "F" : "i")
                .collect(Collectors.joining());
    }

    @Test
    void aChainGoesWholeOnceItsNewestBackupHasExpired() {
        pass(16 * DAY);
        assertThat(shape()).isEqualTo("FiiiiiiFiiiiiiFi");
        pass(DAY);
        assertThat(shape()).isEqualTo("FiiiiiiFii");
        pass(364 * DAY);
        assertThat(shape()).isEqualTo("FiiiiiiFii");
        assertThat(ledger.jobs()).hasSizeLessThanOrEqualTo(JobRules.MAX_HISTORY + stored.size() + 1);
        assertThat(health()).isEqualTo(new BackupHealth(0, 0));
    }

    @Test
    void aYearThatTheLastReleaseStoredLastsAYear() {
        BackupSchedule year = DAILY.toBuilder().setKeepMicros(360 * DAY).build();
        ScheduleChange setSince =
                ScheduleChange.newBuilder().setLocation("/b").setSchedule(year).build();

        assertThat(Schedules.asMeant(year, List.of()).getKeepMicros()).isEqualTo(366 * DAY);
        assertThat(Schedules.asMeant(year, List.of(setSince))).isEqualTo(year);
        assertThat(Schedules.asMeant(DAILY, List.of())).isEqualTo(DAILY);
    }

    @Test
    void aLeapOfTheClockAgesNoBackupAndLaterOnesStillExpire() {
        pass(9 * DAY);
        List<String> before = List.copyOf(stored.keySet());

        unmeasured = 3_500 * DAY;
        now += unmeasured;

        pass(7 * DAY);
        assertThat(stored.keySet()).containsAll(before);
        pass(29 * DAY);
        assertThat(shape()).isEqualTo("FiiiiiiFii");
    }

    @Test
    void whileBackupsFailTheLastChainStaysAndBothAlertsAreUp() {
        pass(9 * DAY);
        fails = job -> job.getKind() == BackupJob.Kind.BACKUP;
        pass(HOUR);
        assertThat(health()).isEqualTo(new BackupHealth(1, 0));
        pass(60 * DAY);
        assertThat(shape()).isEqualTo("Fi");
        assertThat(health()).isEqualTo(new BackupHealth(1, 1));

        fails = _ -> false;
        pass(HOUR);
        assertThat(health()).isEqualTo(new BackupHealth(0, 0));
    }

    @Test
    void theLastGoodChainStaysWhileAllLaterBackupsRotUnseen() {
        pass(7 * DAY);
        List<String> good = List.copyOf(stored.keySet());
        for (int hour = 0; hour < 40 * 24; hour++) {
            pass(HOUR);
            rotten.addAll(stored.tailMap(good.getLast(), false).keySet());
        }
        assertThat(stored.keySet()).containsAll(good);
        assertThat(health().failed()).isPositive();
    }

    @Test
    void expiryCatchesUpAfterJobsOfEveryKindHaveFailedAtRandom() {
        var random = new Random(1);
        fails = _ -> random.nextInt(10) > 0;
        pass(200 * DAY);
        fails = _ -> false;
        pass(20 * DAY);
        assertThat(shape()).isEqualTo("FiiiiiiFii");
    }

    @Test
    void aBackupThatIsBeingRestoredNeitherExpiresNorCanBeDropped() {
        pass(2 * DAY);
        BackupJob.Builder restore = BackupJob.newBuilder()
                .setId(-1)
                .setRevision(1)
                .setKind(BackupJob.Kind.RESTORE)
                .setLocation(stored.lastKey());
        ledger.apply(JobRules.save(ledger, restore.build(), now));

        pass(15 * DAY);
        assertThat(shape()).isEqualTo("FiFiiiiiiFii");
        BackupJob drop = restore.clone().setId(-2).setKind(BackupJob.Kind.DROP).build();
        assertThatThrownBy(() -> JobRules.save(ledger, drop, now)).hasMessageContaining("is in the way");

        end(restore);
        pass(DAY);
        assertThat(shape()).isEqualTo("FiiiiiiFiii");
    }

    @Test
    void aScheduleWaitsForItsStartAndAChangeTakesNoExtraBackup() {
        ledger.apply(Schedules.set(
                ledger, DAILY.toBuilder().setStartingAt(now + 3 * DAY).build(), now));
        pass(3 * DAY);
        assertThat(stored).isEmpty();
        assertThat(health().missing()).isZero();
        pass(HOUR);
        ledger.apply(Schedules.set(ledger, DAILY, now));
        pass(23 * HOUR);
        assertThat(shape()).isEqualTo("F");
    }

    @Test
    void withoutAScheduleABackupIsMissedAfterAWeek() {
        pass(HOUR);
        ledger.apply(BackupRecords.newBuilder()
                .addRemovedSchedules(DAILY.getLocation())
                .build());
        now += 7 * DAY;
        assertThat(health().missing()).isZero();
        now += DAY;
        assertThat(health().missing()).isOne();
    }

    private BackupJob.Builder startByHand(BackupJob.Kind kind, String location) {
        BackupJob job = BackupJob.newBuilder()
                .setId(++lastId)
                .setRevision(1)
                .setKind(kind)
                .setLocation(location)
                .build();
        ledger.apply(JobRules.save(ledger, job, now));
        return ledger.job(job.getId()).orElseThrow().toBuilder();
    }

    private void keepFor(long micros) {
        ledger.apply(
                Schedules.set(ledger, DAILY.toBuilder().setKeepMicros(micros).build(), now));
    }

    /** Gives the backups that are still good. */
    private List<String> rotAllButTheFirstChain() {
        List<String> all = List.copyOf(stored.keySet());
        rotten.addAll(all.subList(7, all.size()));
        fails = job -> job.getKind() == BackupJob.Kind.BACKUP;
        return all.subList(0, 7);
    }

    @Test
    void aShorterKeepDoesNotGoByAnOperatorsOldVerification() {
        keepFor(100 * DAY);
        pass(20 * DAY);
        end(startByHand(BackupJob.Kind.VERIFY, stored.lastKey()));
        List<String> good = rotAllButTheFirstChain();

        keepFor(10 * DAY);
        pass(DAY);

        assertThat(stored.keySet()).containsAll(good);
    }

    @Test
    void aShorterKeepDoesNotGoByTheVerificationOfAnEarlierExpiry() {
        keepFor(20 * DAY);
        pass(26 * DAY + 12 * HOUR);
        assertThat(shape()).isEqualTo("FiiiiiiFiiiiiiFiiiii");
        List<String> good = rotAllButTheFirstChain();

        keepFor(10 * DAY);
        pass(DAY);

        assertThat(stored.keySet()).containsAll(good);
    }

    @Test
    void aBackupThatARestoreHeldBackNeedsAVerificationOfItsOwn() {
        pass(7 * DAY);
        BackupJob.Builder restore = startByHand(BackupJob.Kind.RESTORE, stored.lastKey());
        pass(16 * DAY + 12 * HOUR);
        assertThat(shape()).isEqualTo("FiiiiiiFiiiiiiFii");
        List<String> good = rotAllButTheFirstChain();

        end(restore);
        pass(DAY);

        assertThat(stored.keySet()).containsAll(good);
    }

    private List<BackupJob> startDueJobs() {
        BackupRecords.Builder due = BackupRecords.newBuilder();
        new Scheduler(ledger, ledger.schedules().getFirst(), now, unmeasured).addDueJobs(due, () -> ++lastId);
        ledger.apply(due.build());
        return due.getJobsList();
    }

    @Test
    void aVerifiedBackupThatIsBeingDroppedVouchesForNone() {
        pass(16 * DAY + HOUR);
        BackupJob verification = ledger.jobs().getLast();
        assertThat(verification.getKind()).isEqualTo(BackupJob.Kind.VERIFY);

        startByHand(BackupJob.Kind.DROP, verification.getLocation());

        assertThat(startDueJobs()).noneMatch(job -> job.getKind() == BackupJob.Kind.DROP);
    }

    @Test
    void aDropThatNoGatewayTookInTimeIsCancelled() {
        pass(16 * DAY + HOUR);
        BackupJob drop = startDueJobs().getFirst();
        assertThat(drop.getKind()).isEqualTo(BackupJob.Kind.DROP);
        BackupJob taken = drop.toBuilder().setRevision(2).setRun(1).build();

        assertThat(JobRules.save(ledger, taken, now).getJobs(0).getMarks().getCancelled())
                .isFalse();
        assertThat(JobRules.save(ledger, taken, now + HOUR)
                        .getJobs(0)
                        .getMarks()
                        .getCancelled())
                .isTrue();
    }

    @Test
    void aDropAlsoClearsWhatFailedBackupsHaveLeftAtItsLocation() {
        end(startByHand(BackupJob.Kind.BACKUP, "/tuesday")
                .setBackupId(2)
                .addAbandonedBackupIds(1)
                .setFailure(Messages.of(SqlState.IO_ERROR.error("the store is down"))));
        end(startByHand(BackupJob.Kind.BACKUP, "/tuesday").setBackupId(3));

        BackupJob.Builder drop = startByHand(BackupJob.Kind.DROP, "/tuesday");

        assertThat(drop.getBackupId()).isEqualTo(3);
        assertThat(drop.getAbandonedBackupIdsList()).containsExactlyInAnyOrder(1L, 2L);
    }
}
