package io.minitable.replication;

import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMessage;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.util.List;
import java.util.function.Predicate;

/** Rules that pick packets to hold. */
final class Packets {
    private Packets() {}

    static List<GroupMessage> messages(Packet packet) {
        return packet.message() instanceof GroupBatch batch ? batch.getMessagesList() : List.of();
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

    static Predicate<Packet> appending(Predicate<GroupEntry> rule) {
        return carrying(message -> message.getAppend().getEntriesList().stream().anyMatch(rule));
    }

    static Predicate<Packet> acknowledging(long index) {
        return carrying(message -> message.getAppendReply().getIndex() == index);
    }

    static Predicate<Packet> reportsOf(TestNode node) {
        return sentBy(node).and(carrying(GroupMessage::hasReport));
    }

    static Predicate<Packet> promoting() {
        return appending(entry -> entry.getMembers().getVotersCount() == 4);
    }
}
