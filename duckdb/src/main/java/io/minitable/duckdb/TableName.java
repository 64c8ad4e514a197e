package io.minitable.duckdb;

import io.minitable.sql.function.Sql;

/** A table in one of an engine's databases. {@link #toString} is its SQL. */
public record TableName(String database, String name) {
    /** A table that only its session sees. */
    public static TableName temporary(String name) {
        return new TableName("temp", name);
    }

    /** A table in the engine's in-memory database. */
    public static TableName inMemory(String name) {
        return new TableName("memory", name);
    }

    @Override
    public String toString() {
        return Sql.identifier(database) + ".main." + Sql.identifier(name);
    }
}
