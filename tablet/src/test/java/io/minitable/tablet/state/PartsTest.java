package io.minitable.tablet.state;

import static io.minitable.tablet.CommitRequests.ABORTED;
import static io.minitable.tablet.CommitRequests.LEAD_MICROS;
import static io.minitable.tablet.CommitRequests.committedAt;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.Requests.request;
import static io.minitable.tablet.Requests.value;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FrozenState;
import io.minitable.protocol.KnownColumns;
import io.minitable.protocol.LockedKey;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletVersion;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.tablet.CommitRequests;
import io.minitable.tablet.Requests;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.testing.KnownBug;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One rule of a tablet's side of atomic commits in each case. */
class PartsTest {
    private static final CommitOutcome DOUBTED = ABORTED.toBuilder()
            .setDoubt(CommitOutcome.Doubt.newBuilder().setHistory(Requests.TABLET))
            .build();

    private static final long DEADLINE = 1_000_000;
    private static final long LOCKED = -Mutation.Refusal.LOCKED_KEY_VALUE;

    private final MemoryStore store = new MemoryStore();
    private final TabletDriver driver = TabletDriver.create(store);
    private final CommitRequests commit = new CommitRequests(1, 1, DEADLINE);
    private final CommitRequests rival = new CommitRequests(2, 1, DEADLINE);

    @Test
    void rowsShowOnlyOnceTheTabletsTimeHasReachedTheirTimestamp() {
        driver.write(10, request(1, 1, put(2, "old")));
        CommitState held =
                driver.stage(20, commit.stageAndHold(put(1, "a"), delete(2))).state();
        assertThat(held.getStagedKeys()).isEqualTo(2);
        assertThat(held.getStagedHashSum()).isEqualTo(key(1).hash() + key(2).hash());

        assertThat(driver.step(30, 1, commit.decide(500)).getOutcome()).isEqualTo(committedAt(500));
        driver.drain(499, 10);
        assertThat(driver.valueOf(1)).isNull();
        assertThat(driver.valueOf(2)).isEqualTo(value("old"));

        driver.drain(600, 10);
        assertThat(requireNonNull(driver.tablet.get(key(1))).commitTimestamp()).isEqualTo(500);
        assertThat(driver.valueOf(2)).isNull();
        assertThat(driver.tablet.parts().isEmpty()).isTrue();
    }

    @Test
    void onlyAPartWithCapturedRowsUnderARunningClockIsHeldAheadAndHoldsTheSettledTime() {
        assertThat(driver.stage(100, commit.stageAndHold(put(1, "a"))).state().getHeldAt())
                .isEqualTo(101);
        driver.tick(200);
        assertThat(driver.tablet.settled()).isEqualTo(200);
        driver.step(200, 1, commit.tell(ABORTED));

        driver.capture(1, -1L);
        assertThat(driver.stage(300, rival.stageAndHold(put(2, "b"))).state().getHeldAt())
                .isEqualTo(300 + LEAD_MICROS);
        driver.tick(2 * LEAD_MICROS);
        assertThat(driver.tablet.settled()).isEqualTo(300 + LEAD_MICROS - 1);

        CommitState withoutClock = driver.stage(0, new CommitRequests(3, 3, DEADLINE).stageAndHold(put(3, "c")))
                .state();
        assertThat(withoutClock.getHeldAt()).isEqualTo(withoutClock.getTime() + 1);
    }

    @Test
    void aClockThatStandsAtItsCeilingGivesNoLeadAndADrainRaisesTheTime() {
        driver.capture(1, -1L);
        var held = (WriteResult.Staged) driver.apply(TabletCommand.newBuilder()
                        .setProposedTimestamp(300)
                        .setClockBeyondMicros(1)
                        .addWrites(commit.stageAndHold(put(1, "a"))))
                .getFirst();
        assertThat(held.state().getHeldAt()).isEqualTo(held.state().getTime() + 1);
        driver.step(0, 1, commit.decide(900));

        driver.apply(TabletCommand.newBuilder()
                .setCommits(TabletCommand.Commits.newBuilder()
                        .addDrains(commit.id())
                        .setDrainTo(900)
                        .setDrainKeys(10)
                        .setDrainBytes(1000)));

        assertThat(driver.valueOf(1)).isEqualTo(value("a"));
    }

