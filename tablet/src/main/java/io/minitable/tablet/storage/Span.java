package io.minitable.tablet.storage;

import java.util.Arrays;

/** The keys of one space from {@code start} up to, but without, {@code end}. */
@SuppressWarnings("ArrayRecordComponent") // Handed straight to RocksDB.
public record Span(Space space, byte[] start, byte[] end) {
    public boolean contains(Space other, byte[] key) {
        return space == other && Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
    }
}
