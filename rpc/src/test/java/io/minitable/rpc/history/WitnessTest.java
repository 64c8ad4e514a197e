package io.minitable.rpc.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Branch;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.rpc.Messages;
import io.minitable.rpc.history.Witness.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WitnessTest {
    private static final List<KeyRange> HALVES = KeyRange.ALL.splitAt(Key.of(5L));

    private final Random random = new Random(1);
    private final Witness witness = new Witness(List.of());

    @Test
    void pointsOfOneHistoryNeverForkInAnyOrderHoweverAbridged() {
        for (int run = 0; run < 200; run++) {
            List<Lineage> points = grow(Lineages.of(List.of(), 0), 300);
            Witness fresh = new Witness(List.of());
            for (int i = 0; i < 100; i++) {
                Lineage point = Lineages.abridge(any(points), 1 + random.nextInt(8));
                KeyRange keys = random.nextBoolean() ? KeyRange.ALL : any(HALVES);
                assertThat(fresh.hear(keys, point)).isInstanceOf(Verdict.Plain.class);
                fresh = new Witness(fresh.save());
            }
        }
    }

    @Test
    void aMergeContinuesBothHalvesAndAHalfThatWentBackIsStillFoundOut() {
        Lineage left = elect(Lineages.of(List.of(), 0), 100);
        Lineage right = elect(left, 200);
        witness.hear(HALVES.getFirst(), left);
        witness.hear(HALVES.getLast(), right);
        Witness other = new Witness(witness.save());
        Witness third = new Witness(witness.save());

        assertThat(witness.hear(KeyRange.ALL, merge(HALVES.getFirst(), left, HALVES.getLast(), right, 300)))
                .isEqualTo(Verdict.Plain.AGREED);
        assertThat(witness.hear(HALVES.getLast(), right)).isEqualTo(Verdict.Plain.AGREED);
        assertThat(other.hear(KeyRange.ALL, merge(HALVES.getFirst(), left, HALVES.getLast(), at(right, 150), 300)))
                .isEqualTo(forked(HALVES.getLast(), 150, 200));
        assertThat(third.hear(KeyRange.ALL, merge(HALVES.getFirst(), at(left, 50), HALVES.getLast(), right, 300)))
                .isEqualTo(forked(HALVES.getFirst(), 50, 100));
    }

    @Test
    void manyMergesKeepALineageBoundedAndAnAbsentWitnessSeesNoFork() {
        KeyRange keys = new KeyRange(Key.EMPTY, Key.of(1L));
        Lineage merged = elect(Lineages.of(List.of(), 0), 10);
        Witness absent = new Witness(List.of());
        for (long start = 1; start < 200; start++) {
            KeyRange next = new KeyRange(keys.end(), Key.of(start + 1));
            Lineage right = elect(Lineages.of(List.of(), 0), 10 * start);
            witness.hear(next, right);
            absent.hear(next, right);
            merged = merge(keys, merged, next, right, 10 * start + 5);
            keys = new KeyRange(Key.EMPTY, next.end());

            assertThat(merged.getInheritedCount()).isLessThan(MergedLineages.MAX_WAYS);
            assertThat(witness.hear(keys, merged)).isEqualTo(Verdict.Plain.AGREED);
        }
        assertThat(absent.hear(keys, merged)).isEqualTo(Verdict.Plain.WITNESS_BEHIND);
    }

    private Lineage merge(KeyRange leftKeys, Lineage left, KeyRange rightKeys, Lineage right, long last) {
        long id = random.nextLong();
        long from = Math.max(left.getLast(), right.getLast());
        return MergedLineages.branch(
                        new KeyRange(leftKeys.start(), rightKeys.end()),
                        MergedLineages.join(leftKeys, left, rightKeys, right, ~id),
                        way -> Lineages.branch(way, id, from))
                .toBuilder()
                .setLast(last)
                .build();
    }

    @Test
    void aTabletThatWentBackIsNeverAgreedWithAndIsFoundOutOnceItsTimeHasCaughtUp() {
        for (int run = 0; run < 2_000; run++) {
            List<Lineage> points = grow(Lineages.of(List.of(), 0), 60);
            Lineage known = points.getLast();
            Lineage copy = any(points);
            Witness fresh = new Witness(List.of());
            fresh.hear(KeyRange.ALL, known);
            Lineage restored = elect(copy, copy.getLast() + 1 + random.nextInt(100));

            Verdict verdict = fresh.hear(KeyRange.ALL, restored);
            if (verdict == Verdict.Plain.SENDER_BEHIND) {
                verdict = fresh.hear(KeyRange.ALL, at(restored, known.getLast() + 1));
            }

            if (copy.getLast() < known.getLast()) {
                assertThat(verdict).isEqualTo(forked(KeyRange.ALL, copy.getLast(), known.getLast()));
            }
        }
    }

    @Test
    void onlyTheKeysThatWentFurtherAreLostWhenASplitIsUndone() {
        Lineage parent = elect(Lineages.of(List.of(), 0), 10);
        witness.hear(KeyRange.ALL, parent);
        witness.hear(HALVES.getLast(), elect(parent, 30));

        assertThat(witness.hear(KeyRange.ALL, elect(parent, 50))).isEqualTo(forked(HALVES.getLast(), 10, 30));
    }

    @Test
    void aLossNeverBeginsAfterItsForkHoweverManyBranchesFollowedThat() {
        for (int branches : new int[] {5, 60, 100}) {
            var own = new Witness(List.of());
            Lineage copy = at(elect(Lineages.of(List.of(), 0), 10), 20);
            Lineage lost = at(copy, 30);
            Lineage present = copy;
            for (int i = 0; i < branches; i++) {
                lost = elect(lost, 1_000 + i);
            }
            // A restored tablet counts on from its old time, and has elections too.
            for (int i = 0; i < 3; i++) {
                present = elect(present, 40 + i);
            }
            own.hear(KeyRange.ALL, lost);

            assertThat(own.hear(KeyRange.ALL, at(present, 2_000)))
                    .isEqualTo(forked(KeyRange.ALL, branches < Lineages.MAX_BRANCHES ? 20 : 0, lost.getLast()));
        }
    }

    @Test
    void aLossBeginsBeforeWhatARestoredTabletLoggedWithoutTheClock() {
        long second = 1_000_000;
        Lineage copy = at(elect(Lineages.of(List.of(), 0), second), 10 * second);
        Lineage lost = at(copy, 12 * second);
        for (int i = 0; i < 5; i++) {
            lost = elect(lost, (20 + i) * second);
        }
        witness.hear(KeyRange.ALL, lost);
        List<Branch> withoutClock = Lineages.branch(copy.getBranchesList(), 1, 11 * second, second);
        Lineage present = Lineages.of(Lineages.branch(withoutClock, 2, 40 * second, 29 * second - 1), 41 * second);

        assertThat(witness.hear(KeyRange.ALL, present)).isEqualTo(forked(KeyRange.ALL, 10 * second, 24 * second));
    }

    @Test
    void aLateMessageOfTheLostHistoryIsTurnedAway() {
        Lineage copy = elect(Lineages.of(List.of(), 0), 10);
        witness.hear(KeyRange.ALL, at(copy, 20));
        Lineage restored = elect(copy, 40);
        assertThat(witness.hear(KeyRange.ALL, restored)).isEqualTo(forked(KeyRange.ALL, 10, 20));

        assertThat(witness.hear(KeyRange.ALL, at(copy, 21))).isEqualTo(Verdict.Plain.SENDER_BEHIND);
        assertThat(witness.hear(KeyRange.ALL, at(restored, 41))).isEqualTo(Verdict.Plain.AGREED);
    }

    @Test
    void aWitnessThatMissedMoreBranchesThanAreListedCannotJudge() {
        Lineage lineage = elect(Lineages.of(List.of(), 0), 10);
        witness.hear(KeyRange.ALL, lineage);
        for (int i = 0; i < Lineages.MAX_BRANCHES; i++) {
            lineage = elect(lineage, lineage.getLast() + 1);
        }

        assertThat(witness.hear(KeyRange.ALL, lineage)).isEqualTo(Verdict.Plain.WITNESS_BEHIND);
    }

    /** The points that a tablet goes through. Some leaders leave its time as it was. */
    private List<Lineage> grow(Lineage start, int steps) {
        List<Lineage> points = new ArrayList<>(List.of(start));
        for (int step = 0; step < steps; step++) {
            Lineage now = points.getLast();
            long last = now.getLast() + random.nextInt(3);
            points.add(random.nextInt(3) == 0 ? elect(now, last) : at(now, last));
        }
        return points;
    }

    private Lineage elect(Lineage lineage, long last) {
        List<Branch> branches = Lineages.branch(lineage.getBranchesList(), random.nextLong(), lineage.getLast());
        return Lineages.of(branches, last);
    }

    private static Lineage at(Lineage lineage, long last) {
        return Lineages.of(lineage.getBranchesList(), last);
    }

    private static Verdict forked(KeyRange keys, long from, long to) {
        return new Verdict.Forked(List.of(LostWrites.newBuilder()
                .setKeys(Messages.of(keys))
                .setFrom(from)
                .setTo(to)
                .build()));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
