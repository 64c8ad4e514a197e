package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;

import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * One seeded group, from an uneven founding through a few lives, old disks and moves, one at a time. Then one disk is
 * emptied while another goes back to a copy from the end of some life. The group may block, but not diverge.
 */
final class YoungGroup {
    private final TestGroups groups;
    private final World world;
    private final RandomGenerator random;
    private final TestNode forgetful;
    private final Map<TestNode, List<TestNode.Backup>> backups = new LinkedHashMap<>();

    YoungGroup(long seed, boolean arbiters) {
        groups = arbiters ? new TestGroups(seed, 5).withArbiters() : new TestGroups(seed, 5);
        world = groups.world;
        random = world.random();
        forgetful = groups.nodes.get(random.nextInt(3));
        groups.nodes.forEach(node -> backups.put(node, new ArrayList<>(List.of(node.backUp()))));
    }

    void run() {
        List<TestNode> voters = found();
        for (int step = random.nextInt(1, 7); step > 0; step--) {
            switch (random.nextInt(4)) {
                case 0 -> liveAgain(voters.get(random.nextInt(3)));
                case 1 -> voters = moveTheOthers();
                default -> liveAgain(forgetful);
            }
            groups.awaitSettled(GROUP);
        }
        List<TestNode> others = new ArrayList<>(voters);
        others.remove(forgetful);
        Collections.shuffle(others, random);
        others.getFirst().stopCleanly();
        groups.write(GROUP, 5);
        others.getLast().wipe();
        forgetful.restore(anyBackup(forgetful));
        others.getFirst().start();
        world.runFor(Duration.ofSeconds(5));
    }

    /** The forgetful node may miss the founding, be cut off, and learn only afterwards that the group is new. */
    private List<TestNode> found() {
        List<TestNode> founders = List.copyOf(groups.nodes.subList(0, 3));
        forgetful.host.expectNewGroupsFrom(random.nextBoolean() ? GROUP : Long.MAX_VALUE);
        founders.stream()
                .filter(node -> !node.equals(forgetful) || random.nextBoolean())
                .forEach(node -> groups.create(node, GROUP, founders));
        world.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(200)));
        world.network().isolate(forgetful.self.getAddress());
        world.runFor(Duration.ofMillis(random.nextBoolean() ? 100 : 12_000));
        forgetful.host.expectNewGroupsFrom(GROUP);
        world.runFor(Duration.ofMillis(random.nextInt(200)));
        world.network().heal();
        groups.awaitSettled(GROUP);
        return founders;
    }

    /** Keeps a copy from the end of this life, and starts the next from any copy. */
    private void liveAgain(TestNode node) {
        node.stopCleanly();
        backups.get(node).add(node.backUp());
        node.restore(anyBackup(node));
    }

    /** The nodes that are left behind are emptied, and with them what they knew of lives. */
    private List<TestNode> moveTheOthers() {
        List<TestNode> others = new ArrayList<>(groups.nodes);
        others.remove(forgetful);
        Collections.shuffle(others, random);
        List<TestNode> voters = List.of(forgetful, others.get(0), others.get(1));
        groups.move(GROUP, voters);
        groups.awaitSettled(GROUP);
        for (TestNode left : others.subList(2, others.size())) {
            left.wipe();
            backups.put(left, new ArrayList<>(List.of(left.backUp())));
        }
        return voters;
    }

    private TestNode.Backup anyBackup(TestNode node) {
        return backups.get(node).get(random.nextInt(backups.get(node).size()));
    }
}
