package io.minitable.replication;

import io.minitable.replication.consensus.Message;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Fails a run in which a node answers a leader while it lacks what it acknowledged to that leader, in whatever life. */
final class KeptPromises {
    private final TestGroups groups;
    private final Map<Promise, Long> acknowledged = new HashMap<>();

    private record Promise(long groupId, int term, long nodeId) {}

    KeptPromises(TestGroups groups) {
        this.groups = groups;
    }

    void observe(Packet packet) {
        Packets.messages(packet, Message.Ack.class).forEach(reply -> check(packet, reply));
    }

    private void check(Packet packet, Packets.Raft<Message.Ack> reply) {
        groups.nodes.stream().filter(node -> Packets.sentBy(node).test(packet)).forEach(node -> {
            long promisedIndex = acknowledged.merge(
                    new Promise(reply.groupId(), reply.message().term(), node.self.getId()),
                    reply.message().matched() ? reply.message().index() : 0,
                    Math::max);
            boolean lacksIt = inTermOf(reply, node)
                    .filter(group -> !group.members().getVotersList().isEmpty())
                    .filter(group -> group.status().lastIndex() < promisedIndex)
                    .isPresent();
            if (lacksIt
                    && groups.leader(reply.groupId())
                            .flatMap(leader -> inTermOf(reply, leader))
                            .isPresent()) {
                groups.world.fail(node.self.getName() + " has forgotten entry " + promisedIndex, new AssertionError());
            }
        });
    }

    private static Optional<ReplicatedGroup<Long>> inTermOf(Packets.Raft<Message.Ack> message, TestNode node) {
        return node.host
                .group(message.groupId())
                .filter(group -> group.term() == message.message().term());
    }
}
