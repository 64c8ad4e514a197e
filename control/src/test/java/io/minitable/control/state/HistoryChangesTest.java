package io.minitable.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.core.Build;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.core.ValueRange;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ChangeHistory;
import io.minitable.protocol.ClockState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.TableHistory;
import io.minitable.protocol.TableHistory.Time;
import io.minitable.protocol.VersionState;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.KeptLimits;
import io.minitable.rpc.cluster.KeptTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history is due every 100 µs, from 150 on, and keeps its times for 200 µs. */
class HistoryChangesTest {
    private static final String OVERTAKEN = "40001";

    private static final long HOUR = 3_600_000_000L;

    private final Random random = new Random(1);
    private ControlState state = new ControlState();
    private ControlState beforeTheHistory = state;

    @BeforeEach
    void keepAHistory() throws Exception {
        takeOver(1, 0);
        assertThat(apply(ControlCommand.newBuilder()
                        .setRaiseClusterVersion(VersionState.newBuilder().setActive(Build.NEWEST.number()))))
                .isEmpty();
        assertThat(change(CatalogChange.newBuilder().setCreateTable(creation("docs")), 0))
                .isEmpty();
        beforeTheHistory = copyOfState();
        createHistory();
    }

    private static CreateTable.Builder creation(String name) {
        return CreateTable.newBuilder()
                .setName(name)
                .setSchema(Messages.of(TableSchema.of(
                        List.of(Column.of("id", ColumnType.BIGINT), Column.of("size", ColumnType.BIGINT)), "id")));
    }

    private void createHistory() throws InvalidProtocolBufferException {
        CreateTable.Builder history = creation("past");
        history.getHistoryBuilder()
                .setSource("docs")
                .setRate("1%")
                .setEveryMicros(100)
                .setKeepMicros(200);
        assertThat(change(CatalogChange.newBuilder().setCreateTable(history), 150))
                .isEmpty();
    }

    @Test
    void aTimeWhoseRowsDoNotAddUpBecomesAGap() {
        TableHistory.Builder record = TableHistory.newBuilder();
        for (long asOf : List.of(100L, 200L, 300L, 400L)) {
            record.addTimesBuilder().setAsOf(asOf).setRows(10).setFollowsAbandoned(asOf == 200);
        }
        KeptTimes.Span span = new KeptTimes(record.build()).at(0);

        // An expired time, an abandoned copy and one that is under way have rows too.
        Map<Long, Long> miscounted =
                span.miscounted(Map.of(50L, 4L, 100L, 10L, 150L, 3L, 200L, 7L, 300L, 10L, 500L, 1L));

        assertThat(miscounted).isEqualTo(Map.of(200L, 3L, 400L, 10L));
        KeptTimes.Span whole = span.without(miscounted.keySet());
        assertThat(whole.times()).extracting(Time::getAsOf).containsExactly(100L, 300L);
        assertThat(whole.gaps()).containsExactly(new KeptTimes.Gap(100, 300));
    }

    @Test
    void oneThatResumesTakesNoSecondTimeInAPeriod() throws Exception {
        TableHistory schedule = kept().history();
        keep(160);

        reschedule(TableHistory.getDefaultInstance(), 170);
        reschedule(schedule, 180);
        assertThat(begin(190)).isEqualTo(OVERTAKEN);

        reschedule(TableHistory.getDefaultInstance(), 195);
        reschedule(schedule, 320);
        keep(320);
        assertThat(times()).containsExactly(160L, 320L);
    }

    @Test
    void anOvertakenCopyIsNeverKeptAndItsRowsNeverCount() throws Exception {
        keep(160);
        assertThat(begin(190)).as("a second time in one period").isEqualTo(OVERTAKEN);
        assertThat(begin(210)).isEmpty();
        assertThat(begin(220)).isEmpty();
        assertThat(finish(210)).isEqualTo(OVERTAKEN);
        assertThat(kept().isDead(210)).isTrue();
        assertThat(kept().isDead(220)).isFalse();

        assertThat(finish(220)).isEmpty();
        assertThat(kept().at(Long.MAX_VALUE).gaps()).containsExactly(new KeptTimes.Gap(160, 220));
        assertThat(times()).containsExactly(160L, 220L).noneMatch(kept()::isDead);
    }

