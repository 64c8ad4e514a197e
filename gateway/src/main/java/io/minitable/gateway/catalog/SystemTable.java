package io.minitable.gateway.catalog;

import io.minitable.gateway.statement.Rows;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows the gateway makes up.
 *
 * @param usual a row that holds each column's usual value
 * @param rows gives the values of as many leading columns as vary
 */
record SystemTable(
        Name name,
        List<Table.Field> columns,
        List<@Nullable Object> usual,
        Function<SessionView, List<@Nullable Object[]>> rows) {
    /** The columns are written as {@code name type} or {@code name type=usual}, with commas between. */
    static SystemTable of(
            String schema, String name, String columns, Function<SessionView, List<@Nullable Object[]>> rows) {
        List<Table.Field> fields = new ArrayList<>();
        List<@Nullable Object> usual = new ArrayList<>();
        for (String column : columns.split(",", -1)) {
            String[] parts = column.strip().split("[ =]", 3);
            PgType type = PgType.ofCatalogName(parts[1]).orElseThrow();
            fields.add(new Table.Field(parts[0], SqlType.of(type)));
            usual.add(parts.length < 3 ? null : TextValues.parse(type, parts[2], ZoneOffset.UTC));
        }
        return new SystemTable(new Name(schema, name), fields, usual, rows);
    }

    Table.Virtual open(SessionView view) {
        return new Table.Virtual(name.name(), columns, () -> Rows.map(rows.apply(view), this::complete));
    }

    private @Nullable Object[] complete(@Nullable Object[] leading) {
        @Nullable Object[] row = usual.toArray();
        System.arraycopy(leading, 0, row, 0, leading.length);
        return row;
    }
}