    @Test
    void aPartThatIsNotHeldIsDroppedWhenToldOfACommit() {
        driver.stage(10, commit.stage(put(1, "late")));

        driver.step(20, 1, commit.tell(committedAt(500)));
        driver.drain(600, 10);

        assertThat(driver.valueOf(1)).isNull();
    }

    @Test
    void aBandThatIsAddedDuringAHoldIsNotCompleteUntilThePartIsInPlace() {
        long heldAt =
                driver.stage(100, commit.stageAndHold(put(1, "a"))).state().getHeldAt();
        driver.tick(200);
        driver.capture(1, -1L);
        assertThat(driver.tablet.completeFrom(HashBand.ALL)).isEmpty();

        driver.step(300, 1, commit.decide(heldAt));
        driver.drain(300, 10);

        assertThat(driver.tablet.completeFrom(HashBand.ALL)).hasValue(200);
    }

    @Test
    void aDrainBelowALaterWriteStillChangesTheVersionAndCountsAsAWriteAfterTheEntryBefore() {
        long heldAt =
                driver.stage(100, commit.stageAndHold(put(1, "a"))).state().getHeldAt();
        driver.write(200, request(1, 1, put(2, "b")));
        driver.step(300, 1, commit.decide(heldAt));
        TabletVersion before = driver.tablet.version();

        driver.drain(0, 10);

        assertThat(driver.tablet.version()).isNotEqualTo(before);
        assertThat(driver.tablet.unchangedSince()).isGreaterThan(300);
    }

    @Test
    void aMissLocksItsKeySoALateCopyMissesAgain() {
        driver.write(10, request(1, 1, put(1, "there")));
        WriteRequest insert = commit.stage(mutation(Mutation.Kind.INSERT, 1, value("new")));
        assertThat(driver.stage(20, insert).results()).containsExactly(0L);

        assertThat(driver.write(30, parking(request(1, 2, delete(1))))).containsExactly(LOCKED);

        WriteResult.Staged copy = driver.stage(40, insert);
        assertThat(copy.results()).containsExactly(0L);
        assertThat(copy.state().getStagedKeys()).isZero();
    }

    @Test
    void aCheckLocksItsKeyAndWritesNothing() {
        long written = driver.write(10, request(1, 1, put(1, "a"))).getFirst();
        Mutation check = mutation(Mutation.Kind.CHECK, 1, ByteString.EMPTY).toBuilder()
                .setIfCommitTimestamp(written)
                .build();
        long heldAt = driver.stage(20, commit.stageAndHold(check)).state().getHeldAt();
        assertThat(driver.stage(30, rival.stage(put(0, "x"), put(1, "b"))).locked())
                .containsExactly(LockedKey.newBuilder()
                        .setIndex(1)
                        .setCommit(commit.id())
                        .setBeganAt(1)
                        .build());
        assertThat(driver.tablet.parts().get(rival.id())).isNull();

        driver.step(40, 1, commit.decide(heldAt));
        driver.drain(40, 10);

        assertThat(requireNonNull(driver.tablet.get(key(1))).commitTimestamp()).isEqualTo(written);
    }

    @Test
    void aLockedKeyRefusesAnOlderSendersWholeRequestAndIsPassedOverByASweep() {
        driver.write(10, request(1, 1, put(1, "a"), put(2, "b")));
        driver.stage(20, commit.stage(put(1, "c")));
        WriteRequest deletes = request(1, 2, delete(1), delete(2));

        assertThat(stateOf(driver.attempt(30, deletes))).isEqualTo(SqlState.OVERLOADED);
        assertThat(driver.valueOf(2)).isNotNull();

        assertThat(driver.write(
                        40,
                        deletes.toBuilder()
                                .setSweptKeys(Messages.of(KeyRange.ALL))
                                .build()))
                .containsExactly(0L, 40L);
    }

