package io.minitable.vector.block;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Ints;
import io.minitable.vector.heap.Heap;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Distinct strings of bytes, numbered from 0 as they came. It only grows, so what was computed for its first entries stays
 * true. It may hold values that no visible row has. Any thread may use it, and reading an entry takes no lock.
 */
public final class Dictionary {
    private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());
    private static final AtomicLong LAST_ID = new AtomicLong();
    private static final int FIRST_ENTRIES = 8;
    private static final int CACHED_ENTRIES = 1 << 14;

    private final long id = LAST_ID.incrementAndGet();
    private final Memory memory;

    /** Where each entry starts in {@link #bytes}, and where the last one ends. */
    private volatile Bytes starts;

    private volatile Bytes bytes;
    private volatile int size;
    private volatile boolean freed;

    /** Open addressing. A slot has a hash above a code plus one, or is 0. At most half are taken. */
    private volatile Bytes slots;

    public Dictionary(Memory memory) {
        this.memory = memory;
        this.starts = memory.allocate(FIRST_ENTRIES * Integer.BYTES);
        this.bytes = memory.allocate(FIRST_ENTRIES * 16);
        this.slots = memory.allocate(FIRST_ENTRIES * 2 * Long.BYTES);
    }

    /** The hash of a value in every dictionary of this process. A table uses its last bits. */
    public static int hash(byte[] source, int offset, int length) {
        return (int) HASHER.hashBytesToLong(source, offset, length);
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
        return start(size);
    }

    /** All the memory that it has taken. */
    public long sizeBytes() {
        return (long) starts.size() + bytes.size() + slots.size();
    }

    private int start(int code) {
        return starts.getInt(code * Integer.BYTES);
    }

    public int length(int code) {
        return start(code + 1) - start(code);
    }

    public byte[] get(int code) {
        byte[] value = Heap.bytes(length(code));
        copy(code, value, 0);
        return value;
    }

    /** Copies an entry's {@link #length} bytes. */
    public void copy(int code, byte[] out, int outOffset) {
        bytes.get(start(code), out, outOffset, length(code));
    }

    /** Whether its entries are seldom in the processor's cache. */
    public boolean isLarge() {
        return size >= CACHED_ENTRIES;
    }

    /**
     * Brings the entries of the first {@code count} of some codes into the cache, in loops whose loads do not wait for each other.
     * A code may be nonsense, and is overwritten.
     */
    public void prefetch(long[] codes, int count) {
        if (!isLarge()) {
            return;
        }
        int last = size - 1;
        Bytes ends = starts;
        Bytes values = bytes;
        for (int i = 0; i < count; i++) {
            codes[i] = ends.getLong(Math.max(0, Math.min((int) codes[i], last)) * Integer.BYTES);
        }
        for (int i = 0; i < count; i++) {
            int end = Math.max(0, (int) (codes[i] >>> Integer.SIZE) - 1);
            int start = Math.min((int) codes[i], end);
            codes[i] = values.getByte(start) | values.getByte((start + end) >>> 1) | values.getByte(end);
        }
    }

    /** The code of a value, or -1 if it has none yet. */
    public synchronized int find(byte[] value) {
        return codeIn(slotOf(hash(value, 0, value.length), value, 0, value.length));
    }

    private int codeIn(int slot) {
        return (int) slots.getLong(slot) - 1;
    }

    /** The code of a value, which is added if it is new. */
    public synchronized int add(byte[] source, int offset, int length) {
        return codeOf(hash(source, offset, length), source, offset, length);
    }

    /** Gives the strings that are here their codes, if those are below a limit. */
    public synchronized void findAll(StringBatch batch, int limit) {
        fetch(batch);
        for (int i = 0; i < batch.count; i++) {
            int code = codeIn(
                    slotOf(batch.hashes[i], batch.bytes, batch.starts[i], batch.starts[i + 1] - batch.starts[i]));
            batch.codes[i] = code < limit ? code : -1;
        }
    }

    /** Gives the strings that have no code theirs plus {@code first}. Those that are new are added. */
    public synchronized void addAll(StringBatch batch, int first) {
        fetch(batch);
        for (int i = 0; i < batch.count; i++) {
            if (batch.codes[i] < 0) {
                batch.codes[i] = first
                        + codeOf(batch.hashes[i], batch.bytes, batch.starts[i], batch.starts[i + 1] - batch.starts[i]);
            }
        }
    }

    /** Reads what the look-ups will, in loops whose loads do not wait for each other. */
    private void fetch(StringBatch batch) {
        if (!isLarge()) {
            return;
        }
        int[] fetched = batch.fetched;
        Bytes table = slots;
        Bytes ends = starts;
        Bytes values = bytes;
        int mask = table.size() - 1;
        for (int i = 0; i < batch.count; i++) {
            fetched[i] = table.getInt(batch.hashes[i] * Long.BYTES & mask);
        }
        for (int i = 0; i < batch.count; i++) {
            fetched[i] = ends.getInt(fetched[i] * Integer.BYTES);
        }
        for (int i = 0; i < batch.count; i++) {
            fetched[i] = values.getByte(Math.max(0, fetched[i] - 1));
        }
    }

    /** The code of each row. It takes the lock for a few rows at a time, so that nobody waits long. */
    long[] addAll(ByteValues values) {
        long[] codes = Heap.longs(values.rowCount());
        var batch = new StringBatch(codes.length);
        for (int row = 0; row < codes.length; row++) {
            if (!Bitmaps.get(values.nulls, row)) {
                batch.add(row, values.arrays[row], values.offsets[row], values.lengths[row]);
            }
            if (batch.isFull() || row == codes.length - 1) {
                addAll(batch, 0);
                batch.drainTo(codes);
            }
        }
        return codes;
    }

    /** The code here of each entry of another, which is added if it is new. */
    public long[] addAll(Dictionary other) {
        long[] codes = Heap.longs(other.size);
        var batch = new StringBatch(codes.length);
        for (int code = 0; code < codes.length; code++) {
            batch.add(code, other, code);
            if (batch.isFull() || code == codes.length - 1) {
                addAll(batch, 0);
                batch.drainTo(codes);
            }
        }
        return codes;
    }

    private int codeOf(int hash, byte[] source, int offset, int length) {
        int slot = slotOf(hash, source, offset, length);
        int known = (int) slots.getLong(slot) - 1;
        if (known >= 0) {
            return known;
        }
        int code = size;
        if (2L * (code + 1) > slots.size() / Long.BYTES) {
            // This comes first, so that a refusal of memory never leaves the slots too full.
            doubleSlots();
            slot = slotOf(hash, source, offset, length);
        }
        append(code, source, offset, length);
        slots.setLong(slot, (long) hash << Integer.SIZE | (code + 1));
        size = code + 1;
        return code;
    }

    /** The offset of the slot that has the value, or of the free one where it belongs. */
    private int slotOf(int hash, byte[] source, int offset, int length) {
        Bytes table = slots;
        int mask = table.size() - 1;
        for (int slot = hash * Long.BYTES & mask; ; slot = (slot + Long.BYTES) & mask) {
            long entry = table.getLong(slot);
            int code = (int) entry - 1;
            if (entry == 0 || ((int) (entry >>> Integer.SIZE) == hash && has(code, source, offset, length))) {
                return slot;
            }
        }
    }

    public boolean has(int code, byte[] source, int offset, int length) {
        return length(code) == length && bytes.matches(start(code), source, offset, length);
    }

    private void append(int code, byte[] source, int offset, int length) {
        int at = (code + 1) * Integer.BYTES;
        int start = start(code);
        int end = Math.addExact(start, length);
        if (at + Integer.BYTES > starts.size()) {
            Bytes old = starts;
            starts = larger(old, at + Integer.BYTES);
            memory.free(old);
        }
        if (end > bytes.size()) {
            Bytes old = bytes;
            bytes = larger(old, end);
            memory.free(old);
        }
        bytes.set(start, source, offset, length);
        starts.setInt(at, end);
    }

    private Bytes larger(Bytes old, int neededBytes) {
        Bytes larger = memory.allocate(Math.max(neededBytes, Ints.saturatedCast(neededBytes * 3L / 2) - Long.BYTES));
        old.copyTo(larger);
        return larger;
    }

    private void doubleSlots() {
        Bytes old = slots;
        Bytes table = memory.allocate(Math.multiplyExact(old.size(), 2));
        int mask = table.size() - 1;
        for (int from = 0; from < old.size(); from += Long.BYTES) {
            long entry = old.getLong(from);
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) * Long.BYTES & mask;
                while (table.getLong(slot) != 0) {
                    slot = (slot + Long.BYTES) & mask;
                }
                table.setLong(slot, entry);
            }
        }
        slots = table;
        memory.free(old);
    }

    /** Whether no block has it any more. If not, it may be read until the views that are open now are closed. */
    public boolean isFreed() {
        return freed;
    }

    /** Gives its memory back. Call it once, when nothing will be added or newly read. */
    public synchronized void free() {
        freed = true;
        memory.free(starts);
        memory.free(bytes);
        memory.free(slots);
    }
}
