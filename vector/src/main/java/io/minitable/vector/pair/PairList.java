package io.minitable.vector.pair;

import io.minitable.vector.heap.Heap;

/** Some pairs with their counts, unpacked. */
public final class PairList {
    final boolean isWide;
    int[] owners = {};
    long[] counts = {};
    long[] codes = {};
    /** The same array as {@link #codes}, unless those are wide. */
    long[] secondHalves = codes;

    int size;

    public PairList(boolean isWide) {
        this.isWide = isWide;
    }

    public int size() {
        return size;
    }

    public int owner(int pair) {
        return owners[pair];
    }

    public long code(int pair) {
        return codes[pair];
    }

    public long secondHalf(int pair) {
        return secondHalves[pair];
    }

    public long count(int pair) {
        return counts[pair];
    }

    /** The second half of a code that is not wide is ignored. */
    public void add(int owner, long code, long secondHalf, long count) {
        makeRoom(1);
        set(size++, owner, code, secondHalf, count);
    }

    void addAll(PairList other, int from, int to) {
        makeRoom(to - from);
        for (int pair = from; pair < to; pair++) {
            set(size++, other.owners[pair], other.codes[pair], other.secondHalves[pair], other.counts[pair]);
        }
    }

    void set(int pair, int owner, long code, long secondHalf, long count) {
        owners[pair] = owner;
        secondHalves[pair] = secondHalf;
        codes[pair] = code;
        counts[pair] = count;
    }

    void makeRoom(int more) {
        if (size + more > owners.length) {
            int length = Math.max(size + more, 2 * owners.length);
            owners = Heap.copyOf(owners, length);
            counts = Heap.copyOf(counts, length);
            codes = Heap.copyOf(codes, length);
            secondHalves = isWide ? Heap.copyOf(secondHalves, length) : codes;
        }
    }

    long sizeBytes() {
        return (Integer.BYTES + Long.BYTES * (isWide ? 3L : 2L)) * owners.length;
    }
}
