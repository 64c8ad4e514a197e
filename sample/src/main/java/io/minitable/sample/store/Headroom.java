package io.minitable.sample.store;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.Engine;
import java.util.function.Supplier;

/**
 * Memory that queries have not taken, for the steps of the store that cannot be tried again: commits and checkpoints.
 * DuckDB has one limit for everybody, so it is lifted while such a step runs.
 */
final class Headroom {
    /** A query at the limit may ask for as much again at once, and that counts as used until it is refused. */
    private static final int LIFT = 2;

    private final Engine engine;
    private final long limitBytes;
    private int steps;
    private boolean lifted;

    Headroom(Engine engine, long limitBytes) {
        this.engine = engine;
        this.limitBytes = limitBytes;
    }

    <T> T during(Supplier<T> step) {
        enter();
        try {
            return step.get();
        } finally {
            leave();
        }
    }

    private synchronized void enter() {
        if (!lifted) {
            engine.limitMemory(LIFT * limitBytes);
            lifted = true;
        }
        steps++;
    }

    private synchronized void leave() {
        steps--;
        boolean _ = restore();
    }

    /** Puts the limit back, unless a step is running. False if a query has grown into the headroom. */
    synchronized boolean restore() {
        if (lifted && steps == 0) {
            try {
                engine.limitMemory(limitBytes);
                lifted = false;
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.OUT_OF_MEMORY)) {
                    throw failure;
                }
                return false;
            }
        }
        return true;
    }
}
