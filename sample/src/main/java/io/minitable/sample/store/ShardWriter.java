package io.minitable.sample.store;

import io.minitable.engine.EngineSession;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The one way to a shard's tables. DuckDB may have left anything behind after a write that failed, so from then on the
 * shard is neither written nor read, and its replica starts again as after a crash.
 */
final class ShardWriter {
    private final Workshop workshop;
    private volatile boolean failed;

    ShardWriter(Workshop workshop) {
        this.workshop = workshop;
    }

    /** Runs the work in a transaction. It may be run again, so it must change nothing outside the session. */
    <T> T commit(Function<EngineSession, T> work) {
        return write(() -> workshop.commit(work));
    }

    /** As {@link #commit}, for work without a result. */
    void run(Consumer<EngineSession> work) {
        commit(session -> {
            work.accept(session);
            return true;
        });
    }

    /** Returns false if it has to be asked for again later. */
    boolean checkpoint(ShardFile file) {
        return write(() -> workshop.checkpoint(file.database()));
    }

    private <T> T write(Supplier<T> work) {
        requireSound();
        try {
            return work.get();
        } catch (RuntimeException failure) {
            failed = true;
            throw failure;
        }
    }

    /** Fails with 57P03 once a write has failed. */
    void requireSound() {
        if (failed) {
            throw ShardView.gone();
        }
    }
}
