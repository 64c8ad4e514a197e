package io.minitable.sample.block;

import static io.minitable.sample.block.ColumnLayout.INT;
import static io.minitable.sample.block.ColumnLayout.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Distinct strings of bytes, numbered from 0 as they came. It only grows, so what was computed for its first entries stays
 * true. It may hold values that no visible row has. Any thread may use it, and reading an entry takes no lock.
 */
public final class Dictionary {
    private static final Hasher128 XXH3 = Hashing.xxh3_128();
    private static final AtomicLong LAST_ID = new AtomicLong();

    /** The two halves of the fingerprint, then the offset and the length of the bytes. */
    private static final int ENTRY_BYTES = 24;

    private static final int FIRST_ENTRIES = 8;

    private final long id = LAST_ID.incrementAndGet();
    private final Memory memory;
    private volatile MemorySegment entries;
    private volatile MemorySegment bytes;
    private volatile int size;
    private volatile int usedBytes;
    private volatile boolean freed;

    /** Open addressing. A slot has a code plus one, or 0, and at most half are taken. */
    private MemorySegment slots;

    public Dictionary(Memory memory) {
        this.memory = memory;
        this.entries = memory.allocate(FIRST_ENTRIES * ENTRY_BYTES);
        this.bytes = memory.allocate(FIRST_ENTRIES * 16);
        this.slots = memory.allocate(FIRST_ENTRIES * 2 * Integer.BYTES);
    }

    /** The 128-bit XXH3 of a value, which is the same on every server. */
    public static HashValue128 fingerprint(byte[] source, int offset, int length) {
        return XXH3.hashBytesTo128Bits(source, offset, length);
    }

    /** No other dictionary of this process has it, ever. */
    public long id() {
        return id;
    }

    /** Above every code of the blocks that were made before the call. */
    public int size() {
        return size;
    }

    /** The length of all its values together. */
    public int valueBytes() {
        return usedBytes;
    }

    /** The less significant half of an entry's {@link #fingerprint}. */
    public long fingerprintLow(int code) {
        return entries.get(LONG, (long) code * ENTRY_BYTES);
    }

    public long fingerprintHigh(int code) {
        return entries.get(LONG, (long) code * ENTRY_BYTES + 8);
    }

    private int offset(int code) {
        return entries.get(INT, (long) code * ENTRY_BYTES + 16);
    }

    public int length(int code) {
        return entries.get(INT, (long) code * ENTRY_BYTES + 20);
    }

    public byte[] get(int code) {
        byte[] value = new byte[length(code)];
        copy(code, value, 0);
        return value;
    }

    /** Copies an entry's {@link #length} bytes. */
    public void copy(int code, byte[] out, int outOffset) {
        MemorySegment.copy(bytes, JAVA_BYTE, offset(code), out, outOffset, length(code));
    }

    /** The code of a value, or -1 if it has none yet. */
    public synchronized int find(byte[] value) {
        long hash = fingerprint(value, 0, value.length).getLeastSignificantBits();
        return slots.getAtIndex(INT, slotOf(hash, value, 0, value.length)) - 1;
    }

    /** The code of a value, which is added if it is new. */
    public synchronized int add(byte[] source, int offset, int length) {
        return codeOf(source, offset, length);
    }

    /** The code of each row. It takes the lock for a few rows at a time, so that nobody waits long. */
    long[] addAll(ByteValues values) {
        long[] codes = new long[values.rowCount()];
        for (int from = 0; from < codes.length; from += 256) {
            addSome(values, from, Math.min(from + 256, codes.length), codes);
        }
        return codes;
    }

    private synchronized void addSome(ByteValues values, int from, int to, long[] codes) {
        for (int row = from; row < to; row++) {
            if (!Bitmaps.get(values.nulls, row)) {
                codes[row] = codeOf(values.arrays[row], values.offsets[row], values.lengths[row]);
            }
        }
    }

    private int codeOf(byte[] source, int offset, int length) {
        HashValue128 fingerprint = fingerprint(source, offset, length);
        long slot = slotOf(fingerprint.getLeastSignificantBits(), source, offset, length);
        int known = slots.getAtIndex(INT, slot) - 1;
        if (known >= 0) {
            return known;
        }
        int code = size;
        append(code, fingerprint, source, offset, length);
        slots.setAtIndex(INT, slot, code + 1);
        size = code + 1;
        if (2L * size > slots.byteSize() / Integer.BYTES) {
            doubleSlots();
        }
        return code;
    }

    /** The slot that has the value, or the free one where it belongs. */
    private long slotOf(long hash, byte[] source, int offset, int length) {
        long mask = slots.byteSize() / Integer.BYTES - 1;
        for (long slot = hash & mask; ; slot = (slot + 1) & mask) {
            int code = slots.getAtIndex(INT, slot) - 1;
            if (code < 0 || (fingerprintLow(code) == hash && has(code, source, offset, length))) {
                return slot;
            }
        }
    }

    private boolean has(int code, byte[] source, int offset, int length) {
        long start = offset(code);
        return MemorySegment.mismatch(
                        bytes, start, start + length(code), MemorySegment.ofArray(source), offset, offset + length)
                < 0;
    }

    private void append(int code, HashValue128 fingerprint, byte[] source, int offset, int length) {
        long at = (long) code * ENTRY_BYTES;
        int start = usedBytes;
        int end = Math.addExact(start, length);
        if (at + ENTRY_BYTES > entries.byteSize()) {
            MemorySegment old = entries;
            entries = larger(old, at + ENTRY_BYTES);
            memory.free(old);
        }
        if (end > bytes.byteSize()) {
            MemorySegment old = bytes;
            bytes = larger(old, end);
            memory.free(old);
        }
        MemorySegment.copy(source, offset, bytes, JAVA_BYTE, start, length);
        entries.set(LONG, at, fingerprint.getLeastSignificantBits());
        entries.set(LONG, at + 8, fingerprint.getMostSignificantBits());
        entries.set(INT, at + 16, start);
        entries.set(INT, at + 20, length);
        usedBytes = end;
    }

    private MemorySegment larger(MemorySegment old, long neededBytes) {
        return memory.allocate(neededBytes + neededBytes / 2).copyFrom(old);
    }

    private void doubleSlots() {
        MemorySegment old = slots;
        slots = memory.allocate(old.byteSize() * 2);
        memory.free(old);
        long mask = slots.byteSize() / Integer.BYTES - 1;
        for (int code = 0; code < size; code++) {
            long slot = fingerprintLow(code) & mask;
            while (slots.getAtIndex(INT, slot) != 0) {
                slot = (slot + 1) & mask;
            }
            slots.setAtIndex(INT, slot, code + 1);
        }
    }

    /** Whether no block has it any more. If not, it may be read until the views that are open now are closed. */
    public boolean isFreed() {
        return freed;
    }

    /** Gives its memory back. Call it once, when nothing will be added or newly read. */
    public synchronized void free() {
        freed = true;
        memory.free(entries);
        memory.free(bytes);
        memory.free(slots);
    }
}
