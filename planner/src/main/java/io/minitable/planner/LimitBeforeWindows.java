package io.minitable.planner;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes a top list's rows or groups before its window functions are computed, so that servers send only those. A rank in the list's own order
 * depends on no later row, and a total of all the rows is read by itself.
 *
 * <pre>
 * Limit(Sort[x](Windowing[rank() OVER (ORDER BY x), count(*) OVER ()](rows)))
 *   →  Limit(Sort[x](Windowing[rank() OVER (ORDER BY x)](Limit(Sort[x](rows))) JOIN Aggregation[count(*)](rows)))
 * </pre>
 */
record LimitBeforeWindows(Reads reads) {
    static final Set<String> RANKS = Set.of("row_number", "rank", "dense_rank");

    /** A larger limit on groups is mostly a guard that cuts nothing, and is not worth a scan for their total. */
    private static final int MAX_GROUPS = 200;

    Relation apply(Relation operator) {
        return operator instanceof Limit limit
                        && limit.input() instanceof Sort sort
                        && limit.count() <= Integer.MAX_VALUE - limit.offset()
                ? new Limit(
                        new Sort(cut(sort.input(), sort.keys(), limit.count() + limit.offset()), sort.keys()),
                        limit.count(),
                        limit.offset())
                : operator;
    }

    /** A relation with the same first rows. */
    private Relation cut(Relation relation, List<SortKey> order, long count) {
        if (!Stream.concat(relation.scalars().stream(), order.stream().map(SortKey::value))
                .allMatch(Trees::isMovable)) {
            return relation;
        }
        return switch (relation) {
            case Project project -> {
                Map<Variable, Scalar> definitions = Trees.definitions(project.bindings());
                yield new Project(
                        cut(project.input(), SortKey.mapAll(order, key -> Trees.substitute(key, definitions)), count),
                        project.bindings());
            }
            case Windowing windowing -> cutBelow(windowing, order, count);
            default -> relation;
        };
    }

    private Relation cutBelow(Windowing windowing, List<SortKey> written, long count) {
        Map<Variable, Scalar> windows = Trees.definitions(windowing.windows());
        List<SortKey> order = written.stream()
                .flatMap(key -> windows.get(key.value()) instanceof Window rank && isRank(rank) && !key.descending()
                        ? rank.order().stream()
                        : Stream.of(key))
                .toList();
        List<Binding> ranks = new ArrayList<>();
        List<Binding> totals = new ArrayList<>();
        for (Binding binding : windowing.windows()) {
            var window = (Window) binding.value();
            if (isRank(window) && Collections.indexOfSubList(order, window.order()) == 0) {
                ranks.add(binding);
            } else if (window.equals(new Window(window.function(), List.of(), List.of(), null))
                    && SplitAggregates.isPlain(window.function())) {
                totals.add(new Binding(binding.variable(), window.function()));
            } else {
                return windowing;
            }
        }
        Relation rows = windowing.input();
        var sorted = new Sort(rows, order);
        boolean isOfRows = Pipeline.of(rows)
                .filter(pipeline -> !reads.hasFewRows(pipeline)
                        && pipeline.isRepeatable(List.of())
                        && pipeline.canInline(sorted.scalars()))
                .isPresent();
        boolean isOfGroups =
                count <= MAX_GROUPS && areGroups(rows) && rows.columns().containsAll(Trees.variables(sorted.scalars()));
        if (order.isEmpty() || !(isOfRows || isOfGroups)) {
            return windowing;
        }
        Relation first = new Limit(sorted, count, 0);
        Relation ranked = ranks.isEmpty() ? first : new Windowing(first, ranks);
        List<Binding> columns = Binding.passThrough(windowing.columns());
        if (totals.isEmpty()) {
            return new Project(ranked, columns);
        }
        Optional<Relation> total = isOfRows
                ? Optional.of(new Aggregation(rows, List.of(), List.of(), totals))
                : new GrandTotals(reads.variables()).of(rows, totals);
        return total.<Relation>map(row -> new Project(new Join(JoinKind.INNER, ranked, row, Constant.TRUE), columns))
                .orElse(windowing);
    }

    /** Whether they are the groups of a large table, whose leaders rounds may find. */
    private boolean areGroups(Relation rows) {
        return rows instanceof Project project
                ? areGroups(project.input())
                : rows instanceof Aggregation groups
                        && Pipeline.withSteps(groups.input())
                                .filter(pipeline -> reads.canSummarize(pipeline, groups.keys()))
                                .isPresent();
    }

    private static boolean isRank(Window window) {
        return RANKS.contains(window.function().name())
                && window.partition().isEmpty()
                && !window.order().isEmpty();
    }
}
