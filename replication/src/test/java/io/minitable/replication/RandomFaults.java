package io.minitable.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.protocol.NodeRef;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** One seeded run: writes, reads, splits and moves under random faults, then healing and a demand for progress. */
final class RandomFaults {
    private static final int STEPS = 60;

    final TestGroups groups;
    private final World world;
    private final RandomGenerator random;
    private final NavigableMap<Long, List<NodeRef>> wanted = new TreeMap<>();
    private final Map<Long, Long> acknowledged = new HashMap<>();
    private final Map<String, TestNode.Backup> backups = new HashMap<>();
    private final Set<TestNode> paused = new LinkedHashSet<>();
    private long nextGroupId = 100;

    /** One disk forgets at a time: what two have forgotten may be on no other. */
    private boolean forgetting;

    private boolean loading = true;

    RandomFaults(long seed, boolean arbiters) {
        groups = arbiters ? new TestGroups(seed, 5).withArbiters() : new TestGroups(seed, 5);
        world = groups.world;
        random = world.random();
    }

    /** Afterwards one disk is emptied while another goes back to an old copy. A group may block, but not diverge. */
    void runAndLoseTwoDisks() {
        run();
        loseOneMachine();
        loading = true;
        load();
        wanted.replaceAll((_, voters) -> random.nextBoolean() ? voters : TestGroups.refs(pick(3)));
        List<TestNode> nodes = pick(3);
        TestNode.Backup backup = null;
        for (int life = random.nextInt(1, 4); life > 0; life--) {
            endLife(nodes.getFirst());
            backup = backup == null || random.nextBoolean() ? nodes.getFirst().backUp() : backup;
            nodes.getFirst().start();
            world.runFor(Duration.ofMillis(random.nextInt(2000)));
            backup = random.nextInt(4) == 0 ? nodes.getFirst().backUp() : backup;
        }
        endLife(nodes.get(1));
        world.runFor(Duration.ofMillis(random.nextInt(3000)));
        nodes.get(2).wipe();
        nodes.getFirst().restore(backup);
        heal();
        world.runFor(Duration.ofSeconds(5));
    }

    /**
     * Afterwards bits flip in the logs of all nodes at once. If each entry keeps a good copy and every log's end is known,
     * all groups go on. After flips at any place they may block, but not diverge.
     */
    void runAndDamageAllDisks() {
        run();
        for (boolean anywhere : List.of(false, true)) {
            loading = true;
            load();
            world.runFor(Duration.ofMillis(random.nextInt(2000)));
            loading = false;
            world.runFor(Duration.ofMillis(anywhere ? random.nextInt(100) : 3000));
            groups.nodes.forEach(this::endLife);
            if (anywhere) {
                groups.nodes.forEach(node -> Flips.anywhere(node.disk, random));
            } else {
                Flips.sparingOneCopy(groups.nodes, random);
            }
            heal();
            if (!anywhere) {
                settle();
            }
        }
        loading = true;
        load();
        world.runFor(Duration.ofSeconds(5));
    }

    private void endLife(TestNode node) {
        if (random.nextBoolean()) {
            node.stopCleanly();
        } else {
            node.kill();
        }
    }

