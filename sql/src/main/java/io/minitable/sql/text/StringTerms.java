package io.minitable.sql.text;

import io.minitable.sql.function.HashBuckets;
import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.TextFunctions;
import io.minitable.sql.tree.Scalar.Call;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The plain functions of text. Positions and lengths count characters. */
final class StringTerms {
    static final Set<String> LENGTHS = Set.of("length", "char_length", "character_length");

    private StringTerms() {}

    static Term of(Terms terms, Call call) {
        Term[] all = terms.arguments(call);
        Term text = all[0];
        Term last = all[all.length - 1];
        return switch (call.name()) {
            case "with padding" -> text;
            case "concat" -> terms.strict(out -> join(all, 0, null, out));
            case "concat_ws" -> terms.strict(out -> join(all, 1, text, out), text);
            default -> terms.strict(strictBody(call, all, text, last), all);
        };
    }

    private static Applied.Body strictBody(Call call, Term[] all, Term text, Term last) {
        String name = call.name();
        return switch (name) {
            case "lower" -> out -> changeCase(text, false, out);
            case "upper" -> out -> changeCase(text, true, out);
            case String _
            when LENGTHS.contains(name) -> out -> out.set(Utf8Bytes.characters(text.bytes, text.start, text.end));
            case String _
            when PlanFunction.HASH_BUCKET.is(call) ->
                out -> out.set(HashBuckets.of(text.bytes, text.start, text.length()));
            case "octet_length" -> out -> out.set(text.length());
            case "ascii" -> out -> out.set(text.length() == 0 ? 0 : Utf8Bytes.codePointAt(text.bytes, text.start));
            case "starts_with" ->
                out -> out.set(last.hasText(text.bytes, text.start, Math.min(text.end, text.start + last.length())));
            case "strpos" ->
                out -> {
                    int place = Utf8Bytes.indexOf(last, text.bytes, text.start, text.end);
                    return out.set(place < 0 ? 0 : 1 + Utf8Bytes.characters(text.bytes, text.start, place));
                };
            case "left" ->
                out -> out.set(
                        text.bytes,
                        text.start,
                        last.number < 0 ? beforeLast(-last.number, text) : afterFirst(last.number, text));
            case "right" ->
                out -> out.set(
                        text.bytes,
                        last.number < 0 ? afterFirst(-last.number, text) : beforeLast(last.number, text),
                        text.end);
            case "substr", "substring" ->
                all.length == 2
                        ? out -> out.set(text.bytes, afterFirst(last.number - 1, text), text.end)
                        : out -> substring(text, all[1].number - 1, last.number, out);
            case "ltrim" -> out -> trim(text, last, true, false, out);
            case "rtrim" -> out -> trim(text, last, false, true, out);
            case "btrim" -> out -> trim(text, last, true, true, out);
            case "split_part" -> out -> part(text, all[1], last.number, out);
            case "replace" -> out -> replace(text, all[1], last, out);
            case "||" ->
                out -> {
                    out.clear();
                    out.append(text);
                    out.append(last);
                    return true;
                };
            case "reverse" -> out -> reverse(text, out);
            default -> throw new Declined();
        };
    }

    private static int afterFirst(long characters, Term text) {
        return Utf8Bytes.afterFirst(characters, text.bytes, text.start, text.end);
    }

    private static int beforeLast(long characters, Term text) {
        return Utf8Bytes.beforeLast(characters, text.bytes, text.start, text.end);
    }

    private static boolean substring(Term text, long skipped, long characters, Applied out) {
        Declined.unless(characters >= 0);
        int start = afterFirst(skipped, text);
        return out.set(
                text.bytes,
                start,
                Utf8Bytes.afterFirst(characters + Math.min(skipped, 0), text.bytes, start, text.end));
    }

