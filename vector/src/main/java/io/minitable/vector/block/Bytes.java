package io.minitable.vector.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A range of bytes, with little-endian numbers at any offset. A store's lie outside the heap, and a block's are checked as they are read. Those that a query makes lie in
 * an array, so that the heap bounds them and they go with the query.
 *
 * <p>A segment could wrap that array too. But once the JIT compiler has seen both kinds of segment, it reads either slowly.
 */
public final class Bytes {
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    public static final int MAX_WINDOW = 32 << 10;
    private static final ThreadLocal<byte[]> WINDOWS = ThreadLocal.withInitial(() -> new byte[MAX_WINDOW]);

    private final byte @Nullable [] array;
    private final int start;
    private final MemorySegment segment;
    private final @Nullable CheckedSection section;
    private final int size;

    private Bytes(
            byte @Nullable [] array, @Nullable CheckedSection section, int start, MemorySegment segment, int size) {
        this.array = array;
        this.section = section;
        this.start = start;
        this.segment = segment;
        this.size = size;
    }

    public static Bytes of(byte[] array) {
        return new Bytes(array, null, 0, MemorySegment.NULL, array.length);
    }

    /** The segment lies outside the heap. */
    public static Bytes of(MemorySegment segment) {
        return new Bytes(null, null, 0, segment, Math.toIntExact(segment.byteSize()));
    }

    /** They can only be read, as numbers or by {@link #get} and {@link #window}. */
    static Bytes of(CheckedSection section) {
        return new Bytes(null, section, 0, MemorySegment.NULL, section.size());
    }

    /** The segment that it was made of. */
    public MemorySegment segment() {
        return segment;
    }

    public int size() {
        return size;
    }

    /** The array in which they lie from {@link #start} on, if they are in the heap. */
    public byte @Nullable [] array() {
        return array;
    }

    /** Whether they are a block's. */
    boolean isChecked() {
        return section != null;
    }

    /** As {@link CheckedSection#gather}, if they are checked. Otherwise it does nothing and gives false. */
    boolean gatherChecked(int width, int[] rows, int from, int count, long[] out) {
        if (section != null) {
            section.gather(start, width, rows, from, count, out);
        }
        return section != null;
    }

    public int start() {
        return array == null ? 0 : start;
    }

    /** An array of {@link #MAX_WINDOW} bytes that begins with a copy of some. The calling thread has it until its next call. */
    public byte[] window(int offset, int length) {
        byte[] window = WINDOWS.get();
        get(offset, window, 0, length);
        return window;
    }

    public static char charAt(byte[] array, int offset) {
        return (char) CHARS.get(array, offset);
    }

    public static int intAt(byte[] array, int offset) {
        return (int) INTS.get(array, offset);
    }

    public static long longAt(byte[] array, int offset) {
        return (long) LONGS.get(array, offset);
    }

    public static void putChar(byte[] array, int offset, char value) {
        CHARS.set(array, offset, value);
    }

    public static void putInt(byte[] array, int offset, int value) {
        INTS.set(array, offset, value);
    }

    public static void putLong(byte[] array, int offset, long value) {
        LONGS.set(array, offset, value);
    }

    public Bytes slice(int from, int length) {
        return array == null && section == null
                ? of(segment.asSlice(from, length))
                : new Bytes(array, section, start + from, segment, length);
    }

    public Bytes from(int offset) {
        return slice(offset, size - offset);
    }

    /** Unsigned. */
    public int getByte(int offset) {
        if (section != null) {
            return (int) section.number(start + offset, Byte.BYTES) & 0xFF;
        }
        return Byte.toUnsignedInt(array == null ? segment.get(JAVA_BYTE, offset) : array[start + offset]);
    }

    public char getChar(int offset) {
        if (section != null) {
            return (char) section.number(start + offset, Character.BYTES);
        }
        return array == null ? segment.get(CHAR, offset) : charAt(array, start + offset);
    }

    public int getInt(int offset) {
        if (section != null) {
            return (int) section.number(start + offset, Integer.BYTES);
        }
        return array == null ? segment.get(INT, offset) : intAt(array, start + offset);
    }

    public long getLong(int offset) {
        if (section != null) {
            return section.number(start + offset, Long.BYTES);
        }
        return array == null ? segment.get(LONG, offset) : longAt(array, start + offset);
    }

    public void setInt(int offset, int value) {
        if (array == null) {
            segment.set(INT, offset, value);
        } else {
            putInt(array, start + offset, value);
        }
    }

    public void setLong(int offset, long value) {
        if (array == null) {
            segment.set(LONG, offset, value);
        } else {
            putLong(array, start + offset, value);
        }
    }

    public void get(int offset, byte[] out, int outOffset, int length) {
        if (section != null) {
            section.get(start + offset, out, outOffset, length);
        } else if (array == null) {
            MemorySegment.copy(segment, JAVA_BYTE, offset, out, outOffset, length);
        } else {
            System.arraycopy(array, start + offset, out, outOffset, length);
        }
    }

    public void set(int offset, byte[] source, int sourceOffset, int length) {
        if (array == null) {
            MemorySegment.copy(source, sourceOffset, segment, JAVA_BYTE, offset, length);
        } else {
            System.arraycopy(source, sourceOffset, array, start + offset, length);
        }
    }

    /** Copies all of these to the start of others. */
    void copyTo(Bytes other) {
        if (array != null) {
            other.set(0, array, start, size);
        } else if (other.array != null) {
            get(0, other.array, other.start, size);
        } else {
            other.segment.copyFrom(segment);
        }
    }

    /** Whether the bytes from an offset on are those of a part of an array. */
    boolean matches(int offset, byte[] other, int otherOffset, int length) {
        if (array != null) {
            return Arrays.equals(
                    array, start + offset, start + offset + length, other, otherOffset, otherOffset + length);
        }
        MemorySegment wrapped = MemorySegment.ofArray(other);
        return MemorySegment.mismatch(segment, offset, offset + length, wrapped, otherOffset, otherOffset + length) < 0;
    }
}
