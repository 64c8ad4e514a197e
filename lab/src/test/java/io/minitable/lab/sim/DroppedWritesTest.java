package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.core.DurableFiles;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRole;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that a log overwrites go to a file, of which an operator is told only if acknowledged ones are known to be lost. */
class DroppedWritesTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "1h"), "100%");
    private final List<SimulatedNode> replicas = scene.replicas(KEY);
    private final SimulatedNode leader = scene.leader(KEY);

    @Test
    void anElectionWithoutWritesUnderWayLeavesNoFile() {
        depose(() -> {});

        assertThat(replicas).allMatch(node -> node.disks().aside().isEmpty());
    }

    @Test
    void theFileOfAnOrdinaryElectionIsNotListedAndExpires() {
        deposeAmidAWrite();
        age(Duration.ofDays(6));
        scene.runSeconds(10);
        assertThat(files(leader)).singleElement().asString().endsWith(DurableFiles.UNLISTED_SUFFIX);

        age(Duration.ofDays(2));
        scene.runSeconds(10);
        assertThat(leader.disks().aside()).isEmpty();
    }

    @Test
    void aLeapOfEveryDateDoesNotExpireIt() {
        deposeAmidAWrite();

        scene.cluster.nodes().forEach(node -> node.setDateError(Duration.ofDays(8)));
        scene.runSeconds(20);

        assertThat(files(leader)).hasSize(1);
    }

    @Test
    void onlyTheNewestFilesStay() {
        deposeAmidAWrite();
        String newest = files(leader).getFirst();
        long madeMicros = leader.process().wallClockMicros() - 60_000_000;
        for (int copy = 0; copy < 5_000; copy++) {
            leader.disks()
                    .aside()
                    .put(
                            newest.replaceFirst("\\d+", "%016d".formatted(madeMicros - copy)),
                            leader.disks().aside().get(newest));
        }

        scene.runSeconds(10);

        assertThat(files(leader)).hasSize(4096).contains(newest);
    }

    @Test
    void aDiskThatFillsKeepsFewer() {
        deposeAmidAWrite();
        String newest = files(leader).getFirst();
        String older =
                newest.replaceFirst("\\d+", "%016d".formatted(leader.process().wallClockMicros() - 60_000_000));
        leader.disks().aside().put(older, ByteString.copyFrom(new byte[33 << 20]));
        scene.runSeconds(10);
        assertThat(files(leader)).containsExactly(older, newest);

        leader.disks().rows().setFreeBytes(400 << 20);
        scene.runSeconds(10);

        assertThat(files(leader)).containsExactly(newest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForceListsItForGood(boolean isOfTableZero) {
        deposeAmidAWrite();
        if (isOfTableZero) {
            Map<String, ByteString> aside = leader.disks().aside();
            List.copyOf(aside.keySet())
                    .forEach(name -> aside.put(name.replaceFirst("table-\\d+", "table-0"), aside.remove(name)));
        }
        replicas.stream().filter(node -> !node.equals(leader)).forEach(SimulatedNode::crash);
        scene.runSeconds(10);

        scene.force(KEY, false);
        age(Duration.ofDays(8));
        scene.runSeconds(10);

        assertThat(files(leader)).singleElement().asString().endsWith(".writes");
    }

    @Test
    void aWriteThatRestoredServersOverwriteIsListedWithItsLoss() {
        SimulatedNode witness = replicas.stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
        scene.runSeconds(2);
        Map<SimulatedNode, SimulatedNode.Backup> older = new LinkedHashMap<>();
        replicas.forEach(node -> older.put(node, node.backUp()));
        scene.put(KEY);
        scene.world.runFor(Duration.ofMillis(10));
        witness.crash();
        SimulatedNode.Backup later = witness.backUp();
        scene.runSeconds(3);
        replicas.forEach(SimulatedNode::crash);
        older.forEach(SimulatedNode::restore);
        scene.runSeconds(10);

        witness.restore(later);
        scene.runSeconds(20);

        assertThat(scene.cluster.lostWrites()).isNotEmpty();
        assertThat(files(witness)).singleElement().asString().endsWith(".writes");
    }

    /** A file's name says when it was made. */
    private void age(Duration time) {
        Map<String, ByteString> aside = leader.disks().aside();
        for (String name : List.copyOf(aside.keySet())) {
            String older = Pattern.compile("\\d+")
                    .matcher(name)
                    .replaceFirst(made ->
                            "%016d".formatted(Long.parseLong(made.group()) - TimeUnit.MICROSECONDS.convert(time)));
            aside.put(older, aside.remove(name));
        }
    }

    private void deposeAmidAWrite() {
        depose(() -> {
            var _ = scene.write(Mutation.Kind.PUT, KEY);
        });
    }

    private void depose(Runnable meanwhile) {
        scene.cluster.nodes(NodeRole.TABLET).stream()
                .filter(node -> !node.equals(leader))
                .forEach(node -> scene.network.cut(leader.name(), node.name()));
        meanwhile.run();
        scene.runSeconds(5);
        scene.network.heal();
        scene.runSeconds(5);
    }

    private static List<String> files(SimulatedNode node) {
        return node.disks().aside().keySet().stream()
                .filter(name -> !name.endsWith(".txt"))
                .toList();
    }
}
