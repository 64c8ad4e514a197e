package io.minitable.replication.group;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.minitable.core.SqlState;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.GroupPosition;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.ReplicaStatus;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.StateMachine;
import io.minitable.replication.consensus.Consensus;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.consensus.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.rpc.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local replica of one group: its log, its machine and its role, and the order in which they may act. */
final class Replica<R> implements ReplicatedGroup<R>, Consensus.Owner {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    private final Host<R> host;
    private final Surroundings surroundings;
    private final GroupLog log;
    private final Applier<R> applier;
    private final Roles<R> roles;
    private final CatchUp<R> catchUp;
    private Incarnation incarnation;
    private @Nullable View announced;

    private long invitedAtIndex;
    private boolean creating;

    Replica(Host<R> host, GroupLog log) {
        this.host = host;
        this.surroundings = host.surroundings;
        this.log = log;
        this.incarnation = new Incarnation(surroundings, host.peers, log);
        if (isUntouched()) {
            incarnation.countAsFirstIf(() -> host.isNew(id()));
        }
        if (incarnation.isFirst()) {
            incarnation.numberAsFirst();
        }
        this.applier = new Applier<>(surroundings.environment(), log, this::onProgress);
        this.roles = new Roles<>(host, log, applier, this);
        this.catchUp = new CatchUp<>(host, this, log);
    }

    @Override
    public long id() {
        return log.groupId();
    }

    @Override
    public boolean isLeader() {
        return roles.isLeader();
    }

    @Override
    public Optional<NodeRef> leader() {
        return roles.leader();
    }

    @Override
    public long term() {
        return log.term();
    }

    @Override
    public GroupMembers members() {
        return log.isBlank() ? GroupMembers.getDefaultInstance() : log.committedMembers();
    }

    @Override
    public GroupMembers membersAt(long index) {
        return log.membersAt(index);
    }

    @Override
    public ReplicaStatus status() {
        boolean caughtUp = leaderId() != 0
                && applier.hasState()
                && !surroundings.sharedLog().hasNoRoom()
                && catchUp.leaderCommitIndex() - appliedIndex() <= surroundings.maxPending();
        return new ReplicaStatus(
                log.term(),
                log.end().term(),
                log.lastIndex(),
                appliedIndex(),
                applier.hasState(),
                log.damage().exists(),
                hasJoined() ? List.of() : incarnation.waitingFor(),
                caughtUp);
    }

    @Override
    public CompletableFuture<R> propose(ByteString command) {
        checkArgument(!command.isEmpty(), "a command may not be empty");
        if (command.size() > MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(SqlState.LIMIT_EXCEEDED.error(
                    "a write of " + command.size() + " bytes is over the limit of " + MAX_COMMAND_BYTES));
        }
        return roles.propose(command);
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return roles.readBarrier();
    }

    @Override
    public void transferLeadership(NodeRef target) {
        roles.duties().ifPresent(duties -> duties.leadership().transferTo(target));
    }

    @Override
    public void setVoters(List<NodeRef> wanted) {
        checkArgument(!wanted.isEmpty() && wanted.size() <= Members.MAX_VOTERS, "a group has 1 to 3 voters");
        roles.duties().ifPresent(duties -> duties.setVoters(wanted));
    }

    @Override
    public void split(long index, long childId, StateMachine<R> child) {
        roles.duties().ifPresent(duties -> duties.leadership().announceCommit());
        Replica<R> replica = host.adopt(childId);
        if (replica != null) {
            if (replica.isUntouched()) {
                Incarnation parent = incarnation;
                replica.incarnation.countAsFirstIf(() -> parent.isFirstToApply(index));
            }
            replica.found(child, roles.duties().isPresent());
        }
    }

