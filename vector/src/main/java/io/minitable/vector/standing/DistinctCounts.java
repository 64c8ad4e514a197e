package io.minitable.vector.standing;

import com.google.common.primitives.Ints;
import io.minitable.sql.fragment.ValueCounts;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * For each scope and each subset of the hash parts, how many values it has, and how many of them once, twice and so on. A change of a
 * value's count moves it from one of those figures to another, so none is ever counted anew.
 */
final class DistinctCounts implements CountedValues {
    private final PairTable table;

    /** By scope, for those that have such values. It stays empty if the codes are wide, or the counts in parts. */
    private final Map<Integer, DenseValues> dense = new HashMap<>();

    private final BitSet denseScopes = new BitSet();
    private final boolean mayBeDense;

    /** The pairs that have been announced and have not come yet. The table makes room for them once it gets most of a page. */
    private long expected;

    /** For each subset, a bit for each part that it has. */
    private final int[] subsets;

    private final int mostTimes;
    private final long[] counts;

    /** By scope, subset and times. The place of 0 times has all the values. */
    private int[] figures = {};

    DistinctCounts(boolean isWide, int partCount, int[] subsets, int mostTimes) {
        this.table = new PairTable(isWide, partCount);
        this.subsets = subsets;
        this.mayBeDense = !isWide && partCount == 1;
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
    public void expect(long count) {
        expected = count;
    }

    @Override
    public void add(Pairs all, LongConsumer room) {
        Pairs pairs = mayBeDense ? withoutDense(all) : all;
        if (2 * pairs.scopes().length > all.scopes().length) {
            table.makeRoom(expected, room);
        }
        expected = Math.max(0, expected - all.scopes().length);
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

    /** Counts the dense values, and gives the others. A scope can become dense only while it has no values. */
    private Pairs withoutDense(Pairs pairs) {
        int[] scopes = pairs.scopes();
        var rest = new Pairs(
                new int[scopes.length], pairs.parts(), new long[scopes.length], new long[scopes.length], null);
        var hashedScopes = new BitSet();
        int left = 0;
        DenseValues values = null;
        for (int i = 0; i < scopes.length; i++) {
            int at = placeOf(scopes[i], 0);
            if (i == 0 || scopes[i] != scopes[i - 1]) {
                if (figures[at] == 0 && !hashedScopes.get(scopes[i]) && DenseValues.startAt(pairs, i)) {
                    dense.putIfAbsent(scopes[i], new DenseValues());
                    denseScopes.set(scopes[i]);
                }
                values = denseScopes.get(scopes[i]) ? dense.get(scopes[i]) : null;
            }
            long before = values == null ? -1 : values.add(pairs.codes()[i], pairs.counts()[i]);
            if (before >= 0) {
                note(at, before, -1);
                note(at, before + pairs.counts()[i], 1);
            } else {
                hashedScopes.set(scopes[i]);
                rest.scopes()[left] = scopes[i];
                rest.counts()[left] = pairs.counts()[i];
                rest.codes()[left++] = pairs.codes()[i];
            }
        }
        return new Pairs(Arrays.copyOf(rest.scopes(), left), rest.parts(), rest.counts(), rest.codes(), null);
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
        return dense.values().stream().mapToLong(DenseValues::sizeBytes).sum()
                + table.sizeBytes()
                + (long) Integer.BYTES * figures.length;
    }
}
