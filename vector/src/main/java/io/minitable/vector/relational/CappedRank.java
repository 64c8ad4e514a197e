package io.minitable.vector.relational;

import io.minitable.sql.function.Comparisons;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** A rank, or a ceiling where it would be higher. Only the leaders of each partition are sorted for it, and only they can change. */
final class CappedRank extends ComputedColumn {
    private final Mask leaders;
    private final ColumnNode amongLeaders;
    private final long ceiling;

    private CappedRank(Mask leaders, ColumnNode amongLeaders, long ceiling) {
        super(leaders.flow, amongLeaders.type, List.of(leaders, amongLeaders));
        this.leaders = leaders;
        this.amongLeaders = amongLeaders;
        this.ceiling = ceiling;
    }

    static ColumnNode of(Rank rank, Partitions partitions, long ceiling) {
        Mask leaders = Leaders.of(partitions, rank, ceiling - 1);
        ColumnNode amongLeaders = WindowColumn.of(rank, partitions.within(leaders));
        return partitions.flow.shared(
                CappedRank.class, List.of(amongLeaders, ceiling), () -> new CappedRank(leaders, amongLeaders, ceiling));
    }

    /** If the condition compares a variable with a number, the least positive integer above that. The condition tells no higher ones apart. */
    static OptionalLong ceilingIn(Scalar condition) {
        return condition instanceof Call call
                        && Comparisons.isComparison(call.name())
                        && call.arguments().getFirst() instanceof Variable
                        && call.arguments().getLast() instanceof Constant(Number bound, var _)
                        && bound.doubleValue() < Integer.MAX_VALUE
                ? OptionalLong.of(Math.max(0, (long) bound.doubleValue()) + 1)
                : OptionalLong.empty();
    }

    @Override
    Changes outdated() {
        return changesOf(inputs);
    }

    @Override
    Column compute(int[] rows) {
        int[] leading = RowSets.list(RowSets.both(RowSets.of(rows), leaders.rows()));
        long[] theirRanks = amongLeaders.at(leading).values();
        long[] ranks = Heap.longs(rows.length);
        Arrays.fill(ranks, ceiling);
        for (int i = 0; i < leading.length; i++) {
            ranks[Arrays.binarySearch(rows, leading[i])] = Math.min(theirRanks[i], ceiling);
        }
        return Column.ofNumbers(type, rows.length, ranks, null);
    }
}
