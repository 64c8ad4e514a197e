package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.Mutation;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.tablet.storage.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Survivors that cannot reach each other do not even out their logs, so a force has to find the one that can give the most. */
class SeparatedSurvivorsTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(
            1,
            Map.of(
                    "controller.repair_after", "5min",
                    "replication.segment_bytes", "4kB",
                    "replication.retained_log_bytes", "8kB"),
            "100%");
    private final List<SimulatedNode> members = scene.replicas(KEY);

    @Test
    void aStoreThatIsAheadOfItsLogIsPreferredToADeposedLeadersLog() {
        scene.runSeconds(2);
        List<SimulatedNode.Backup> older =
                members.stream().map(SimulatedNode::backUp).toList();
        members.forEach(SimulatedNode::restart);
        scene.put(KEY);
        SimulatedNode deposed = scene.leader(KEY);
        SimulatedNode ahead = others(deposed).getFirst();
        cutOff(deposed);
        var _ = scene.write(Mutation.Kind.PUT, KEY + 1);
        scene.world.runFor(Duration.ofMillis(100));
        deposed.crash();
        scene.put(KEY);
        scene.runSeconds(2);
        ahead.stop();
        members.forEach(SimulatedNode::crash);

        start(
                ahead,
                older.get(members.indexOf(ahead)).disks().log(),
                ahead.disks().rows());
        deposed.revive();

        assertThat(force()).contains("continues from the replica on " + ahead.name());
    }

    @Test
    void aLogCountsForNothingBesideAStoreThatItCannotContinue() {
        SimulatedNode behind = members.getFirst();
        SimulatedNode sound = members.getLast();
        behind.stop();
        MemoryStore older = behind.backUp().disks().rows();
        behind.revive();
        for (int write = 0; write < 500; write++) {
            scene.put(KEY);
        }
        scene.runSeconds(2);
        sound.stop();
        scene.put(KEY);
        members.forEach(SimulatedNode::crash);
        cutOff(sound);

        start(behind, behind.disks().log(), older);
        sound.revive();

        assertThat(force()).contains("continues from the replica on " + sound.name());
    }

    private List<SimulatedNode> others(SimulatedNode node) {
        return members.stream().filter(other -> !other.equals(node)).toList();
    }

    private void cutOff(SimulatedNode node) {
        others(node).forEach(other -> scene.network.cut(node.name(), other.name()));
    }

    private static void start(SimulatedNode node, MemoryDisk log, MemoryStore rows) {
        Disks disks = node.disks();
        node.restore(new SimulatedNode.Backup(
                node.process().self(), new Disks(disks.memory(), log, rows, disks.samples(), disks.aside())));
    }

    private String force() {
        scene.runSeconds(5);
        return scene.world.await(
                scene.cluster.control().forceTablet(scene.tablet(KEY).getRoute().getTabletId(), false));
    }
}
