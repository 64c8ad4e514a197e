package io.minitable.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What all replicas have done, checked as it happens: one state for each index, and one leader for each term. */
final class History {
    private final NavigableMap<Long, NavigableMap<Long, Ledger.State>> states = new TreeMap<>();
    private final Map<List<Long>, Long> leaders = new HashMap<>();

    /** Above the id of every group that any node has had. */
    long nextGroupId;

    static void check(boolean condition, String violation) {
        if (!condition) {
            throw new IllegalStateException(violation);
        }
    }

    void applied(long groupId, Ledger.State state) {
        Ledger.State earlier =
                states.computeIfAbsent(groupId, _ -> new TreeMap<>()).putIfAbsent(state.index(), state);
        check(earlier == null || earlier.equals(state), "group " + groupId + " diverged at " + state.index());
    }

    void led(long groupId, long term, long nodeId) {
        check(
                leaders.computeIfAbsent(List.of(groupId, term), _ -> nodeId) == nodeId,
                "group " + groupId + " had two leaders in term " + term);
    }

    /** The highest index that any replica has applied. */
    long lastIndex(long groupId) {
        return states.containsKey(groupId) ? states.get(groupId).lastKey() : 0;
    }

    /** Allows a group's history to be rewritten, as a forced recovery does. */
    void forget(long groupId) {
        states.remove(groupId);
    }

    /** Allows terms to be given out again, as voters that go back in time do. */
    void forgetLeaders() {
        leaders.clear();
    }
}
