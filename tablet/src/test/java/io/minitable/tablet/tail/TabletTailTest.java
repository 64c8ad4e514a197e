package io.minitable.tablet.tail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailRow;
import io.minitable.rpc.TailRows;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TabletTailTest {
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("note", ColumnType.TEXT),
                    Column.of("amount", ColumnType.DOUBLE)),
            "id");
    private static final int AMOUNT = 2;

    private final TabletTail tail = new TabletTail(SCHEMA, TailRows.MAX_BYTES / 2);
    private long now;

    private void put(long id, String note, @Nullable Double amount) {
        tail.apply(change(id, note, amount));
    }

    private Change change(long id, String note, @Nullable Double amount) {
        Key key = Key.of(id);
        var row = new StoredRow(
                key, ++now, SCHEMA.encode(Arrays.asList(id, note, amount)).toByteArray());
        return new Change(key, key.hash(), now, null, row);
    }

    private void delete(long id) {
        tail.apply(new Change(Key.of(id), Key.of(id).hash(), ++now, null, null));
    }

    @Test
    void afterAnyChangesItHasExactlyTheRowsAboveItsThresholdAndTheyShowTheTotal() {
        var random = new SplittableRandom(1);
        Map<Long, Double> amounts = new HashMap<>();
        for (int i = 0; i < 200_000; i++) {
            long id = random.nextLong(50_000);
            if (random.nextInt(5) == 0) {
                delete(id);
                amounts.remove(id);
            } else {
                double amount = Math.exp(random.nextGaussian()) * (random.nextBoolean() ? 1 : -1);
                put(id, "", amount);
                amounts.put(id, Math.abs(amount));
            }
        }
        double threshold = tail.rows(AMOUNT).iterator().next().getThreshold();
        assertThat(tail.rows(AMOUNT).stream().map(row -> Key.from(row.getKey())))
                .hasSizeBetween(1_000, 4_096)
                .hasSameElementsAs(amounts.keySet().stream()
                        .filter(id ->
                                TailRows.priority(amounts.get(id), Key.of(id).hash()) > threshold)
                        .map(Key::of)
                        .toList());
        assertThat(tail.rows(AMOUNT).stream()
                        .filter(row -> row.getSize() > 3)
                        .mapToDouble(row -> row.getSize() / TailRows.chance(row))
                        .sum())
                .isCloseTo(
                        amounts.values().stream()
                                .mapToDouble(size -> size > 3 ? size : 0)
                                .sum(),
                        withinPercentage(10));
    }

    @Test
    void aCopyThatIsGivenChangesWhichItHasAlreadyEndsAsTheOriginal() {
        var random = new SplittableRandom(2);
        List<Change> replayed = new ArrayList<>();
        var copy = new TabletTail(SCHEMA, TailRows.MAX_BYTES / 2);
        for (int i = 0; i < 3_000; i++) {
            Key key = Key.of(random.nextLong(500));
            List<Object> values = List.of(0L, "", random.nextGaussian());
            StoredRow row = random.nextInt(5) == 0
                    ? null
                    : new StoredRow(key, i, SCHEMA.encode(values).toByteArray());
            var change = new Change(key, key.hash(), i, null, row);
            tail.apply(change);
            if (i >= 1_000) {
                replayed.add(change);
            }
            if (i == 2_000) {
                copy.restore(tail.copy(KeyRange.ALL, KeyRange.ALL, 0));
                assertThat(copy.latestChange()).isEqualTo(i);
            }
        }
        replayed.forEach(copy::apply);

        assertThat(copy.rows(AMOUNT)).isNotEmpty().containsExactlyInAnyOrderElementsOf(tail.rows(AMOUNT));
        assertThat(copy.limits(AMOUNT).range()).isEqualTo(tail.limits(AMOUNT).range());
        assertThat(copy.removed(AMOUNT).after(2_000))
                .isEqualTo(tail.removed(AMOUNT).after(2_000));
    }

    @Test
    void aPieceWithAnotherThresholdTakesThePlaceOfItsKeysRows() {
        var piece = new TabletTail(SCHEMA, TailRows.MAX_BYTES / 2);
        Map<Long, Double> amounts = new HashMap<>();
        for (long id = 0; id < 30_000; id++) {
            put(id, "", id < 10_000 ? 1 : 1.5);
            amounts.put(id, id < 10_000 ? 1.0 : 2.0);
            if (id >= 10_000) {
                piece.apply(change(id, "", 2.0));
            }
        }

        tail.replace(new KeyRange(Key.of(10_000L), Key.EMPTY), piece);

        double threshold = tail.rows(AMOUNT).iterator().next().getThreshold();
        assertThat(tail.rows(AMOUNT))
                .allMatch(row -> row.getThreshold() == threshold && row.getSize() != 1.5)
                .map(row -> Key.from(row.getKey()))
                .hasSizeBetween(2_048, 4_096)
                .hasSameElementsAs(amounts.keySet().stream()
                        .filter(id ->
                                TailRows.priority(amounts.get(id), Key.of(id).hash()) > threshold)
                        .map(Key::of)
                        .toList());
        assertThat(tail.limits(AMOUNT).range().high()).isEqualTo(2.0);
    }

    @Test
    void aLongRowSaysThatItLacksTheCellsOfColumnsThatWereAddedSince() {
        List<Column> columns = new ArrayList<>(SCHEMA.columns());
        columns.add(Column.of("fee", ColumnType.BIGINT));
        Key key = Key.of(1L);
        byte[] value = TableSchema.of(columns, "id")
                .encode(List.of(1L, "x".repeat(2_000), 7.0, 3L))
                .toByteArray();
        tail.apply(new Change(key, key.hash(), 1, null, new StoredRow(key, 1, value)));
        assertThat(tail.rows(AMOUNT).iterator().next().getOmittedList()).containsExactly(1, 3);
    }

    @Test
    void aCopyForOneHalfOfASplitHasOnlyItsRowsAndKnowsThatItsLimitsMayBeTooWide() {
        put(1, "", 5.0);
        put(20, "", 900.0);
        var left = new TabletTail(SCHEMA, TailRows.MAX_BYTES);

        left.restore(tail.copy(KeyRange.ALL.splitAt(Key.of(10L)).getFirst(), KeyRange.ALL, 0));

        assertThat(left.rows(AMOUNT)).map(TailRow::getSize).containsExactly(5.0);
        assertThat(left.limits(AMOUNT).range()).isEqualTo(tail.limits(AMOUNT).range());
        assertThat(left.limits(AMOUNT).isLoose()).isTrue();
    }

    @Test
    void itAsksForANewScanOnceTheRowsThatRaisedItsThresholdAreGone() {
        for (long id = 0; id < 20_000; id++) {
            put(id, "", id < 10_000 ? 1e9 : 1);
        }
        assertThat(tail.isDepleted()).isFalse();
        for (long id = 0; id < 10_000; id++) {
            put(id, "", 1.0);
        }
        assertThat(tail.isDepleted()).isTrue();
    }

    @Test
    void longCellsAreOmittedAndNullIsLeftOut() {
        put(1, "x".repeat(100_000), 7.0);
        put(2, "", null);
        TailRow row = assertThat(tail.rows(AMOUNT)).singleElement().actual();
        assertThat(row.getOmittedList()).containsExactly(1);
        assertThat(SCHEMA.decode(Key.from(row.getKey()), row.getValue())).containsExactly(1L, null, 7.0);
        assertThat(tail.rows(0)).hasSize(2);
    }

    @Test
    void valuesThatAreNotFiniteAreKeptUntilTheyAreReplaced() {
        put(1, "", Double.NaN);
        put(2, "", Double.NEGATIVE_INFINITY);
        put(3, "", Double.MAX_VALUE);
        assertThat(tail.rows(AMOUNT)).hasSize(3).allMatch(row -> TailRows.chance(row) == 1);
        long edits = tail.edits(AMOUNT);
        put(1, "", null);
        assertThat(tail.rows(AMOUNT)).hasSize(2);
        assertThat(tail.removed(AMOUNT).after(0)).hasSize(1);
        assertThat(tail.edits(AMOUNT)).isGreaterThan(edits);
    }

    @Test
    void manyNaNsCrowdOutNoNumberAndAreDrawnAnewOnceTheyAreGone() {
        for (long id = 0; id < 20_000; id++) {
            put(id, "", id < 1_000 ? 1e-9 : Double.NaN);
        }
        assertThat(TailRows.thinnedApart(tail.rows(AMOUNT), TailRows.MAX_BYTES / 2))
                .hasSize(1_000 + 512)
                .filteredOn(row -> row.getSize() == 1e-9 && TailRows.chance(row) == 1)
                .hasSize(1_000);
        assertThat(tail.isDepleted()).isFalse();
        for (long id = 1_000; id < 20_000; id++) {
            put(id, "", null);
        }
        assertThat(tail.isDepleted()).isTrue();
    }
}
