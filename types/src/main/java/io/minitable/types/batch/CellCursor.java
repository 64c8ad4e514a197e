package io.minitable.types.batch;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.UUID;

/** Reads the cells of a batch without lists in order, and makes no object of a number or a text. For one thread. */
public final class CellCursor {
    private final byte[] bytes;
    private int position;

    public CellCursor(byte[] bytes) {
        this.bytes = bytes;
    }

    public byte[] bytes() {
        return bytes;
    }

    public int position() {
        return position;
    }

    void seek(int offset) {
        position = offset;
    }

    /** Begins a cell. If it has a value, that must be read or skipped next. */
    public boolean hasValue() {
        return readBoolean();
    }

    public boolean readBoolean() {
        return bytes[position++] != 0;
    }

    /** An integer, a date as days, a timestamp as microseconds, or the scale that begins a decimal. */
    public long readLong() {
        return CodedInputStream.decodeZigZag64(readUnsigned());
    }

    private long readUnsigned() {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            number |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return number;
            }
        }
    }

    /** The bits of a float or a double, or half of a uuid. */
    public long readFixed(int length) {
        long bits = 0;
        for (int i = 0; i < length; i++) {
            bits |= Byte.toUnsignedLong(bytes[position++]) << (Byte.SIZE * i);
        }
        return bits;
    }

    /** Passes over a text, a blob or the digits of a decimal, and gives its length. It ends at the new {@link #position}. */
    public int passBytes() {
        int length = (int) readUnsigned();
        position += length;
        return length;
    }

    /** Any value, as {@link RowBatches#rows} would give it. */
    public Object readObject(CellType type) {
        int start = position;
        skipValue(type);
        try {
            return JavaValues.fromRaw(type, type.decode(CodedInputStream.newInstance(bytes, start, position - start)));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Passes over the first so many cells of a row. */
    void skipCells(CellType[] types, int count) {
        for (int i = 0; i < count; i++) {
            if (hasValue()) {
                skipValue(types[i]);
            }
        }
    }

    public void skipValue(CellType type) {
        switch (type) {
            case BOOLEAN, SMALLINT, INTEGER, DATE, BIGINT, TIMESTAMP, TIMESTAMPTZ -> readUnsigned();
            case FLOAT -> position += Float.BYTES;
            case DOUBLE -> position += Double.BYTES;
            case UUID -> position += 2 * Long.BYTES;
            case DECIMAL -> {
                readUnsigned();
                passBytes();
            }
            case HUGEINT, BLOB, VARCHAR, INTERVAL, TIME, LIST, SMALL_INTEGER, OTHER -> passBytes();
        }
    }
}
