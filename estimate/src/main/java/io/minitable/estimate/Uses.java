package io.minitable.estimate;

import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what a query does more with than to show it. */
final class Uses {
    private Uses() {}

    /** The aggregates that may decide which groups the answer has. */
    static Set<Scalar> decidingAggregates(Relation query) {
        Set<Variable> used = columnsIn(query, Optional.empty(), true);
        return Trees.operators(query).stream()
                .flatMap(operator ->
                        operator instanceof Aggregation groups ? groups.aggregates().stream() : Stream.empty())
                .filter(column -> used.contains(column.variable()))
                .map(Binding::value)
                .collect(Collectors.toSet());
    }

    /** The columns that decide something, or that the answer shows by a way that no {@linkplain Companions companion} takes. The order of its own top list does not count. */
    static Set<Variable> columnsIn(Relation query) {
        return columnsIn(query, topListOf(query), true);
    }

    /** The same, without those that only conditions, limits and windows use. A window that shows another row's value still counts. */
    static Set<Variable> passedOnIn(Relation query) {
        return columnsIn(query, topListOf(query), false);
    }

    private static Set<Variable> columnsIn(Relation query, Optional<Limit> outermost, boolean countsPicks) {
        Set<Variable> used = new HashSet<>();
        for (Relation operator : Trees.operators(query).reversed()) {
            Relation _ = Trees.mapSubqueries(operator, inner -> {
                used.addAll(inner.columns());
                used.addAll(Trees.outerVariables(inner));
                return inner;
            });
            switch (operator) {
                case Project project ->
                    project.bindings().stream()
                            .filter(column -> used.contains(column.variable()))
                            .forEach(column -> used.addAll(Trees.variables(column.value())));
                case SetOperation set ->
                    set.inputs()
                            .forEach(branch -> used.addAll(
                                    Companions.isUnionAll(set)
                                            ? Companions.inBranch(set, branch, used)
                                            : branch.columns()));
                case Limit limit
                when countsPicks && !outermost.equals(Optional.of(limit)) -> used.addAll(rankOf(limit));
                case Join join -> {
                    used.addAll(Trees.variables(join.condition()));
                    used.addAll(Trees.outerVariables(join.right()));
                }
                case Limit _, Sort _ -> {}
                case Filter _ when Probe.at(operator).isPresent() -> {}
                case Filter _ when CommonUse.at(operator).isPresent() -> used.addAll(operator.columns());
                case Filter _ when !countsPicks -> {}
                case Relation.Windowing windowing
                when !countsPicks ->
                    windowing.windows().stream()
                            .filter(window -> used.contains(window.variable())
                                    || Figures.PICKING.contains(Aggregates.functionOf(window.value())
                                            .name()))
                            .forEach(window -> used.addAll(Trees.variables(window.value())));
                default -> used.addAll(Trees.variables(operator.scalars()));
            }
        }
        return used;
    }

    /** The limit that picks the answer's own rows. */
    static Optional<Limit> topListOf(Relation rows) {
        return switch (rows) {
            case Limit limit -> Optional.of(limit);
            case Project _, Sort _, Filter _ -> topListOf(rows.inputs().getFirst());
            default -> Optional.empty();
        };
    }

    /** What a top list goes by. Tools put a high limit on every query, which makes no top list. */
    static Set<Variable> rankOf(Limit limit) {
        return limit.count() < TopLists.MOST_PLACES && limit.input() instanceof Sort sort
                ? Trees.variables(sort.keys().getFirst().value())
                : Set.of();
    }
}
