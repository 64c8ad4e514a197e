package io.minitable.tablet.replica;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Worker;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Works on this node's damaged stores, off the loop. */
final class DamagedReader {
    /** The stores are closed so often, so that later ones are found, and one that is deleted frees its space. */
    private static final Duration KEEP_OPEN = Duration.ofSeconds(5);

    private final Loop loop;
    private final Store store;
    private final Worker worker;

    /** It belongs to the worker. */
    private @Nullable List<DamagedStore> opened;

    private boolean closesSoon;

    DamagedReader(Environment environment, Store store) {
        this.loop = environment.loop();
        this.store = store;
        this.worker = environment.newWorker("tablet-mend", 1);
    }

    /** The work gets the latest store first. */
    <T> CompletableFuture<T> call(Function<List<DamagedStore>, T> work) {
        if (!closesSoon) {
            closesSoon = true;
            loop.schedule(KEEP_OPEN, () -> {
                closesSoon = false;
                reopen();
            });
        }
        return worker.call(() -> {
            opened = opened == null ? store.openSetAside() : opened;
            return work.apply(opened);
        });
    }

    /** Makes the next call see the stores as they are now. */
    void reopen() {
        worker.run(() -> {
            if (opened != null) {
                opened.forEach(DamagedStore::close);
                opened = null;
            }
        });
    }
}
