package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A value for every key, by ranges that seldom change. Each step down a tree of 20,000 ranges misses the processor's cache three
 * times. So once the ranges have been searched often enough to pay for it, their starts are packed into one array.
 */
final class RangeIndex<V> {
    private static final int RANGES_A_SEARCH = 4;

    private final KeyRangeMap<V> ranges = new KeyRangeMap<>();
    private @Nullable Packed packed;
    private int searchesSinceChange;

    RangeIndex(V forAllKeys) {
        ranges.put(KeyRange.ALL, forAllKeys);
    }

    V get(Key key) {
        if (packed == null && ++searchesSinceChange > ranges.size() / RANGES_A_SEARCH) {
            packed = new Packed();
        }
        return packed == null ? Objects.requireNonNull(ranges.get(key)) : packed.get(key.bytes());
    }

    void put(KeyRange range, V value) {
        ranges.put(range, value);
        packed = null;
        searchesSinceChange = 0;
    }

    List<V> overlapping(KeyRange range) {
        return ranges.overlapping(range).stream().map(KeyRangeMap.Part::value).toList();
    }

    private final class Packed {
        private final List<V> values = overlapping(KeyRange.ALL);
        private final byte[] starts;

        /** Range {@code i} starts at the bytes from {@code offsets[i]} to {@code offsets[i + 1]}. */
        private final int[] offsets = new int[values.size() + 1];

        Packed() {
            var bytes = new ByteArrayOutputStream();
            int count = 0;
            for (KeyRangeMap.Part<V> part : ranges.parts()) {
                bytes.writeBytes(part.range().start().bytes());
                offsets[++count] = bytes.size();
            }
            starts = bytes.toByteArray();
        }

        V get(byte[] key) {
            int low = 0;
            int high = values.size();
            while (high - low > 1) {
                int middle = (low + high) >>> 1;
                if (Arrays.compareUnsigned(starts, offsets[middle], offsets[middle + 1], key, 0, key.length) <= 0) {
                    low = middle;
                } else {
                    high = middle;
                }
            }
            return values.get(low);
        }
    }
}
