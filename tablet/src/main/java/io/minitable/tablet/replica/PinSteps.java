package io.minitable.tablet.replica;

import io.minitable.protocol.PinStep;
import io.minitable.protocol.TabletCommand;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import java.util.concurrent.CompletableFuture;

/** Puts the steps of pins into a leader's log. Those that arrive while an entry is in flight share the next. */
final class PinSteps {
    private final Loop loop;
    private final Proposer proposer;
    private TabletCommand.Builder waiting = TabletCommand.newBuilder();
    private CompletableFuture<Void> applied = new CompletableFuture<>();
    private boolean isBusy;

    PinSteps(Loop loop, Proposer proposer) {
        this.loop = loop;
        this.proposer = proposer;
    }

    CompletableFuture<Void> commit(PinStep step) {
        waiting.addPinSteps(step);
        if (!isBusy) {
            isBusy = true;
            loop.execute(this::propose);
        }
        return applied;
    }

    private void propose() {
        isBusy = waiting.getPinStepsCount() > 0;
        if (isBusy) {
            TabletCommand.Builder command = waiting;
            CompletableFuture<Void> result = applied;
            waiting = TabletCommand.newBuilder();
            applied = new CompletableFuture<>();
            proposer.command(command).whenComplete((_, failure) -> {
                loop.execute(this::propose);
                if (failure == null) {
                    Futures.complete(result);
                } else {
                    result.completeExceptionally(failure);
                }
            });
        }
    }
}
