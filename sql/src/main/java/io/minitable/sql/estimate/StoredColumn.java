package io.minitable.sql.estimate;

import io.minitable.sql.tree.Table;

/** A numeric column, of which tablet servers can keep a {@link ColumnTail}. */
public record StoredColumn(Table.Stored table, int position) {
    public String name() {
        return table.name() + "." + table.columns().get(position).name();
    }
}
