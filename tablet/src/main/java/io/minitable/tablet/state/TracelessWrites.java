package io.minitable.tablet.state;

import io.minitable.core.Key;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The keys that writers have lately had on a tablet without leaving a version there: those that were deleted, and those that a commit had
 * locked. A transaction that has lost its locks asks whether a rival can have had one of them meanwhile.
 *
 * <p>It is no part of the replicated state. It may name too late a time, and never too early a one.
 */
final class TracelessWrites {
    private static final int CAPACITY = 1_024;

    private final long[] hashes = new long[CAPACITY];
    private final long[] times = new long[CAPACITY];
    private int next;

    /** Any key may have been had until then. */
    private long horizon;

    TracelessWrites(long horizon) {
        this.horizon = horizon;
    }

    void note(long keyHash, long time) {
        noteAnyKey(times[next]);
        hashes[next] = keyHash;
        times[next] = time;
        next = (next + 1) % CAPACITY;
    }

    void noteAnyKey(long time) {
        horizon = Math.max(horizon, time);
    }

    long latestAmong(List<Key> keys) {
        Set<Long> wanted = keys.stream().map(Key::hash).collect(Collectors.toSet());
        return IntStream.range(0, CAPACITY)
                .filter(i -> wanted.contains(hashes[i]))
                .mapToLong(i -> times[i])
                .reduce(horizon, Math::max);
    }

    TracelessWrites copy() {
        var copy = new TracelessWrites(horizon);
        for (int i = 0; i < CAPACITY; i++) {
            copy.note(hashes[(next + i) % CAPACITY], times[(next + i) % CAPACITY]);
        }
        return copy;
    }
}