    @Override
    public CompletableFuture<Void> force() {
        if (roles.current() instanceof Role.Forcing<R> forcing) {
            return forcing.result();
        }
        if (roles.duties().isPresent() && log.effectiveMembers().getVotersCount() == 1) {
            return Futures.done();
        }
        if (!applier.hasState() || catchUp.isTransferring()) {
            return CompletableFuture.failedFuture(SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "this replica has no complete copy of group " + id(), "Force another replica, or try again."));
        }
        CompletableFuture<Void> forced = new CompletableFuture<>();
        roles.become(new Role.Forcing<>(forced));
        var _ = Leap.take(host, this).thenRun(() -> join(true)).whenComplete((_, failure) -> {
            if (roles.current() instanceof Role.Forcing) {
                beginAgain();
            }
            Futures.<Void>settle(forced, null, failure);
        });
        onProgress();
        return forced;
    }

    @Override
    public void rebuild() {
        if (applier.machine() != null && !isStopped()) {
            LOGGER.warn("rebuilding the replica of group {}", id());
            applier.detach();
            host.store.destroy(id());
        }
    }

    @Override
    public long appliedIndex() {
        return applier.appliedIndex();
    }

    @Override
    public void onProgress() {
        if (isStopped()) {
            return;
        }
        roles.followLeadership();
        applier.apply();
        log.evictThrough(Math.min(applier.hasState() ? appliedIndex() : Long.MAX_VALUE, roles.sharedIndex()));
        announce();
        roles.duties().ifPresent(LeaderDuties::onProgress);
    }

    GroupLog log() {
        return log;
    }

    Applier<R> applier() {
        return applier;
    }

    Incarnation incarnation() {
        return incarnation;
    }

    boolean hasJoined() {
        return roles.current() instanceof Role.Joined;
    }

    /** Whether the replica may fetch from others. */
    boolean isOpen() {
        return !creating && (hasJoined() || roles.current() instanceof Role.Recovering);
    }

    long leaderId() {
        return roles.leaderId();
    }

    /** The index of the snapshot that this replica could give, or 0. */
    long snapshotIndex() {
        return appliedIndex() <= log.commitIndex() ? appliedIndex() : 0;
    }

    boolean isRemovedBy(GroupMembers members) {
        return !Members.isMember(members, surroundings.selfId())
                && members.getIndex() > invitedAtIndex
                && members.getIndex() >= log.committedMembers().getIndex();
    }

    /** Takes a machine that survived a restart. */
    void restore(StateMachine<R> machine) {
        long appliedIndex = machine.appliedIndex();
        if (log.damage().exists()) {
            // What the machine applied may have replaced the log's last entries, so it proves nothing about them.
            log.damage().skipApplied(appliedIndex);
        } else if (appliedIndex <= log.lastIndex()) {
            log.commit(appliedIndex);
        }
        applier.attach(machine);
        announced = null;
        if (log.isBlank()) {
            machine.founders()
                    .ifPresent(founders -> log.reset(GroupPosition.newBuilder()
                            .setIndex(Applier.FIRST_INDEX)
                            .setTerm(1)
                            .setMembers(founders.toBuilder().setIndex(Applier.FIRST_INDEX))
                            .build()));
        }
    }

    /** Takes a new group's machine once that is durable, or a power cut could leave the group with no state at all. */
    CompletableFuture<Void> create(StateMachine<R> machine, boolean eager) {
        creating = true;
        return host.flusher.flush().thenCompose(_ -> {
            creating = false;
            if (!isStopped()) {
                found(machine, eager);
            }
            return synced();
        });
    }

    /** Brings the log to a snapshot's position, which has to be durable before the snapshot is. */
    CompletableFuture<Void> prepareFor(GroupPosition position) {
        if (position.getIndex() > log.commitIndex()) {
            roles.withoutConsensus(() -> {
                if (log.matches(position.getIndex(), position.getTerm())) {
                    log.commit(position.getIndex());
                } else {
                    log.reset(position);
                }
            });
        }
        return synced();
    }

    /** Takes a machine that was built from a snapshot. */
    void install(StateMachine<R> machine) {
        applier.attach(machine);
        announced = null;
        onProgress();
    }

    /** Begins to vote. The replica may have voted in its present term before, so it does not do so again. */
    void rejoin() {
        if (log.votedFor() == 0) {
            log.vote(log.term(), surroundings.selfId());
        }
        host.count(Event.REJOINED);
        join(log.term() > 1
                        || Members.contains(
                                log.effectiveMembers().getVotersList().subList(0, 1), surroundings.selfId()))
                .ifPresent(host::count);
    }

    void receive(NodeRef sender, GroupMessage message) {
        if (message.hasInquiry()) {
            GroupMessage.Inquiry inquiry = message.getInquiry();
            roles.duties().ifPresent(duties -> duties.receive(sender, inquiry));
            catchUp.answer(sender, inquiry);
        } else if (message.hasReport()) {
            catchUp.receive(sender, message);
            roles.duties().ifPresent(duties -> duties.receive(sender, message.getReport()));
        } else {
            if (message.hasAppend() || message.hasBallot()) {
                invitedAtIndex = Math.max(invitedAtIndex, message.getMembersIndex());
                catchUp.observe(sender, message);
            }
            roles.receive(sender, message);
        }
    }

    void tick() {
        onProgress();
        roles.duties().ifPresent(LeaderDuties::tick);
        catchUp.tick();
        if (catchUp.isAbandoned()) {
            host.forget(this);
        }
    }

    /** Goes back to where a start leaves it, because the process was restored with its memory and may have lived on. */
    void rewind() {
        if (!(roles.current() instanceof Role.Forcing) && !isAlone()) {
            beginAgain();
            if (!log.isBlank()) {
                log.damage().markRewound();
            }
        }
    }

    /** Begins a new incarnation, which trusts no earlier report. */
    void beginAgain() {
        roles.become(new Role.Recovering<>());
        incarnation = new Incarnation(surroundings, host.peers, log);
        announce();
        catchUp.inquireSoon();
    }

    /** Whether the group has no other member. */
    boolean isAlone() {
        return Members.all(log.effectiveMembers()).size() == 1;
    }

    /** Ends all activity, for good. */
    void stop() {
        roles.become(new Role.Stopped<>());
        applier.detach();
    }

    /** Stops, and records that the log holds all that this incarnation has promised. */
    CompletableFuture<Void> stopCleanly() {
        boolean joined = hasJoined();
        stop();
        if (joined) {
            incarnation.close();
        }
        return synced();
    }

    /** Completes once no snapshot is being written for this replica. */
    CompletableFuture<Void> transferEnded() {
        return catchUp.transferEnded();
    }

    private void found(StateMachine<R> machine, boolean eager) {
        checkState(applier.machine() == null, "group %s already has a machine", id());
        boolean untouched = isUntouched();
        restore(machine);
        if (untouched && incarnation.isFirst()) {
            var _ = join(eager);
        }
        onProgress();
        catchUp.inquireSoon();
    }

    private Optional<Event> join(boolean eager) {
        Optional<Event> reason = incarnation.open();
        if (!isStopped()) {
            roles.join(eager);
        }
        return reason;
    }

    private boolean isUntouched() {
        return log.isBlank() && !log.isTombstone() && !log.damage().exists();
    }

    private boolean isStopped() {
        return roles.current() instanceof Role.Stopped;
    }

    private void announce() {
        StateMachine<R> machine = applier.machine();
        View view = new View(
                log.term(), leaderId(), isLeader(), log.committedMembers().getIndex());
        if (machine != null && !view.equals(announced)) {
            announced = view;
            machine.onChange(this);
        }
    }

    CompletableFuture<Void> synced() {
        CompletableFuture<Void> synced = new CompletableFuture<>();
        log.whenSynced(() -> Futures.complete(synced));
        return synced;
    }

    /** What the machine was last told of. */
    private record View(int term, long leaderId, boolean leading, long membersIndex) {}
}
