package io.minitable.engine;

import com.google.protobuf.CodedInputStream;
import io.minitable.protocol.RowBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a batch in order, and can pass over those that are not wanted. For one thread. */
public final class BatchReader {
    private static final long SPREAD = 0x9e3779b97f4a7c15L;

    private final RowBatch batch;
    private final CellType[] cells;
    private final boolean hasLists;
    private final CodedInputStream in;

    /** For a batch without lists. */
    public BatchReader(RowBatch batch) {
        this(batch, CellType.of(batch.getTypesList()), false);
    }

    BatchReader(RowBatch batch, CellType[] cells, boolean hasLists) {
        this.batch = batch;
        this.cells = cells;
        this.hasLists = hasLists;
        this.in = batch.getCells().newCodedInput();
    }

    /** The Java values of the next row. */
    public @Nullable Object[] next() {
        return at(in.getTotalBytesRead());
    }

    /** The row that starts at this offset, which must not lie before the next. */
    public @Nullable Object[] at(int offset) {
        @Nullable Object[] values = new Object[cells.length];
        try {
            in.skipRawBytes(offset - in.getTotalBytesRead());
            for (int i = 0; i < cells.length; i++) {
                if (in.readBool()) {
                    values[i] = cells[i] == CellType.LIST && hasLists ? list(batch.getTypes(i)) : value(cells[i]);
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return values;
    }

    private Object value(CellType cell) throws IOException {
        return JavaValues.fromRaw(cell, cell.decode(in));
    }

    private List<@Nullable Object> list(String type) throws IOException {
        String elementType = JavaValues.elementOf(type);
        CellType cell = CellType.of(elementType);
        List<@Nullable Object> elements = new ArrayList<>();
        for (int left = in.readUInt32(); left > 0; left--) {
            elements.add(!in.readBool() ? null : cell == CellType.LIST ? list(elementType) : value(cell));
        }
        return elements;
    }

    /**
     * Passes over all the rows, and gives their offsets in so many parts. Rows that SQL groups together by their first columns are in
     * the same part, in every batch of the same types.
     */
    public int[][] offsetsByKey(int keyCount, int parts) {
        ByteBuffer bytes = batch.getCells().asReadOnlyByteBuffer().slice();
        int[] offsets = new int[batch.getRowCount()];
        int[] partOf = new int[offsets.length];
        int[] sizes = new int[parts];
        try {
            for (int row = 0; row < offsets.length; row++) {
                offsets[row] = in.getTotalBytesRead();
                long hash = 0;
                for (int i = 0; i < cells.length; i++) {
                    long cell = in.readBool() ? skip(cells[i], bytes, i < keyCount) : 0;
                    hash = i < keyCount ? mix(hash, cell) : hash;
                }
                partOf[row] = (int) (((hash >>> Integer.SIZE) * parts) >>> Integer.SIZE);
                sizes[partOf[row]]++;
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        int[][] byPart = new int[parts][];
        Arrays.setAll(byPart, part -> new int[sizes[part]]);
        for (int row = offsets.length - 1; row >= 0; row--) {
            byPart[partOf[row]][--sizes[partOf[row]]] = offsets[row];
        }
        return byPart;
    }

    private static long mix(long hash, long value) {
        return (Long.rotateLeft(hash, Integer.SIZE) ^ value) * SPREAD;
    }

    /** Passes over a value that is not NULL. If it is a key, equal values give equal numbers. */
    private long skip(CellType cell, ByteBuffer bytes, boolean isKey) throws IOException {
        return switch (cell) {
            case BOOLEAN, SMALLINT, INTEGER, DATE, BIGINT, TIMESTAMP, TIMESTAMPTZ -> in.readRawVarint64();
            case FLOAT -> Double.doubleToLongBits(in.readFloat() + 0.0);
            case DOUBLE -> Double.doubleToLongBits(in.readDouble() + 0.0);
            case UUID -> mix(in.readFixed64(), in.readFixed64());
            case VARCHAR, BLOB -> {
                int length = in.readRawVarint32();
                int start = in.getTotalBytesRead();
                in.skipRawBytes(length);
                yield isKey ? hash(bytes, start, start + length) : 0;
            }
            case DECIMAL -> {
                if (isKey) {
                    yield ((BigDecimal) cell.decode(in)).stripTrailingZeros().hashCode();
                }
                in.readSInt32();
                in.skipRawBytes(in.readRawVarint32());
                yield 0;
            }
            default -> {
                Object _ = cell.decode(in);
                yield 0;
            }
        };
    }

    private static long hash(ByteBuffer bytes, int start, int end) {
        long hash = 0;
        int at = start;
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            hash = mix(hash, bytes.getLong(at));
        }
        long rest = 0;
        for (; at < end; at++) {
            rest = rest << Byte.SIZE | Byte.toUnsignedLong(bytes.get(at));
        }
        return mix(hash, rest);
    }
}
