package io.minitable.query.execute;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.minitable.estimate.Variant;
import io.minitable.planner.GroupKeys;
import io.minitable.planner.Side;
import io.minitable.protocol.RowBatch;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Rows;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes a broadcast of the rows of a side, and gives up as soon as they are too many. */
record SideRows(Side side, SideRoom room) {
    /** So few rows are sorted, since they get the same name, and find the same caches, only in the same order. */
    private static final int MAX_SORTED_ROWS = 2_000;

    /** What the heap takes for a row while variants are compared, as a multiple of {@link Rows#bytesOf}. */
    private static final int COMPARING_OVERHEAD = 4;

    private record Occurrence(List<@Nullable Object> row, int number) {}

    private static final class Merged {
        private final @Nullable Object[] row;
        private int excluded;

        Merged(@Nullable Object[] row, int excluded) {
            this.row = row;
            this.excluded = excluded;
        }
    }

    /** Rows for the final query stay in their order. */
    Broadcast of(Rows rows) {
        return pack(
                types(),
                rows,
                side.onShards() == null ? Long.MAX_VALUE : side.onShards().maxRows());
    }

    /** The rows of all the variants, each with the variants that lack it. A row that they share is there once. */
    Broadcast ofVariants(Function<Variant, Rows> variants) {
        Side.OnShards join = Objects.requireNonNull(side.onShards());
        List<SqlType> types = types();
        int all = side.variants().stream().mapToInt(Variant::bit).sum();
        Map<Occurrence, Merged> merged = new LinkedHashMap<>();
        long bytes = 0;
        for (Variant variant : side.variants()) {
            Multiset<List<@Nullable Object>> seen = HashMultiset.create();
            Rows rows = variants.apply(variant);
            for (var next = rows.next(); next != null; next = rows.next()) {
                var row = next;
                List<@Nullable Object> cells = GroupKeys.of(row, types.size());
                merged.computeIfAbsent(new Occurrence(cells, seen.add(cells, 1)), _ -> new Merged(row, all)).excluded &=
                        ~variant.bit();
                bytes += COMPARING_OVERHEAD * Rows.bytesOf(row);
                check(seen.size() <= join.maxRows(), bytes);
            }
        }
        List<Merged> rows = new ArrayList<>(merged.values());
        if (join.isPadded()) {
            rows.addAll(padding(rows, join.keyCount(), all));
        }
        return pack(
                Trees.append(types, SqlType.INTEGER),
                Rows.of(rows.stream()
                        .<@Nullable Object[]>map(each -> {
                            @Nullable Object[] row = Arrays.copyOf(each.row, types.size() + 1);
                            row[types.size()] = each.excluded;
                            return row;
                        })
                        .iterator()),
                Long.MAX_VALUE);
    }

    /** A key that only some variants have is matched in the others too, by a row of NULLs. */
    private static List<Merged> padding(List<Merged> rows, int keyCount, int all) {
        Map<List<@Nullable Object>, Merged> padding = new LinkedHashMap<>();
        for (Merged each : rows) {
            padding.computeIfAbsent(
                                    GroupKeys.of(each.row, keyCount),
                                    _ -> new Merged(Arrays.copyOf(each.row, keyCount), 0))
                            .excluded |=
                    all & ~each.excluded;
        }
        return padding.values().stream().filter(each -> each.excluded != all).toList();
    }

    private List<SqlType> types() {
        return side.plan().plan().finalQuery().columns().stream()
                .map(Variable::type)
                .toList();
    }

    private Broadcast pack(List<SqlType> types, Rows rows, long maxRows) {
        List<RowBatch> batches = new ArrayList<>();
        List<@Nullable Object[]> unpacked = new ArrayList<>();
        long rowCount = 0;
        long packedBytes = 0;
        long unpackedBytes = 0;
        for (var row = rows.next(); row != null; row = rows.next()) {
            unpacked.add(row);
            unpackedBytes += Rows.bytesOf(row);
            if (unpackedBytes >= Broadcast.BATCH_BYTES) {
                batches.add(batch(types, unpacked));
                packedBytes += batches.getLast().getSerializedSize();
                unpacked.clear();
                unpackedBytes = 0;
            }
            check(++rowCount <= maxRows, packedBytes);
        }
        if (side.onShards() != null && rowCount <= MAX_SORTED_ROWS) {
            unpacked = unpacked.stream()
                    .map(row -> Map.entry(cells(types, row), row))
                    .sorted(Map.Entry.comparingByKey(ByteString.unsignedLexicographicalComparator()))
                    .<@Nullable Object[]>map(Map.Entry::getValue)
                    .toList();
        }
        batches.add(batch(types, unpacked));
        check(true, packedBytes + batches.getLast().getSerializedSize());
        return room.keep(Broadcast.of(batches));
    }

    private void check(boolean hasFewRows, long bytes) {
        if (!hasFewRows || !room.fits(bytes)) {
            throw new Sides.Unfit("a side of the join is too large to be broadcast");
        }
    }

    private static ByteString cells(List<SqlType> types, @Nullable Object[] row) {
        return batch(types, List.<@Nullable Object[]>of(row)).getCells();
    }

    private static RowBatch batch(List<SqlType> types, List<@Nullable Object[]> rows) {
        return Inputs.encoded(new Feed.Chunk.Decoded(types, rows));
    }
}
