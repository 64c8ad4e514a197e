package io.minitable.replication.group;

import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Leader;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.replication.log.GroupLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A leader's way to the voters that are wanted. A move adds a learner, lets it catch up, promotes it and only then
 * removes the old voter, so that at every step the group can lose any one node, or both ends of the move.
 */
final class Reconfiguration {
    private static final int CAUGHT_UP_TICKS = 10;
    private static final int INQUIRY_TICKS = 4;
    /** A wish that has not been repeated for so long may have been given up, and adds no new node. */
    private static final Duration WISH_LIFE = Duration.ofSeconds(3);

    private final Surroundings surroundings;
    private final GroupLog log;
    private final Leader leader;
    private final Consumer<NodeRef> transfer;
    private final List<NodeRef> wanted;
    private final long nonce;

    /** The run of each node's process that last answered, or asked to rejoin. */
    private final Map<Long, Long> runs = new HashMap<>();

    /** A learner has caught up if it has applied what was committed a moment ago. */
    private long recentIndex;

    private long nextRecentIndex;
    private boolean reached;
    private long nextInquiryTick;
    private long wishedNanos;

    Reconfiguration(
            Surroundings surroundings, GroupLog log, Leader leader, Consumer<NodeRef> transfer, List<NodeRef> wanted) {
        this.surroundings = surroundings;
        this.log = log;
        this.leader = leader;
        this.transfer = transfer;
        this.wanted = List.copyOf(wanted);
        this.nonce = surroundings.environment().random().nextLong();
        this.recentIndex = log.commitIndex();
        this.nextRecentIndex = recentIndex;
    }

    boolean aimsAt(List<NodeRef> voters) {
        return wanted.equals(voters);
    }

    void renew() {
        wishedNanos = surroundings.environment().loop().nanoTime();
    }

    void tick() {
        if (surroundings.ticker().now() % CAUGHT_UP_TICKS == 0) {
            recentIndex = nextRecentIndex;
            nextRecentIndex = log.commitIndex();
        }
    }

    /**
     * A node that still has a log of the group is told to remove it, and is added only then. That log may be of a history that
     * the voters have forgotten, whose entries have the same terms and indexes as theirs.
     */
    void receive(NodeRef sender, GroupMessage.Report report) {
        if (report.getNonce() != nonce) {
            return;
        }
        if (report.getLastIndex() == 0) {
            runs.put(sender.getId(), report.getRun());
        } else {
            GroupMessage.Builder members = GroupMessage.newBuilder()
                    .setGroupId(log.groupId())
                    .setReport(GroupMessage.Report.newBuilder().setMembers(log.committedMembers()));
            surroundings.outbox().send(sender, members.build());
        }
    }

    void noteRejoining(NodeRef sender, long run) {
        if (Members.contains(log.effectiveMembers().getLearnersList(), sender.getId())) {
            runs.put(sender.getId(), run);
        }
    }

    boolean isUnderWay() {
        return !reached;
    }

    /** The members to propose now, if any. Called after every message. It may hand over leadership instead. */
    Optional<GroupMembers> step() {
        GroupMembers members = log.committedMembers();
        if (members.getIndex() != log.effectiveMembers().getIndex() || leader.successor() != null) {
            return Optional.empty();
        }
        Optional<NodeRef> stray = unwanted(members.getLearnersList()).findFirst();
        if (stray.isPresent()) {
            return Optional.of(Members.without(members, stray.get()));
        }
        if (members.getVotersCount() > Members.MAX_VOTERS) {
            return removeVoter(members);
        }
        if (members.getLearnersCount() > 0) {
            return promote(members, members.getLearners(0)).or(() -> readmit(members));
        }
        Optional<NodeRef> missing = wanted.stream()
                .filter(node -> !Members.isMember(members, node.getId()))
                .findFirst();
        reached = missing.isEmpty() && members.getVotersCount() == wanted.size();
        return missing.isPresent() ? add(members, missing.get()) : removeVoter(members);
    }

