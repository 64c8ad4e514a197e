package io.minitable.vector.block;

import io.minitable.sql.text.Utf8Bytes;
import io.minitable.vector.heap.Heap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A plain column's values as the codes of {@link Symbols}. One value can be read without the others, and searched without decoding it.
 *
 * <p>They are stored as the symbols; the size in bytes of a column of integers, and that column, which has each row's number of codes; where
 * the codes of each <i>run</i> of {@link #RUN_ROWS} rows start; the codes; a column with each row's number of characters, and its size. A NULL
 * row is empty.
 */
public final class SymbolStrings implements PlainColumn.Stored {
    public static final int RUN_ROWS = 128;

    /** Zstandard makes longer values much smaller, and has few of them in a page. */
    private static final int MAX_MEAN_BYTES = 1024;

    /** So many bytes of values show whether codes are shorter. */
    private static final int TRIAL_BYTES = 64 << 10;

    /** What a reader copies at once, once it has seen that the rows that it is asked for lie close together. */
    private static final int READ_AHEAD_BYTES = 8 << 10;

    private static final int MAX_CLOSE_GAP_BYTES = 256;

    private final Bytes stored;
    private final IntegerColumn codeCounts;
    private final Bytes runStarts;
    private final Bytes codes;

    SymbolStrings(Bytes stored) {
        Bytes counts = stored.slice(Symbols.STORED_BYTES + Integer.BYTES, stored.getInt(Symbols.STORED_BYTES));
        Bytes rest = stored.from(Symbols.STORED_BYTES + Integer.BYTES + counts.size());
        this.stored = stored;
        this.codeCounts = new IntegerColumn(ColumnLayout.of(counts));
        this.runStarts = rest.slice(0, Math.ceilDiv(codeCounts.rowCount(), RUN_ROWS) * Integer.BYTES);
        this.codes = rest.from(runStarts.size());
    }

    /** The bytes of a column, or null if its values are too long, or their codes would not save an eighth. */
    static byte @Nullable [] encode(ByteValues values) {
        int rowCount = values.rowCount();
        long valueBytes = Arrays.stream(values.lengths).asLongStream().sum();
        if (valueBytes > (long) MAX_MEAN_BYTES * (rowCount - Bitmaps.count(values.nulls))
                || valueBytes < 8L * Symbols.STORED_BYTES) {
            return null;
        }
        SymbolEncoder encoder = SymbolEncoder.learn(values);
        long[] counts = Heap.longs(rowCount);
        byte[] codes = new byte[TRIAL_BYTES];
        int end = 0;
        long encodedBytes = 0;
        for (int row = 0; row < rowCount; row++) {
            int length = values.lengths[row];
            if (end + 2 * length > codes.length) {
                codes = Heap.copyOf(codes, 2 * length + end + end / 2);
            }
            counts[row] = length == 0
                    ? 0
                    : encoder.encode(values.arrays[row], values.offsets[row], values.offsets[row] + length, codes, end)
                            - end;
            end += (int) counts[row];
            encodedBytes += length;
            if (encodedBytes >= Math.min(TRIAL_BYTES, valueBytes) && end > encodedBytes - encodedBytes / 8) {
                return null;
            }
        }
        return layOut(values, encoder.symbols, counts, ByteBuffer.wrap(codes, 0, end));
    }

    private static byte[] layOut(ByteValues values, Symbols symbols, long[] counts, ByteBuffer codes) {
        byte[] countColumn = IntegerColumn.encode(counts, null, counts.length);
        long[] characters = Heap.longs(counts.length);
        Arrays.setAll(
                characters,
                row -> counts[row] == 0
                        ? 0
                        : Utf8Bytes.characters(
                                values.arrays[row], values.offsets[row], values.offsets[row] + values.lengths[row]));
        byte[] characterColumn = IntegerColumn.encode(characters, null, counts.length);
        int runs = Math.ceilDiv(counts.length, RUN_ROWS);
        int size = Symbols.STORED_BYTES
                + Integer.BYTES
                + countColumn.length
                + runs * Integer.BYTES
                + codes.remaining()
                + characterColumn.length
                + Integer.BYTES;
        ByteBuffer out = ColumnLayout.begin(counts.length, values.nulls, PlainColumn.WIDTH_OF_SYMBOLS, 0, 0, size);
        symbols.writeTo(out);
        out.putInt(countColumn.length).put(countColumn);
        for (int row = 0, start = 0; row < counts.length; start += (int) counts[row++]) {
            if (row % RUN_ROWS == 0) {
                out.putInt(start);
            }
        }
        return ColumnLayout.arrayOf(out.put(codes).put(characterColumn).putInt(characterColumn.length));
    }

    /** The length of each value, if they are UTF-8. It has 0 for NULL. */
    public IntegerColumn characterCounts() {
        int end = stored.size() - Integer.BYTES;
        int size = stored.getInt(end);
        return new IntegerColumn(ColumnLayout.of(stored.slice(end - size, size)));
    }

    /** A checked copy. */
    public Symbols symbols() {
        return Symbols.read(stored);
    }

    /** One thread's copy of the codes of some neighbouring rows. */
    public final class Cursor {
        private final long[] counts = new long[RUN_ROWS];

        /** Where the codes of each row of the run start, and where the last one's end. */
        private final int[] starts = new int[RUN_ROWS + 1];

        private int firstRow;
        private int rowCount;
        private byte[] copy = CopyingReader.withRoom(new byte[0], 0);
        private int copyStart;
        private int copyEnd;

        /** Moves to the run of a row. */
        public void seekRun(int row) {
            if (!isInRun(row)) {
                firstRow = row - row % RUN_ROWS;
                rowCount = 0;
                int rows = Math.min(RUN_ROWS, codeCounts.rowCount() - firstRow);
                codeCounts.read(firstRow, rows, counts);
                int start = runStarts.getInt(row / RUN_ROWS * Integer.BYTES);
                for (int i = 0; i < rows; i++) {
                    starts[i] = start;
                    start += (int) counts[i];
                }
                starts[rows] = start;
                rowCount = rows;
            }
        }

        public boolean isInRun(int row) {
            return row >= firstRow && row < endRow();
        }

        /** The first row of the next run. */
        public int endRow() {
            return firstRow + rowCount;
        }

        /** Returns an array with the codes of some rows of the run, and three spare words after them. */
        private byte[] load(int fromRow, int toRow) {
            int start = starts[fromRow - firstRow];
            int end = starts[toRow - firstRow];
            if (start < copyStart || end > copyEnd) {
                boolean isClose = copyEnd > 0
                        && start >= copyStart
                        && start - copyEnd < MAX_CLOSE_GAP_BYTES
                        && toRow - fromRow == 1;
                int ahead = isClose ? Math.min(2 * (copyEnd - copyStart), READ_AHEAD_BYTES) : 0;
                int length = Math.min(end - start + ahead, codes.size() - start);
                copy = CopyingReader.withRoom(copy, length);
                copyEnd = 0;
                codes.get(start, copy, 0, length);
                copyStart = start;
                copyEnd = start + length;
            }
            return copy;
        }

        /** Copies the codes of some rows of the run to another array. */
        public void copy(int fromRow, int toRow, byte[] out, int at) {
            int start = starts[fromRow - firstRow];
            codes.get(start, out, at, starts[toRow - firstRow] - start);
        }

        /** Where the codes of a row of the run start in that array. For {@link #endRow}, where the last row's end. */
        public int startOf(int row) {
            return starts[row - firstRow] - copyStart;
        }
    }

    @Override
    public BytesColumn.Reader reader() {
        return new Decoder();
    }

    private final class Decoder extends CopyingReader {
        private final Symbols symbols = symbols();
        private final Cursor cursor = new Cursor();
        private int decodedRow = -1;

        @Override
        public void seek(int row) {
            if (row != decodedRow) {
                cursor.seekRun(row);
                byte[] loaded = cursor.load(row, row + 1);
                int from = cursor.startOf(row);
                int to = cursor.startOf(row + 1);
                int room = to - from <= MAX_MEAN_BYTES ? Long.BYTES * (to - from) : symbols.maxLength(loaded, from, to);
                length = symbols.decode(loaded, from, to, withRoom(room));
                decodedRow = row;
            }
        }
    }
}
