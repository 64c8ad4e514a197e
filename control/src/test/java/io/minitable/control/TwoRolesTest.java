package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRole;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that are both tablet server and gateway. The controllers cannot tell two dead ones from two that are cut off. */
class TwoRolesTest {
    private static final String MAY_GO_ON = "may be cut off together with most replicas";

    private final VirtualCluster cluster = new VirtualCluster(1, 0);
    private final ControlClient client = cluster.client;
    private long tabletId;
    private List<String> lost = List.of();

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aForceNeedsTheOperatorsWordOnEachAndNoMore(int machines) {
        loseMajorityOf(machines);

        for (String name : lost) {
            assertThatThrownBy(this::force).hasMessageContaining(MAY_GO_ON).hasMessageContaining(name);
            declareStopped(name);
            cluster.leader().crash();
            cluster.runSeconds(5);
            cluster.controllers().stream()
                    .filter(node -> !node.process.isAlive())
                    .forEach(VirtualCluster.Node::restart);
        }

        assertThat(force()).contains("have not been told");
    }

    @Test
    void theWordLapsesWhenTheMachinesReturnAndTheyHoldReplicasAgain() {
        loseMajorityOf(3);
        lost.forEach(this::declareStopped);

        lost.forEach(name -> cluster.node(name).restart());
        cluster.runUntil(cluster::allReady);
        cluster.createTable("more", 1);
        crashTheLost();

        assertThatThrownBy(this::force).hasMessageContaining(MAY_GO_ON);
    }

    @Test
    void theWordCanBeTakenBack() {
        loseMajorityOf(3);
        lost.forEach(this::declareStopped);

        cluster.await(client.undrainNode(lost.getFirst()));

        assertThatThrownBy(this::force).hasMessageContaining(MAY_GO_ON);
    }

    @Test
    void aTableCanBeRenamedPastOneThatCannotBeDrained() {
        start(3);
        cluster.node("t3").crash();
        cluster.runSeconds(20);
        cluster.assertRefused(client.rename("docs", "pages"), SqlState.NOT_IN_PREREQUISITE_STATE);

        declareStopped("t3");

        cluster.await(client.rename("docs", "pages"));
    }

    private void start(int machines) {
        IntStream.rangeClosed(1, machines).forEach(n -> cluster.start("t" + n, NodeRole.TABLET, NodeRole.GATEWAY));
        cluster.createTable("docs", 1);
    }

    private void loseMajorityOf(int machines) {
        start(machines);
        tabletId = cluster.tablets().getFirst().getRoute().getTabletId();
        lost = VirtualCluster.replicas(cluster.tablets().getFirst()).subList(0, 2);
        crashTheLost();
    }

    private void crashTheLost() {
        lost.forEach(name -> cluster.node(name).crash());
        cluster.runSeconds(20);
    }

    /** The drain cannot succeed, since the machine's replicas have nowhere to go. */
    private void declareStopped(String name) {
        assertThatThrownBy(() -> cluster.await(client.drainNode(name))).hasMessageContaining("now counts as stopped");
    }

    private String force() {
        return cluster.await(client.forceTablet(tabletId, false));
    }
}
