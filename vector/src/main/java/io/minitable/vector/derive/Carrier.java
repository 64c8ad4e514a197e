package io.minitable.vector.derive;

import io.minitable.duckdb.VectorScans;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Form;
import io.minitable.vector.scan.Unsupported;

/**
 * How the values of a type travel to the engine and back. Most go as the engine stores them. A {@code uuid} or a {@code
 * bytea} goes as hexadecimal text, and a {@code time} as its microseconds.
 *
 * @param vectorType the engine's type of the vector
 * @param width the bytes of one of that vector's values
 */
record Carrier(SqlType type, String vectorType, int width) {
    /** The width of a numeric of more than 18 digits. */
    static final int WIDE_BYTES = 16;

    static Carrier of(SqlType type) {
        if (type.kind().isArray() || type.is(PgType.INTERVAL)) {
            throw new Unsupported("an array or an interval");
        }
        String vectorType = switch (type.kind()) {
            case UUID, BYTEA -> "VARCHAR";
            case TIME -> "BIGINT";
            default -> DuckDbSql.type(type);
        };
        return new Carrier(type, vectorType, VectorScans.widthOf(vectorType));
    }

    boolean isHex() {
        return type.is(PgType.UUID) || type.is(PgType.BYTEA);
    }

    /** That of a result. A fixed numeric is an integer, however many digits its type has. */
    Form form() {
        return switch (vectorType) {
            case "VARCHAR" -> Form.BYTES;
            case "FLOAT" -> Form.REAL;
            case "DOUBLE" -> Form.DOUBLE;
            default -> Form.INTEGER;
        };
    }

    /** The SQL for the value that an input vector carries. */
    String unpacked(String vector) {
        return switch (type.kind()) {
            case UUID -> "CAST(" + vector + " AS UUID)";
            case BYTEA -> "unhex(" + vector + ")";
            case TIME -> "(TIME '00:00' + to_microseconds(" + vector + "))";
            default -> vector;
        };
    }

    /** The SQL for the vector that carries a result. */
    String packed(String value) {
        String typed = "CAST(" + value + " AS " + DuckDbSql.type(type) + ")";
        return switch (type.kind()) {
            case UUID -> "replace(CAST(" + typed + " AS VARCHAR), '-', '')";
            case BYTEA -> "hex(" + typed + ")";
            case TIME -> "epoch_us(" + typed + ")";
            default -> typed;
        };
    }
}
