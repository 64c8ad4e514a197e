package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Keeps a commit behind the single writes that its client was given earlier for the same keys. On the loop only. */
final class EarlierWrites {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private EarlierWrites() {}

    /**
     * Completes once those up to the number have finished. One of them may wait for a commit that waits for this one, so the commit gives up its locks if
     * it finds any of them parked.
     */
    static CompletableFuture<Void> await(List<TableWrite> writes, long lastNumber, StagedParts parts, Loop loop) {
        Map<WriteQueues, Set<Key>> busy = new LinkedHashMap<>();
        for (TableWrite each : writes) {
            WriteQueues queues = each.table().session().queues();
            if (queues.mayHaveWriteTo(each.write().key())) {
                busy.computeIfAbsent(queues, _ -> new LinkedHashSet<>())
                        .add(each.write().key());
            }
        }
        CompletableFuture<Void> finished = CompletableFuture.allOf(busy.entrySet().stream()
                .flatMap(table -> table.getKey().endsOfWrites(table.getValue(), lastNumber))
                .toArray(CompletableFuture<?>[]::new));
        if (finished.isDone()) {
            return Futures.done();
        }
        Loop.Timer check = loop.every(CHECK_INTERVAL, () -> {
            if (parts.hasLocks()
                    && busy.entrySet().stream()
                            .anyMatch(table -> table.getKey().hasParked(table.getValue(), lastNumber))) {
                parts.giveUp(RestartCommitException.behind(finished));
            }
        });
        return finished.whenComplete((_, _) -> check.cancel());
    }
}
