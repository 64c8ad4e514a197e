package io.minitable.gateway.copy;

import io.minitable.core.SqlState;
import io.minitable.gateway.settings.Encodings;
import io.minitable.types.value.TextValues;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of one COPY are laid out.
 *
 * @param forceQuote names of columns, or {@code *} for all, here and in the other two lists
 */
record CopyOptions(
        Format format,
        char delimiter,
        String nullText,
        @Nullable String defaultText,
        Header header,
        char quote,
        char escape,
        List<String> forceQuote,
        List<String> forceNotNull,
        List<String> forceNull) {
    static final SqlState BAD_FORMAT = new SqlState("22P04");

    private static final Set<String> CSV_OPTIONS =
            Set.of("quote", "escape", "force_quote", "force_not_null", "force_null");
    private static final Set<String> TEXT_OPTIONS = Set.of("delimiter", "null", "default", "header");
    private static final Set<String> COMMON_OPTIONS = Set.of("format", "encoding", "freeze");

    enum Format {
        TEXT,
        CSV,
        BINARY
    }

    enum Header {
        ABSENT,
        PRESENT,
        MUST_MATCH
    }

    CopyOptions {
        boolean escapesInText = delimiter == '\\' || delimiter == '.' || Character.isLetterOrDigit(delimiter);
        if (format == Format.CSV ? delimiter == quote : escapesInText) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("COPY delimiter cannot be \"" + delimiter + "\"");
        }
        if (nullText.equals(defaultText)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("COPY's NULL and DEFAULT texts must differ");
        }
        if (nullText.chars().anyMatch(each -> each == delimiter || each == '\n' || each == '\r')) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("COPY's NULL text cannot hold the delimiter or a line break");
        }
    }

    static CopyOptions of(Map<String, List<String>> given) {
        Format format = format(single(given, "format", "text"));
        given.keySet().forEach(name -> requireApplies(name, format));
        Encodings.requireUtf8(single(given, "encoding", "UTF8"));
        boolean csv = format == Format.CSV;
        char quote = character(given, "quote", '"');
        return new CopyOptions(
                format,
                character(given, "delimiter", csv ? ',' : '\t'),
                single(given, "null", csv ? "" : "\\N"),
                given.containsKey("default") ? single(given, "default", "") : null,
                header(single(given, "header", "false")),
                quote,
                character(given, "escape", quote),
                given.getOrDefault("force_quote", List.of()),
                given.getOrDefault("force_not_null", List.of()),
                given.getOrDefault("force_null", List.of()));
    }

    /** Which of the columns a list such as {@link #forceQuote} names. */
    static BitSet positions(List<String> named, List<String> columns) {
        BitSet positions = new BitSet();
        for (String name : named) {
            if (name.equals("*")) {
                positions.set(0, columns.size());
            } else if (columns.contains(name)) {
                positions.set(columns.indexOf(name));
            } else {
                throw new SqlState("42P10").error("column \"" + name + "\" is not referenced by COPY");
            }
        }
        return positions;
    }

    private static void requireApplies(String name, Format format) {
        boolean csvOnly = CSV_OPTIONS.contains(name);
        boolean notBinary = TEXT_OPTIONS.contains(name);
        if (!csvOnly && !notBinary && !COMMON_OPTIONS.contains(name)) {
            throw SqlState.SYNTAX_ERROR.error("option \"" + name + "\" not recognized");
        }
        if ((csvOnly && format != Format.CSV) || (notBinary && format == Format.BINARY)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "COPY option \"" + name + "\" does not apply to format " + format);
        }
    }

    private static Format format(String name) {
        try {
            return Format.valueOf(name.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException unknown) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("COPY format \"" + name + "\" not recognized");
        }
    }

    private static Header header(String value) {
        if (value.equalsIgnoreCase("match")) {
            return Header.MUST_MATCH;
        }
        return TextValues.parseBoolean(value) ? Header.PRESENT : Header.ABSENT;
    }

    private static char character(Map<String, List<String>> given, String name, char fallback) {
        String value = single(given, name, String.valueOf(fallback));
        if (value.length() != 1 || value.charAt(0) > Byte.MAX_VALUE || "\r\n".contains(value)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "COPY " + name + " must be one ASCII character, and no line break");
        }
        return value.charAt(0);
    }

    private static String single(Map<String, List<String>> given, String name, String fallback) {
        return String.join(",", given.getOrDefault(name, List.of(fallback)));
    }
}
