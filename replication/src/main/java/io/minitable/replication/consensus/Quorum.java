package io.minitable.replication.consensus;

import io.minitable.protocol.GroupMembers;
import java.util.List;

/**
 * The sessions by which a leader closes time, for as long as its node's generation lasts. Groups with the same voters have
 * equal ones, so one look serves them all.
 *
 * @param sessions of the other voters that follow, in order of id
 */
public record Quorum(
        Contacts contacts, long generation, List<Session> sessions, List<Long> stayingIds, int totalWeight) {
    Quorum(Contacts contacts, long generation, List<Session> sessions, GroupMembers members) {
        this(contacts, generation, sessions, members.getStayingIdsList(), Members.totalWeight(members));
    }

    /** A time that the floor of every later leader has reached, or 0. */
    public long closedTime(long ownSyncedFloor) {
        if (generation != contacts.generation()) {
            return 0;
        }
        long best = isSyncedByMost(ownSyncedFloor, ownSyncedFloor) ? ownSyncedFloor : 0;
        for (Session session : sessions) {
            if (session.syncedFloor > best && isSyncedByMost(session.syncedFloor, ownSyncedFloor)) {
                best = session.syncedFloor;
            }
        }
        return best;
    }

    /** Whether a generation has ended, so that the leader has to be asked again. */
    public boolean isOver() {
        boolean over = generation != contacts.generation();
        for (Session session : sessions) {
            over |= session.ended;
        }
        return over;
    }

    private boolean isSyncedByMost(long time, long ownSyncedFloor) {
        int count = ownSyncedFloor >= time ? Members.weight(stayingIds, contacts.selfId) : 0;
        for (Session session : sessions) {
            count += session.syncedFloor >= time
                    ? Members.weight(stayingIds, session.node().getId())
                    : 0;
        }
        return count > totalWeight / 2;
    }
}
