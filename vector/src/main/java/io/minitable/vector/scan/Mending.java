package io.minitable.vector.scan;

import com.google.common.base.Preconditions;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;

/**
 * Computes anew the states that a removal has left in doubt, such as a maximum whose runners-up are all gone.
 *
 * <p>That mostly happens at an end of a moving window: to the first bucket of a series, or to the earliest time itself. So it
 * reads ever wider strips from the ends, and takes a state from a strip that proves it: one that has as many of the group's rows
 * as there are, or that has the group's earliest time and begins where the window does. The last strip has every row.
 */
final class Mending {
    /** The first strip is this share of the window, and each is {@link #GROWTH} times the last, up to the widest. */
    private static final int FIRST_SHARE = 1024;

    private static final int WIDEST_SHARE = 16;
    private static final int GROWTH = 4;

    private Mending() {}

    static void mend(Groups groups, Scan scan, ShardView view) {
        if (!groups.hasDoubts()) {
            return;
        }
        Fragment fragment = groups.layout().fragment();
        List<Slice> slices = Scan.notRuledOut(fragment, view.slices());
        Window window = Window.of(fragment.filter());
        Variable time = window.column();
        if (time != null) {
            var bounds = new LongSummaryStatistics();
            for (Slice slice : slices) {
                var times = (IntegerColumn) Source.stored(slice.block(), time);
                bounds.accept(Math.max(times.min(), window.times().first(0)));
                bounds.accept(Math.min(times.max(), window.times().last(0)));
            }
            for (int share = FIRST_SHARE; share >= WIDEST_SHARE; share /= GROWTH) {
                long width = bounds.getMax() / share - bounds.getMin() / share;
                read(
                        groups,
                        scan,
                        scan.within(slices, time, ValueSet.comparing("<=", bounds.getMin() + width)),
                        extremeOf(time, PartialAggregate.Function.MIN));
                read(
                        groups,
                        scan,
                        scan.within(slices, time, ValueSet.comparing(">=", bounds.getMax() - width)),
                        extremeOf(time, PartialAggregate.Function.MAX));
            }
        }
        read(groups, scan, slices, _ -> true);
        Preconditions.checkState(!groups.hasDoubts(), "a kept group has rows that a scan does not find");
    }

    private static Predicate<PartialAggregate> extremeOf(Variable time, PartialAggregate.Function function) {
        return aggregate ->
                aggregate.function() == function && aggregate.arguments().equals(List.of(time));
    }

    private static void read(
            Groups groups, Scan scan, List<Slice> strip, Predicate<PartialAggregate> isDecidedByAnyRow) {
        if (groups.hasDoubts()) {
            List<ValueSet> keys = groups.keysInDoubt();
            Groups found = scan.run(
                            groups.layout().fragment(),
                            strip,
                            (compiler, _) -> new Aggregator(compiler, groups.emptyTwin(), groups.layout(), 0)
                                    .only(groups.having(compiler, keys)),
                            Aggregator::merge)
                    .groups();
            groups.mend(found, isDecidedByAnyRow);
        }
    }
}
