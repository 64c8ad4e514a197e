package io.minitable.replication.group;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Consensus;
import io.minitable.replication.consensus.Leadership;
import io.minitable.replication.consensus.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.rpc.NotLeaderException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a replica from one {@link Role} to the next, and gives each request to the role that it has. */
final class Roles<R> {
    private final Host<R> host;
    private final Surroundings surroundings;
    private final GroupLog log;
    private final Applier<R> applier;
    private final Consensus.Owner owner;
    private Role<R> role = new Role.Recovering<>();

    /** The last pre-vote that came too early. Answering it saves a new group an election timeout. */
    private @Nullable Runnable deferredPreVote;

    Roles(Host<R> host, GroupLog log, Applier<R> applier, Consensus.Owner owner) {
        this.host = host;
        this.surroundings = host.surroundings;
        this.log = log;
        this.applier = applier;
        this.owner = owner;
    }

    Role<R> current() {
        return role;
    }

    /** Starts the consensus on the log as it is now. An eager one stands for election at once. */
    void join(boolean eager) {
        Consensus consensus = new Consensus(surroundings, log, owner);
        become(new Role.Follower<>(consensus));
        consensus.start(eager);
        Runnable preVote = deferredPreVote;
        deferredPreVote = null;
        if (preVote != null) {
            preVote.run();
        }
    }

    /** Ends the consensus and the duties that the next role does not carry on. */
    void become(Role<R> next) {
        Role<R> ended = role;
        checkState(!(ended instanceof Role.Stopped) || next instanceof Role.Stopped, "a stopped replica stays so");
        role = next;
        if (ended instanceof Role.Joined<R> before
                && !(next instanceof Role.Joined<R> after && after.consensus().equals(before.consensus()))) {
            before.consensus().stop();
        }
        if (ended instanceof Role.Leader<R> leader) {
            leader.duties().end();
        }
    }

    /** Runs a task that changes the log's entries, which it may not under a running consensus. */
    void withoutConsensus(Runnable task) {
        if (role instanceof Role.Joined<R> joined) {
            joined.consensus().stop();
            followLeadership();
            task.run();
            join(false);
        } else {
            task.run();
        }
    }

    /** Changes between follower and leader as the consensus loses and wins terms. */
    void followLeadership() {
        if (role instanceof Role.Leader<R>(Consensus consensus, LeaderDuties<R> duties)
                && !Objects.equals(consensus.leadership(), duties.leadership())) {
            become(new Role.Follower<>(consensus));
        }
        if (role instanceof Role.Follower<R>(Consensus consensus)) {
            Leadership leadership = consensus.leadership();
            if (leadership != null) {
                become(new Role.Leader<>(consensus, new LeaderDuties<>(host, log, applier, consensus, leadership)));
            }
        }
    }

    Optional<LeaderDuties<R>> duties() {
        return role instanceof Role.Leader<R> leader ? Optional.of(leader.duties()) : Optional.empty();
    }

    /** Whether the replica leads, and has applied all that earlier leaders committed. */
    boolean isLeader() {
        return role instanceof Role.Leader<R> leader
                && applier.appliedIndex() >= leader.duties().leadership().firstIndex();
    }

    /** The leader's id, or 0. */
    long leaderId() {
        return role instanceof Role.Joined<R> joined ? joined.consensus().leaderId() : 0;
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
        return role instanceof Role.Leader<R> leader
                ? leader.duties().leadership().sharedIndex()
                : Long.MAX_VALUE;
    }

    CompletableFuture<R> propose(ByteString command) {
        return role instanceof Role.Leader<R> leader && leader.duties().takesProposals()
                ? leader.duties().propose(command)
                : CompletableFuture.failedFuture(notLeader());
    }

    CompletableFuture<Void> readBarrier() {
        return role instanceof Role.Leader<R> leader && applier.hasState()
                ? leader.duties().readBarrier()
                : CompletableFuture.failedFuture(notLeader());
    }

    /** Takes any message but an inquiry or a report. */
    void receive(NodeRef sender, GroupMessage message) {
        if (!(role instanceof Role.Joined<R> joined)) {
            if (message.getBallot().getPreVote()) {
                deferredPreVote = () -> receive(sender, message);
            }
        } else if (message.getAppend().getEntriesCount() > 0
                && surroundings.sharedLog().isBacklogged()) {
            host.count(Event.APPEND_DROPPED);
        } else {
            joined.consensus().receive(sender, message);
        }
    }

    private NotLeaderException notLeader() {
        NodeRef next = role instanceof Role.Leader<R> leader
                ? leader.duties().leadership().successor()
                : leader().orElse(null);
        return new NotLeaderException(
                next == null ? null : surroundings.outbox().current(next).getAddress());
    }
}
