package io.minitable.sql.function;

import io.minitable.core.MinitableException;
import io.minitable.sql.syntax.Errors;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.Names;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.stream.Stream;

/** Writes conversions, where DuckDB's own would round, parse or print otherwise than PostgreSQL's. */
public final class Casts {
    /** A quotient or a float as the decimal digits that it stands for: 15 of them, or all that a large whole number has. */
    private static final String QUOTIENT_DIGITS =
            "CASE WHEN abs({0}) < 1e14 THEN printf('%.15g', {0}) ELSE CAST({0} AS VARCHAR) END";

    /** In the hexadecimal UTF-8 of a text, the most bytes that a name holds and that end with a whole character. */
    private static final String NAME_BYTES = "^((?:..){0," + Names.MAX_BYTES + "})(?:$|[^89AB])";

    /** There is no year 0. */
    private static final String YEAR = "([1-9]\\d{3}|0[1-9]\\d\\d|00[1-9]\\d|000[1-9])";

    private static final String UUID_DIGITS = "([[:xdigit:]]{4}-?){7}[[:xdigit:]]{4}";
    private static final String ISO_DATE = "\\s*" + YEAR + "(-\\d\\d?-\\d\\d?|/\\d\\d?/\\d\\d?)";
    private static final String ISO_TIME = "([01]?\\d|2[0-3]):\\d\\d(:[0-5]\\d(\\.\\d{1,6})?)?";

    /** The forms that DuckDB reads as PostgreSQL does. Hour 24, second 60 and odd offsets are left to the reader of literals. */
    static final String ISO_TIMESTAMP = ISO_DATE + "([ T]" + ISO_TIME + ")?";

    static final String ISO_OFFSET = "(Z|[-+](0\\d|1[0-5])(:?[0-5]\\d)?)";

    private Casts() {}

    public static String sql(String value, SqlType from, SqlType to) {
        return Template.fill(template(from, to), value);
    }

    /** Rounds away the error that doubles gather, so that {@code 29 / 100.0 * 100} equals 29. */
    static String settled(String quotient) {
        return Template.fill("CAST(" + QUOTIENT_DIGITS + " AS DOUBLE)", quotient);
    }

    private static String template(SqlType from, SqlType to) {
        if (to.is(PgType.NAME)) {
            return "decode(unhex(regexp_extract(hex(" + toText(from) + "), " + Template.text(NAME_BYTES) + ", 1)))";
        } else if (Coercions.isString(to.kind())) {
            return to.is(PgType.CHAR) ? "left(" + toText(from) + ", 1)" : toText(from);
        } else if (Coercions.isString(from.kind()) || from.is(PgType.JSON)) {
            return fromText(to);
        } else if (to.kind().isArray()) {
            if (Stream.of(from, to).anyMatch(type -> type.is(PgType.TIMESTAMPTZ_ARRAY))) {
                throw unsupported(from, to);
            }
            return "list_transform({0}, lambda item: "
                    + sql("item", from.element(), to.element()).replace("{", "{{") + ")";
        } else if (from.is(PgType.TIME) && to.is(PgType.INTERVAL)) {
            return "to_microseconds(epoch_us({0}))";
        } else if (from.is(PgType.INTERVAL)) {
            return "(TIME '00:00' + {0})";
        }
        return toNumberOrMoment(from, to);
    }

    /** Printing digits is slow, so a floating numeric that is not near a half is rounded as it is. */
    private static String toNumberOrMoment(SqlType from, SqlType to) {
        if (to.is(PgType.NUMERIC) && (from.is(PgType.FLOAT4) || from.is(PgType.FLOAT8))) {
            return "CASE WHEN NOT isfinite({0}) THEN "
                    + Template.error("0A000", "a numeric that is NaN or infinite is not supported") + " ELSE "
                    + fromDigits("printf('%." + (from.is(PgType.FLOAT4) ? 6 : 15) + "g', CAST({0} AS DOUBLE))", to)
                    + " END";
        } else if (from.isFloatingNumeric() && (to.isFixedNumeric() || to.isInteger())) {
            SqlType fixed = to.isInteger() ? SqlType.numeric(SqlType.MAX_DIGITS, 0) : to;
            String scaled = "abs({0}) * 1e" + fixed.scale();
            return Literals.cast(
                    "CASE WHEN " + scaled + " < 1e9 AND abs(" + scaled + " - floor(" + scaled + ") - 0.5) > 1e-4 THEN "
                            + Literals.cast(
                                    Literals.cast(
                                            "{0}", SqlType.numeric(Math.max(18 - fixed.scale(), 0), fixed.scale())),
                                    fixed)
                            + " ELSE " + fixedNumeric(QUOTIENT_DIGITS, fixed) + " END",
                    to);
        } else if (to.is(PgType.FLOAT4) && Literals.type(from).equals("DOUBLE")) {
            return FloatArithmetic.checked(Literals.cast("{0}", to));
        }
        return Literals.type(from).equals(Literals.type(to)) ? "{0}" : Literals.cast("{0}", to);
    }

