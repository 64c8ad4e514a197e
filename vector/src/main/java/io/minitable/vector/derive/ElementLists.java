package io.minitable.vector.derive;

import io.minitable.sql.text.ArrayTerms;
import io.minitable.sql.text.Term;
import io.minitable.sql.text.Terms;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbered arrays, as the codes of their elements' texts. An array comes from the engine as one string, which is cached
 * like any other: for each element its length in bytes, a colon and its text, or for NULL only a colon.
 *
 * <p>It never changes, though a longer one may share its memory.
 */
final class ElementLists {
    static final int NULL = -1;

    private static final String PACKED = "list_aggregate(list_transform(list_transform({0}, lambda element:"
            + " CAST(element AS VARCHAR)), lambda element: coalesce(strlen(element) || ':' || element, ':')),"
            + " 'string_agg', '')";

    private final int count;

    /** A list's elements lie from its entry to the next. */
    final int[] starts;

    final int[] codes;

    private ElementLists(int count, int[] starts, int[] codes) {
        this.count = count;
        this.starts = starts;
        this.codes = codes;
    }

    static ElementLists none() {
        return new ElementLists(0, new int[1], new int[1]);
    }

    /** The string for an expression that prints as a list. */
    static Scalar packed(Scalar array) {
        return new Scalar.Raw(PACKED, List.of(array), SqlType.TEXT);
    }

    /** The term of an expression that {@link #packed} made, or null for any other. */
    static @Nullable Term term(Scalar expression, Terms terms) {
        if (!(expression instanceof Scalar.Raw raw && raw.template().equals(PACKED))) {
            return null;
        }
        Term array = terms.of(raw.arguments().getFirst());
        return terms.strict(
                out -> {
                    out.clear();
                    for (int at = array.start; at < array.end; at = ArrayTerms.next(array, at)) {
                        if (!ArrayTerms.isNull(array, at)) {
                            out.appendDigits(ArrayTerms.next(array, at) - ArrayTerms.textOf(at));
                        }
                        out.appendCharacter(':');
                        out.append(array.bytes, ArrayTerms.textOf(at), ArrayTerms.next(array, at));
                    }
                    return true;
                },
                array);
    }

    int count() {
        return count;
    }

    long sizeBytes() {
        return (long) Integer.BYTES * (starts.length + codes.length);
    }

    /** These lists and one more. It may be called only once. */
    ElementLists with(byte[] packed, int offset, int length, Dictionary elements) {
        int[] moreCodes = codes;
        int end = starts[count];
        for (int at = offset; at < offset + length; ) {
            int first = at;
            int bytes = 0;
            for (; packed[at] != ':'; at++) {
                bytes = bytes * 10 + packed[at] - '0';
            }
            moreCodes = withRoom(moreCodes, end);
            moreCodes[end++] = at == first ? NULL : elements.add(packed, at + 1, bytes);
            at += 1 + bytes;
        }
        int[] moreStarts = withRoom(starts, count + 1);
        moreStarts[count + 1] = end;
        return new ElementLists(count + 1, moreStarts, moreCodes);
    }

    private static int[] withRoom(int[] array, int index) {
        return index < array.length ? array : Heap.copyOf(array, 2 * array.length);
    }
}
