package io.minitable.vector.block;

import io.minitable.core.ColumnType;

/** How the values of a type are stored. */
public enum Form {
    /** In an {@link IntegerColumn}. */
    INTEGER,
    /** In a {@link FloatColumn} of width 4. */
    REAL,
    /** In a {@link FloatColumn} of width 8. */
    DOUBLE,
    /** In a {@link BytesColumn}, unless they are numerics that all fit a {@code long}. */
    BYTES;

    private static final int MAX_LONG_DIGITS = 18;

    public static Form of(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> INTEGER;
            case NUMERIC -> type.precision() <= MAX_LONG_DIGITS ? INTEGER : BYTES;
            case REAL -> REAL;
            case DOUBLE -> DOUBLE;
            case TEXT, VARCHAR, CHAR, JSONB, ARRAY, BYTEA, UUID -> BYTES;
        };
    }
}