    @Test
    void aSnapshotOfATableThatHasBeenTruncatedSinceIsRefused() throws Exception {
        ChangeHistory.Builder pinned = beginning(160);
        assertThat(change(CatalogChange.newBuilder().setTruncateTable("docs"), 155))
                .isEmpty();

        assertThat(change(CatalogChange.newBuilder().setChangeHistory(pinned), 161))
                .isEqualTo(OVERTAKEN);
        keep(162);
    }

    @Test
    void aTimeExpiresAtOneWatermarkOnceItIsOlderThanKeep() throws Exception {
        for (long asOf : List.of(199L, 200L, 300L)) {
            keep(asOf);
        }
        KeptTimes.Span before = kept().at(399);
        keep(400);

        assertThat(times()).containsExactly(200L, 300L, 400L);
        assertThat(kept().at(kept().changedAt() - 1)).isEqualTo(before);
        assertThat(kept().at(kept().changedAt()).first()).isEqualTo(200);
        assertThat(kept().isDead(199)).isTrue();
    }

    @Test
    void aLeapOfTheClockErasesOneTimeAndListsTheMissedOnes() throws Exception {
        for (long asOf : List.of(160L, 200L, 300L)) {
            keep(asOf);
        }
        assertThat(kept().missedBy(499)).isEmpty();
        assertThat(kept().missedBy(500)).containsExactly(400L);
        keep(1_000_050);

        assertThat(times()).containsExactly(300L, 1_000_050L);
        assertThat(kept().missedBy(1_000_060)).containsExactly(999_800L, 999_900L);
    }

    @Test
    void anEarlierWatermarkGoesOnSeeingItsTimesForAnHourAndIsThenRefused() throws Exception {
        keep(160, new ValueRange(1L, 1_000L));
        long watermark = kept().changedAt();
        KeptTimes.Span seen = kept().at(watermark);
        for (long asOf = 200; asOf <= 900; asOf += 100) {
            keep(asOf, new ValueRange(2L, 5L));
        }
        assertThat(kept().at(watermark)).isEqualTo(seen);
        assertThat(new KeptLimits(history()).of(2, watermark)).contains(new ValueRange(1L, 1_000L));

        keep(2 * HOUR);
        assertThat(kept().history().getListedSince()).isGreaterThan(watermark);
        assertThat(kept().history().getTimesList()).hasSize(4);
    }

    @Test
    void timesGoOnByTheRightDateAfterOneWasKeptByAWrongOne() throws Exception {
        reschedule(
                kept().history().toBuilder()
                        .setEveryMicros(HOUR)
                        .setKeepMicros(3 * HOUR)
                        .build(),
                150);
        keep(160, new ValueRange(1L, 2L));
        keep(3 * HOUR + 1, new ValueRange(1L, 1_000L));
        assertThat(kept().isDue(HOUR - 1)).isFalse();

        assertThat(begin(HOUR + 1)).isEmpty();
        assertThat(kept().at(Long.MAX_VALUE).gaps()).containsExactly(new KeptTimes.Gap(160, 3 * HOUR + 1));
        assertThat(kept().isDead(HOUR + 1)).isFalse();
        keep(HOUR + 2, new ValueRange(1L, 2L));
        assertThat(kept().isDead(HOUR + 1)).isTrue();
        assertThat(kept().isDead(2 * HOUR + 1)).isFalse();
        assertThat(begin(HOUR + 3)).isEqualTo(OVERTAKEN);
        keep(2 * HOUR + 1, new ValueRange(1L, 2L));

        assertThat(times()).containsExactly(160L, HOUR + 2, 2 * HOUR + 1, 3 * HOUR + 1);
        assertThat(kept().missedBy(3 * HOUR + 5)).isEmpty();
        assertThat(kept().history().getDueAt())
                .as("after the period that has a time")
                .isEqualTo(4 * HOUR);
        for (long hour = 4; hour <= 6; hour++) {
            keep(hour * HOUR, new ValueRange(1L, 2L));
        }
        assertThat(new KeptLimits(history()).of(2, Long.MAX_VALUE)).contains(new ValueRange(1L, 1_000L));
    }

