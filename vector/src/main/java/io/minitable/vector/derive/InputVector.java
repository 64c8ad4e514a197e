package io.minitable.vector.derive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.protocol.EngineVector;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.heap.Heap;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Gathers rows of a column into one vector for the engine after another. */
final class InputVector {
    /** The text grows in long steps up to this size. */
    private static final int MAX_SPARE_BYTES = 9 << 18;

    private final Carrier carrier;
    private final BlockColumn column;
    private final BytesColumn.@Nullable Reader cells;
    private final BitSet nulls = new BitSet();
    private final byte[] valueBytes;
    private final ByteBuffer values;
    private final long[] words;
    private byte[] text = {};
    private int textBytes;
    private int rowCount;

    InputVector(Carrier carrier, BlockColumn column, int maxRows) {
        this.carrier = carrier;
        this.column = column;
        this.cells = column instanceof BytesColumn strings ? strings.reader() : null;
        this.valueBytes = Heap.bytes(maxRows * carrier.width());
        this.values = ByteBuffer.wrap(valueBytes).order(ByteOrder.LITTLE_ENDIAN);
        this.words = Heap.longs(cells == null ? Math.min(maxRows, Words.BATCH) : 0);
    }

    /** Adds the rows from position {@code from}, at most {@link Words#BATCH} of them. */
    void add(int[] rows, int from, int count) {
        for (int i = 0; column.nulls().any() && i < count; i++) {
            if (column.nulls().get(rows[from + i])) {
                nulls.set(rowCount + i);
            }
        }
        if (cells == null) {
            Words.read(column, rows, from, count, words);
            addWords(count);
        } else {
            for (int i = 0; i < count; i++) {
                addCell(cells, rows[from + i], nulls.get(rowCount + i));
            }
        }
        rowCount += count;
    }

    private void addWords(int count) {
        int width = carrier.width();
        for (int i = 0; i < count; i++) {
            switch (width) {
                case 1 -> values.put((byte) words[i]);
                case 2 -> values.putShort((short) words[i]);
                case 4 -> values.putInt((int) words[i]);
                case 8 -> values.putLong(words[i]);
                default -> values.putLong(words[i]).putLong(words[i] >> 63);
            }
        }
    }

    private void addCell(BytesColumn.Reader cell, int row, boolean isNull) {
        if (!isNull) {
            cell.seek(row);
        }
        if (carrier.width() == Carrier.WIDE_BYTES) {
            // The cell is big-endian, and as short as its sign allows.
            for (int i = 0; i < Carrier.WIDE_BYTES; i++) {
                int at = cell.length() - 1 - i;
                values.put(
                        isNull
                                ? 0
                                : at >= 0
                                        ? cell.bytes()[cell.offset() + at]
                                        : (byte) (cell.bytes()[cell.offset()] >> 7));
            }
            return;
        }
        if (!isNull && carrier.isHex()) {
            String digits = HexFormat.of().formatHex(cell.bytes(), cell.offset(), cell.offset() + cell.length());
            addText(digits.getBytes(US_ASCII), 0, digits.length());
        } else if (!isNull) {
            addText(cell.bytes(), cell.offset(), cell.length());
        }
        values.putInt(textBytes);
    }

    private void addText(byte[] source, int offset, int length) {
        if (textBytes + length > text.length) {
            int needed = textBytes + length;
            text = Heap.copyOf(text, Math.max(2 * needed, Math.min(8 * needed, MAX_SPARE_BYTES)));
        }
        System.arraycopy(source, offset, text, textBytes, length);
        textBytes += length;
    }

    int sizeBytes() {
        return values.position() + textBytes;
    }

    /** Gives what was added, which is valid until more is, and starts again. */
    EngineVector take() {
        EngineVector vector = EngineVector.newBuilder()
                .setType(carrier.vectorType())
                .setNulls(UnsafeByteOperations.unsafeWrap(nulls.toByteArray()))
                .setValues(UnsafeByteOperations.unsafeWrap(valueBytes, 0, values.position()))
                .setText(UnsafeByteOperations.unsafeWrap(text, 0, textBytes))
                .build();
        nulls.clear();
        values.clear();
        textBytes = 0;
        rowCount = 0;
        return vector;
    }
}
