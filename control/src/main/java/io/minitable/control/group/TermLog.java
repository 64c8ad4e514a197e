package io.minitable.control.group;

import com.google.protobuf.ByteString;
import io.minitable.control.leader.ControlLog;
import io.minitable.control.state.ControlState;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.consensus.Members;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NotLeaderException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The group's log as one leadership may use it. Nothing that was decided in one term is proposed in another. */
final class TermLog implements ControlLog {
    private final Environment environment;
    private final ReplicatedGroup<ControlResult> group;
    private final long term;
    private boolean closed;

    TermLog(Environment environment, ReplicatedGroup<ControlResult> group) {
        this.environment = environment;
        this.group = group;
        this.term = group.term();
    }

    boolean isCurrent() {
        return !closed && group.isLeader() && group.term() == term;
    }

    void close() {
        closed = true;
    }

    @Override
    public CompletableFuture<ControlResult> propose(ControlCommand.Builder command) {
        ByteString bytes = command.setFormatVersion(ControlState.FORMAT_VERSION)
                .setEntropy(environment.entropy())
                .build()
                .toByteString();
        if (bytes.size() > ReplicatedGroup.MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(
                    SqlState.LIMIT_EXCEEDED.error("the change is too large for the controllers' log"));
        }
        return whileLeading(() -> group.propose(bytes)).thenApply(result -> {
            if (result.hasFailure()) {
                throw Messages.error(result.getFailure());
            }
            return result;
        });
    }

    @Override
    public CompletableFuture<Void> barrier() {
        return whileLeading(group::readBarrier);
    }

    @Override
    public List<NodeRef> members() {
        return Members.all(group.members());
    }

    /** Every call to the controllers may be repeated, so any doubt about the outcome sends the caller to try again. */
    private <T> CompletableFuture<T> whileLeading(Supplier<CompletableFuture<T>> call) {
        if (!isCurrent()) {
            return CompletableFuture.failedFuture(redirect());
        }
        return call.get().exceptionallyCompose(_ -> CompletableFuture.failedFuture(redirect()));
    }

    private NotLeaderException redirect() {
        return new NotLeaderException(group.leader().map(NodeRef::getAddress).orElse(null));
    }
}
