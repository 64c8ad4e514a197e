package io.minitable.vector.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import io.minitable.vector.parallel.Workers;
import java.lang.foreign.Arena;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowDigestsTest {
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("name", ColumnType.TEXT),
                    Column.of("wide", ColumnType.numeric(30, 0))),
            "id");
    private static final int ROWS = 20_000;

    private final RowDigests digests = new RowDigests(1 << 20);

    private static Block blockOf(int rowCount, LongFunction<BigDecimal> wide, boolean isPlain) {
        return blockOf(rowCount, wide, isPlain, id -> 1 + id % 5, Arena.ofAuto());
    }

    private static Block blockOf(
            int rowCount, LongFunction<BigDecimal> wide, boolean isPlain, LongUnaryOperator commits, Arena memory) {
        var columns = new ShardColumns(SCHEMA, Memory.HEAP, SqlState.UNAVAILABLE::error);
        columns.dictionaries().restore(new Dictionaries.State(List.of(), isPlain ? Set.of(1) : Set.of()));
        List<StoredRow> rows = LongStream.range(0, rowCount)
                .mapToObj(id -> {
                    List<Object> row =
                            Arrays.asList(id, id % 7 == 0 ? null : "n".repeat((int) id % 11), wide.apply(id));
                    return StoredRow.newBuilder()
                            .setKey(SCHEMA.keyOf(row).toByteString())
                            .setValue(SCHEMA.encode(row))
                            .setCommitTimestamp(commits.applyAsLong(id))
                            .build();
                })
                .toList();
        List<Block> blocks = new ArrayList<>();
        RowEncoder.encode(columns, Sampling.ROWS, rows, written -> blocks.add(written.toBlock(memory)));
        return blocks.getFirst();
    }

    private static Key keyOf(long id) {
        return SCHEMA.key(List.of(id));
    }

    private static ShardView viewOf(Block block, Visibility visibility, KeyRange keys, long lastHash, long at) {
        var band = new BandBlocks(1, 1, HashBand.ALL, 0, List.of(new BandBlocks.Entry(block, visibility)));
        return new ShardView(SCHEMA, new ShardView.Scope(keys, lastHash, at), List.of(band), () -> {});
    }

    /** Views come in any order, so older visibilities are used again after deaths and folds. */
    @Test
    void keptSumsEqualThoseOfHashingEveryVisibleRow() {
        var random = new SplittableRandom(1);
        Block block = blockOf(ROWS, BigDecimal::valueOf, false);
        List<Visibility> history = new ArrayList<>(List.of(Visibility.of(Bitmaps.all(ROWS))));
        RowDigests.prepare(block, history.getFirst());
        List<KeyRange> ranges =
                List.of(KeyRange.ALL, new KeyRange(keyOf(100), keyOf(9_000)), new KeyRange(keyOf(70), keyOf(90)));
        for (int now = 10; now < 400; now++) {
            Visibility latest = history.getLast();
            for (int death = 0; death < 20; death++) {
                latest = latest.withDeath((now * 20 + death) * 7 % ROWS, now - random.nextInt(4));
            }
            history.add(now % 50 == 0 ? latest.foldedAt(now - 30) : latest);

            if (now % 7 == 0) {
                RowDigests.keepUp(block, history.getLast(), new int[] {1});
            }
            long at = random.nextInt(8) == 0 ? random.nextInt(6) : now - random.nextInt(10);
            ShardView view = viewOf(
                    block,
                    history.get(Math.max(0, history.size() - 1 - random.nextInt(4))),
                    ranges.get(random.nextInt(ranges.size())),
                    random.nextBoolean() ? HashBand.ALL.last() : Long.MAX_VALUE,
                    at);
            long expected = view.slices().stream()
                    .map(slice -> CellHashes.of(
                            block, new RowDigests.Column(1, RowDigests.Column.ALL_HASHES), Bitmaps.rows(slice.rows())))
                    .mapToLong(BlockDigests::sumOf)
                    .sum();
            assertThat(digests.of(view, List.of(1), at, Workers.ALONE)).isEqualTo(expected);
        }
    }

    /** Rows die in no order, some are hidden as by a snapshot, and the timestamps fall among the commits. */
    @ParameterizedTest
    @ValueSource(longs = {3, 1_000, 60_000_000, Long.MAX_VALUE / 4})
    void aBlockThatWasWrittenAroundATimestampHasTheRowsAndTheDigestOfThen(long span) {
        var random = new SplittableRandom(span);
        long[] commits = random.longs(ROWS, 1, 1 + span).toArray();
        long[] deaths = new long[ROWS];
        Arrays.fill(deaths, Long.MAX_VALUE);
        Block block = blockOf(ROWS, BigDecimal::valueOf, false, id -> commits[(int) id], Arena.ofAuto());
        Visibility visibility = Visibility.of(Bitmaps.all(ROWS));
        for (int step = 0; step < 60; step++) {
            for (int row = step; row < ROWS; row += 700) {
                deaths[row] = commits[row] + random.nextLong(1, span);
                visibility = visibility.withDeath(row, deaths[row]);
            }
            if (step % 20 == 19) {
                long[] hidden = Bitmaps.none(ROWS);
                for (int row = 100 + step; row < ROWS; row += 700) {
                    Bitmaps.set(hidden, row);
                    deaths[row] = 0;
                }
                visibility = visibility.without(hidden);
            }
            long at = commits[random.nextInt(ROWS)] - random.nextInt(2);
            int end = step % 2 == 0 ? ROWS : 9_000;
            int[] visible = IntStream.range(0, end)
                    .filter(row -> commits[row] <= at && at < deaths[row])
                    .toArray();
            ShardView view = viewOf(block, visibility, new KeyRange(keyOf(0), keyOf(end)), HashBand.ALL.last(), at);

            assertThat(view.slices().stream()
                            .flatMapToInt(slice -> IntStream.of(Bitmaps.rows(slice.rows())))
                            .toArray())
                    .isEqualTo(visible);
            assertThat(digests.of(view, List.of(1), at, Workers.ALONE))
                    .isEqualTo(BlockDigests.sumOf(
                            CellHashes.of(block, new RowDigests.Column(1, RowDigests.Column.ALL_HASHES), visible)));
        }
    }

    /** The block's memory is gone by the end, so reading any of its rows would throw. */
    @Test
    void onceTheColumnsInUseAreKeptUpNoDeathOrFoldMakesADigestReadARow() {
        Block twin = blockOf(ROWS, BigDecimal::valueOf, true);
        Visibility visibility = Visibility.of(Bitmaps.all(ROWS));
        Block block;
        try (Arena memory = Arena.ofConfined()) {
            block = blockOf(ROWS, BigDecimal::valueOf, true, id -> 1 + id % 5, memory);
            long _ = ofAll(block, visibility, 9);
            for (int row = 0; row < ROWS; row += 20) {
                visibility = visibility.withDeath(row, 10 + row);
            }
            RowDigests.keepUp(block, visibility, block.shard().digestedLately());
        }
        for (long at = 9; at < ROWS; at += 999) {
            visibility = visibility.foldedAt(at - 5_000);
            assertThat(ofAll(block, visibility, at)).isEqualTo(ofAll(twin, visibility, at));
        }
    }

    private long ofAll(Block block, Visibility visibility, long at) {
        return digests.of(
                viewOf(block, visibility, KeyRange.ALL, HashBand.ALL.last(), at), List.of(1, 2), at, Workers.ALONE);
    }

    @Test
    void aDigestDoesNotDependOnHowABlockStoresItsValues() {
        LongFunction<BigDecimal> wide = id -> id < 100 ? BigDecimal.valueOf(id - 50) : BigDecimal.TEN.pow(25);
        Block narrow = blockOf(100, wide, false);
        Block other = blockOf(200, wide, true);
        assertThat(List.of(narrow.column(1), narrow.column(2), other.column(1)))
                .hasExactlyElementsOfTypes(CodedColumn.class, IntegerColumn.class, PlainColumn.class);
        assertThat(other.column(2)).isInstanceOf(BytesColumn.class);

        assertThat(ofFirstHundred(other)).isEqualTo(ofFirstHundred(narrow));
    }

    private long ofFirstHundred(Block block) {
        var keys = new KeyRange(keyOf(0), keyOf(100));
        ShardView view = viewOf(block, Visibility.of(Bitmaps.all(block.rowCount())), keys, HashBand.ALL.last(), 9);
        return digests.of(view, List.of(1, 2), 9, Workers.ALONE);
    }
}