    /**
     * A template that reads a fixed numeric from a text, with {@link #readNumeric}. DuckDB misreads exponents and passes the type's
     * precision, so it gets only plain digits that leave room for a carry.
     */
    private static String fixedNumeric(String text, SqlType to) {
        String exact = Literals.cast(
                InWorker.READ_NUMERIC.sql(
                        "written",
                        Template.text(Integer.toString(to.precision())),
                        Template.text(Integer.toString(to.scale()))),
                to);
        String plain = "-?\\d{1," + (to.wholeDigits() - 1) + "}(\\.\\d{1,20})?";
        return "invoke(lambda written: "
                + (to.wholeDigits() < 2
                        ? exact
                        : "CASE WHEN regexp_full_match(written, " + Template.text(plain) + ") THEN "
                                + Literals.cast("written", to) + " ELSE " + exact + " END")
                + ", " + text + ")";
    }

    /** Parses a numeric exactly, rounds it to the type's scale, and only then checks its range. */
    public static BigDecimal readNumeric(String text, SqlType to) {
        return (BigDecimal) Folding.number((Number) TextValues.parse(PgType.NUMERIC, text, ZoneOffset.UTC), to);
    }

    private static String fromDigits(String text, SqlType to) {
        return to.isFixedNumeric() ? fixedNumeric(text, to) : Literals.cast(text, to);
    }

    private static String toText(SqlType from) {
        return switch (from.kind()) {
            case TEXT, VARCHAR, NAME, CHAR, JSON, JSONB -> "{0}";
            case BPCHAR -> "rtrim({0}, ' ')";
            case BYTEA -> "('\\x' || lower(hex({0})))";
            case FLOAT4, FLOAT8 -> FloatText.template(from);
            case NUMERIC -> from.isFixedNumeric() ? numericText(from) : throwUnknownDigits();
            case DATE, TIMESTAMP ->
                "CASE WHEN {0} >= DATE '0001-01-01' THEN CAST({0} AS VARCHAR) ELSE replace(CAST({0} AS VARCHAR), ' (BC)', '') || ' BC' END";
            case INTERVAL -> intervalText();
            case INET, CIDR -> InWorker.NETWORK.sql(from.is(PgType.INET) ? "'shown inet'" : "'text of'", "{0}");
            case TIMESTAMPTZ -> throw unsupported(from, SqlType.TEXT);
            default -> from.kind().isArray() ? arrayText(from) : "CAST({0} AS VARCHAR)";
        };
    }

    /** DuckDB writes no zero before the point if the type has no digit there. */
    private static String numericText(SqlType type) {
        SqlType wider = SqlType.numeric(type.wholeDigits() + 1, type.scale());
        String text = "CAST(" + Literals.cast("{0}", wider) + " AS VARCHAR)";
        return wider.wholeDigits() == 0 ? "replace(" + text + ", '.', '0.')" : text;
    }

    private static String throwUnknownDigits() {
        throw Errors.unsupported(
                "turning an estimate that is computed in floating point into text",
                "Say how many digits you want: round(value, 2).");
    }

    /** PostgreSQL says "mon", uses the plural for -1, and marks a positive part that follows a negative one. */
    private static String intervalText() {
        return "regexp_replace(regexp_replace(replace(CAST({0} AS VARCHAR), 'month', 'mon'), '-1 (year|mon|day)\\b', '-1 \\1s', 'g'),"
                + " '(-\\d+ \\w+) (\\d)', '\\1 +\\2', 'g')";
    }

    /** A template for the text of an array's element, which is the {@code item} of a lambda. */
    static String elementText(SqlType array) {
        if (array.is(PgType.BPCHAR_ARRAY)) {
            return "item";
        }
        String text = sql("item", array.element(), SqlType.TEXT).replace("{", "{{");
        return array.is(PgType.BOOL_ARRAY) ? "left(" + text + ", 1)" : text;
    }

    private static String arrayText(SqlType array) {
        String element = elementText(array);
        String quoted =
                "CASE WHEN item IS NULL THEN 'NULL' WHEN regexp_matches(item, '(?i)^(null)?$|[{{}\",\\\\[:space:]]')"
                        + " THEN '\"' || regexp_replace(item, '[\"\\\\]', '\\\\\\0', 'g') || '\"' ELSE item END";
        String elements =
                "list_transform(list_transform({0}, lambda item: " + element + "), lambda item: " + quoted + ")";
        return array.kind().isVector()
                ? ArrayFunctions.joined(elements, "' '")
                : "('{{' || " + ArrayFunctions.joined(elements, "','") + " || '}')";
    }

