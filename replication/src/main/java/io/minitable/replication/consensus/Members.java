package io.minitable.replication.consensus;

import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Questions about a group's members. Nodes are the same if their ids are. */
public final class Members {
    /** The most voters of a group at rest. A move passes through one more. */
    public static final int MAX_VOTERS = 3;

    private Members() {}

    public static boolean contains(List<NodeRef> nodes, long nodeId) {
        for (NodeRef node : nodes) {
            if (node.getId() == nodeId) {
                return true;
            }
        }
        return false;
    }

    public static boolean isVoter(GroupMembers members, long nodeId) {
        return contains(members.getVotersList(), nodeId);
    }

    public static boolean isMember(GroupMembers members, long nodeId) {
        return isVoter(members, nodeId) || contains(members.getLearnersList(), nodeId);
    }

    /** The voters, then the learners. */
    public static List<NodeRef> all(GroupMembers members) {
        return members.getLearnersCount() == 0
                ? members.getVotersList()
                : Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
                        .toList();
    }

    /** The nodes, by id, that any of these sets names, except one. */
    public static Map<Long, NodeRef> others(List<GroupMembers> sets, long nodeId) {
        Map<Long, NodeRef> nodes = new LinkedHashMap<>();
        sets.forEach(members -> all(members).forEach(node -> nodes.put(node.getId(), node)));
        nodes.remove(nodeId);
        return nodes;
    }

    public static List<String> names(List<NodeRef> nodes) {
        return nodes.stream().map(NodeRef::getName).toList();
    }

    public static GroupMembers without(GroupMembers members, NodeRef node) {
        Predicate<NodeRef> other = member -> member.getId() != node.getId();
        return GroupMembers.newBuilder()
                .addAllVoters(members.getVotersList().stream().filter(other).toList())
                .addAllLearners(members.getLearnersList().stream().filter(other).toList())
                .build();
    }
}
