package io.minitable.replication.consensus;

import io.minitable.protocol.GroupEntry;
import org.jspecify.annotations.Nullable;

/** Follows the leader of one term, or waits to hear of it. */
final class Follower implements Role {
    private final RaftLog log;
    private final int patienceTicks;

    /** The session of the leader's latest append. */
    private @Nullable Session leader;

    private long heardTick;

    /** The log is the leader's up to here. */
    private long matchedIndex;

    private long acknowledgedIndex;
    private boolean owesAck;
    private boolean isImpatient;

    /** The previous index of an append that did not match and has no answer yet, or 0. */
    private long mismatchIndex;

    Follower(RaftLog log, long nowTick, int patienceTicks) {
        this.log = log;
        this.heardTick = nowTick;
        this.patienceTicks = patienceTicks;
    }

    /** 0 until the leader has been heard. */
    long leaderId() {
        return leader == null ? 0 : leader.node().getId();
    }

    long heardTick() {
        return leader == null ? heardTick : Math.max(heardTick, leader.heardTick);
    }

    /** Has it stand at the next tick, unless it hears from a leader first. */
    void losePatience() {
        isImpatient = true;
    }

    long deadlineTick() {
        return heardTick() + (isImpatient && leader == null ? 0 : patienceTicks);
    }

    boolean isQuiet(Contacts contacts) {
        return leader != null && contacts.isLive(leader) && !owesAck && mismatchIndex == 0;
    }

    void receive(Session from, Message.Append append, long nowTick) {
        if (leader == null || !from.ended) {
            leader = from;
        }
        heardTick = nowTick;
        if (!log.matches(append.previousIndex(), append.previousTerm())) {
            mismatchIndex = append.previousIndex();
            return;
        }
        for (GroupEntry entry : append.entries()) {
            if (!log.matches(entry.getIndex(), entry.getTerm())) {
                log.append(entry);
            }
        }
        long endIndex = append.previousIndex() + append.entries().size();
        matchedIndex = Math.max(matchedIndex, endIndex);
        log.commit(Math.min(append.commitIndex(), endIndex));
        owesAck = true;
    }

    /** One acknowledgement answers all the appends that are synced. */
    void emit(Output output, long appliedIndex) {
        if (leader == null || !log.isStateSynced()) {
            return;
        }
        if (mismatchIndex != 0) {
            long hintIndex = mismatchIndex > log.lastIndex() ? log.lastIndex() : log.commitIndex();
            output.send(
                    leader.node(),
                    new Message.Ack(log.term(), false, mismatchIndex, hintIndex, appliedIndex, leader.generation));
            mismatchIndex = 0;
        }
        long index = Math.min(matchedIndex, log.syncedIndex());
        if (owesAck && (index == matchedIndex || (acknowledgedIndex > 0 && index > acknowledgedIndex))) {
            output.send(leader.node(), new Message.Ack(log.term(), true, index, 0, appliedIndex, leader.generation));
            acknowledgedIndex = index;
            owesAck = index < matchedIndex;
        }
    }
}