    /** DuckDB reads more than PostgreSQL does, or reads it otherwise, so the text is first checked against a form. */
    private static String fromText(SqlType to) {
        String number = "\\s*[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?\\s*";
        return switch (to.kind()) {
            case INT2, INT4, INT8, OID -> checked("\\s*[-+]?\\d+\\s*", "22P02", to);
            case NUMERIC -> to.isFixedNumeric() ? fixedNumeric("{0}", to) : checked(number, "22P02", to);
            case FLOAT4, FLOAT8 -> inRange(checked(number + "|(?i)\\s*(nan|[-+]?inf(inity)?)\\s*", "22P02", to), to);
            case BOOL ->
                "CASE WHEN regexp_full_match({0}, '(?i)\\s*(t|tr|tru|true|y|ye|yes|on|1)\\s*') THEN true"
                        + " WHEN regexp_full_match({0}, '(?i)\\s*(f|fa|fal|fals|false|n|no|of|off|0)\\s*') THEN false"
                        + " ELSE " + invalid("22P02", to) + " END";
            case DATE, TIMESTAMP ->
                "CASE WHEN regexp_full_match({0}, '[1-9]\\d{{7}') THEN " + Literals.cast("strptime({0}, '%Y%m%d')", to)
                        + " WHEN regexp_full_match({0}, '" + (ISO_TIMESTAMP + ISO_OFFSET).replace("{", "{{")
                        + "?\\s*') THEN "
                        + Literals.cast(
                                "CAST(regexp_extract({0}, " + Template.text(ISO_TIMESTAMP) + ") AS TIMESTAMP)", to)
                        + " ELSE " + inAnyLayout(to, "'Z'") + " END";
            case TIME -> castOr("\\s*" + ISO_TIME + "\\s*", to, inAnyLayout(to, "'Z'"));
            case INTERVAL ->
                castOr(
                        "(?i)\\s*(-?\\d+ ?(years?|months?|mons?|weeks?|days?|hours?|minutes?|mins?|seconds?|secs?|milliseconds?|ms)\\s*)+"
                                + "|\\d+:\\d\\d:\\d\\d(\\.\\d{1,6})?|-?\\d+\\.\\d{1,6} ?seconds?",
                        to,
                        inAnyLayout(to, "'Z'"));
            case UUID -> checked(UUID_DIGITS + "|\\{" + UUID_DIGITS + "\\}", "22P02", to);
            case BYTEA ->
                "CASE WHEN starts_with({0}, '\\x') AND length({0}) % 2 = 0 THEN unhex(substr({0}, 3))"
                        + " WHEN NOT contains({0}, '\\') THEN encode({0}) ELSE " + invalid("22P02", to) + " END";
            case JSON ->
                "CASE WHEN " + JavaFunction.JSON_VALID.sql("{0}") + " = 'true' THEN {0} ELSE " + invalid("22P02", to)
                        + " END";
            case JSONB -> JavaFunction.JSONB_AT.sql("{0}");
            default -> {
                if (!to.kind().isArray() || to.kind().isVector()) {
                    throw unsupported(SqlType.TEXT, to);
                }
                yield ArrayFunctions.ofStrings(
                        JavaFunction.ARRAY_ELEMENTS.sql("{0}"),
                        sql("item", SqlType.TEXT, to.element()).replace("{", "{{"));
            }
        };
    }

    /** DuckDB reads a number that is too large for a float as an infinity, and one that is too small as zero. */
    private static String inRange(String parsed, SqlType to) {
        return "invoke(lambda parsed, written: CASE WHEN (isinf(parsed) OR parsed = 0)"
                + " AND regexp_matches(written, '^[^eE]*[1-9]') THEN "
                + Template.error("22003", "a number is out of range for type " + to) + " ELSE parsed END, " + parsed
                + ", {0})";
    }

    /** A template that reads a time as its literals are read, which is slow. The zone is SQL. */
    static String inAnyLayout(SqlType to, String zone) {
        String read = InWorker.READ_TIME.sql(Template.text(to.kind().catalogName()), "{0}", zone);
        return Literals.cast(to.is(PgType.INTERVAL) ? read : "make_timestamp(CAST(" + read + " AS BIGINT))", to);
    }

    private static String checked(String form, String code, SqlType to) {
        return castOr(form, to, invalid(code, to));
    }

    private static String castOr(String form, SqlType to, String otherwise) {
        return "CASE WHEN regexp_full_match({0}, " + Template.text(form) + ") THEN " + Literals.cast("{0}", to)
                + " ELSE " + otherwise + " END";
    }

    /** NULL text makes a NULL message, and DuckDB's {@code error} then gives NULL. */
    static String invalid(String code, SqlType type) {
        return "error('" + code + ": invalid input syntax for type " + type + ": \"' || left({0}, 100) || '\"')";
    }

    private static MinitableException unsupported(SqlType from, SqlType to) {
        return Errors.unsupported("a cast of a computed " + from + " to " + to);
    }
}
