package io.minitable.replication.group;

import io.minitable.protocol.GroupLives.Known;
import io.minitable.protocol.GroupMessage;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.log.GroupLog;
import java.util.ArrayList;
import java.util.List;

/** The latest incarnation of each other replica, which a node stores before it reports to one. */
final class KnownIncarnations {
    private static final int MAX_KNOWN = 8;

    private KnownIncarnations() {}

    static Known of(long nodeId, long incarnation, long nonce) {
        return Known.newBuilder()
                .setNodeId(nodeId)
                .setIncarnation(incarnation)
                .setNonce(nonce)
                .build();
    }

    /** Does nothing unless the incarnation is above the last of its node: the news may be late. */
    static void store(GroupLog log, Known known) {
        List<Known> others = new ArrayList<>(log.incarnations().getOthersList());
        Known last = find(others, known.getNodeId());
        if (known.getIncarnation() <= last.getIncarnation()) {
            return;
        }
        others.remove(last);
        if (others.size() >= MAX_KNOWN) {
            others.stream()
                    .filter(other -> !Members.isMember(log.effectiveMembers(), other.getNodeId()))
                    .findFirst()
                    .ifPresent(others::remove);
        }
        others.add(known);
        log.setIncarnations(log.incarnations().toBuilder()
                .clearOthers()
                .addAllOthers(others)
                .build());
    }

    /** Stores what a reporter knows of the others, since this replica may be a new member or have forgotten. */
    static void takeOver(GroupLog log, GroupMessage.Report report, long reporterId, long selfId) {
        report.getIncarnationsList().stream()
                .filter(other -> other.getNodeId() != selfId)
                .filter(other ->
                        other.getNodeId() == reporterId || Members.isMember(report.getMembers(), other.getNodeId()))
                .forEach(other -> store(log, other));
    }

    static Known find(List<Known> all, long nodeId) {
        return all.stream()
                .filter(known -> known.getNodeId() == nodeId)
                .findAny()
                .orElse(Known.getDefaultInstance());
    }
}
