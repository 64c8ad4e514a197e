package io.minitable.replication.group;

import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.consensus.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.LogEnd;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * When a replica may join, and so vote and acknowledge. The rule is that <em>a life inherits the promises of all earlier
 * ones</em>: it has the log of every leader that can still count what they acknowledged. So a leader need not know which
 * life an acknowledgement came from, or how long it was on its way.
 */
final class Admission {
    private final Surroundings surroundings;
    private final GroupLog log;
    private final Lives lives;
    private final BooleanSupplier firstLife;
    private final Map<Long, Word> words = new LinkedHashMap<>();

    /** The end of the log of the latest leader to report, when it first did. A leader's log ends in its own term. */
    private LogEnd leadersEnd = new LogEnd(0, 0);

    /**
     * What a node has reported in this life of the replica.
     *
     * @param bar the lowest end of its log: any one report covers all that it had from the replica's earlier lives
     */
    private record Word(LogEnd bar, int term, boolean joined) {}

    Admission(Surroundings surroundings, GroupLog log, Lives lives, BooleanSupplier firstLife) {
        this.surroundings = surroundings;
        this.log = log;
        this.lives = lives;
        this.firstLife = firstLife;
    }

    /** Takes a report that answers an inquiry of this life. */
    void hear(long nodeId, int term, GroupMessage.Report report) {
        if (report.getDamaged()) {
            return;
        }
        LogEnd end = new LogEnd(report.getLastTerm(), report.getLastIndex());
        Word earlier = words.get(nodeId);
        LogEnd bar = earlier == null || earlier.bar().isAfter(end) ? end : earlier.bar();
        words.put(nodeId, new Word(bar, term, report.getJoined()));
        if (report.getLeading() && end.term() > leadersEnd.term()) {
            leadersEnd = end;
        }
    }

    /** The members whose word the replica still needs. */
    List<NodeRef> waitingFor() {
        return excuse().isPresent() ? List.of() : unheard();
    }

    /** Why the replica may join without the members that it has not heard from, if there are any and it may. */
    Optional<Event> excuse() {
        List<NodeRef> missing = unheard();
        long selfId = surroundings.selfId();
        if (missing.isEmpty()
                || log.damage().exists()
                || !bothSets().stream().allMatch(members -> Members.isMember(members, selfId))) {
            return Optional.empty();
        } else if (firstLife.getAsBoolean() && Members.isVoter(log.committedMembers(), selfId)) {
            return Optional.of(Event.JOINED_AS_NEW);
        } else if (missing.size() > 1) {
            return Optional.empty();
        } else if (bothSets().stream().allMatch(this::isLearnerBesideThree) && hasTheLeadersLog()) {
            return Optional.of(Event.JOINED_AS_LEARNER);
        }
        return Optional.of(Event.JOINED_AS_VOUCHED_FOR)
                .filter(_ -> lives.isVouchedFor() && surroundings.outbox().isReplaced(missing.getFirst()));
    }

    /**
     * The nodes that could have counted on an earlier life of this replica, and whose log it is not known to have. While a
     * change of members is open, either set may have gone on; and a learner may have been promoted.
     */
    private List<NodeRef> unheard() {
        return Members.others(bothSets(), surroundings.selfId()).values().stream()
                .filter(member -> !isHeard(member))
                .toList();
    }

    private boolean isHeard(NodeRef member) {
        Word word = words.get(member.getId());
        return word != null
                && !log.damage().includesCommitted()
                && !word.bar().isAfter(log.end())
                && lives.isWitnessedBy(member.getId());
    }

    private boolean isLearnerBesideThree(GroupMembers members) {
        return members.getVotersCount() == Members.MAX_VOTERS && !Members.isVoter(members, surroundings.selfId());
    }

    /**
     * Any two of three voters that have joined know the term of every leader that an earlier life can have answered. A leader
     * of a lower term than theirs can commit no more, so only the log of the highest one matters.
     */
    private boolean hasTheLeadersLog() {
        return !leadersEnd.isAfter(log.end())
                && log.effectiveMembers().getVotersList().stream()
                        .filter(this::isHeard)
                        .map(voter -> words.get(voter.getId()))
                        .allMatch(word -> word.joined() && word.term() <= leadersEnd.term());
    }

    private List<GroupMembers> bothSets() {
        return List.of(log.committedMembers(), log.effectiveMembers());
    }
}