    /** Replicas that restart wait for every member, so a node is added only once it has answered. A late wish may name a dead one. */
    private Optional<GroupMembers> add(GroupMembers members, NodeRef node) {
        if (surroundings.environment().loop().nanoTime() - wishedNanos > WISH_LIFE.toNanos()) {
            return Optional.empty();
        }
        Long run = runs.get(node.getId());
        if (run != null) {
            return Optional.of(
                    members.toBuilder().addLearners(node).setLearnerRun(run).build());
        }
        if (surroundings.ticker().now() >= nextInquiryTick) {
            nextInquiryTick = surroundings.ticker().now() + INQUIRY_TICKS;
            GroupMessage.Builder inquiry = GroupMessage.newBuilder()
                    .setGroupId(log.groupId())
                    .setInquiry(GroupMessage.Inquiry.newBuilder().setNonce(nonce));
            surroundings.outbox().send(node, inquiry.build());
        }
        return Optional.empty();
    }

    /** A learner that has restarted would wait for every voter, the dead one that it is to replace included. */
    private Optional<GroupMembers> readmit(GroupMembers members) {
        return Optional.ofNullable(runs.get(members.getLearners(0).getId()))
                .filter(run -> run != members.getLearnerRun())
                .map(run -> members.toBuilder().setLearnerRun(run).build());
    }

    private Optional<GroupMembers> promote(GroupMembers members, NodeRef learner) {
        boolean ready = leader.isAcknowledging(learner)
                && leader.appliedIndex(learner) >= recentIndex
                && members.getVotersList().stream().filter(this::isWanted).allMatch(this::isWorking);
        return ready ? Optional.of(Members.promoting(members, learner, this::isWanted)) : Optional.empty();
    }

    /**
     * Removes a voter only while all the rest work, so a silent one goes first. A leader hands over instead of leaving. A new voter
     * has to have on disk that its promotion is committed: as a learner it could rejoin only with two others.
     */
    private Optional<GroupMembers> removeVoter(GroupMembers members) {
        List<NodeRef> leavers = unwanted(members.getVotersList()).toList();
        for (NodeRef leaver : leavers) {
            GroupMembers rest = Members.without(members, leaver);
            if (!isSelf(leaver)
                    && rest.getVotersList().stream()
                            .allMatch(voter -> isWorking(voter) && leader.hasSynced(voter, members.getIndex()))
                    && !(isWorking(leaver) && rest.getVotersList().stream().anyMatch(this::mayNotKnowThatItVotes))) {
                return Optional.of(Members.towardsRemoving(members, leaver));
            }
        }
        if (hasLostBothEnds(members, leavers)) {
            return Optional.of(Members.without(members, leavers.getLast()));
        }
        if (leavers.size() == 1 && isSelf(leavers.getFirst())) {
            members.getVotersList().forEach(transfer);
        }
        return Optional.empty();
    }

    /** Whether both ends of a move are to be replaced and silent, as when their zone is lost. Without one, the group is no worse off. */
    private boolean hasLostBothEnds(GroupMembers members, List<NodeRef> leavers) {
        return members.getStayingIdsCount() > 0
                && members.getVotersList().stream()
                        .allMatch(voter -> members.getStayingIdsList().contains(voter.getId())
                                ? isWanted(voter) && isWorking(voter) && leader.hasSynced(voter, members.getIndex())
                                : leavers.contains(voter) && !isWorking(voter));
    }

    /** A silent leaver is not kept for this: it could vouch for nobody, and four voters need all the other three. */
    private boolean mayNotKnowThatItVotes(NodeRef voter) {
        return !isSelf(voter)
                && log.hasJustPromoted(voter.getId())
                && leader.appliedIndex(voter) < log.committedMembers().getIndex();
    }

    private boolean isWorking(NodeRef voter) {
        return isSelf(voter) || (leader.isAcknowledging(voter) && leader.appliedIndex(voter) > 0);
    }

    private boolean isWanted(NodeRef node) {
        return Members.contains(wanted, node.getId());
    }

    private boolean isSelf(NodeRef node) {
        return node.getId() == surroundings.selfId();
    }

    private Stream<NodeRef> unwanted(List<NodeRef> nodes) {
        return nodes.stream().filter(node -> !isWanted(node));
    }
}