    /** Every group moves, and some split, under faults that restart nothing. One machine is lost meanwhile, and stays away. */
    private void loseOneMachine() {
        loading = true;
        load();
        TestNode lost = any(groups.nodes);
        for (int step = 0, fatal = random.nextInt(STEPS / 4); step < STEPS / 4; step++) {
            wanted.put(any(List.copyOf(wanted.keySet())), TestGroups.refs(pick(3)));
            disturb(any(groups.nodes));
            world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 30 : 600)));
            if (step == fatal) {
                lost.crash();
                groups.nodes.remove(lost);
            }
        }
        wanted.replaceAll((_, _) -> TestGroups.refs(pick(3)));
        settle();
        groups.nodes.add(lost);
        paused.remove(lost);
        lost.wipe();
    }

    private void run() {
        for (long groupId = 1; groupId <= 2; groupId++) {
            groups.nodes.forEach(node -> backups.putIfAbsent(node.self.getName(), node.backUp()));
            groups.found(groupId, 3);
            groups.awaitSettled(groupId);
            wanted.put(groupId, TestGroups.refs(groups.nodes.subList(0, 3)));
        }
        load();
        for (int step = 0; step < STEPS; step++) {
            fault(any(groups.nodes));
            world.runFor(Duration.ofMillis(random.nextBoolean() ? random.nextInt(10) : random.nextInt(1500)));
        }
        wanted.replaceAll((_, voters) -> voters.size() == 3 ? voters : TestGroups.refs(pick(3)));
        settle();
    }

    private void settle() {
        heal();
        groups.await(
                "all moves",
                () -> List.copyOf(wanted.keySet()).stream()
                        .allMatch(groupId -> groups.steer(groupId, wanted.get(groupId))));
        loading = false;
        world.runFor(Duration.ofSeconds(3));
        for (long groupId : wanted.keySet()) {
            groups.move(
                    groupId,
                    groups.nodes.stream()
                            .filter(node -> wanted.get(groupId).contains(node.self))
                            .toList());
            assertThat(groups.write(groupId, 1)).isGreaterThan(acknowledged.getOrDefault(groupId, 0L));
            groups.awaitSettled(groupId);
        }
    }

    private void load() {
        if (!loading) {
            return;
        }
        world.schedule(random.nextLong(40_000_000), this::load);
        TestNode node = any(groups.nodes);
        if (!node.isUp() || paused.contains(node)) {
            return;
        }
        for (ReplicatedGroup<Long> group : node.host.groups()) {
            if (group.isLeader()) {
                group.setVoters(wanted.computeIfAbsent(group.id(), _ -> TestGroups.refs(pick(3))));
                for (int count = random.nextInt(4); count > 0; count--) {
                    var _ = groups.propose(node, group.id())
                            .thenAccept(index -> acknowledged.merge(group.id(), index, Math::max));
                }
                read(node, group);
            }
        }
    }

    private void read(TestNode node, ReplicatedGroup<Long> group) {
        long appliedAnywhere = groups.history.lastIndex(group.id());
        var _ = group.readBarrier().thenRun(() -> {
            if (node.store.state(group.id()).orElseThrow().index() < appliedAnywhere) {
                world.fail("a stale read of group " + group.id(), new AssertionError());
            }
        });
    }

    private void fault(TestNode node) {
        switch (random.nextInt(18)) {
            case 0 -> node.crash();
            case 1 -> {
                node.kill();
                paused.remove(node);
                node.start();
            }
            case 2 -> {
                if (node.isUp() && !paused.contains(node)) {
                    node.stopCleanly();
                    backups.put(node.self.getName(), node.backUp());
                }
                restart(node);
            }
            case 3 -> groups.nodes.stream().filter(_ -> random.nextInt(4) > 0).forEach(this::restart);
            case 4, 5 ->
                wanted.put(any(List.copyOf(wanted.keySet())), TestGroups.refs(pick(random.nextInt(8) == 0 ? 2 : 3)));
            case 6 -> backups.put(node.self.getName(), node.backUp());
            case 7 -> rollBack(node);
            default -> disturb(node);
        }
    }

    /** A fault or a command after which every process still runs. */
    private void disturb(TestNode node) {
        long groupId = any(List.copyOf(wanted.keySet()));
        Optional<ReplicatedGroup<Long>> leader =
                groups.leader(groupId).filter(one -> !paused.contains(one)).map(one -> one.group(groupId));
        switch (random.nextInt(10)) {
            case 0 -> world.network().isolate(node.self.getAddress());
            case 1 ->
                world.network()
                        .cutOneWay(
                                node.self.getAddress(), any(groups.nodes).self.getAddress());
            case 2 ->
                world.network()
                        .setConditions(new VirtualNetwork.Conditions(
                                Duration.ofMillis(5),
                                random.nextDouble(0.2),
                                0.05,
                                0.1,
                                Duration.ofMillis(random.nextInt(3000))));
            case 3 -> {
                node.process.pause();
                paused.add(node);
            }
            case 4 ->
                leader.filter(_ -> wanted.size() < 6).ifPresent(group -> {
                    var _ = group.propose(ByteString.copyFromUtf8("split " + nextGroupId++));
                });
            case 5 -> leader.ifPresent(group -> group.transferLeadership(node.self));
            case 6 -> {
                node.process.setMaxWorkTime(Duration.ofMillis(random.nextInt(100)));
                var _ = node.store.flush();
            }
            default -> heal();
        }
    }

    private void restart(TestNode node) {
        paused.remove(node);
        node.restart();
    }

    private void rollBack(TestNode node) {
        if (forgetting) {
            heal();
            world.runFor(Duration.ofSeconds(5));
            forgetting = !wanted.keySet().stream().allMatch(groupId -> groups.isSettled(groupId, 1));
        } else {
            forgetting = true;
            paused.remove(node);
            node.restore(backups.get(node.self.getName()));
        }
    }

    private void heal() {
        world.network().heal();
        world.network().setConditions(VirtualNetwork.Conditions.HEALTHY);
        paused.forEach(node -> node.process.resume());
        paused.clear();
        groups.nodes.forEach(node -> node.process.setMaxWorkTime(Duration.ofMillis(1)));
        groups.nodes.stream().filter(node -> !node.isUp()).forEach(TestNode::start);
    }

    private List<TestNode> pick(int count) {
        List<TestNode> shuffled = new ArrayList<>(groups.nodes);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
