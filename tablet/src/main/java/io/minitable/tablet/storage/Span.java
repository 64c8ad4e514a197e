package io.minitable.tablet.storage;

import java.util.Arrays;

/** The keys of one space from {@code start} up to, but without, {@code end}. */
@SuppressWarnings("ArrayRecordComponent") // Handed straight to RocksDB.
public record Span(Space space, byte[] start, byte[] end) {
    /** All the keys from one on. Those of rows and changes begin with a table's id, which is not negative. */
    public static Span from(Space space, byte[] start) {
        return new Span(space, start, new byte[] {-1});
    }

    public boolean contains(Space other, byte[] key) {
        return space == other && Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
    }
}
