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
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets one commit's outcome from its home, and passes it on to the parts while the caller goes on. The first decision in the home's log
 * stands, so when a request is left in doubt, asking to abort settles it either way. On the loop only.
 */
final class Decision {
    private static final Duration SETTLING_TIME = Duration.ofMinutes(10);
    private static final Duration SETTLING_PAUSE = Duration.ofSeconds(1);

    /** It is short, since the commit may have waited for the same tablet for its whole timeout. */
    private static final Duration FINDING_OUT_TIME = Duration.ofSeconds(2);

    /** Completes once the outcome stands, and fails if the home stays silent. */
    final CompletableFuture<Void> settled = new CompletableFuture<>();

    /** Completes once nothing more will be sent. */
    final CompletableFuture<Void> finished = new CompletableFuture<>();

    private final Coordinator coordinator;
    private final CommitHistory history;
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

    Decision(Coordinator coordinator, CommitHistory history, StagedParts parts, Hold hold, Home home) {
        this.coordinator = coordinator;
        this.history = history;
        this.parts = parts;
        this.hold = hold;
        this.home = home;
    }

    /**
     * Asks to commit parts that are all held. It gives no timestamp if the commit was aborted first, and otherwise only once that time has
     * come. Until then the client's other writes must not follow it, or they would all wait for it.
     */
    CompletableFuture<OptionalLong> commit(Holds holds) {
        if (holds.latestTime() >= hold.getDeadline()) {
            // The clock has leapt. The home could only say that it has forgotten such commits, which would leave this
            // one in doubt.
            coordinator.writer().saw(holds.latestTime());
            parts.giveUp(RestartCommitException.decidedLate());
        }
        MinitableException givenUp = parts.failure();
        if (givenUp != null) {
            return CompletableFuture.failedFuture(givenUp);
        }
        long asked = parts.hasLocks() ? holds.highest() : hold.getAfterTimestamp() + 1;
        return ask(asked, coordinator.timeout()).thenCompose(answer -> {
            if (home instanceof AtKey) {
                coordinator.lead().observe(holds.elapsedNanos());
                holds.noteTime(answer);
            }
            OptionalLong timestamp = timestampOf(answer);
            if (timestamp.isEmpty()) {
                history.noteMiss(holds);
                return CompletableFuture.completedFuture(timestamp);
            }
            if (timestamp.getAsLong() < asked) {
                throw unknown("its id has been committed before, as after a restore from a memory snapshot");
            }
            return holds.reaching(timestamp.getAsLong()).thenApply(_ -> {
                coordinator.writer().saw(timestamp.getAsLong());
                return timestamp;
            });
        });
    }

    /** Takes the answer to a whole commit. */
    CompletableFuture<OptionalLong> accept(CommitState answer) {
        parts.entrustTo(this);
        publish(answer);
        return CompletableFuture.completedFuture(answer).thenApply(Decision::timestampOf);
    }

    /** Settles a whole commit that got no answer. */
    CompletableFuture<OptionalLong> findOut() {
        return ask(0, FINDING_OUT_TIME).thenApply(Decision::timestampOf);
    }

    /** Asks to commit at the timestamp, or with 0 to abort. If the home is silent it fails with 40003, and goes on asking to abort. */
    private CompletableFuture<CommitState> ask(long timestamp, Duration timeout) {
        parts.entrustTo(this);
        return send(timestamp, timeout).handle((answer, failure) -> {
            if (failure == null) {
                publish(answer);
                return answer;
            }
            MinitableException cause = MinitableException.from(failure);
            if (home instanceof Outside && !cause.is(SqlState.OUTCOME_UNKNOWN)) {
                publish(stateOf(StagedParts.ABORTED));
                throw cause;
            }
            settle(new Backoff(coordinator.loop(), SETTLING_TIME));
            throw unknown(cause.getMessage());
        });
    }

    private static OptionalLong timestampOf(CommitState answer) {
        return switch (answer.getOutcome().getKind()) {
            case COMMITTED -> OptionalLong.of(answer.getOutcome().getCommitTimestamp());
            case ABORTED -> OptionalLong.empty();
            case FORGOTTEN, UNDECIDED, UNRECOGNIZED -> throw unknown("its outcome is no longer kept");
        };
    }

    private static MinitableException unknown(String cause) {
        return SqlState.OUTCOME_UNKNOWN.error(
                "the commit may or may not have taken effect: " + cause,
                "Either all of it has, or none. Read one of its rows to find out.");
    }

    private CompletableFuture<CommitState> send(long timestamp, Duration timeout) {
        Decide decide = Decide.newBuilder()
                .setCommitTimestamp(timestamp)
                .setDeadline(hold.getDeadline())
                .addAllParts(PartLists.bounded(parts.describe()))
                .build();
        return switch (home) {
            case AtKey tablet -> tablet.take(parts.newStep().setDecide(decide).build(), timeout);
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
        send(0, coordinator.timeout()).whenComplete((answer, failure) -> {
            if (failure == null) {
                publish(answer);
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
    private void publish(CommitState answer) {
        CommitOutcome outcome = answer.getOutcome();
        if (home instanceof AtKey) {
            coordinator.writer().saw(answer.getTime());
        }
        parts.tell(outcome, (tableId, keys) -> !outcome.hasDoubt() && isAtHome(tableId, keys, answer))
                .thenCompose(_ -> outcome.getKind() == CommitOutcome.Kind.COMMITTED ? reportAllTold() : Futures.done())
                .whenComplete((_, _) -> Futures.complete(finished));
        Futures.complete(settled);
    }

    private boolean isAtHome(long tableId, KeyRange keys, CommitState answer) {
        return home instanceof AtKey(TableWrite write)
                && write.table().id() == tableId
                && Messages.range(answer.getKeys()).encloses(keys);
    }

    /** A whole commit stages no rows, so its home waits for no word of its parts. */
    private CompletableFuture<Void> reportAllTold() {
        CommitStep step =
                parts.newStep().setAllTold(AllTold.getDefaultInstance()).build();
        return home instanceof AtKey tablet && parts.tally().keys() > 0
                ? tablet.take(step, coordinator.timeout()).thenRun(() -> {})
                : Futures.done();
    }
}
