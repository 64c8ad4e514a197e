package io.minitable.estimate;

import io.minitable.estimate.ValueKind.Bound;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The rule that in a {@linkplain GaugedQuery gauged} query a part never passes for the whole. Nobody chose the sample, and tools hide
 * notices, so what is no estimate is exact or refused.
 *
 * <p>A list of sampled rows or values is refused, unless any {@code n} of them are asked for. A minimum or a maximum stands only if it is
 * the limit of its column in the source, as {@code max(status)} mostly is.
 */
public final class PartialAnswers {
    private static final Set<Caveat> OF_LISTS = EnumSet.of(Caveat.LIST, Caveat.TOP_ROWS, Caveat.POSITIONS);

    private PartialAnswers() {}

    /**
     * The {@code n} of a query to which any so many of its rows are a right answer, such as {@code SELECT … WHERE … LIMIT n}. It is 0 for
     * one that asks for none, as tools do to learn its columns.
     */
    public static OptionalLong anyRowsWanted(Relation query) {
        if (asksForNoRows(query)) {
            return OptionalLong.of(0);
        }
        return switch (query) {
            case Project project
            when Trees.scans(project).equals(Trees.scans(project.input())) -> anyRowsWanted(project.input());
            case Limit(Relation rows, long count, long offset)
            when offset == 0 && areSourcesRows(rows) -> OptionalLong.of(count);
            default -> OptionalLong.empty();
        };
    }

    private static boolean asksForNoRows(Relation rows) {
        return switch (rows) {
            case Limit limit when limit.count() == 0 -> true;
            case Filter filter
            when Scalars.conjuncts(filter.condition()).stream().anyMatch(Conditions::neverHolds) -> true;
            case Aggregation groups ->
                !groups.keys().isEmpty() && groups.groupingSets().isEmpty() && asksForNoRows(groups.input());
            case Join join
            when join.kind() == JoinKind.INNER -> join.inputs().stream().anyMatch(PartialAnswers::asksForNoRows);
            default -> rows.inputs().size() == 1 && asksForNoRows(rows.inputs().getFirst());
        };
    }

    /** Whether each row that a sample gives is one of the source's. Joins of which that is not true are refused anyway. */
    private static boolean areSourcesRows(Relation rows) {
        if (rows instanceof Aggregation distinct && distinct.aggregates().isEmpty()) {
            return areSourcesRows(distinct.input());
        } else if (rows instanceof Project project && Trees.scans(project).equals(Trees.scans(project.input()))) {
            return areSourcesRows(project.input());
        }
        return !Trees.contains(rows, operator -> switch (operator) {
            case Project _, Filter _, Scan _, Join _, Relation.Unnest _, Relation.Values _ -> false;
            default -> true;
        });
    }

    /** Refuses a query that lists sampled rows or values. Where it may list values, they count as groups, as those of a breakdown do. */
    static void checkLists(Relation query, Lineage result, Scaling scaling, boolean mayListValues) {
        boolean isList = result.shape().isRows()
                || (result.shape() != Shape.COMPLETE
                        && passesRows(
                                query, scaling, mayListValues && result.shape().isGroups()));
        if (scaling.isJudged()
                && !asksForNoRows(query)
                && ((isList && anyRowsWanted(query).isEmpty()) || !Collections.disjoint(scaling.caveats(), OF_LISTS))) {
            throw Refusal.PARTIAL_LIST.error();
        }
    }

    /** Whether sampled rows come out without having been aggregated. */
    private static boolean passesRows(Relation rows, Scaling scaling, boolean mayListValues) {
        return switch (rows) {
            case Scan scan -> scaling.inquiry().isSampled(scan);
            case Aggregation groups when mayListValues || !groups.aggregates().isEmpty() -> false;
            default -> rows.inputs().stream().anyMatch(input -> passesRows(input, scaling, mayListValues));
        };
    }

    /** The value of an extreme, which has the query refused unless no row of the source can pass it. */
    static Scalar checkedExtreme(Variable extreme, Scalar value, Scaling scaling) {
        if (!scaling.isJudged() || !(scaling.kinds().of(extreme).kind() instanceof Bound bound)) {
            return value;
        }
        Scalar endsMeet =
                Logic.test("=", bound.ends().apply(Side.LOW), bound.ends().apply(Side.HIGH));
        return scaling.provided(Trees.substitute(endsMeet, Map.of(extreme, value)), value, Refusal.PARTIAL_EXTREME);
    }
}
