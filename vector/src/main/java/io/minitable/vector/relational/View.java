package io.minitable.vector.relational;

import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.scan.Unsupported;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A relation, as nodes.
 *
 * @param order what its rows are sorted by before their numbers. Nothing is sorted until an operator takes them as they come
 * @param uniqueKeys columns in which no two rows agree, or none if no such are known
 */
record View(Mask rows, Map<Variable, ColumnNode> columns, List<OrderKey> order, List<ColumnNode> uniqueKeys) {
    static View of(Mask rows, List<Variable> variables, List<ColumnNode> columns) {
        return new View(rows, Map.of(), List.of(), List.of()).with(variables, columns);
    }

    /** The same rows with more columns. */
    View with(List<Variable> variables, List<ColumnNode> more) {
        Map<Variable, ColumnNode> all = new LinkedHashMap<>(columns);
        for (int i = 0; i < variables.size(); i++) {
            if (!Encoding.areAlike(variables.get(i).type(), more.get(i).type)) {
                throw new Unsupported("type");
            }
            all.put(variables.get(i), more.get(i));
        }
        return new View(rows, all, order, uniqueKeys);
    }

    /** The same rows with only these columns. */
    View withOnly(List<Variable> variables, List<ColumnNode> only) {
        return new View(rows, Map.of(), order, uniqueKeys).with(variables, only);
    }

    View withRows(Mask subset) {
        return new View(subset, columns, order, uniqueKeys);
    }

    View uniqueBy(List<ColumnNode> keys) {
        return new View(rows, columns, order, keys);
    }

    /** Rows that tie stay in the order that they had. */
    View sortedBy(List<OrderKey> keys) {
        return new View(
                rows,
                columns,
                Stream.concat(keys.stream(), order.stream()).distinct().toList(),
                uniqueKeys);
    }

    /** A variable of an outer query is not among its own. */
    ColumnNode column(Variable variable) {
        ColumnNode column = columns.get(variable);
        if (column == null) {
            throw new Unsupported("correlation");
        }
        return column;
    }

    List<ColumnNode> columns(List<Variable> variables) {
        return variables.stream().map(this::column).toList();
    }

    /** The relation, in no order, whose rows a node maps to those of this one. */
    View through(Mask newRows, Node mapper, RowMap sources) {
        return of(
                newRows,
                List.copyOf(columns.keySet()),
                columns.values().stream()
                        .map(column -> column.through(mapper, sources))
                        .toList());
    }

    /** The same relation, with its rows numbered in their order. */
    View inOrder() {
        return order.isEmpty() ? this : SortedRows.of(this, Long.MAX_VALUE, 0);
    }
}
