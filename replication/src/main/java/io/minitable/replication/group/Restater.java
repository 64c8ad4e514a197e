package io.minitable.replication.group;

import io.minitable.replication.log.GroupLog;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;

/** Stores the replicas' states again, in turn, so that a hole in older records leaves no doubt of where a quiet log ends. */
final class Restater {
    private static final int STATES_A_TURN = 64;

    private final NavigableMap<Long, ? extends Replica<?>> replicas;
    private long lastGroupId;

    Restater(NavigableMap<Long, ? extends Replica<?>> replicas) {
        this.replicas = replicas;
    }

    void restateSome() {
        List<GroupLog> due = Stream.concat(
                        replicas.tailMap(lastGroupId, false).values().stream(),
                        replicas.headMap(lastGroupId, true).values().stream())
                .map(Replica::log)
                .filter(log -> !log.isBlank() && log.isStateOld())
                .limit(STATES_A_TURN)
                .toList();
        due.forEach(GroupLog::restate);
        lastGroupId = due.isEmpty() ? 0 : due.getLast().groupId();
    }
}
