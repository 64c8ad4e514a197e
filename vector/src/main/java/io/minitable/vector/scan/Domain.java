package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.compute.BoxedArguments;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.time.temporal.Temporal;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How the executor holds the values of a type. */
enum Domain {
    /** Booleans, integers, days, microseconds, and fixed numerics without their point. */
    INTEGER,
    /** The bits of a double. */
    FLOAT,
    /** Strings of bytes, which compare as such. */
    BYTES,
    /** Strings of bytes that are only grouped by and listed. */
    OPAQUE,
    UNSUPPORTED;

    static Domain of(SqlType type) {
        return switch (type.kind()) {
            case BOOL, INT2, INT4, INT8, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> INTEGER;
            case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> INTEGER;
            case NUMERIC -> type.isFixedNumeric() ? INTEGER : FLOAT;
            case FLOAT4, FLOAT8 -> FLOAT;
            case TEXT, VARCHAR, NAME, BYTEA, UUID -> BYTES;
            case JSON, JSONB, BPCHAR, INTERVAL -> OPAQUE;
            default -> UNSUPPORTED;
        };
    }

    static Domain of(Scalar scalar) {
        return of(scalar.type());
    }

    /** Whether the values are strings of bytes, of which a greater value has the greater. */
    static boolean hasOrderedCells(SqlType type) {
        return of(type) == BYTES || type.is(PgType.INTERVAL);
    }

    boolean isNumber() {
        return this == INTEGER || this == FLOAT;
    }

    static Unsupported unsupported() {
        return new Unsupported("type");
    }

    /** A constant that is not NULL as a number of its domain, at a scale; null if no {@code long} is exactly that. */
    static @Nullable Long numberOf(Constant constant, int scale) {
        return switch (requireNonNull(constant.value())) {
            case Number number when of(constant) == FLOAT -> Double.doubleToLongBits(number.doubleValue());
            case BigDecimal decimal -> unscaled(decimal, scale);
            case Number number -> unscaled(BigDecimal.valueOf(number.longValue()), scale);
            case Boolean _, Temporal _ -> BoxedArguments.wholeOf(constant.value());
            default -> null;
        };
    }

    private static @Nullable Long unscaled(BigDecimal decimal, int scale) {
        try {
            return decimal.movePointRight(scale).longValueExact();
        } catch (ArithmeticException notALong) {
            return null;
        }
    }

    /** A number that is ordered as PostgreSQL orders the double with these bits. */
    static long order(long doubleBits) {
        return ValueCounts.code(Double.longBitsToDouble(doubleBits));
    }
}
