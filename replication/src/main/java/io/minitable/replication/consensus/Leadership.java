package io.minitable.replication.consensus;

import static com.google.common.base.Preconditions.checkState;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.log.GroupLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One term as the leader. MicroRaft decides when a follower is due an append; this makes it, at the end of the turn and from
 * the group's own log, which reaches much further back than MicroRaft's.
 */
public final class Leadership {
    /** About the most that one append or fetch carries. */
    public static final int APPEND_BYTES = 512 << 10;

    private static final int HEARTBEAT_TICKS = 3;
    private static final int SILENCE_TICKS = 12;
    private static final int TRANSFER_TICKS = 20;

    private final Surroundings surroundings;
    private final Ticker ticker;
    private final GroupLog log;
    private final RaftNodeImpl node;
    private final LeaderState state;
    private final int term;
    private final long firstIndex;
    private final long startTick;
    private final Map<Long, Follower> followers = new LinkedHashMap<>();

    private @Nullable NodeRef successor;
    private long transferTick;
    private boolean sending;
    private boolean ended;

    Leadership(Surroundings surroundings, GroupLog log, RaftNodeImpl node) {
        this.surroundings = surroundings;
        this.ticker = surroundings.ticker();
        this.log = log;
        this.node = node;
        this.state = node.state().leaderState();
        this.term = log.term();
        this.firstIndex = log.lastIndex();
        this.startTick = ticker.now();
    }

    /** The index of this term's first entry. Once that is applied, so is all that earlier leaders committed. */
    public long firstIndex() {
        return firstIndex;
    }

    /** The node that leadership is being handed to. Meanwhile nothing may be appended. */
    public @Nullable NodeRef successor() {
        return ticker.since(transferTick) < TRANSFER_TICKS ? successor : null;
    }

    /** Whether a member has lately acknowledged entries, which one that may not vote yet never does. */
    public boolean isAcknowledging(NodeRef member) {
        return member.getId() == surroundings.selfId()
                || ticker.since(follower(member.getId()).matchedTick) < SILENCE_TICKS;
    }

    /** Whether half of the voters have long been silent. MicroRaft would count a learner's answers in their place. */
    public boolean hasLostItsVoters() {
        List<NodeRef> voters = log.effectiveMembers().getVotersList();
        int silent = 0;
        for (NodeRef voter : voters) {
            if (voter.getId() != surroundings.selfId()
                    && ticker.since(Math.max(startTick, follower(voter.getId()).heardTick))
                            > 2 * Consensus.ELECTION_TICKS) {
                silent++;
            }
        }
        return 2 * silent >= voters.size();
    }

    /** Whether a member has synced the whole log. */
    public boolean hasSyncedAll(NodeRef member) {
        return member.getId() != surroundings.selfId() && follower(member.getId()).matchedIndex == log.lastIndex();
    }

    /** Whether no follower has said that its disk is full. */
    public boolean followersHaveRoom() {
        return followers.values().stream().noneMatch(follower -> follower.diskFull);
    }

    /** How far a member lately said that it has applied, or 0. */
    public long appliedIndex(NodeRef member) {
        Follower follower = follower(member.getId());
        return ticker.since(follower.heardTick) < SILENCE_TICKS ? follower.appliedIndex : 0;
    }

    /** Notes the progress of a member that catches up by itself. */
    public void heard(long nodeId, long appliedIndex) {
        if (Members.isMember(log.effectiveMembers(), nodeId)) {
            Follower follower = follower(nodeId);
            follower.heardTick = ticker.now();
            follower.appliedIndex = appliedIndex;
        }
    }

    /** The index up to which every follower that keeps up has the log. */
    public long sharedIndex() {
        long index = Long.MAX_VALUE;
        for (Follower follower : followers.values()) {
            if (ticker.since(follower.matchedTick) < SILENCE_TICKS) {
                index = Math.min(index, follower.matchedIndex);
            }
        }
        return index;
    }

    /** Tells the followers the commit index now. They usually learn it with the next entry or heartbeat. */
    public void announceCommit() {
        followers.values().forEach(follower -> follower.sentTick = 0);
        if (holds()) {
            node.broadcastAppendEntriesRequest();
        }
    }

    /** Begins to hand over, if the target is a voter that has a state machine and keeps up. */
    public void transferTo(NodeRef target) {
        if (successor() == null
                && target.getId() != surroundings.selfId()
                && Members.isVoter(log.committedMembers(), target.getId())
                && Members.isVoter(log.effectiveMembers(), target.getId())
                && isAcknowledging(target)
                && appliedIndex(target) > 0
                && log.lastIndex() - appliedIndex(target) <= 2L * surroundings.maxPending()) {
            successor = target;
            transferTick = ticker.now();
            continueTransfer();
        }
    }

    boolean holds() {
        return !ended && node.state().leaderState() != null && log.term() == term;
    }

    void end() {
        ended = true;
    }

    /** MicroRaft wants an append sent. A flow sequence of 0 marks one that only passes on the commit index. */
    void request(long nodeId, long readSequence, long flowSequence) {
        Follower follower = follower(nodeId);
        if (flowSequence == 0 && (follower.due || ticker.since(follower.sentTick) < HEARTBEAT_TICKS)) {
            return;
        }
        follower.due = true;
        follower.readSequence = readSequence;
        follower.flowSequence = flowSequence;
        if (!sending) {
            sending = true;
            surroundings.outbox().atEndOfTurn(this::sendDue);
        }
    }

