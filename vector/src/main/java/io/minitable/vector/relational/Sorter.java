package io.minitable.vector.relational;

import com.google.common.math.LongMath;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Sorts the numbers from 0 by one key after another. Each key is needed only for the items that still tie, and only while they can be
 * among the first. Items that tie in all keys stay in their order.
 */
final class Sorter {
    private static final int MAX_INSERTED = 48;
    private static final int DIGITS = 1 << Byte.SIZE;

    private final int needed;
    private final int[] items;
    private final long[] keys;

    /** The places where a run of tying items begins, and {@link #size}. */
    private final BitSet starts = new BitSet();

    /** The places from here on have been given up. */
    private int size;

    /** Only so many of the first items are needed, with those that tie with the last of them. */
    Sorter(int count, long needed) {
        this.needed = (int) Math.min(needed, count);
        this.size = needed == 0 ? 0 : count;
        this.items = IntStream.range(0, size).toArray();
        this.keys = Heap.longs(size);
        starts.set(0);
        starts.set(size);
    }

    /** The items that tie with some other, in their order so far. */
    int[] tied() {
        // Each item that starts no run ties with the one before it.
        int[] tied = Heap.ints((int) Math.min(size, 2L * (size + 1 - starts.cardinality())));
        int count = 0;
        for (int from = nextRun(0), to; from < size; from = nextRun(to)) {
            to = starts.nextSetBit(from + 1);
            System.arraycopy(items, from, tied, count, to - from);
            count += to - from;
        }
        return count == tied.length ? tied : Heap.copyOf(tied, count);
    }

    boolean hasTies() {
        return nextRun(0) < size;
    }

    /** Where the first run of several items begins, from the start of some run on. */
    private int nextRun(int start) {
        return starts.nextClearBit(start) - 1;
    }

    /**
     * Orders the items that tie by their ranks.
     *
     * @param tolerance neighbours whose ranks differ by no more than this still tie
     */
    void refine(long[] rankByItem, long tolerance) {
        for (int from = nextRun(0), to; from < size; from = nextRun(to)) {
            to = starts.nextSetBit(from + 1);
            for (int place = from; place < to; place++) {
                keys[place] = rankByItem[items[place]];
            }
            if (to - from > 4L * (needed - from) + MAX_INSERTED) {
                to = keepUpTo(LongMath.saturatedAdd(smallest(needed - from, from, to), tolerance), from, to);
            }
            sort(from, to);
            for (int place = from + 1; place < to; place++) {
                if (Long.compareUnsigned(keys[place] - keys[place - 1], tolerance) > 0) {
                    starts.set(place);
                }
            }
        }
        endAt(starts.nextSetBit(needed));
    }

    private void endAt(int end) {
        starts.clear(end, size + 1);
        starts.set(end);
        size = end;
    }

    /** The key that is so far up in a range. Keys gather until there are twice enough, and the lower half then sets a bar. */
    private long smallest(int rank, int from, int to) {
        long[] lowest = Arrays.copyOfRange(keys, from, from + 2 * rank);
        Arrays.sort(lowest);
        int count = rank;
        for (int place = from + lowest.length; place < to; place++) {
            if (keys[place] < lowest[rank - 1]) {
                lowest[count++] = keys[place];
                if (count == lowest.length) {
                    Arrays.sort(lowest);
                    count = rank;
                }
            }
        }
        Arrays.sort(lowest, 0, count);
        return lowest[rank - 1];
    }

    /** Gives up the items of the last run that are above a bar. */
    private int keepUpTo(long bar, int from, int to) {
        int end = from;
        for (int place = from; place < to; place++) {
            if (keys[place] <= bar) {
                keys[end] = keys[place];
                items[end++] = items[place];
            }
        }
        endAt(end);
        return end;
    }

    private void sort(int from, int to) {
        long min = keys[from];
        long max = min;
        boolean isSorted = true;
        for (int place = from + 1; place < to; place++) {
            isSorted &= keys[place] >= max;
            min = Math.min(min, keys[place]);
            max = Math.max(max, keys[place]);
        }
        if (!isSorted && to - from <= MAX_INSERTED) {
            insertionSort(from, to);
        } else if (!isSorted) {
            radixSort(from, to, min, Long.SIZE - Long.numberOfLeadingZeros(max - min));
        }
    }

    private void insertionSort(int from, int to) {
        for (int next = from + 1; next < to; next++) {
            long key = keys[next];
            int item = items[next];
            int place = next;
            for (; place > from && keys[place - 1] > key; place--) {
                keys[place] = keys[place - 1];
                items[place] = items[place - 1];
            }
            keys[place] = key;
            items[place] = item;
        }
    }

    private void radixSort(int from, int to, long min, int bits) {
        long[] movedKeys = Heap.longs(to - from);
        int[] movedItems = Heap.ints(to - from);
        for (int shift = 0; shift < bits; shift += Byte.SIZE) {
            int[] places = new int[DIGITS + 1];
            for (int i = from; i < to; i++) {
                places[digit(keys[i] - min, shift) + 1]++;
            }
            for (int digit = 1; digit < DIGITS; digit++) {
                places[digit] += places[digit - 1];
            }
            for (int i = from; i < to; i++) {
                int place = places[digit(keys[i] - min, shift)]++;
                movedKeys[place] = keys[i];
                movedItems[place] = items[i];
            }
            System.arraycopy(movedKeys, 0, keys, from, to - from);
            System.arraycopy(movedItems, 0, items, from, to - from);
        }
    }

    private static int digit(long key, int shift) {
        return (int) (key >>> shift) & (DIGITS - 1);
    }

    /** The places where a run of tying items begins now, and the place after the last. */
    BitSet runStarts() {
        return (BitSet) starts.clone();
    }

    /** The needed items in order, each replaced by its entry in an array. */
    int[] arranged(int[] byItem) {
        return pick(byItem, Heap.copyOf(items, needed));
    }

    /** The place of each item, if all are needed. */
    int[] ranks() {
        return inverse(items);
    }

    static int[] inverse(int[] permutation) {
        int[] inverse = Heap.ints(permutation.length);
        for (int i = 0; i < inverse.length; i++) {
            inverse[permutation[i]] = i;
        }
        return inverse;
    }

    static int[] pick(int[] values, int[] places) {
        int[] picked = Heap.ints(places.length);
        for (int i = 0; i < picked.length; i++) {
            picked[i] = values[places[i]];
        }
        return picked;
    }
}
