package io.minitable.tablet.replica;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Worker;
import io.minitable.tablet.storage.Store;
import java.time.Duration;

/** Tells a store whose files hang from one that is slow: a small read does not return, or no file changes while some should. */
final class HangWatch {
    static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int HUNG_CHECKS = 5;

    /** A flush ends with three syncs, each of which may be slow. */
    private static final int HUNG_FLUSH_CHECKS = 3 * HUNG_CHECKS;

    /** A compaction writes nothing while it passes over deleted rows. */
    private static final int HUNG_COMPACTION_CHECKS = 60;

    private final Store store;
    private final Worker prober;
    private long fileBytes;
    private int probingChecks;
    private int flushingChecks;
    private int compactingChecks;

    HangWatch(Environment environment, Store store) {
        this.store = store;
        this.prober = environment.newWorker("tablet-probe", 1);
    }

    /** Call it once an interval, with the work that is awaited. Checks are counted, as a pause of the process is no hang. */
    void check(boolean flushing, boolean compacting) {
        flushingChecks = flushing ? flushingChecks + 1 : 0;
        compactingChecks = compacting ? compactingChecks + 1 : 0;
        if (probingChecks++ == 0) {
            prober.call(store::probe).whenComplete((bytes, _) -> {
                probingChecks = 0;
                if (bytes != null && bytes != fileBytes) {
                    fileBytes = bytes;
                    flushingChecks = 0;
                    compactingChecks = 0;
                }
            });
        }
    }

    boolean readsHang() {
        return probingChecks > HUNG_CHECKS;
    }

    /** For how long the store has hung, or zero. */
    Duration hungFor() {
        int checks = Math.max(
                probingChecks,
                HUNG_CHECKS + Math.max(flushingChecks - HUNG_FLUSH_CHECKS, compactingChecks - HUNG_COMPACTION_CHECKS));
        return checks > HUNG_CHECKS ? INTERVAL.multipliedBy(checks) : Duration.ZERO;
    }
}
