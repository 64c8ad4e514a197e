package io.minitable.estimate;

import com.google.common.collect.Maps;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Allows for the groups that an answer lacks because the sample lacks their largest rows: those with no sampled row, and those that a top list
 * or a threshold drops for an estimate that is far too low. They have no row to be judged in. So under the automatic rate, the bound of
 * each group that is listed reaches as far as theirs would.
 */
final class UnlistedGroups {
    private static final String MARKER = "minitable_in any group";

    /** A group that lacks less than this share of its figure can lose its place only to one that is nearly as large. */
    private static final double UNDERRATED = 0.1;

    /** The mean of fewer sampled rows is far off whatever the tail has. */
    private static final int ROWS_OF_A_MEAN = 30;

    private static final String OF_RIVALS = "widest margin";

    private UnlistedGroups() {}

    /** The widest of the margins of all the rows. Unlike a maximum of estimates, it needs no checks. */
    static Window ofRivals(Variable margin) {
        return new Window(Aggregates.call(OF_RIVALS, null, SqlType.DOUBLE, margin), List.of(), List.of(), null);
    }

    static boolean areOfRivals(Windowing margins) {
        return margins.windows().stream()
                .anyMatch(margin -> Aggregates.functionOf(margin.value()).name().equals(OF_RIVALS));
    }

    /** The rewritten input of such windows, with their columns. */
    static Lineage withRivals(Windowing margins, Lineage input) {
        List<Binding> widest = Binding.mapAll(
                margins.windows(),
                margin -> overAll(Aggregates.functionOf(margin).arguments().getFirst()));
        return input.with(new Windowing(input.relation(), widest))
                .withMeanings(Maps.toMap(Binding.variables(widest), _ -> Meaning.STATISTIC))
                .withSupportLast();
    }

    private static Window overAll(Scalar value) {
        return new Window(Scalars.aggregate("max", value), List.of(), List.of(), null);
    }

    /** What a group's sum lacks, if that is enough to have cost it its place. Both are in terms of the source. */
    static Scalar lackOfSum(Scalar excess, Scalar magnitudes) {
        return Numbers.choice(
                Reals.compare(excess, ">", Reals.times(Numbers.real(UNDERRATED), magnitudes)), excess, Reals.ZERO);
    }

    /** The same for its mean. */
    static Scalar lackOfMean(Scalar lackOfSum, Scalar sampledRows, Scalar fraction) {
        return Numbers.choice(
                Reals.compare(sampledRows, ">=", ROWS_OF_A_MEAN),
                Reals.over(Reals.times(lackOfSum, fraction), sampledRows),
                Reals.ZERO);
    }

    /** Whether a group with no sampled value has one in the tail that is over twice as large as any other group's. */
    static Scalar areOutdone(Scalar isBlank, Scalar largestInTail, Scalar largestSampled) {
        Scalar ofAbsent = greatest(Numbers.choice(isBlank, largestInTail, Reals.ZERO));
        Scalar ofOthers =
                greatest(Numbers.choice(isBlank, Reals.ZERO, Reals.call("greatest", largestInTail, largestSampled)));
        return Reals.compare(ofAbsent, ">", Reals.plus(ofOthers, ofOthers));
    }

    /** Stands for the greatest value over all the groups of the sample and of the tail. In one that only the tail has, the sample's aggregates are NULL. */
    static Scalar greatest(Scalar ofGroup) {
        return new Call(MARKER, List.of(ofGroup), SqlType.DOUBLE);
    }

    static boolean isMarker(Scalar value) {
        return Logic.isCall(value, MARKER);
    }

    /** The markers in the projection, each with a column that is to hold its value. */
    static Map<Scalar, Variable> columnsFor(Project bounds, Variables variables) {
        Map<Scalar, Variable> columns = new LinkedHashMap<>();
        for (Scalar bound : bounds.scalars()) {
            Scalar _ = Trees.replace(
                    bound,
                    part -> isMarker(part)
                            ? columns.computeIfAbsent(part, _ -> variables.create("unlisted", SqlType.DOUBLE))
                            : part);
        }
        return columns;
    }

    /** A left join of the sample's groups to the tail's, with the columns of the markers that use that tail. {@code sampledRows} is never NULL on the left. */
    static Relation joined(Join join, Variable sampledRows, Map<Scalar, Variable> markers) {
        List<Binding> windows = new ArrayList<>();
        markers.forEach((marker, column) -> {
            if (!Collections.disjoint(Trees.variables(marker), join.right().columns())) {
                windows.add(new Binding(column, overAll(marker.children().getFirst())));
            }
        });
        if (windows.isEmpty()) {
            return join;
        } else if (!Trees.outerVariables(join).isEmpty()) {
            // A correlated subquery cannot have a full join.
            List<Binding> columns = new ArrayList<>(Binding.passThrough(join.columns()));
            columns.addAll(Binding.mapAll(windows, _ -> Numbers.real(Double.POSITIVE_INFINITY)));
            return new Project(join, columns);
        }
        return new Filter(
                new Windowing(new Join(JoinKind.FULL, join.left(), join.right(), join.condition()), windows),
                Scalars.call("not", Scalars.call("is null", sampledRows)));
    }
}
