package io.minitable.client;

import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.AllTold;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Decide;
import io.minitable.protocol.Hold;
import io.minitable.rpc.Backoff;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.CommitHome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets one commit's outcome from its home, and passes it on to the parts while the caller goes on. The first decision in the home's log
 * stands, so when a request is left in doubt, asking to abort settles it either way. On the loop only.
 */
final class Decision {
    private static final Duration SETTLING_TIME = Duration.ofMinutes(10);

    private static final Duration SETTLING_PAUSE = Duration.ofSeconds(1);

    /** Completes once the outcome stands, and fails if the home stays silent. */
    final CompletableFuture<Void> settled = new CompletableFuture<>();

    /** Completes once nothing more will be sent. */
    final CompletableFuture<Void> finished = new CompletableFuture<>();

    private final Coordinator coordinator;
    private final StagedParts parts;
    private final Hold hold;
    private final Home home;

    /** Who decides. */
    sealed interface Home {}

    /** The tablet that has this write's key. */
    record AtKey(TableWrite write) implements Home {
        CompletableFuture<CommitState> take(CommitStep step, Duration timeout) {
            return write.table().session().steps().at(write.write().key(), step, timeout);
        }
    }

    record Outside(CommitHome home) implements Home {}

    Decision(Coordinator coordinator, StagedParts parts, Hold hold, Home home) {
        this.coordinator = coordinator;
        this.parts = parts;
        this.hold = hold;
        this.home = home;
    }

    /** Asks to commit at the timestamp, or with 0 to abort. Gives the home's answer, which is a commit or an abort, or fails with 40003. */
    CompletableFuture<CommitState> ask(long timestamp) {
        return send(timestamp)
                .exceptionallyCompose(failure -> {
                    MinitableException cause = MinitableException.from(failure);
                    if (home instanceof Outside && !cause.is(SqlState.OUTCOME_UNKNOWN)) {
                        var _ = publish(stateOf(StagedParts.ABORTED));
                        throw cause;
                    }
                    return giveUp(cause);
                })
                .thenApply(this::take);
    }

    /** Fails with 40003, and goes on asking the silent home to abort. */
    CompletableFuture<CommitState> giveUp(MinitableException silence) {
        settle(new Backoff(coordinator.loop(), SETTLING_TIME));
        return CompletableFuture.failedFuture(unknown(silence.getMessage()));
    }

    /** Takes the home's answer, as {@link #ask} does. */
    CommitState take(CommitState answer) {
        var _ = publish(answer);
        return switch (answer.getOutcome().getKind()) {
            case COMMITTED, ABORTED -> answer;
            case FORGOTTEN, UNDECIDED, UNRECOGNIZED -> throw unknown("its outcome is no longer kept");
        };
    }

    private static MinitableException unknown(String cause) {
        return SqlState.OUTCOME_UNKNOWN.error(
                "the commit may or may not have taken effect: " + cause,
                "Either all of it has, or none. Read one of its rows to find out.");
    }

    private CompletableFuture<CommitState> send(long timestamp) {
        Decide decide = Decide.newBuilder()
                .setCommitTimestamp(timestamp)
                .setDeadline(hold.getDeadline())
                .addAllParts(parts.describe())
                .build();
        return switch (home) {
            case AtKey tablet -> tablet.take(parts.newStep().setDecide(decide).build(), coordinator.timeout());
            case Outside(CommitHome outside) ->
                Futures.done()
                        .thenCompose(_ -> outside.decide(parts.id, decide))
                        .whenCompleteAsync((_, _) -> {}, coordinator.loop())
                        .thenApply(Decision::stateOf);
        };
    }

    private static CommitState stateOf(CommitOutcome outcome) {
        return CommitState.newBuilder().setOutcome(outcome).build();
    }

    private void settle(Backoff backoff) {
        send(0).whenComplete((answer, failure) -> {
            if (failure == null) {
                var _ = publish(answer);
            } else if (MinitableException.from(failure).is(SqlState.UNDEFINED_TABLE)) {
                end(null);
            } else if (!backoff.retry(() -> settle(backoff), SETTLING_PAUSE)) {
                end(failure);
            }
        });
    }

    private void end(@Nullable Throwable failure) {
        Futures.settle(settled, null, failure);
        Futures.complete(finished);
    }

    /** The home tells the parts that this does not reach. */
    private CompletableFuture<Void> publish(CommitState answer) {
        CommitOutcome outcome = answer.getOutcome();
        CompletableFuture<Void> told = parts.tell(outcome, (tableId, keys) -> isAtHome(tableId, keys, answer));
        Futures.complete(settled);
        return told.thenCompose(_ -> outcome.getKind() == CommitOutcome.Kind.COMMITTED ? reportAllTold() : told)
                .whenComplete((_, _) -> Futures.complete(finished));
    }

    private boolean isAtHome(long tableId, KeyRange keys, CommitState answer) {
        return home instanceof AtKey(TableWrite write)
                && write.table().id() == tableId
                && Messages.range(answer.getKeys()).encloses(keys);
    }

    /** A whole commit has no parts, so its home waits for no word of them. */
    private CompletableFuture<Void> reportAllTold() {
        CommitStep step =
                parts.newStep().setAllTold(AllTold.getDefaultInstance()).build();
        return home instanceof AtKey tablet && parts.hasLocks()
                ? tablet.take(step, coordinator.timeout()).thenRun(() -> {})
                : Futures.done();
    }
}
