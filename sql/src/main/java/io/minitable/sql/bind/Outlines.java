package io.minitable.sql.bind;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the variables of each subquery from the start, and drops the numbers of its draws, common tables and recursions. So two that compute the same in the same way are equal. */
final class Outlines {
    private final Map<Variable, Variable> numbered = new HashMap<>();

    private Outlines() {}

    /** The result is only for comparing. */
    static Scalar of(Scalar value) {
        return Trees.replace(
                value,
                part -> part instanceof Scalar.Subquery subquery
                        ? subquery.withRelation(new Outlines().outline(CommonUse.unmarked(subquery.relation())))
                        : undrawn(part));
    }

    private static Scalar undrawn(Scalar part) {
        return PlanFunction.DRAW.is(part) ? part.children().getFirst() : part;
    }

    private Relation outline(Relation query) {
        for (Relation operator : Trees.operators(query)) {
            operator.columns()
                    .forEach(column ->
                            numbered.putIfAbsent(column, new Variable(-1 - numbered.size(), "", column.type())));
        }
        return Trees.rewrite(
                Trees.replaceAll(query, part -> part instanceof Variable variable ? renamed(variable) : undrawn(part)),
                this::withRenamedColumns);
    }

    private Relation withRenamedColumns(Relation operator) {
        return switch (operator) {
            case Relation.Scan scan -> new Relation.Scan(scan.table(), renamed(scan.columns()), scan.samplePercent());
            case Relation.Raw raw -> new Relation.Raw("", renamed(raw.columns()));
            case Relation.Recursion rounds ->
                new Relation.Recursion("", rounds.all(), rounds.seed(), rounds.step(), renamed(rounds.columns()));
            case Relation.Values values -> new Relation.Values(renamed(values.columns()), values.rows());
            case Relation.Project project -> new Relation.Project(project.input(), rebound(project.bindings()));
            case Relation.Windowing windowing ->
                new Relation.Windowing(windowing.input(), rebound(windowing.windows()));
            case Relation.Unnest unnest -> new Relation.Unnest(unnest.input(), rebound(unnest.arrays()));
            case Relation.Aggregation groups ->
                new Relation.Aggregation(
                        groups.input(),
                        rebound(groups.keys()),
                        groups.groupingSets().stream().map(this::renamed).toList(),
                        rebound(groups.aggregates()));
            case Relation.SetOperation set ->
                new Relation.SetOperation(set.operator(), set.all(), set.left(), set.right(), renamed(set.columns()));
            default -> operator;
        };
    }

    private Variable renamed(Variable variable) {
        return numbered.getOrDefault(variable, variable);
    }

    private List<Variable> renamed(List<Variable> variables) {
        return variables.stream().map(this::renamed).toList();
    }

    private List<Binding> rebound(List<Binding> bindings) {
        return bindings.stream()
                .map(binding -> new Binding(renamed(binding.variable()), binding.value()))
                .toList();
    }
}
