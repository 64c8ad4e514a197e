package io.minitable.tablet.server;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.PinRef;
import io.minitable.rpc.NotLeaderException;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.LocalTablets;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.api.TickRates;
import io.minitable.tablet.pin.ReadKeys;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shows the forwarder and the query service the replicas that they may use. */
public final class CommittedTablets implements LocalTablets {
    private final Replicas replicas;
    private final Ticker ticker;
    private List<Replica> led = List.of();
    private List<LocalTablet> leading = List.of();

    public CommittedTablets(Replicas replicas, Ticker ticker) {
        this.replicas = replicas;
        this.ticker = ticker;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // The same replicas in a new list may have other ranges.
    public List<LocalTablet> leading() {
        if (led != replicas.leading()) {
            led = replicas.leading();
            leading = led.stream()
                    .filter(replica -> !replica.isSealed())
                    .<LocalTablet>map(replica -> replica)
                    .toList();
        }
        return leading;
    }

    @Override
    public @Nullable LocalTablet find(long tableId, Key key) {
        return holder(tableId, key).filter(replica -> !replica.isSealed()).orElse(null);
    }

    @Override
    public CompletableFuture<TabletView> linearizableView(long tableId, KeyRange keys) {
        return holder(tableId, keys.start())
                .map(replica -> replica.awaitReadable()
                        .thenCompose(_ -> replica.wholeView(new ReadKeys.Range(keys)))
                        .thenApply(view -> {
                            if (!view.range().contains(keys.start())) {
                                view.close();
                                throw new NotLeaderException(null);
                            }
                            return view;
                        }))
                .orElseGet(() -> CompletableFuture.failedFuture(new NotLeaderException(null)));
    }

    @Override
    public TabletView pinnedView(PinRef pin) {
        return replicas.pinnedView(pin);
    }

    @Override
    public void afterTick(Runnable listener) {
        ticker.afterTick(listener);
    }

    @Override
    public long tickMicros() {
        return ticker.tickMicros();
    }

    @Override
    public TickRates tickRates() {
        return ticker.timer().rates();
    }

    @Override
    public void tickEvery(long micros) {
        ticker.timer().tickEvery(micros);
    }

    @Override
    public void afterQuickTick(Runnable listener) {
        ticker.afterQuickTick(listener);
    }

    private Optional<Replica> holder(long tableId, Key key) {
        return replicas.serving(tableId, KeyRange.only(key)).findFirst();
    }
}
