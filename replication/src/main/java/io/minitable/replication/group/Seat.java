package io.minitable.replication.group;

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

/** A replica's part in its group: none until it has joined, then a consensus, and an office for as long as that leads. */
final class Seat<R> {
    private final Host<R> host;
    private final Surroundings surroundings;
    private final GroupLog log;
    private final Applier<R> applier;
    private final Consensus.Owner owner;

    private @Nullable Consensus consensus;
    private @Nullable Office<R> office;

    /** The last trial ballot that came too early. Answering it saves a new group an election timeout. */
    private @Nullable Runnable deferredBallot;

    Seat(Host<R> host, GroupLog log, Applier<R> applier, Consensus.Owner owner) {
        this.host = host;
        this.surroundings = host.surroundings;
        this.log = log;
        this.applier = applier;
        this.owner = owner;
    }

    /** Starts the consensus on the log as it is now. An eager one stands for election at once. */
    void take(boolean eager) {
        consensus = new Consensus(surroundings, log, owner);
        consensus.start(eager);
        Runnable ballot = deferredBallot;
        deferredBallot = null;
        if (ballot != null) {
            ballot.run();
        }
    }

    /** Stops the consensus, after which others may change the log. */
    void leave() {
        if (consensus != null) {
            consensus.stop();
            consensus = null;
        }
        followLeadership();
    }

    /** The present term of office, if the replica leads. */
    Optional<Office<R>> office() {
        return Optional.ofNullable(office);
    }

    /** Whether the replica leads, and has applied all that earlier leaders committed. */
    boolean isLeader() {
        return office != null && applier.appliedIndex() >= office.leadership().firstIndex();
    }

    /** The leader's id, or 0. */
    long leaderId() {
        return consensus == null ? 0 : consensus.leaderId();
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
        return office == null ? Long.MAX_VALUE : office.leadership().sharedIndex();
    }

    CompletableFuture<R> propose(ByteString command) {
        return office == null || !office.takesProposals()
                ? CompletableFuture.failedFuture(notLeader())
                : office.propose(command);
    }

    CompletableFuture<Void> readBarrier() {
        return office == null || !applier.hasState()
                ? CompletableFuture.failedFuture(notLeader())
                : office.readBarrier();
    }

    /** Takes any message but an inquiry or a report. */
    void receive(NodeRef sender, GroupMessage message) {
        if (consensus == null) {
            if (message.getBallot().getTrial()) {
                deferredBallot = () -> receive(sender, message);
            }
        } else if (message.getAppend().getEntriesCount() > 0
                && surroundings.sharedLog().isBacklogged()) {
            host.count(Event.APPEND_DROPPED);
        } else {
            consensus.receive(sender, message);
        }
    }

    /** Ends and begins offices as the consensus loses and wins terms. */
    void followLeadership() {
        Leadership leadership = consensus == null ? null : consensus.leadership();
        Office<R> ended = office;
        if (Objects.equals(leadership, ended == null ? null : ended.leadership())) {
            return;
        }
        office = null;
        if (ended != null) {
            ended.end();
        }
        if (leadership != null && consensus != null) {
            office = new Office<>(host, log, applier, consensus, leadership);
        }
    }

    private NotLeaderException notLeader() {
        NodeRef next =
                office == null ? leader().orElse(null) : office.leadership().successor();
        return new NotLeaderException(
                next == null ? null : surroundings.outbox().current(next).getAddress());
    }
}
