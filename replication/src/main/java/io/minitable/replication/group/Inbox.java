package io.minitable.replication.group;

import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Contacts;
import io.minitable.replication.consensus.Message;
import io.minitable.replication.consensus.Session;
import io.minitable.replication.exchange.FlatMessages;
import io.minitable.replication.exchange.Rounds;
import io.minitable.replication.exchange.Surroundings;
import java.util.ArrayList;
import java.util.List;

/** Takes a batch apart: its beat is for all groups, and each message for one. */
final class Inbox {
    private final Surroundings surroundings;
    private final Peers peers;
    private final Host<?> host;
    private List<Runnable> awaitingBeat = new ArrayList<>();

    Inbox(Surroundings surroundings, Peers peers, Host<?> host) {
        this.surroundings = surroundings;
        this.peers = peers;
        this.host = host;
    }

    void afterNextBeat(Runnable task) {
        awaitingBeat.add(task);
    }

    void receive(GroupBatch batch) {
        NodeRef sender = batch.getSender();
        if (batch.getReceiverId() != surroundings.selfId()) {
            if (batch.getMessagesList().stream().anyMatch(GroupMessage::hasInquiry)) {
                surroundings.outbox().introduce(sender);
            }
            return;
        }
        surroundings.outbox().heardFrom(sender);
        peers.admit(batch).ifPresent(finding -> receive(batch, finding == Rounds.Finding.IN_STEP));
    }

    /** A sender that is not in step may have gone back in time, so neither its beat nor its appends count. */
    private void receive(GroupBatch batch, boolean inStep) {
        NodeRef sender = batch.getSender();
        Contacts contacts = surroundings.contacts();
        peers.followFloor(sender, batch.getBeat().getFloor());
        Session session = inStep ? contacts.hear(sender, batch.getBeat()) : contacts.overhear(sender, batch.getBeat());
        FlatMessages.read(batch.getRaft(), (groupId, message) -> {
            if (inStep || !(message instanceof Message.Append)) {
                host.receive(session, groupId, message);
            }
        });
        batch.getMessagesList().forEach(message -> host.receive(sender, message));
        if (batch.getBeat().getAsks()) {
            surroundings.outbox().greet(sender);
        }
        if (!awaitingBeat.isEmpty()) {
            List<Runnable> tasks = awaitingBeat;
            awaitingBeat = new ArrayList<>();
            tasks.forEach(Runnable::run);
        }
    }
}
