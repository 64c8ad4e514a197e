package io.minitable.types.batch;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;

/** Converts between the raw values of {@link CellType} and the Java values that callers use. */
public final class JavaValues {
    /** DuckDB's infinite timestamps and dates are these numbers and their negations. */
    private static final long INFINITE_MICROS = Long.MAX_VALUE;

    private static final int INFINITE_DAYS = Integer.MAX_VALUE;
    private static final HexFormat BYTE_ESCAPES = HexFormat.of().withPrefix("\\x");

    private JavaValues() {}

    public static String elementOf(String listType) {
        return listType.substring(0, listType.lastIndexOf('['));
    }

    public static Object fromRaw(CellType cell, Object raw) {
        return switch (cell) {
            case DATE -> date((int) raw);
            case TIMESTAMP -> timestamp((long) raw);
            case TIMESTAMPTZ -> instant((long) raw);
            case TIME -> LocalTime.parse((String) raw);
            case INTERVAL -> EngineInterval.parse((String) raw);
            case SMALL_INTEGER -> Long.parseLong((String) raw);
            case LIST -> new ListText((String) raw);
            default -> raw;
        };
    }

    public static boolean isInfinite(CellType cell, Object raw) {
        return switch (cell) {
            case DATE -> Math.abs((int) raw) == INFINITE_DAYS;
            case TIMESTAMP, TIMESTAMPTZ -> Math.abs((long) raw) == INFINITE_MICROS;
            default -> false;
        };
    }

    private static LocalDate date(int days) {
        if (Math.abs(days) == INFINITE_DAYS) {
            return days > 0 ? LocalDate.MAX : LocalDate.MIN;
        }
        return LocalDate.ofEpochDay(days);
    }

    private static LocalDateTime timestamp(long micros) {
        if (Math.abs(micros) == INFINITE_MICROS) {
            return micros > 0 ? LocalDateTime.MAX : LocalDateTime.MIN;
        }
        return LocalDateTime.ofEpochSecond(
                Math.floorDiv(micros, 1_000_000), Math.floorMod(micros, 1_000_000) * 1_000, ZoneOffset.UTC);
    }

    private static Instant instant(long micros) {
        if (Math.abs(micros) == INFINITE_MICROS) {
            return micros > 0 ? Instant.MAX : Instant.MIN;
        }
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    public static Object toRaw(String type, CellType cell, Object value) {
        return switch (cell) {
            case SMALLINT -> ((Number) value).shortValue();
            case INTEGER -> ((Number) value).intValue();
            case BIGINT -> ((Number) value).longValue();
            case HUGEINT -> value instanceof BigInteger ? value : new BigInteger(value.toString());
            case DECIMAL -> ((BigDecimal) value).setScale(scaleOf(type), RoundingMode.HALF_UP);
            case DATE -> Math.clamp(((LocalDate) value).toEpochDay(), -INFINITE_DAYS, INFINITE_DAYS);
            case TIMESTAMP, TIMESTAMPTZ -> micros(value);
            case LIST -> value instanceof ListText(String text) ? text : listText(elementOf(type), (List<?>) value);
            case INTERVAL, TIME, SMALL_INTEGER, OTHER -> value.toString();
            default -> value;
        };
    }

    public static int precisionOf(String decimalType) {
        return Integer.parseInt(decimalType.substring(decimalType.indexOf('(') + 1, decimalType.indexOf(',')));
    }

    public static int scaleOf(String decimalType) {
        return Integer.parseInt(decimalType
                .substring(decimalType.indexOf(',') + 1, decimalType.length() - 1)
                .strip());
    }

    private static long micros(Object value) {
        Instant instant = value instanceof LocalDateTime local ? local.toInstant(ZoneOffset.UTC) : (Instant) value;
        try {
            return Math.addExact(Math.multiplyExact(instant.getEpochSecond(), 1_000_000), instant.getNano() / 1000);
        } catch (ArithmeticException beyondAnyFiniteTimestamp) {
            return instant.getEpochSecond() > 0 ? INFINITE_MICROS : -INFINITE_MICROS;
        }
    }

    private static String listText(String elementType, List<?> elements) {
        var text = new StringJoiner(", ", "[", "]");
        for (Object element : elements) {
            if (element == null) {
                text.add("NULL");
            } else if (element instanceof List<?> nested) {
                text.add(listText(elementOf(elementType), nested));
            } else {
                String plain = elementText(elementType, element);
                text.add("'" + plain.replace("\\", "\\\\").replace("'", "\\'") + "'");
            }
        }
        return text.toString();
    }

    public static String escapeBytes(byte[] value) {
        return BYTE_ESCAPES.formatHex(value);
    }

    private static String elementText(String type, Object element) {
        if (element instanceof LocalDate || element instanceof LocalDateTime || element instanceof Instant) {
            CellType cell = element instanceof LocalDate ? CellType.DATE : CellType.TIMESTAMP;
            Object raw = toRaw(type, cell, element);
            if (isInfinite(cell, raw)) {
                return ((Number) raw).longValue() > 0 ? "infinity" : "-infinity";
            }
            // ISO 8601 puts a plus before a year of five digits, as in +12000-01-01, and DuckDB refuses that.
            return element.toString().replace("+", "");
        }
        return switch (element) {
            case byte[] bytes -> escapeBytes(bytes);
            case BigDecimal number -> number.toPlainString();
            default -> element.toString();
        };
    }
}
