package io.minitable.replication;

import io.minitable.protocol.GroupMessage;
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
        Packets.messages(packet).stream().filter(GroupMessage::hasAppendReply).forEach(reply -> check(packet, reply));
    }

    private void check(Packet packet, GroupMessage reply) {
        groups.nodes.stream().filter(node -> Packets.sentBy(node).test(packet)).forEach(node -> {
            long promisedIndex = acknowledged.merge(
                    new Promise(reply.getGroupId(), reply.getTerm(), node.self.getId()),
                    reply.getAppendReply().getMatched() ? reply.getAppendReply().getIndex() : 0,
                    Math::max);
            boolean lacksIt = inTermOf(reply, node)
                    .filter(group -> !group.members().getVotersList().isEmpty())
                    .filter(group -> group.status().lastIndex() < promisedIndex)
                    .isPresent();
            if (lacksIt
                    && groups.leader(reply.getGroupId())
                            .flatMap(leader -> inTermOf(reply, leader))
                            .isPresent()) {
                groups.world.fail(node.self.getName() + " has forgotten entry " + promisedIndex, new AssertionError());
            }
        });
    }

    private static Optional<ReplicatedGroup<Long>> inTermOf(GroupMessage message, TestNode node) {
        return node.host.group(message.getGroupId()).filter(group -> group.term() == message.getTerm());
    }
}
