package io.minitable.tablet.state;

import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.describeRows;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.part;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.Requests.request;
import static io.minitable.tablet.Requests.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.ClientRecord;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ExpiryMark;
import io.minitable.protocol.ExpiryRule;
import io.minitable.protocol.KnownColumns;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.Requests;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TabletTest {
    private static final long HALF = -1L >>> 1;

    private final MemoryStore store = new MemoryStore();
    private final TabletDriver driver = TabletDriver.create(store);
    private final Tablet tablet = driver.tablet;

    private static SqlState stateOf(WriteResult result) {
        return ((WriteResult.Refused) result).error().state();
    }

    @Test
    void aWriteCommitsAboveLastWhateverTheLeadersClockSays() {
        driver.tick(5000);
        assertThat(driver.write(10, request(1, 1, put(1, "a")))).containsExactly(5001L);
        assertThat(driver.write(0, request(1, 2, put(1, "b")))).containsExactly(5002L);
        driver.tick(20);
        assertThat(tablet.last()).isEqualTo(5002);
    }

    @Test
    void aWriteThatWasCheckedBeforeTheColumnsChangedMustBeCheckedAgain() {
        WriteRequest.Builder write = request(1, 1, put(1, "a")).toBuilder();
        driver.apply(
                TabletCommand.newBuilder().setColumns(KnownColumns.newBuilder().setCatalogVersion(8)));

        assertThat(stateOf(driver.attempt(10, write.setScreenedVersion(7).build())))
                .isEqualTo(SqlState.OVERLOADED);
        assertThat(driver.valueOf(1)).isNull();
        assertThat(driver.write(20, write.setScreenedVersion(8).build())).containsExactly(20L);
    }

    @Test
    void mutationsInOrderHaveRisingTimestampsAndMayStopAtAMiss() {
        WriteRequest rising = request(1, 1, put(1, "a"), delete(2), put(3, "a"), delete(1)).toBuilder()
                .setOrder(WriteRequest.Order.RISING)
                .build();
        WriteRequest untilMiss = request(1, 2, put(4, "a"), put(5, "a"), delete(2), delete(3)).toBuilder()
                .setOrder(WriteRequest.Order.RISING_UNTIL_MISS)
                .build();

        assertThat(driver.write(100, rising)).containsExactly(100L, 0L, 102L, 103L);
        assertThat(driver.write(0, untilMiss)).containsExactly(104L, 105L, 0L, 0L);
        driver.write(0, request(2, 1, put(2, "a")));
        assertThat(driver.write(0, untilMiss)).containsExactly(104L, 105L, 0L, 0L);
        assertThat(driver.valueOf(3)).isEqualTo(value("a"));
    }

    private void logColumns(long catalogVersion, long alteredVersion, SchemaDescriptor.Builder schema) {
        driver.apply(TabletCommand.newBuilder()
                .setColumns(KnownColumns.newBuilder()
                        .setCatalogVersion(catalogVersion)
                        .setAlteredVersion(alteredVersion)
                        .setSchema(schema)));
    }

    @Test
    void onlyANewRuleEndsTheExpiryMarkAndRestoredControllersBringNoOldRuleBack() {
        ExpiryRule rule = ExpiryRule.newBuilder().setEveryMicros(1).build();
        driver.apply(
                TabletCommand.newBuilder().setExpiryMark(ExpiryMark.newBuilder().setRule(rule)));
        logColumns(1, 1, SchemaDescriptor.newBuilder().setExpiry(rule));
        assertThat(tablet.record().hasExpiryMark()).isTrue();

        logColumns(2, 2, SchemaDescriptor.newBuilder());
        assertThat(tablet.record().hasExpiryMark()).isFalse();
        logColumns(100, 1, SchemaDescriptor.newBuilder().setExpiry(rule));
        assertThat(LoggedExpiry.allows(tablet.record(), rule)).isFalse();
        logColumns(101, 101, SchemaDescriptor.newBuilder().setExpiry(rule));
        assertThat(LoggedExpiry.allows(tablet.record(), rule)).isTrue();
    }

    @Test
    void theMarkOfASweepThatEndsAfterItsRuleIsLeftOut() {
        logColumns(2, 2, SchemaDescriptor.newBuilder());

        driver.apply(TabletCommand.newBuilder()
                .setMarkNeedsRule(true)
                .setExpiryMark(
                        ExpiryMark.newBuilder().setRule(ExpiryRule.newBuilder().setEveryMicros(1))));

        assertThat(tablet.record().hasExpiryMark()).isFalse();
    }

    @Test
    void aPageOfDeletesIsRememberedWithAllItsSparedKeys() {
        assertThat(sweepAbsentRows(1, 2).keys().getSparedKeysList())
                .containsExactly(Key.of(0L).toByteString(), Key.of(1L).toByteString());
        assertThat(sweepAbsentRows(2, 10_000).keys())
                .extracting(ClientRecord.Page::getSparedKeysCount)
                .isEqualTo(10_000);
    }

    private LoggedPage sweepAbsentRows(long sequence, int rows) {
        WriteRequest.Builder page = request(1, sequence).toBuilder()
                .setSweptKeys(tablet.record().getKeys())
                .setRememberPage(true);
        for (int i = 0; i < rows; i++) {
            page.addMutationsBuilder()
                    .setKind(Mutation.Kind.DELETE)
                    .setKey(Key.of((long) i).toByteString())
                    .setIfCommitTimestamp(1)
                    .setPosition(i);
        }
        driver.apply(TabletCommand.newBuilder().addWrites(page));
        return tablet.loggedPage(page.build()).orElseThrow();
    }

    /** A null stands for an absent cell. */
    private static ByteString cells(String... texts) {
        var row = new RowValue.Builder(16);
        for (String text : texts) {
            if (text == null) {
                row.addAbsent();
            } else {
                row.add(text);
            }
        }
        return row.build();
    }

    private static void upsert(TabletDriver target, long sequence, ByteString row) {
        target.apply(TabletCommand.newBuilder()
                .setCountsCells(true)
                .addWrites(request(1, sequence, mutation(Mutation.Kind.UPSERT, 9, row))));
    }

    @Test
    void anUpsertOfEveryCellReadsNoRowUntilAWiderOneHasBeenWritten() {
        upsert(driver, 1, cells("a", "a"));
        upsert(driver, 2, cells("b", "b"));
        assertThat(store.rowReads()).isZero();

        upsert(driver, 3, cells("c", null));
        assertThat(driver.valueOf(9)).isEqualTo(cells("c", "b"));
        upsert(driver, 4, cells(null, null, "added"));
        TabletDriver right = driver.split(77, 5);
        upsert(right, 5, cells("d", "d"));
        assertThat(right.valueOf(9)).isEqualTo(cells("d", "d", "added"));
    }

    @Test
    void anUpsertInTheLogOfAnEarlierReleaseIsMergedIntoAWiderRow() {
        driver.write(1, request(1, 1, mutation(Mutation.Kind.PUT, 9, cells("a", "added"))));
        driver.write(2, request(1, 2, mutation(Mutation.Kind.UPSERT, 9, cells("b"))));

        assertThat(driver.valueOf(9)).isEqualTo(cells("b", "added"));
    }

    private static Mutation restore(long key, String text, long commitTimestamp) {
        return mutation(Mutation.Kind.RESTORE, key, value(text)).toBuilder()
                .setIfCommitTimestamp(commitTimestamp)
                .build();
    }

    @Test
    void aRestoredRowKeepsItsTimestampAndLaterWritesAreAboveIt() {
        assertThat(driver.write(10, request(1, 1, restore(1, "a", 700), restore(2, "b", 5))))
                .containsOnly(701L);
        assertThat(tablet.get(key(1)).commitTimestamp()).isEqualTo(700);
        assertThat(tablet.get(key(2)).commitTimestamp()).isEqualTo(5);
        assertThat(driver.write(10, request(1, 2, put(1, "c")))).containsExactly(702L);
    }

    @Test
    void aLateRestoreUndoesNoWriteEvenAfterASplit() {
        driver.write(10, request(1, 1, restore(1, "old", 5), restore(9, "old", 5)));
        assertThat(driver.write(20, request(2, 1, put(1, "new"), delete(9), restore(1, "old", 5))))
                .containsExactly(20L, 20L, 0L);
        TabletDriver right = driver.split(77, 5);
        assertThat(driver.write(30, request(3, 1, restore(1, "old", 5)))).containsExactly(0L);
        assertThat(right.write(30, request(3, 2, restore(9, "old", 5)))).containsExactly(0L);
        assertThat(driver.valueOf(1)).isEqualTo(value("new"));
        assertThat(right.valueOf(9)).isNull();
    }

    @Test
    void aLateRestoreDoesNotReachTheSamples() {
        driver.capture(1, -1L);
        assertThat(driver.write(10, request(1, 1, restore(1, "a", 5)))).containsExactly(0L);
    }

    @Test
    void aWriteCommitsAboveTheLatestTimestampOfItsConnection() {
        assertThat(driver.write(
                        10,
                        request(1, 1, put(1, "a")).toBuilder()
                                .setAfterTimestamp(900)
                                .build()))
                .containsExactly(901L);
    }

    @Test
    void underAFrozenClockEachVersionOfAKeyStillHasItsOwnTimestampAndChange() {
        driver.capture(1, -1L);
        assertThat(driver.write(10, request(1, 1, put(1, "a"), put(2, "x"), delete(1), put(1, "b"))))
                .containsExactly(10L, 10L, 11L, 12L);
        List<Change> changes = tablet.changes(KeyRange.only(key(1)), HashBand.ALL, 0, tablet.last(), 1 << 20)
                .changes();
        assertThat(changes).extracting(Change::timestamp).containsExactly(10L, 11L, 12L);
        assertThat(changes).extracting(change -> change.before() != null).containsExactly(false, true, false);
        assertThat(driver.valueOf(1)).isEqualTo(value("b"));
    }

    @Test
    void aMutationWhoseConditionFailsWritesNothing() {
        driver.write(10, request(1, 1, put(1, "a")));
        List<Long> results = driver.write(
                20,
                request(
                        1,
                        2,
                        mutation(Mutation.Kind.INSERT, 1, value("b")),
                        mutation(Mutation.Kind.UPDATE, 2, value("b")),
                        delete(3),
                        put(1, "b").toBuilder().setIfCommitTimestamp(9).build(),
                        put(4, "b").toBuilder().setIfCommitTimestamp(10).build()));
        assertThat(results).containsOnly(0L);
        assertThat(describeRows(tablet.freeze(), HashBand.ALL)).hasSize(1);
        assertThat(driver.write(
                        30,
                        request(
                                1,
                                3,
                                delete(1).toBuilder().setIfCommitTimestamp(10).build())))
                .containsExactly(30L);
    }

    @Test
    void aPatchKeepsTheCellsThatItLacks() {
        driver.write(
                10,
                request(
                        1,
                        1,
                        mutation(Mutation.Kind.UPSERT, 1, value("a", "b")),
                        mutation(Mutation.Kind.UPSERT, 1, value("c"))));
        assertThat(driver.valueOf(1)).isEqualTo(value("c", "b"));
    }

    @Test
    void anUpdateThatWouldMakeARowTooLargeRefusesItsWholeRequest() {
        String large = "x".repeat(RowValue.MAX_BYTES * 2 / 3);
        driver.write(10, request(1, 1, mutation(Mutation.Kind.PUT, 1, value("", large))));
        WriteResult result =
                driver.attempt(20, request(1, 2, put(2, "a"), mutation(Mutation.Kind.UPDATE, 1, value(large))));
        assertThat(stateOf(result)).isEqualTo(SqlState.LIMIT_EXCEEDED);
        assertThat(driver.valueOf(2)).isNull();
    }

    @Test
    void aLateRetryGetsItsFirstAnswerAndOverwritesNothing() {
        WriteRequest first = request(1, 1, put(1, "old"), delete(2));
        assertThat(driver.write(10, first)).containsExactly(10L, 0L);
        driver.write(20, request(2, 1, put(1, "new"), put(2, "new")));
        assertThat(driver.write(30, first)).containsExactly(10L, 0L);
        assertThat(driver.valueOf(1)).isEqualTo(value("new"));
        assertThat(driver.valueOf(2)).isEqualTo(value("new"));
    }

    @Test
    void aRequestThatItsClientHasFinishedIsNeverAppliedAgain() {
        WriteRequest first = request(1, 1, put(1, "old"));
        driver.write(10, first);
        driver.write(20, request(1, 2, delete(1)));
        assertThat(driver.attempt(30, first)).isInstanceOf(WriteResult.SequenceTaken.class);
        assertThat(driver.valueOf(1)).isNull();
    }

    @Test
    void anotherRequestUnderAUsedSequenceNumberIsNotTakenForARetry() {
        driver.write(
                10,
                request(1, 1, put(1, "first life")).toBuilder()
                        .setFingerprint(7)
                        .build());
        WriteRequest restored = request(1, 1, put(2, "second life")).toBuilder()
                .setFingerprint(8)
                .build();
        assertThat(driver.attempt(20, restored)).isInstanceOf(WriteResult.SequenceTaken.class);
        assertThat(driver.write(30, restored.toBuilder().setClientId(2).build()))
                .containsExactly(30L);
    }

    @Test
    void aWriteIsTooEarlyUntilTheOneThatItFollowsIsAppliedOrFinished() {
        WriteRequest second = following(2, 1, 1, put(1, "second"));
        assertThat(driver.attempt(10, second)).isInstanceOf(WriteResult.TooEarly.class);
        assertThat(driver.valueOf(1)).isNull();

        driver.write(20, request(1, 1, put(9, "other"), put(1, "first")));
        assertThat(driver.write(30, second)).containsExactly(30L);

        WriteRequest fourth = following(4, 3, 0, put(1, "fourth"));
        assertThat(driver.attempt(40, fourth)).isInstanceOf(WriteResult.TooEarly.class);
        driver.write(50, fourth.toBuilder().setFinishedBelow(4).build());
        assertThat(driver.attempt(60, following(3, 2, 0, put(1, "given up"))))
                .isInstanceOf(WriteResult.SequenceTaken.class);
        assertThat(driver.valueOf(1)).isEqualTo(value("fourth"));
    }

    @Test
    void aRequestRulesOutTheOneThatItsClientGaveUpUnderAnotherIdOnBothSidesOfASplit() {
        WriteRequest lateCopy = request(1, 5, put(1, "given up"), put(9, "given up"));
        driver.write(10, afterGivingUp(lateCopy, request(2, 6, put(1, "later"), put(9, "later"))));
        TabletDriver right = Objects.requireNonNull(driver.split(2, 5));

        assertThat(driver.attempt(20, Requests.part(lateCopy, 1, driver.tablet.range())))
                .isInstanceOf(WriteResult.SequenceTaken.class);
        assertThat(right.attempt(20, Requests.part(lateCopy, 2, right.tablet.range())))
                .isInstanceOf(WriteResult.SequenceTaken.class);
        assertThat(driver.valueOf(1)).isEqualTo(value("later"));
        assertThat(driver.write(30, request(1, 7, put(2, "still in its window"))))
                .containsExactly(30L);
    }

    @Test
    void aRequestThatWasGivenUpStaysRuledOutOnceItsClientIsForgotten() {
        for (long laterId = 1; laterId <= 2; laterId++) {
            long now = driver.tablet.last() + 100;
            WriteRequest lateCopy = request(1, 5, put(1, "given up")).toBuilder()
                    .setFirstSentTimestamp(now - 1)
                    .build();
            driver.write(
                    now,
                    afterGivingUp(lateCopy, request(laterId, 6, put(1, "later"))).toBuilder()
                            .setFirstSentTimestamp(now - 2)
                            .setAfterTimestamp(now - 1)
                            .build());
            driver.tick(now + RetryRecords.MAX_IDLE_MICROS + 1);

            assertThat(driver.attempt(now, lateCopy)).isInstanceOf(WriteResult.TooOld.class);
        }
    }

    private static WriteRequest afterGivingUp(WriteRequest earlier, WriteRequest later) {
        return later.toBuilder()
                .addGivenUp(WriteRequest.GivenUp.newBuilder()
                        .setClientId(earlier.getClientId())
                        .setSequence(earlier.getSequence()))
                .build();
    }

    private static WriteRequest following(long sequence, long earlier, int position, Mutation mutation) {
        Mutation.Place.Builder place =
                Mutation.Place.newBuilder().setSequence(earlier).setPosition(position);
        return request(1, sequence, mutation.toBuilder().setFollows(place).build()).toBuilder()
                .setFinishedBelow(1)
                .build();
    }

    @Test
    void aRetryWhoseRecordWasDroppedIsRefusedAndANewRequestIsNot() {
        WriteRequest first = request(1, 1, put(1, "old")).toBuilder()
                .setFirstSentTimestamp(9)
                .build();
        driver.write(10, first);
        long later = RetryRecords.MAX_IDLE_MICROS + 100;
        driver.tick(later);
        assertThat(driver.attempt(later, first)).isInstanceOf(WriteResult.TooOld.class);
        assertThat(driver.write(
                        later,
                        request(1, 2, put(1, "new")).toBuilder()
                                .setFirstSentTimestamp(later)
                                .build()))
                .hasSize(1);
    }

    @Test
    void retryRecordsAreBoundedInNumber() {
        for (long client = 1; client <= RetryRecords.MAX_CLIENTS + 10; client++) {
            driver.write(
                    client,
                    request(client, 1, put(1, "a")).toBuilder()
                            .setFirstSentTimestamp(client)
                            .build());
        }
        int stored = 0;
        for (StoreCursor cursor = store.cursor(StateKeys.clients(TABLET)); cursor.valid(); cursor.next()) {
            stored++;
        }
        assertThat(stored).isEqualTo(RetryRecords.MAX_CLIENTS);
        assertThat(driver.attempt(
                        0,
                        request(10, 1, put(1, "a")).toBuilder()
                                .setFirstSentTimestamp(10)
                                .build()))
                .isInstanceOf(WriteResult.TooOld.class);
    }

    @Test
    void aChildInheritsLastTheRetryRecordsAndTheChangeLog() {
        driver.capture(1, -1L);
        WriteRequest both = request(1, 1, put(1, "a"), put(9, "a"));
        driver.write(1000, both);
        TabletDriver child = Objects.requireNonNull(driver.split(2, 5));
        assertThat(child.write(1, request(2, 1, put(9, "b")))).containsExactly(1001L);
        assertThat(child.write(2000, part(both, 2, child.tablet.range()))).containsExactly(1000L);
        assertThat(child.valueOf(9)).isEqualTo(value("b"));
        assertThat(child.tablet
                        .freeze()
                        .changes(child.tablet.range(), HashBand.ALL, 0, 1 << 20)
                        .changes())
                .extracting(Change::timestamp)
                .containsExactly(1000L, 1001L);
        assertThat(child.tablet.epoch(1)).isGreaterThan(tablet.epoch(1) - 1);
    }

    @Test
    void keysAreCheckedWhenTheEntryIsAppliedAndARepeatedSplitDoesNothing() {
        assertThat(driver.split(2, 5)).isNotNull();
        assertThat(driver.attempt(10, request(1, 1, put(1, "a"), put(9, "a"))))
                .isInstanceOf(WriteResult.Elsewhere.class);
        assertThat(driver.valueOf(1)).isNull();
        assertThat(driver.split(2, 5)).isNull();
    }

    @Test
    void aWriteBehindAFenceInTheLogIsRefusedUntilEveryFenceIsLifted() {
        driver.apply(TabletCommand.newBuilder().addRaisedFences(7).addRaisedFences(8));
        driver.apply(TabletCommand.newBuilder().addLiftedFences(7));
        assertThat(stateOf(driver.attempt(10, request(1, 1, put(1, "a"))))).isEqualTo(SqlState.OVERLOADED);

        driver.apply(TabletCommand.newBuilder().addLiftedFences(8));
        assertThat(driver.attempt(20, request(1, 1, put(1, "a")))).isInstanceOf(WriteResult.Committed.class);
    }

    @Test
    void aSealedTabletRefusesWritesAndSplits() {
        driver.apply(TabletCommand.newBuilder().setSeal(Empty.getDefaultInstance()));
        assertThat(stateOf(driver.attempt(10, request(1, 1, put(1, "a"))))).isEqualTo(SqlState.UNDEFINED_TABLE);
        assertThat(driver.split(2, 5)).isNull();
    }

    @Test
    void completenessStartsAnewOnlyForTheHashesWhoseCaptureDoes() {
        assertThat(tablet.completeFrom(HashBand.upTo(0))).isEmpty();
        driver.tick(100);
        driver.capture(1, HALF);
        driver.tick(200);
        driver.capture(2, -1L);
        assertThat(tablet.completeFrom(HashBand.upTo(HALF))).hasValue(100);
        assertThat(tablet.completeFrom(HashBand.ALL)).hasValue(200);
        driver.capture(3, HALF / 2);
        assertThat(tablet.completeFrom(HashBand.upTo(HALF))).isEmpty();
        driver.tick(300);
        driver.capture(4, HALF);
        assertThat(tablet.completeFrom(HashBand.upTo(HALF / 2))).hasValue(100);
        assertThat(tablet.completeFrom(HashBand.upTo(HALF))).hasValue(300);
        assertThatThrownBy(() -> tablet.changes(KeyRange.ALL, HashBand.upTo(HALF), 299, tablet.last(), 1))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aLeaderWithAnOlderCatalogCannotLowerCapture() {
        driver.capture(5, -1L);
        driver.capture(4, HALF);
        assertThat(tablet.capturedBands()).containsExactly(HashBand.ALL);
    }

    @Test
    void afterAForceTheChangesOfTheLostHistoryAreNeverRead() {
        driver.capture(1, -1L);
        driver.tick(100);

        store.write(batch -> ChangeLog.write(
                batch,
                tablet.record(),
                new Change(key(1), key(1).hash(), 150, null, new StoredRow(key(1), 150, new byte[0]))));
        driver.apply(TabletCommand.newBuilder()
                .setNewHistory(TabletCommand.NewHistory.newBuilder().setId(42).setAboveEpoch(1000)));
        driver.write(200, request(1, 1, put(2, "a")));
        assertThat(tablet.freeze()
                        .changes(KeyRange.ALL, HashBand.ALL, 100, 1 << 20)
                        .changes())
                .extracting(Change::key)
                .containsExactly(key(2));
        assertThat(tablet.epoch(1)).isGreaterThan(1000);
    }

    @Test
    void aPutThatIsNotCapturedReadsNothing() {
        store.corrupt();
        assertThat(driver.write(10, request(1, 1, put(1, "a")))).containsExactly(10L);
        driver.capture(1, -1L);
        assertThatThrownBy(() -> driver.write(20, request(1, 2, put(1, "a")))).isInstanceOf(StoreException.class);
    }

    @Test
    void aRowThatCameWithoutItsValueIsReadAgainIfCaptureHasBegunSince() {
        driver.write(10, request(1, 1, put(1, "a")));
        TabletCommand.KnownRow known =
                tablet.rowsBefore(TabletCommand.getDefaultInstance()).read(delete(1), key(1), key(1).hash(), _ -> true);
        assertThat(known.hasValue()).isFalse();
        driver.capture(1, -1L);
        driver.apply(TabletCommand.newBuilder().addKnownRows(known).addWrites(request(1, 2, delete(1))));
        assertThat(tablet.changes(KeyRange.ALL, HashBand.ALL, 10, tablet.last(), 1000)
                        .changes()
                        .getFirst()
                        .before()
                        .value())
                .isEqualTo(value("a").toByteArray());
    }

    @Test
    void readingOnePercentTouchesUnderTwoPercentOfTheRows() {
        driver.write(10, request(1, 1, puts(0, 20_000, "a")));
        RowCursor cursor = tablet.freeze().rows(KeyRange.ALL, Rate.parse("1%").hashes());
        long sampled = Stream.generate(cursor::next).takeWhile(Objects::nonNull).count();
        assertThat(sampled)
                .isEqualTo(LongStream.range(0, 20_000)
                        .filter(key -> Rate.parse("1%").hashes().contains(key(key).hash()))
                        .count());
        assertThat(cursor.rowsRead()).isLessThan(400);
    }

    @Test
    void aRestartErasesASnapshotThatWasStillArriving() {
        driver.write(10, request(1, 1, put(1, "a")));
        StoredTablets.beginReceiving(store, tablet.record());
        assertThat(StoredTablets.load(store)).isEmpty();
        assertThat(TabletDriver.create(store).valueOf(1)).isNull();
    }

    @Test
    void aTabletOfAnUnknownFormatIsRefused() {
        store.write(batch -> batch.put(
                Space.STATE,
                StateKeys.record(TABLET),
                tablet.record().toBuilder().setFormatVersion(2).build().toByteArray()));
        assertThatThrownBy(() -> StoredTablets.load(store)).hasMessageContaining("format 2");
    }
}
