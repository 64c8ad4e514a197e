package io.minitable.control.keeper;

import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** The tables whose watermarks were read in the last 5 to 10 seconds. Only their tablet servers are asked to tick quickly. */
final class Demand {
    private static final Duration MEMORY = Duration.ofSeconds(5);

    private Set<Long> recent = new HashSet<>();
    private Set<Long> older = new HashSet<>();

    Demand(Loop loop) {
        loop.every(MEMORY, () -> {
            older = recent;
            recent = new HashSet<>();
        });
    }

    void noteRead(long tableId) {
        recent.add(tableId);
    }

    boolean isRead(long tableId) {
        return recent.contains(tableId) || older.contains(tableId);
    }
}
