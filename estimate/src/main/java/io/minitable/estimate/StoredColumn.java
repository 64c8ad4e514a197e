package io.minitable.estimate;

import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.ValueRange;
import io.minitable.sql.tree.Table;
import java.util.Optional;

/** A column of which tablet servers can keep the {@link ColumnLimits}, and if it is numeric a {@link ColumnTail}. */
public record StoredColumn(Table.Stored table, int position) {
    public boolean hasLimits() {
        return position < table.schema().columns().size()
                && ValueRange.supports(table.schema().columns().get(position).type());
    }

    /** What no value of it is longer than. A generated one is not held to the size of its row. */
    Optional<Integer> mostBytes() {
        return table.schema().columns().get(position).generation() != null
                ? Optional.empty()
                : Optional.of(table.schema().keyColumns().contains(position) ? Key.MAX_BYTES : RowValue.MAX_BYTES);
    }

    public String name() {
        return table.name() + "." + table.columns().get(position).name();
    }
}
