package io.minitable.types.value;

import io.minitable.core.ArrayText;
import io.minitable.core.Spaces;
import io.minitable.core.json.JsonbWriter;
import java.math.BigDecimal;
import java.time.Clock;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** PostgreSQL's input and output functions. The zone is the session's. */
public final class TextValues {
    private static final long MAX_OID = 0xffff_ffffL;
    private static final Pattern UUID_DIGITS = Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");
    private static final Pattern WORD = Pattern.compile("\\S+");

    private TextValues() {}

    /** For text that is read outside of any transaction. */
    public static Object parse(PgType type, String text, ZoneId zone) {
        return parse(type, text, Clock.system(zone));
    }

    /** The clock has the session's zone, and gives 'now' and 'today' their meaning. */
    public static Object parse(PgType type, String text, Clock clock) {
        return switch (type) {
            case TEXT, VARCHAR, BPCHAR, UNKNOWN, JSON, VOID -> text;
            case NAME -> Names.cut(text);
            case JSONB -> JsonbWriter.normalize(text);
            case CHAR -> text.isEmpty() ? text : text.substring(0, text.offsetByCodePoints(0, 1));
            case BOOL -> parseBoolean(text);
            case BYTEA -> ByteaText.parse(text);
            case INT2 -> (short) NumberText.parseInteger(type.sqlName(), text, Short.MIN_VALUE, Short.MAX_VALUE);
            case INT4 -> (int) NumberText.parseInteger(type.sqlName(), text, Integer.MIN_VALUE, Integer.MAX_VALUE);
            case INT8 -> NumberText.parseInteger(type.sqlName(), text, Long.MIN_VALUE, Long.MAX_VALUE);
            case OID, REGPROC, REGCLASS, REGTYPE, REGNAMESPACE ->
                NumberText.parseInteger(type.sqlName(), text, Integer.MIN_VALUE, MAX_OID) & MAX_OID;
            case FLOAT4 -> NumberText.parseFloat(text);
            case FLOAT8 -> NumberText.parseDouble(text);
            case NUMERIC -> NumberText.parseNumeric(text);
            case DATE -> DateTimeParser.date(text, clock);
            case TIME -> DateTimeParser.time(text);
            case TIMESTAMP -> DateTimeParser.timestamp(text, clock);
            case TIMESTAMPTZ -> DateTimeParser.instant(text, clock);
            case INTERVAL -> IntervalText.parse(text);
            case UUID -> parseUuid(text);
            case INET, CIDR -> Network.parse(type, text).encoded();
            case INT2VECTOR, OIDVECTOR ->
                WORD.matcher(text)
                        .results()
                        .map(word -> parse(type.element(), word.group(), clock))
                        .toList();
            default -> ArrayText.parse(text, element -> parse(type.element(), element, clock));
        };
    }

    public static String format(PgType type, Object value, ZoneId zone) {
        return switch (value) {
            case String text -> type.isNetwork() ? Network.decode(text).format(type) : text;
            case Boolean truth -> truth ? "t" : "f";
            case Double number -> NumberText.formatDouble(number);
            case Float number -> NumberText.formatFloat(number);
            case BigDecimal number -> number.toPlainString();
            case byte[] bytes -> ByteaText.format(bytes);
            case LocalDate date -> DateTimeText.date(date);
            case LocalTime time -> DateTimeText.time(time);
            case LocalDateTime local -> DateTimeText.timestamp(local);
            case Instant instant -> DateTimeText.instant(instant, zone);
            case Interval interval -> IntervalText.format(interval);
            case List<?> numbers
            when type.isVector() -> numbers.stream().map(String::valueOf).collect(Collectors.joining(" "));
            case List<?> elements -> ArrayText.format(elements, element -> format(type.element(), element, zone));
            default -> value.toString();
        };
    }

    public static boolean parseBoolean(String text) {
        return switch (Spaces.trim(text).toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw BadInput.syntax("boolean", text);
        };
    }

    private static UUID parseUuid(String text) {
        boolean braced = text.startsWith("{") && text.endsWith("}");
        String bare = braced ? text.substring(1, text.length() - 1) : text;
        if (!UUID_DIGITS.matcher(bare).matches()) {
            throw BadInput.syntax("uuid", text);
        }
        String digits = bare.replace("-", "");
        return new UUID(HexFormat.fromHexDigitsToLong(digits, 0, 16), HexFormat.fromHexDigitsToLong(digits, 16, 32));
    }
}
