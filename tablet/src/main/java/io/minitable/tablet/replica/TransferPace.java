package io.minitable.tablet.replica;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.LiveSettings;
import io.minitable.core.SqlState;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Throttle;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Holds all the snapshots that arrive at a node to one rate, and behind its live writes. */
final class TransferPace {
    private static final Duration BACKLOG_PAUSE = Duration.ofMillis(50);

    private final Loop loop;
    private final StoreKeeper keeper;
    private final Throttle throttle;
    private final Counter receivedBytes;

    TransferPace(Environment environment, StoreKeeper keeper) {
        this.loop = environment.loop();
        this.keeper = keeper;
        this.throttle = new Throttle(environment, LiveSettings.TRANSFER_PACE);
        this.receivedBytes = Counter.builder("minitable.tablet.snapshot.received.bytes")
                .description("Data that arrived for moves and repairs")
                .register(environment.meters());
    }

    /** Completes when the rate allows the bytes, and fails if the disk has no room. */
    CompletableFuture<Void> admit(int bytes) {
        receivedBytes.increment(bytes);
        return throttle.admit(bytes).thenRun(this::requireRoom);
    }

    /** Completes when the store may be given a chunk or a file, and fails if the disk has no room. */
    CompletableFuture<Void> awaitStore() {
        CompletableFuture<Void> ready = new CompletableFuture<>();
        completeWhenReady(ready);
        return ready.thenRun(this::requireRoom);
    }

    private void completeWhenReady(CompletableFuture<Void> ready) {
        if (keeper.isDiskFull() || keeper.takesNewWork()) {
            Futures.complete(ready);
        } else {
            loop.schedule(BACKLOG_PAUSE, () -> completeWhenReady(ready));
        }
    }

    private void requireRoom() {
        if (keeper.isDiskFull()) {
            throw SqlState.DISK_FULL.error("there is no room for another replica");
        }
    }
}
