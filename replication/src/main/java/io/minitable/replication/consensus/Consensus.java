package io.minitable.replication.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.IndeterminateStateException;
import io.microraft.exception.NotLeaderException;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.impl.task.RaftStateSummaryPublishTask;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.transport.Transport;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.log.GroupLog;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One MicroRaft node over a group's log. While it runs, nothing else may change that log's entries or term. */
public final class Consensus {
    /** How long a follower waits for its leader. */
    public static final int ELECTION_TICKS = 16;

    /** MicroRaft keeps a tenth of this behind a snapshot. Any more than one, and after a restart it keeps entries that it never had. */
    private static final int MICRORAFT_SNAPSHOT_ENTRIES = 19;

    private final Surroundings surroundings;
    private final GroupLog log;
    private final Owner owner;
    private final LogBridge bridge;
    private final RaftNodeImpl node;
    private final Failures failures = new Failures();

    private @Nullable Leadership leadership;
    private long quietUntilTick;
    private long electionTimers;
    private boolean awaitingSync;
    private boolean stopped;

    /** The replica that a consensus works for. It is never called from inside MicroRaft, except to be asked. */
    public interface Owner {
        /** The commit index, the leader or the term may have changed. */
        void onProgress();

        /** The state machine's index, or 0 if there is none. */
        long appliedIndex();
    }

    public Consensus(Surroundings surroundings, GroupLog log, Owner owner) {
        this.surroundings = surroundings;
        this.log = log;
        this.owner = owner;
        this.bridge = new LogBridge(log, failures);
        Wiring wiring = new Wiring();
        this.node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(log.groupId())
                .setRestoredState(Model.restored(log, surroundings.selfId()))
                .setConfig(config(surroundings.maxPending(), log))
                .setExecutor(wiring)
                .setTransport(wiring)
                .setStore(bridge)
                .setStateMachine(bridge)
                .setModelFactory(Model.FACTORY)
                .setRandom(new Random(0))
                .setClock(surroundings.ticker().microRaftClock())
                .build();
    }

