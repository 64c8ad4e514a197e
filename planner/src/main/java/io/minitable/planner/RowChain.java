package io.minitable.planner;

import io.minitable.estimate.Variant;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The filters and windows between the rows of one sample and an operator, with every projection among them written out. It begins at the
 * first operator that looks at other rows than its own, by a window or by an aggregate or a first row in a correlated subquery or a lateral join.
 *
 * @param steps from the rows up. Each is a filter, a windowing or a lateral join without a condition, whose first input means nothing
 * @param outputs the definitions of the columns that the operator reads
 */
record RowChain(Relation rows, List<Relation> steps, Map<Variable, Scalar> outputs) {
    private static final int MAX_EXPRESSION_SIZE = 2_000;

    static Optional<RowChain> below(Relation operator, Predicate<Scan> isSampled) {
        List<Relation> chain = new ArrayList<>(List.of(operator));
        Relation rows = operator.inputs().getFirst();
        while (rows instanceof Filter
                || rows instanceof Project
                || rows instanceof Windowing
                || isLateralLookup(rows)) {
            chain.add(rows);
            rows = rows.inputs().getFirst();
        }
        while (!chain.isEmpty() && !looksAtOtherRows(chain.getLast())) {
            rows = chain.removeLast();
        }
        if (chain.isEmpty()
                || AggregateBeforeJoin.listedSamples(rows, isSampled) != 1
                || !isRepeatable(rows)
                || !Trees.outerVariables(operator).isEmpty()
                || Trees.containsScalar(operator, Scalars::isVolatile)) {
            return Optional.empty();
        }
        List<Relation> steps = new ArrayList<>();
        Map<Variable, Scalar> definitions = new HashMap<>();
        Substitution inlining = Substitution.of(definitions);
        for (Relation step : chain.subList(1, chain.size()).reversed()) {
            UnaryOperator<Scalar> inliner = scalar -> Variant.withoutSuspects(inlining.apply(scalar));
            if (step instanceof Join join) {
                steps.add(new Join(join.kind(), join.left(), inlining.apply(join.right()), Constant.TRUE));
            }
            Relation inlined = (step instanceof Join join ? new Filter(join, join.condition()) : step)
                    .map(input -> input, inliner);
            if (inlined.scalars().stream().anyMatch(scalar -> Trees.size(scalar) > MAX_EXPRESSION_SIZE)) {
                return Optional.empty();
            } else if (inlined instanceof Project project) {
                definitions.putAll(Trees.definitions(project.bindings()));
            } else {
                steps.add(inlined);
            }
        }
        return Optional.of(new RowChain(rows, steps, definitions));
    }

    /** Whether it has the same rows each time it is read at one watermark. A limit or a window may break ties either way. */
    static boolean isRepeatable(Relation rows) {
        return !Trees.contains(rows, operator -> operator instanceof Limit || operator instanceof Windowing)
                && !Trees.containsScalar(rows, Scalars::isVolatile);
    }

    private static boolean looksAtOtherRows(Relation operator) {
        return operator instanceof Windowing
                || operator instanceof Join
                || Trees.hasScalar(operator, RowChain::readsOtherRows);
    }

    private static boolean isLateralLookup(Relation operator) {
        return operator instanceof Join join
                && (join.kind() == JoinKind.INNER
                        || (join.kind() == JoinKind.LEFT && join.condition().equals(Constant.TRUE)))
                && foldsForEachRow(join.right(), true);
    }

    /** Whether it is a subquery that no plain join can stand for. One that only tests for a row can do without its limit. */
    static boolean readsOtherRows(Scalar part) {
        return part instanceof Subquery subquery
                && foldsForEachRow(subquery.relation(), subquery.kind() == SubqueryKind.SCALAR);
    }

    private static boolean foldsForEachRow(Relation subquery, boolean needsLimits) {
        return !Trees.outerVariables(subquery).isEmpty()
                && !Trees.scans(subquery).isEmpty()
                && Trees.contains(
                        subquery,
                        inner -> (inner instanceof Aggregation || (needsLimits && inner instanceof Limit))
                                && !Trees.outerVariables(inner).isEmpty());
    }

    /** An expression of the operator above, in the terms of the steps. */
    Scalar inline(Scalar scalar) {
        return SplitAggregates.isGrouping(scalar)
                ? scalar
                : Variant.withoutSuspects(Substitution.of(outputs).apply(scalar));
    }

    /** Whether it is computed from one row's own columns, and from some of them. */
    boolean isOfRow(Scalar scalar) {
        Set<Variable> used = Trees.variables(scalar);
        return !used.isEmpty()
                && rows.columns().containsAll(used)
                && Trees.isMovable(scalar)
                && !(scalar instanceof Aggregate)
                && !(scalar instanceof Window)
                && !Scalars.contains(
                        scalar,
                        part -> part instanceof Call call && call.function().needsGateway());
    }
}
