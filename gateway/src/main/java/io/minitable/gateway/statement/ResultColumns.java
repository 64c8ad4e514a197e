package io.minitable.gateway.statement;

import io.minitable.core.Column;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Traces a query's columns back to the table columns that they repeat. Drivers find keys, lengths and nullability by that. */
public final class ResultColumns {
    private final Catalog catalog;
    private final Map<Integer, Table.Origin> byVariable = new HashMap<>();

    private ResultColumns(Catalog catalog) {
        this.catalog = catalog;
    }

    public static List<Table.Field> of(Relation query, Catalog catalog) {
        var columns = new ResultColumns(catalog);
        columns.trace(query);
        return query.columns().stream()
                .map(column -> new Table.Field(column.name(), column.type(), columns.byVariable.get(column.id())))
                .toList();
    }

    private void trace(Relation relation) {
        relation.inputs().forEach(this::trace);
        switch (relation) {
            case Relation.Scan scan
            when scan.table() instanceof Table.Stored stored ->
                catalog.table(stored.id()).ifPresent(table -> start(scan, stored, TableOids.of(table)));
            case Relation.Project project -> follow(project.bindings());
            case Relation.Aggregation aggregation
            when aggregation.groupingSets().isEmpty() -> follow(aggregation.keys());
            default -> {}
        }
    }

    private void start(Relation.Scan scan, Table.Stored table, long oid) {
        List<Column> columns = table.schema().columns();
        for (int index = 0; index < columns.size(); index++) {
            byVariable.put(
                    scan.columns().get(index).id(),
                    new Table.Origin(
                            oid, index + 1, PgType.modifier(columns.get(index).type())));
        }
    }

    private void follow(List<Binding> bindings) {
        for (Binding binding : bindings) {
            Table.Origin origin = binding.value() instanceof Variable repeated ? byVariable.get(repeated.id()) : null;
            if (origin != null) {
                byVariable.put(binding.variable().id(), origin);
            }
        }
    }
}
