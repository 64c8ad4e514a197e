package io.minitable.replication.consensus;

import io.minitable.protocol.GroupMembers;
import java.util.Set;

/** One attempt at an election. A pre-vote asks about the next term without entering it. */
record Candidate(int term, boolean preVote, long retryTick, Set<Long> granted) implements Role {
    /** One that counts no more votes, and only waits to try again. */
    Candidate abandoned() {
        return new Candidate(0, true, retryTick, Set.of());
    }

    boolean hasWon(GroupMembers members) {
        return Members.isMajority(members, granted::contains);
    }
}
