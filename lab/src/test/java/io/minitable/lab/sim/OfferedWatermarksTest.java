package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.WatermarkRequest;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.cluster.WatermarkOffers.Offer;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways begin at watermarks that the keeper has only offered. It confirms one only if a linearizable read could have given it. */
class OfferedWatermarksTest {
    /** Long enough for a few quick ticks to be committed, and too short for an offer to count as held up. */
    private static final Duration MOMENT = Duration.ofMillis(40);

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "100%");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
    private final long tableId = scene.table().id();
    private final Analyst first = analystAt("g1");
    private final Analyst second = analystAt("g2");
    private final ControllerChannel keeper = new ControllerChannel(
            scene.cluster.node("g1").process(), scene.cluster.node("g1").agent());

    @BeforeEach
    void beginOffers() {
        scene.runSeconds(4);
        var _ = scene.watermark();
        var _ = first.offers().latest(List.of(tableId));
        var _ = second.offers().latest(List.of(tableId));
        scene.runSeconds(1);
        var _ = isConfirmed(first, offerTo(first));
        scene.world.runFor(MOMENT);
    }

    @Test
    void offersAreYoungAndNearlyAllAreConfirmed() {
        int confirmed = 0;
        for (int read = 0; read < 200; read++) {
            scene.world.runFor(Duration.ofMillis(read % 7));
            Analyst analyst = read % 2 == 0 ? first : second;
            Offer offer = offerTo(analyst);
            assertThat(offer.reading().maxAgeMicros(offer.watermark()).orElseThrow())
                    .isLessThan(20_000);
            confirmed += isConfirmed(analyst, offer) ? 1 : 0;
        }

        assertThat(confirmed).isGreaterThan(180);
    }

    @Test
    void anOfferStandsWhileLaterOnesAreOnlyCommitted() {
        Offer offer = offerTo(first);
        scene.world.runFor(MOMENT);

        assertThat(isConfirmed(first, offer)).isTrue();
        assertThat(scene.watermark()).isGreaterThan(offer.watermark());
    }

    @ParameterizedTest
    @ValueSource(strings = {"confirmed", "read", "listed"})
    void itFallsOnceALaterOneIsGivenOut(String how) {
        Offer offer = offerTo(first);
        scene.world.runFor(MOMENT);
        long later = switch (how) {
            case "confirmed" -> {
                Offer other = offerTo(second);
                assertThat(isConfirmed(second, other)).isTrue();
                yield other.watermark();
            }
            case "read" -> scene.world.await(second.readWatermark(tableId)).watermark(tableId);
            default -> scene.status().getWatermark().getWatermark();
        };

        assertThat(later).isGreaterThan(offer.watermark());
        assertThat(isConfirmed(first, offer)).isFalse();
    }

    @Test
    void oneThatWasHeldUpFalls() {
        Offer offer = offerTo(first);
        scene.world.runFor(MOMENT.multipliedBy(5));

        assertThat(isConfirmed(first, offer)).isFalse();
    }

    @Test
    void aGatewayWhoseOffersKeepFallingTakesNoneForAWhile() {
        List<Offer> offers = Stream.generate(() -> offerTo(first)).limit(6).toList();
        scene.world.runFor(MOMENT.multipliedBy(5));
        assertThat(offers).noneMatch(offer -> isConfirmed(first, offer));
        assertThat(first.offers().latest(List.of(tableId))).isEmpty();

        scene.runSeconds(4);
        var _ = scene.watermark();
        scene.runSeconds(3);

        assertThat(isConfirmed(first, offerTo(first))).isTrue();
    }

    @Test
    void noneIsConfirmedBeforeItIsCommitted() {
        long committed = offerTo(first).watermark();
        controllers.forEach(node -> node.hangDisk(false));
        scene.world.runFor(MOMENT);
        Offer offer = offerTo(first);

        assertThat(offer.watermark()).isGreaterThan(committed);
        assertThat(isConfirmed(first, offer)).isFalse();
    }

    @Test
    void oneFromBeforeAChangeOfTheCatalogFalls() {
        getStuck();
        Offer offer = offerTo(first);
        var _ = scene.world.await(scene.cluster.control().addColumn(TABLE, Column.of("note", ColumnType.BIGINT)));

        assertThat(keeperConfirms(offer.watermark(), 0)).isTrue();
        assertThat(isConfirmed(first, offer)).isFalse();
    }

    @Test
    void aNewLeaderTakesAllThatIsCommittedForGivenOut() {
        long offered = offerTo(first).watermark();
        long last = giveOutALaterOneAndGetStuck(offered);

        leader().crash();
        assertThat(keeperConfirms(last, 0))
                .as("while it may yet hear of a later one")
                .isFalse();
        scene.runSeconds(8);

        assertThat(keeperConfirms(offered, 0)).isFalse();
        assertThat(keeperConfirms(last, 0)).isTrue();
    }

    @Test
    void aLeaderThatMayHaveBeenReplacedConfirmsNone() {
        SimulatedNode leader = leader();
        Offer offer = offerTo(first);
        scene.world.runFor(MOMENT);
        controllers.forEach(other -> scene.network.cut(leader.name(), other.name()));
        List.of("g1", "g2")
                .forEach(gateway -> controllers.stream()
                        .filter(other -> !other.equals(leader))
                        .forEach(other -> scene.network.cut(gateway, other.name())));

        assertThat(isConfirmed(first, offer)).isFalse();
    }

    @Test
    void restoredControllersConfirmNoneBelowTheOneThatTheyForgot() {
        // Just after an offer, the disks hold no later watermark.
        long earlier = offerTo(first).watermark();
        scene.runUntil(() -> offerTo(first).watermark() > earlier);
        long offered = offerTo(first).watermark();
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        long last = giveOutALaterOneAndGetStuck(offered);
        scene.network.hold(packet -> packet.method().equals(KeeperMethods.REPORT_FRONTIERS));
        controllers.forEach(SimulatedNode::crash);
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));
        scene.runSeconds(10);
        assertThat(keeperConfirms(offered, 0)).isFalse();

        scene.network.loseHeld();
        scene.runSeconds(5);

        assertThat(keeperConfirms(offered, 0)).isFalse();
        assertThat(keeperConfirms(last, 0)).isTrue();
    }

    /** Controllers that were restored with their memory find out when a caller's clock is ahead of theirs. */
    @Test
    void aLeaderThatWasOutrunForgetsWhatItGaveOut() {
        // The channel finds the leader, so that the next call is quick.
        assertThat(keeperConfirms(0, 0)).isFalse();
        Offer offer = offerTo(first);
        scene.world.runFor(MOMENT);
        long ahead = scene.cluster.node("g1").agent().clock().upperBoundMicros() + 10_000;
        assertThat(keeperConfirms(0, ahead)).isFalse();
        scene.world.runFor(MOMENT);

        assertThat(keeperConfirms(offer.watermark(), 0)).isFalse();
        assertThat(isConfirmed(first, offerTo(first))).isTrue();
    }

    private long giveOutALaterOneAndGetStuck(long offered) {
        scene.world.runFor(MOMENT.dividedBy(2));
        getStuck();
        long last = scene.watermark();
        assertThat(last - offered).isBetween(1L, 90_000L);
        return last;
    }

    private void getStuck() {
        scene.cluster.nodes(NodeRole.TABLET).forEach(SimulatedNode::pause);
        scene.world.runFor(Duration.ofMillis(400));
    }

    private SimulatedNode leader() {
        return scene.world.await(scene.cluster.control().listNodes()).stream()
                .filter(listed -> listed.getLeadsControllers())
                .map(listed -> scene.cluster.node(listed.getNode().getNode().getName()))
                .findFirst()
                .orElseThrow();
    }

    private Analyst analystAt(String gateway) {
        return scene.workload.analystAt(scene.cluster.node(gateway));
    }

    private Offer offerTo(Analyst analyst) {
        return analyst.offers().latest(List.of(tableId)).orElseThrow();
    }

    private boolean isConfirmed(Analyst analyst, Offer offer) {
        CompletableFuture<Boolean> confirmed = analyst.confirm(tableId, offer).exceptionally(_ -> false);
        return scene.world.await(confirmed);
    }

    /** Leaves out the gateway's own checks of the answer. */
    private boolean keeperConfirms(long watermark, long reachedMicros) {
        var request = WatermarkRequest.newBuilder()
                .addTableIds(tableId)
                .setMinimum(watermark)
                .setReachedMicros(reachedMicros);
        return scene.world
                        .await(keeper.call(KeeperMethods.CONFIRM, request.build(), Duration.ofSeconds(5)))
                        .getTablesCount()
                > 0;
    }
}
