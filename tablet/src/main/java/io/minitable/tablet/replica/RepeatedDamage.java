package io.minitable.tablet.replica;

import io.minitable.rpc.Loop;
import java.time.Duration;

/** Each damaged store is kept, so a disk that damages one after another is left alone for longer and longer. */
final class RepeatedDamage {
    private static final Duration FIRST_REST = Duration.ofSeconds(2);
    private static final Duration LONGEST_REST = Duration.ofMinutes(4);
    private static final Duration MEMORY = Duration.ofMinutes(10);

    private final Loop loop;
    private long lastNanos;
    private long restNanos;

    RepeatedDamage(Loop loop) {
        this.loop = loop;
        this.lastNanos = loop.nanoTime() - MEMORY.toNanos();
    }

    void note() {
        boolean repeated = loop.nanoTime() - lastNanos < MEMORY.toNanos();
        restNanos = repeated ? Math.clamp(2 * restNanos, FIRST_REST.toNanos(), LONGEST_REST.toNanos()) : 0;
        lastNanos = loop.nanoTime();
    }

    /** Whether the store is to stay empty for now. */
    boolean isResting() {
        return loop.nanoTime() - lastNanos < restNanos;
    }
}
