package io.minitable.query.execute;

import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.planner.Side;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.List;

/** The times and filters' values of one query, which it puts in the places of the parameters in what was planned for its {@link QueryShape}. */
record Literals(List<Constant> values) {
    Relation putInto(Relation generic) {
        return Trees.replaceIfAny(generic, this::valueOf);
    }

    JoinedPlan putInto(JoinedPlan generic) {
        return new JoinedPlan(
                new Plan(
                        generic.plan().reads().stream().map(this::putInto).toList(),
                        putInto(generic.plan().finalQuery())),
                generic.sides().stream()
                        .map(side ->
                                new Side(side.name(), putInto(side.plan()), side.onShards(), side.isOfDimensions()))
                        .toList());
    }

    private Read putInto(Read generic) {
        return switch (generic) {
            case Read.Partial partial ->
                partial.with(partial.fragment().map(scalar -> Trees.replace(scalar, this::valueOf)));
            case Read.Virtual(
                    String name,
                    var table,
                    var positions,
                    Read.Virtual.Filter(var columns, Scalar condition)) ->
                new Read.Virtual(
                        name,
                        table,
                        positions,
                        new Read.Virtual.Filter(columns, Trees.replace(condition, this::valueOf)));
            default -> generic;
        };
    }

    private Scalar valueOf(Scalar part) {
        return part instanceof Scalar.Parameter parameter ? values.get(parameter.number() - 1) : part;
    }
}
