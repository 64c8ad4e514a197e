package io.minitable.client;

import io.minitable.core.Gate;
import io.minitable.core.MinitableException;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.Hold;
import io.minitable.protocol.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The quick try at a commit whose writes are all at hand: each tablet stages and holds its part in one request, and if there is only one
 * tablet, that request commits. Held parts cannot wait, so at a miss, a lock or any other trouble the try is aborted. The writes then go
 * in steps under another id, which no late copy of this try's requests can touch. On the loop only.
 */
record OneRoundCommit(Coordinator coordinator, CommitHistory history, StagedParts parts, List<TableWrite> writes) {
    private static CompletableFuture<OptionalLong> noCommit() {
        return CompletableFuture.completedFuture(OptionalLong.empty());
    }

    /** Gives the commit's timestamp, or none if nothing was written and the writes should go in steps. */
    CompletableFuture<OptionalLong> start() {
        return parts.whileOpen(BatchShape.of(writes, coordinator))
                .thenCompose(shape -> shape.fitsOneRound() && fitsLocks(shape) ? sendInTurn(shape) : noCommit());
    }

    /** An attempt that has locked its keys already can only be whole, in the place of those locks. */
    private boolean fitsLocks(BatchShape shape) {
        return !parts.hasLocks()
                || (shape.parts() == 1
                        && parts.locksOfWhole(shape.home()).isPresent()
                        && Gate.TRANSACTION_LOCKS.isOpenAt(coordinator.writer().clusterVersion()));
    }

    /** A whole commit holds nothing. So no hold would show it that its deadline is long past, and it would end in doubt. */
    private CompletableFuture<OptionalLong> sendInTurn(BatchShape shape) {
        if (shape.parts() == 1) {
            return coordinator.mayLeapPastDeadline() ? noCommit() : send(shape);
        }
        return parts.awaitRoomToHold(shape.parts()).thenCompose(_ -> send(shape));
    }

    private CompletableFuture<OptionalLong> send(BatchShape shape) {
        parts.noteGiven(writes.size());
        Hold hold =
                coordinator.hold(shape.home(), coordinator.lead().micros(shape.parts(), writes.size(), 0, history, 0));
        var decision = new Decision(coordinator, history, parts, hold, new Decision.AtKey(shape.home()));
        Stage.Builder stage =
                history.newStage(parts.id, coordinator.writer()).setHold(hold).setWhole(shape.parts() == 1);
        parts.locksOfWhole(shape.home()).ifPresent(stage::setLocks);
        return stage.getWhole() ? sendWhole(stage.build(), decision) : sendParts(stage.build(), decision);
    }

    private CompletableFuture<OptionalLong> sendParts(Stage stage, Decision decision) {
        var holds = new Holds(coordinator.loop());
        return parts.whileOpen(new StageDelivery(coordinator, parts, stage, writes, holds::add)
                        .start()
                        .thenRun(() -> holds.requireAll(parts.tally())))
                .handle((_, trouble) -> trouble == null ? decision.commit(holds) : abandonAfter(trouble))
                .thenCompose(result -> result);
    }

    /** The one request is the decision too, so once it may have arrived, only the home knows the outcome. */
    private CompletableFuture<OptionalLong> sendWhole(Stage stage, Decision decision) {
        List<CommitState> answers = new ArrayList<>(1);
        var delivery = new StageDelivery(coordinator, parts, stage, writes, (_, state) -> answers.add(state));
        return delivery.start()
                .handle((_, trouble) -> {
                    if (trouble != null && !delivery.isInDoubt()) {
                        if (stage.hasLocks()) {
                            parts.giveUp(RestartCommitException.lostRows());
                        }
                        return abandonAfter(trouble);
                    }
                    return answers.isEmpty() || answers.getLast().getOutcome().getKind() == CommitOutcome.Kind.UNDECIDED
                            ? decision.findOut()
                            : decision.accept(answers.getLast());
                })
                .thenCompose(result -> result);
    }

    /** A tablet that has been silent or busy for the whole timeout is not waited for a second time. */
    private static CompletableFuture<OptionalLong> abandonAfter(Throwable trouble) {
        return Attempts.isPassing(MinitableException.from(trouble))
                ? CompletableFuture.failedFuture(trouble)
                : noCommit();
    }
}
