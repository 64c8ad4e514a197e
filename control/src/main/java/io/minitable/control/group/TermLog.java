package io.minitable.control.group;

import com.google.protobuf.ByteString;
import io.minitable.control.leader.ControlLog;
import io.minitable.control.state.ControlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.consensus.Members;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NotLeaderException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The group's log as one leadership may use it. Nothing that was decided in one term is proposed in another. */
final class TermLog implements ControlLog {
    /** Commands that the log has not been given yet. Callers repeat those that are turned away. */
    private static final int MAX_WAITING = 16_384;

    private final Environment environment;
    private final ReplicatedGroup<ControlResult> group;
    private final long term;
    private final Draft draft;
    private final Queue<Unsent> unsent = new ArrayDeque<>();
    private boolean awaitsPiece;
    private boolean closed;
    private int waiting;

    /** Rises when the draft is discarded, which voids all that it has decided and the log has not been given yet. */
    private int draftNumber;

    /** Only the last piece of an outcome has a proposer who waits for its result. */
    private record Unsent(
            ByteString entry, int decidedOn, @Nullable CompletableFuture<ControlResult> stored) {}

    TermLog(Environment environment, ReplicatedGroup<ControlResult> group, Draft draft) {
        this.draft = draft;
        this.environment = environment;
        this.group = group;
        this.term = group.term();
    }

    boolean isCurrent() {
        return !closed && group.isLeader() && group.term() == term;
    }

    void close() {
        closed = true;
        draft.discard();
    }

    @Override
    public CompletableFuture<ControlResult> propose(ControlCommand.Builder command) {
        if (!isCurrent() || waiting == MAX_WAITING) {
            return CompletableFuture.failedFuture(redirect());
        }
        CompletableFuture<ControlResult> stored = new CompletableFuture<>();
        int decidedOn = draftNumber;
        waiting++;
        draft.decide(
                command.setFormatVersion(ControlState.FORMAT_VERSION)
                        .setEntropy(environment.entropy())
                        .build(),
                entries -> {
                    entries.subList(0, entries.size() - 1)
                            .forEach(entry -> unsent.add(new Unsent(entry, decidedOn, null)));
                    unsent.add(new Unsent(entries.getLast(), decidedOn, stored));
                    send();
                });
        return stored.thenApply(result -> {
            if (result.hasFailure()) {
                throw Messages.error(result.getFailure());
            }
            return result;
        });
    }

    /** Outcomes do not wait for each other, but the pieces of a large one do, or the log would refuse them as too much. */
    private void send() {
        while (!awaitsPiece && !unsent.isEmpty()) {
            Unsent next = unsent.remove();
            CompletableFuture<ControlResult> stored = next.stored();
            CompletableFuture<ControlResult> appended = append(next.entry(), next.decidedOn());
            if (stored == null) {
                awaitsPiece = true;
                appended.whenCompleteAsync(
                        (_, _) -> {
                            awaitsPiece = false;
                            send();
                        },
                        environment.loop());
            } else {
                waiting--;
                appended.whenComplete((result, failure) -> Futures.settle(stored, result, failure));
            }
        }
    }

    private CompletableFuture<ControlResult> append(ByteString entry, int decidedOn) {
        if (decidedOn != draftNumber) {
            return CompletableFuture.failedFuture(redirect());
        }
        return whileLeading(() -> group.propose(entry)).handle((result, failure) -> {
            if (failure == null && !result.getOutOfTurn()) {
                return result;
            }
            if (!closed && decidedOn == draftNumber) {
                draftNumber++;
                draft.discard();
            }
            throw redirect();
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
