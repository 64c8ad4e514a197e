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

/** The local replica of one group: its log, its machine and its seat, and the order in which they may act. */
final class Replica<R> implements ReplicatedGroup<R>, Consensus.Owner {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    private final Host<R> host;
    private final Surroundings surroundings;
    private final GroupLog log;
    private final Applier<R> applier;
    private final Seat<R> seat;
    private final CatchUp<R> catchUp;
    private boolean beganBlank;

    private @Nullable CompletableFuture<Void> forcing;
    private @Nullable View announced;

    /** No earlier life of this replica can have applied an entry after this index. Unknown until it has joined. */
    private long newAfterIndex = Long.MAX_VALUE;

    private long invitedAtIndex;
    private boolean creating;
    private boolean stopped;

    Replica(Host<R> host, GroupLog log) {
        this.host = host;
        this.surroundings = host.surroundings;
        this.log = log;
        this.beganBlank = log.isBlank() && !log.isTombstone() && !log.damage().exists();
        this.applier = new Applier<>(surroundings.environment(), log, this::onProgress);
        this.seat = new Seat<>(host, log, applier, this);
        this.catchUp = new CatchUp<>(host, this, log);
    }

    @Override
    public long id() {
        return log.groupId();
    }

    @Override
    public boolean isLeader() {
        return seat.isLeader();
    }

