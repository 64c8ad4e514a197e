package io.minitable.vector.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.minitable.core.Cells;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BlockFooter;
import io.minitable.protocol.BlockSection;
import io.minitable.vector.heap.Heap;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The bytes of a new block, as its columns are added in order. The block holds its {@link Dictionaries} from then on. */
public final class BlockWriter {
    static final int WEIGHT_BYTES = 1024;

    /** A lighter block is soon merged with others, so compressing it would be wasted. */
    private static final int COMPRESSED_WEIGHT = Block.MAX_ROWS / 4;

    private final ShardColumns shard;
    private final TableSchema schema;
    private final BlockFooter.Builder footer = BlockFooter.newBuilder();
    private final List<byte[]> pieces = new ArrayList<>();
    private int sizeBytes;

    /** Begins a block with the columns that every one has. */
    BlockWriter(
            ShardColumns shard,
            TableSchema schema,
            IntFunction<Key> keys,
            long[] hashes,
            long[] commits,
            long[] weights) {
        this.shard = shard;
        this.schema = schema;
        LongSummaryStatistics times = Arrays.stream(commits).summaryStatistics();
        footer.setRowCount(hashes.length)
                .setWeight(Arrays.stream(weights).sum())
                .setFirstCommit(times.getMin())
                .setLastCommit(times.getMax())
                .setLastKey(keys.apply(hashes.length - 1).toByteString());
        for (int row = 0; row < hashes.length; row += Block.FENCE_ROWS) {
            footer.addFences(keys.apply(row).toByteString());
        }
        for (long[] numbers : List.of(VersionIndex.build(hashes, commits), weights, hashes, commits)) {
            addSection(IntegerColumn.encode(numbers, null, numbers.length), 0);
        }
    }

    /** What some columns add to a row at most, beyond the cells that it has. */
    static int overheadBytes(List<Column> columns) {
        int bytes = 0;
        for (Column column : columns) {
            byte[] cell = ShardColumns.defaultCell(column);
            bytes += Long.BYTES + (cell == null ? 0 : cell.length);
        }
        return bytes;
    }

    /** Where to cut rows of these weights into blocks of about equal weight: the row after each one's last. */
    static List<Integer> ends(long[] weights) {
        long total = Arrays.stream(weights).sum();
        long target = Math.ceilDiv(total, Math.max(1, Math.ceilDiv(total, Block.MAX_ROWS)));
        List<Integer> ends = new ArrayList<>();
        long taken = 0;
        for (int row = 0; row < weights.length; row++) {
            taken += weights[row];
            if (row + 1 == weights.length || taken >= target || taken + weights[row + 1] > Block.MAX_ROWS) {
                ends.add(row + 1);
                taken = 0;
            }
        }
        return ends;
    }

    /** The dictionary that the next column, which has strings, must be added with; or null if it is to be plain. */
    Dictionaries.@Nullable Entry takeDictionary() {
        int columnId = footer.getSectionsCount() - Block.OWN_COLUMNS;
        boolean unique = schema.keyColumns().equals(List.of(columnId));
        return unique || nextIsNumeric() ? null : shard.dictionaries().take(columnId);
    }

    private boolean nextIsNumeric() {
        return schema.columns()
                        .get(footer.getSectionsCount() - Block.OWN_COLUMNS)
                        .type()
                        .kind()
                == ColumnType.Kind.NUMERIC;
    }

    void add(ColumnBuilder column) {
        switch (column) {
            case ColumnBuilder.Integers integers -> addSection(integers.encode(), 0);
            case ColumnBuilder.Floats floats -> addSection(floats.encode(), 0);
            case ColumnBuilder.Strings(ByteValues values) -> addStrings(values, takeDictionary());
        }
    }

    void addStrings(ByteValues values, Dictionaries.@Nullable Entry coding) {
        if (nextIsNumeric()) {
            addSection(encodeNumerics(values), 0);
        } else if (coding == null) {
            addSection(PlainColumn.encode(values, footer.getWeight() >= COMPRESSED_WEIGHT), 0);
        } else {
            long[] codes = coding.dictionary().addAll(values);
            shard.dictionaries().countCoded(coding.number(), codes.length - Bitmaps.count(values.nulls));
            addCodes(new ColumnBuilder.Integers(codes, values.nulls), coding);
        }
    }

    /** Most numerics with room for over 18 digits have fewer, and are then stored as integers. */
    private static byte[] encodeNumerics(ByteValues cells) {
        long[] numbers = Heap.longs(cells.rowCount());
        for (int row = 0; row < numbers.length; row++) {
            if (cells.lengths[row] > Long.BYTES) {
                return PlainColumn.encode(cells, false);
            }
            numbers[row] = cells.lengths[row] == 0
                    ? 0
                    : Cells.readLong(cells.arrays[row], cells.offsets[row], cells.lengths[row]);
        }
        return ColumnLayout.inPlaceOfCells(IntegerColumn.encode(numbers, cells.nulls, numbers.length));
    }

    void addCodes(ColumnBuilder.Integers codes, Dictionaries.Entry coding) {
        addSection(codes.encode(), coding.number());
    }

    void setSiteHashes(long[] hashes) {
        footer.setSiteHashes(section(IntegerColumn.encode(hashes, null, hashes.length)));
    }

    private void addSection(byte[] column, int dictionary) {
        footer.addSections(section(column).setDictionary(dictionary));
    }

    private BlockSection.Builder section(byte[] column) {
        BlockSection.Builder section = BlockSection.newBuilder()
                .setOffset(sizeBytes)
                .setLength(column.length)
                .setChecksum(Block.checksum(ByteBuffer.wrap(column)));
        addPiece(column);
        addPiece(Heap.bytes(Math.floorMod(-sizeBytes, Long.BYTES)));
        return section;
    }

    private void addPiece(byte[] piece) {
        pieces.add(piece);
        sizeBytes = Math.addExact(sizeBytes, piece.length);
    }

    BlockWriter finish() {
        byte[] end = footer.build().toByteArray();
        addPiece(end);
        addPiece(ByteBuffer.allocate(Block.TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(end.length)
                .putInt(Block.checksum(ByteBuffer.wrap(end)))
                .array());
        return this;
    }

    public long weight() {
        return footer.getWeight();
    }

    public int sizeBytes() {
        return sizeBytes;
    }

    /** The block's bytes, end to end. */
    public List<byte[]> pieces() {
        return pieces;
    }

    /** Puts the block in memory. */
    public Block toBlock(SegmentAllocator memory) {
        MemorySegment bytes = memory.allocate(sizeBytes, Long.BYTES);
        long offset = 0;
        for (byte[] piece : pieces) {
            MemorySegment.copy(piece, 0, bytes, JAVA_BYTE, offset, piece.length);
            offset += piece.length;
        }
        return new Block(bytes, shard);
    }
}
