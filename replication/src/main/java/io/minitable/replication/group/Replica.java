package io.minitable.replication.group;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.minitable.core.SqlState;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.GroupPosition;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.Closing;
import io.minitable.replication.HeldEntries;
import io.minitable.replication.ReplicaStatus;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.Room;
import io.minitable.replication.StateMachine;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.consensus.Message;
import io.minitable.replication.consensus.Session;
import io.minitable.replication.consensus.Terms;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.LogEnd;
import io.minitable.replication.rejoin.Rejoin;
import io.minitable.rpc.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local replica of one group: its log, its machine and its stage, and the order in which they may act. */
final class Replica<R> implements ReplicatedGroup<R> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    private final Host<R> host;
    private final Surroundings surroundings;
    private final GroupLog log;
    private final Applier<R> applier;
    private final Stages<R> stages;
    private final CatchUp<R> catchUp;
    private final long recoveredIndex;
    private Incarnation incarnation;
    private @Nullable View announced;

    private long invitedAtIndex;
    private long membersIndex;
    private long committedMembersIndex;
    private boolean creating;
    private boolean awake;

    Replica(Host<R> host, GroupLog log) {
        this.host = host;
        this.surroundings = host.surroundings;
        this.log = log;
        this.recoveredIndex = log.lastIndex();
        this.incarnation = new Incarnation(surroundings, host.peers, log);
        if (isUntouched()) {
            incarnation.countAsFirstIf(() -> host.isNew(id()));
        }
        if (incarnation.isFirst()) {
            incarnation.numberAsFirst();
        }
        this.applier = new Applier<>(surroundings.environment(), log, this::onProgress);
        this.stages = new Stages<>(host, log, applier, this::onProgress);
        this.catchUp = new CatchUp<>(host, this, log);
        wake();
    }

    @Override
    public long id() {
        return log.groupId();
    }

    @Override
    public boolean isLeader() {
        return stages.isLeader();
    }

    @Override
    public Optional<NodeRef> leader() {
        return stages.leader();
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
    public long unappliedEntries() {
        return log.lastIndex() - appliedIndex();
    }

    @Override
    public Room room() {
        return GroupRoom.of(surroundings, log);
    }

    @Override
    public ReplicaStatus status() {
        boolean caughtUp = leaderId() != 0
                && applier.hasState()
                && !surroundings.sharedLog().hasNoRoom()
                && surroundings.sharedLog().hungFor().isZero()
                && catchUp.leaderCommitIndex() - appliedIndex() <= surroundings.maxPending();
        LogEnd furthest = furthest();
        return new ReplicaStatus(
                log.term(),
                Terms.number(furthest.term()),
                furthest.index(),
                log.lastIndex(),
                appliedIndex(),
                applier.hasState(),
                log.damage().exists(),
                hasJoined() ? List.of() : incarnation.waitingFor(),
                caughtUp);
    }

    /** The last entry that a force would have. A machine may be ahead of its log, or too old for the log to continue it. */
    private LogEnd furthest() {
        StateMachine<R> machine = applier.machine();
        if (machine == null) {
            return log.end();
        }
        return applier.hasState() && appliedIndex() <= log.lastIndex()
                ? log.end()
                : new LogEnd(
                        Math.max(
                                machine.appliedTerm(),
                                applier.hasState() ? log.end().term() : 0),
                        machine.appliedIndex());
    }

    @Override
    public CompletableFuture<R> propose(ByteString command) {
        checkArgument(!command.isEmpty(), "a command may not be empty");
        if (command.size() > MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(SqlState.LIMIT_EXCEEDED.error(
                    "a write of " + command.size() + " bytes is over the limit of " + MAX_COMMAND_BYTES));
        }
        wake();
        return stages.propose(command);
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        wake();
        return stages.readBarrier();
    }

    @Override
    public Optional<Closing> closing() {
        return stages.closing();
    }

    @Override
    public void transferLeadership(NodeRef target) {
        stages.duties().ifPresent(duties -> duties.offerTo(target));
        wake();
    }

    @Override
    public List<NodeRef> successors() {
        List<NodeRef> voters = new ArrayList<>(members().getVotersList());
        voters.removeIf(voter -> voter.getId() == surroundings.selfId());
        // So that a node's groups spread over their equally good successors.
        Collections.rotate(voters, Long.hashCode(id()));
        return surroundings.contacts().warmestFirst(voters);
    }

    @Override
    public void setVoters(List<NodeRef> wanted) {
        checkArgument(!wanted.isEmpty() && wanted.size() <= Members.MAX_VOTERS, "a group has 1 to 3 voters");
        stages.duties().ifPresent(duties -> duties.setVoters(wanted));
        wake();
    }

    @Override
    public void split(long index, long childId, StateMachine<R> child) {
        stages.duties().ifPresent(duties -> duties.leader().announceCommit());
        stages.sendSoon();
        Replica<R> replica = host.adopt(childId);
        if (replica != null) {
            if (index <= recoveredIndex) {
                replica.log.damage().expectRecords();
            }
            if (replica.isUntouched()) {
                Incarnation parent = incarnation;
                replica.incarnation.countAsFirstIf(() -> parent.isFirstToApply(index));
            }
            replica.found(child, stages.duties().isPresent());
        }
    }

    @Override
    public CompletableFuture<Void> force() {
        if (stages.current() instanceof Stage.Forcing<R> forcing) {
            return forcing.result();
        }
        if (stages.duties().isPresent() && log.effectiveMembers().getVotersCount() == 1) {
            return Futures.done();
        }
        if (!applier.hasState() || catchUp.isTransferring()) {
            return CompletableFuture.failedFuture(SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "this replica has no complete copy of group " + id(), "Force another replica, or try again."));
        }
        CompletableFuture<Void> forced = new CompletableFuture<>();
        stages.become(new Stage.Forcing<>(forced));
        var _ = Leap.take(host, this).thenRun(() -> join(true)).whenComplete((_, failure) -> {
            if (stages.current() instanceof Stage.Forcing) {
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
            log.noteApplied(0);
            host.store.destroy(id());
            wake();
        }
    }

    @Override
    public HeldEntries entries() {
        return new LogEntries(log());
    }

    @Override
    public boolean isApplying() {
        StateMachine<R> machine = applier.machine();
        return machine != null && applier.hasState() && appliedIndex() < log.commitIndex() && !machine.isBacklogged();
    }

    long appliedIndex() {
        return applier.appliedIndex();
    }

    /** Passes on whatever has changed. */
    void onProgress() {
        if (isStopped()) {
            return;
        }
        wake();
        storePromotion();
        stages.followRole();
        stages.sendSoon();
        if (log.effectiveMembers().getIndex() != membersIndex) {
            membersIndex = log.effectiveMembers().getIndex();
            host.peers.membersChanged();
        }
        applier.apply();
        log.evictThrough(Math.min(applier.hasState() ? appliedIndex() : Long.MAX_VALUE, stages.sharedIndex()));
        announce();
        stages.duties().ifPresent(LeaderDuties::onProgress);
    }

    /** A commit is otherwise stored only with the next record. The leader takes its having applied the promotion for this. */
    private void storePromotion() {
        if (log.committedMembers().getIndex() != committedMembersIndex) {
            committedMembersIndex = log.committedMembers().getIndex();
            if (log.hasJustPromoted(surroundings.selfId())) {
                log.promise();
            }
        }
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
        return stages.current() instanceof Stage.Joined;
    }

    /** Whether the replica may fetch from others. */
    boolean isOpen() {
        return !creating && (hasJoined() || stages.current() instanceof Stage.Recovering);
    }

    long leaderId() {
        return stages.leaderId();
    }

    /** The index of the snapshot that this replica could give, or 0. */
    long snapshotIndex() {
        return appliedIndex() <= log.commitIndex() ? appliedIndex() : 0;
    }

    long shapeIndex() {
        StateMachine<R> machine = applier.machine();
        return Math.max(log.committedMembers().getIndex(), machine == null ? 0 : machine.shapeIndex());
    }

    boolean isRemovedBy(GroupMembers members) {
        return !Members.isMember(members, surroundings.selfId())
                && members.getIndex() > invitedAtIndex
                && members.getIndex() >= log.committedMembers().getIndex();
    }

    /** Takes a machine that survived a restart. */
    void restore(StateMachine<R> machine) {
        long appliedIndex = machine.appliedIndex();
        if (appliedIndex > Applier.FIRST_INDEX) {
            log.damage().expectEntriesThrough(new LogEnd(machine.appliedTerm(), appliedIndex));
        }
        log.noteApplied(appliedIndex);
        if (log.damage().exists()) {
            // What the machine applied may have replaced the log's last entries, so it proves nothing about them.
            log.damage().skipApplied(appliedIndex);
        } else {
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
        if (log.damage().exists() && hasJoined()) {
            beginAgain();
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
            stages.withoutRaft(() -> {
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
        wake();
        if (message.hasInquiry()) {
            GroupMessage.Inquiry inquiry = message.getInquiry();
            stages.duties().ifPresent(duties -> duties.receive(sender, inquiry));
            catchUp.answer(sender, inquiry);
        } else {
            catchUp.receive(sender, message);
            stages.duties().ifPresent(duties -> duties.receive(sender, message.getReport()));
        }
    }

    void receive(Session from, Message message) {
        invitedAtIndex = Math.max(invitedAtIndex, message.membersIndex());
        catchUp.observe(from.node(), message);
        stages.receive(from, message);
    }

    /** Has the replica get ticks until it has nothing to do again. */
    void wake() {
        if (!awake) {
            awake = true;
            host.tickNext(this);
        }
    }

    /** Only for a replica that is awake. */
    void tick() {
        if (isStopped()) {
            return;
        }
        stages.tick();
        onProgress();
        catchUp.tick();
        if (catchUp.isAbandoned()) {
            host.forget(this);
        }
        awake = false;
        if (!stages.isQuiet()
                || !catchUp.isQuiet()
                || surroundings.sharedLog().hasNoRoom()
                || appliedIndex() < log.commitIndex()) {
            wake();
        }
    }

    /** Goes back to where a start leaves it, because the process was restored with its memory and may have lived on. */
    void rewind() {
        if (!(stages.current() instanceof Stage.Forcing) && !isAlone()) {
            beginAgain();
            if (!log.isBlank()) {
                log.damage().markRewound();
            }
        }
    }

    /** Begins a new incarnation, which trusts no earlier report. */
    void beginAgain() {
        stages.become(new Stage.Recovering<>());
        incarnation = new Incarnation(surroundings, host.peers, log);
        wake();
        announce();
        catchUp.inquireSoon();
    }

    /** Whether its machine has yet to apply entries that it may have applied before this start. */
    boolean isReplaying() {
        return applier.hasState()
                && (appliedIndex() < Math.min(recoveredIndex, log.lastIndex())
                        || log.damage().exists());
    }

    /** Whether it has no machine that its log continues, and no member offers one. */
    boolean isStranded() {
        return catchUp.isStranded();
    }

    /** Whether the group has no other member. */
    boolean isAlone() {
        return Members.all(log.effectiveMembers()).size() == 1;
    }

    /** Ends all activity, for good. */
    void stop() {
        stages.become(new Stage.Stopped<>());
        applier.detach();
        host.peers.membersChanged();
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
        if (untouched && incarnation.isFirst() && incarnation.number() == Rejoin.FIRST) {
            var _ = join(eager);
        }
        onProgress();
        catchUp.inquireSoon();
    }

    private Optional<Event> join(boolean eager) {
        Optional<Event> reason = incarnation.open();
        if (!isStopped()) {
            stages.join(eager);
        }
        return reason;
    }

    private boolean isUntouched() {
        return log.isBlank() && !log.isTombstone() && !log.damage().exists();
    }

    boolean isStopped() {
        return stages.current() instanceof Stage.Stopped;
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
