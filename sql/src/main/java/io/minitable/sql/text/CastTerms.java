package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** Casts from and to text. Only the plainest spelling of a value is read, such as -12.50 or 2024-03-31. */
final class CastTerms {
    private static final int MAX_DIGITS = 18;
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);

    private CastTerms() {}

    static Term of(Terms terms, Term value, SqlType from, SqlType to) {
        if (Terms.isText(to)) {
            return toText(terms, value, from);
        } else if (from.is(PgType.JSONB) && to.is(PgType.JSON)) {
            return value;
        } else if (to.isInteger() && (Terms.isWhole(from) || from.isFixedNumeric())) {
            long unit = LongMath.saturatedPow(10, from.isFixedNumeric() ? from.scale() : 0);
            return terms.strict(
                    out -> setInteger(LongMath.divide(value.number, unit, RoundingMode.HALF_UP), to, out), value);
        } else if (to.isInteger() && from.isFloatingNumeric()) {
            return terms.strict(
                    out -> {
                        double number = Double.longBitsToDouble(value.number);
                        Declined.unless(number == Math.rint(number) && Math.abs(number) < 1e14);
                        return setInteger((long) number, to, out);
                    },
                    value);
        }
        Declined.unless(Terms.isText(from));
        return terms.strict(reader(value, to), value);
    }

    static Term toText(Terms terms, Term value, SqlType from) {
        if (from.is(PgType.BPCHAR)) {
            Term space = terms.constant(" ", SqlType.TEXT);
            return terms.strict(out -> StringTerms.trim(value, space, false, true, out), value);
        } else if (from.is(PgType.BOOL)) {
            return terms.strict(
                    out -> value.number == 0 ? out.set(FALSE, 0, FALSE.length) : out.set(TRUE, 0, TRUE.length), value);
        } else if (from.isInteger()) {
            return terms.strict(
                    out -> {
                        out.clear();
                        out.appendDigits(value.number);
                        return true;
                    },
                    value);
        }
        Declined.unless(Terms.isHeldAsText(from));
        return value;
    }

    private static Applied.Body reader(Term text, SqlType to) {
        if (to.isFixedNumeric()) {
            long limit = LongMath.pow(10, Math.min(to.precision(), MAX_DIGITS));
            return out -> {
                int missing = to.scale() - readDecimal(text, out);
                long unit = LongMath.saturatedPow(10, Math.abs(missing));
                long scaled = missing >= 0
                        ? LongMath.saturatedMultiply(out.number, unit)
                        : LongMath.divide(out.number, unit, RoundingMode.HALF_UP);
                Declined.unless(-limit < scaled && scaled < limit);
                return out.set(scaled);
            };
        }
        return switch (to.kind()) {
            case INT2, INT4, INT8 ->
                out -> {
                    Declined.unless(readDecimal(text, out) == 0);
                    return setInteger(out.number, to, out);
                };
            case FLOAT8, NUMERIC -> out -> out.set(Double.doubleToRawLongBits(readDouble(text, out)));
            case FLOAT4 ->
                out -> {
                    readDecimal(text, out);
                    return out.set(Float.floatToRawIntBits(Float.parseFloat(text.text())));
                };
            case BOOL ->
                out -> {
                    boolean truth = text.hasText(TRUE, 0, TRUE.length);
                    Declined.unless(truth || text.hasText(FALSE, 0, FALSE.length));
                    return out.set(truth);
                };
            case DATE -> out -> out.set(readDate(text));
            default -> throw new Declined();
        };
    }

    private static boolean setInteger(long value, SqlType type, Applied out) {
        int unused = Long.SIZE - type.kind().lengthBytes() * Byte.SIZE;
        Declined.unless(value << unused >> unused == value);
        return out.set(value);
    }

    /** Sets the number without its point, and returns how many digits came after that. */
    private static int readDecimal(Term text, Applied out) {
        boolean isNegative = text.length() > 0 && text.bytes[text.start] == '-';
        int first = isNegative ? text.start + 1 : text.start;
        Declined.unless(first < text.end && text.end - first <= 2 * MAX_DIGITS);
        long digits = 0;
        int scale = 0;
        for (int at = first; at < text.end; at++) {
            int digit = text.bytes[at] - '0';
            if (digit >= 0 && digit <= 9 && digits < Long.MAX_VALUE / 10) {
                digits = digits * 10 + digit;
            } else {
                Declined.unless(text.bytes[at] == '.' && scale == 0 && at < text.end - 1);
                scale = text.end - 1 - at;
            }
        }
        out.set(isNegative ? -digits : digits);
        Declined.unless(scale <= MAX_DIGITS);
        return scale;
    }

    /** The quotient of two doubles that are exact is the nearest double. Zero is parsed for the sake of its sign. */
    private static double readDouble(Term text, Applied out) {
        int scale = readDecimal(text, out);
        return out.number != 0 && Math.abs(out.number) < 1L << 53
                ? (double) out.number / (double) LongMath.pow(10, scale)
                : Double.parseDouble(text.text());
    }

    private static long readDate(Term text) {
        Declined.unless(text.length() == 10 && text.bytes[text.start + 4] == '-' && text.bytes[text.start + 7] == '-');
        int year = field(text, 0, 4, 9999);
        Month month = Month.of(field(text, 5, 7, 12));
        return LocalDate.of(year, month, field(text, 8, 10, month.length(Year.isLeap(year))))
                .toEpochDay();
    }

    /** The number from 1 to {@code max} that lies between two offsets. */
    private static int field(Term text, int from, int to, int max) {
        int value = 0;
        for (int at = text.start + from; at < text.start + to; at++) {
            Declined.unless(text.bytes[at] >= '0' && text.bytes[at] <= '9');
            value = value * 10 + text.bytes[at] - '0';
        }
        Declined.unless(value >= 1 && value <= max);
        return value;
    }
}
