package io.minitable.vector.scan;

import com.google.common.collect.Iterables;
import io.minitable.protocol.Baseline;
import io.minitable.protocol.Subscription;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.block.Slice;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How the groups of a fragment differ between a baseline and a view. It is computed from the retained rows alone, so any replica can
 * give it, for any of its keys.
 *
 * <p>The rows that only the baseline has are taken out of empty groups, with the baseline's parameters. Those that only the view has are
 * put in, with the new ones. Crossing rows go both ways. So no row meets the parameters of a version that does not have it.
 */
final class Difference {
    private final Scan scan;
    private final WideCodes wideCodes;
    private final Move move;
    private final GroupLayout before;
    private final GroupLayout after;
    private boolean hasRows;

    /** Of a baseline that is {@linkplain #isWithinReach within reach}. It throws {@link Rescan} if only a scan will do. */
    Difference(Scan scan, Baseline baseline, Shape to, ShardView view, WideCodes wideCodes) {
        Shape from = baseline.hasQuery() ? Shape.of(Fragments.decode(baseline.getQuery())) : to;
        if (!to.fragment().aggregated() || !from.form().equals(to.form())) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
        long at = baseline.getWatermark();
        this.scan = scan;
        this.wideCodes = wideCodes;
        this.move = Move.between(scan, from, to, view, view.changesSince(at), () -> view.unchangedSince(at));
        this.before = new GroupLayout(move.from());
        this.after = move.layoutAfter(before);
        List<PartialAggregate> aggregates = move.to().aggregates();
        if (IntStream.range(0, aggregates.size())
                .anyMatch(i -> aggregates.get(i).isState() && shiftOf(i).signum() != 0)) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
    }

    static boolean isWithinReach(Subscription subscription, ShardView view) {
        return subscription.hasBaseline()
                && view.hasHistoryOf(subscription.getBaseline().getWatermark());
    }

    /** Whether the totals change even in groups whose rows do not. */
    boolean shifts() {
        return move.shifts();
    }

    /** For each total, what every row of the baseline adds to it before the signed groups are added. All must be counts and sums. */
    List<Long> shiftsOfTotals() {
        List<PartialAggregate> totals = move.to().totals();
        try {
            return IntStream.range(0, shifts() ? totals.size() : 0)
                    .mapToObj(i -> totals.get(i).function() == PartialAggregate.Function.SUM
                                    && shiftOf(i).signum() != 0
                            ? Groups.numberOf(
                                    shiftOf(i), 1, totals.get(i).arguments().getFirst())
                            : 0)
                    .toList();
        } catch (ArithmeticException overflow) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
    }

    private BigDecimal shiftOf(int aggregate) {
        return Iterables.getFirst(move.drift().shifts().get(aggregate), BigDecimal.ZERO);
    }

    /** The groups that have changed, with the change of each count, sum and counted value. */
    Groups signed() {
        var groups = new Groups(before, StringPool.forResultsOf(move.to()), wideCodes);
        take(groups, before, move.changes().removed(), true);
        // The receiver shifts the rows that it then loses, too.
        groups.shift(move.drift().shifts(), 1);
        take(groups, after, move.changes().added(), false);
        return groups;
    }

    /** The same groups, with keys that can be looked up in some kept ones. Only their counted values mean anything. */
    Groups touchedIn(Groups kept) {
        List<StringPool> pools = new ArrayList<>(StringPool.forResultsOf(move.to()));
        IntStream.range(0, move.to().outputs().size()).forEach(key -> pools.set(key, kept.pool(key)));
        var groups = new Groups(before, pools, wideCodes);
        take(groups, before, move.changes().removed(), true);
        take(groups, after, move.changes().added(), false);
        return groups;
    }

    /** Whether any row has gone into the groups. Without keys there is a group even if none has. */
    boolean hasRows() {
        return hasRows;
    }

    private void take(Groups groups, GroupLayout layout, List<Slice> written, boolean isRemoval) {
        if (written.isEmpty() && move.crossing().isEmpty()) {
            return;
        }
        var compiler = new Compiler();
        var sink = new Aggregator(compiler, groups, layout, 0);
        if (isRemoval) {
            sink.setRemoving();
        }
        Scan.Worker<Aggregator> worker = scan.worker(
                compiler, layout.fragment().filter(), layout.fragment().steps(), sink);
        worker.chargeOnlyGrowth();
        for (Slice slice : Iterables.concat(written, move.crossing())) {
            worker.run(slice, Condition.ALWAYS);
        }
        if (groups.metNegativeZero()) {
            throw new Rescan(Rescan.Reason.WORN);
        }
        hasRows |= sink.rowCount() > 0;
    }
}
