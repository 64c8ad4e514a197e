package io.minitable.vector.derive;

import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;

/** For each code of a growing dictionary, one more than its value's code in a finished one, or 0 if that lacks it. */
final class CodeTranslation implements DerivedCache.Entry {
    private record Key(long from, long to) {}

    /** Only the entries from {@link #translated} on are ever written, and never the last. */
    private volatile int[] codes = new int[1];

    private volatile int translated;

    private CodeTranslation() {}

    /** It has an entry for every code that there is now, and ends with a 0. */
    static int[] of(Dictionary from, Dictionary to, DerivedCache cache) {
        var key = new Key(from.id(), to.id());
        CodeTranslation known = cache.get(key, CodeTranslation.class, CodeTranslation::new);
        if (known.translated < from.size()) {
            known.extend(from, to);
            cache.resized(key, known);
        }
        return known.codes;
    }

    /** It looks up the entries of whichever dictionary has fewer to offer. */
    private synchronized void extend(Dictionary from, Dictionary to) {
        int start = translated;
        int end = from.size();
        int[] extended = end < codes.length ? codes : Heap.copyOf(codes, end + end / 4 + 1);
        if (end - start <= to.size()) {
            for (int code = start; code < end; code++) {
                extended[code] = to.find(from.get(code)) + 1;
            }
        } else {
            for (int other = 0; other < to.size(); other++) {
                int code = from.find(to.get(other));
                if (code >= start && code < end) {
                    extended[code] = other + 1;
                }
            }
        }
        codes = extended;
        translated = end;
    }

    @Override
    public long sizeBytes() {
        return (long) Integer.BYTES * codes.length;
    }
}