    /** A full log would wedge the group, so MicroRaft has room for far more than a leader ever keeps pending. */
    private static RaftConfig config(int maxPending, GroupLog log) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(ELECTION_TICKS * Ticker.MICRORAFT_MILLIS / 1000)
                .setCommitCountToTakeSnapshot(MICRORAFT_SNAPSHOT_ENTRIES)
                .setMaxPendingLogEntryCount(2 * maxPending + (int) (log.lastIndex() - log.commitIndex()))
                .setAppendEntriesRequestBatchSize(1)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }

    /** Starts, and stands for election at once or else only after a leader's usual time of silence. */
    public void start(boolean eager) {
        quietUntilTick = surroundings.ticker().now() + (eager ? 0 : ELECTION_TICKS);
        run(() -> {
            var _ = node.start();
            if (isVoter() && log.effectiveMembers().getVotersCount() == 1) {
                node.toSingletonLeader();
            }
        });
    }

    public void stop() {
        stopped = true;
        endLeadership();
    }

    /** The present term as the leader, if this replica leads. */
    public @Nullable Leadership leadership() {
        return leadership;
    }

    /** The leader's id, or 0. */
    public long leaderId() {
        RaftEndpoint leader = node.getLeaderEndpoint();
        return leader == null ? 0 : Model.id(leader);
    }

    public void receive(NodeRef sender, GroupMessage message) {
        run(() -> {
            switch (message.getContentCase()) {
                case APPEND -> bridge.receiving(message.getAppend(), () -> handle(sender, message));
                case APPEND_REPLY -> receiveAppendReply(sender, message);
                case BALLOT_REPLY -> receiveBallotReply(sender, message);
                case TAKE_OVER -> {
                    if (isVoter()) {
                        handle(sender, message);
                    }
                }
                default -> handle(sender, message);
            }
        });
    }

    public void stepDown() {
        run(() -> node.toFollower(log.term()));
    }

    /** Appends a command as the leader, after the log's last index. */
    public void propose(ByteString command) {
        run(() -> bridge.proposing(
                command,
                () -> checkState(
                        !node.replicate(Model.COMMAND).isCompletedExceptionally(), "MicroRaft refused an entry")));
    }

    /** Appends a change of one member as the leader, once an entry of its term and all earlier changes are committed. */
    public void changeMembers(GroupMembers members) {
        checkState(members.getVotersCount() <= Members.MAX_VOTERS + 1, "too many voters: %s", members);
        run(() -> checkState(
                !node.replicate(new Model.MembersChange(members)).isCompletedExceptionally(),
                "MicroRaft refused new members"));
    }

    /**
     * Confirms with a majority that this replica still leads, once an entry of its term is committed. Then, outside
     * MicroRaft, tells the callback an index that covers all earlier commits, or 0 if it does not lead.
     */
    public void confirmLeadership(LongConsumer callback) {
        run(() -> {
            var _ = node.query(Model.COMMAND, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                    .handle((result, failure) -> failure == null ? result.getCommitIndex() : refused(failure))
                    .thenAccept(index -> surroundings.outbox().atEndOfTurn(() -> callback.accept(index)));
        });
    }

    private long refused(Throwable failure) {
        if (!(failure instanceof NotLeaderException
                || failure instanceof CannotReplicateException
                || failure instanceof IndeterminateStateException)) {
            failures.add(failure);
        }
        return 0;
    }

    private void receiveAppendReply(NodeRef sender, GroupMessage message) {
        if (message.getTerm() > log.term()) {
            node.toFollower(message.getTerm());
        } else if (leadership != null && message.getTerm() == log.term()) {
            leadership.receive(sender.getId(), message.getAppendReply(), () -> handle(sender, message));
        }
    }

    private void receiveBallotReply(NodeRef sender, GroupMessage message) {
        GroupMessage.BallotReply reply = message.getBallotReply();
        if (!reply.getGranted() && reply.getVoterTerm() > log.term()) {
            node.toFollower(reply.getVoterTerm());
        } else if (reply.getGranted() && isVoter()) {
            handle(sender, message);
        }
    }

    private void handle(NodeRef sender, GroupMessage message) {
        node.handle(Model.incoming(sender.getId(), message));
    }

    /** The one way into MicroRaft. Whatever that changed is then passed on. */
    private void run(Runnable work) {
        if (stopped) {
            return;
        }
        failures.guard(work);
        failures.guard(() -> checkState(node.getStatus() != RaftNodeStatus.TERMINATED, "MicroRaft gave up"));
        Throwable failure = failures.first();
        if (failure != null) {
            throw surroundings.environment().halt("the consensus of group " + log.groupId() + " failed", failure);
        }
        log.commit(node.state().commitIndex());
        if (leadership != null && !leadership.holds()) {
            endLeadership();
        }
        if (node.state().leaderState() != null) {
            var _ = currentLeadership();
            countOwnLog();
        }
        owner.onProgress();
    }

    /** Does the work of MicroRaft's flush task, which would count entries that are not synced yet. */
    private void countOwnLog() {
        if (awaitingSync || log.syncedIndex() == log.lastIndex()) {
            return;
        }
        awaitingSync = true;
        log.whenSynced(() -> run(() -> {
            awaitingSync = false;
            LeaderState leader = node.state().leaderState();
            if (leader != null) {
                leader.flushedLogIndex(Math.max(leader.flushedLogIndex(), log.syncedIndex()));
                node.tryAdvanceCommitIndex();
            }
        }));
    }

    private Leadership currentLeadership() {
        if (leadership == null || !leadership.holds()) {
            endLeadership();
            leadership = new Leadership(surroundings, log, node);
        }
        return leadership;
    }

    private void endLeadership() {
        if (leadership != null) {
            leadership.end();
            leadership = null;
        }
    }

    private boolean isVoter() {
        return Members.isVoter(log.effectiveMembers(), surroundings.selfId());
    }

    private @Nullable NodeRef find(long nodeId) {
        for (NodeRef member : Members.all(log.effectiveMembers())) {
            if (member.getId() == nodeId) {
                return member;
            }
        }
        return surroundings.outbox().find(nodeId);
    }

    /** Tries again with a pre-vote. MicroRaft's candidates would raise their term each time, and almost in step. */
    private void scheduleElectionRetry() {
        long timer = ++electionTimers;
        surroundings
                .ticker()
                .schedule(
                        surroundings.environment().random().nextInt(3, 9),
                        () -> run(() -> {
                            if (timer == electionTimers && node.getLeaderEndpoint() == null) {
                                node.toFollower(log.term());
                                if (isVoter()) {
                                    failures.guard(new PreVoteTask(node, log.term()));
                                }
                            }
                        }));
    }

    private final class Wiring implements RaftNodeExecutor, Transport {
        @Override
        public void execute(Runnable task) {
            failures.guard(task);
        }

        @Override
        public void submit(Runnable task) {
            checkState(task instanceof FlushTask, "unexpected task: %s", task);
        }

        @Override
        public void schedule(Runnable task, long delay, TimeUnit unit) {
            if (task instanceof PreVoteTimeoutTask || task instanceof LeaderElectionTimeoutTask) {
                failures.guard(Consensus.this::scheduleElectionRetry);
            } else if (!(task instanceof RaftStateSummaryPublishTask)) {
                surroundings.ticker().schedule(unit.toMillis(delay) / Ticker.MICRORAFT_MILLIS, () -> run(task));
            }
        }

        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            failures.guard(() -> translate(target, message));
        }

        private void translate(RaftEndpoint target, RaftMessage message) {
            switch (message) {
                case AppendEntriesRequest append ->
                    currentLeadership()
                            .request(
                                    Model.id(target),
                                    append.getQuerySequenceNumber(),
                                    append.getFlowControlSequenceNumber());
                case InstallSnapshotRequest offer ->
                    currentLeadership()
                            .request(
                                    Model.id(target),
                                    offer.getQuerySequenceNumber(),
                                    offer.getFlowControlSequenceNumber());
                case PreVoteRequest _ when surroundings.ticker().now() < quietUntilTick -> {}
                case PreVoteRequest _, VoteRequest _ when !isVoter() -> {}
                default ->
                    sendWhenSynced(
                            find(Model.id(target)),
                            Model.outgoing(
                                    message,
                                    log,
                                    owner.appliedIndex(),
                                    surroundings.sharedLog().isDiskFull()));
            }
        }

        private void sendWhenSynced(@Nullable NodeRef target, GroupMessage message) {
            if (target != null) {
                log.whenSynced(() -> surroundings.outbox().send(target, message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }
}
