package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the figures that no formula has an interval for, whatever the query's shape. Under {@code best} they take one from halves of the sample.
 *
 * <p>Halves show only the noise of rows that were sampled. So they never replace what allows for the others: the tail of a stored
 * column, the bounds of a distinct count, or the refusal to aggregate groups of which some may be absent.
 */
public final class MissingIntervals {
    private static final String MARKER = "minitable_no formula";

    private final Set<Scalar> amounts = new HashSet<>();
    private final Set<Scalar> untracked = new HashSet<>();

    /**
     * Positions among the answer's columns.
     *
     * @param open those that are computed from a bound which no formula gives
     * @param measured the figures that halves can measure, in the order of the {@link Probe.Test#SPREAD} probe's statistics
     */
    public record Columns(Set<Integer> open, List<Integer> measured) {
        static final Columns NONE = new Columns(Set.of(), List.of());
    }

    /** Stands for such a bound while the query is rewritten, and is then NULL. */
    static Scalar bound(SqlType type) {
        return new Call(MARKER, List.of(), type);
    }

    static Relation opened(Relation query) {
        return Trees.replaceIfAny(query, part -> Logic.isCall(part, MARKER) ? new Constant(null, part.type()) : part);
    }

    /** Notes an aggregate of sampled rows that one unsampled row could dominate. */
    void noteAmounts(Aggregate estimate) {
        amounts.add(estimate);
    }

    /** The bound of such an aggregate, if no stored column shows its outliers. */
    Scalar untrackedBound(Aggregate bound) {
        untracked.add(bound.withSide(Scalar.Side.ESTIMATE));
        return bound(bound.type());
    }

    /** Among these estimated columns of the rows. */
    Columns among(List<Integer> estimated, Relation rows) {
        if (!Trees.containsScalar(rows, part -> Logic.isCall(part, MARKER))) {
            return Columns.NONE;
        }
        var dependencies = new Dependencies(rows);
        Set<Integer> open = new HashSet<>();
        List<Integer> measured = new ArrayList<>();
        for (int position = 0; position < rows.columns().size(); position++) {
            Variable column = rows.columns().get(position);
            Set<Scalar> parts = dependencies.of(List.of(column), _ -> false);
            if (parts.stream().anyMatch(part -> Logic.isCall(part, MARKER))) {
                open.add(position);
            } else if (estimated.contains(position)
                    && Numbers.isNumber(column.type())
                    && parts.stream().noneMatch(this::isBeyondHalves)) {
                measured.add(position);
            }
        }
        return open.isEmpty() || measured.isEmpty() ? Columns.NONE : new Columns(open, measured);
    }

    private boolean isBeyondHalves(Scalar part) {
        return Formula.is(part) || Variant.isBound(part) || (amounts.contains(part) && !untracked.contains(part));
    }

    /** The rows, with the probe that finds each of them in the halves by its labels. Two hashes of those tell 268 million rows apart. */
    static Relation probed(Relation rows, Columns columns, Lineage groups, Scaling scaling) {
        if (columns.measured.isEmpty()) {
            return rows;
        }
        Scalar one = Scalars.integer(1);
        Labelled labelled = Labelled.of(rows, groups, scaling);
        List<Scalar> keys = List.copyOf(labelled.labels());
        Probe probe = new Probe(
                Probe.Test.SPREAD,
                labelled.rows(),
                Buckets.within(Buckets.of(keys), Trees.append(keys, one), one),
                List.of(one),
                columns.measured.stream().<Scalar>map(rows.columns()::get).toList());
        return Carried.dropped(probe.attached(), rows);
    }
}