    @Test
    void aWriteDoesNotOvertakeAnEarlierOneOfItsKeyThatMetALock() {
        driver.stage(10, commit.stage(put(1, "a")));
        WriteRequest first = parking(request(1, 1, put(1, "first"), put(2, "other")));
        assertThat(driver.write(20, first)).containsExactly(LOCKED, 20L);
        driver.step(30, 1, commit.tell(ABORTED));
        driver.drain(30, 10);

        Mutation second = put(1, "second").toBuilder()
                .setFollows(Mutation.Place.newBuilder().setSequence(1))
                .build();
        WriteRequest later = parking(request(1, 2, second, put(1, "third"))).toBuilder()
                .setFinishedBelow(1)
                .build();

        assertThat(driver.write(40, later)).containsExactly(LOCKED, LOCKED);
        assertThat(driver.write(50, first)).containsExactly(LOCKED, 20L);
        assertThat(driver.valueOf(1)).isNull();
    }

    @Test
    void theFirstDecisionStands() {
        long heldAt = driver.stage(10, commit.stageAndHold(put(1, "a"))).state().getHeldAt();
        assertThat(driver.step(20, 1, commit.decide(0)).getOutcome()).isEqualTo(ABORTED);
        driver.drain(20, 10);
        driver.stage(20, commit.stageAndHold(put(1, "a")));
        assertThat(driver.step(30, 1, commit.decide(heldAt + 100)).getOutcome()).isEqualTo(ABORTED);

        driver.stage(40, rival.stageAndHold(put(2, "b")));
        driver.step(50, 1, rival.decide(45));
        assertThat(driver.step(60, 1, rival.decide(0)).getOutcome()).isEqualTo(committedAt(45));
        driver.step(60, 1, rival.tell(ABORTED));
        driver.drain(70, 10);
        assertThat(driver.valueOf(2)).isEqualTo(value("b"));
    }

    @Test
    void aHomeCommitsOnlyOnTheBranchThatHeldItsPartAndThatPartThenWaitsToBeTold() {
        long heldAt = driver.stage(10, commit.stageAndHold(put(1, "a"))).state().getHeldAt();

        var answer =
                (WriteResult.Staged) driver.apply(TabletDriver.stepEntry(20, Requests.key(1), commit.decide(heldAt))
                                .setBranchId(7))
                        .getFirst();

        assertThat(answer.state().getOutcome()).isEqualTo(DOUBTED);
        assertThat(driver.tablet.parts().hasPromises()).isTrue();
        driver.step(30, 1, commit.tell(DOUBTED));
        assertThat(driver.tablet.parts().hasPromises()).isFalse();
    }

    @Test
    void aHomeCommitsNothingAtItsDeadlineOrWithoutItsOwnPartHeld() {
        driver.stage(10, rival.stage(put(2, "b")));
        assertThat(driver.step(20, 1, rival.decide(100)).getOutcome()).isEqualTo(DOUBTED);

        driver.stage(30, commit.stageAndHold(put(1, "a")));
        assertThat(driver.step(DEADLINE, 1, commit.decide(100)).getOutcome()).isEqualTo(ABORTED);
    }

    @Test
    void aPartThatALateCopyHasMadeIsDroppedWhenTold() {
        WriteRequest request = commit.stageAndHold(put(1, "a"));
        driver.stage(10, request);
        driver.step(20, 1, commit.tell(committedAt(15)));
        driver.drain(20, 10);
        driver.write(30, request(1, 1, put(1, "later")));

        driver.stage(0, request);
        driver.step(0, 1, commit.tell(committedAt(15)));
        driver.drain(0, 10);

        assertThat(driver.valueOf(1)).isEqualTo(value("later"));
        assertThat(driver.tablet.parts().isEmpty()).isTrue();
    }

    @Test
    void anEmptyHeldPartKeepsLateStagesOutUntilItsTimestamp() {
        driver.step(10, 1, commit.hold());
        driver.step(20, 1, commit.tell(committedAt(500)));
        driver.drain(30, 10);

        assertThat(stateOf(driver.attempt(40, commit.stageAndHold(put(1, "late")))))
                .isEqualTo(SqlState.SERIALIZATION_FAILURE);

        driver.drain(500, 10);
        assertThat(driver.tablet.parts().isEmpty()).isTrue();
    }

    @Test
    void aHeldPartNeverLapsesAndOneThatIsMadeAgainShowsThat() {
        long madeAt = driver.stage(0, commit.stage(put(1, "a"))).state().getPartMadeAt();
        driver.stage(0, rival.stageAndHold(put(2, "b")));

        driver.apply(TabletCommand.newBuilder()
                .setCommits(TabletCommand.Commits.newBuilder()
                        .addLapsed(commit.id())
                        .addLapsed(rival.id())));
        driver.drain(0, 10);

        assertThat(driver.tablet.parts().all()).extracting(CommitPart::id).containsExactly(rival.id());
        assertThat(driver.stage(0, commit.stage(put(1, "a"))).state().getPartMadeAt())
                .isNotEqualTo(madeAt);
    }

