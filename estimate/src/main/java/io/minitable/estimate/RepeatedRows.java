package io.minitable.estimate;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the copies that a join, {@code unnest} or {@code UNION ALL} has made of a sampled row. They are sampled together, so
 * a value that occurs in them alone was seen once, however many they are.
 */
record RepeatedRows(Scaling scaling) {
    /** Rows with one more column. */
    record Marked(Relation rows, Variable column) {}

    /** Adds a column that is 1 in one copy of each sampled row, among the copies that agree on these expressions. */
    Marked numbered(Relation rows, List<Scalar> sameness) {
        Marked identified = withKey(rows);
        Binding copy = scaling.variables()
                .bind(
                        "copy",
                        new Window(
                                Aggregates.call("row_number", null, SqlType.BIGINT),
                                Trees.append(sameness, identified.column),
                                List.of(),
                                null));
        return new Marked(new Windowing(identified.rows, List.of(copy)), copy.variable());
    }

    /** Adds a hash of the sampled key. */
    Marked withKey(Relation rows) {
        return identified(rows).orElseThrow(Refusal.AGGREGATE_OF_SELECTION::error);
    }

    /** The same, if the key can be traced. */
    Optional<Marked> identified(Relation relation) {
        if (scaling.lineageOf(relation).filter(known -> !known.shape().isRows()).isPresent()) {
            return Optional.empty();
        }
        return switch (relation) {
            case Scan scan
            when scan.table() instanceof Table.Stored stored ->
                Optional.of(marked(
                        scan,
                        (scan.isBySite()
                                        ? stored.by().columns()
                                        : stored.schema().keyColumns())
                                .stream().<Scalar>map(scan.columns()::get).toList()));
            case Project project ->
                identified(project.input())
                        .map(input -> new Marked(
                                new Project(
                                        input.rows,
                                        Trees.append(project.bindings(), new Binding(input.column, input.column))),
                                input.column));
            case Aggregation byKey ->
                identified(byKey.input())
                        .map(input -> new Marked(
                                new Aggregation(
                                        input.rows,
                                        Trees.append(byKey.keys(), new Binding(input.column, input.column)),
                                        List.of(),
                                        byKey.aggregates()),
                                input.column));
            case Join join -> joined(join);
            case SetOperation operation -> combined(operation);
            case Filter _, Unnest _, Windowing _, Sort _, Limit _ ->
                identified(relation.inputs().getFirst())
                        .map(input -> new Marked(relation.map(_ -> input.rows, scalar -> scalar), input.column));
            default -> Optional.empty();
        };
    }

    private Optional<Marked> joined(Join join) {
        Optional<Marked> left = identified(join.left());
        Optional<Marked> right = identified(join.right());
        List<Scalar> keys = Stream.concat(left.stream(), right.stream())
                .<Scalar>map(Marked::column)
                .toList();
        Relation rows = new Join(
                join.kind(),
                left.map(Marked::rows).orElse(join.left()),
                right.map(Marked::rows).orElse(join.right()),
                join.condition());
        return keys.isEmpty()
                ? Optional.empty()
                : Optional.of(withColumn(rows, join.columns(), new Call("coalesce", keys, SqlType.BIGINT)));
    }

    /** An operation that compares rows has the key among their columns, so its hash changes no comparison. */
    private Optional<Marked> combined(SetOperation operation) {
        Variable key = scaling.variables().create("key", SqlType.BIGINT);
        return last(operation.left())
                .flatMap(left -> last(operation.right())
                        .map(right -> new Marked(
                                new SetOperation(
                                        operation.operator(),
                                        operation.all(),
                                        left,
                                        right,
                                        Trees.append(operation.columns(), key)),
                                key)));
    }

    private Optional<Relation> last(Relation side) {
        return identified(side).map(marked -> withColumn(marked.rows, side.columns(), marked.column).rows);
    }

    private Marked marked(Scan scan, List<Scalar> key) {
        return withColumn(scan, scan.columns(), PlanFunction.FINGERPRINT.call(SqlType.BIGINT, key));
    }

    private Marked withColumn(Relation rows, List<Variable> kept, Scalar value) {
        Binding key = scaling.variables().bind("key", value);
        return new Marked(new Project(rows, Trees.append(Binding.passThrough(kept), key)), key.variable());
    }
}
