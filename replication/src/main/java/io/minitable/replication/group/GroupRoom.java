package io.minitable.replication.group;

import io.minitable.protocol.NodeRef;
import io.minitable.replication.Room;
import io.minitable.replication.consensus.Contacts;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.SharedLog;
import java.util.List;

/**
 * Decides who may use the last of a disk. A node without room drops the entries of a group that can go on without it. A group
 * that cannot must still commit whatever frees space, so it gets that room, and its leader's machine proposes nothing else.
 */
final class GroupRoom {
    /** A replica that is further behind would use up the room before it came to the entries that need it. */
    private static final int MAX_LAG_ENTRIES = 64;

    private GroupRoom() {}

    static Room of(Surroundings surroundings, GroupLog log) {
        Contacts contacts = surroundings.contacts();
        List<NodeRef> voters = log.effectiveMembers().getVotersList();
        int full = 0;
        int silent = 0;
        for (NodeRef voter : voters) {
            if (voter.getId() == surroundings.selfId()) {
                full += surroundings.sharedLog().hasNoRoom() ? 1 : 0;
            } else if (contacts.isHeard(voter.getId())) {
                full += contacts.hasNoRoom(voter.getId()) ? 1 : 0;
            } else {
                silent++;
            }
        }
        if (full == 0 || 2 * (full + silent) < voters.size()) {
            return Room.ENOUGH;
        }
        return 2 * full < voters.size() ? Room.AWAITED : Room.NONE;
    }

    /** Whether this node may append about so many bytes to a log whose group has come to that index. */
    static boolean admits(Surroundings surroundings, GroupLog log, long groupIndex, long bytes) {
        SharedLog shared = surroundings.sharedLog();
        return !shared.isBacklogged()
                || (shared.hasLastRoomFor(bytes)
                        && groupIndex - log.lastIndex() <= MAX_LAG_ENTRIES
                        && of(surroundings, log) != Room.ENOUGH);
    }
}