    @Override
    public Optional<NodeRef> leader() {
        return seat.leader();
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
                hasJoined() ? List.of() : catchUp.waitingFor(),
                caughtUp);
    }

    @Override
    public CompletableFuture<R> propose(ByteString command) {
        checkArgument(!command.isEmpty(), "a command may not be empty");
        if (command.size() > MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(SqlState.LIMIT_EXCEEDED.error(
                    "a write of " + command.size() + " bytes is over the limit of " + MAX_COMMAND_BYTES));
        }
        return seat.propose(command);
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return seat.readBarrier();
    }

    @Override
    public void transferLeadership(NodeRef target) {
        seat.office().ifPresent(office -> office.leadership().transferTo(target));
    }

    @Override
    public void setVoters(List<NodeRef> wanted) {
        checkArgument(!wanted.isEmpty() && wanted.size() <= Members.MAX_VOTERS, "a group has 1 to 3 voters");
        seat.office().ifPresent(office -> office.setVoters(wanted));
    }

    @Override
    public void split(long index, long childId, StateMachine<R> child) {
        seat.office().ifPresent(office -> office.leadership().announceCommit());
        Replica<R> replica = host.adopt(childId);
        if (replica != null) {
            replica.found(
                    child,
                    index > newAfterIndex || replica.isFirstLife(),
                    seat.office().isPresent());
        }
    }

    @Override
    public CompletableFuture<Void> force() {
        if (forcing != null) {
            return forcing;
        }
        if (seat.office().isPresent() && log.effectiveMembers().getVotersCount() == 1) {
            return Futures.done();
        }
        if (!applier.hasState() || catchUp.isTransferring()) {
            return CompletableFuture.failedFuture(SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "this replica has no complete copy of group " + id(), "Force another replica, or try again."));
        }
        LOGGER.warn("forcing group {} on with this replica alone", id());
        CompletableFuture<Void> forced = new CompletableFuture<>();
        forcing = forced;
        seat.leave();
        var _ = Leap.take(host, this).thenRun(() -> join(true)).whenComplete((_, failure) -> {
            forcing = null;
            Futures.<Void>settle(forced, null, failure);
        });
        onProgress();
        return forced;
    }

    @Override
    public void rebuild() {
        if (applier.machine() != null && !stopped) {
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
        if (stopped) {
            return;
        }
        seat.followLeadership();
        applier.apply();
        log.evictThrough(Math.min(applier.hasState() ? appliedIndex() : Long.MAX_VALUE, seat.sharedIndex()));
        announce();
        seat.office().ifPresent(Office::onProgress);
    }

    GroupLog log() {
        return log;
    }

    Applier<R> applier() {
        return applier;
    }

    boolean hasJoined() {
        return newAfterIndex != Long.MAX_VALUE;
    }

    /** Whether this node can never have had a replica of the group before. */
    boolean isFirstLife() {
        return beganBlank && host.isNew(id());
    }

    /** Whether the replica may fetch from others. */
    boolean isOpen() {
        return !stopped && !creating && forcing == null;
    }

    long leaderId() {
        return seat.leaderId();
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
            if (!stopped) {
                found(machine, isFirstLife(), eager);
            }
            return synced();
        });
    }

    /** Brings the log to a snapshot's position, which has to be durable before the snapshot is. */
    CompletableFuture<Void> prepareFor(GroupPosition position) {
        if (position.getIndex() > log.commitIndex()) {
            seat.leave();
            if (log.matches(position.getIndex(), position.getTerm())) {
                log.commit(position.getIndex());
            } else {
                log.reset(position);
            }
            if (hasJoined()) {
                takeSeat(false);
            }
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
                || Members.contains(log.effectiveMembers().getVotersList().subList(0, 1), surroundings.selfId()));
    }

    void receive(NodeRef sender, GroupMessage message) {
        if (message.hasInquiry()) {
            GroupMessage.Inquiry inquiry = message.getInquiry();
            seat.office().ifPresent(office -> office.leadership().heard(sender.getId(), inquiry.getAppliedIndex()));
            catchUp.answer(sender, inquiry, seat.office().isPresent());
        } else if (message.hasReport()) {
            catchUp.receive(sender, message);
            seat.office().ifPresent(office -> office.receive(sender, message.getReport()));
        } else {
            if (message.hasAppend() || message.hasBallot()) {
                invitedAtIndex = Math.max(invitedAtIndex, message.getMembersIndex());
                catchUp.observe(sender, message);
            }
            seat.receive(sender, message);
        }
    }

    void tick() {
        onProgress();
        seat.office().ifPresent(Office::tick);
        catchUp.tick();
        if (catchUp.isAbandoned()) {
            host.forget(this);
        }
    }

    /** Goes back to where a start leaves it, because the process was restored with its memory and may have lived on. */
    void rewind() {
        beganBlank = false;
        if (forcing == null && !isAlone()) {
            seat.leave();
            newAfterIndex = Long.MAX_VALUE;
            if (!log.isBlank()) {
                log.damage().markRewound();
            }
            catchUp.beginAgain();
            onProgress();
        }
    }

    /** Whether the group has no other member. */
    boolean isAlone() {
        return Members.all(log.effectiveMembers()).size() == 1;
    }

    /** Ends all activity, for good. */
    void stop() {
        stopped = true;
        seat.leave();
        applier.detach();
    }

    /** Stops, and records that the log holds all that this life has promised. */
    CompletableFuture<Void> stopCleanly() {
        stop();
        if (hasJoined()) {
            catchUp.lives().close();
        }
        return synced();
    }

    /** Completes once no snapshot is being written for this replica. */
    CompletableFuture<Void> transferEnded() {
        return catchUp.transferEnded();
    }

    private void found(StateMachine<R> machine, boolean firstLife, boolean eager) {
        checkState(applier.machine() == null, "group %s already has a machine", id());
        boolean untouched = log.isBlank() && !log.isTombstone() && !log.damage().exists();
        restore(machine);
        if (firstLife && untouched) {
            catchUp.lives().becomeFirst();
            join(eager);
        }
        onProgress();
        catchUp.inquireSoon();
    }

    private void join(boolean eager) {
        newAfterIndex = log.lastIndex();
        log.damage().clear();
        catchUp.lives().open();
        takeSeat(eager);
    }

    private void takeSeat(boolean eager) {
        if (!stopped) {
            seat.take(eager);
        }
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
