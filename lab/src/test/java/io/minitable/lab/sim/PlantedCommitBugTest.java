package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.simulation.Patch;
import io.minitable.simulation.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each rule of commits that spans several nodes has a scripted test that fails without it. */
class PlantedCommitBugTest {
    private static final String FAULTS = "lab.sim.CommitFaultsTest";
    private static final String COORDINATOR = "lab.sim.CoordinatorTest";
    private static final String LOCKS = "lab.sim.LockedKeysTest";
    private static final String BLOCKS = "lab.sim.BlockChangesTest";

    @SuppressWarnings("ImmutableEnumChecker") // The arguments of scenarios are constants.
    enum Bug {
        NOT_COMPARING_THE_SUMS(
                new Patch("client.Holds", "!isSound || !held.equals(staged)", "false"),
                Scenario.of(FAULTS, "aPartThatLapsedAndWasMadeAnewDoesNotAddUp")),
        SUMS_WITHOUT_THE_TIMES_OF_PARTS(
                new Patch("client.Tally", "+ moreKeys * partMadeAt", ""),
                Scenario.of(FAULTS, "aLateCopyCannotStandInForAWriteThatLapsed")),
        A_TIMESTAMP_BELOW_SOME_HOLD(
                new Patch(
                        "client.Holds",
                        "highest = Math.max(highest, state.getHeldAt());",
                        "highest = highest == 0 ? state.getHeldAt() : Math.min(highest, state.getHeldAt());"),
                Scenario.of(COORDINATOR, "allRowsOfAllTablesGetOneTimestamp")),
        ANSWERING_BEFORE_THE_TIMESTAMP(
                new Patch("client.Holds", "nanos > 0 ?", "false ?"),
                Scenario.of(COORDINATOR, "theAnswerComesAtTheCommitsTimeAndOtherWritesDoNotWaitForIt")),
        TAKING_A_TABLETS_TIME_FOR_THE_CLOCKS(
                new Patch("client.Holds", "- state.getAheadMicros()", ""),
                Scenario.of(COORDINATOR, "norDoesItComeEarlyWhileTheTabletsTimeIsAheadOfTheClock")),
        ABORTING_WITHOUT_THE_HOME_AFTER_ASKING_IT(
                new Patch("client.StagedParts", "failure != null || decision != null", "failure != null"),
                Scenario.of(COORDINATOR, "anAbortAfterTheDecisionHasLeftChangesNothing", 60L)),
        NOT_SETTLING_A_WHOLE_COMMIT_IN_DOUBT(
                new Patch("client.OneRoundCommit", "&& !delivery.isInDoubt()", ""),
                Scenario.of(FAULTS, "aSilentHomeGives40003AndThenAllOrNone", 2L, true)),
        LEAVING_THE_LINE_WHILE_IN_DOUBT(
                new Patch("client.CommitTurn", "failure != null && ", "false && "),
                Scenario.of(FAULTS, "aLateCopyOfACommitInDoubtDoesNotOverwriteItsClientsNextWrite")),
        ASKING_TO_COMMIT_PAST_THE_DEADLINE(
                new Patch("client.Decision", "holds.latestTime() >= hold.getDeadline()", "false"),
                Scenario.of(FAULTS, "theFirstCommitAfterTheClockHasLeaptIsNotInDoubt", 60L)),
        A_WHOLE_COMMIT_BEFORE_A_LEAP(
                new Patch("client.Coordinator", "writer.lostMicros() > DEADLINE_MICROS", "false"),
                Scenario.of(FAULTS, "theFirstCommitAfterTheClockHasLeaptIsNotInDoubt", 2L)),
        A_PART_THAT_NEVER_ASKS_ITS_HOME(
                new Patch(
                        "tablet.commit.CommitRecovery", "if (part.state() == CommitPart.State.HELD) {", "if (false) {"),
                Scenario.of(FAULTS, "theCoordinatorDies", "docs", "DECIDE", 0, 0L)),
        A_HOME_THAT_NEVER_TELLS(
                new Patch("tablet.commit.CommitRecovery", "record == null || record.getUntoldCount() == 0", "true"),
                Scenario.of(FAULTS, "theHomeTellsThePartsThatNeverAsk")),
        A_PART_WAITING_FOR_A_DROPPED_HOME(
                new Patch("client.CommitCourier", "isDropped(home, failure)", "false"),
                Scenario.of(FAULTS, "aPartWhoseHomeWentWithItsTableIsAborted")),
        THE_YOUNGER_RIVAL_WAITING_TOO(
                new Patch("client.StageDelivery", "&& !mayWaitFor(lock)", "&& false"),
                Scenario.of(COORDINATOR, "theYoungerOfTwoRivalsStartsAgainAndKeepsItsAge")),
        A_PARKED_WRITE_LEAVING_THE_WINDOW_ALONE(
                new Patch("client.RequestWindow", "lastParked >= leavingBelow", "false"),
                Scenario.of(LOCKS, "aLateRequestDoesNotOvertakeTheParkedWriteThatItFollows")),
        A_RELOADS_FENCE_LETTING_READS_THROUGH(
                new Patch("control.leader.Fences", ".setStopsReads(purpose.stopsReads())", ""),
                Scenario.of(BLOCKS, "nobodyReadsTheOldTableOnceTheOtherRowsShow")),
        A_BLOCK_BELOW_ITS_FENCES_AND_THE_CLOCK(
                new Patch("control.leader.CatalogOperations", "Math.max(fencedAt, time.nowMicros()) + 1", "0"),
                Scenario.of(BLOCKS, "aTableThatABlockEmptiesIsNotReadAtAnEarlierWatermark")),
        THE_CONTROLLERS_COMMITTING_AFTER_AN_ABORT(
                new Patch("control.state.DecidedCommits", "find(catalog, id).isPresent()", "false"),
                Scenario.of(BLOCKS, "aCommitOutlivesARestartOfAllLeaders", "DECIDE", "CONTROLLER")),
        THE_CONTROLLERS_FORGETTING_BEFORE_ALL_ARE_TOLD(
                new Patch("control.leader.CommitOutcomes", ": telling.done().isDone()", ": true"),
                Scenario.of(BLOCKS, "aPartThatIsAwayLongAfterTheDeadlineStillGetsTheOutcome")),
        THE_CONTROLLERS_RECALLING_NO_OUTCOME(
                new Patch(
                        "control.state.DecidedCommits",
                        "List.of(store.catalog(), remembered)",
                        "List.of(store.catalog())"),
                Scenario.of(BLOCKS, "controllersThatGoBackRecallTheOutcomeWithTheDefinitions")),
        A_BLOCK_THAT_FAILS_KEEPING_ITS_FIRST_STEPS(
                new Patch("control.state.BlockChanges", "trySteps(command);", ""),
                Scenario.of(BLOCKS, "aNameThatIsTakenAtTheLastMomentUndoesTheEarlierSteps")),
        AN_EMPTIED_TABLE_BEING_READ_BELOW_ITS_BLOCK(
                new Patch("control.state.Generations", "old.getId(), command.getProposedMicros())", "old.getId(), 0)"),
                Scenario.of(BLOCKS, "aTableThatABlockEmptiesIsNotReadAtAnEarlierWatermark"));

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
