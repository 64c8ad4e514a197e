package io.minitable.vector.scan;

import com.google.common.primitives.Ints;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.parallel.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Numbers the distinct tuples of keys, from 0 as they come. NULLs are equal, and so are NaNs, and both zeros. */
final class GroupTable {
    /** A tuple ends with a word that has a bit for each key that is NULL, and one for each that first came as -0. */
    static final int MAX_KEYS = Integer.SIZE;

    private static final long NULL_BITS = 0xFFFF_FFFFL;
    private static final int MAX_WORDS = 1 << 30;
    private static final int CACHED_GROUPS = 1 << 14;
    private static final int MIN_BULK_ROWS = 1 << 16;

    /** Its own, as filling a table in the order of another with the same hash would take quadratic time. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    private final int keyCount;
    private final int stride;
    private long[] tuples;

    /** Open addressing. A slot has the high half of a hash and a group plus one, or is 0. At most half are taken. There are none from a {@link BulkNumbering} until the next search. */
    private long[] slots = new long[16];

    private int size;
    private boolean metNegativeZero;

    /** Gives a use to the loads of {@link #fetch}. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    GroupTable(int keyCount) {
        if (keyCount > MAX_KEYS) {
            throw new Unsupported("size");
        }
        this.keyCount = keyCount;
        this.stride = keyCount + 1;
        this.tuples = Heap.longs(8 * stride);
        this.size = keyCount == 0 ? 1 : 0;
    }

    int size() {
        return size;
    }

    /** How many numbers a tuple has. */
    int stride() {
        return stride;
    }

    /** Writes one key of some tuples, whose last words start as 0. */
    void write(Vector key, int position, boolean isFloat, long[] into) {
        write(key, position, isFloat, into, 0);
    }

