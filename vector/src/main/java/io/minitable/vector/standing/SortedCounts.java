package io.minitable.vector.standing;

import com.google.common.primitives.Longs;
import io.minitable.sql.fragment.ValueCounts;
import java.util.Arrays;

/**
 * Codes in order, each with a count for each hash part, as a B-tree of two levels. A change moves part of one leaf, and finding a rank
 * reads the leaves' totals and one leaf.
 */
final class SortedCounts {
    private static final int MAX_LEAF_CODES = 256;

    /** The objects of a leaf, or of the tree, without their arrays' elements. */
    static final int OVERHEAD_BYTES = 128;

    private final int partCount;
    private final long[] totals;
    private Leaf[] leaves;

    /** A code belongs in the last leaf whose bound it has reached. */
    private long[] bounds = {Long.MIN_VALUE};

    private int leafCount = 1;

    private static final class Leaf {
        final long[] totals;
        long[] codes = {};
        long[] counts = {};
        int size;

        Leaf(int partCount) {
            this.totals = new long[partCount];
        }

        long sizeBytes() {
            return OVERHEAD_BYTES + (long) Long.BYTES * (codes.length + counts.length);
        }
    }

    SortedCounts(int partCount) {
        this.partCount = partCount;
        this.totals = new long[partCount];
        this.leaves = new Leaf[] {new Leaf(partCount)};
    }

    /** The sum of the parts' counts that start at a place. The subset has a bit for each part that is wanted. */
    static long sum(long[] counts, int at, int subset) {
        long sum = 0;
        for (int rest = subset; rest != 0; rest &= rest - 1) {
            sum += counts[at + Integer.numberOfTrailingZeros(rest)];
        }
        return sum;
    }

    /** Adds to a count, and says by how many bytes the tree has grown. A code whose counts are all 0 leaves it. */
    long add(long code, int part, long more) {
        int found = Arrays.binarySearch(bounds, 0, leafCount, code);
        int index = found < 0 ? ~found - 1 : found;
        Leaf leaf = leaves[index];
        long bytesBefore = leaf.sizeBytes();
        int place = Arrays.binarySearch(leaf.codes, 0, leaf.size, code);
        if (place < 0) {
            place = ~place;
            insert(leaf, place, code);
        }
        leaf.counts[place * partCount + part] += more;
        leaf.totals[part] += more;
        totals[part] += more;
        if (sum(leaf.counts, place * partCount, (1 << partCount) - 1) == 0) {
            move(leaf, place + 1, place);
        }
        if (leaf.size == 0 && leafCount > 1) {
            moveLeaves(index + 1, index);
            bounds[0] = Long.MIN_VALUE;
            return -bytesBefore;
        }
        return (leaf.size == MAX_LEAF_CODES ? split(index) : 0) + leaf.sizeBytes() - bytesBefore;
    }

    private void insert(Leaf leaf, int place, long code) {
        if (leaf.size == leaf.codes.length) {
            keep(leaf, leaf, 0, Math.clamp(leaf.size * 3L / 2, 2, MAX_LEAF_CODES));
        }
        move(leaf, place, place + 1);
        leaf.codes[place] = code;
        Arrays.fill(leaf.counts, place * partCount, (place + 1) * partCount, 0);
    }

    /** Gives a leaf new arrays, with a range of the places of another or of its own. */
    private void keep(Leaf leaf, Leaf source, int from, int to) {
        leaf.codes = Arrays.copyOfRange(source.codes, from, to);
        leaf.counts = Arrays.copyOfRange(source.counts, from * partCount, to * partCount);
    }

    /** Moves the codes from a place on, to open or close a gap. */
    private void move(Leaf leaf, int from, int to) {
        System.arraycopy(leaf.codes, from, leaf.codes, to, leaf.size - from);
        System.arraycopy(leaf.counts, from * partCount, leaf.counts, to * partCount, (leaf.size - from) * partCount);
        leaf.size += to - from;
    }

    private void moveLeaves(int from, int to) {
        bounds = Longs.ensureCapacity(bounds, leafCount + 1, leafCount);
        leaves = leaves.length < bounds.length ? Arrays.copyOf(leaves, bounds.length) : leaves;
        System.arraycopy(bounds, from, bounds, to, leafCount - from);
        System.arraycopy(leaves, from, leaves, to, leafCount - from);
        leafCount += to - from;
    }

    /** Gives the size of the new leaf. */
    private long split(int index) {
        Leaf lower = leaves[index];
        var upper = new Leaf(partCount);
        upper.size = MAX_LEAF_CODES / 2;
        lower.size = MAX_LEAF_CODES / 2;
        keep(upper, lower, lower.size, MAX_LEAF_CODES);
        keep(lower, lower, 0, lower.size);
        for (int i = 0; i < upper.counts.length; i++) {
            upper.totals[i % partCount] += upper.counts[i];
            lower.totals[i % partCount] -= upper.counts[i];
        }
        moveLeaves(index + 1, index + 2);
        leaves[index + 1] = upper;
        bounds[index + 1] = upper.codes[0];
        return upper.sizeBytes();
    }

    long total(int subset) {
        return sum(totals, 0, subset);
    }

    /** The code that has a rank, from 1 up to the {@link #total}. */
    long codeAt(long rank, int subset) {
        long left = rank;
        int index = 0;
        for (; sum(leaves[index].totals, 0, subset) < left; index++) {
            left -= sum(leaves[index].totals, 0, subset);
        }
        Leaf leaf = leaves[index];
        int place = -1;
        while (left > 0) {
            left -= sum(leaf.counts, ++place * partCount, subset);
        }
        return leaf.codes[place];
    }

    /** Gives each code with its count in all the parts. */
    void forEach(ValueCounts.Entries entries) {
        for (int index = 0; index < leafCount; index++) {
            Leaf leaf = leaves[index];
            for (int place = 0; place < leaf.size; place++) {
                entries.add(leaf.codes[place], sum(leaf.counts, place * partCount, (1 << partCount) - 1));
            }
        }
    }
}
