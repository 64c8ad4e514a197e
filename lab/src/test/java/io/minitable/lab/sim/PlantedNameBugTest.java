package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.simulation.Patch;
import io.minitable.simulation.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each rule of names' intervals has a case of {@link NameIntervalsTest} that fails without it. */
class PlantedNameBugTest {
    private static final String REPLAY = "everyReadByNameMatchesTheReplay";

    @SuppressWarnings("ImmutableEnumChecker") // A patch never changes.
    enum Bug {
        A_START_THAT_FALLS(
                new Patch("control.state.NameStarts", "store.catalog().startMicros() + 1", "0"),
                "aNameThatABlockHasFreedStartsAgainOnlyAfterThatBlock"),
        A_FREED_NAME_STARTING_BEFORE_ITS_END(
                new Patch("rpc.cluster.Catalog", "DecidedCommit::getTimestamp", "_ -> 0"),
                "aNameThatABlockHasFreedStartsAgainOnlyAfterThatBlock"),
        A_VIEW_WITHOUT_A_START(
                new Patch("control.state.NameStarts", "view.setStartMicros(micros)", "view.setStartMicros(2)"),
                "aNameThatABlockHasFreedStartsAgainOnlyAfterThatBlock"),
        A_COLUMN_BEFORE_ITS_BLOCKS_ROWS(
                new Patch("control.state.Alterations", "hasRows ? nowMicros", "false ? nowMicros"),
                "aColumnThatIsAddedWithRowsStartsWithThem"),
        A_GATEWAY_IGNORING_STARTS(
                new Patch("client.MinitableClient", "micros <= writer.latestStart()", "true"), REPLAY),
        A_WRITE_BELOW_A_START(
                new Patch("client.Writer", "Math.max(seenTimestamp, latestStart())", "seenTimestamp"),
                "aWriteLiesAboveAStartThatTheTabletsClockHasNotReached"),
        A_PROGRAM_BEING_TOLD_TOO_EARLY(
                new Patch("control.leader.Leader", "ahead.isPositive()", "false"),
                "aProgramIsToldOfATableOnlyOnceItsStartHasCome"),
        A_WRITE_UNDER_AN_OLD_NAME(new Patch("tablet.server.Screening", "renamedVersion == 0 ||", "true ||"), REPLAY),
        A_SWEEP_UNDER_AN_OLD_NAME(
                new Patch("tablet.sweep.DeleteService", "request.getRenamedVersion() <", "Long.MAX_VALUE <"),
                "norDoesALargeDeleteGoOn"),
        A_RENAME_WITHOUT_A_FENCE(
                new Patch("control.leader.Fences", "case RENAME -> BlockChanges.renamedName(change);", ""),
                "aCommitThatIsHeldEndsBeforeARenameDoes"),
        A_BLOCKS_RENAME_WITHOUT_A_FENCE(
                new Patch("control.leader.Fences", "spared.isPresent() || !block.hasCommit()", "false"),
                "soDoesItBeforeABlocksRename"),
        A_FENCE_DROPPING_ITS_OWN_COMMIT(
                new Patch("tablet.state.Parts", "part.id().equals(spared)", "false"),
                "aBlocksOwnRowsOutlastTheFenceOfItsRename"),
        A_FENCE_ENDING_BEFORE_GATEWAYS_KNOW(
                new Patch("control.leader.Fences", "!spread.isOnEveryGateway(lastRename)", "false"),
                "aRenamedTableIsReadAgainOnlyOnceEveryGatewayKnows"),
        ROWS_SHOWING_BEFORE_GATEWAYS_KNOW(
                new Patch("control.leader.CommitOutcomes", "decided.getShownFromVersion() == 0", "true"),
                "theRowsOfABlockThatReplacesAViewShowOnlyOnceEveryGatewayKnows"),
        A_BLOCK_ENDING_A_RIVALS_VIEW(
                new Patch("control.state.BlockChanges", "!meant.getViewsList().contains(ended)", "false"),
                "soIsOneThatTheBlockNeverSaw");

        final Patch patch;
        final String scenario;

        Bug(Patch patch, String scenario) {
            this.patch = patch;
            this.scenario = scenario;
        }
    }

    @ParameterizedTest
    @EnumSource
    void itsScenarioCatches(Bug bug, @TempDir Path folder) throws IOException, ReflectiveOperationException {
        assertThat(Scenario.of("lab.sim.NameIntervalsTest", bug.scenario).failureWith(bug.patch, folder))
                .isPresent();
    }
}
