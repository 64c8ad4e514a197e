package io.minitable.control.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.minitable.protocol.CountCopiesResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One count of the sound replicas in the groups of one kind: tablets, sample shards or the controllers' log. */
final class CopyCount {
    private final NodeRole role;
    private final String noun;
    private final Set<Long> reporting;
    private final Map<Long, String> unfit;
    private final int wanted;
    private final int possible;
    private final IntUnaryOperator quorum;
    private final Multiset<Long> unsoundByNode = HashMultiset.create();
    private final Multiset<Long> dependentByNode = HashMultiset.create();
    private int shortGroups;

    /**
     * Begins a count.
     *
     * @param reporting the nodes of the role that have just been heard. No other has a sound replica.
     * @param unfit why no other node may stop on the strength of these, however sound their replicas are
     * @param wanted how many replicas a group should have
     * @param possible how many of the reporting nodes may hold one
     * @param quorum how many sound replicas a group of so many members needs to go on
     */
    CopyCount(
            NodeRole role,
            String noun,
            Set<Long> reporting,
            Map<Long, String> unfit,
            int wanted,
            int possible,
            IntUnaryOperator quorum) {
        this.role = role;
        this.noun = noun;
        this.reporting = reporting;
        this.unfit = unfit;
        this.wanted = wanted;
        this.possible = possible;
        this.quorum = quorum;
    }

    void add(List<NodeRef> members, Predicate<NodeRef> isSound) {
        add(members, isSound, _ -> true);
    }

    /**
     * Counts one group. It is short while a replica could be added to it, and also while it has a member too many that is
     * not sound: three sound members of four do not survive the loss of one.
     */
    void add(List<NodeRef> members, Predicate<NodeRef> isSound, Predicate<NodeRef> keepsUp) {
        List<NodeRef> sound = members.stream()
                .filter(member -> reporting.contains(member.getId()) && isSound.test(member))
                .toList();
        if (sound.size() < (members.size() > wanted ? members.size() : Math.min(wanted, possible))) {
            shortGroups++;
        }
        List<NodeRef> reliable = sound.stream()
                .filter(member -> !unfit.containsKey(member.getId()) && keepsUp.test(member))
                .toList();
        for (NodeRef member : members) {
            if (!sound.contains(member)) {
                unsoundByNode.add(member.getId());
            }
            if (reliable.size() - (reliable.contains(member) ? 1 : 0) < quorum.applyAsInt(members.size())) {
                dependentByNode.add(member.getId());
            }
        }
    }

    NodeRole role() {
        return role;
    }

    boolean hasHeard(long nodeId) {
        return reporting.contains(nodeId);
    }

    void describe(long nodeId, CountCopiesResponse.Builder answer) {
        answer.addAllUnsoundHere(phrase(unsoundByNode.count(nodeId)))
                .addAllShortOfReplicas(phrase(shortGroups))
                .addAllDependent(phrase(dependentByNode.count(nodeId)));
    }

    /** What may be the reason that groups depend on the node. */
    Stream<String> unfitPeers(long nodeId) {
        return unfit.keySet().stream()
                .filter(id -> dependentByNode.contains(nodeId) && id != nodeId && reporting.contains(id))
                .map(unfit::get);
    }

    private List<String> phrase(int groups) {
        return phrase(groups, noun);
    }

    static List<String> phrase(int groups, String noun) {
        return groups == 0 ? List.of() : List.of(groups + " " + noun + (groups == 1 ? "" : "s"));
    }
}
