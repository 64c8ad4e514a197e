package io.minitable.core;

import static java.util.Objects.requireNonNull;

import io.minitable.core.json.JsonbWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The type of a stored column.
 *
 * @param precision the digits of a {@code numeric} or the characters of a {@code varchar} or {@code char}; otherwise, or with no limit, 0
 * @param scale the digits after the point of a {@code numeric}; otherwise 0
 * @param elementKind that of an array's elements, to which the precision and the scale then belong
 */
public record ColumnType(
        Kind kind, int precision, int scale, @Nullable Kind elementKind) {
    public static final ColumnType TEXT = of(Kind.TEXT);
    public static final ColumnType SMALLINT = of(Kind.SMALLINT);
    public static final ColumnType INTEGER = of(Kind.INTEGER);
    public static final ColumnType BIGINT = of(Kind.BIGINT);
    public static final ColumnType REAL = of(Kind.REAL);
    public static final ColumnType DOUBLE = of(Kind.DOUBLE);
    public static final ColumnType BOOLEAN = of(Kind.BOOLEAN);
    public static final ColumnType DATE = of(Kind.DATE);
    public static final ColumnType TIMESTAMP = of(Kind.TIMESTAMP);
    public static final ColumnType TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
    public static final ColumnType BYTEA = of(Kind.BYTEA);
    public static final ColumnType UUID = of(Kind.UUID);

    public static final ColumnType JSONB = of(Kind.JSONB);

    public static final int MAX_NUMERIC_PRECISION = 38;
    private static final Instant FIRST_INSTANT = Instant.parse("-4713-11-24T00:00:00Z");
    private static final Instant END_INSTANT = Instant.parse("+294000-01-01T00:00:00Z");

    /** The types that a table may hold, each with its SQL name and the Java class of its values. */
    public enum Kind {
        TEXT("text", String.class),
        VARCHAR("character varying", String.class),
        SMALLINT("smallint", Short.class),
        INTEGER("integer", Integer.class),
        BIGINT("bigint", Long.class),
        REAL("real", Float.class),
        DOUBLE("double precision", Double.class),
        NUMERIC("numeric", BigDecimal.class),
        BOOLEAN("boolean", Boolean.class),
        DATE("date", LocalDate.class),
        TIMESTAMP("timestamp without time zone", LocalDateTime.class),
        TIMESTAMPTZ("timestamp with time zone", Instant.class),
        BYTEA("bytea", byte[].class),
        UUID("uuid", java.util.UUID.class),
        CHAR("character", String.class),
        JSONB("jsonb", String.class),
        ARRAY("array", List.class);

        private final String sqlName;
        private final Class<?> javaClass;

        Kind(String sqlName, Class<?> javaClass) {
            this.sqlName = sqlName;
            this.javaClass = javaClass;
        }

        public String sqlName() {
            return sqlName;
        }

        public Class<?> javaClass() {
            return javaClass;
        }
    }

    public ColumnType {
        if (kind == Kind.NUMERIC
                && (precision < 1 || precision > MAX_NUMERIC_PRECISION || scale < 0 || scale > precision)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a numeric column needs a precision from 1 to 38, and a scale from 0 to its precision",
                    "Write, for example, numeric(18,4).");
        }
        if ((kind == Kind.ARRAY) != (elementKind != null)
                || elementKind == Kind.ARRAY
                || elementKind == Kind.CHAR
                || elementKind == Kind.JSONB) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a column cannot hold arrays of char(n), of jsonb or of arrays",
                    "Use text[], or one jsonb that holds an array.");
        }
        if (kind == Kind.CHAR && (precision < 1 || precision > RowValue.MAX_BYTES)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a char column needs a length from 1 to " + RowValue.MAX_BYTES,
                    "Write, for example, char(2), or use text.");
        }
    }

    public ColumnType(Kind kind, int precision, int scale) {
        this(kind, precision, scale, null);
    }

    public static ColumnType of(Kind kind) {
        return new ColumnType(kind, 0, 0);
    }

    public static ColumnType numeric(int precision, int scale) {
        return new ColumnType(Kind.NUMERIC, precision, scale);
    }

    public static ColumnType varchar(int maxCharacters) {
        return new ColumnType(Kind.VARCHAR, maxCharacters, 0);
    }

    /** The type of arrays of one dimension of this type. */
    public ColumnType array() {
        return new ColumnType(Kind.ARRAY, precision, scale, kind);
    }

    public ColumnType element() {
        return new ColumnType(requireNonNull(elementKind, "not an array"), precision, scale);
    }

    /** Whether the hash of keys is defined for it. */
    public boolean canBeKey() {
        return switch (kind) {
            case REAL, DOUBLE, NUMERIC, CHAR, JSONB, ARRAY -> false;
            case TEXT, VARCHAR, SMALLINT, INTEGER, BIGINT, BOOLEAN, DATE, TIMESTAMP, TIMESTAMPTZ, BYTEA, UUID -> true;
        };
    }

    /**
     * The value as this type stores it, or the error that PostgreSQL gives on assignment. Besides the type's own
     * class, it takes any integer for a number, a float for a double, and an offset time for an instant.
     */
    public Object coerce(Object value) {
        return switch (value) {
            case Byte _, Short _, Integer _, Long _ -> fromInteger(((Number) value).longValue());
            case Float real when kind == Kind.DOUBLE -> real.doubleValue();
            case OffsetDateTime time -> coerce(time.toInstant());
            case Object other when !kind.javaClass.isInstance(other) -> throw mismatch(other);
            case String text when kind == Kind.JSONB -> JsonbWriter.normalize(fitText(text));
            case String text when kind == Kind.CHAR -> padded(fitText(text));
            case String text -> fitText(text);
            case List<?> elements -> fitElements(elements);
            case BigDecimal decimal -> fitNumeric(decimal);
            case Instant instant -> fitTime(instant);
            case LocalDateTime time -> LocalDateTime.ofInstant(fitTime(time.toInstant(ZoneOffset.UTC)), ZoneOffset.UTC);
            case LocalDate date ->
                LocalDate.ofInstant(fitTime(date.atStartOfDay().toInstant(ZoneOffset.UTC)), ZoneOffset.UTC);
            default -> value;
        };
    }

    private Object fromInteger(long number) {
        if ((kind == Kind.SMALLINT && number != (short) number) || (kind == Kind.INTEGER && number != (int) number)) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error(kind.sqlName + " out of range");
        }
        return switch (kind) {
            case SMALLINT -> (short) number;
            case INTEGER -> (int) number;
            case BIGINT -> number;
            case REAL -> (float) number;
            case DOUBLE -> (double) number;
            case NUMERIC -> fitNumeric(BigDecimal.valueOf(number));
            default -> throw mismatch(number);
        };
    }

    private String fitText(String text) {
        for (int i = 0; i < text.length(); ) {
            int codePoint = text.codePointAt(i);
            if (codePoint == 0 || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
                throw SqlState.INVALID_CHARACTER.error("text cannot hold the character U+%04X".formatted(codePoint));
            }
            i += Character.charCount(codePoint);
        }
        if (precision == 0 || text.codePointCount(0, text.length()) <= precision) {
            return text;
        }
        int end = text.offsetByCodePoints(0, precision);
        if (text.substring(end).chars().anyMatch(character -> character != ' ')) {
            throw SqlState.STRING_TOO_LONG.error("value too long for type " + this);
        }
        return text.substring(0, end);
    }

    private String padded(String text) {
        return text + " ".repeat(precision - text.codePointCount(0, text.length()));
    }

    private List<@Nullable Object> fitElements(List<?> elements) {
        ColumnType type = element();
        return elements.stream()
                .<@Nullable Object>map(each -> each == null ? null : type.coerce(each))
                .toList();
    }

    private BigDecimal fitNumeric(BigDecimal decimal) {
        // Judged by its exponent first, since rescaling 1e999999999 would not end.
        long wholeDigits = decimal.signum() == 0 ? Long.MIN_VALUE : (long) decimal.precision() - decimal.scale();
        if (wholeDigits < -scale) {
            return BigDecimal.valueOf(0, scale);
        }
        if (wholeDigits <= precision - scale) {
            BigDecimal rounded = decimal.setScale(scale, RoundingMode.HALF_UP);
            if (rounded.precision() <= precision) {
                return rounded;
            }
        }
        throw SqlState.NUMERIC_OUT_OF_RANGE.error("numeric field overflow: " + decimal + " does not fit " + this);
    }

    private Instant fitTime(Instant instant) {
        if (instant.isBefore(FIRST_INSTANT) || !instant.isBefore(END_INSTANT)) {
            throw SqlState.DATETIME_OVERFLOW.error(kind.sqlName + " out of range");
        }
        return instant.plusNanos(500).truncatedTo(ChronoUnit.MICROS);
    }

    private MinitableException mismatch(Object value) {
        return SqlState.DATATYPE_MISMATCH.error(
                "a " + value.getClass().getSimpleName() + " cannot be stored as " + this,
                "Pass a " + kind.javaClass.getSimpleName() + ".");
    }

    /** The name as PostgreSQL prints it. */
    @Override
    public String toString() {
        if (kind == Kind.ARRAY) {
            return element() + "[]";
        } else if (precision == 0) {
            return kind.sqlName;
        }
        return kind.sqlName + "(" + precision + (kind == Kind.NUMERIC ? "," + scale : "") + ")";
    }
}
