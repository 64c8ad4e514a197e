package io.minitable.tablet.replica;

import io.minitable.protocol.GroupEntry;
import io.minitable.replication.HeldEntries;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.tablet.state.DamagedTablet;
import io.minitable.tablet.storage.DamagedStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the log of a replica that has no state, or one too old for the log, into the damaged stores. A store lacks all that it had not flushed, and all that
 * came after it, so the log may be the only copy of those writes.
 */
final class LogKeeper {
    private final Loop loop;
    private final DamagedReader stores;

    /** Where each log ended when it was last copied. */
    private final Map<Long, Long> keptIndexes = new HashMap<>();

    LogKeeper(Loop loop, DamagedReader stores) {
        this.loop = loop;
        this.stores = stores;
    }

    /** Copies it unless it ends where it did at the last call. */
    CompletableFuture<Void> keepIfGrown(long tabletId, HeldEntries log) {
        long lastIndex = log.lastIndex();
        return keptIndexes.getOrDefault(tabletId, -1L) == lastIndex
                ? Futures.done()
                : keep(tabletId, log).thenAccept(kept -> {
                    if (kept) {
                        keptIndexes.put(tabletId, lastIndex);
                    }
                });
    }

    /** Says whether there was a store to keep it with. */
    CompletableFuture<Boolean> keep(long tabletId, HeldEntries log) {
        keptIndexes.remove(tabletId);
        CompletableFuture<Boolean> kept = new CompletableFuture<>();
        stores.call(all -> all.stream()
                        .mapToLong(store -> DamagedTablet.find(store, tabletId)
                                // Its last entry comes too, so that a log with nothing newer is known to have been
                                // kept.
                                .map(copy -> copy.index() - 1)
                                .orElse(0L))
                        .min())
                .whenComplete((oldest, failure) -> {
                    if (failure != null || oldest.isEmpty()) {
                        Futures.settle(kept, false, failure);
                    } else {
                        copyAfter(Math.max(oldest.getAsLong(), log.baseIndex()), tabletId, log, kept);
                    }
                });
        return kept;
    }

    private void copyAfter(long index, long tabletId, HeldEntries log, CompletableFuture<Boolean> kept) {
        log.after(index)
                .thenCompose(entries -> stores.call(all -> write(all, tabletId, entries)))
                .whenComplete((count, failure) -> {
                    if (failure != null || count == 0) {
                        Futures.settle(kept, true, failure);
                    } else {
                        loop.execute(() -> copyAfter(index + count, tabletId, log, kept));
                    }
                });
    }

    private static int write(List<DamagedStore> stores, long tabletId, List<GroupEntry> entries) {
        if (!entries.isEmpty()) {
            stores.forEach(store -> store.keepEntries(tabletId, entries));
        }
        return entries.size();
    }
}
