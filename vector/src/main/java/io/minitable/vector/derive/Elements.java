package io.minitable.vector.derive;

import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import io.minitable.vector.scan.Unsupported;

/** The elements of one expression's arrays. An array that repeats is taken apart once. Any thread may use it. */
final class Elements implements DerivedCache.Entry {
    record Key(long derivation) {}

    final Dictionary texts = new Dictionary(Memory.HEAP);

    private final long maxBytes;
    private volatile ElementLists byCode = ElementLists.none();

    Elements(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** A list for each entry of the expression's dictionary of packed arrays. */
    ElementLists byCode(Dictionary arrays) {
        ElementLists known = byCode;
        return known.count() >= arrays.size() ? known : extend(arrays);
    }

    private synchronized ElementLists extend(Dictionary arrays) {
        for (int code = byCode.count(), end = arrays.size(); code < end; code++) {
            byCode = with(byCode, arrays.get(code), 0, arrays.length(code));
        }
        return byCode;
    }

    ElementLists with(ElementLists lists, byte[] packed, int offset, int length) {
        if (texts.sizeBytes() + lists.sizeBytes() > maxBytes) {
            throw new Unsupported("many elements");
        }
        return lists.with(packed, offset, length, texts);
    }

    @Override
    public long sizeBytes() {
        return texts.sizeBytes() + byCode.sizeBytes();
    }
}
