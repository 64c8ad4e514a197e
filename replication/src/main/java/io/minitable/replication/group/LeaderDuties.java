package io.minitable.replication.group;

import com.google.protobuf.ByteString;
import io.minitable.core.SqlState;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.Room;
import io.minitable.replication.consensus.Leader;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.SharedLog;
import io.minitable.rpc.Environment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica does for one term as the leader: proposals, reads, changes of members, and handing over. */
final class LeaderDuties<R> {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderDuties.class);
    private static final long MAX_CACHED_BYTES = 64 << 20;
    private static final long JUMP_MICROS = 2_000_000;

    private final Host<R> host;
    private final Surroundings surroundings;
    private final GroupLog log;
    private final Applier<R> applier;
    private final Runnable sendSoon;
    private final Leader leader;
    private final ReadBarriers barriers;
    private @Nullable Reconfiguration reconfiguration;
    private boolean awaitsBeat;
    private long markedOffsetMicros;

    /** The log's own commit index may come from the message that deposes this leader, and cover other entries. */
    private long commitIndex;

    LeaderDuties(Host<R> host, GroupLog log, Applier<R> applier, Leader leader, Runnable sendSoon) {
        this.host = host;
        this.surroundings = host.surroundings;
        this.log = log;
        this.applier = applier;
        this.sendSoon = sendSoon;
        this.leader = leader;
        this.barriers = new ReadBarriers(leader, applier);
        this.markedOffsetMicros = dateOffsetMicros();
        host.count(Event.ELECTED);
    }

    Leader leader() {
        return leader;
    }

    boolean takesProposals() {
        return leader.successor() == null && applier.hasState();
    }

    CompletableFuture<R> propose(ByteString command) {
        if (log.lastIndex() - applier.appliedIndex() >= surroundings.maxPending()
                || log.cachedBytes() > MAX_CACHED_BYTES
                || !GroupRoom.admits(surroundings, log, log.lastIndex(), command.size())) {
            host.count(Event.PROPOSAL_REFUSED);
            return CompletableFuture.failedFuture(
                    SqlState.OVERLOADED.error("the replicas are not keeping up with the writes", "Retry shortly."));
        }
        CompletableFuture<R> result = applier.resultAt(log.lastIndex() + 1);
        raiseMarkAfterAJump();
        leader.propose(command);
        sendSoon.run();
        return result;
    }

    /** On machines that are all restored with their memory, the same leader goes on, and only the date shows that. */
    private void raiseMarkAfterAJump() {
        long offsetMicros = dateOffsetMicros();
        if (Math.abs(offsetMicros - markedOffsetMicros) > JUMP_MICROS) {
            markedOffsetMicros = offsetMicros;
            leader.raiseMark(offsetMicros);
        }
    }

    private long dateOffsetMicros() {
        Environment environment = surroundings.environment();
        return environment.wallClockMicros()
                - TimeUnit.NANOSECONDS.toMicros(environment.loop().nanoTime());
    }

    CompletableFuture<Void> readBarrier() {
        CompletableFuture<Void> barrier = barriers.add(log.commitIndex());
        sendSoon.run();
        releaseReads();
        return barrier;
    }

    /** For a leader that could go on. A successor that is behind or late is refused. */
    void offerTo(NodeRef target) {
        if (!surroundings.contacts().isLate(target.getId())) {
            leader.offerTo(target, maxLag());
            sendSoon.run();
        }
    }

    private void transferTo(NodeRef target) {
        leader.transferTo(target, maxLag());
        sendSoon.run();
    }

    private long maxLag() {
        return 2L * surroundings.maxPending();
    }

    /** Whether it needs ticks, even if Raft does not. */
    boolean isBusy() {
        return !barriers.isEmpty() || (reconfiguration != null && reconfiguration.isUnderWay());
    }

    private void releaseReads() {
        barriers.release();
        if (!barriers.isEmpty() && !awaitsBeat) {
            awaitsBeat = true;
            host.afterNextBeat(() -> {
                awaitsBeat = false;
                releaseReads();
            });
        }
    }

    void setVoters(List<NodeRef> wanted) {
        if (reconfiguration == null || !reconfiguration.aimsAt(wanted)) {
            reconfiguration = new Reconfiguration(surroundings, log, leader, this::transferTo, wanted);
        }
        reconfiguration.renew();
    }

    void receive(NodeRef sender, GroupMessage.Inquiry inquiry) {
        leader.heard(sender.getId(), inquiry.getAppliedIndex());
        if (reconfiguration != null && inquiry.getIncarnation() > 0) {
            reconfiguration.noteRejoining(sender, inquiry.getRun());
        }
    }

    void receive(NodeRef sender, GroupMessage.Report report) {
        if (reconfiguration != null) {
            reconfiguration.receive(sender, report);
            onProgress();
        }
    }

    void onProgress() {
        commitIndex = log.commitIndex();
        releaseReads();
        if (reconfiguration != null && reconfiguration.isUnderWay() && applier.appliedIndex() >= leader.firstIndex()) {
            reconfiguration.step().ifPresent(this::changeMembers);
        }
    }

    /** A leader that has no state, or whose disk is full or hangs, would still keep its followers from electing. */
    void tick() {
        List<NodeRef> voters = log.committedMembers().getVotersList();
        if (!applier.hasState() || host.store.isStuck() || shouldYieldForRoom()) {
            voters.forEach(this::transferTo);
        } else if (surroundings.sharedLog().isStalled() && log.syncedIndex() < log.lastIndex()) {
            voters.stream().filter(leader::hasSyncedAllQuickly).forEach(this::transferTo);
        } else if (reconfiguration != null) {
            reconfiguration.tick();
        }
        if (!barriers.isEmpty()) {
            leader.repeatRound();
        }
    }

    /** Disks that fill together are noticed at different times, and a successor without room might not even serve reads. */
    private boolean shouldYieldForRoom() {
        SharedLog shared = surroundings.sharedLog();
        return shared.hasNoRoom()
                && (leader.followersHaveRoom()
                        || (shared.hasLongHadNoRoom() && GroupRoom.of(surroundings, log) == Room.ENOUGH));
    }

    void end() {
        applier.abandonProposalsAfter(commitIndex);
        barriers.fail();
    }

    private void changeMembers(GroupMembers members) {
        LOGGER.info(
                "group {} goes to voters {} and learners {}",
                log.groupId(),
                Members.names(members.getVotersList()),
                Members.names(members.getLearnersList()));
        host.count(Event.MEMBERS_CHANGED);
        leader.changeMembers(members);
        sendSoon.run();
    }
}
