package io.minitable.vector.page;

import io.minitable.types.SqlType;

/** What the one {@code long} means that a {@link Column} has for each row. */
public enum Encoding {
    /** Booleans as 0 or 1, integers, days, microseconds, and fixed numerics without their point. */
    INTEGER,
    /** The bits of a double. That includes a {@code real} and a floating numeric. */
    FLOAT,
    /** The code of a cell in the column's dictionary: texts, bytes, uuids, intervals and arrays. */
    CODE;

    public static Encoding of(SqlType type) {
        return switch (type.kind()) {
            case BOOL, INT2, INT4, INT8, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> INTEGER;
            case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> INTEGER;
            case NUMERIC -> type.isFixedNumeric() ? INTEGER : FLOAT;
            case FLOAT4, FLOAT8 -> FLOAT;
            default -> CODE;
        };
    }

    /** Whether a number or a cell means the same in both types. */
    public static boolean areAlike(SqlType one, SqlType other) {
        return of(one) == of(other) && one.scale() == other.scale();
    }
}