    @Test
    void limitsHoldForEveryTimeThatIsSeenAndNoLonger() throws Exception {
        keep(160, new ValueRange(1L, 1_000L));
        keep(200, new ValueRange(0L, 10L));
        assertThat(new KeptLimits(history()).of(2, Long.MAX_VALUE)).contains(new ValueRange(0L, 1_000L));
        keep(300);
        assertThat(new KeptLimits(history()).of(2, Long.MAX_VALUE)).isEmpty();

        for (long asOf : List.of(400L, 500L, 600L)) {
            keep(asOf, new ValueRange(2L, 5L));
        }
        assertThat(new KeptLimits(history()).of(2, Long.MAX_VALUE)).contains(new ValueRange(2L, 5L));
    }

    @Test
    void controllersThatWentBackRecallTheTimesThatTheyForgot() throws Exception {
        keep(160);
        ControlState copy = copyOfState();
        for (long asOf : List.of(200L, 300L, 400L)) {
            keep(asOf);
        }
        Catalog lost = state.catalog();

        goBackTo(copy);
        recall(lost);
        assertThat(times()).containsExactly(200L, 300L, 400L);
    }

    @Test
    void ifBothSidesWentOnTheTimesOfBothStayListed() throws Exception {
        keep(160);
        assertThat(begin(200)).isEmpty();
        ControlState copy = copyOfState();
        assertThat(finish(200)).isEmpty();
        keep(300);
        assertThat(begin(400)).isEmpty();
        Catalog lost = state.catalog();

        goBackTo(copy);
        keep(250);
        recall(lost);
        assertThat(times()).containsExactly(160L, 200L, 250L, 300L);
        assertThat(finish(400)).isEqualTo(OVERTAKEN);
    }

    @Test
    void aTurnBeforeTheFirstReminderForgetsNeitherTimesNorALongerKeep() throws Exception {
        keep(160);
        assertThat(begin(200)).isEmpty();
        ControlState copy = copyOfState();
        assertThat(finish(200)).isEmpty();
        reschedule(kept().history().toBuilder().setKeepMicros(10_000).build(), 210);
        keep(300);
        keep(400);
        Catalog lost = state.catalog();

        goBackTo(copy);
        assertThat(begin(500)).isEmpty();
        recall(lost);
        keep(600);

        assertThat(times()).containsExactly(160L, 200L, 300L, 400L, 600L);
    }

