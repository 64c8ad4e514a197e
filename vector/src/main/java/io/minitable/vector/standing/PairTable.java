package io.minitable.vector.standing;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.standing.CountedValues.Pairs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;

/**
 * A hash table with a count for each scope, value and hash part, in 16 bytes a slot, or 24 for wide codes. A slot is a <i>tag</i> and
 * then the code. The tag has the scope plus one above the parts' counts, and is 0 in a free slot. The few counts that outgrow their bits
 * are all ones there, and stand in a map.
 */
final class PairTable {
    private static final int COUNT_BITS = 36;
    static final int MAX_SCOPES = (1 << (Long.SIZE - COUNT_BITS)) - 1;

    /** The slots lie in chunks, so that a large table needs no long stretch of free heap, and does not exist twice while it grows. */
    private static final int CHUNK_BITS = 14;

    private static final int CHUNK_SLOTS = 1 << CHUNK_BITS;
    private static final int MAX_SLOTS = 1 << 30;
    private static final int BATCH_PAIRS = 256;
    private static final int LARGE_COUNT_BYTES = 100;

    private final long seed = ThreadLocalRandom.current().nextLong();
    private final long secondSeed = ThreadLocalRandom.current().nextLong() | 1;
    private final int stride;
    private final int partBits;
    private final long saturated;
    private final Map<Count, Long> largeCounts = new HashMap<>();
    private long[][] chunks = {};
    private int capacity;

    /** A pair whose counts are back at 0 keeps its slot until the table is rebuilt. */
    private int taken;

    private int present;

    /** Gives a use to the loads that bring a batch's slots into the cache side by side, as Java cannot prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    private record Count(long scope, long code, long secondHalf, int part) {}

    /** Is given the slot of each pair, which holds until the next call of {@link #findAll}. */
    interface Slots {
        void accept(int pair, int slot);
    }

    PairTable(boolean isWide, int partCount) {
        this.stride = isWide ? 3 : 2;
        this.partBits = COUNT_BITS / partCount;
        this.saturated = (1L << partBits) - 1;
    }

    /** At most three quarters of the slots are ever taken. */
    void makeRoom(long morePairs, LongConsumer room) {
        if (taken + morePairs > capacity / 4 * 3L) {
            rebuild(Math.max(present * 9L / 4, (present + morePairs) * 3 / 2) + 8, room);
        }
    }

    /** Finds each pair's slot in turn. One that is new gets a slot with counts of 0. */
    void findAll(Pairs pairs, LongConsumer room, Slots slots) {
        int[] scopes = pairs.scopes();
        long[] codes = pairs.codes();
        long[] secondHalves = Objects.requireNonNullElse(pairs.secondHalves(), codes);
        int[] homes = new int[Math.min(BATCH_PAIRS, scopes.length)];
        for (int from = 0; from < scopes.length; from += homes.length) {
            int count = Math.min(homes.length, scopes.length - from);
            makeRoom(count, room);
            long sum = 0;
            for (int i = 0; i < count; i++) {
                homes[i] = homeOf(scopes[from + i] + 1L, codes[from + i], secondHalves[from + i]);
            }
            for (int i = 0; i < count; i++) {
                sum += chunkOf(homes[i])[offsetOf(homes[i])];
            }
            fetched += sum;
            for (int i = 0; i < count; i++) {
                slots.accept(from + i, find(homes[i], scopes[from + i] + 1L, codes[from + i], secondHalves[from + i]));
            }
        }
    }

    private long[] chunkOf(int slot) {
        return chunks[slot >>> CHUNK_BITS];
    }

    private int offsetOf(int slot) {
        return (slot & (CHUNK_SLOTS - 1)) * stride;
    }

    /** Homes are in the order of the hashes at any capacity, so a rebuild writes from the first slot to the last. */
    private int homeOf(long owner, long code, long lastHalf) {
        long first = code ^ seed;
        long second = (Long.rotateLeft(lastHalf, Integer.SIZE) + owner) * secondSeed + seed;
        long hash = ((first * second) ^ Math.unsignedMultiplyHigh(first, second)) * secondSeed;
        return (int) (((hash >>> Integer.SIZE) * capacity) >>> Integer.SIZE);
    }

