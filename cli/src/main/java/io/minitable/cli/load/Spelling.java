package io.minitable.cli.load;

import io.minitable.cli.load.FileOptions.DateOrder;
import io.minitable.core.ArrayText;
import io.minitable.core.MinitableException;
import io.minitable.core.json.Json;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.sql.Types;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rewrites a value from the way that the options say the file spells it to the way that a gateway reads it. */
final class Spelling {
    private static final Pattern YEAR_LAST = Pattern.compile("(?s)\\s*(\\d{1,2})[-./](\\d{1,2})[-./](\\d+)(.*)");
    private static final Pattern WITH_DECIMAL_COMMA =
            Pattern.compile("\\s*[-+]?([1-9]\\d{0,2}([.\\h']\\d{3})+|\\d*)(,\\d*)?([eE][-+]?\\d+)?\\s*");
    private static final Pattern WITH_GROUPED_DIGITS =
            Pattern.compile("\\s*[-+]?[1-9]\\d{0,2}([,\\h']\\d{3})+(\\.\\d*)?\\s*");
    private static final Pattern WHOLE_WITH_POINT = Pattern.compile("(-?\\d+)\\.(0+)");

    private final FileOptions options;
    private final Target target;
    private final Supplier<String> place;

    Spelling(FileOptions options, Target target, Supplier<String> place) {
        this.options = options;
        this.target = target;
        this.place = place;
    }

    /** The value for the column at a position, or nothing for NULL. */
    Optional<String> of(int position, Value value) {
        int type = target.types().get(position);
        boolean isJsonString = type == Target.JSON && value.kind() == Value.Kind.JSON_STRING;
        boolean canBeEmpty = type == Types.VARCHAR || type == Types.CHAR || type == Types.BINARY || isJsonString;
        String text = value.text();
        boolean mayMeanNull = !canBeEmpty || value.kind() != Value.Kind.QUOTED;
        if (text == null || (mayMeanNull && options.nulls.contains(text)) || (!canBeEmpty && text.isBlank())) {
            return Optional.empty();
        }
        boolean isNumber = value.kind() == Value.Kind.NUMBER;
        return Optional.of(
                switch (type) {
                    case Types.SMALLINT, Types.INTEGER, Types.BIGINT ->
                        whole(isNumber ? text : number(position, text), isNumber);
                    case Types.REAL, Types.DOUBLE, Types.NUMERIC -> isNumber ? text : number(position, text);
                    case Types.DATE, Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE ->
                        time(position, text, value.kind());
                    case Types.ARRAY -> array(position, text.strip(), value.kind());
                    case Target.JSON -> isJsonString ? Json.quoted(text) : text;
                    default -> text;
                });
    }

    /** An array is spelled as PostgreSQL or JSON does. Commas part its elements, so its numbers are always plain. */
    private String array(int position, String text, Value.Kind kind) {
        List<@Nullable Object> elements;
        try {
            elements = text.startsWith("[")
                    ? Json.of(text).elements().stream()
                            .<@Nullable Object>map(Spelling::scalar)
                            .toList()
                    : ArrayText.parse(text, element -> element);
        } catch (MinitableException malformed) {
            throw bad(position, text, "is not an array of one dimension", "Write it as [\"a\", \"b\"] or as {a,b}.");
        }
        return ArrayText.format(elements, element -> switch (target.elementType(position)) {
            case Types.SMALLINT, Types.INTEGER, Types.BIGINT -> whole((String) element, kind == Value.Kind.NUMBER);
            case Types.DATE, Types.TIMESTAMP -> time(position, (String) element, kind);
            default -> (String) element;
        });
    }

    private static @Nullable String scalar(Json element) {
        if (!element.isScalar()) {
            throw ArrayText.manyDimensions();
        }
        return element.unquoted(Json::text);
    }

    /** Data frames write the integers of a column that has gaps as 12.0. In text, three zeros might be a group of digits. */
    private static String whole(String number, boolean hasNoGroups) {
        if (number.indexOf('.') < 0) {
            return number;
        }
        Matcher whole = WHOLE_WITH_POINT.matcher(number);
        return whole.matches() && (hasNoGroups || whole.group(2).length() < 3) ? whole.group(1) : number;
    }

    private String time(int position, String text, Value.Kind kind) {
        return kind == Value.Kind.INSTANT ? inSessionZone(position, text) : date(position, text);
    }

    /** A {@code date} or a {@code timestamp} takes the fields as they are written, and ignores their offset. */
    private String inSessionZone(int position, String instant) {
        if (target.zone().normalized().equals(ZoneOffset.UTC)) {
            return instant;
        }
        try {
            return TextValues.format(
                    PgType.TIMESTAMPTZ, TextValues.parse(PgType.TIMESTAMPTZ, instant, target.zone()), target.zone());
        } catch (MinitableException outOfRange) {
            throw bad(position, instant, "is out of range", "Correct the value, or name it with --null.");
        }
    }

    private String number(int position, String value) {
        if (options.decimalComma) {
            if (WITH_DECIMAL_COMMA.matcher(value).matches()) {
                return value.replaceAll("[.\\h']", "").replace(',', '.');
            }
            if (value.contains(".")) {
                throw bad(position, value, "is not a number with a decimal comma", "Leave out --decimal-comma.");
            }
        }
        if (options.groupedDigits && WITH_GROUPED_DIGITS.matcher(value).matches()) {
            return value.replaceAll("[,\\h']", "");
        }
        if (value.indexOf(',') >= 0) {
            throw bad(
                    position,
                    value,
                    "is not a plain number",
                    "For 1.234,5 pass --decimal-comma. For 1,234.5 pass --grouped-digits.");
        }
        return value;
    }

    private String date(int position, String value) {
        Matcher date = YEAR_LAST.matcher(value);
        if (!date.matches()) {
            return value;
        }
        if (date.group(3).length() != 4) {
            throw bad(position, value, "has no year of four digits", "Save dates as in 2024-12-31.");
        }
        if (options.dateOrder == null) {
            throw bad(
                    position, value, "does not say whether days or months come first", "Pass --date-order dmy or mdy.");
        }
        boolean dayFirst = options.dateOrder == DateOrder.DMY;
        return date.group(3) + "-" + date.group(dayFirst ? 2 : 1) + "-" + date.group(dayFirst ? 1 : 2) + date.group(4);
    }

    private RuntimeException bad(int position, String value, String cause, String hint) {
        return RowSource.badFile(
                place.get() + ", column " + target.columns().get(position), "\"" + value + "\" " + cause, hint);
    }
}