    @Test
    void aWholeCommitIsAppliedOnceOrNeverWhateverItsCopiesFind() {
        WriteRequest both = commit.whole(put(1, "a"), put(2, "b"));
        assertThat(driver.stage(10, both).results()).containsExactly(10L, 10L);
        driver.write(20, request(1, 1, put(1, "later")));
        assertThat(driver.stage(30, both).state().getOutcome()).isEqualTo(committedAt(10));
        assertThat(driver.valueOf(1)).isEqualTo(value("later"));

        WriteRequest misses = rival.whole(put(3, "c"), mutation(Mutation.Kind.INSERT, 1, value("d")));
        assertThat(driver.stage(40, misses).results()).containsExactly(Staging.STAGED, 0L);
        driver.write(50, request(1, 2, delete(1)));
        assertThat(driver.stage(60, misses).state().getOutcome()).isEqualTo(ABORTED);
        assertThat(driver.valueOf(3)).isNull();
    }

    @Test
    void aWholeCommitWaitsForAnEntryWithRoomAndIsAbortedIfNoneHasEnough() {
        driver.write(10, request(1, 1, puts(1, 4, "x".repeat(100))));
        List<Mutation> patches = LongStream.of(1, 2, 3)
                .mapToObj(key -> mutation(Mutation.Kind.UPDATE, key, value("y")))
                .toList();
        TabletCommand.Builder entry = TabletCommand.newBuilder().setReadBytes(150);

        assertThat(driver.apply(entry.clone()
                                .addWrites(request(1, 2, patches.get(2)))
                                .addWrites(commit.whole(patches.get(0), patches.get(1))))
                        .getLast())
                .isInstanceOf(WriteResult.LeftOut.class);
        driver.write(20, request(1, 3, put(3, "x".repeat(100))));

        var tooLarge = (WriteResult.Staged) driver.apply(entry.addWrites(rival.whole(patches.toArray(Mutation[]::new))))
                .getFirst();
        assertThat(tooLarge.state().getOutcome()).isEqualTo(ABORTED);
        assertThat(driver.valueOf(1)).isEqualTo(value("x".repeat(100)));
    }

    @Test
    void anOutcomeStaysUntilAllAreToldAndIsThenForgottenRatherThanDenied() {
        driver.stage(10, commit.stageAndHold(put(1, "a")));
        driver.step(20, 1, commit.decide(15));
        long late = DEADLINE + Outcomes.KEEP_MICROS + 1;
        driver.drain(late, 10);
        assertThat(driver.step(late, 1, commit.decide(0)).getOutcome()).isEqualTo(committedAt(15));

        driver.step(late, 1, commit.allTold());

        TabletDriver restarted = new TabletDriver(StoredTablets.load(store).getFirst());
        assertThat(restarted.tablet.outcomes().size()).isZero();
        assertThat(restarted.step(late, 1, commit.decide(0)).getOutcome().getKind())
                .isEqualTo(CommitOutcome.Kind.FORGOTTEN);
    }

    @Test
    void aWholeCommitWhoseOutcomeHadToMakeRoomIsNotAppliedAgain() {
        WriteRequest first = commit.whole(put(1, "first"));
        driver.stage(10, first);
        TabletCommand.Builder many = TabletCommand.newBuilder();
        for (int i = 0; i < Outcomes.MAX_TOLD; i++) {
            many.addWrites(new CommitRequests(10 + i, 1, DEADLINE + 1).whole(put(1, "later")));
        }
        driver.apply(many);

        assertThat(driver.tablet.outcomes().size()).isEqualTo(Outcomes.MAX_TOLD);
        assertThat(driver.stage(0, first).state().getOutcome().getKind()).isEqualTo(CommitOutcome.Kind.FORGOTTEN);
        assertThat(driver.valueOf(1)).isEqualTo(value("later"));
    }

