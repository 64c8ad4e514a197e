package io.minitable.types;

import io.minitable.core.ColumnType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;

/**
 * The type of an expression.
 *
 * <p>PostgreSQL's {@code numeric} has any number of digits, and DuckDB has no such type. So a numeric is either
 * <em>fixed</em>, with a scale and a bound on its digits that the binder works out, and is an exact DuckDB decimal; or
 * <em>floating</em>, as quotients and averages are, and is a DuckDB double.
 *
 * @param precision the digits of a fixed numeric or of an array's elements; 0 for every other type
 */
public record SqlType(PgType kind, int precision, int scale) {
    public static final int MAX_DIGITS = ColumnType.MAX_NUMERIC_PRECISION;

    public static final SqlType UNKNOWN = of(PgType.UNKNOWN);
    public static final SqlType BOOLEAN = of(PgType.BOOL);
    public static final SqlType SMALLINT = of(PgType.INT2);
    public static final SqlType INTEGER = of(PgType.INT4);
    public static final SqlType BIGINT = of(PgType.INT8);
    public static final SqlType DOUBLE = of(PgType.FLOAT8);
    public static final SqlType FLOATING_NUMERIC = of(PgType.NUMERIC);
    public static final SqlType TEXT = of(PgType.TEXT);
    public static final SqlType NAME = of(PgType.NAME);
    public static final SqlType OID = of(PgType.OID);
    public static final SqlType DATE = of(PgType.DATE);
    public static final SqlType TIMESTAMP = of(PgType.TIMESTAMP);
    public static final SqlType TIMESTAMPTZ = of(PgType.TIMESTAMPTZ);
    public static final SqlType INTERVAL = of(PgType.INTERVAL);

    /** The type with no modifiers; for {@code numeric} that is the floating one. */
    public static SqlType of(PgType kind) {
        return new SqlType(kind, 0, 0);
    }

    public static SqlType of(ColumnType type) {
        PgType kind = PgType.of(type);
        return kind == PgType.NUMERIC || kind == PgType.NUMERIC_ARRAY
                ? new SqlType(kind, type.precision(), type.scale())
                : of(kind);
    }

    /** A fixed numeric. More whole digits than fit are an error when a value has them, not before. */
    public static SqlType numeric(int wholeDigits, int scale) {
        return new SqlType(PgType.NUMERIC, Math.clamp((long) wholeDigits + scale, 1, MAX_DIGITS), scale);
    }

    /** The narrowest numeric that holds the value. */
    public static SqlType of(BigDecimal value) {
        long whole = Math.max(0, (long) value.precision() - value.scale());
        int scale = Math.max(0, value.scale());
        return whole + scale > MAX_DIGITS ? FLOATING_NUMERIC : numeric((int) whole, scale);
    }

    public boolean is(PgType candidate) {
        return kind == candidate;
    }

    public boolean isInteger() {
        return kind == PgType.INT2 || kind == PgType.INT4 || kind == PgType.INT8;
    }

    public boolean isFixedNumeric() {
        return kind == PgType.NUMERIC && precision > 0;
    }

    public boolean isFloatingNumeric() {
        return kind == PgType.NUMERIC && precision == 0;
    }

    /** Whether it is a numeric or an array of them. */
    public boolean isNumeric() {
        return kind == PgType.NUMERIC || kind == PgType.NUMERIC_ARRAY;
    }

    /** Whether it is a floating numeric or an array of them. */
    public boolean isFloating() {
        return isNumeric() && precision == 0;
    }

    public int wholeDigits() {
        return precision - scale;
    }

    public SqlType element() {
        return new SqlType(kind.element(), precision, scale);
    }

    public SqlType array() {
        return new SqlType(kind.array(), precision, scale);
    }

    @Override
    public String toString() {
        return kind.sqlName();
    }
}
