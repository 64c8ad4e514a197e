package io.minitable.sql.compute;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.minitable.core.SqlState;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.JavaBody;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntUnaryOperator;

/** Functions on text. Positions and lengths count code points. */
final class TextBodies {
    /** A longer result is left to DuckDB, whose SQL has the limits on what a function may build. */
    private static final int MAX_BUILT_CHARACTERS = 1 << 14;

    private TextBodies() {}

    static void register(JavaBody.Registrar registrar) {
        registrar.implement("||(text, text)", row -> row.text(0).concat(row.text(1)));
        registrar.implement("concat(text...)", row -> joined(row, 0, ""));
        registrar.implement("concat_ws(text...)", row -> row.isNull(0) ? null : joined(row, 1, row.text(0)));
        registrar.implement("with padding(bpchar)", row -> row.text(0));
        registrar.implement("upper(text)", row -> mapped(row.text(0), Character::toUpperCase));
        registrar.implement("lower(text)", row -> mapped(row.text(0), Character::toLowerCase));
        registrar.implement("initcap(text)", row -> capitalized(row.text(0)));
        registrar.implement(
                "reverse(text)", row -> new StringBuilder(row.text(0)).reverse().toString());
        registrar.implement("length,char_length,character_length(text)", row -> length(row.text(0)));
        registrar.implement("octet_length(T) T=text|bpchar", row -> row.text(0).getBytes(UTF_8).length);
        registrar.implement(
                "ascii(text)", row -> row.text(0).isEmpty() ? 0 : row.text(0).codePointAt(0));
        registrar.implement("starts_with(text, text)", row -> row.text(0).startsWith(row.text(1)));
        registrar.implement("strpos(text, text)", row -> {
            int place = row.text(0).indexOf(sought(row));
            return place < 0 ? 0 : row.text(0).codePointCount(0, place) + 1;
        });
        registrar.implement("repeat(text, int4)", row -> {
            requireShort(row.text(0).length() * row.whole(1));
            return row.text(0).repeat((int) Math.max(row.whole(1), 0));
        });
        registrar.implement("replace(text, text, text)", row -> {
            String sought = sought(row);
            requireShort((long) row.text(0).length() * (row.text(2).length() - 1));
            return sought.isEmpty() ? row.text(0) : row.text(0).replace(sought, row.text(2));
        });
        registrar.implement(
                "md5(T) T=text|bytea",
                row -> md5(row.value(0) instanceof byte[] bytes
                                ? bytes
                                : row.text(0).getBytes(UTF_8))
                        .toString());
        registrar.implement("in width(text, int4)", row -> {
            requireShort(Math.abs(row.whole(1)));
            String spaces = " ".repeat((int) Math.max(Math.abs(row.whole(1)) - length(row.text(0)), 0));
            return row.whole(1) < 0 ? row.text(0) + spaces : spaces + row.text(0);
        });
        pieces(registrar);
    }

    private static void pieces(JavaBody.Registrar registrar) {
        registrar.implement(
                "left(text, int4)",
                row -> slice(row.text(0), 0, row.whole(1) + (row.whole(1) < 0 ? length(row.text(0)) : 0)));
        registrar.implement(
                "right(text, int4)",
                row -> slice(row.text(0), (row.whole(1) < 0 ? 0 : length(row.text(0))) - row.whole(1), Long.MAX_VALUE));
        registrar.implement(
                "substr,substring(text, int4)", row -> slice(row.text(0), row.whole(1) - 1, Long.MAX_VALUE));
        registrar.implement("substr,substring(text, int4, int4)", row -> {
            if (row.whole(2) < 0) {
                throw new SqlState("22011").error("negative substring length not allowed");
            }
            return slice(row.text(0), row.whole(1) - 1, row.whole(1) - 1 + row.whole(2));
        });
        registrar.implement("split_part(text, text, int4)", row -> part(row.text(0), sought(row), row.whole(2)));
        registrar.implement("ltrim(text, text)", row -> trimmed(row, true, false));
        registrar.implement("rtrim(text, text)", row -> trimmed(row, false, true));
        registrar.implement("btrim(text, text)", row -> trimmed(row, true, true));
        registrar.implement("lpad(text, int4, text)", row -> padding(row) + slice(row.text(0), 0, row.whole(1)));
        registrar.implement("rpad(text, int4, text)", row -> slice(row.text(0), 0, row.whole(1)) + padding(row));
    }

    @SuppressWarnings("deprecation") // It is the function that SQL asks for.
    static HashCode md5(byte[] bytes) {
        return Hashing.md5().hashBytes(bytes);
    }

    static void requireShort(long characters) {
        JavaBody.Declined.unless(characters <= MAX_BUILT_CHARACTERS);
    }

    /** The second argument. A search cannot be cancelled, and at worst takes the product of the two lengths. */
    private static String sought(Arguments row) {
        requireShort((long) row.text(0).length() * row.text(1).length() / 1024);
        return row.text(1);
    }

    private static int length(String text) {
        return text.codePointCount(0, text.length());
    }

    private static String joined(Arguments row, int first, String separator) {
        var joined = new StringJoiner(separator);
        for (int i = first; i < row.count(); i++) {
            if (!row.isNull(i)) {
                requireShort(joined.add(row.text(i)).length());
            }
        }
        return joined.toString();
    }

    private static String mapped(String text, IntUnaryOperator mapper) {
        var mapped = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
            mapped.appendCodePoint(mapper.applyAsInt(text.codePointAt(i)));
        }
        return mapped.toString();
    }

    private static String capitalized(String text) {
        boolean[] isInWord = {false};
        return mapped(text, letter -> {
            int cased = isInWord[0] ? Character.toLowerCase(letter) : Character.toUpperCase(letter);
            isInWord[0] = Character.isLetterOrDigit(letter);
            return cased;
        });
    }

    /** The code points between two places, which may lie outside the text. */
    private static String slice(String text, long from, long to) {
        int length = length(text);
        int first = Math.clamp(from, 0, length);
        int last = Math.clamp(to, first, length);
        return length == text.length()
                ? text.substring(first, last)
                : text.substring(text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, last));
    }

    private static String part(String text, String separator, long position) {
        if (position == 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("field position must not be zero");
        }
        List<String> parts =
                separator.isEmpty() ? List.of(text) : Splitter.on(separator).splitToList(text);
        return Math.abs(position) > parts.size()
                ? ""
                : parts.get((int) (position > 0 ? position - 1 : parts.size() + position));
    }

    private static String trimmed(Arguments row, boolean atStart, boolean atEnd) {
        String text = row.text(0);
        String unwanted = sought(row);
        int start = 0;
        int end = text.length();
        while (atStart && start < end && unwanted.indexOf(text.codePointAt(start)) >= 0) {
            start += Character.charCount(text.codePointAt(start));
        }
        while (atEnd && start < end && unwanted.indexOf(text.codePointBefore(end)) >= 0) {
            end -= Character.charCount(text.codePointBefore(end));
        }
        return text.substring(start, end);
    }

    private static String padding(Arguments row) {
        requireShort(row.whole(1));
        String fill = row.text(2);
        long missing = row.whole(1) - length(row.text(0));
        return (missing <= 0 || fill.isEmpty())
                ? ""
                : slice(fill.repeat((int) Math.ceilDiv(missing, length(fill))), 0, missing);
    }
}
