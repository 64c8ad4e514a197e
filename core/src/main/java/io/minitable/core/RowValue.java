package io.minitable.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a row's non-key columns: one cell for each, in the table's order. A cell is a varint header and
 * then its {@link Cells bytes}. The header is 0 for NULL, 1 for an absent cell, and otherwise the length plus 2.
 *
 * <p>Columns are only ever appended, so the number of cells is the row's schema version. In a stored row a cell that is
 * absent, or past the end, reads as the column's default. In a patch it leaves the column as it is.
 */
public final class RowValue {
    public static final int MAX_BYTES = 1024 * 1024;

    private static final int NULL = 0;
    private static final int ABSENT = 1;
    private static final int LENGTH_BIAS = 2;
    private static final int MAX_HEADER_BITS = 28;

    private RowValue() {}

    /** The row with the cells that the patch holds replaced. */
    public static ByteString merge(ByteString row, ByteString patch) {
        Cursor old = new Cursor(row.toByteArray());
        Cursor changes = new Cursor(patch.toByteArray());
        Builder merged = new Builder(row.size() + patch.size());
        while (old.hasNext() || changes.hasNext()) {
            old.next();
            changes.next();
            merged.copy(changes.isAbsent() ? old : changes);
        }
        return merged.build();
    }

    /** The same row with NULL in the cells to be cleared, and absent cells added up to this count. */
    public static ByteString padded(ByteString row, int cellCount, IntPredicate isCleared) {
        Cursor cells = new Cursor(row.toByteArray());
        Builder padded = new Builder(row.size() + cellCount);
        for (int cell = 0; cell < cellCount || cells.hasNext(); cell++) {
            cells.next();
            if (isCleared.test(cell)) {
                padded.add(null);
            } else {
                padded.copy(cells);
            }
        }
        return padded.build();
    }

    /** The row with this value as a new cell, before the one that had its number. */
    public static ByteString inserted(ByteString row, int newCell, @Nullable Object value) {
        Cursor cells = new Cursor(row.toByteArray());
        Builder wider = new Builder(row.size() + newCell + 2 * Long.BYTES);
        for (int cell = 0; cell <= newCell || cells.hasNext(); cell++) {
            if (cell == newCell) {
                wider.add(value);
            } else {
                cells.next();
                wider.copy(cells);
            }
        }
        return wider.build();
    }

    /** The row with NULL in place of the values of these cells. It is the same array if they have none. */
    public static byte[] without(byte[] row, CellSet cleared) {
        int clearedBytes = 0;
        Cursor cells = new Cursor(row);
        for (int cell = 0; !cleared.isEmpty() && cells.hasNext(); cell++) {
            cells.next();
            clearedBytes += cleared.contains(cell) && cells.header >= LENGTH_BIAS ? cells.length() + 1 : 0;
        }
        if (clearedBytes == 0) {
            return row;
        }

        Builder kept = new Builder(row.length - clearedBytes + Long.BYTES);
        cells = new Cursor(row);
        for (int cell = 0; cells.hasNext(); cell++) {
            cells.next();
            if (cleared.contains(cell) && !cells.isAbsent()) {
                kept.add(null);
            } else {
                kept.copy(cells);
            }
        }
        return kept.out.toByteArray();
    }

    /** The number of cells. Fails unless the bytes are a well-formed row. */
    public static int cellCount(ByteString row) {
        return count(row, true);
    }

    /** The number of cells before the first that is absent. */
    public static int leadingCellCount(ByteString row) {
        return count(row, false);
    }

    /** As a {@link Cursor} walks, but with no copy of the bytes. Every mutation passes through here. */
    private static int count(ByteString row, boolean passesAbsent) {
        int count = 0;
        for (int offset = 0; offset < row.size(); count++) {
            int header = 0;
            byte part = -1;
            for (int shift = 0; part < 0; shift += 7) {
                if (shift == MAX_HEADER_BITS || offset == row.size()) {
                    throw Cursor.malformed();
                }
                part = row.byteAt(offset++);
                header |= (part & 0x7F) << shift;
            }
            offset += Math.max(0, header - LENGTH_BIAS);
            if (offset > row.size()) {
                throw Cursor.malformed();
            }
            if (header == ABSENT && !passesAbsent) {
                break;
            }
        }
        return count;
    }

    /** Walks the cells of a row without copying them. Past the end, every cell is absent. */
    public static final class Cursor {
        private final byte[] row;
        private int header = ABSENT;
        private int offset;

        public Cursor(byte[] row) {
            this.row = row;
        }

        public boolean hasNext() {
            return offset + length() < row.length;
        }

        /** Moves to the next cell; call it once before the first. */
        public void next() {
            offset += length();
            header = offset < row.length ? readHeader() : ABSENT;
            if (length() > row.length - offset) {
                throw malformed();
            }
        }

        private int readHeader() {
            int value = 0;
            for (int shift = 0; shift < MAX_HEADER_BITS && offset < row.length; shift += 7) {
                byte part = row[offset++];
                value |= (part & 0x7F) << shift;
                if (part >= 0) {
                    return value;
                }
            }
            throw malformed();
        }

        public boolean isNull() {
            return header == NULL;
        }

        public boolean isAbsent() {
            return header == ABSENT;
        }

        /** Where the cell's bytes start in the row. */
        public int offset() {
            return offset;
        }

        public int length() {
            return Math.max(0, header - LENGTH_BIAS);
        }

        public @Nullable Object value(Column column) {
            return switch (header) {
                case NULL -> null;
                case ABSENT -> column.defaultValue();
                default -> Cells.decode(column.type(), row, offset, length());
            };
        }

        private static MinitableException malformed() {
            return SqlState.INVALID_PARAMETER_VALUE.error("the bytes are not a row");
        }
    }

    /** Writes the cells of a row or a patch, in order. */
    public static final class Builder {
        private final ByteArrayOutputStream out;

        public Builder(int expectedBytes) {
            out = new ByteArrayOutputStream(expectedBytes);
        }

        public void add(@Nullable Object value) {
            if (value == null) {
                writeHeader(NULL);
            } else {
                byte[] cell = Cells.encode(value);
                writeHeader(cell.length + LENGTH_BIAS);
                out.writeBytes(cell);
                // Padding can make gigabytes of a short statement.
                if (out.size() > 2 * MAX_BYTES) {
                    throw SqlState.LIMIT_EXCEEDED.error(
                            "row is too big: at least " + out.size() + " bytes, and the limit is " + MAX_BYTES);
                }
            }
        }

        public void addAbsent() {
            writeHeader(ABSENT);
        }

        private void copy(Cursor cell) {
            writeHeader(cell.header);
            out.write(cell.row, cell.offset, cell.length());
        }

        private void writeHeader(int header) {
            int last = CodedOutputStream.computeUInt32SizeNoTag(header) - 1;
            for (int i = 0; i <= last; i++) {
                out.write(((header >>> (7 * i)) & 0x7F) | (i < last ? 0x80 : 0));
            }
        }

        public ByteString build() {
            return UnsafeByteOperations.unsafeWrap(out.toByteArray());
        }
    }
}
