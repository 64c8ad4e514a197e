package io.minitable.replication;

import com.google.protobuf.ByteString;
import io.minitable.core.Settings;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Members;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Nodes in a virtual world, with logs so small that trimming and snapshots happen all the time. */
final class TestGroups {
    static final long GROUP = 1;
    static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Map<String, String> SMALL_LOGS = Map.of(
            "replication.segment_bytes", "2kb",
            "replication.retained_log_bytes", "4kb",
            "replication.max_log_bytes", "128kb",
            "replication.max_pending_entries", "32");

    final World world;
    final History history = new History();
    final List<TestNode> nodes = new ArrayList<>();
    final List<TestNode> arbiters = new ArrayList<>();
    private final List<String> arbiterAddresses = new ArrayList<>();
    private final Settings settings;
    private int writes;

    TestGroups(long seed, int nodeCount) {
        this(seed, nodeCount, SMALL_LOGS);
    }

    TestGroups(long seed, int nodeCount, Map<String, String> values) {
        world = new World(seed);
        world.network().observe(new KeptPromises(this)::observe);
        settings = new Settings(values);
        for (int node = 0; node < nodeCount; node++) {
            nodes.add(new TestNode(world, history, settings, arbiterAddresses, "node" + node));
        }
    }

    /** Adds three nodes that have no group, and arbitrate for the others. */
    TestGroups withArbiters() {
        for (int node = 0; node < 3; node++) {
            arbiters.add(new TestNode(world, history, settings, List.of(), "arbiter" + node));
            arbiterAddresses.add(arbiters.getLast().self.getAddress());
        }
        return this;
    }

    /** Founds a group on the first nodes, and waits for its leader. */
    TestNode found(long groupId, int voterCount) {
        List<TestNode> founders = nodes.subList(0, voterCount);
        founders.forEach(node -> create(node, groupId, founders));
        return awaitLeader(groupId);
    }

    void create(TestNode node, long groupId, List<TestNode> founders) {
        Ledger.State empty = new Ledger.State(0, 0, 0, groupId << 32, (groupId + 1) << 32);
        var _ = node.host.create(
                groupId,
                node.store.add(
                        groupId,
                        empty,
                        GroupMembers.newBuilder().addAllVoters(refs(founders)).build()));
    }

    static List<NodeRef> refs(List<TestNode> nodes) {
        return nodes.stream().map(node -> node.self).toList();
    }

    Optional<TestNode> leader(long groupId) {
        return nodes.stream()
                .filter(node -> node.isUp()
                        && node.host
                                .group(groupId)
                                .filter(ReplicatedGroup::isLeader)
                                .isPresent())
                .max(Comparator.comparingLong(node -> node.group(groupId).term()));
    }

    TestNode awaitLeader(long groupId) {
        await("a leader of group " + groupId, () -> leader(groupId).isPresent());
        return leader(groupId).orElseThrow();
    }

    List<TestNode> followers(long groupId) {
        TestNode leader = awaitLeader(groupId);
        return nodes.stream()
                .filter(node -> !node.equals(leader)
                        && Members.isVoter(leader.group(groupId).members(), node.self.getId()))
                .toList();
    }

    CompletableFuture<Long> propose(TestNode node, long groupId) {
        return node.group(groupId).propose(ByteString.copyFromUtf8("write " + writes++));
    }

    /** Commits commands one by one, and gives the last one's index. */
    long write(long groupId, int count) {
        long index = 0;
        for (int write = 0; write < count; write++) {
            index = world.await(propose(awaitLeader(groupId), groupId));
        }
        return index;
    }

    /** Repeats the wish at each leader, as the controllers do, until the voters match. */
    void move(long groupId, List<TestNode> wanted) {
        await("the move of group " + groupId, () -> steer(groupId, refs(wanted)));
    }

    boolean steer(long groupId, List<NodeRef> wanted) {
        return leader(groupId)
                .map(node -> node.group(groupId))
                .filter(group -> {
                    group.setVoters(wanted);
                    return group.members().getLearnersCount() == 0
                            && Set.copyOf(group.members().getVotersList()).equals(Set.copyOf(wanted));
                })
                .isPresent();
    }

    /** Waits until the group's members, and no other running node, have it and have applied all that was ever applied. */
    void awaitSettled(long groupId) {
        await("group " + groupId + " to settle", () -> isSettled(groupId, history.lastIndex(groupId)));
    }

    boolean isSettled(long groupId, long index) {
        return leader(groupId)
                .map(leader -> leader.group(groupId).members())
                .filter(members -> nodes.stream()
                        .filter(TestNode::isUp)
                        .allMatch(node -> Members.isMember(members, node.self.getId())
                                ? node.host
                                        .group(groupId)
                                        .map(ReplicatedGroup::status)
                                        .filter(status -> status.caughtUp() && status.appliedIndex() >= index)
                                        .isPresent()
                                : node.host.group(groupId).isEmpty()
                                        && node.store.state(groupId).isEmpty()))
                .isPresent();
    }

    void await(String what, BooleanSupplier condition) {
        long endNanos = world.nowNanos() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (world.nowNanos() > endNanos) {
                throw new AssertionError("gave up waiting for " + what + describe());
            }
            world.runFor(Duration.ofMillis(10));
        }
    }

    private String describe() {
        StringBuilder text = new StringBuilder();
        for (TestNode node : nodes) {
            for (ReplicatedGroup<Long> group : node.host.groups()) {
                GroupMembers members = group.members();
                text.append("\n%s up=%s group %d leader=%s %s members at %d %s of which %d vote"
                        .formatted(
                                node.self.getName(),
                                node.isUp(),
                                group.id(),
                                group.isLeader(),
                                group.status().toString().replace('\n', ' '),
                                members.getIndex(),
                                Members.all(members).stream()
                                        .map(NodeRef::getName)
                                        .toList(),
                                members.getVotersCount()));
            }
        }
        return text.toString();
    }
}
