package io.minitable.vector.standing;

import com.google.common.primitives.Ints;
import io.minitable.sql.fragment.ValueCounts;
import java.util.function.LongConsumer;

/**
 * For each scope and each subset of the hash parts, how many values it has, and how many of them once, twice and so on. A change of a
 * value's count moves it from one of those figures to another, so none is ever counted anew.
 */
final class DistinctCounts implements CountedValues {
    private final PairTable table;

    /** For each subset, a bit for each part that it has. */
    private final int[] subsets;

    private final int mostTimes;
    private final long[] counts;

    /** By scope, subset and times. The place of 0 times has all the values. */
    private int[] figures = {};

    DistinctCounts(boolean isWide, int partCount, int[] subsets, int mostTimes) {
        this.table = new PairTable(isWide, partCount);
        this.subsets = subsets;
        this.mostTimes = mostTimes;
        this.counts = new long[partCount];
    }

    @Override
    public void makeRoom(int scopeCount) {
        long needed = (long) scopeCount * subsets.length * (mostTimes + 1);
        if (needed > PairTable.MAX_SCOPES) {
            throw ValueCounts.tooLarge();
        }
        figures = Ints.ensureCapacity(figures, (int) needed, figures.length / 4);
    }

    @Override
    public void expect(long count, LongConsumer room) {
        table.makeRoom(count, room);
    }

    @Override
    public void add(Pairs pairs, LongConsumer room) {
        table.findAll(pairs, room, (i, slot) -> {
            int part = pairs.parts()[i];
            long more = pairs.counts()[i];
            table.add(slot, part, more, counts);
            for (int subset = 0; subset < subsets.length; subset++) {
                if ((subsets[subset] >> part & 1) != 0) {
                    long before = RankedCounts.sum(counts, subsets[subset]);
                    int at = placeOf(pairs.scopes()[i], subset);
                    note(at, before, -1);
                    note(at, before + more, 1);
                }
            }
        });
    }

    private int placeOf(int scope, int subset) {
        return (scope * subsets.length + subset) * (mostTimes + 1);
    }

    private void note(int at, long times, int sign) {
        if (times > 0) {
            figures[at] += sign;
            if (times <= mostTimes) {
                figures[at + (int) times] += sign;
            }
        }
    }

    /** How many values occur so many times, or at all if that is 0. */
    long valuesSeen(int scope, int subset, int times) {
        return figures[placeOf(scope, subset) + times];
    }

    @Override
    public long sizeBytes() {
        return table.sizeBytes() + (long) Integer.BYTES * figures.length;
    }
}
