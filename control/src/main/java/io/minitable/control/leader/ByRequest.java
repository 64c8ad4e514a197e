package io.minitable.control.leader;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;

/** A value for each of the latest requests. */
final class ByRequest<V> {
    private static final int MAX_WAITING_REQUESTS = 1_024;

    private final SequencedMap<Long, V> values = new LinkedHashMap<>();

    V of(long requestId, Supplier<V> first) {
        V value = values.computeIfAbsent(requestId, _ -> first.get());
        if (values.size() > MAX_WAITING_REQUESTS) {
            values.pollFirstEntry();
        }
        return value;
    }

    Collection<V> all() {
        return values.values();
    }
}
