package io.minitable.tablet.tail;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import java.util.List;

/** The keys whose rows a tail has yet to be given. At first those are all. */
final class MissingKeys {
    private final RangeSet<Key> missing = TreeRangeSet.create(List.of(asRange(KeyRange.ALL)));

    private static Range<Key> asRange(KeyRange keys) {
        return keys.hasEnd() ? Range.closedOpen(keys.start(), keys.end()) : Range.atLeast(keys.start());
    }

    void add(KeyRange keys) {
        missing.add(asRange(keys));
    }

    void remove(KeyRange keys) {
        missing.remove(asRange(keys));
    }

    boolean hasAny(KeyRange keys) {
        return missing.intersects(asRange(keys));
    }

    boolean hasAll(KeyRange keys) {
        return missing.encloses(asRange(keys));
    }

    /** In key order. */
    List<KeyRange> among(KeyRange keys) {
        return missing.subRangeSet(asRange(keys)).asRanges().stream()
                .map(range ->
                        new KeyRange(range.lowerEndpoint(), range.hasUpperBound() ? range.upperEndpoint() : Key.EMPTY))
                .toList();
    }
}