    /** A code that is not wide is its own last half. */
    private int find(int home, long owner, long code, long lastHalf) {
        for (int slot = home; ; slot = slot + 1 == capacity ? 0 : slot + 1) {
            long[] chunk = allocatedChunkOf(slot);
            int at = offsetOf(slot);
            if (chunk[at] == 0) {
                chunk[at] = owner << COUNT_BITS;
                chunk[at + 1] = code;
                chunk[at + stride - 1] = lastHalf;
                taken++;
                return slot;
            } else if (chunk[at] >>> COUNT_BITS == owner
                    && chunk[at + 1] == code
                    && chunk[at + stride - 1] == lastHalf) {
                return slot;
            }
        }
    }

    private long[] allocatedChunkOf(int slot) {
        if (chunkOf(slot).length == 0) {
            chunks[slot >>> CHUNK_BITS] = new long[stride * Math.min(CHUNK_SLOTS, capacity - (slot & -CHUNK_SLOTS))];
        }
        return chunkOf(slot);
    }

    private void rebuild(long slotCount, LongConsumer room) {
        if (slotCount > MAX_SLOTS) {
            throw ValueCounts.tooLarge();
        }
        room.accept(Math.max(0, slotCount - capacity) * stride * Long.BYTES);
        long[][] old = chunks;
        long[] none = {};
        capacity = (int) slotCount;
        taken = 0;
        chunks = new long[Math.ceilDiv(capacity, CHUNK_SLOTS)][];
        Arrays.fill(chunks, none);
        for (int index = 0; index < old.length; index++) {
            long[] chunk = old[index];
            old[index] = none;
            for (int at = 0; at < chunk.length; at += stride) {
                if (hasCounts(chunk[at])) {
                    long owner = chunk[at] >>> COUNT_BITS;
                    long lastHalf = chunk[at + stride - 1];
                    int slot = find(homeOf(owner, chunk[at + 1], lastHalf), owner, chunk[at + 1], lastHalf);
                    chunkOf(slot)[offsetOf(slot)] = chunk[at];
                }
            }
        }
        for (int slot = 0; slot < capacity; slot += CHUNK_SLOTS) {
            long[] _ = allocatedChunkOf(slot);
        }
    }

    private static boolean hasCounts(long tag) {
        return tag << (Long.SIZE - COUNT_BITS) != 0;
    }

    /** Adds to one part's count, and writes what each part's was before. */
    void add(int slot, int part, long more, long[] before) {
        long[] chunk = chunkOf(slot);
        int at = offsetOf(slot);
        long tag = chunk[at];
        for (int each = 0; each < before.length; each++) {
            long count = tag >>> (each * partBits) & saturated;
            before[each] = count < saturated ? count : requireNonNull(largeCounts.get(countAt(chunk, at, each)));
        }
        long after = before[part] + more;
        Preconditions.checkState(after >= 0, "a shard has removed a value that it did not have");
        if (after >= saturated) {
            largeCounts.put(countAt(chunk, at, part), after);
        } else if (before[part] >= saturated) {
            largeCounts.remove(countAt(chunk, at, part));
        }
        chunk[at] = (tag & ~(saturated << (part * partBits))) | Math.min(after, saturated) << (part * partBits);
        present += (hasCounts(chunk[at]) ? 1 : 0) - (hasCounts(tag) ? 1 : 0);
    }

    private Count countAt(long[] chunk, int at, int part) {
        return new Count(chunk[at] >>> COUNT_BITS, chunk[at + 1], chunk[at + stride - 1], part);
    }

    long sizeBytes() {
        return (long) Long.BYTES * stride * capacity + (long) LARGE_COUNT_BYTES * largeCounts.size();
    }
}
