package io.minitable.tablet.server;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.WriteRequest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The rate of one tablet's writes, and a sample of their latest keys. */
final class RecentWrites {
    private static final int SAMPLED_KEYS = 128;
    private static final int MIN_KEYS = 32;

    private final Deque<Key> keys = new ArrayDeque<>();
    private final SmoothedRate rate = new SmoothedRate();
    private int untilNextSample;

    void record(WriteRequest request, RandomGenerator random) {
        rate.add(request.getMutationsCount());
        for (; untilNextSample < request.getMutationsCount(); untilNextSample += 1 + random.nextInt(2 * stride())) {
            if (keys.size() == SAMPLED_KEYS) {
                keys.removeFirst();
            }
            keys.addLast(Key.from(request.getMutations(untilNextSample).getKey()));
        }
        untilNextSample -= request.getMutationsCount();
    }

    /** Makes the sample span about a second, whatever the rate. */
    private int stride() {
        return 1 + (int) (rate.perSecond() / SAMPLED_KEYS);
    }

    void advance(double seconds) {
        rate.advance(seconds);
    }

    double perSecond() {
        return rate.perSecond();
    }

    /**
     * The key that best halves the recent writes, unless that leaves nearly all on one side, as one hot key does. Under
     * rising keys it lies near the end, so the split leaves the old rows cold and the hot tablet small and cheap to move.
     */
    Optional<Key> middle(KeyRange range) {
        List<Key> sorted = keys.stream().filter(range::contains).sorted().toList();
        if (sorted.size() < MIN_KEYS) {
            return Optional.empty();
        }
        return IntStream.range(sorted.size() / 10, sorted.size() * 9 / 10)
                .filter(i -> !sorted.get(i).equals(sorted.get(i - 1)))
                .boxed()
                .min(Comparator.comparingInt(i -> Math.abs(i - sorted.size() / 2)))
                .map(sorted::get);
    }

    /** Whether the key still has at least a third of the recent writes on each side. */
    boolean isSharedAt(Key middle, KeyRange range) {
        long below = keys.stream()
                .filter(key -> range.contains(key) && key.compareTo(middle) < 0)
                .count();
        return below >= keys.size() / 3 && below <= keys.size() * 2 / 3;
    }
}
