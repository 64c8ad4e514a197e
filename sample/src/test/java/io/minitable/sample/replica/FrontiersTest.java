package io.minitable.sample.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.rpc.history.Track;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrontiersTest {
    private static final int KEYS = 12;
    private static final long NONE = Long.MAX_VALUE;

    private record Followed(int from, int to, Track track) {}

    @Test
    void itAgreesWithOneFrontierForEachKey() {
        SplittableRandom random = new SplittableRandom(1);
        Frontiers frontiers = new Frontiers(range(0, KEYS));
        long[] twin = new long[KEYS];
        Arrays.fill(twin, NONE);
        List<Followed> tracks = new ArrayList<>();
        int advances = 0;
        for (int step = 0; step < 50_000; step++) {
            int from = random.nextInt(KEYS);
            int to = Math.min(KEYS, from + random.nextInt(1, 4));
            long highest = Arrays.stream(twin, from, to).max().orElseThrow();
            int choice = random.nextInt(12);
            if (choice == 0) {
                frontiers.remove(range(from, to));
                Arrays.fill(twin, from, to, NONE);
            } else if (highest == NONE) {
                long time = random.nextLong(4);
                frontiers.set(range(from, to), time);
                Arrays.fill(twin, from, to, time);
            } else if (choice == 1) {
                frontiers.raise(range(from, to), highest);
                Arrays.fill(twin, from, to, highest);
            } else if (choice == 2 && frontiers.raiseExactly(range(from, to), highest, highest + 1)) {
                Arrays.fill(twin, from, to, highest + 1);
            } else if (choice < 6 || tracks.isEmpty()) {
                tracks.addFirst(new Followed(from, to, new Track(highest, 0)));
                frontiers.follow(range(from, to), tracks.getFirst().track);
            } else {
                Followed followed = tracks.get(random.nextInt(Math.min(tracks.size(), 8)));
                if (followed.track.advance(followed.track.last() + 1, 0)) {
                    advances++;
                    Arrays.fill(twin, followed.from, followed.to, followed.track.last());
                }
            }
            for (int key = 0; key < KEYS; key++) {
                assertThat(frontiers.get(Key.of((long) key)))
                        .isEqualTo(twin[key] == NONE ? null : Long.valueOf(twin[key]));
            }
            assertThat(frontiers.lowest().value())
                    .isEqualTo(Arrays.stream(twin).min().orElseThrow());
        }
        assertThat(advances).isGreaterThan(1_000);
    }

    private static KeyRange range(long from, long to) {
        return new KeyRange(Key.of(from), Key.of(to));
    }
}
