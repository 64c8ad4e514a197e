package io.minitable.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.SqlState;
import io.minitable.protocol.EngineVector;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBReadableVector;

/** Joins the chunks of a result of one column, whose number of rows is known, into a vector without a type. */
final class VectorResult {
    private final int expectedRows;
    private final long maxBytes;
    private final BitSet nulls = new BitSet();
    private byte[] values = {};
    private byte[] text = {};
    private int textBytes;
    private int rowCount;

    VectorResult(int expectedRows, long maxBytes) {
        this.expectedRows = expectedRows;
        this.maxBytes = maxBytes;
    }

    void add(DuckDBReadableVector chunk) {
        int count = (int) chunk.rowCount();
        MemorySegment memory = VectorMemory.of(chunk);
        boolean isText = chunk.getType() == DuckDBColumnType.VARCHAR;
        int width = isText ? Integer.BYTES : (int) (memory.byteSize() / count);
        if (rowCount == 0) {
            values = new byte[Math.multiplyExact(expectedRows, width)];
        }
        for (int row = 0; row < count; row++) {
            if (chunk.isNull(row)) {
                nulls.set(rowCount + row);
            }
        }
        if (isText) {
            addTexts(memory, count);
        } else {
            MemorySegment.copy(memory, JAVA_BYTE, 0, values, rowCount * width, count * width);
        }
        rowCount += count;
    }

    private void addTexts(MemorySegment memory, int count) {
        MemorySegment ends = MemorySegment.ofArray(values);
        for (int row = 0; row < count; row++) {
            if (!nulls.get(rowCount + row)) {
                long end = textBytes + Integer.toUnsignedLong(VectorMemory.stringLength(memory, row));
                if (end > maxBytes) {
                    throw SqlState.LIMIT_EXCEEDED.error("a value is larger than " + maxBytes + " bytes");
                }
                if (end > text.length) {
                    text = Arrays.copyOf(text, Math.clamp(2 * end, 4096, (int) maxBytes));
                }
                VectorMemory.copyString(memory, row, text, textBytes);
                textBytes = (int) end;
            }
            ends.setAtIndex(JAVA_INT_UNALIGNED, rowCount + row, textBytes);
        }
    }

    boolean isComplete() {
        return rowCount == expectedRows;
    }

    EngineVector finish() {
        return EngineVector.newBuilder()
                .setNulls(UnsafeByteOperations.unsafeWrap(nulls.toByteArray()))
                .setValues(UnsafeByteOperations.unsafeWrap(values))
                .setText(UnsafeByteOperations.unsafeWrap(text, 0, textBytes))
                .build();
    }
}
