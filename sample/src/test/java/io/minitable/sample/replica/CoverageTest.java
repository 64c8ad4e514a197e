package io.minitable.sample.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.RowChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CoverageTest {
    private static final int KEYS = 12;

    private final Coverage coverage = new Coverage(range(0, KEYS), new KeyRangeMap<>(), new KeyRangeMap<>());

    /** The same rules, with a floor and a frontier for each single key. */
    private static final class Naive {
        final Long[] floors = new Long[KEYS];
        final Long[] frontiers = new Long[KEYS];

        boolean connects(int key, long from) {
            return frontiers[key] != null && from <= frontiers[key];
        }

        boolean wants(int key, long at) {
            return frontiers[key] == null || frontiers[key] < at;
        }

        long lowestFrontier() {
            return Arrays.stream(frontiers)
                    .filter(Objects::nonNull)
                    .min(Long::compare)
                    .orElse(Long.MAX_VALUE);
        }

        long highestFloor() {
            return Arrays.stream(floors)
                    .filter(Objects::nonNull)
                    .max(Long::compare)
                    .orElse(Long.MIN_VALUE);
        }
    }

    @Property(tries = 500)
    void agreesWithANaiveTwinOverAnyHistoryOfRanges(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Coverage fast = new Coverage(range(0, KEYS), new KeyRangeMap<>(), new KeyRangeMap<>());
        Naive naive = new Naive();
        for (long now = 10; now < 150; now++) {
            int start = random.nextInt(KEYS);
            int end = random.nextInt(start, KEYS) + 1;
            long time = now - random.nextInt(10);
            switch (random.nextInt(8)) {
                case 0 -> snapshot(fast, naive, start, end, time);
                case 1 -> fold(fast, naive, Math.min(time, naive.lowestFrontier()));
                default -> segment(fast, naive, start, end, time - random.nextInt(20), time);
            }
            Coverage.Window window = fast.window();
            assertThat(window.floor()).isEqualTo(naive.highestFloor());
            assertThat(window.frontier()).isEqualTo(naive.lowestFrontier());
            assertThat(keysIn(window.missing()))
                    .isEqualTo(IntStream.range(0, KEYS)
                            .filter(key -> naive.floors[key] == null)
                            .boxed()
                            .toList());
        }
    }

    private static void snapshot(Coverage fast, Naive naive, int start, int end, long at) {
        List<Integer> expected = IntStream.range(start, end)
                .filter(key -> naive.wants(key, at))
                .boxed()
                .toList();
        List<KeyRange> wanted = fast.wantedFromSnapshot(range(start, end), at);
        assertThat(keysIn(wanted)).isEqualTo(expected);
        wanted.forEach(keys -> fast.install(keys, at));
        for (int key : expected) {
            naive.floors[key] = at;
            naive.frontiers[key] = at;
        }
    }

    private static void fold(Coverage fast, Naive naive, long cut) {
        fast.raiseFloors(cut);
        Arrays.setAll(naive.floors, key -> naive.floors[key] == null ? null : (Long) Math.max(naive.floors[key], cut));
    }

    /** Every key changes at every timestamp. */
    private static void segment(Coverage fast, Naive naive, int start, int end, long from, long to) {
        List<RowChange> changes = new ArrayList<>();
        List<RowChange> fresh = new ArrayList<>();
        for (long timestamp = from + 1; timestamp <= to; timestamp++) {
            for (int key = start; key < end; key++) {
                changes.add(change(key, timestamp));
                if (naive.connects(key, from) && timestamp > naive.frontiers[key]) {
                    fresh.add(changes.getLast());
                }
            }
        }
        Coverage.Outcome outcome =
                fast.acceptSegment(range(start, end), from, to, ClockEra.getDefaultInstance(), changes);
        assertThat(outcome.fresh()).isEqualTo(fresh);
        for (int key = start; key < end; key++) {
            Key position = Key.of(key);
            List<OptionalLong> told = outcome.gaps().stream()
                    .filter(gap -> gap.keys().contains(position))
                    .map(Coverage.Gap::frontier)
                    .toList();
            Long frontier = naive.frontiers[key];
            if (naive.connects(key, from)) {
                assertThat(told).isEmpty();
                naive.frontiers[key] = Math.max(frontier, to);
            } else {
                assertThat(told).containsExactly(frontier == null ? OptionalLong.empty() : OptionalLong.of(frontier));
            }
        }
    }

    @Example
    void progressOfOneHalfSaysNothingOfTheOther() {
        coverage.install(range(0, KEYS), 10);
        coverage.acceptSegment(range(0, 6), 10, 50, ClockEra.getDefaultInstance(), List.of());

        assertThat(coverage.window().contains(11)).isFalse();
        assertThat(coverage.window().slowest()).isEqualTo(range(6, KEYS));
    }

    @Example
    void aRangeThatIsBeingReplacedTakesNoChangesAndAdmitsNoRead() {
        coverage.install(range(0, KEYS), 10);
        coverage.withdraw(range(3, 4));

        assertThat(coverage.acceptSegment(range(0, KEYS), 10, 11, ClockEra.getDefaultInstance(), List.of(change(3, 11)))
                        .fresh())
                .isEmpty();
        assertThat(coverage.window().contains(10)).isFalse();
    }

    @Example
    void aFoldCannotPassAFrontier() {
        coverage.install(range(0, KEYS), 10);

        assertThatIllegalStateException().isThrownBy(() -> coverage.raiseFloors(11));
    }

    private static List<Integer> keysIn(List<KeyRange> ranges) {
        return IntStream.range(0, KEYS)
                .filter(key -> ranges.stream().anyMatch(range -> range.contains(Key.of(key))))
                .boxed()
                .toList();
    }

    private static KeyRange range(int start, int end) {
        return new KeyRange(Key.of(start), Key.of(end));
    }

    private static RowChange change(int key, long timestamp) {
        return RowChange.newBuilder()
                .setKey(Key.of(key).toByteString())
                .setTimestamp(timestamp)
                .build();
    }
}