    /** Likewise from a later tuple on. */
    void write(Vector key, int position, boolean isFloat, long[] into, int first) {
        for (int i = 0, at = first * stride; i < key.count; i++, at += stride) {
            long value = key.values[i];
            if (key.hasNulls && key.isNull(i)) {
                value = 0;
                into[at + keyCount] |= 1L << position;
            } else if (isFloat) {
                if (value == Long.MIN_VALUE) {
                    metNegativeZero = true;
                    into[at + keyCount] |= 1L << (MAX_KEYS + position);
                }
                value = Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0);
            }
            into[at + position] = value;
        }
    }

    /** The group of each of the first {@code count} tuples, which is added if it is new. */
    void findAll(long[] sought, int count, int[] groups) {
        if (slots.length == 0) {
            index();
        }
        // With the hashes made first, the processor can wait for several slots at once.
        hash(sought, count, keyCount, seed, groups);
        if (size > CACHED_GROUPS) {
            fetch(groups, count);
        }
        for (int i = 0; i < count; i++) {
            groups[i] = keyCount == 0 ? 0 : find(sought, i * stride, groups[i]);
        }
    }

    static void hash(long[] tuples, int count, int keyCount, long seed, int[] hashes) {
        for (int i = 0, at = 0; i < count; i++, at += keyCount + 1) {
            long hash = seed ^ (tuples[at + keyCount] & NULL_BITS);
            for (int key = 0; key < keyCount; key++) {
                hash = mix(hash + tuples[at + key]);
            }
            hashes[i] = (int) (hash >>> Integer.SIZE);
        }
    }

    /** Makes the slots, which a query that is asked only once never needs. */
    private void index() {
        slots = Heap.longs(4 * Integer.highestOneBit(size + size / 16 + 4));
        int[] hashes = new int[Selection.BATCH_ROWS];
        for (int from = 0; from < size; from += hashes.length) {
            int count = Math.min(hashes.length, size - from);
            hash(Arrays.copyOfRange(tuples, from * stride, (from + count) * stride), count, keyCount, seed, hashes);
            fetchSlots(hashes, count);
            for (int i = 0; i < count; i++) {
                place(((long) hashes[i] << Integer.SIZE) | (from + i + 1));
            }
        }
    }

    private void place(long entry) {
        int mask = slots.length - 1;
        int slot = (int) (entry >>> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
    }

    private void fetchSlots(int[] hashes, int count) {
        long[] table = slots;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += table[hashes[i] & (table.length - 1)];
        }
        fetched += sum;
    }

    /** Reads what the look-ups will, in loops whose loads do not wait for each other. */
    private void fetch(int[] hashes, int count) {
        fetchSlots(hashes, count);
        long[] table = slots;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += tuples[Math.max(0, (int) table[hashes[i] & (table.length - 1)] - 1) * stride];
        }
        fetched += sum;
    }

    static long mix(long value) {
        long product = value * 0x9E37_79B9_7F4A_7C15L;
        return (product ^ product >>> Integer.SIZE) * 0xD6E8_FEB8_6659_FD93L;
    }

    private int find(long[] sought, int at, int hash) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            long entry = slots[slot];
            if (entry == 0) {
                return add(sought, at, hash, slot);
            }
            if ((int) (entry >>> Integer.SIZE) == hash && has((int) entry - 1, sought, at)) {
                return (int) entry - 1;
            }
        }
    }

    private boolean has(int group, long[] sought, int at) {
        int start = group * stride;
        long difference = (tuples[start + keyCount] ^ sought[at + keyCount]) & NULL_BITS;
        for (int key = 0; key < keyCount; key++) {
            difference |= tuples[start + key] ^ sought[at + key];
        }
        return difference == 0;
    }

    private int add(long[] sought, int at, int hash, int slot) {
        if ((size + 1) * stride > tuples.length) {
            tuples = Heap.copyOf(tuples, roomFor(2L * size, stride));
        }
        System.arraycopy(sought, at, tuples, size * stride, stride);
        slots[slot] = (long) hash << Integer.SIZE | ++size;
        if (2 * size > slots.length) {
            doubleSlots();
        }
        return size - 1;
    }

    private void doubleSlots() {
        long[] old = slots;
        slots = Heap.longs(old.length * 2);
        for (long entry : old) {
            if (entry != 0) {
                place(entry);
            }
        }
    }

    /** The length of an array for so many tuples. */
    static int roomFor(long count, int stride) {
        if (count * stride > MAX_WORDS / 2) {
            throw MemoryBudget.exhausted();
        }
        return (int) (count * stride);
    }

    /** Forgets its tuples, and keeps its arrays. It must have keys. */
    void clear() {
        Arrays.fill(slots, 0);
        size = 0;
    }

    /**
     * The groups of the tuples of some chunks, which have so many rows in all. New ones are added.
     *
     * @param chunks each gives its tuples in an array of just their length, on any thread
     */
    List<int[]> findAll(List<Supplier<long[]>> chunks, long rowCount, Workers workers) {
        List<int[]> groups = new ArrayList<>();
        for (long left = rowCount; groups.size() < chunks.size(); left -= groups.getLast().length) {
            if (size > CACHED_GROUPS / 4 && size + left >= MIN_BULK_ROWS && 2 * left >= size) {
                groups.addAll(findInBulk(chunks.subList(groups.size(), chunks.size()), left, workers));
            } else {
                groups.add(findAll(chunks.get(groups.size()).get()));
            }
        }
        return groups;
    }

    private List<int[]> findInBulk(List<Supplier<long[]>> chunks, long rowCount, Workers workers) {
        List<Supplier<long[]>> all = new ArrayList<>(chunks());
        all.addAll(chunks);
        slots = new long[0];
        var bulk = new BulkNumbering(keyCount, all, size + rowCount, workers);
        tuples = bulk.tuples();
        size = bulk.size();
        return bulk.numbers().subList(all.size() - chunks.size(), all.size());
    }

    private int[] findAll(long[] chunk) {
        int[] groups = Heap.ints(chunk.length / stride);
        int[] some = Heap.ints(Math.min(groups.length, Selection.BATCH_ROWS));
        for (int from = 0; from < groups.length; from += some.length) {
            int count = Math.min(some.length, groups.length - from);
            findAll(from == 0 ? chunk : Arrays.copyOfRange(chunk, from * stride, (from + count) * stride), count, some);
            System.arraycopy(some, 0, groups, from, count);
        }
        return groups;
    }

    private List<Supplier<long[]>> chunks() {
        List<Supplier<long[]>> chunks = new ArrayList<>();
        for (int from = 0; from < size; from += BulkNumbering.CHUNK_ROWS) {
            int start = from * stride;
            int end = Math.min(size, from + BulkNumbering.CHUNK_ROWS) * stride;
            chunks.add(() -> Arrays.copyOfRange(tuples, start, end));
        }
        return chunks;
    }

    /** Adds the groups of another table, and gives the number here of each. */
    int[] addAll(GroupTable other) {
        return addAll(List.of(other), Workers.ALONE).getFirst();
    }

    /** Likewise for several. They lose their slots, to make room. */
    List<int[]> addAll(List<GroupTable> others, Workers workers) {
        List<Supplier<long[]>> chunks = new ArrayList<>();
        for (GroupTable other : others) {
            chunks.addAll(other.chunks());
            other.slots = new long[0];
            metNegativeZero |= other.metNegativeZero;
        }
        List<int[]> found =
                findAll(chunks, others.stream().mapToLong(GroupTable::size).sum(), workers);
        List<int[]> groups = new ArrayList<>();
        int first = 0;
        for (GroupTable other : others) {
            int end = first + Math.ceilDiv(other.size, BulkNumbering.CHUNK_ROWS);
            groups.add(Ints.concat(found.subList(first, end).toArray(int[][]::new)));
            first = end;
        }
        return groups;
    }

    boolean isNull(int group, int key) {
        return (tuples[group * stride + keyCount] >>> key & 1) != 0;
    }

    long key(int group, int key) {
        boolean negativeZero = (tuples[group * stride + keyCount] >>> (MAX_KEYS + key) & 1) != 0;
        return negativeZero ? Long.MIN_VALUE : tuples[group * stride + key];
    }

    /** If so, which zero a group shows depends on a row that could be removed. */
    boolean metNegativeZero() {
        return metNegativeZero;
    }

    long sizeBytes() {
        return (long) Long.BYTES * (tuples.length + slots.length);
    }
}
