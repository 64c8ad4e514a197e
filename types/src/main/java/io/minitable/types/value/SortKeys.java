package io.minitable.types.value;

import io.minitable.core.json.Json;
import java.math.BigDecimal;
import java.util.List;

/**
 * Texts that are equal and sort as PostgreSQL's values do, so that the engine can compare, group and sort by them. No key
 * is the start of another, so keys can be joined.
 */
public final class SortKeys {
    /** Puts every exponent and every count in range, at the same width. */
    private static final int MIDDLE = 50_000_000;

    private SortKeys() {}

    /** The sign, then the exponent, then the digits. A negative number has the last two turned around. */
    public static String of(BigDecimal number) {
        int sign = number.signum();
        if (sign == 0) {
            return "1";
        }
        StringBuilder key =
                new StringBuilder().append(1 + sign).append(MIDDLE + sign * (number.precision() - number.scale()));
        String digits = number.unscaledValue().abs().toString();
        int end = digits.length();
        while (digits.charAt(end - 1) == '0') {
            end--;
        }
        for (int place = 0; place < end; place++) {
            key.append(sign > 0 ? digits.charAt(place) : (char) ('0' + '9' - digits.charAt(place)));
        }
        return key.append(sign > 0 ? '!' : '~').toString();
    }

    /** As {@code jsonb} sorts: by kind, then by size, then part by part. An empty array at the top comes first. */
    public static String of(Json value) {
        return value.kind() == Json.Kind.ARRAY && value.elements().isEmpty() ? "" : nested(value);
    }

    private static String nested(Json value) {
        return switch (value.kind()) {
            case NULL -> "0";
            case STRING -> "1" + ofString(value.string());
            case NUMBER -> "2" + of(value.number());
            case BOOLEAN -> "3" + value.text();
            case ARRAY ->
                "4" + counted(value.elements().stream().map(SortKeys::nested).toList());
            case OBJECT ->
                "5"
                        + counted(value.sortedMembers().entrySet().stream()
                                .map(member -> ofString(member.getKey()) + nested(member.getValue()))
                                .toList());
        };
    }

    private static String counted(List<String> keys) {
        return (MIDDLE + keys.size()) + String.join("", keys);
    }

    private static String ofString(String text) {
        return text.replace("\1", "\1\2") + "\1\1";
    }
}
