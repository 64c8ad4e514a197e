package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.simulation.Patch;
import io.minitable.simulation.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each rule by which an offered watermark is confirmed has a scripted test that fails without it. */
class PlantedOfferBugTest {
    private static final String KEEPER = "control.keeper.WatermarkKeeper";
    private static final String GIVEN = "control.keeper.GivenWatermarks";

    @SuppressWarnings("ImmutableEnumChecker") // The arguments of scenarios are constants.
    enum Bug {
        FORGETTING_WHAT_WAS_GIVEN_OUT(
                new Patch(GIVEN, "Math.max(earlier, watermark)", "earlier"),
                "itFallsOnceALaterOneIsGivenOut",
                "confirmed"),
        THE_STATUS_GIVING_NOTHING_OUT(
                new Patch(KEEPER, "give(table.getWatermark())", "{}"), "itFallsOnceALaterOneIsGivenOut", "listed"),
        CONFIRMING_BEFORE_THE_COMMIT(
                new Patch(KEEPER, "hasReached(request) && before", "before"), "noneIsConfirmedBeforeItIsCommitted"),
        CONFIRMING_WITHOUT_A_BARRIER(
                new Patch(KEEPER, ".thenCombine(context.confirmLeadership(),", ".thenCombine(Futures.done(),"),
                "aLeaderThatMayHaveBeenReplacedConfirmsNone"),
        A_NEW_LEADER_BEGINNING_AT_NOTHING(
                new Patch(GIVEN, "ledger::watermark", "_ -> 0L"), "aNewLeaderTakesAllThatIsCommittedForGivenOut"),
        A_NEW_LEADER_CONFIRMING_AT_ONCE(
                new Patch(KEEPER, "!hasReached(pastEarlierLeaders(request))", "false"),
                "aNewLeaderTakesAllThatIsCommittedForGivenOut"),
        BEGINNING_AT_A_WATERMARK_IN_DOUBT(
                new Patch(KEEPER, "isCertain(id) &&", ""), "restoredControllersConfirmNoneBelowTheOneThatTheyForgot"),
        OUTLASTING_A_DOUBT(
                new Patch(GIVEN, "basis.equals(present)", "true"), "aLeaderThatWasOutrunForgetsWhatItGaveOut"),
        IGNORING_THE_CATALOG(
                new Patch("rpc.cluster.WatermarkOffers", "== used.version()", "> 0"),
                "oneFromBeforeAChangeOfTheCatalogFalls");

        final Patch patch;
        final Scenario scenario;

        Bug(Patch patch, String test, Object... arguments) {
            this.patch = patch;
            this.scenario = Scenario.of("lab.sim.OfferedWatermarksTest", test, arguments);
        }
    }

    @ParameterizedTest
    @EnumSource
    void itsScenarioCatches(Bug bug, @TempDir Path folder) throws IOException, ReflectiveOperationException {
        assertThat(bug.scenario.failureWith(bug.patch, folder)).isPresent();
    }
}
