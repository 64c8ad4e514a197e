package io.minitable.replication;

import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMessage;
import io.minitable.replication.consensus.Message;
import io.minitable.replication.exchange.FlatMessages;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Rules that pick packets to hold. */
final class Packets {
    record Raft<M extends Message>(long groupId, M message) {}

    private Packets() {}

    /** The inquiries and reports. */
    static List<GroupMessage> messages(Packet packet) {
        return packet.message() instanceof GroupBatch batch ? batch.getMessagesList() : List.of();
    }

    static <M extends Message> List<Raft<M>> messages(Packet packet, Class<M> kind) {
        List<Raft<M>> messages = new ArrayList<>();
        if (packet.message() instanceof GroupBatch batch) {
            FlatMessages.read(batch.getRaft(), (groupId, message) -> {
                if (kind.isInstance(message)) {
                    messages.add(new Raft<>(groupId, kind.cast(message)));
                }
            });
        }
        return messages;
    }

    static Predicate<Packet> sentBy(TestNode node) {
        return packet -> packet.from().equals(node.self.getAddress());
    }

    static Predicate<Packet> sentTo(TestNode node) {
        return packet -> packet.to().equals(node.self.getAddress());
    }

    static Predicate<Packet> carrying(Predicate<GroupMessage> rule) {
        return packet -> messages(packet).stream().anyMatch(rule);
    }

    static <M extends Message> Predicate<Packet> carrying(Class<M> kind, Predicate<M> rule) {
        return packet -> messages(packet, kind).stream().map(Raft::message).anyMatch(rule);
    }

    static Predicate<Packet> about(long groupId) {
        return carrying(message -> message.getGroupId() == groupId)
                .or(packet -> messages(packet, Message.class).stream().anyMatch(raft -> raft.groupId() == groupId));
    }

    static Predicate<Packet> appending(Predicate<GroupEntry> rule) {
        return carrying(
                Message.Append.class, append -> append.entries().stream().anyMatch(rule));
    }

    static Predicate<Packet> acknowledging(long index) {
        return carrying(Message.Ack.class, ack -> ack.index() == index);
    }

    static Predicate<Packet> reportsOf(TestNode node) {
        return sentBy(node).and(carrying(GroupMessage::hasReport));
    }

    static Predicate<Packet> promoting() {
        return appending(entry -> entry.getMembers().getVotersCount() == 4);
    }
}
