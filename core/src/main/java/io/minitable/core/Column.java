package io.minitable.core;

import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param defaultValue what a row that lacks the column reads as, which never changes
 * @param defaultSql the default for new rows, where that is not {@code defaultValue}
 * @param dropped whether it only holds its position, so that no other column reads its cells
 */
public record Column(
        String name,
        ColumnType type,
        boolean notNull,
        @Nullable Object defaultValue,
        @Nullable String defaultSql,
        boolean dropped) {

    public Column {
        defaultValue = defaultValue == null ? null : type.coerce(defaultValue);
    }

    public Column(String name, ColumnType type, boolean notNull, @Nullable Object defaultValue) {
        this(name, type, notNull, defaultValue, null, false);
    }

    /** A column that may be NULL, and is by default. */
    public static Column of(String name, ColumnType type) {
        return new Column(name, type, false, null);
    }

    public Column withName(String newName) {
        return new Column(newName, type, notNull, defaultValue, defaultSql, dropped);
    }

    public Column withNotNull(boolean required) {
        return new Column(name, type, required, defaultValue, defaultSql, dropped);
    }

    public Column withDefaultSql(String sql) {
        return new Column(name, type, notNull, defaultValue, sql, dropped);
    }

    /** What stays of the column at this position once it is dropped. */
    public Column asDropped(int position) {
        return new Column("........pg.dropped." + (position + 1) + "........", type, false, defaultValue, null, true);
    }

    /** The value as this column stores it, or an error if the column does not take it. */
    public @Nullable Object coerce(@Nullable Object value) {
        if (value == null && notNull) {
            throw SqlState.NOT_NULL_VIOLATION.error(
                    "null value in column \"" + name + "\" violates not-null constraint");
        }
        return value == null ? null : type.coerce(value);
    }
}
