package io.minitable.sql.compute;

import io.minitable.core.SqlState;
import io.minitable.sql.function.Casts;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Conversions that do not depend on the time zone. */
public final class CastBodies {
    private static final Pattern ISO_TIME =
            Pattern.compile("[1-9]\\d{3}-\\d\\d-\\d\\d([ T]([01]\\d|2[0-3]):\\d\\d(:[0-5]\\d(\\.\\d{1,6})?)?)?");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?");

    private CastBodies() {}

    /** A cast as PostgreSQL does it, or null. */
    static @Nullable JavaBody of(SqlType from, SqlType to) {
        if (from.equals(to)) {
            return row -> row.value(0);
        } else if (from.kind().isNetwork()) {
            return null;
        } else if (Coercions.isString(to.kind())) {
            return from.isFloating() || from.is(PgType.TIMESTAMPTZ) || from.is(PgType.TIMESTAMPTZ_ARRAY)
                    ? null
                    : row -> Folding.text(row.value(0), from.kind(), to.kind(), ZoneOffset.UTC);
        } else if (Coercions.isString(from.kind())) {
            return ofText(to);
        } else if (Numbers.isNumber(from) && Numbers.isNumber(to)) {
            return ofNumber(from, to);
        }
        return switch (from.kind()) {
            case BOOL -> row -> row.whole(0);
            case INT4 -> to.is(PgType.BOOL) ? row -> row.whole(0) != 0 : null;
            case DATE -> row -> Math.multiplyExact(row.whole(0), Interval.DAY_MICROS);
            case TIME -> row -> new Interval(0, 0, row.whole(0));
            case INTERVAL -> row -> Math.floorMod(row.interval(0).micros(), Interval.DAY_MICROS);
            case TIMESTAMP, TIMESTAMPTZ ->
                switch (to.kind()) {
                    case DATE -> row -> Math.floorDiv(row.whole(0), Interval.DAY_MICROS);
                    case TIME -> row -> Math.floorMod(row.whole(0), Interval.DAY_MICROS);
                    default -> row -> row.whole(0);
                };
            default -> null;
        };
    }

    private static JavaBody ofNumber(SqlType from, SqlType to) {
        if (to.is(PgType.FLOAT4)) {
            return row -> Folding.number((Number) row.value(0), to);
        } else if (Numbers.isExact(from) || to.is(PgType.FLOAT8)) {
            return Numbers.isExact(to) ? row -> row.value(0) : row -> row.real(0);
        } else if (from.isFloatingNumeric()) {
            return NumericBodies.cutDouble(to.scale(), RoundingMode.HALF_UP, NumericBodies::settled);
        }
        return from.is(PgType.FLOAT8) && to.isFixedNumeric()
                ? NumericBodies.cutDouble(to.scale(), RoundingMode.HALF_UP, NumericBodies::digitsOf)
                : row -> Folding.number((Number) row.value(0), to);
    }

    private static @Nullable JavaBody ofText(SqlType to) {
        JavaBody parsed = row -> TextValues.parse(to.kind(), row.text(0), ZoneOffset.UTC);
        if (to.is(PgType.BOOL) || to.is(PgType.UUID)) {
            return parsed;
        } else if (to.isFixedNumeric()) {
            return row -> Casts.readNumeric(row.text(0), to);
        }
        Pattern form =
                Numbers.isNumber(to) ? PLAIN_NUMBER : to.is(PgType.DATE) || to.is(PgType.TIMESTAMP) ? ISO_TIME : null;
        return form == null
                ? null
                : row -> {
                    JavaBody.Declined.unless(form.matcher(row.text(0)).matches());
                    return parsed.apply(row);
                };
    }

    /** A cast of a number or a truth to a number as DuckDB does it, which rounds a double itself and not its first 15 digits. */
    public static JavaBody plain(SqlType from, SqlType to) {
        if (!Numbers.isExact(to)) {
            return to.is(PgType.FLOAT4)
                    ? row -> FloatBodies.inRange((float) row.real(0), Double.isFinite(row.real(0)), false)
                    : row -> row.real(0);
        } else if (from.is(PgType.BOOL)) {
            return row -> row.whole(0);
        } else if (Numbers.isExact(from) || to.isInteger()) {
            return row -> Folding.number((Number) row.value(0), to);
        }
        double unit = Math.pow(10, to.scale());
        double limit = Math.pow(10, to.precision());
        return row -> {
            double units = FloatBodies.halfAway(row.real(0) * unit);
            if (!(Math.abs(units) < limit)) {
                throw SqlState.NUMERIC_OUT_OF_RANGE.error("numeric field overflow");
            }
            return Math.abs(units) < 0x1p63
                    ? BigDecimal.valueOf((long) units, to.scale())
                    : new BigDecimal(units).movePointLeft(to.scale());
        };
    }
}
