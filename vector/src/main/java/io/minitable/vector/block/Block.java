package io.minitable.vector.block;

import static io.minitable.vector.block.Bytes.INT;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BlockFooter;
import io.minitable.protocol.BlockSection;
import io.minitable.vector.heap.Heap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Row versions of one band, in order of key. It never changes, and any thread may read it. Its bytes are its columns, a
 * {@link BlockFooter}, and the length and the checksum of that.
 *
 * <p>A column's id is its position in the table's schema, which no other column ever takes.
 */
public final class Block {
    /** So that a row plus one fits two bytes. */
    public static final int MAX_ROWS = 63 * 1024;

    /** The id of {@code _commit_ts}. */
    public static final int COMMIT_TIMESTAMP = -1;

    /**
     * The id of the hash by which the row was sampled: that of its site, or else of its key. Its numbers, and their
     * bounds, are the hash's bits as signed.
     */
    public static final int HASH = -5;

    /** The id of the hash of the row's whole key, which tells the rows of a site apart. */
    public static final int KEY_HASH = -2;

    /** The rows from one {@link #fences fence} to the next. */
    public static final int FENCE_ROWS = 1024;

    /** A row's weight is its size in kilobytes, rounded up. A block's is at most {@link #MAX_ROWS}, or that of one row. */
    static final int WEIGHT = -3;

    static final int VERSION_INDEX = -4;
    static final int OWN_COLUMNS = 4;

    /** The footer's length and checksum. */
    public static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final MemorySegment bytes;
    private final ShardColumns shard;
    private final BlockFooter footer;
    private final int rowCount;
    private final int storedColumns;
    private final List<Key> fences;
    private final Key lastKey;
    private final List<Integer> dictionaryNumbers;
    private final AtomicReferenceArray<@Nullable BlockColumn> columns;
    private final long firstCommit;
    private final long lastCommit;
    private final Key firstKey;
    private final BlockDigests digests;
    private final Map<Long, BlockDigests> digestsByLastHash = new ConcurrentHashMap<>();
    private volatile @Nullable CommitOrder commitOrder;
    private volatile boolean isDigested;

    /** Reads and checks the footer. A column is checked when it is used. */
    public Block(MemorySegment bytes, ShardColumns shard) {
        this.bytes = bytes;
        this.shard = shard;
        this.footer = readFooter(bytes, shard);
        this.rowCount = footer.getRowCount();
        this.storedColumns = footer.getSectionsCount() - OWN_COLUMNS;
        this.fences = footer.getFencesList().stream().map(Key::from).toList();
        this.lastKey = Key.from(footer.getLastKey());
        this.dictionaryNumbers = footer.getSectionsList().stream()
                .map(BlockSection::getDictionary)
                .filter(number -> number != 0)
                .toList();
        this.columns = new AtomicReferenceArray<>(storedColumns() - HASH);
        this.firstCommit = footer.getFirstCommit();
        this.lastCommit = footer.getLastCommit();
        this.firstKey = fences.getFirst();
        this.digests = new BlockDigests(this, RowDigests.Column.ALL_HASHES, KeyRange.ALL);
    }

    private static BlockFooter readFooter(MemorySegment bytes, ShardColumns shard) {
        long end = bytes.byteSize() - TRAILER_BYTES;
        int length = end < 0 ? 0 : bytes.get(INT, end);
        if (length <= 0 || length > end) {
            throw shard.damaged("a block has no footer");
        }
        byte[] footer = Heap.bytes(length);
        new CheckedSection(
                        bytes.asSlice(end - length, length),
                        bytes.get(INT, end + Integer.BYTES),
                        fault -> shard.damaged("a block's footer " + fault))
                .get(0, footer, 0, length);
        try {
            return BlockFooter.parseFrom(footer);
        } catch (InvalidProtocolBufferException e) {
            throw shard.damaged("a block's footer is malformed: " + e.getMessage());
        }
    }

    static int checksum(ByteBuffer content) {
        var crc = new CRC32C();
        crc.update(content);
        return (int) crc.getValue();
    }

