package io.minitable.core;

import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param defaultValue what a row that lacks the column reads as, which never changes
 * @param defaultSql the default for new rows, where that is not {@code defaultValue}
 * @param dropped whether it only holds its position, so that no other column reads its cells
 * @param hidden whether it is the key that a table without a primary key was given, which SQL shows only where it is named, or is
 *     {@link #SOURCE_COMMIT_TIMESTAMP}
 * @param generation how it follows from the key, if it does. The source's cell of such a column is never read.
 * @param collation the default unless it holds text
 * @param unsampled whether samples leave it out. It stays so when it is dropped.
 */
public record Column(
        String name,
        ColumnType type,
        boolean notNull,
        @Nullable Object defaultValue,
        @Nullable String defaultSql,
        boolean dropped,
        boolean hidden,
        @Nullable Generation generation,
        Collation collation,
        boolean unsampled) {

    /** Its values are random, so that rows spread over the tablets, and a sample has its share of rows that are equal. */
    public static final Column ROW_ID =
            new Column("_rowid", ColumnType.UUID, true, null, null, false, true, null, Collation.DEFAULT, false);

    /** In a history, the time of each row's last write to the source. SQL shows it as {@code _commit_ts}. */
    public static final Column SOURCE_COMMIT_TIMESTAMP = new Column(
            "........commit_ts........",
            ColumnType.BIGINT,
            false,
            null,
            null,
            false,
            true,
            null,
            Collation.DEFAULT,
            false);

    public Column {
        defaultValue = defaultValue == null ? null : type.coerce(defaultValue);
    }

    public Column(String name, ColumnType type, boolean notNull, @Nullable Object defaultValue) {
        this(name, type, notNull, defaultValue, null, false, false, null, Collation.DEFAULT, false);
    }

    /** A column that may be NULL, and is by default. */
    public static Column of(String name, ColumnType type) {
        return new Column(name, type, false, null);
    }

    public Column withName(String newName) {
        return new Column(
                newName, type, notNull, defaultValue, defaultSql, dropped, hidden, generation, collation, unsampled);
    }

    public Column withNotNull(boolean required) {
        return new Column(
                name, type, required, defaultValue, defaultSql, dropped, hidden, generation, collation, unsampled);
    }

    public Column withDefaultSql(String sql) {
        return new Column(name, type, notNull, defaultValue, sql, dropped, hidden, generation, collation, unsampled);
    }

    public Column withDefaultValue(@Nullable Object value) {
        return new Column(name, type, notNull, value, defaultSql, dropped, hidden, generation, collation, unsampled);
    }

    public Column withCollation(Collation other) {
        return new Column(name, type, notNull, defaultValue, defaultSql, dropped, hidden, generation, other, unsampled);
    }

    public Column withUnsampled(boolean isLeftOut) {
        return new Column(
                name, type, notNull, defaultValue, defaultSql, dropped, hidden, generation, collation, isLeftOut);
    }

    public Column generatedAs(@Nullable Generation expression) {
        return new Column(name, type, notNull, null, null, dropped, hidden, expression, collation, unsampled);
    }

    public boolean isGenerated() {
        return generation != null && !dropped;
    }

    /** The error for a write that gives this generated column a value. */
    public MinitableException notWritable() {
        return SqlState.GENERATED_ALWAYS.error(
                "column \"" + name + "\" is generated from the key, and cannot be given a value",
                "Leave it out, or write DEFAULT.");
    }

    /** What stays of the column at this position once it is dropped. */
    public Column asDropped(int position) {
        return new Column(
                "........pg.dropped." + (position + 1) + "........",
                type,
                false,
                defaultValue,
                null,
                true,
                false,
                generation,
                collation,
                unsampled);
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
