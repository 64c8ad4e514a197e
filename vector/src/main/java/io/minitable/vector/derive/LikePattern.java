package io.minitable.vector.derive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.value.PgType;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.PlainColumn;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A {@code LIKE} of a column whose only wildcard is {@code %}, matched on UTF-8 bytes. Sending the text to the engine
 * would cost several times as much as the search, and each new word that is searched for would pay that again.
 *
 * <p>{@code strpos(text, constant) > 0} is such a pattern. It takes {@code ILIKE}, and {@code LIKE} of {@code lower}, if the pattern is ASCII. Only two other characters have
 * an ASCII letter as their lower case.
 */
final class LikePattern {
    private static final long ONES = 0x0101_0101_0101_0101L;

    /** Rows that lie further apart than this are matched one by one. */
    private static final int MAX_GAP = 8;

    private static final String DOTTED_I = bytesOf("\u0130");
    private static final String KELVIN = bytesOf("\u212A");

    /** What lies before, between and after the wildcards, with a character for each byte. */
    private final List<String> parts;

    private final String longest;
    private final boolean lowersText;

    private LikePattern(List<String> parts, boolean lowersText) {
        this.parts = parts;
        this.longest = Collections.max(parts, Comparator.comparingInt(String::length));
        this.lowersText = lowersText;
    }

    static Optional<LikePattern> of(Scalar expression) {
        if (expression instanceof Call(Builtin test, List<Scalar> operands, var _)
                && test.isNamed(">")
                && operands.getLast().equals(Scalars.integer(0))
                && operands.getFirst() instanceof Call(Builtin search, List<Scalar> arguments, var _)
                && search.isNamed("strpos")
                && arguments.getLast() instanceof Constant(String sought, var _)) {
            Constant pattern = Constant.text("%" + sought.replaceAll("[%_\\\\]", "\\\\$0") + "%");
            return of(new Call("~~", List.of(arguments.getFirst(), pattern), expression.type()));
        }
        if (!(expression instanceof Call(Builtin function, List<Scalar> arguments, var _)
                && (function.isNamed("~~") || function.isNamed("~~*"))
                && arguments.getLast() instanceof Constant(String pattern, var _))) {
            return Optional.empty();
        }
        Scalar text = arguments.getFirst();
        boolean lowersText = function.isNamed("~~*");
        if (text instanceof Call lower && lower.name().equals("lower")) {
            text = lower.arguments().getFirst();
            lowersText = true;
        }
        boolean lowers = lowersText;
        return isColumn(text) && (!lowers || CharMatcher.ascii().matchesAllOf(pattern))
                ? partsOf(bytesOf(function.isNamed("~~*") ? Ascii.toLowerCase(pattern) : pattern))
                        .map(parts -> new LikePattern(parts, lowers))
                : Optional.empty();
    }

    static boolean isColumn(Scalar text) {
        Scalar bare = text instanceof Cast cast && cast.type().is(PgType.TEXT) ? cast.value() : text;
        return bare instanceof Variable
                && (bare.type().is(PgType.TEXT) || bare.type().is(PgType.VARCHAR));
    }

    private static String bytesOf(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    private static Optional<List<String>> partsOf(String pattern) {
        List<String> parts = new ArrayList<>();
        var part = new StringBuilder();
        for (int i = 0; i < pattern.length(); i++) {
            char next = pattern.charAt(i);
            if (next == '_' || (next == '\\' && i == pattern.length() - 1)) {
                return Optional.empty();
            } else if (next == '%') {
                parts.add(part.toString());
                part.setLength(0);
            } else {
                part.append(next == '\\' ? pattern.charAt(++i) : next);
            }
        }
        parts.add(part.toString());
        return Optional.of(parts);
    }

    /** Writes 1 for each of some rising rows whose text matches. */
    void match(BytesColumn texts, int[] rows, long[] results, Runnable checkpoint) {
        BytesColumn.Reader cells = texts.reader();
        for (int i = 0; i < rows.length; ) {
            checkpoint.run();
            if (cells instanceof PlainColumn.PageReader page) {
                page.seek(rows[i]);
                int end = i;
                while (end < rows.length && rows[end] < page.endRow()) {
                    end++;
                }
                matchIn(page, rows, i, end, results, checkpoint);
                i = end;
            } else {
                results[i] = texts.nulls().get(rows[i]) ? 0 : matchAt(cells, rows[i]);
                i++;
            }
        }
    }

    /** One search of a whole page for the longest part finds the few rows that can match. */
    private void matchIn(
            PlainColumn.PageReader page, int[] rows, int from, int to, long[] results, Runnable checkpoint) {
        int first = page.startOf(rows[from]);
        boolean isDense = MAX_GAP * (to - from) > rows[to - 1] - rows[from];
        String all = isDense ? textOf(page.bytes(), first, page.startOf(rows[to - 1] + 1) - first) : "";
        boolean searches = isDense && !(lowersText && (all.contains(DOTTED_I) || all.contains(KELVIN)));
        int found = -1;
        for (int i = from; i < to; i++) {
            int start = page.startOf(rows[i]) - first;
            if (searches && found < start) {
                found = all.indexOf(longest, start);
                if (found < 0) {
                    return;
                }
            }
            if (!searches || found + longest.length() <= page.startOf(rows[i] + 1) - first) {
                checkpoint.run();
                results[i] = matchAt(page, rows[i]);
            }
        }
    }

    private int matchAt(BytesColumn.Reader cells, int row) {
        cells.seek(row);
        return matches(cells.bytes(), cells.offset(), cells.length()) ? 1 : 0;
    }

    boolean matches(byte[] source, int offset, int length) {
        String text = textOf(source, offset, length);
        text = lowersText ? text.replace(DOTTED_I, "i").replace(KELVIN, "k") : text;
        if (parts.size() == 1) {
            return text.equals(parts.getFirst());
        }
        int at = text.startsWith(parts.getFirst()) ? parts.getFirst().length() : -1;
        for (int i = 1; at >= 0 && i < parts.size() - 1; i++) {
            int found = text.indexOf(parts.get(i), at);
            at = found < 0 ? -1 : found + parts.get(i).length();
        }
        return at >= 0 && text.length() - at >= parts.getLast().length() && text.endsWith(parts.getLast());
    }

    /** A character for each byte, with ASCII letters in lower case if the pattern wants that. */
    private String textOf(byte[] source, int offset, int length) {
        if (!lowersText) {
            return new String(source, offset, length, ISO_8859_1);
        }
        byte[] copy = Arrays.copyOfRange(source, offset, offset + length + Long.BYTES);
        var lower = ByteBuffer.wrap(copy).order(ByteOrder.nativeOrder());
        for (int at = 0; at < length; at += Long.BYTES) {
            long eight = lower.getLong(at);
            long low = eight & (0x7F * ONES);
            long capitals = (low + (0x80 - 'A') * ONES) & ~(low + (0x7F - 'Z') * ONES) & ~eight & (ONES << 7);
            lower.putLong(at, eight | capitals >>> 2);
        }
        return new String(copy, 0, length, ISO_8859_1);
    }
}
