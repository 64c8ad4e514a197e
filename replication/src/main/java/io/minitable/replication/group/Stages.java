package io.minitable.replication.group;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.Closing;
import io.minitable.replication.consensus.Leader;
import io.minitable.replication.consensus.Message;
import io.minitable.replication.consensus.Quorum;
import io.minitable.replication.consensus.Raft;
import io.minitable.replication.consensus.Session;
import io.minitable.replication.exchange.GroupOutput;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.SharedLog;
import io.minitable.rpc.NotLeaderException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a replica from one {@link Stage} to the next, and gives each request to the stage that it has. */
final class Stages<R> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Stages.class);

    private final Host<R> host;
    private final Surroundings surroundings;
    private final GroupLog log;
    private final Applier<R> applier;
    private final Runnable onProgress;
    private final Runnable onSynced = this::onSynced;
    private Stage<R> stage = new Stage.Recovering<>();
    private boolean awaitingSync;

    /** The last pre-vote that came too early. Answering it saves a new group an election timeout. */
    private @Nullable Runnable deferredPreVote;

    /** {@code onProgress} runs whenever the commit index, the leader or the term may have changed. */
    Stages(Host<R> host, GroupLog log, Applier<R> applier, Runnable onProgress) {
        this.host = host;
        this.surroundings = host.surroundings;
        this.log = log;
        this.applier = applier;
        this.onProgress = onProgress;
    }

    Stage<R> current() {
        return stage;
    }

    /** Starts Raft on the log as it is now. An eager replica stands for election at once. */
    void join(boolean eager) {
        Raft raft = new Raft(surroundings.contacts(), log, eager);
        become(new Stage.Following<>(raft, new GroupOutput(surroundings, log, raft, applier::appliedIndex)));
        Runnable preVote = deferredPreVote;
        deferredPreVote = null;
        if (preVote != null) {
            preVote.run();
        }
        onProgress.run();
    }

    /** Ends the Raft and the duties that the next stage does not carry on. */
    void become(Stage<R> next) {
        Stage<R> ended = stage;
        checkState(!(ended instanceof Stage.Stopped) || next instanceof Stage.Stopped, "a stopped replica stays so");
        stage = next;
        if (ended instanceof Stage.Joined<R> before
                && !(next instanceof Stage.Joined<R> after && after.raft().equals(before.raft()))) {
            before.raft().resign();
            before.output().stop();
        }
        if (ended instanceof Stage.Leading<R> leading) {
            leading.duties().end();
        }
    }

    /** Runs a task that changes the log's entries, which it may not under a running Raft. */
    void withoutRaft(Runnable task) {
        boolean joined = stage instanceof Stage.Joined;
        if (joined) {
            become(new Stage.Recovering<>());
        }
        task.run();
        if (joined) {
            join(false);
        }
    }

    /** Changes between following and leading as Raft loses and wins terms. */
    void followRole() {
        if (stage instanceof Stage.Leading<R>(Raft raft, GroupOutput output, LeaderDuties<R> duties)
                && !Objects.equals(raft.leader(), duties.leader())) {
            become(new Stage.Following<>(raft, output));
        }
        if (stage instanceof Stage.Following<R>(Raft raft, GroupOutput output)) {
            Leader leader = raft.leader();
            if (leader != null) {
                become(new Stage.Leading<>(
                        raft, output, new LeaderDuties<>(host, log, applier, leader, this::sendSoon)));
            }
        }
    }

    /** Has Raft say what it has to send at the end of this turn, and again once the log is synced. */
    void sendSoon() {
        if (stage instanceof Stage.Joined<R> joined) {
            joined.output().sendSoon();
            if (!awaitingSync && !log.isSynced()) {
                awaitingSync = true;
                log.whenSynced(onSynced);
            }
        }
    }

    private void onSynced() {
        awaitingSync = false;
        if (stage instanceof Stage.Joined<R> joined) {
            joined.raft().onSynced();
        }
        onProgress.run();
    }

    void tick() {
        if (stage instanceof Stage.Joined<R> joined) {
            joined.raft().tick();
        }
        followRole();
        if (stage instanceof Stage.Leading<R> leading) {
            leading.duties().tick();
        }
    }

    boolean isQuiet() {
        return stage instanceof Stage.Joined<R> joined
                && joined.raft().isQuiet()
                && !(stage instanceof Stage.Leading<R> leading
                        && leading.duties().isBusy());
    }

    Optional<LeaderDuties<R>> duties() {
        return stage instanceof Stage.Leading<R> leader ? Optional.of(leader.duties()) : Optional.empty();
    }

    /** Whether the replica leads, and has applied all that earlier leaders committed. */
    boolean isLeader() {
        return stage instanceof Stage.Leading<R> leader
                && applier.appliedIndex() >= leader.duties().leader().firstIndex();
    }

    /** The leader's id, or 0. */
    long leaderId() {
        return stage instanceof Stage.Joined<R> joined ? joined.raft().leaderId() : 0;
    }

    Optional<NodeRef> leader() {
        long leaderId = leaderId();
        return Optional.ofNullable(
                leaderId == surroundings.selfId()
                        ? surroundings.environment().self()
                        : surroundings.outbox().find(leaderId));
    }

    /** The index up to which no follower needs commands from this replica's heap. */
    long sharedIndex() {
        return stage instanceof Stage.Leading<R> leader
                ? leader.duties().leader().sharedIndex()
                : Long.MAX_VALUE;
    }

    CompletableFuture<R> propose(ByteString command) {
        return stage instanceof Stage.Leading<R> leader && leader.duties().takesProposals()
                ? leader.duties().propose(command)
                : CompletableFuture.failedFuture(notLeader());
    }

    CompletableFuture<Void> readBarrier() {
        return stage instanceof Stage.Leading<R> leader && applier.hasState()
                ? leader.duties().readBarrier()
                : CompletableFuture.failedFuture(notLeader());
    }

    void receive(Session from, Message message) {
        if (!(stage instanceof Stage.Joined<R> joined)) {
            if (message instanceof Message.Ballot ballot && ballot.preVote()) {
                deferredPreVote = () -> receive(from, message);
            }
        } else if (message instanceof Message.Append append && !admits(append)) {
            host.count(Event.APPEND_DROPPED);
        } else {
            boolean hadDiverged = joined.raft().hasDiverged();
            joined.raft().receive(from, message);
            if (joined.raft().hasDiverged() && !hadDiverged) {
                LOGGER.error(
                        "{} leads group {} without entries that were committed here, so this replica does not follow it",
                        from.node().getName(),
                        log.groupId());
            }
            onProgress.run();
        }
    }

    private boolean admits(Message.Append append) {
        long bytes = 0;
        for (GroupEntry entry : append.entries()) {
            bytes += entry.getCommand().size();
        }
        return append.entries().isEmpty() || GroupRoom.admits(surroundings, log, append.commitIndex(), bytes);
    }

    Optional<Closing> closing() {
        return duties().filter(_ -> isLeader())
                .map(duties -> new QuorumClosing(duties.leader().quorum(), surroundings.sharedLog()));
    }

    private record QuorumClosing(Quorum quorum, SharedLog log) implements Closing {
        @Override
        public long time() {
            return quorum.closedTime(log.syncedFloor());
        }

        @Override
        public boolean isOver() {
            return quorum.isOver();
        }
    }

    private NotLeaderException notLeader() {
        NodeRef next = stage instanceof Stage.Leading<R> leader
                ? leader.duties().leader().successor()
                : leader().orElse(null);
        return new NotLeaderException(
                next == null ? null : surroundings.outbox().current(next).getAddress());
    }
}
