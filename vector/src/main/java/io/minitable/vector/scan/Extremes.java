package io.minitable.vector.scan;

import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;

/** The least or the greatest number of each group. */
final class Extremes extends RunnersUp {
    private final boolean floats;

    /** All ones for a minimum, which is kept as the maximum of the complements. */
    private final long flip;

    private long[] floors = {};
    private long[] ranks = {};

    private long candidate;

    Extremes(boolean least, boolean floats) {
        this.floats = floats;
        this.flip = least ? -1 : 0;
    }

    /** Unlike {@link Domain#order}, it keeps -0 apart from 0, so that the result is a value that some row has. */
    private long rank(long value) {
        return (floats ? flipNegative(Double.doubleToLongBits(Double.longBitsToDouble(value))) : value) ^ flip;
    }

    private static long flipNegative(long bits) {
        return bits ^ (bits >> 63 >>> 1);
    }

    @Override
    public void grow(int groupCount) {
        super.grow(groupCount);
        int before = floors.length;
        floors = Heap.copyOf(floors, groupCount);
        ranks = Heap.copyOf(ranks, holders.length);
        Arrays.fill(floors, before, groupCount, Long.MIN_VALUE);
    }

    /** Values that improve as they go, as times in a log do, would each displace another, so those are taken from the end. */
    @Override
    public void add(Updates rows, Arguments arguments) {
        long[] values = arguments.x();
        int count = rows.count();
        if (count == 0 || (rows.only() != Updates.SEVERAL && best(values, count) < floors[rows.only()])) {
            return;
        }
        int[] groups = rows.groups();
        boolean improves = rank(values[0]) < rank(values[count - 1]);
        for (int done = 0; done < count; done += Long.SIZE) {
            int from = improves ? Math.max(0, count - done - Long.SIZE) : done;
            long reaching = reaching(values, groups, from, improves ? count - done : Math.min(count, done + Long.SIZE));
            while (reaching != 0) {
                long next = improves ? Long.highestOneBit(reaching) : Long.lowestOneBit(reaching);
                int i = from + Long.numberOfTrailingZeros(next);
                reaching ^= next;
                candidate = rank(values[i]);
                offer(groups[i], 1);
            }
        }
    }

    /** A bit for each of some rows that may reach its group's floor. It compares halves, which needs no branch. */
    private long reaching(long[] values, int[] groups, int from, int to) {
        long[] least = floors;
        long below = 0;
        for (int i = to - 1; i >= from; i--) {
            below = 2 * below + (((rank(values[i]) >> 1) - (least[groups[i]] >> 1)) >>> 63);
        }
        return ~below & (-1L >>> (from - to));
    }

    /** Whether a whole number between two bounds could have a place in one of the first so many groups. */
    boolean mayTake(long min, long max, int groupCount) {
        long best = Math.max(rank(min), rank(max));
        for (int group = 0; group < groupCount; group++) {
            if (best >= floors[group]) {
                return true;
            }
        }
        return false;
    }

    private long best(long[] values, int count) {
        long best = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            best = Math.max(best, rank(values[i]));
        }
        return best;
    }

    @Override
    void load(Arguments arguments, int row) {
        candidate = rank(arguments.x()[row]);
    }

    @Override
    void load(RunnersUp other, int place) {
        candidate = ((Extremes) other).ranks[place];
    }

    @Override
    int compareTo(int place) {
        return Long.compare(candidate, ranks[place]);
    }

    @Override
    boolean reachesFloor(int group) {
        return candidate >= floors[group];
    }

    @Override
    void store(int place) {
        ranks[place] = candidate;
    }

    @Override
    void move(int from, int to) {
        ranks[to] = ranks[from];
    }

    @Override
    void setFloor(int group, int place) {
        floors[group] = ranks[place];
    }

    @Override
    void removeFloor(int group) {
        floors[group] = Long.MIN_VALUE;
    }

    /** A float that is shifted need not be the one that its row now gives. */
    @Override
    public void shift(int group, long rows, long x, long y) {
        if (floats) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
        long rise = flip == 0 ? x : Math.negateExact(x);
        floors[group] = floors[group] == Long.MIN_VALUE ? Long.MIN_VALUE : Math.addExact(floors[group], rise);
        for (int at = group * PLACES; at < (group + 1) * PLACES && holders[at] > 0; at++) {
            ranks[at] = Math.addExact(ranks[at], rise);
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        return floats
                ? ResultColumns.floats(groups, nulls, group -> flipNegative(ranks[group * PLACES] ^ flip))
                : ResultColumns.integers(groups, nulls, group -> ranks[group * PLACES] ^ flip);
    }

    @Override
    public long sizeBytes() {
        return (2L * PLACES + 1) * Long.BYTES * floors.length;
    }
}
