package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.core.SqlState;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TabletListing;
import io.minitable.simulation.VirtualNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a change of meaning is done, no gateway begins a statement under a catalog that lacks it. */
class CutOffGatewayTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 5);
    private final ControlClient client = cluster.client;
    private final Node far = cluster.start("far", NodeRole.GATEWAY);

    @BeforeEach
    void create() {
        cluster.createTable("docs", 1);
        cluster.await(client.createRole(SqlRole.newBuilder().setName("ada").build()));
        cluster.runSeconds(2);
    }

    private boolean mayBeginStatements() {
        return far.agent.catalogVouchedFor().isDone();
    }

    @Test
    void aGatewayGoesOnWithoutControllersAndOneTabletServer() {
        cluster.controllers().forEach(node -> node.process.pause());
        cluster.node("t1").crash();

        for (int tenth = 0; tenth < 600; tenth++) {
            cluster.world.runFor(Duration.ofMillis(100));
            assertThat(mayBeginStatements()).isTrue();
        }
    }

    @Test
    void oneThatReachesOnlyTabletServersLearnsFromThem() {
        VirtualCluster.CONTROLLERS.forEach(name -> cluster.world.network().cut("far", name));

        cluster.await(client.dropRole("ada"));

        assertThat(mayBeginStatements()).isTrue();
        assertThat(far.agent.catalog().state().getRolesList()).isEmpty();
    }

    @Test
    void oneThatIsCutOffWithASingleServerHasStoppedByThen() {
        cluster.cutOff("far", "t1");

        cluster.await(client.dropTable("docs"));

        assertThat(mayBeginStatements()).isFalse();
        cluster.world.network().heal();
        cluster.await(far.agent.catalogVouchedFor());
        assertThat(far.agent.catalog().table("docs")).isEmpty();
    }

    @Test
    void aServerOnAnOldDiskDoesNotMakeUpItsQuorum() {
        Node restored = cluster.node("t2");
        var oldDisk = restored.memory.copy();
        cluster.cutOff("far", "t1");
        cluster.await(client.dropRole("ada"));

        restored.crash();
        restored.memory = oldDisk;
        cluster.world.network().heal();
        cluster.cutOff("far", "t1", "t2");
        restored.restart();
        cluster.runSeconds(5);

        assertThat(mayBeginStatements()).isFalse();
    }

    @Test
    void serversThatRestartWithoutControllersCountAgainOnceOthersHaveAnswered() {
        cluster.controllers().forEach(node -> node.process.pause());
        for (String name : List.of("t1", "t2", "t3", "t4", "t5")) {
            cluster.node(name).crash();
            cluster.node(name).restart();
        }
        cluster.runSeconds(5);
        List.of("t1", "t2", "t3").forEach(name -> cluster.node(name).crash());
        cluster.runSeconds(5);

        assertThat(mayBeginStatements()).isTrue();
    }

    @Test
    void oneThatSleptMustAskBeforeItGoesOn() {
        far.process.pause();
        cluster.await(client.dropRole("ada"));
        cluster.controllers().forEach(node -> node.process.pause());
        far.process.resume();

        assertThat(mayBeginStatements()).isFalse();
        cluster.await(far.agent.catalogVouchedFor());
        assertThat(far.agent.catalog().state().getRolesList()).isEmpty();
    }

    @Test
    void nothingSucceedsWhileOneCanGoOnWithAQuorumOfServers() {
        cluster.cutOff("far", "t1", "t2");

        cluster.assertRefused(client.rename("docs", "pages"), SqlState.NOT_IN_PREREQUISITE_STATE);
        cluster.assertRefused(client.dropViews(List.of(), false), SqlState.NOT_IN_PREREQUISITE_STATE);
        cluster.assertRefused(client.dropRole("ada"), SqlState.OUTCOME_UNKNOWN);
        cluster.assertRefused(client.dropRole("ada"), SqlState.OUTCOME_UNKNOWN);
        cluster.assertRefused(
                client.createTable("other", VirtualCluster.SCHEMA, List.of(), List.of()),
                SqlState.NOT_IN_PREREQUISITE_STATE);
        assertThat(mayBeginStatements()).isTrue();
    }

    /** After a restart they would vouch for the catalog on their disks. */
    @Test
    void serversThatHaveNotSavedAChangeDoNotCount() {
        List<Node> failing = List.of(cluster.node("t1"), cluster.node("t2"));
        failing.forEach(node -> node.memory.failSaves(true));
        cluster.cutOff("far");

        cluster.assertRefused(client.dropRole("ada"), SqlState.OUTCOME_UNKNOWN);

        failing.forEach(node -> node.memory.failSaves(false));
        cluster.assertRefused(client.dropRole("ada"), SqlState.UNDEFINED_OBJECT);
    }

    @Test
    void aNewLeaderKnowsWhatTheDeadHadConfirmed() {
        List.of("far", "t4", "t5").forEach(name -> cluster.node(name).crash());
        cluster.leader().crash();
        cluster.runSeconds(30);

        cluster.await(client.createTable("other", VirtualCluster.SCHEMA, List.of(), List.of()));

        cluster.assertRefused(client.rename("docs", "pages"), SqlState.NOT_IN_PREREQUISITE_STATE);
    }

    @Test
    void aRenameOfNothingWaitsForNoGateway() {
        cluster.cutOff("far", "t1", "t2");

        cluster.assertRefused(client.rename("missing", "pages"), SqlState.UNDEFINED_TABLE);
    }

    @Test
    void aDrainedOneNeedsTheControllers() {
        cluster.await(client.drainNode("far"));
        cluster.runSeconds(2);
        cluster.cutOff("far", "t1", "t2");
        cluster.runSeconds(3);

        assertThat(mayBeginStatements()).isFalse();
    }

    /** The new node has the name, an empty folder and another address, and is cut off from the given side. */
    private Node replace(String name, String... side) {
        Node old = cluster.node(name);
        cluster.runUntil(() -> !cluster.listing(name).getState().equals("up"));
        Node next = cluster.startAt(name + "-new", name, old.role);
        List.of(side).forEach(inside -> cluster.world.network().cut(inside, name + "-new"));
        cluster.runUntil(next.agent::isHealthy);
        return next;
    }

    @Test
    void oneThatIsReplacedFromAnotherAddressCountsUntilItIsSaidToHaveStopped() {
        cluster.cutOff("far", "t1", "t2");
        var _ = replace("far", "t1", "t2");
        cluster.runSeconds(60);

        assertThat(mayBeginStatements()).isTrue();
        cluster.assertRefused(client.rename("docs", "pages"), SqlState.NOT_IN_PREREQUISITE_STATE);
        cluster.assertRefused(client.dropRole("ada"), SqlState.OUTCOME_UNKNOWN);

        far.crash();
        cluster.await(client.drainNode("far@far"));
        cluster.assertRefused(client.dropRole("ada"), SqlState.UNDEFINED_OBJECT);
        assertThat(cluster.listing("far").getState()).isEqualTo("up");
    }

    @Test
    void aReplacedOneHoldsNoLeaseAgainAndHoldsNothingUp() {
        cluster.cutOff("far");
        var _ = replace("far");
        cluster.await(client.rename("docs", "pages"));
        cluster.runSeconds(5);

        cluster.world.network().heal();
        cluster.cutOff("far", "t1", "t2");
        cluster.await(client.dropRole("ada"));

        assertThat(mayBeginStatements()).isFalse();
    }

    @Test
    void norDoesOneThatWasDrainedBeforeItWasReplaced() {
        cluster.await(client.drainNode("far"));
        cluster.cutOff("far");
        cluster.runSeconds(10);
        cluster.runUntil(cluster.startAt("far-new", "far", NodeRole.GATEWAY).agent::isHealthy);

        cluster.world.network().heal();
        cluster.runSeconds(10);

        assertThat(mayBeginStatements()).isFalse();
    }

    @Test
    void aChangeWaitsForTheLeaseOfOneThatWasJustReplaced() {
        VirtualCluster.CONTROLLERS.forEach(name -> cluster.world.network().cut("far", name));
        var _ = replace("far");
        cluster.cutOff("far");

        cluster.await(client.dropRole("ada"));

        assertThat(mayBeginStatements()).isFalse();
    }

    @Test
    void aDismissedOneServesAgainOnceItHasItsNameBack() {
        cluster.cutOff("far");
        Node next = replace("far");
        cluster.runSeconds(10);

        next.crash();
        cluster.world.network().heal();
        cluster.runSeconds(10);

        assertThat(mayBeginStatements()).isTrue();
    }

    @Test
    void serversThatAreReplacedFromOtherAddressesStillCountAsItsWitnesses() {
        cluster.cutOff("far", "t1", "t2");
        var _ = replace("t1", "far", "t1", "t2");
        var _ = replace("t2", "far", "t1", "t2");
        cluster.runSeconds(60);

        assertThat(mayBeginStatements()).isTrue();
        cluster.assertRefused(client.dropRole("ada"), SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void aForceWaitsForOneThatWasReplacedTogetherWithItsReplicas() {
        TabletListing tablet = cluster.tablets().getFirst();
        long id = tablet.getRoute().getTabletId();
        List<String> replicas = VirtualCluster.replicas(tablet);
        List<String> lost = List.of("far", replicas.get(0), replicas.get(1));
        lost.forEach(name -> cluster.node(name).crash());
        lost.forEach(this::replace);

        cluster.assertRefused(client.forceTablet(id, false), SqlState.NOT_IN_PREREQUISITE_STATE);

        cluster.await(client.drainNode("far@far"));
        cluster.await(client.forceTablet(id, false));
    }

    @Test
    void aServerThatWasDrainedUnheardStillCountsAsItsWitness() {
        cluster.cutOff("far", "t4", "t5");
        cluster.await(client.drainNode("t5"));
        cluster.runSeconds(120);

        assertThat(mayBeginStatements()).isTrue();
        cluster.assertRefused(client.dropRole("ada"), SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void oneThatWasDrainedWhileAllCouldHearMakesUpNoQuorumAndHoldsNothingUp() {
        cluster.await(client.drainNode("t5"));
        cluster.cutOff("far", "t4", "t5");

        cluster.await(client.dropRole("ada"));

        assertThat(mayBeginStatements()).isFalse();
    }

    @Test
    void norDoesOneThatIsStoppedAsSoonAsItsDrainReturns() {
        cluster.cutOff("far", "t4");
        cluster.runSeconds(5);
        cluster.await(client.drainNode("t5"));
        cluster.node("t5").crash();

        cluster.await(client.dropRole("ada"));

        assertThat(mayBeginStatements()).isFalse();
    }

    @Test
    void itCountsAgainOnceItIsUndrained() {
        cluster.await(client.drainNode("t5"));
        cluster.runSeconds(2);
        cluster.await(client.undrainNode("t5"));
        cluster.runSeconds(2);
        cluster.cutOff("far", "t4", "t5");

        cluster.assertRefused(client.dropRole("ada"), SqlState.OUTCOME_UNKNOWN);
        assertThat(mayBeginStatements()).isTrue();
    }

    @Test
    void theGatewayOfADrainedServerGoesOnServing() {
        Node both = cluster.start("both", NodeRole.TABLET, NodeRole.GATEWAY);
        cluster.runSeconds(2);
        cluster.await(client.drainNode("both"));

        for (int tenth = 0; tenth < 100; tenth++) {
            cluster.world.runFor(Duration.ofMillis(100));
            assertThat(both.agent.catalogVouchedFor()).isDone();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 120})
    void butNotOnceAnotherHasItsName(int secondsAway) {
        Node both = cluster.start("both", NodeRole.TABLET, NodeRole.GATEWAY);
        cluster.runSeconds(2);
        cluster.await(client.drainNode("both"));
        cluster.runSeconds(2);
        cluster.cutOff("both");
        cluster.runSeconds(10 + secondsAway);
        cluster.runUntil(cluster.startAt("both-new", "both", NodeRole.TABLET).agent::isHealthy);

        cluster.world.network().heal();
        cluster.runSeconds(10);

        assertThat(both.agent.catalogVouchedFor()).isNotDone();
    }

    @Test
    void aServerThatHasBeenForgottenDoesNotMakeUpItsQuorum() {
        cluster.await(client.drainNode("t5"));
        cluster.cutOff("far", "t5");
        cluster.runUntil(() -> cluster.await(client.listNodes()).stream()
                .noneMatch(node -> node.getNode().getNode().getName().equals("t5")));

        cluster.world.network().heal();
        cluster.cutOff("far", "t4", "t5");
        cluster.await(client.dropRole("ada"));

        assertThat(mayBeginStatements()).isFalse();
    }

    @Test
    void aChangeThatWasGivenUpHoldsItsOwnTableUntilItsOutcomeIsKnown() {
        long id = cluster.table("docs").getId();
        VirtualNetwork network = cluster.world.network();
        network.hold(packet -> packet.message() instanceof OperationResponse answer && !answer.getUnpermitted());

        cluster.assertRefused(client.truncateTable("docs"), SqlState.OUTCOME_UNKNOWN);

        assertThat(client.outcomesFor("docs")).isNotDone();
        assertThat(client.outcomesFor("other")).isDone();
        network.release();
        assertThat(cluster.await(client.outcomesFor("docs"))).isPositive();
        assertThat(cluster.gateway.agent.catalog().table(id)).isEmpty();
    }

    @Test
    void oneThatIsCutOffWithForcedOutControllersHasStoppedByThen() {
        cluster.cutOff("far", "c2", "c3");
        cluster.node("c1").crash();
        cluster.settings.put("controller.force_recovery", "c1@1");
        cluster.node("c1").restart();
        cluster.runSeconds(15);

        boolean dropped = cluster.await(client.dropRole("ada").handle((_, failure) -> failure == null));

        assertThat(dropped
                        && mayBeginStatements()
                        && far.agent.catalog().state().getRolesCount() > 0)
                .as("it still admits the role")
                .isFalse();
    }

    @Test
    void withATabletServerTheyGoOnSoTheForcedOneWaitsAndSaysWhy() {
        cluster.cutOff("far", "c2", "c3", "t1");
        cluster.node("c1").crash();
        cluster.settings.put("controller.force_recovery", "c1@1");
        cluster.node("c1").restart();
        cluster.runSeconds(15);

        assertThat(mayBeginStatements()).isTrue();
        cluster.assertRefused(client.dropRole("ada"), SqlState.OUTCOME_UNKNOWN);
        assertThat(cluster.await(client.describeNodes()).getWarningsList())
                .anyMatch(warning -> warning.contains("wait for far"));

        far.crash();
        cluster.await(client.drainNode("far"));
        cluster.assertRefused(client.dropRole("ada"), SqlState.UNDEFINED_OBJECT);
    }

    @Test
    void twoControllersRenewLeasesWithoutAnyServer() {
        List.of("c3", "t1", "t2", "t3", "t4", "t5")
                .forEach(name -> cluster.node(name).crash());
        cluster.runSeconds(15);

        assertThat(mayBeginStatements()).isTrue();
    }

    @Test
    void twoControllersNeedOnlyOneTabletServer() {
        List.of("c3", "t1", "t2", "t3", "t4").forEach(name -> cluster.node(name).crash());
        cluster.runSeconds(15);

        cluster.await(client.dropRole("ada"));

        assertThat(mayBeginStatements()).isTrue();
    }

    @Test
    void machinesThatWereShutDownHoldNoDdlUpOnceTheyAreGone() {
        List<Node> old = Stream.of("old1", "old2")
                .map(name -> cluster.start(name, NodeRole.TABLET, NodeRole.GATEWAY))
                .toList();
        cluster.runSeconds(5);
        for (Node node : old) {
            cluster.await(node.agent.sayFarewell());
            node.crash();
            cluster.runSeconds(60);
        }

        cluster.await(client.rename("docs", "pages"));
        cluster.await(client.dropRole("ada"));

        assertThat(cluster.await(client.describeNodes()).getWarningsList()).isEmpty();
    }

    @Test
    void aFarewellThatArrivesAfterARestartCountsForNothing() {
        cluster.world
                .network()
                .hold(packet -> packet.message() instanceof HeartbeatRequest heartbeat
                        && heartbeat.getStoppedAfterMicros() != 0);
        var _ = far.agent.sayFarewell();
        cluster.runUntil(() -> cluster.world.network().heldCount() > 0);
        far.crash();
        far.restart();
        cluster.runSeconds(2);
        far.process.pause();
        cluster.runSeconds(1);
        cluster.world.network().release();
        cluster.runSeconds(60);

        assertThatThrownBy(() -> cluster.await(client.rename("docs", "pages")))
                .hasMessageContaining("\"far\" is down or cut off");
        assertThat(cluster.await(client.describeNodes()).getWarningsList())
                .singleElement()
                .asString()
                .contains("Renames", "far");
    }

    @Test
    void afterTwoMachinesAreReplacedUnderNewNamesDdlRunsOrTheStatusWarns() {
        List<Node> old = Stream.of("old1", "old2")
                .map(name -> cluster.start(name, NodeRole.TABLET, NodeRole.GATEWAY))
                .toList();
        cluster.runSeconds(5);
        for (Node node : old) {
            node.crash();
            cluster.start("after-" + node.name(), NodeRole.TABLET, NodeRole.GATEWAY);
            cluster.runUntil(() -> cluster.listing(node.name()).getState().equals("gone") && cluster.allReady());
            cluster.runSeconds(60);
        }
        List<String> warnings = cluster.await(client.describeNodes()).getWarningsList();

        boolean renamed = cluster.await(client.rename("docs", "pages").handle((_, failure) -> failure == null));

        assertThat(renamed || warnings.toString().contains("old1"))
                .as("a warning, since DDL is refused")
                .isTrue();
    }
}