    @Test
    void aLateReminderBringsNoExpiredTimeBack() throws Exception {
        ControlState copy = copyOfState();
        keep(160);
        Catalog early = state.catalog();
        for (long asOf : List.of(200L, 300L, 400L, 500L)) {
            keep(asOf);
        }
        Catalog late = state.catalog();

        goBackTo(copy);
        recall(late);
        recall(early);

        assertThat(times()).containsExactly(300L, 400L, 500L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatIsOutOfServiceGetsItsTimesFromEveryReminder(boolean latestComesFirst) throws Exception {
        long id = history().id();
        keep(160);
        List<Catalog> reminders = new ArrayList<>(List.of(state.catalog()));
        keep(200);
        keep(300);
        reminders.add(state.catalog());

        goBackTo(beforeTheHistory);
        for (Catalog remembered : latestComesFirst ? reminders.reversed() : reminders) {
            recall(remembered);
        }

        assertThat(state.catalog().requireKeptTable(id).getTable().getHistory().getTimesList())
                .extracting(Time::getAsOf)
                .containsExactly(160L, 200L, 300L);
    }

    @Test
    void oneThatIsRecoveredBesideANewOneIsStopped() throws Exception {
        long id = history().id();
        Catalog lost = state.catalog();
        goBackTo(beforeTheHistory);
        recall(lost);
        createHistory();

        ControlCommand.Builder recovery = ControlCommand.newBuilder();
        recovery.getRestoreTableBuilder().getTableBuilder().setTableId(id).setName("former");
        assertThat(apply(recovery)).isEmpty();

        assertThat(KeptTimes.of(state.catalog().requireTable("former")).isStopped())
                .isTrue();
        assertThat(kept().isStopped()).isFalse();
    }

    private ControlState copyOfState() throws InvalidProtocolBufferException {
        var copy = new ControlState();
        copy.restore(state.save());
        return copy;
    }

    private void goBackTo(ControlState copy) throws InvalidProtocolBufferException {
        state = copy;
        takeOver(2, 1L << 50);
    }

    private void recall(Catalog remembered) throws InvalidProtocolBufferException {
        assertThat(apply(ControlCommand.newBuilder()
                        .setRecallCatalog(ControlCommand.RecallCatalog.newBuilder()
                                .setCatalog(remembered.state())
                                .setFollowsKeptTables(true))))
                .isEmpty();
    }

    private void takeOver(long epoch, long skipTo) throws InvalidProtocolBufferException {
        assertThat(apply(ControlCommand.newBuilder()
                        .setTakeOver(ControlCommand.TakeOver.newBuilder()
                                .setClock(ClockState.newBuilder().setEpoch(epoch))
                                .setSkipTo(skipTo)
                                .setListsChanges(true)
                                .setKeepsAnnals(true))))
                .isEmpty();
    }

    private Catalog.Table history() {
        return state.catalog().requireTable("past");
    }

    private KeptTimes kept() {
        return KeptTimes.of(history());
    }

    private List<Long> times() {
        return kept().times().stream().map(Time::getAsOf).toList();
    }

    private void keep(long asOf, ValueRange... sizes) throws InvalidProtocolBufferException {
        assertThat(begin(asOf)).isEmpty();
        assertThat(finish(asOf, sizes)).isEmpty();
    }

    private void reschedule(TableHistory schedule, long nowMicros) throws InvalidProtocolBufferException {
        ChangeHistory.Builder asked = ChangeHistory.newBuilder()
                .setTableId(history().id())
                .setSchedule(schedule.toBuilder().clearDueAt());
        assertThat(change(CatalogChange.newBuilder().setChangeHistory(asked), nowMicros))
                .isEmpty();
    }

    private ChangeHistory.Builder beginning(long asOf) {
        return ChangeHistory.newBuilder()
                .setTableId(history().id())
                .setBegin(ChangeHistory.Begin.newBuilder()
                        .setVersion(kept().history().getVersion())
                        .setSourceId(state.catalog().requireTable("docs").id())
                        .setAsOf(asOf)
                        .setWatermark(asOf));
    }

    private String begin(long asOf) throws InvalidProtocolBufferException {
        return change(CatalogChange.newBuilder().setChangeHistory(beginning(asOf)), asOf);
    }

    private String finish(long asOf, ValueRange... sizes) throws InvalidProtocolBufferException {
        TableHistory.Limits.Builder limits = TableHistory.Limits.newBuilder().setColumns(3);
        List.of(sizes).forEach(range -> limits.putRanges(2, range.encode()));
        return change(
                CatalogChange.newBuilder()
                        .setChangeHistory(ChangeHistory.newBuilder()
                                .setTableId(history().id())
                                .setFinish(ChangeHistory.Finish.newBuilder()
                                        .setAsOf(asOf)
                                        .setLimits(limits))),
                asOf + 5);
    }

    /** Gives the SQLSTATE, if it is refused. */
    private String change(CatalogChange.Builder change, long nowMicros) throws InvalidProtocolBufferException {
        ControlCommand.ChangeCatalog.Builder command =
                ControlCommand.ChangeCatalog.newBuilder().setChange(change).setProposedMicros(nowMicros);
        command.addTabletsBuilder();
        command.addShardsBuilder();
        return apply(ControlCommand.newBuilder().setChangeCatalog(command));
    }

    private String apply(ControlCommand.Builder command) throws InvalidProtocolBufferException {
        command.setFormatVersion(ControlState.FORMAT_VERSION).setEntropy(random.nextLong());
        return state.apply(command.build()).getFailure().getSqlState();
    }
}
