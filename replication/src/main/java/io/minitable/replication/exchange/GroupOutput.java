package io.minitable.replication.exchange;

import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.consensus.Message;
import io.minitable.replication.consensus.Output;
import io.minitable.replication.consensus.Raft;
import io.minitable.replication.log.GroupLog;
import java.util.Objects;
import java.util.function.LongSupplier;

/** Puts what one {@link Raft} has to send into the turn's batches, with the entries from its log. */
public final class GroupOutput implements Output, Outbox.Speaker {
    private final Outbox outbox;
    private final Retention retention;
    private final CatchUpTurns turns;
    private final GroupLog log;
    private final Raft raft;
    private final LongSupplier appliedIndex;
    private boolean called;
    private boolean stopped;
    private boolean hasTurn;

    public GroupOutput(Surroundings surroundings, GroupLog log, Raft raft, LongSupplier appliedIndex) {
        this.outbox = surroundings.outbox();
        this.retention = surroundings.retention();
        this.turns = surroundings.catchUpTurns();
        this.log = log;
        this.raft = raft;
        this.appliedIndex = appliedIndex;
    }

    /** Asks the group at the end of this turn what it has to send. */
    public void sendSoon() {
        if (!called) {
            called = true;
            outbox.callOn(this);
        }
    }

    public void stop() {
        stopped = true;
    }

    @Override
    public void speak() {
        called = false;
        if (!stopped) {
            raft.emit(this, appliedIndex.getAsLong());
        }
        turns.noteSpoken(this);
    }

    @Override
    public boolean mustReadAfter(long previousIndex) {
        return log.cached(previousIndex + 1) == null;
    }

    @Override
    public boolean takeTurn(NodeRef target, long previousIndex) {
        retention.claim(log.groupId(), target.getId(), previousIndex);
        hasTurn = turns.take(this);
        return hasTurn;
    }

    @Override
    public void send(NodeRef target, Message message) {
        outbox.send(target, log.groupId(), message);
    }

    @Override
    public void send(NodeRef target, Message.Append empty, long throughIndex) {
        long previousIndex = empty.previousIndex();
        if (throughIndex == previousIndex) {
            send(target, empty);
        } else if (!mustReadAfter(previousIndex)) {
            retention.release(log.groupId(), target.getId());
            send(target, empty.with(log.cached(previousIndex + 1, throughIndex)));
        } else {
            retention.claim(log.groupId(), target.getId(), previousIndex);
            var leader = raft.leader();
            boolean endsTurn = hasTurn;
            hasTurn = false;
            log.read(
                    previousIndex + 1,
                    throughIndex,
                    Long.MAX_VALUE,
                    entries -> outbox.callOn(() -> {
                        // The beat beside an append says that its sender still leads.
                        if (!stopped
                                && Objects.equals(raft.leader(), leader)
                                && Members.isMember(log.effectiveMembers(), target.getId())) {
                            send(target, empty.with(entries));
                        }
                        if (endsTurn) {
                            turns.end();
                        }
                    }));
        }
    }

    @Override
    public void ask(NodeRef target) {
        outbox.ask(target);
    }
}
