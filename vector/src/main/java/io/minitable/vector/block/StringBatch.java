package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;

/** Strings that one thread has hashed for a {@link Dictionary}, which looks many up faster than one after another. */
public final class StringBatch {
    private static final int MAX_STRINGS = 256;
    private static final int FULL_BYTES = 64 << 10;

    final int[] starts;
    final int[] hashes;
    final int[] codes;
    final int[] fetched;
    private final int[] places;
    byte[] bytes = {};
    int count;

    public StringBatch() {
        this(MAX_STRINGS);
    }

    /** For no more than so many strings in all. */
    public StringBatch(int strings) {
        int capacity = Math.clamp(strings, 1, MAX_STRINGS);
        this.starts = Heap.ints(capacity + 1);
        this.hashes = Heap.ints(capacity);
        this.codes = Heap.ints(capacity);
        this.fetched = Heap.ints(capacity);
        this.places = Heap.ints(capacity);
    }

    /** Adds a copy of a string, with a number by which the caller knows it. */
    public void add(int place, byte[] source, int offset, int length) {
        System.arraycopy(source, offset, withRoom(length), starts[count], length);
        added(place, length);
    }

    public void add(int place, Dictionary dictionary, int code) {
        int length = dictionary.length(code);
        dictionary.copy(code, withRoom(length), starts[count]);
        added(place, length);
    }

    private byte[] withRoom(int length) {
        int end = starts[count] + length;
        bytes = end <= bytes.length ? bytes : Heap.copyOf(bytes, end + Math.min(end, FULL_BYTES));
        return bytes;
    }

    private void added(int place, int length) {
        hashes[count] = Dictionary.hash(bytes, starts[count], length);
        places[count] = place;
        codes[count] = -1;
        starts[count + 1] = starts[count] + length;
        count++;
    }

    public boolean isFull() {
        return count == places.length || starts[count] >= FULL_BYTES;
    }

    public boolean lacksCodes() {
        int signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= codes[i];
        }
        return signs < 0;
    }

    /** Writes the code of each string at its place, and is then empty. */
    public void drainTo(long[] codesByPlace) {
        for (int i = 0; i < count; i++) {
            codesByPlace[places[i]] = codes[i];
        }
        count = 0;
    }
}
