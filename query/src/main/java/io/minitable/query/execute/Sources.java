package io.minitable.query.execute;

import io.minitable.sql.lower.OrderedRounds;
import io.minitable.sql.lower.UnionGroups;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds what may have no end. A <em>plain</em> source is a long series or a recursion that uses no outer row. Any other
 * recursion is a source too, as is a {@code UNION ALL} that has one.
 */
final class Sources {
    /** A shorter series is sorted sooner than tried. */
    private static final double LONG_SERIES_ROWS = 100_000;

    private Sources() {}

    /** The operators through which a source's rows come up, from the top down. */
    record Path(List<Relation> steps, Relation source) {
        /** Whether the engine may have to see every row before it can give the first in their order. */
        boolean waitsForTheLastRow() {
            return steps.stream().anyMatch(Sources::sorts)
                    || OrderedRounds.areAt(source)
                    || (isUnionAll(source)
                            && source.inputs().stream()
                                    .flatMap(branch -> below(branch).stream())
                                    .anyMatch(Path::waitsForTheLastRow));
        }
    }

    static Optional<Path> below(Relation top) {
        List<Relation> steps = new ArrayList<>();
        Relation rows = top;
        for (; !isAt(rows); rows = rows.inputs().getFirst()) {
            if (!passesRowsOn(rows)) {
                return Optional.empty();
            }
            steps.add(rows);
        }
        return Optional.of(new Path(steps, rows));
    }

    static boolean isAt(Relation rows) {
        return isPlain(rows)
                || rows instanceof Recursion
                || (isUnionAll(rows)
                        && rows.inputs().stream()
                                .anyMatch(branch -> below(branch).isPresent()));
    }

    static boolean isUnionAll(Relation rows) {
        return rows instanceof SetOperation union && union.all() && union.operator() == SetOperator.UNION;
    }

    static boolean isPlain(Relation rows) {
        return switch (rows) {
            case Recursion _ -> Trees.outerVariables(rows).isEmpty();
            case Unnest unnest ->
                unnest.input().equals(Values.ONE_ROW)
                        && unnest.arrays().size() == 1
                        && unnest.scalars().getFirst() instanceof Scalar.Call call
                        && call.name().equals("generate_series")
                        && call.arguments().get(0) instanceof Constant(Number start, var _)
                        && call.arguments().get(1) instanceof Constant(Number stop, var _)
                        && call.arguments().getLast() instanceof Constant(Number step, var _)
                        && (stop.doubleValue() - start.doubleValue()) / step.doubleValue() > LONG_SERIES_ROWS;
            default -> false;
        };
    }

    /** Whether its first rows depend on no later ones of its first input. */
    static boolean passesRowsOn(Relation operator) {
        return switch (operator) {
            case Project _, Filter _, Unnest _ -> true;
            case Relation.Aggregation _ -> UnionGroups.areAt(operator);
            case Limit offset -> offset.count() == Long.MAX_VALUE;
            case Join join -> !join.kind().keepsRight() && !Trees.contains(join.right(), Sources::isPlain);
            case Windowing _ ->
                operator.scalars().stream().allMatch(call -> call instanceof Window window && looksOnlyBack(window));
            default -> false;
        };
    }

    private static boolean looksOnlyBack(Window window) {
        List<Scalar> arguments = window.function().arguments();
        Frame<Scalar> frame = window.frame();
        return window.partition().isEmpty()
                && window.order().isEmpty()
                && switch (window.function().name()) {
                    case "row_number" -> true;
                    case "lag" ->
                        arguments.size() == 1
                                || (arguments.get(1) instanceof Constant(Number rows, var _) && rows.longValue() >= 0);
                    case "count", "sum", "avg", "min", "max" ->
                        frame != null
                                && frame.unit() == Frame.Unit.ROWS
                                && frame.end().position() == Frame.Position.CURRENT_ROW;
                    default -> false;
                };
    }

    private static boolean sorts(Relation step) {
        return step instanceof Windowing
                || UnionGroups.areAt(step)
                || Trees.hasScalar(step, Subquery.class::isInstance)
                || (step instanceof Join join
                        && (!Trees.outerVariables(join.right()).isEmpty()
                                || Trees.contains(join, Relation.Sort.class::isInstance)));
    }
}