    @Test
    @KnownBug(value = "outcomes are bounded by their number, and each has a whole key", failsWith = "bytes of outcomes")
    void theOutcomesOfCommitsWithLongKeysTakeLittleMemory() {
        for (int i = 0; i < 2_500; i++) {
            ByteString key = Key.of((long) i, "x".repeat(8_000)).toByteString();
            WriteRequest.Builder whole = new CommitRequests(10 + i, 1, DEADLINE)
                    .whole(put(1, "a").toBuilder().setKey(key).build()).toBuilder();
            whole.getStageBuilder()
                    .getHoldBuilder()
                    .getHomeBuilder()
                    .getKeysBuilder()
                    .setStart(key);
            driver.apply(TabletCommand.newBuilder().addWrites(whole));
        }

        assertThat(driver.tablet.outcomes().bytes()).as("bytes of outcomes").isLessThan(16 << 20);
    }

    @Test
    void aFenceDropsThePartsThatAreNotHeldAndLetsTheHeldOnesEnd() {
        driver.stage(10, rival.stage(put(2, "b")));
        long heldAt = driver.stage(20, commit.stageAndHold(put(1, "a"))).state().getHeldAt();

        driver.apply(TabletCommand.newBuilder().addRaisedFences(7));
        driver.drain(30, 10);

        assertThat(driver.tablet.parts().get(rival.id())).isNull();
        assertThat(stateOf(driver.attempt(40, 2, rival.hold()))).isEqualTo(SqlState.OVERLOADED);
        driver.step(50, 1, commit.decide(heldAt));
        driver.drain(50, 10);
        assertThat(driver.valueOf(1)).isEqualTo(value("a"));
    }

    @Test
    void newColumnsDropTheStagedPartsThatWereCheckedByOlderOnes() {
        driver.stage(10, screenedBy(5, commit.stage(put(1, "a"))));
        driver.stage(10, screenedBy(4, commit.stage(put(3, "c"))));
        driver.stage(10, screenedBy(5, rival.stage(put(2, "b"))));

        driver.apply(
                TabletCommand.newBuilder().setColumns(KnownColumns.newBuilder().setCatalogVersion(5)));

        assertThat(driver.step(20, 1, commit.hold()).getHeldAt()).isZero();
        assertThat(driver.step(20, 2, rival.hold()).getStagedKeys()).isOne();
    }

    @Test
    void anOutcomeFollowsItsHomesKeyThroughASplit() {
        driver.stage(10, commit.whole(put(1, "a")));

        driver.split(2, 1);

        List<Tablet> halves = StoredTablets.load(store);
        assertThat(halves.getFirst().outcomes().size()).isZero();
        assertThat(new TabletDriver(halves.getLast())
                        .step(20, 1, commit.decide(0))
                        .getOutcome())
                .isEqualTo(committedAt(10));
    }

    @Test
    void aTabletFreezesOnlyWithoutPartsAndItsOutcomesGoAlong() {
        TabletDriver right = requireNonNull(driver.split(2, 1));
        long heldAt = right.stage(10, commit.stageAndHold(put(1, "a"))).state().getHeldAt();
        TabletCommand.Builder freeze = TabletCommand.newBuilder().setFreeze(Empty.getDefaultInstance());
        right.apply(freeze);
        assertThat(right.tablet.record().getFrozen()).isFalse();

        right.step(20, 1, commit.decide(heldAt));
        right.drain(20, 10);
        right.apply(freeze);
        FrozenState frozen;
        try (FrozenTablet view = right.tablet.freeze()) {
            frozen = Absorption.read(view, Long.MAX_VALUE);
        }
        StoredTablets.erase(store, right.tablet.record());
        driver.apply(new Absorption(frozen).command().setBranchId(1));

        TabletDriver merged = new TabletDriver(StoredTablets.load(store).getFirst());
        assertThat(merged.tablet.outcomes().untold()).hasSize(1);
        assertThat(merged.step(30, 1, commit.decide(0)).getOutcome()).isEqualTo(committedAt(heldAt));
    }

    private static WriteRequest parking(WriteRequest request) {
        return request.toBuilder().setParksLockedKeys(true).build();
    }

    private static WriteRequest screenedBy(long catalogVersion, WriteRequest request) {
        return request.toBuilder().setScreenedVersion(catalogVersion).build();
    }

    private static SqlState stateOf(WriteResult refused) {
        return ((WriteResult.Refused) refused).error().state();
    }
}
