package io.minitable.tablet.state;

import static io.minitable.tablet.Requests.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.StoredRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ChangeCollectorTest {
    private static final int KEYS = 40;
    private static final long LAST = 20;

    private static Change change(long key, long timestamp, int bytes) {
        return new Change(
                key(key), key(key).hash(), timestamp, null, new StoredRow(key(key), timestamp, new byte[bytes]));
    }

    @Test
    void changesThatCameInAnyOrderAreEachReadOnceWithinTheBudget() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            List<Change> added = new ArrayList<>();
            for (long timestamp = 1; timestamp <= LAST; timestamp++) {
                double share = random.nextInt(4) == 0 ? 0.9 : 0.03;
                for (int key = 0; key < KEYS; key++) {
                    if (random.nextDouble() < share) {
                        added.add(change(key, timestamp, random.nextInt(100)));
                    }
                }
            }
            Collections.shuffle(added, random);
            var tail = new ChangeTail(0);
            added.forEach(tail::add);

            assertThat(readAll(tail::read, 500)).containsExactlyInAnyOrderElementsOf(added);
            assertThat(readAll(
                            collector -> {
                                added.forEach(collector::offer);
                                return collector.finish();
                            },
                            500))
                    .containsExactlyInAnyOrderElementsOf(added);
        }
    }

    /** Goes on from the first key with the lowest frontier, as a feed does, and takes what a replica would. */
    private static List<Change> readAll(Function<ChangeCollector, Changes> log, int maxBytes) {
        List<Long> frontiers = new ArrayList<>(Collections.nCopies(KEYS, 0L));
        List<Change> taken = new ArrayList<>();
        for (long from = 0; from < LAST; from = Collections.min(frontiers)) {
            int first = frontiers.indexOf(from);
            Changes read = log.apply(
                    new ChangeCollector(new KeyRange(key(first), Key.EMPTY), HashBand.ALL, from, LAST, maxBytes));
            assertThat(read.changes().stream()
                            .mapToLong(ChangeCollector::bytesOf)
                            .sum())
                    .isLessThanOrEqualTo(maxBytes);
            assertThat(read.changes()).isSortedAccordingTo(Comparator.comparingLong(Change::timestamp));
            for (int key = first; key < KEYS && read.keys().contains(key(key)); key++) {
                Key wanted = key(key);
                long frontier = frontiers.set(key, Math.max(frontiers.get(key), read.to()));
                read.changes().stream()
                        .filter(change -> change.key().equals(wanted) && change.timestamp() > frontier)
                        .forEach(taken::add);
            }
            assertThat(frontiers.get(first)).isGreaterThan(from);
        }
        return taken;
    }

    @Test
    void aCommitThatOverflowsTheTailLeavesTheLaterChangesInIt() {
        var tail = new ChangeTail(0);
        Change later = change(-1, 60, 10);
        tail.add(later);
        for (int key = 0; key < 100; key++) {
            tail.add(change(key, 50, 100_000));
        }

        assertThat(tail.from()).isEqualTo(50);
        assertThat(tail.read(new ChangeCollector(KeyRange.ALL, HashBand.ALL, 50, 70, 1_000))
                        .changes())
                .containsExactly(later);
    }
}
