package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitKeys;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitResponse;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the steps of commits to one table's tablets, through splits, merges, moves and new leaders. Every step may be repeated, so it
 * is sent until a leader answers. On the loop only.
 */
record CommitSteps(Servers servers, Routes routes) {
    /** Takes the step at the tablet that has the key. */
    CompletableFuture<CommitState> at(Key key, CommitStep step, Duration timeout) {
        CompletableFuture<CommitResponse> answer = new CompletableFuture<>();
        new TabletCall<>(
                        key,
                        TabletMethods.COMMIT,
                        tablet -> CommitRequest.newBuilder()
                                .setTableId(routes.tableId())
                                .setTabletId(tablet.getTabletId())
                                .setKey(key.toByteString())
                                .setStep(step)
                                .build(),
                        response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                        Attempts.PATIENCE)
                .attempt(routes, new Attempts<>(servers, routes, timeout), answer);
        return answer.thenApply(CommitResponse::getState);
    }

    /** Takes the step at each tablet that has some of the keys. The answers cover them all, and may overlap. */
    CompletableFuture<List<CommitState>> over(KeyRange keys, CommitStep step, Duration timeout) {
        List<CommitState> states = new ArrayList<>(1);
        return CompletableFuture.allOf(routes.pieces(keys).stream()
                        .map(piece -> walk(piece, step, timeout, states))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> states);
    }

    private CompletableFuture<Void> walk(KeyRange keys, CommitStep step, Duration timeout, List<CommitState> states) {
        return at(keys.start(), step, timeout).thenCompose(state -> {
            KeyRange answered = Messages.range(state.getKeys());
            if (!answered.contains(keys.start())) {
                throw new IllegalStateException("a tablet with " + answered + " took a step for " + keys);
            }
            states.add(state);
            return keys.after(answered)
                    .map(rest -> walk(rest, step, timeout, states))
                    .orElseGet(Futures::done);
        });
    }

    /** Completes once the parts among the keys have logged the outcome. */
    CompletableFuture<Void> tell(KeyRange keys, CommitId commit, CommitOutcome outcome, Duration timeout) {
        CommitStep step =
                CommitStep.newBuilder().setCommit(commit).setTell(outcome).build();
        return over(keys, step, timeout).thenRun(() -> {});
    }

    /** The keys, with what it takes to reach them without the controllers. */
    CommitKeys describe(KeyRange keys) {
        return CommitKeys.newBuilder()
                .setTableId(routes.tableId())
                .setKeys(Messages.of(keys))
                .addAllRoutes(routes.believedFor(keys))
                .build();
    }
}