    /** No other block of this process has it, ever. */
    public long id() {
        return id;
    }

    public int rowCount() {
        return rowCount;
    }

    /** A column of the table as it is now, {@link #COMMIT_TIMESTAMP} or {@link #HASH}. */
    public BlockColumn column(int columnId) {
        if (columnId >= storedColumns()) {
            return defaultColumn(columnId);
        }
        if (columnId == HASH && !footer.hasSiteHashes()) {
            return column(KEY_HASH);
        }
        BlockColumn known = columns.get(columnId - HASH);
        if (known == null) {
            known = load(columnId);
            columns.set(columnId - HASH, known);
        }
        return known;
    }

    /** The type of a column, which is {@code bigint} for those that every block has. */
    public ColumnType type(int columnId) {
        return columnId < 0
                ? ColumnType.BIGINT
                : shard.schema().columns().get(columnId).type();
    }

    private BlockColumn load(int columnId) {
        BlockSection section = columnId == HASH ? footer.getSiteHashes() : footer.getSections(columnId + OWN_COLUMNS);
        Bytes stored = Bytes.of(new CheckedSection(
                bytes.asSlice(section.getOffset(), section.getLength()),
                section.getChecksum(),
                fault -> shard.damaged("column " + columnId + " of a block " + fault)));
        if (ColumnLayout.isInPlaceOfCells(stored)) {
            return new IntegerColumn(ColumnLayout.of(stored));
        }
        int dictionary = section.getDictionary();
        return parse(
                columnId,
                ColumnLayout.of(stored),
                dictionary == 0 ? null : shard.dictionaries().get(dictionary));
    }

    private BlockColumn parse(int columnId, ColumnLayout layout, @Nullable Dictionary dictionary) {
        return switch (Form.of(type(columnId))) {
            case INTEGER -> new IntegerColumn(layout);
            case REAL, DOUBLE -> new FloatColumn(layout);
            case BYTES ->
                dictionary == null ? new PlainColumn(layout) : new CodedColumn(new IntegerColumn(layout), dictionary);
        };
    }

    private BlockColumn defaultColumn(int columnId) {
        TableSchema schema = shard.schema();
        if (schema.columns().get(columnId).isGenerated()) {
            return new GeneratedCells(this, schema, columnId).column();
        }
        byte[] constant = ColumnBuilder.constant(shard.schema().columns().get(columnId), rowCount());
        return parse(columnId, ColumnLayout.of(constant), shard.defaultOf(columnId));
    }

    /** How many columns the table had when the block was made. */
    int storedColumns() {
        return storedColumns;
    }

    /** Whether a generated column was added after it was made, so that each scan of that column has to compute it. */
    public boolean lacksGeneratedColumn() {
        List<Integer> generated = shard.schema().generatedColumns();
        return !generated.isEmpty() && generated.getLast() >= storedColumns();
    }

    public IntegerColumn commits() {
        return (IntegerColumn) column(COMMIT_TIMESTAMP);
    }

    public IntegerColumn hashes() {
        return (IntegerColumn) column(HASH);
    }

    public IntegerColumn keyHashes() {
        return (IntegerColumn) column(KEY_HASH);
    }

    ShardColumns shard() {
        return shard;
    }

    /** Of its rows up to an unsigned hash. */
    BlockDigests digests(long lastHash) {
        return lastHash == RowDigests.Column.ALL_HASHES
                ? digests
                : digestsByLastHash.computeIfAbsent(lastHash, _ -> new BlockDigests(this, lastHash, KeyRange.ALL));
    }

    /** It is made for the first read at a timestamp between two of the block's commits. */
    CommitOrder commitOrder() {
        CommitOrder order = commitOrder;
        if (order == null) {
            order = new CommitOrder(commits());
            commitOrder = order;
        }
        return order;
    }

    /** Frees what only the reads before a timestamp need. */
    public void expectNoReadBefore(long timestamp) {
        if (lastCommit <= timestamp) {
            commitOrder = null;
        }
    }

    boolean isDigested() {
        return isDigested;
    }

