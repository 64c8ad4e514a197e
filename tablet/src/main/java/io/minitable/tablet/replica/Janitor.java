package io.minitable.tablet.replica;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Worker;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Has the store give back the space that it no longer needs, and goes on until it has. */
final class Janitor {
    /** Long enough for the views that still hold deleted rows to be closed. */
    private static final Duration RECLAIM_DELAY = Duration.ofSeconds(3);

    private static final Duration MAX_RECLAIM_DELAY = Duration.ofSeconds(30);
    private static final Duration COMPACTION_PAUSE = Duration.ofMillis(500);

    private final Loop loop;
    private final StoreKeeper keeper;
    private final Worker worker;

    /** Each cut of a change log begins where the last did, and takes its place here. */
    private final Map<Start, Span> waiting = new HashMap<>();

    private int tasks;
    private boolean noneFits;

    private record Start(Space space, ByteString key) {}

    Janitor(Environment environment, StoreKeeper keeper) {
        this.loop = environment.loop();
        this.keeper = keeper;
        this.worker = environment.newWorker("tablet-janitor", 1);
    }

    /** Whether it is at work, so that there may soon be more room. */
    boolean isBusy() {
        return tasks > 0;
    }

    /** Whether the store's compactions are behind for lack of room. */
    boolean cannotCatchUp() {
        return noneFits && keeper.isBehind();
    }

    void reclaim(Span span) {
        reclaim(span, RECLAIM_DELAY);
    }

    private void reclaim(Span span, Duration delay) {
        Start start = new Start(span.space(), ByteString.copyFrom(span.start()));
        Span earlier = waiting.get(start);
        if (earlier == null) {
            reclaimAfter(start, delay);
        }
        if (earlier == null || Arrays.compareUnsigned(earlier.end(), span.end()) < 0) {
            waiting.put(start, span);
        }
    }

    /** Reclaims those of the spans that take much space. A restart forgets which were waiting for that. */
    void reclaimLarge(List<Span> spans, long minBytes) {
        worker.call(() -> spans.stream()
                        .filter(span -> keeper.store().approximateBytes(span) >= minBytes)
                        .toList())
                .thenAccept(large -> large.forEach(this::reclaim))
                .whenComplete((_, failure) -> keeper.warn("Looking for deleted rows", failure));
    }

    private void reclaimAfter(Start start, Duration delay) {
        loop.schedule(delay, () -> {
            if (!keeper.canFlush()) {
                reclaimAfter(start, delay);
                return;
            }
            Span span = Objects.requireNonNull(waiting.remove(start));
            track(worker.run(() -> keeper.store().reclaim(span))).whenComplete((_, failure) -> {
                if (failure != null) {
                    Duration longer = delay.plus(RECLAIM_DELAY);
                    if (longer.equals(MAX_RECLAIM_DELAY)) {
                        keeper.warn("Freeing deleted rows", failure);
                    }
                    reclaim(span, Comparators.min(longer, MAX_RECLAIM_DELAY));
                }
            });
        });
    }

    /** From now on, compacts in steps while the disk is full or the store's own compactions are behind. */
    void watch() {
        if (keeper.isOpen() && (keeper.isDiskFull() || keeper.isBehind())) {
            compact();
        } else {
            noneFits = false;
            loop.schedule(COMPACTION_PAUSE, this::watch);
        }
    }

    private void compact() {
        track(worker.call(keeper.store()::compact)).whenComplete((result, failure) -> {
            noneFits = result == Store.Compaction.CANNOT_CATCH_UP;
            switch (result) {
                case DONE -> compact();
                case LEFT_TO_THE_STORE -> loop.schedule(COMPACTION_PAUSE.dividedBy(5), this::compact);
                case NONE_FITS, CANNOT_CATCH_UP -> {
                    // Deletes free nothing while they are in memory.
                    keeper.flushIfFull();
                    loop.schedule(COMPACTION_PAUSE, this::watch);
                }
                case null -> {
                    keeper.warn("Making room", failure);
                    loop.schedule(RECLAIM_DELAY, this::compact);
                }
            }
        });
    }

    private <T extends @Nullable Object> CompletableFuture<T> track(CompletableFuture<T> task) {
        tasks++;
        return task.whenComplete((_, _) -> tasks--);
    }
}
