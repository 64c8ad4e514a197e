package io.minitable.core;

import io.minitable.core.json.Json;
import java.math.BigDecimal;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The cell of an array: a JSON array of strings and nulls. It is text, so that whatever stores, codes or caches text serves
 * arrays too. A date or a time is its number as in {@link Cells}, bytes are hexadecimal, and a numeric has no exponent.
 */
public final class ArrayCells {
    private ArrayCells() {}

    public static String format(List<?> elements) {
        return Json.strings(elements.stream().map(ArrayCells::formatElement));
    }

    private static @Nullable String formatElement(@Nullable Object element) {
        return switch (element) {
            case null -> null;
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case BigDecimal number -> number.toPlainString();
            case Temporal time -> Long.toString(Cells.asLong(time));
            default -> element.toString();
        };
    }

    static List<@Nullable Object> parse(ColumnType elementType, String cell) {
        List<@Nullable Object> elements = new ArrayList<>();
        for (String text : Json.parseStrings(cell)) {
            elements.add(text == null ? null : parseElement(elementType, text));
        }
        return Collections.unmodifiableList(elements);
    }

    private static Object parseElement(ColumnType type, String text) {
        return switch (type.kind()) {
            case BYTEA -> HexFormat.of().parseHex(text);
            case BOOLEAN -> Boolean.valueOf(text);
            case UUID -> UUID.fromString(text);
            case REAL -> Float.valueOf(text);
            case DOUBLE -> Double.valueOf(text);
            case NUMERIC -> new BigDecimal(text);
            case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ ->
                Cells.decodeFromKey(type, Cells.encodeForKey(Long.valueOf(text)));
            case TEXT, VARCHAR, CHAR, JSONB, ARRAY -> text;
        };
    }
}
