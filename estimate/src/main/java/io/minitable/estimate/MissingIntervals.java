package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds the figures that no formula has an interval for, whatever the query's shape. Under {@code best} they take one from halves of the sample.
 * {@link AllowedBounds} says which of them may.
 */
public final class MissingIntervals {
    private static final String MARKER = "minitable_no formula";

    private MissingIntervals() {}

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

    static boolean isMarker(Scalar value) {
        return Logic.isCall(value, MARKER);
    }

    static Relation opened(Relation query) {
        return Trees.replaceIfAny(query, part -> isMarker(part) ? new Constant(null, part.type()) : part);
    }

    /** Among the columns of the rewritten rows. The test says whether halves may measure the one at a position. */
    static Columns among(Relation rows, IntPredicate isMeasurable) {
        if (!Trees.containsScalar(rows, MissingIntervals::isMarker)) {
            return Columns.NONE;
        }
        var dependencies = new Dependencies(rows);
        Set<Integer> open = new HashSet<>();
        List<Integer> measured = new ArrayList<>();
        for (int position = 0; position < rows.columns().size(); position++) {
            Variable column = rows.columns().get(position);
            Set<Scalar> parts = dependencies.of(List.of(column), _ -> false);
            if (parts.stream().anyMatch(MissingIntervals::isMarker)) {
                open.add(position);
            } else if (Numbers.isNumber(column.type()) && isMeasurable.test(position)) {
                measured.add(position);
            }
        }
        return open.isEmpty() || measured.isEmpty() ? Columns.NONE : new Columns(open, measured);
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
