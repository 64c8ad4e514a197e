package io.minitable.vector.relational;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.scan.Unsupported;
import java.util.List;

/**
 * Lowers the subqueries of expressions over one relation. One that filters some rows by the outer ones is joined to those, and what it
 * makes of its rows is an aggregate of each outer row's matches.
 */
record SubqueryLowering(Lowering lowering, View outer) {
    private static final Variable OUTER_ROW = new Variable(Integer.MIN_VALUE, "outer row", SqlType.INTEGER);

    ColumnNode column(Subquery subquery) {
        Relation rows = subquery.relation();
        if (Trees.outerVariables(rows).isEmpty()) {
            return uncorrelated(subquery);
        } else if (subquery.kind() == SubqueryKind.SCALAR && hasOneRow(rows)) {
            return oneRow(rows).column(rows.columns().getFirst());
        }
        View matches = matches(rows);
        return switch (subquery.kind()) {
            case SCALAR ->
                ofMatches(
                        matches,
                        Aggregates.call(
                                HolisticColumn.ONLY_VALUE,
                                null,
                                subquery.type(),
                                rows.columns().getFirst()));
            case EXISTS -> {
                var count = new Variable(0, "matches", SqlType.BIGINT);
                ColumnNode counts = ofMatches(matches, Aggregates.countRows(null));
                yield lowering.column(
                        outer.withOnly(List.of(count), List.of(counts)),
                        Scalars.compare(">", count, Scalars.integer(0)));
            }
            case ANY, ARRAY -> throw new Unsupported("subquery");
        };
    }

    private ColumnNode uncorrelated(Subquery subquery) {
        View inner = lowering.view(subquery.relation());
        List<Variable> outputs = subquery.relation().columns();
        List<ColumnNode> columns = switch (subquery.kind()) {
            case EXISTS -> List.of();
            case SCALAR -> List.of(inner.column(outputs.getFirst()));
            case ANY ->
                Equality.of(outputs.getFirst(), subquery.operands().getFirst(), false)
                        .filter(_ -> subquery.operator().equals("=")
                                && subquery.operands().size() == 1)
                        .map(equality -> List.of(
                                lowering.column(inner, equality.one()), lowering.column(outer, equality.other())))
                        .orElseThrow(() -> new Unsupported("subquery"));
            case ARRAY -> throw new Unsupported("subquery");
        };
        return SubqueryColumn.of(subquery, inner.rows(), columns);
    }

    private static boolean hasOneRow(Relation rows) {
        return rows instanceof Project project
                ? hasOneRow(project.input())
                : rows instanceof Aggregation total
                        && total.keys().isEmpty()
                        && total.groupingSets().isEmpty();
    }

    /** The outer rows, each with the columns of its one inner row. */
    private View oneRow(Relation rows) {
        if (rows instanceof Project project) {
            return projected(oneRow(project.input()), project);
        }
        View matches = matches(rows.inputs().getFirst());
        return outer.with(
                rows.columns(),
                rows.scalars().stream()
                        .map(aggregate -> ofMatches(matches, aggregate))
                        .toList());
    }

    /** A row for each outer row and each of its inner ones, with the columns of both. */
    private View matches(Relation rows) {
        if (rows instanceof Project project) {
            return projected(matches(project.input()), project);
        } else if (!(rows instanceof Filter filter)) {
            throw new Unsupported("correlation");
        } else if (!Trees.outerVariables(filter.input()).isEmpty()) {
            View input = matches(filter.input());
            return input.withRows(lowering.passing(input, Scalars.conjuncts(filter.condition())));
        } else {
            View numbered = new View(outer.rows(), outer.columns(), List.of(), List.of())
                    .with(List.of(OUTER_ROW), List.of(ColumnNode.rowNumbers(outer.rows().flow)));
            return lowering.join(
                    JoinKind.INNER, numbered, lowering.view(filter.input()).inOrder(), filter.condition());
        }
    }

    private View projected(View input, Project project) {
        return input.with(project.columns(), lowering.columns(input, project.scalars()));
    }

    private ColumnNode ofMatches(View matches, Scalar aggregate) {
        return new GroupLowering(lowering, matches)
                .aggregate(
                        GroupLowering.callOf(aggregate),
                        GroupNumbers.ofParents(matches.column(OUTER_ROW), outer.rows()),
                        List.of());
    }
}