    /** Takes a reply of this term, running {@code count} to let MicroRaft count one that matched. */
    void receive(long nodeId, GroupMessage.AppendReply reply, Runnable count) {
        Model.Endpoint endpoint = new Model.Endpoint(nodeId);
        FollowerState progress = state.getFollowerStateOrNull(endpoint);
        if (progress == null) {
            return;
        }
        heard(nodeId, reply.getAppliedIndex());
        Follower follower = follower(nodeId);
        follower.unanswered = false;
        if (reply.getMatched()) {
            checkState(
                    reply.getIndex() <= log.lastIndex(),
                    "a follower in group %s committed what its leader lacks",
                    log.groupId());
            count.run();
            follower.matchedTick = ticker.now();
            follower.diskFull = reply.getDiskFull();
            follower.matchedIndex = progress.matchIndex();
            continueTransfer();
        } else if (!stepBack(progress, reply)) {
            return;
        }
        if (progress.nextIndex() <= log.lastIndex()) {
            node.sendAppendEntriesRequest(endpoint);
        }
    }

    /** Goes straight to the follower's hint. MicroRaft would take an index a round trip, and never go below a match. */
    private boolean stepBack(FollowerState progress, GroupMessage.AppendReply reply) {
        progress.responseReceived(-1, node.getClock().millis());
        if (reply.getIndex() != previousIndex(progress) || reply.getIndex() == log.baseIndex()) {
            return false;
        }
        progress.nextIndex(reply.getHintIndex() + 1);
        progress.matchIndex(0);
        progress.resetRequestBackoff();
        return true;
    }

    private void continueTransfer() {
        NodeRef target = successor();
        if (target != null && hasSyncedAll(target)) {
            surroundings
                    .outbox()
                    .send(
                            target,
                            Model.envelope(log)
                                    .setTakeOver(GroupMessage.TakeOver.newBuilder()
                                            .setLastTerm(term)
                                            .setLastIndex(log.lastIndex()))
                                    .build());
        }
    }

    private void sendDue() {
        sending = false;
        if (!holds()) {
            return;
        }
        // A learner hears nothing until it is a committed member, so an append is proof of membership.
        for (NodeRef member : Members.all(log.committedMembers())) {
            Follower follower = followers.get(member.getId());
            FollowerState progress = state.getFollowerStateOrNull(new Model.Endpoint(member.getId()));
            if (follower != null && follower.due && progress != null) {
                send(member, follower, previousIndex(progress));
            }
        }
        followers.keySet().removeIf(nodeId -> !Members.isMember(log.effectiveMembers(), nodeId));
    }

    /** A follower that has not answered the last append is sent no entries, so a dead one costs no reads. */
    private void send(NodeRef member, Follower follower, long previousIndex) {
        boolean withEntries = !follower.unanswered && follower.flowSequence != 0 && previousIndex < log.lastIndex();
        if (withEntries && previousIndex > log.baseIndex() && log.cached(previousIndex + 1) == null) {
            surroundings.retention().claim(log.groupId(), member.getId(), previousIndex);
        } else if (withEntries && follower.matchedIndex == previousIndex) {
            surroundings.retention().release(log.groupId(), member.getId());
        }
        boolean unproven = previousIndex == log.baseIndex() && follower.matchedIndex != previousIndex;
        follower.due = false;
        follower.unanswered = follower.flowSequence != 0;
        follower.sentTick = ticker.now();
        GroupMessage.Builder message = Model.envelope(log);
        GroupMessage.Append.Builder append = appendAfter(log, previousIndex)
                .setReadSequence(follower.readSequence)
                .setFlowSequence(follower.flowSequence);
        long lastIndex = withEntries && !unproven
                ? Math.min(log.lastIndex(), previousIndex + surroundings.maxPending() / 2)
                : previousIndex;
        log.read(
                previousIndex + 1,
                lastIndex,
                APPEND_BYTES,
                entries -> log.whenTermSynced(() -> surroundings
                        .outbox()
                        .send(
                                member,
                                message.setAppend(append.addAllEntries(entries)).build())));
    }

    /** An append, as yet without entries, that follows an index of the log. */
    public static GroupMessage.Append.Builder appendAfter(GroupLog log, long previousIndex) {
        return GroupMessage.Append.newBuilder()
                .setPreviousIndex(previousIndex)
                .setPreviousTerm(log.termAt(previousIndex))
                .setCommitIndex(log.commitIndex())
                .setOldest(previousIndex == log.baseIndex());
    }

    private long previousIndex(FollowerState progress) {
        return Math.max(progress.nextIndex() - 1, log.baseIndex());
    }

    private Follower follower(long nodeId) {
        return followers.computeIfAbsent(nodeId, _ -> new Follower());
    }

    private static final class Follower {
        long sentTick;
        long heardTick;
        long matchedTick;

        long matchedIndex;
        long appliedIndex;
        long readSequence;
        long flowSequence;
        boolean due;
        boolean unanswered;
        boolean diskFull;
    }
}
