package io.minitable.vector.scan;

import io.minitable.vector.block.BlockColumn;
import java.util.Arrays;

/**
 * The least or the greatest number of each group. A group keeps its few best values and how many rows have each, so that
 * it knows its next extreme when the last row of one is removed. With 9, 9, 7, 4, 3, 1 added, a maximum keeps 9 twice, 7, 4 and 3.
 *
 * <p>Invariant: a group's places have exactly those of its values that reach its floor, best first. Empty places come last.
 */
final class Extremes implements Accumulator {
    private static final int PLACES = 4;

/** A value that so many rows have needs no runner-up. */
private static final int MANY_HOLDERS = 16;

    private final boolean floats;

    /** All ones for a minimum, which is kept as the maximum of the complements. */
    private final long flip;

    private long[] floors = {};
    private long[] ranks = {};

    /** 0 in an empty place. */
    private long[] holders = {};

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
        int before = floors.length;
        floors = Arrays.copyOf(floors, groupCount);
        ranks = Arrays.copyOf(ranks, Math.multiplyExact(PLACES, groupCount));
        holders = Arrays.copyOf(holders, ranks.length);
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
  if (rank(values[i]) >= floors[groups[i]]) { place(groups[i], rank(values[i]), 1); }
 }
} }

/** A bit for each of some rows that may reach its group's floor. It compares halves, which needs no branch. */
private long reaching(long[] values, int[] groups, int from, int to) {
 long[] least = floors;
 long below = 0;
 for (int i = to - 1; i >= from; i--) { below = 2 * below + (((rank(values[i]) >> 1) - (least[groups[i]] >> 1)) >>> 63); }
 return ~below & (-1L >>> (from - to));
}

/** Whether a whole number between two bounds could have a place in one of the first so many groups. */
boolean mayTake(long min, long max, int groupCount) {
 long best = Math.max(rank(min), rank(max));
 for (int group = 0; group < groupCount; group++) { if (best >= floors[group]) { return true; } }
 return false;
}

private long best(long[] values, int count) {
        long best = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            best = Math.max(best, rank(values[i]));
        }
        return best;
    }

    /** The rank reaches the floor, which is the last place's rank whenever all are taken. */
    private void place(int group, long rank, long rows) {
        int at = group * PLACES;
        int last = at + PLACES - 1;
        while (holders[at] > 0 && ranks[at] > rank) {
            at++;
        }
        if (holders[at] > 0 && ranks[at] < rank) {
            for (int to = last; to > at; to--) {
                ranks[to] = ranks[to - 1];
                holders[to] = holders[to - 1];
            }
            holders[at] = 0;
        }
        ranks[at] = rank;
        holders[at] += rows;
        if (holders[at] >= MANY_HOLDERS && floors[group] < rank) { Arrays.fill(holders, at + 1, last + 1, 0); floors[group] = rank; } else if (holders[last] > 0) {
            floors[group] = ranks[last];
        }
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            long rank = rank(arguments.x()[i]);
            int last = (groups[i] + 1) * PLACES - 1;
            for (int at = groups[i] * PLACES; rank >= floors[groups[i]] && at <= last; at++) {
                if (ranks[at] == rank && holders[at] > 0 && --holders[at] == 0) {
                    System.arraycopy(ranks, at + 1, ranks, at, last - at);
                    System.arraycopy(holders, at + 1, holders, at, last - at);
                    holders[last] = 0;
                }
            }
        }
    }

    @Override
    public boolean settle(int group, long remainingRows) {
        int first = group * PLACES;
        if (remainingRows == 0) {
            floors[group] = Long.MIN_VALUE;
            Arrays.fill(holders, first, first + PLACES, 0);
        }
        return remainingRows == 0 || holders[first] > 0;
    }

    @Override
    public void markPartial(int group) {
        for (int at = group * PLACES; at < (group + 1) * PLACES && holders[at] > 0; at++) {
            floors[group] = ranks[at];
        }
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

    /** The other has lost no rows, so if it has left any out, its values raise the floor here as far. */
    @Override
    public void merge(Accumulator other, int[] into) {
        var more = (Extremes) other;
        for (int group = 0; group < into.length; group++) {
            for (int at = group * PLACES; at < (group + 1) * PLACES && more.holders[at] > 0; at++) {
                if (more.ranks[at] >= floors[into[group]]) {
                    place(into[group], more.ranks[at], more.holders[at]);
                }
            }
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
