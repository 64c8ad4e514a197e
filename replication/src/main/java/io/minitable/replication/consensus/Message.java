package io.minitable.replication.consensus;

import io.minitable.protocol.GroupEntry;
import java.util.List;

/** What the replicas of one group say to each other. */
public sealed interface Message {
    int term();

    /** The index of the sender's committed members, if the message shows the receiver to be a member; or else 0. */
    default long membersIndex() {
        return 0;
    }

    /**
     * Entries, or a heartbeat.
     *
     * @param oldest the leader's log goes no further back, so a follower that does not match needs a snapshot
     */
    record Append(
            int term,
            long membersIndex,
            long previousIndex,
            long previousTerm,
            long commitIndex,
            boolean oldest,
            List<GroupEntry> entries)
            implements Message {
        public Append with(List<GroupEntry> contents) {
            return new Append(term, membersIndex, previousIndex, previousTerm, commitIndex, oldest, contents);
        }
    }

    /**
     * A follower's answer to the leader of its term.
     *
     * @param index the last that matches and is synced, or else the previous index that did not match
     * @param hintIndex after a mismatch, the previous index to try next
     * @param appliedIndex 0 without a state machine
     * @param leaderGeneration that of the beats which the follower takes for heartbeats
     */
    record Ack(int term, boolean matched, long index, long hintIndex, long appliedIndex, long leaderGeneration)
            implements Message {}

    /**
     * Asks for a vote in a term, or, as a pre-vote, whether one would be given.
     *
     * @param sticky to be refused while the receiver hears from a leader
     */
    record Ballot(int term, long membersIndex, boolean preVote, boolean sticky, long lastTerm, long lastIndex)
            implements Message {}

    /** A vote that is granted names the ballot's term. A refusal names the sender's own, and also answers a stale append. */
    record Vote(int term, boolean preVote, boolean granted) implements Message {}

    /** The leader asks a follower that has its whole log to stand at once. */
    record TakeOver(int term, long lastIndex) implements Message {}
}
