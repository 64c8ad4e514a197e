package io.minitable.planner;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers a plan's variables in the order in which they are met, and drops their names. The side of a join is then an equal plan in
 * every query that has it, whatever else the query says and at whatever rate it is read.
 */
final class CanonicalPlan {
    private final Map<Variable, Variable> numbered = new HashMap<>();
    private final Map<String, String> readNames = new HashMap<>();

    private CanonicalPlan() {}

    static Plan of(Plan plan) {
        var canonical = new CanonicalPlan();
        List<Read> reads = plan.reads().stream().map(canonical::renamed).toList();
        return new Plan(reads, Trees.rewrite(plan.finalQuery(), canonical::renumbered));
    }

    private Read renamed(Read read) {
        String name = "read_" + (readNames.size() + 1);
        readNames.put(read.name(), name);
        return switch (read) {
            case Read.Virtual all -> new Read.Virtual(name, all.table(), all.positions(), all.filter());
            case Read.Rows rows ->
                new Read.Rows(
                        name,
                        rows.table(),
                        rows.ranges(),
                        rows.isPoints(),
                        rows.positions(),
                        rows.limit(),
                        rows.mustBeSmall());
            case Read.Partial part ->
                new Read.Partial(
                        name,
                        part.table(),
                        part.rate(),
                        part.ranges(),
                        part.fragment(),
                        part.enough(),
                        part.gathering());
        };
    }

    /** One operator, whose inputs and subqueries are done. */
    private Relation renumbered(Relation operator) {
        Relation used = operator.map(
                input -> input,
                scalar -> Trees.replace(scalar, part -> part instanceof Variable variable ? of(variable) : part));
        return switch (used) {
            case Relation.Raw(String name, var columns) ->
                new Relation.Raw(readNames.getOrDefault(name, name), of(columns));
            case Values(var columns, var rows) -> new Values(of(columns), rows);
            case Project(Relation input, var bindings) -> new Project(input, bound(bindings));
            case Aggregation(Relation input, var keys, var sets, var aggregates) ->
                new Aggregation(input, bound(keys), sets.stream().map(this::of).toList(), bound(aggregates));
            case Windowing(Relation input, var windows) -> new Windowing(input, bound(windows));
            case Unnest(Relation input, var arrays) -> new Unnest(input, bound(arrays));
            case SetOperation set ->
                new SetOperation(set.operator(), set.all(), set.left(), set.right(), of(set.columns()));
            case Recursion rounds ->
                new Recursion(rounds.name(), rounds.all(), rounds.seed(), rounds.step(), of(rounds.columns()));
            case Filter _, Join _, Relation.With _, Sort _, Limit _ -> used;
            case Scan _ -> throw new IllegalArgumentException("a plan has no scans");
        };
    }

    private List<Binding> bound(List<Binding> bindings) {
        return bindings.stream()
                .map(each -> new Binding(of(each.variable()), each.value()))
                .toList();
    }

    private List<Variable> of(List<Variable> variables) {
        return variables.stream().map(this::of).toList();
    }

    private Variable of(Variable variable) {
        return numbered.computeIfAbsent(variable, _ -> new Variable(numbered.size(), "column", variable.type()));
    }
}
