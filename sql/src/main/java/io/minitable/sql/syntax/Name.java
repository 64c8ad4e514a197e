package io.minitable.sql.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a table, function or procedure, with its schema if one was written. */
public record Name(@Nullable String schema, String name) {
    /** The schema of a session's temporary tables. */
    public static final String TEMPORARY = "pg_temp";

    public static Name of(String name) {
        return new Name(null, name);
    }

    @Override
    public String toString() {
        return schema == null ? name : schema + "." + name;
    }
}