    /** Each character becomes one character, so ß has no capital. A run of ASCII changes eight bytes at a time. */
    private static boolean changeCase(Term text, boolean toUpper, Applied out) {
        long reachesFirst = (0x80 - (toUpper ? 'a' : 'A')) * Utf8Bytes.ONES;
        long passesLast = (0x7F - (toUpper ? 'z' : 'Z')) * Utf8Bytes.ONES;
        byte[] source = text.bytes;
        out.clear();
        // A character of two bytes may become one of three.
        out.reserve(text.length() + text.length() / 2);
        byte[] target = out.bytes;
        int written = 0;
        for (int at = text.start, end = text.end; at < end; ) {
            if (source[at] >= 0 && at <= source.length - Long.BYTES) {
                long word = Utf8Bytes.wordAt(source, at);
                long letters = (word + reachesFirst) & ~(word + passesLast) & Utf8Bytes.HIGH_BITS;
                Utf8Bytes.putWord(target, written, word ^ (letters >>> 2));
                long others = word & Utf8Bytes.HIGH_BITS;
                int ascii =
                        Math.min(end - at, others == 0 ? Long.BYTES : Long.numberOfTrailingZeros(others) / Byte.SIZE);
                at += ascii;
                written += ascii;
            } else {
                int letter = Utf8Bytes.codePointAt(source, at);
                written = Utf8Bytes.put(
                        toUpper ? Character.toUpperCase(letter) : Character.toLowerCase(letter), target, written);
                at += Utf8Bytes.widthOf(source[at]);
            }
        }
        out.end = written;
        return true;
    }

    static boolean trim(Term text, Term unwanted, boolean atStart, boolean atEnd, Applied out) {
        Declined.unless((long) text.length() * unwanted.length() <= 1 << 26);
        int start = text.start;
        int end = text.end;
        while (atStart && start < end && isAmong(text.bytes, start, unwanted)) {
            start += Utf8Bytes.widthOf(text.bytes[start]);
        }
        while (atEnd && start < end) {
            int last = Utf8Bytes.beforeLast(1, text.bytes, start, end);
            if (!isAmong(text.bytes, last, unwanted)) {
                break;
            }
            end = last;
        }
        return out.set(text.bytes, start, end);
    }

    private static boolean isAmong(byte[] text, int at, Term characters) {
        return characters.length() == 1
                ? text[at] == characters.bytes[characters.start]
                : Utf8Bytes.indexOf(
                                text,
                                at,
                                Utf8Bytes.widthOf(text[at]),
                                0,
                                characters.bytes,
                                characters.start,
                                characters.end)
                        >= 0;
    }

    /** Where the next separator starts, or -1. An empty one is never found. */
    static int next(Term separator, Term text, int from) {
        return separator.length() == 0 ? -1 : Utf8Bytes.indexOf(separator, text.bytes, from, text.end);
    }

    private static boolean part(Term text, Term separator, long position, Applied out) {
        Declined.unless(position != 0);
        long skipped = position > 0 ? position - 1 : position + 1 + occurrences(separator, text);
        int start = text.start;
        int end = next(separator, text, start);
        for (; skipped > 0 && end >= 0; skipped--) {
            start = end + separator.length();
            end = next(separator, text, start);
        }
        return out.set(text.bytes, start, skipped != 0 ? start : end < 0 ? text.end : end);
    }

    private static int occurrences(Term sought, Term text) {
        int count = 0;
        for (int at = next(sought, text, text.start); at >= 0; at = next(sought, text, at + sought.length())) {
            count++;
        }
        return count;
    }

    private static boolean replace(Term text, Term sought, Term replacement, Applied out) {
        out.clear();
        int from = text.start;
        int added = 0;
        for (int at = next(sought, text, from); at >= 0; at = next(sought, text, from)) {
            added += replacement.length();
            Declined.unless(added <= TextFunctions.MAX_BUILT_BYTES);
            out.append(text.bytes, from, at);
            out.append(replacement);
            from = at + sought.length();
        }
        out.append(text.bytes, from, text.end);
        return true;
    }

    /** NULLs are left out. */
    private static boolean join(Term[] parts, int first, @Nullable Term separator, Applied out) {
        out.clear();
        boolean isFirst = true;
        for (int i = first; i < parts.length; i++) {
            if (parts[i].evaluate()) {
                if (!isFirst && separator != null) {
                    out.append(separator);
                }
                out.append(parts[i]);
                isFirst = false;
            }
        }
        return true;
    }

    private static boolean reverse(Term text, Applied out) {
        out.clear();
        for (int end = text.end; end > text.start; ) {
            end = Utf8Bytes.beforeLast(1, text.bytes, text.start, end);
            out.appendCharacter(Utf8Bytes.codePointAt(text.bytes, end));
        }
        return true;
    }
}
