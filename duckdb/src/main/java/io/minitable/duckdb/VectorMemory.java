package io.minitable.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/**
 * The memory of DuckDB's vectors, as its C API describes it. The driver's own accessors check, copy and decode one value
 * at a time, which costs more than most functions do.
 *
 * <p>A string is 16 bytes: its length in four, and then either its bytes, or the first four of them and their address.
 */
final class VectorMemory {
    private static final int STRING_BYTES = 16;
    private static final int MAX_INLINE_BYTES = 12;
    private static final VarHandle WRITABLE = field(DuckDBWritableVector.class, "data");
    private static final VarHandle VALIDITY = field(DuckDBWritableVector.class, "validity");
    private static final VarHandle READABLE = field(DuckDBReadableVector.class, "data");

    @SuppressWarnings("restricted")
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private VectorMemory() {}

    private static VarHandle field(Class<?> vector, String name) {
        try {
            return MethodHandles.privateLookupIn(vector, MethodHandles.lookup())
                    .findVarHandle(vector, name, ByteBuffer.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of the DuckDB driver is not supported", e);
        }
    }

    /** The driver starts with every row NULL. */
    static void clearNulls(DuckDBWritableVector vector) {
        MemorySegment.ofBuffer((ByteBuffer) VALIDITY.get(vector)).fill((byte) -1);
    }

    /** It starts out zeroed. */
    static MemorySegment of(DuckDBWritableVector vector) {
        return MemorySegment.ofBuffer((ByteBuffer) WRITABLE.get(vector));
    }

    static MemorySegment of(DuckDBReadableVector vector) {
        return MemorySegment.ofBuffer((ByteBuffer) READABLE.get(vector));
    }

    /** Makes a row point into native memory, which must outlive the query. */
    static void setString(MemorySegment vector, int row, MemorySegment text, int offset, int length) {
        long at = (long) row * STRING_BYTES;
        vector.set(JAVA_INT_UNALIGNED, at, length);
        if (length <= MAX_INLINE_BYTES) {
            MemorySegment.copy(text, offset, vector, at + 4, length);
        } else {
            vector.set(JAVA_INT_UNALIGNED, at + 4, text.get(JAVA_INT_UNALIGNED, offset));
            vector.set(JAVA_LONG_UNALIGNED, at + 8, text.address() + offset);
        }
    }

    /** Of a row that is not NULL. */
    static int stringLength(MemorySegment vector, int row) {
        return vector.get(JAVA_INT_UNALIGNED, (long) row * STRING_BYTES);
    }

    static void copyString(MemorySegment vector, int row, byte[] out, int outOffset) {
        long at = (long) row * STRING_BYTES;
        int length = stringLength(vector, row);
        long address = length <= MAX_INLINE_BYTES ? vector.address() + at + 4 : vector.get(JAVA_LONG_UNALIGNED, at + 8);
        MemorySegment.copy(ADDRESS_SPACE, JAVA_BYTE, address, out, outOffset, length);
    }
}
