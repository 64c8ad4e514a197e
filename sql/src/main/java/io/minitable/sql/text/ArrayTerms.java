package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Arrays of texts, and of integers as their digits. An array's bytes are its elements end to end, each behind a word that has its
 * length, or -1 for NULL. An element is known by the place of that word.
 */
public final class ArrayTerms {
    /** Comparing two arrays takes the product of their sizes. */
    private static final int MAX_PAIRS = 1 << 20;

    private ArrayTerms() {}

    static boolean holds(SqlType type) {
        return type.kind().isArray()
                && !type.kind().isVector()
                && (Terms.isText(type.element()) || type.element().isInteger());
    }

    public static boolean isNull(Term array, int element) {
        return Utf8Bytes.wordAt(array.bytes, element) < 0;
    }

    /** Where an element's text starts. */
    public static int textOf(int element) {
        return element + Long.BYTES;
    }

    /** Where an element's text ends, and the next element is. */
    public static int next(Term array, int element) {
        return textOf(element) + (int) Math.max(0, Utf8Bytes.wordAt(array.bytes, element));
    }

    static void add(byte[] text, int from, int to, Applied array) {
        addWord(to - from, array);
        array.append(text, from, to);
    }

    static void addNull(Applied array) {
        addWord(-1, array);
    }

    private static void addWord(int length, Applied array) {
        array.reserve(Long.BYTES);
        Utf8Bytes.putWord(array.bytes, array.end, length);
        array.end += Long.BYTES;
        array.number++;
    }

    static Term constant(Terms terms, List<?> elements) {
        var array = new Applied(terms, _ -> true, new Term[0]);
        fill(elements, array);
        return array;
    }

    static void fill(List<?> elements, Applied array) {
        array.clear();
        for (Object element : elements) {
            if (element == null) {
                addNull(array);
            } else {
                byte[] text = element.toString().getBytes(UTF_8);
                add(text, 0, text.length, array);
            }
        }
    }

    static List<@Nullable String> texts(Term array) {
        List<@Nullable String> texts = new ArrayList<>();
        for (int at = array.start; at < array.end; at = next(array, at)) {
            texts.add(
                    isNull(array, at)
                            ? null
                            : new String(array.bytes, textOf(at), next(array, at) - textOf(at), UTF_8));
        }
        return texts;
    }

    /** Null for any other function. */
    static @Nullable Term of(Terms terms, Call call) {
        if (PlanFunction.ARRAY_OF_CELL.is(call)) {
            Declined.unless(holds(call.type()));
            Term cell = terms.argument(call, 0);
            return terms.strict(JsonTerms.elements(terms, cell, true), cell);
        }
        return switch (call.name()) {
            case "string_to_array" -> {
                Term text = terms.argument(call, 0);
                Term separator = terms.argument(call, 1);
                yield terms.strict(out -> split(text, separator, out), text);
            }
            case "equals any" -> {
                SqlType type = call.arguments().getFirst().type();
                Declined.unless(holds(call.arguments().getLast().type()) && (Terms.isText(type) || type.isInteger()));
                Term sought = CastTerms.toText(terms, terms.argument(call, 0), type);
                Term array = terms.argument(call, 1);
                yield terms.strict(out -> equalsAny(sought, array, out), array);
            }
            default -> holds(call.arguments().getFirst().type()) ? ofArray(terms, call) : null;
        };
    }

    private static Term ofArray(Terms terms, Call call) {
        Term[] all = terms.arguments(call);
        Term array = all[0];
        Term last = all[all.length - 1];
        return terms.strict(
                switch (call.name()) {
                    case "unnest" -> out -> out.set(array);
                    case "cardinality" -> out -> out.set(array.number);
                    case "array_length", "array_upper" ->
                        out -> last.number == 1 && array.number > 0 && out.set(array.number);
                    case "[]" -> {
                        Declined.unless(Terms.isText(call.type()));
                        yield out -> element(array, last.number, out);
                    }
                    case "@>" -> out -> out.set(shared(array, last) == last.number);
                    case "&&" -> out -> out.set(shared(array, last) > 0);
                    case "array_to_string" -> {
                        Declined.unless(all.length == 2);
                        yield out -> join(array, last, out);
                    }
                    default -> throw new Declined();
                },
                all);
    }

    private static boolean split(Term text, Term separator, Applied out) {
        Declined.unless(separator.evaluate());
        out.clear();
        int from = text.start;
        for (int at = StringTerms.next(separator, text, from); at >= 0; at = StringTerms.next(separator, text, from)) {
            add(text.bytes, from, at, out);
            from = at + separator.length();
        }
        if (text.length() > 0) {
            add(text.bytes, from, text.end, out);
        }
        return true;
    }

    private static boolean element(Term array, long position, Applied out) {
        if (position < 1 || position > array.number) {
            return false;
        }
        int at = array.start;
        for (int skipped = 1; skipped < position; skipped++) {
            at = next(array, at);
        }
        return !isNull(array, at) && out.set(array.bytes, textOf(at), next(array, at));
    }

    private static boolean has(Term array, byte[] text, int from, int to) {
        for (int at = array.start; at < array.end; at = next(array, at)) {
            if (Utf8Bytes.wordAt(array.bytes, at) == to - from
                    && Arrays.equals(array.bytes, textOf(at), next(array, at), text, from, to)) {
                return true;
            }
        }
        return false;
    }

    /** A value that is not found might have been a NULL of the array. */
    private static boolean equalsAny(Term sought, Term array, Applied out) {
        if (array.number > 0 && !sought.evaluate()) {
            return false;
        } else if (has(array, sought.bytes, sought.start, sought.end)) {
            return out.set(true);
        }
        int at = array.start;
        while (at < array.end && !isNull(array, at)) {
            at = next(array, at);
        }
        return at == array.end && out.set(false);
    }

    /** How many of the wanted elements an array has. */
    private static int shared(Term array, Term wanted) {
        Declined.unless(array.number * wanted.number <= MAX_PAIRS);
        int found = 0;
        for (int at = wanted.start; at < wanted.end; at = next(wanted, at)) {
            found += !isNull(wanted, at) && has(array, wanted.bytes, textOf(at), next(wanted, at)) ? 1 : 0;
        }
        return found;
    }

    private static boolean join(Term array, Term separator, Applied out) {
        out.clear();
        for (int at = array.start; at < array.end; at = next(array, at)) {
            if (!isNull(array, at)) {
                out.append(array.bytes, textOf(at), next(array, at));
                out.append(separator);
            }
        }
        out.end = Math.max(0, out.end - separator.length());
        return true;
    }
}
