package io.minitable.vector.block;

import com.google.common.collect.Comparators;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.vector.heap.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies rows of some blocks into new ones, in order of key and a column at a time. */
public final class BlockMerger {
    private final ShardColumns shard;
    private final TableSchema schema;
    private final List<Slice> sources;
    private final List<IntFunction<Key>> keys;

    /** The rows that one source gave to one new block. Both arrays rise. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Move(Block source, int[] from, int[] to) {}

    private record Row(int source, int row, long weight) {}

    private record Keyed(Key key, Row row) {}

    private BlockMerger(ShardColumns shard, List<Slice> sources) {
        this.shard = shard;
        this.schema = shard.schema();
        this.sources = sources;
        this.keys = sources.stream().map(source -> source.block().keys()).toList();
    }

    /** Gives each new block, with where its rows came from. */
    public static void merge(ShardColumns shard, List<Slice> sources, BiConsumer<BlockWriter, List<Move>> blocks) {
        var merger = new BlockMerger(shard, sources);
        List<Row> rows = merger.sortedRows();
        int from = 0;
        long[] weights = rows.stream().mapToLong(Row::weight).toArray();
        for (int to : BlockWriter.ends(weights)) {
            List<Row> some = rows.subList(from, to);
            List<Move> moves = merger.moves(some);
            BlockMaking.inTurn(
                    Arrays.copyOfRange(weights, from, to), () -> blocks.accept(merger.block(some, moves), moves));
            from = to;
        }
    }

    private List<Row> sortedRows() {
        List<Row> rows = new ArrayList<>();
        for (int source = 0; source < sources.size(); source++) {
            Block block = sources.get(source).block();
            IntegerColumn weights = (IntegerColumn) block.column(Block.WEIGHT);
            List<Column> added = schema.columns()
                    .subList(block.storedColumns(), schema.columns().size());
            int defaultBytes = BlockWriter.overheadBytes(added);
            ToLongFunction<Supplier<Key>> addedBytes = GeneratedCells.stringBytes(schema, block.storedColumns());
            IntFunction<Key> ownKeys = keys.get(source);
            for (int row : Bitmaps.rows(sources.get(source).rows())) {
                long moreBytes = defaultBytes + addedBytes.applyAsLong(() -> ownKeys.apply(row));
                rows.add(new Row(source, row, weights.get(row) + moreBytes / BlockWriter.WEIGHT_BYTES));
            }
        }
        return areInOrder()
                ? rows
                : rows.stream()
                        .map(row -> new Keyed(keyOf(row), row))
                        .sorted(Comparator.comparing(Keyed::key))
                        .map(Keyed::row)
                        .toList();
    }

    /** Whether each source's keys follow the last one's, as those of neighbours in the base do. */
    private boolean areInOrder() {
        return Comparators.isInOrder(
                sources.stream()
                        .flatMap(source -> Stream.of(
                                source.block().firstKey(), source.block().lastKey()))
                        .toList(),
                Comparator.naturalOrder());
    }

    private Key keyOf(Row row) {
        return keys.get(row.source).apply(row.row);
    }

    private List<Move> moves(List<Row> rows) {
        int[] counts = Heap.ints(sources.size());
        rows.forEach(row -> counts[row.source]++);
        Move[] moves = new Move[counts.length];
        Arrays.setAll(moves, i -> new Move(sources.get(i).block(), Heap.ints(counts[i]), Heap.ints(counts[i])));
        for (int to = rows.size() - 1; to >= 0; to--) {
            Row row = rows.get(to);
            int place = --counts[row.source];
            moves[row.source].from[place] = row.row;
            moves[row.source].to[place] = to;
        }
        return Arrays.stream(moves).filter(move -> move.from.length > 0).toList();
    }

    private BlockWriter block(List<Row> rows, List<Move> moves) {
        int rowCount = rows.size();
        var block = new BlockWriter(
                shard,
                schema,
                row -> keyOf(rows.get(row)),
                integers(Block.KEY_HASH, moves, rowCount).numbers,
                integers(Block.COMMIT_TIMESTAMP, moves, rowCount).numbers,
                rows.stream().mapToLong(Row::weight).toArray());
        if (moves.getFirst().source.hasSiteHashes()) {
            block.setSiteHashes(integers(Block.HASH, moves, rowCount).numbers);
        }
        for (int columnId = 0; columnId < schema.columns().size(); columnId++) {
            Form form = Form.of(schema.columns().get(columnId).type());
            if (form == Form.BYTES) {
                addStrings(block, block.takeDictionary(), columnId, moves, rowCount);
            } else {
                block.add(copy(ColumnBuilder.of(form, rowCount), columnId, moves));
            }
        }
        return block.finish();
    }

    private static void addStrings(
            BlockWriter block, Dictionaries.@Nullable Entry coding, int columnId, List<Move> moves, int rowCount) {
        if (coding != null && moves.stream().allMatch(move -> isCoded(move.source.column(columnId), coding))) {
            block.addCodes(integers(columnId, moves, rowCount), coding);
        } else {
            block.addStrings(
                    copy(new ColumnBuilder.Strings(new ByteValues(rowCount)), columnId, moves)
                            .values(),
                    coding);
        }
    }

    private static boolean isCoded(BlockColumn column, Dictionaries.Entry coding) {
        return column instanceof CodedColumn coded && coded.dictionary().equals(coding.dictionary());
    }

    private static ColumnBuilder.Integers integers(int columnId, List<Move> moves, int rowCount) {
        return copy(new ColumnBuilder.Integers(Heap.longs(rowCount), Bitmaps.all(rowCount)), columnId, moves);
    }

    private static <B extends ColumnBuilder> B copy(B column, int columnId, List<Move> moves) {
        moves.forEach(move -> column.copy(move.source.column(columnId), move.from, move.to));
        return column;
    }
}
