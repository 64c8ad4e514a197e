package io.minitable.query.execute;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import io.minitable.vector.block.BandBlocks;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Memory;
import io.minitable.vector.block.RowEncoder;
import io.minitable.vector.block.ShardColumns;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Visibility;
import java.lang.foreign.Arena;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A table of clicks in blocks, which keeps every version. Each write has the next timestamp, from 1. */
final class LiveTable {
    static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
    static final Duration SPAN = Duration.ofHours(40);
    static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("at", ColumnType.TIMESTAMPTZ),
                    Column.of("host", ColumnType.TEXT),
                    Column.of("kind", ColumnType.TEXT),
                    Column.of("visitor", ColumnType.UUID),
                    Column.of("bytes", ColumnType.INTEGER),
                    Column.of("score", ColumnType.DOUBLE),
                    Column.of("cost", ColumnType.numeric(10, 2)),
                    Column.of("wei", ColumnType.numeric(30, 0)),
                    Column.of("ok", ColumnType.BOOLEAN)),
            "id");
    private static final double PRESENT = 0.8;
    private static final AtomicLong ORIGINS = new AtomicLong();

    private final long origin = ORIGINS.incrementAndGet();
    private final TableSchema schema;
    private final ShardColumns columns;
    private final LongFunction<List<Object>> rowOfId;
    private final List<BandBlocks.Entry> blocks = new ArrayList<>();
    private final Map<Long, Place> places = new HashMap<>();
    private final List<long[]> keptBitmaps = new ArrayList<>();
    private final RandomGenerator random;
    private final int ids;
    private long now;

    /** Is added to the numbers of new rows, so that quantiles can be made to move. */
    private int level;

    private record Place(int block, int row, List<Object> values) {}

    LiveTable(int ids, RandomGenerator random) {
        this(SCHEMA, ids, table -> table::row, random);
    }

    /** Any other table. A row that is written again has the same values. */
    LiveTable(TableSchema schema, List<List<Object>> rows, RandomGenerator random) {
        this(schema, rows.size(), _ -> id -> rows.get((int) id), random);
    }

    private LiveTable(
            TableSchema schema, int ids, Function<LiveTable, LongFunction<List<Object>>> rows, RandomGenerator random) {
        this.schema = schema;
        this.columns = new ShardColumns(schema, Memory.HEAP, SqlState.UNAVAILABLE::error);
        this.rowOfId = rows.apply(this);
        this.ids = ids;
        this.random = random;
        write(LongStream.range(0, ids), PRESENT);
    }

    long now() {
        return now;
    }

    /** Those of the latest timestamp. */
    List<List<Object>> rows() {
        return places.values().stream().map(Place::values).toList();
    }

    Key keyAt(double share) {
        return SCHEMA.key(List.of((long) (share * ids)));
    }

    void raiseLevel() {
        level += 300;
    }

    void addColumn(Column column) {
        columns.widen(columns.latest().withColumn(column));
    }

    /** Updates, deletes or inserts again about so many rows. */
    void churn(int count) {
        write(random.longs(count, 0, ids).distinct(), PRESENT);
    }

    void deleteIf(Predicate<List<Object>> test) {
        write(
                places.values().stream()
                        .map(Place::values)
                        .filter(test)
                        .mapToLong(row -> (Long) row.getFirst())
                        .sorted(),
                0);
    }

    /** Damages the row of the lowest id, and leaves no trace: it goes, or gets another value in a column. */
    void corrupt(@Nullable String column, @Nullable Object value) {
        long id = Collections.min(places.keySet());
        Place old = places.remove(id);
        BandBlocks.Entry entry = blocks.get(old.block);
        long[] hidden = Bitmaps.none(entry.block().rowCount());
        Bitmaps.set(hidden, old.row);
        blocks.set(
                old.block,
                new BandBlocks.Entry(entry.block(), entry.visibility().without(hidden)));
        if (column != null) {
            List<Object> row = new ArrayList<>(old.values);
            row.set(Iterables.indexOf(schema.columns(), each -> each.name().equals(column)), value);
            add(Map.of(id, row), entry.block().commits().get(old.row));
        }
    }

    /** Flips bits of the first block's bitmap in place, as faulty memory would. Digests that have been taken stay as they are. */
    void flipBits() {
        keptBitmaps.getFirst()[0] ^= 0xFFFF;
    }

    /** Deletes some rows, and writes a share of them anew. */
    private void write(LongStream changed, double share) {
        now++;
        Map<Long, List<Object>> written = new LinkedHashMap<>();
        changed.forEach(id -> {
            Place old = places.remove(id);
            if (old != null) {
                BandBlocks.Entry entry = blocks.get(old.block);
                blocks.set(
                        old.block,
                        new BandBlocks.Entry(entry.block(), entry.visibility().withDeath(old.row, now)));
            }
            if (random.nextDouble() < share) {
                written.put(id, rowOfId.apply(id));
            }
        });
        add(written, now);
    }

    private void add(Map<Long, List<Object>> byId, long commit) {
        List<StoredRow> rows = new ArrayList<>();
        Map<ByteString, Map.Entry<Long, List<Object>>> byKey = new HashMap<>();
        byId.forEach((id, row) -> {
            byKey.put(schema.keyOf(row).toByteString(), Map.entry(id, row));
            rows.add(StoredRow.newBuilder()
                    .setKey(schema.keyOf(row).toByteString())
                    .setValue(schema.encode(row))
                    .setCommitTimestamp(commit)
                    .build());
        });
        Iterator<StoredRow> inOrder = RowEncoder.sorted(rows).iterator();
        RowEncoder.encode(columns, Sampling.ROWS, RowEncoder.sorted(rows), written -> {
            Block block = written.toBlock(Arena.ofAuto());
            for (int row = 0; row < block.rowCount(); row++) {
                var entry = byKey.get(inOrder.next().getKey());
                places.put(entry.getKey(), new Place(blocks.size(), row, entry.getValue()));
            }
            keptBitmaps.add(Bitmaps.all(block.rowCount()));
            blocks.add(new BandBlocks.Entry(block, Visibility.of(keptBitmaps.getLast())));
        });
    }

    private List<Object> row(long id) {
        return Arrays.asList(
                id,
                START.plusSeconds(random.nextLong(SPAN.toSeconds())),
                "h" + (int) Math.pow(ids / 4.0, random.nextDouble()),
                random.nextInt(20) == 0 ? null : "k" + random.nextInt(5),
                new UUID(random.nextInt(3), random.nextInt(ids / 6)),
                random.nextInt(30) == 0 ? null : (Object) (level + (int) Math.exp(random.nextGaussian(7, 1))),
                level + random.nextInt(-20_000, 40_000) / 64.0,
                BigDecimal.valueOf(random.nextInt(-2_000, 10_000), 2),
                BigDecimal.valueOf(random.nextLong()).multiply(BigDecimal.valueOf(random.nextInt(3))),
                random.nextInt(9) > 0);
    }

    /** As a replica sees it that has forgotten the changes up to its floor. */
    ShardView view(KeyRange keys, Rate rate, long at, long floor) {
        var band = new BandBlocks(origin, now, HashBand.ALL, Math.min(at, floor), List.copyOf(blocks));
        var scope = new ShardView.Scope(keys, rate.lastHash(), Math.max(now, at));
        return new ShardView(columns.schema(), scope, List.of(band), () -> {})
                .rewoundTo(at)
                .orElseThrow();
    }
}
