package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The columns that checks need and the query does not: those that a projection has dropped, aggregates that it never asked
 * for, and the value of a subquery, which a check would otherwise repeat many times. They are supplied once the whole query is rewritten, so only a check that remains pays for them. Until then a placeholder
 * stands for each, since other rules would take an unknown column for an outer query's.
 */
final class Borrowed {
    private static final String PLACEHOLDER = "minitable_borrowed";

    private final Variables variables;
    private final Map<Addition, Variable> additions = new LinkedHashMap<>();

    private final Map<Subquery, Variable> subqueries = new LinkedHashMap<>();

    private record Addition(Aggregate aggregate, Variable sibling) {}

    Borrowed(Variables variables) {
        this.variables = variables;
    }

    /** The column that an aggregate would have, in the aggregation that computes the sibling. */
    Variable aggregate(Aggregate aggregate, Variable sibling) {
        return additions.computeIfAbsent(
                new Addition(aggregate, sibling), _ -> variables.create("aggregate", aggregate.type()));
    }

    /** The check, with a placeholder for each subquery, and for each column but these. */
    Scalar except(Collection<Variable> visible, Scalar check) {
        Scalar named = check instanceof Subquery subquery
                ? subqueries.computeIfAbsent(subquery, _ -> variables.create("subquery", subquery.type()))
                : check;
        return named instanceof Variable column && !visible.contains(column)
                ? new Call(
                        PLACEHOLDER, List.of(Scalars.integer(column.id()), Constant.text(column.name())), column.type())
                : named.map(part -> except(visible, part));
    }

    Relation supplied(Relation query) {
        if (!Trees.containsScalar(query, part -> Logic.isCall(part, PLACEHOLDER))) {
            return query;
        }
        Set<Variable> wanted = new HashSet<>();
        return Trees.rewrite(named(query, wanted), operator -> withColumns(withAggregates(operator, wanted), wanted));
    }

    /** The query with columns for its placeholders, which are added to the set. */
    private Relation named(Relation query, Set<Variable> wanted) {
        return Trees.rewrite(query, operator -> {
            Set<Variable> own = new HashSet<>();
            Relation named = operator.map(
                    input -> input,
                    scalar -> Trees.replace(scalar, part -> {
                        if (Logic.isCall(part, PLACEHOLDER)
                                && part.children().getFirst() instanceof Constant(Integer id, var _)
                                && part.children().getLast() instanceof Constant(String name, var _)) {
                            var column = new Variable(id, name, part.type());
                            own.add(column);
                            return column;
                        }
                        return part;
                    }));
            wanted.addAll(own);
            for (var entry : subqueries.entrySet()) {
                if (own.contains(entry.getValue())) {
                    Subquery plain = entry.getKey()
                            .withRelation(
                                    named(Variant.WHOLE.apply(entry.getKey().relation()), wanted));
                    named = withSubquery(named, new Binding(entry.getValue(), plain));
                }
            }
            return Carried.dropped(named, operator);
        });
    }

    /** It is computed below the operator, unless that has several inputs or none. */
    private static Relation withSubquery(Relation operator, Binding subquery) {
        return operator.inputs().size() == 1
                ? operator.map(
                        input -> new Project(input, Trees.append(Binding.passThrough(input.columns()), subquery)),
                        scalar -> scalar)
                : operator.map(
                        input -> input,
                        scalar -> Trees.replace(
                                scalar, part -> part.equals(subquery.variable()) ? subquery.value() : part));
    }

    private Relation withAggregates(Relation operator, Set<Variable> wanted) {
        if (!(operator instanceof Aggregation groups)) {
            return operator;
        }
        List<Binding> all = new ArrayList<>(groups.aggregates());
        additions.forEach((addition, column) -> {
            if (wanted.contains(column) && groups.columns().contains(addition.sibling)) {
                all.add(new Binding(column, addition.aggregate));
            }
        });
        return new Aggregation(groups.input(), groups.keys(), groups.groupingSets(), all);
    }

    private static Relation withColumns(Relation operator, Set<Variable> wanted) {
        Relation wider = operator;
        for (Variable column : Trees.outerVariables(operator)) {
            if (wanted.contains(column)) {
                wider = wider.map(input -> Carried.upTo(input, List.of(column)).orElse(input), scalar -> scalar);
            }
        }
        return Carried.dropped(wider, operator);
    }
}
