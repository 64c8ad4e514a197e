package io.minitable.estimate;

import io.minitable.core.Key;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows in any of some tails of a table, to be read in its place.
 *
 * @param columns those of the table that no row omits
 * @param weight an added column: how many rows of the source each stands for
 */
record TailScan(Scan scan, Set<Variable> columns, Variable weight) {
    static TailScan of(Scan sample, List<ColumnTail> tails, Variables variables) {
        Variable weight = variables.create("weight", SqlType.DOUBLE);
        Set<Variable> columns = new HashSet<>(sample.columns());
        tails.forEach(tail -> tail.omitted()
                .forEach(position -> columns.remove(sample.columns().get(position))));
        var table = new Table.Virtual(
                "the tail of " + sample.table().name(),
                Trees.append(sample.table().columns(), new Table.Field(weight.name(), weight.type())),
                () -> union(tails));
        return new TailScan(new Scan(table, Trees.append(sample.columns(), weight), null), columns, weight);
    }

    private static List<@Nullable Object[]> union(List<ColumnTail> tails) {
        Map<Key, ColumnTail.Row> rows = new LinkedHashMap<>();
        for (ColumnTail tail : tails) {
            tail.rows()
                    .forEach(row ->
                            rows.merge(row.key(), row, (one, other) -> one.weight() <= other.weight() ? one : other));
        }
        return rows.values().stream()
                .<@Nullable Object[]>map(row -> row.values().toArray())
                .toList();
    }
}
