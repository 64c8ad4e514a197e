package io.minitable.control.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.control.state.ControlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlSnapshot;
import io.minitable.rpc.Environment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A second copy of the state, on a thread of its own. The leader runs commands on it, so it is ahead of the committed state by the
 * outcomes in flight, and nobody else may read it. A follower keeps it in step, so that taking over needs no copy.
 *
 * <p>All calls are made on the controller's loop.
 */
final class Draft {
    private final Environment environment;
    private final ControlState committed;
    private final Executor thread;
    private final ControlState copy;
    private boolean deciding;

    /** The last piece that the copy has been given, or 0 if it may hold something that was never committed. */
    private long inStepAt;

    private interface Step {
        void run() throws InvalidProtocolBufferException;
    }

    Draft(Environment environment, ControlState committed) {
        this.environment = environment;
        this.committed = committed;
        this.thread = environment.newSideThread("draft");
        this.copy = committed.newDraft();
    }

    /** Gives the entries for the log to the consumer, on the controller's loop and in the order of the calls. */
    void decide(ControlCommand command, Consumer<List<ByteString>> consumer) {
        if (!deciding) {
            catchUp();
            deciding = true;
            inStepAt = 0;
        }
        run(() -> {
            List<ByteString> entries = copy.decide(command).stream()
                    .map(ControlCommand::toByteString)
                    .toList();
            environment.loop().execute(() -> consumer.accept(entries));
        });
    }

    /** Something that was decided may never be committed. The next command runs on a new copy of the committed state. */
    void discard() {
        deciding = false;
    }

    /** Takes each entry after the committed state has. */
    void follow(ControlCommand entry) {
        if (deciding || !entry.hasOutcome()) {
            return;
        }
        if (inStepAt != 0 && inStepAt == entry.getOutcome().getFollowsId()) {
            inStepAt = entry.getOutcome().getId();
            run(() -> copy.apply(entry));
        }
        catchUp();
    }

    /** Whether the two states differ though they have had the same outcomes, as they would if a change went unrecorded. It copies both. */
    CompletableFuture<Boolean> hasDrifted() {
        ControlSnapshot stored = committed.save();
        ControlState scratch = committed.newDraft();
        CompletableFuture<Boolean> drifted = new CompletableFuture<>();
        run(() -> {
            // Restoring joins neighbouring ranges of keys that have one lineage, which mean the same apart.
            scratch.restore(stored);
            ControlSnapshot expected = scratch.save();
            scratch.restore(copy.save());
            drifted.complete(copy.lastPieceId() != 0
                    && copy.lastPieceId() == stored.getLastPieceId()
                    && !scratch.save().equals(expected));
        });
        return drifted;
    }

    private void catchUp() {
        if (inStepAt == 0 || inStepAt != committed.lastPieceId()) {
            inStepAt = committed.lastPieceId();
            Supplier<ControlSnapshot> snapshot = committed.capture();
            run(() -> copy.restore(snapshot.get()));
        }
    }

    private void run(Step step) {
        thread.execute(() -> {
            try {
                step.run();
            } catch (InvalidProtocolBufferException unreadable) {
                throw environment.halt("the controllers cannot read their own state", unreadable);
            }
        });
    }
}
