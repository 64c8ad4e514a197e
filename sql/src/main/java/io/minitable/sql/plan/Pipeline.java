package io.minitable.sql.plan;

import io.minitable.core.TableSchema;
import io.minitable.engine.RowLayout;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.estimate.Formula;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Filters and projections over one stored table, flattened so that each is in terms of the table's columns. This is
 * what can run beside the rows.
 */
record Pipeline(Scan scan, Table.Stored table, List<Scalar> conditions, Map<Variable, Scalar> definitions) {
    private static final int MAX_EXPRESSION_SIZE = 20_000;

    static Optional<Pipeline> of(Relation relation) {
        return switch (relation) {
            case Scan scan
            when scan.table() instanceof Table.Stored table ->
                Optional.of(
                        new Pipeline(scan, table, List.of(), Trees.definitions(Binding.passThrough(scan.columns()))));
            case Filter filter ->
                of(filter.input())
                        .filter(input -> input.canCompute(filter.condition()))
                        .map(input -> input.filtered(filter.condition()));
            case Project project ->
                of(project.input())
                        .filter(input -> input.canInline(project.scalars()))
                        .map(input -> input.projected(project.bindings()));
            default -> Optional.empty();
        };
    }

    boolean canCompute(Scalar scalar) {
        return !Scalars.contains(
                scalar,
                part -> part instanceof Subquery
                        || Formula.needsGateway(part)
                        || (part instanceof Variable variable && !definitions.containsKey(variable)));
    }

    boolean canInline(List<Scalar> scalars) {
        return scalars.stream()
                .allMatch(scalar -> canCompute(scalar)
                        && Trees.isMovable(scalar)
                        && Trees.size(inline(scalar)) <= MAX_EXPRESSION_SIZE);
    }

    Scalar inline(Scalar scalar) {
        return Trees.substitute(scalar, definitions);
    }

    private Pipeline filtered(Scalar condition) {
        List<Scalar> all = new ArrayList<>(conditions);
        all.addAll(Scalars.conjuncts(inline(condition)));
        return new Pipeline(scan, table, all, definitions);
    }

    private Pipeline projected(List<Binding> bindings) {
        Map<Variable, Scalar> projected = new LinkedHashMap<>();
        bindings.forEach(binding -> projected.put(binding.variable(), inline(binding.value())));
        return new Pipeline(scan, table, conditions, projected);
    }

    KeySelection keys() {
        return KeySelection.of(table.schema(), scan.columns(), conditions);
    }

    /** For rows that are known to lie in the ranges of its {@link #keys}. */
    Pipeline withinKeys() {
        return new Pipeline(scan, table, keys().residual(), definitions);
    }

    /** Whether rows that come in key order, or in its reverse, are sorted this way already. */
    boolean isKeyOrder(List<SortKey> order, boolean descending) {
        List<Variable> key =
                table.schema().keyColumns().stream().map(scan.columns()::get).toList();
        int fixed = keys().fixedColumns();
        int next = fixed;
        for (SortKey sortKey : order) {
            int position = key.indexOf(inline(sortKey.value()));
            if (next == key.size() || (position >= 0 && position < fixed)) {
                continue;
            }
            if (position != next++ || sortKey.descending() != descending) {
                return false;
            }
        }
        return true;
    }

    /** An expression of the table's columns, as a shard or a tablet takes it. */
    String sql(Scalar inlined) {
        return DuckDbSql.scalar(inlined, column -> {
            int position = scan.columns().indexOf(column);
            return position == table.schema().columns().size()
                    ? TableSchema.COMMIT_TIMESTAMP
                    : RowLayout.columnName(position);
        });
    }
}
