package io.minitable.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.simulation.Patch;
import io.minitable.simulation.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each rule that a tablet keeps for commits has a test that fails without it. */
class PlantedPartBugTest {
    private static final String STATE = "tablet.state.PartsTest";
    private static final String READS = "tablet.ReadsBesideCommitsTest";
    private static final String UPKEEP = "tablet.PartUpkeepTest";

    @SuppressWarnings("ImmutableEnumChecker") // The arguments of scenarios are constants.
    enum Bug {
        A_WRITE_IGNORING_A_LOCK(
                new Patch("tablet.state.EntryWrites", "result == null && isLocked(keys.get(i))", "false"),
                Scenario.of(STATE, "aWriteDoesNotOvertakeAnEarlierOneOfItsKeyThatMetALock")),
        A_STAGE_IGNORING_A_LOCK(
                new Patch("tablet.state.Staging", "rival != null && !rival.id().equals(own)", "false"),
                Scenario.of(STATE, "aCheckLocksItsKeyAndWritesNothing")),
        AN_OLDER_SENDER_GETTING_A_RESULT_THAT_IT_CANNOT_READ(
                new Patch("tablet.state.EntryWrites", "!parts.isEmpty() && !write.getParksLockedKeys()", "false"),
                Scenario.of(STATE, "aLockedKeyRefusesAnOlderSendersWholeRequestAndIsPassedOverByASweep")),
        A_WRITE_OVERTAKING_ONE_THAT_MET_A_LOCK(
                new Patch(
                        "tablet.state.EntryWrites",
                        "write.getParksLockedKeys() && retries.followsLockedKey(mutation, write)",
                        "false"),
                Scenario.of(STATE, "aWriteDoesNotOvertakeAnEarlierOneOfItsKeyThatMetALock")),
        A_MISS_THAT_LOCKS_NOTHING(
                new Patch(
                        "tablet.state.Staging",
                        "parts.stage(part, key, hash, row.build(), capture);",
                        "if (tested.result() == STAGED) parts.stage(part, key, hash, row.build(), capture);"),
                Scenario.of(STATE, "aMissLocksItsKeySoALateCopyMissesAgain")),
        A_HOLD_THAT_MAKES_NO_EMPTY_PART(
                new Patch(
                        "tablet.state.EntrySteps",
                        "parts.hold(part == null ? emptyPart(step.getCommit()) : part,",
                        "if (part != null) parts.hold(part,"),
                Scenario.of(STATE, "anEmptyHeldPartKeepsLateStagesOutUntilItsTimestamp")),
        A_HELD_PART_TAKING_MORE_ROWS(
                new Patch(
                        "tablet.state.Staging",
                        "earlier != null && earlier.state() != CommitPart.State.STAGED",
                        "false"),
                Scenario.of(STATE, "anEmptyHeldPartKeepsLateStagesOutUntilItsTimestamp")),
        A_HELD_PART_LAPSING(
                new Patch("tablet.state.Parts", "if (part.state() == State.STAGED) {", "if (true) {"),
                Scenario.of(STATE, "aHeldPartNeverLapsesAndOneThatIsMadeAgainShowsThat")),
        A_STAGED_PART_THAT_NEVER_LAPSES(
                new Patch("tablet.replica.CommitProposer", "CHECKS_TO_LAPSE = 12;", "CHECKS_TO_LAPSE = 1200;"),
                Scenario.of(UPKEEP, "aPartThatIsInTheWayLapsesUnlessItIsRenewedOrHeld")),
        A_HOLD_WITHOUT_ITS_LEAD(
                new Patch("tablet.state.Parts", "clockRuns && part.hasCapturedRows()", "false"),
                Scenario.of(STATE, "onlyAPartWithCapturedRowsUnderARunningClockIsHeldAheadAndHoldsTheSettledTime")),
        A_LEAD_UNDER_A_STOPPED_CLOCK(
                new Patch("tablet.state.Parts", "&& entry.getClockBeyondMicros() == 0", ""),
                Scenario.of(STATE, "aClockThatStandsAtItsCeilingGivesNoLeadAndADrainRaisesTheTime")),
        COMMITTING_A_PART_THAT_IS_HELD_TOO_HIGH(
                new Patch(
                        "tablet.state.Parts",
                        "&& part.earliest() <= outcome.getCommitTimestamp()",
                        "&& part.state() == State.HELD"),
                Scenario.of(STATE, "aPartThatALateCopyHasMadeIsDroppedWhenTold")),
        COMMITTING_A_PART_THAT_IS_NOT_HELD(
                new Patch(
                        "tablet.state.Parts",
                        "&& part.earliest() <= outcome.getCommitTimestamp()",
                        "&& part.heldAt() <= outcome.getCommitTimestamp()"),
                Scenario.of(STATE, "aPartThatIsNotHeldIsDroppedWhenToldOfACommit")),
        A_COMMITTED_PART_TAKING_A_LATE_ABORT(
                new Patch("tablet.state.Parts", "if (!part.isDecided()) {", "if (true) {"),
                Scenario.of(STATE, "theFirstDecisionStands")),
        AN_ABORT_THAT_IS_NOT_RECORDED(
                new Patch(
                        "tablet.state.EntrySteps",
                        "outcomes.add(record.build());",
                        "if (record.getOutcome().getCommitTimestamp() != 0) outcomes.add(record.build());"),
                Scenario.of(STATE, "theFirstDecisionStands")),
        COMMITTING_AFTER_THE_DEADLINE(
                new Patch("tablet.state.Outcomes", "time >= deadline ? ABORTED : null", "null"),
                Scenario.of(STATE, "aHomeCommitsNothingAtItsDeadlineOrWithoutItsOwnPartHeld")),
        A_HOME_COMMITTING_WITHOUT_ITS_OWN_PART(
                new Patch(
                        "tablet.state.EntrySteps",
                        "isUnbroken && isHeldFor(own, decide)",
                        "decide.getCommitTimestamp() != 0"),
                Scenario.of(STATE, "aHomeCommitsNothingAtItsDeadlineOrWithoutItsOwnPartHeld")),
        A_HOME_COMMITTING_ON_ANOTHER_BRANCH(
                new Patch("tablet.state.EntrySteps", "own.record().getHeldOnBranch() == entry.getBranchId()", "true"),
                Scenario.of(STATE, "aHomeCommitsOnlyOnTheBranchThatHeldItsPartAndThatPartThenWaitsToBeTold")),
        FORGETTING_AN_OUTCOME_BEFORE_ALL_ARE_TOLD(
                new Patch(
                        "tablet.state.Outcomes",
                        "untold.put(record.getCommit(), record);",
                        "untold.put(record.getCommit(), record); told.add(record);"),
                Scenario.of(STATE, "anOutcomeStaysUntilAllAreToldAndIsThenForgottenRatherThanDenied")),
        A_FORGOTTEN_COMMIT_PASSING_FOR_ABORTED(
                new Patch("tablet.state.Outcomes", "return FORGOTTEN;", "return ABORTED;"),
                Scenario.of(STATE, "anOutcomeStaysUntilAllAreToldAndIsThenForgottenRatherThanDenied")),
        A_WHOLE_COMMIT_THAT_MISSES_LEAVING_NO_OUTCOME(
                new Patch(
                        "tablet.state.Staging",
                        "outcomes.add(OutcomeRecord.newBuilder()",
                        "if (commits) outcomes.add(OutcomeRecord.newBuilder()"),
                Scenario.of(STATE, "aWholeCommitIsAppliedOnceOrNeverWhateverItsCopiesFind")),
        DRAINING_BEFORE_THE_TIMESTAMP(
                new Patch("tablet.state.Drain", "|| timestamp > time", ""),
                Scenario.of(STATE, "rowsShowOnlyOnceTheTabletsTimeHasReachedTheirTimestamp")),
        A_DRAIN_THAT_DOES_NOT_RAISE_THE_TIME(
                new Patch(
                        "tablet.state.Tablet",
                        "Math.max(steps.time(), command.getCommits().getDrainTo())",
                        "steps.time()"),
                Scenario.of(STATE, "aClockThatStandsAtItsCeilingGivesNoLeadAndADrainRaisesTheTime")),
        A_DRAIN_THAT_LEAVES_THE_VERSION(
                new Patch("tablet.state.Tablet", "unchangedSince = next;", ""),
                Scenario.of(STATE, "aDrainBelowALaterWriteStillChangesTheVersionAndCountsAsAWriteAfterTheEntryBefore")),
        THE_SETTLED_TIME_PASSING_A_HELD_PART(
                new Patch("tablet.state.Parts", "part.hasCapturedRows() && !isPast", "false && !isPast"),
                Scenario.of(STATE, "onlyAPartWithCapturedRowsUnderARunningClockIsHeldAheadAndHoldsTheSettledTime")),
        A_NEW_BAND_NOT_WAITING_FOR_EARLIER_PARTS(
                new Patch("tablet.state.Tablet", "parts.isEmpty() || from.orElse(0) < parts.capturedFrom()", "true"),
                Scenario.of(STATE, "aBandThatIsAddedDuringAHoldIsNotCompleteUntilThePartIsInPlace")),
        A_NEW_BAND_LEAVING_STAGED_KEYS_UNSAMPLED(
                new Patch("tablet.state.Tablet", "parts.classify(before, capture);", ""),
                Scenario.of(STATE, "aBandThatIsAddedDuringAHoldIsNotCompleteUntilThePartIsInPlace")),
        A_GET_NOT_WAITING_FOR_A_HELD_KEY(
                new Patch("tablet.pin.ReadKeys", "keys.stream().anyMatch(part::locks)", "false"),
                Scenario.of(READS, "aGetWaitsOnlyForHeldPartsThatHaveItsKeys")),
        A_PIN_NOT_WAITING_FOR_HELD_PARTS(
                new Patch(
                        "tablet.pin.Pins",
                        "pin.await(tablet.parts(), step.hasHoldAndFix());",
                        "if (step.hasHoldAndFix()) pin.await(tablet.parts(), true);"),
                Scenario.of(READS, "aPinIsAboveACommitThatWasHeldBeforeItThoughItsAnswerIsAskedForAgain")),
        A_FIX_NOT_WAITING_FOR_PARTS_BELOW_IT(
                new Patch("tablet.pin.Pin", "&& keys.pendingUpTo(tablet.parts(), at).isEmpty()", ""),
                Scenario.of(READS, "aPinIsFixedOnEveryReplicaWithTheCommitsAtOrBelowItsTimestampAndNoOthers")),
        A_READ_SEEING_HALF_A_DRAIN(
                new Patch("tablet.pin.Pins", "if (keys.pendingUpTo(tablet.parts(), at).isEmpty()) {", "if (true) {"),
                Scenario.of(READS, "aScanEndsThoughSomePartIsAlwaysHeldAndMissesNoCommitBelowAWriteThatItShows")),
        A_TABLET_FREEZING_WITH_PARTS(
                new Patch(
                        "tablet.state.Tablet",
                        "case FREEZE -> { if (parts.isEmpty()) {",
                        "case FREEZE -> { if (true) {"),
                Scenario.of(STATE, "aTabletFreezesOnlyWithoutPartsAndItsOutcomesGoAlong")),
        A_MERGE_FORGETTING_OUTCOMES(
                new Patch("tablet.state.Outcomes", "!byId.containsKey(record.getCommit())", "false"),
                Scenario.of(STATE, "aTabletFreezesOnlyWithoutPartsAndItsOutcomesGoAlong")),
        AN_OUTCOME_NOT_FOLLOWING_ITS_KEY(
                new Patch("tablet.state.Outcomes", "Key.from(record.getHomeKey()).compareTo(key) >= 0", "false"),
                Scenario.of(STATE, "anOutcomeFollowsItsHomesKeyThroughASplit")),
        A_FRONTIER_WAITING_FOR_A_FILE(
                new Patch(
                        "tablet.replica.CommitProposer",
                        "Gate.LOGGED_DOUBTS.isOpenAt(replicas.clusterVersion())",
                        "false"),
                Scenario.of("tablet.DoubtedPartsTest", "anAbortBeyondDoubtEndsTheWaitForTheFile")),
        A_HOLD_STANDING_IN_LINE(
                new Patch("tablet.replica.Proposer", "wouldHoldLate(request.getStage())", "false"),
                Scenario.of(UPKEEP, "aStageThatWouldStandInLineIsNotHeld")),
        A_HOLD_KEEPING_NO_ROOM(
                new Patch("tablet.replica.DrainRoom", "promisedBytes > 0 &&", "false &&"),
                Scenario.of("tablet.FullDisksTest", "aHoldKeepsTheRoomOfItsDrainFromOtherWritesAndIsRefusedWithoutIt")),
        A_FOLLOWER_DRAINING_AT_ITS_LEADERS_PACE(
                new Patch("tablet.replica.Replica", "!replicas.admitsDrain()", "false"),
                Scenario.of(
                        "tablet.FullDisksTest",
                        "aLargeDeleteCommitsOnAFullDiskAndEachReplicaDrainsOnlyAsItsChangeLogIsCut")),
        A_DRAIN_ESCAPING_THE_CUTS(
                new Patch("tablet.replica.ChangeLogTrimmer", "aged > cut || isFull", "aged > cut"),
                Scenario.of("tablet.FullDisksTest", "whatIsDrainedBelowTheLastCutOfAFullDiskIsCutToo")),
        A_FENCE_LETTING_A_PART_BE_HELD(
                new Patch(
                        "tablet.state.EntrySteps", "refusal != null && (part == null || part.heldAt() == 0)", "false"),
                Scenario.of(STATE, "aFenceDropsThePartsThatAreNotHeldAndLetsTheHeldOnesEnd")),
        A_FENCE_STANDING_BEFORE_HELD_PARTS_END(
                new Patch("tablet.server.AdminService", "!hasOpenParts(tablet, spared) &&", ""),
                Scenario.of(UPKEEP, "aFenceStandsOnlyOnceTheHeldPartsAreInPlaceAndAllAreTold")),
        A_FENCE_STANDING_BEFORE_ALL_ARE_TOLD(
                new Patch("tablet.server.AdminService", "&& tablet.outcomes().untold().isEmpty()", ""),
                Scenario.of(UPKEEP, "aFenceStandsOnlyOnceTheHeldPartsAreInPlaceAndAllAreTold")),
        A_PART_OUTLIVING_THE_COLUMNS_THAT_CHECKED_IT(
                new Patch(
                        "tablet.state.Tablet",
                        "parts.lapseScreenedBefore(command.getColumns().getCatalogVersion());",
                        ""),
                Scenario.of(STATE, "newColumnsDropTheStagedPartsThatWereCheckedByOlderOnes"));

        final Patch patch;
        final Scenario scenario;

        Bug(Patch patch, Scenario scenario) {
            this.patch = patch;
            this.scenario = scenario;
        }
    }

    @ParameterizedTest
    @EnumSource
    void itsScenarioCatches(Bug bug, @TempDir Path folder) throws IOException, ReflectiveOperationException {
        assertThat(bug.scenario.failureWith(bug.patch, folder)).isPresent();
    }
}