    void noteDigested() {
        isDigested = true;
    }

    boolean hasSiteHashes() {
        return footer.hasSiteHashes();
    }

    /** The lowest commit timestamp. */
    public long firstCommit() {
        return firstCommit;
    }

    public long lastCommit() {
        return lastCommit;
    }

    /** Its size in kilobytes before encoding, with each row's rounded up. */
    public long weight() {
        return footer.getWeight();
    }

    public Key firstKey() {
        return firstKey;
    }

    public Key lastKey() {
        return lastKey;
    }

    /** The key of every {@link #FENCE_ROWS}th row, from the first. */
    public List<Key> fences() {
        return fences;
    }

    /** Whether its first and last key leave room for one of these. */
    public boolean mayHold(KeyRange keys) {
        return keys.start().compareTo(lastKey) <= 0
                && (!keys.hasEnd() || firstKey().compareTo(keys.end()) < 0);
    }

    boolean isWithin(KeyRange keys) {
        return keys.start().compareTo(firstKey) <= 0 && (!keys.hasEnd() || lastKey.compareTo(keys.end()) < 0);
    }

    /** Clears the rows in a bitmap that were not committed after {@code from} and up to {@code to}. The two ranges must overlap. */
    void keepCommits(long[] bitmap, long from, long to) {
        if (firstCommit <= from) {
            commitOrder().clearUpTo(from, bitmap);
        }
        if (lastCommit > to) {
            commitOrder().clearAfter(to, bitmap);
        }
    }

    /** One thread's reader of the rows' keys. */
    public IntFunction<Key> keys() {
        TableSchema schema = shard.schema();
        List<Values> parts = schema.keyColumns().stream().map(this::values).toList();
        return row -> {
            Object[] values = new Object[parts.size()];
            for (int i = 0; i < values.length; i++) {
                values[i] = requireNonNull(parts.get(i).get(row));
            }
            return Key.of(values);
        };
    }

    public Values values(int columnId) {
        return Values.of(column(columnId), type(columnId));
    }

    /** Clears the rows of other keys in a bitmap. */
    public void keepKeys(long[] bitmap, KeyRange keys) {
        Bitmaps.keepBetween(bitmap, firstRowOf(keys), endRowOf(keys));
    }

    int firstRowOf(KeyRange keys) {
        return rowsBefore(keys.start());
    }

    int endRowOf(KeyRange keys) {
        return keys.hasEnd() ? rowsBefore(keys.end()) : rowCount();
    }

    private int rowsBefore(Key key) {
        if (key.compareTo(firstKey()) <= 0) {
            return 0;
        }
        if (key.compareTo(lastKey) > 0) {
            return rowCount();
        }
        int fence = fencesBefore(key) - 1;
        IntFunction<Key> keys = keys();
        int low = fence * FENCE_ROWS + 1;
        int high = Math.min(rowCount(), (fence + 1) * FENCE_ROWS);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (keys.apply(middle).compareTo(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** A key's versions may lie across fences, so no fence counts as a match. */
    private int fencesBefore(Key key) {
        return -Collections.binarySearch(fences, key, (each, sought) -> each.compareTo(sought) < 0 ? -1 : 1) - 1;
    }

    /** Gives the row of a key's version, if it is here, and perhaps rows of other keys with the same hash and commit timestamp. */
    public void findVersion(Key key, long commit, IntConsumer rows) {
        int after = fencesBefore(key);
        int from = Math.max(0, after - 1) * FENCE_ROWS;
        while (after < fences.size() && fences.get(after).equals(key)) {
            after++;
        }
        VersionIndex.find(this, key.hash(), commit, from, after * FENCE_ROWS, rows);
    }

    public List<Integer> dictionaryNumbers() {
        return dictionaryNumbers;
    }

    /** Checks every column that has not been used, which spares its first reader that. */
    public void verify() {
        for (int columnId = hasSiteHashes() ? HASH : -OWN_COLUMNS; columnId < storedColumns(); columnId++) {
            column(columnId);
        }
    }

    public MemorySegment bytes() {
        return bytes;
    }
}
