package io.minitable.replication.consensus;

import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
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

    /**
     * What a voter's word counts for. While C moves to D, those of A and B count twice. Four of six is then a majority both of A, B and C
     * and of A, B and D, as in joint consensus. So the group outlives the zone that has both C and D.
     */
    static int weight(GroupMembers members, long nodeId) {
        return weight(members.getStayingIdsList(), nodeId);
    }

    static int weight(List<Long> stayingIds, long nodeId) {
        return !stayingIds.isEmpty() && stayingIds.contains(nodeId) ? 2 : 1;
    }

    static int totalWeight(GroupMembers members) {
        return members.getVotersCount() + members.getStayingIdsCount();
    }

    /** Whether some choice of so many voters is a majority. Two of four can be, in the middle of a move. */
    public static boolean mayBeMajority(long count, int voterCount) {
        return count > Math.min(voterCount, MAX_VOTERS) / 2;
    }

    /** Whether the voters that pass the test can elect and commit. */
    static boolean isMajority(GroupMembers members, LongPredicate test) {
        int weight = 0;
        for (NodeRef voter : members.getVotersList()) {
            weight += test.test(voter.getId()) ? weight(members, voter.getId()) : 0;
        }
        return 2 * weight > totalWeight(members);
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

    /**
     * The next members on the way to being without a node. Every majority must meet every one of the members before, so a voter that
     * counts twice first comes to count once.
     */
    public static GroupMembers towardsRemoving(GroupMembers members, NodeRef node) {
        return weight(members, node.getId()) > 1
                ? members.toBuilder().clearStayingIds().build()
                : without(members, node);
    }

    /** The members once a learner votes. If it is to replace one of three voters, the other two count twice. */
    public static GroupMembers promoting(GroupMembers members, NodeRef learner, Predicate<NodeRef> stays) {
        List<Long> stayingIds = members.getVotersList().stream()
                .filter(stays)
                .map(NodeRef::getId)
                .toList();
        boolean replacesOne = members.getVotersCount() == MAX_VOTERS && stayingIds.size() == MAX_VOTERS - 1;
        return without(members, learner).toBuilder()
                .addVoters(learner)
                .addAllStayingIds(replacesOne ? stayingIds : List.of())
                .build();
    }

    public static GroupMembers without(GroupMembers members, NodeRef node) {
        Predicate<NodeRef> other = member -> member.getId() != node.getId();
        return GroupMembers.newBuilder()
                .addAllVoters(members.getVotersList().stream().filter(other).toList())
                .addAllLearners(members.getLearnersList().stream().filter(other).toList())
                .build();
    }
}
