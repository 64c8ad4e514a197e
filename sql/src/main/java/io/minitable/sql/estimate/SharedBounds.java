package io.minitable.sql.estimate;

import static java.util.stream.Collectors.toSet;

import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Makes bounds columns of a common table, where several of its uses ask for them. Each use would otherwise add its own to its copy,
 * and no one copy could supply the rows of all.
 */
final class SharedBounds {
    /** A column of a common table, in all its uses. */
    record Place(int table, int position) {}

    /** That column in one use, which is known by its first column. */
    private record Bounded(Place place, Variable use, Term term) {}

    private final Map<Variable, Bounded> columns = new HashMap<>();
    private final Set<Bounded> asked = new HashSet<>();
    private final Relation query;

    /** Gives bounds to the estimates in these places. */
    SharedBounds(Relation query, Predicate<Place> isWanted, Variables variables) {
        var estimated = new EstimatedColumns(query);
        this.query = Trees.rewrite(
                query,
                operator -> CommonUse.at(operator)
                        .map(use -> extended(use, isWanted, estimated, variables))
                        .orElse(operator));
    }

    private Relation extended(
            CommonUse use, Predicate<Place> isWanted, EstimatedColumns estimated, Variables variables) {
        List<Variable> own = use.rows().columns();
        List<Binding> all = new ArrayList<>(Binding.passThrough(own));
        for (int i = 0; i < own.size(); i++) {
            Variable column = own.get(i);
            var place = new Place(use.table(), i);
            if (isWanted.test(place) && estimated.isEstimate(column)) {
                Binding low = variables.bind("low", BoundExpressions.call(Side.LOW, column));
                Binding high = variables.bind("high", BoundExpressions.call(Side.HIGH, column));
                all.addAll(List.of(low, high));
                columns.put(
                        column,
                        new Bounded(place, own.getFirst(), new Term(column, low.variable(), high.variable(), null)));
            }
        }
        return all.size() == own.size()
                ? use.marked()
                : new Project(
                        new CommonUse(use.table(), all.size(), List.of(), new Project(use.rows(), all)).marked(),
                        Binding.passThrough(own));
    }

    Relation query() {
        return query;
    }

    /** Whether the operator is a use whose estimates come with their bounds. */
    boolean supplies(Relation operator) {
        return CommonUse.at(operator).isPresent() && operator.columns().stream().anyMatch(columns::containsKey);
    }

    Optional<Term> termOf(Variable column) {
        Optional<Bounded> bounded = Optional.ofNullable(columns.get(column));
        bounded.ifPresent(asked::add);
        return bounded.map(Bounded::term);
    }

    /** The places whose bounds were taken, in the tables of which several uses took some. */
    Set<Place> askedOfSeveralUses() {
        return asked.stream()
                .filter(one -> asked.stream()
                        .anyMatch(other -> other.place.table == one.place.table && !other.use.equals(one.use)))
                .map(Bounded::place)
                .collect(toSet());
    }
}
