package io.minitable.tablet.server;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.PinRequest;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.PinStep;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.pin.Pin;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.Overrun;
import io.minitable.tablet.state.TableFences;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Commits the steps of readers' pins, and takes the news of their leases. */
public final class PinService {
    private final Environment environment;
    private final ClusterClock clock;
    private final Replicas replicas;

    public PinService(Environment environment, ClusterClock clock, Replicas replicas) {
        this.environment = environment;
        this.clock = clock;
        this.replicas = replicas;
    }

    public void serve() {
        environment.rpc().serve(TabletMethods.PIN, this::pin);
        environment.rpc().receive(TabletMethods.PIN_LEASE, replicas.pins()::update);
    }

    private CompletableFuture<PinResponse> pin(PinRequest request) {
        long carried = request.getStep().getFixAt();
        Overrun.requirePlausible(carried, clock);
        Duration delay = Overrun.delayFor(carried, clock);
        return delay.isZero()
                ? commit(request)
                : environment.loop().after(delay).thenCompose(_ -> commit(request));
    }

    private CompletableFuture<PinResponse> commit(PinRequest request) {
        Replica replica = replicas.serving(request.getTabletId());
        if (replica == null
                || replica.tableId() != request.getTableId()
                || !replica.leading()
                || !replica.range().contains(Key.from(request.getKey()))) {
            return CompletableFuture.completedFuture(redirect(request));
        }
        requireRoom(request.getStep());
        return replicas.pins()
                .awaitTurn(replica.tablet(), request.getStep())
                .thenCompose(_ -> replica.commit(request.getStep()))
                .thenCompose(_ -> replicas.pins().awaitStep(request.getStep().getPinId(), replica.id()))
                .thenApply(_ -> answer(request, replica))
                .exceptionally(failure -> {
                    MinitableException error = MinitableException.from(failure);
                    if (error instanceof NotLeaderException) {
                        return redirect(request);
                    }
                    throw error;
                });
    }

    private void requireRoom(PinStep step) {
        if (!step.hasFixAt() && replicas.pins().isFullFor(step.getPinId())) {
            throw SqlState.OVERLOADED.error(
                    "tablet server " + environment.self().getName() + " holds too many tablets for exact queries",
                    TabletMethods.NO_ROOM_FOR_PIN);
        }
    }

    private PinResponse answer(PinRequest request, Replica replica) {
        if (replica.isFrozen() && !replica.isSealed()) {
            return redirect(request);
        }
        TableFences.requireOpenToReads(replica.tablet().record());
        Pin pin = replicas.pins().find(request.getStep().getPinId(), replica.id());
        if (pin == null) {
            // Others may have taken the room while its entry was in the log.
            requireRoom(request.getStep());
        }
        return pin == null
                ? PinResponse.getDefaultInstance()
                : PinResponse.newBuilder()
                        .setTablet(replica.route().toBuilder().setKeys(Messages.of(pin.range())))
                        .setAt(pin.at())
                        .setUnchangedSince(pin.unchangedSince())
                        .build();
    }

    private PinResponse redirect(PinRequest request) {
        KeyRange onward = new KeyRange(Key.from(request.getKey()), Key.EMPTY);
        return PinResponse.newBuilder()
                .setRedirect(Redirects.to(replicas, request.getTableId(), request.getTabletId(), onward))
                .build();
    }
}
