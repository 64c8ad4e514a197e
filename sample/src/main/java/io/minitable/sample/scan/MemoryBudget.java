package io.minitable.sample.scan;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that all running queries may hold together in groups, lists and results. Any thread may use it. */
final class MemoryBudget {
    /** A query that holds no more than this goes on whatever the others hold, so a large one fails and not those beside it. */
    private static final long SMALL_BYTES = 4 << 20;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    static MinitableException exhausted() {
        return SqlState.OUT_OF_MEMORY.error(
                "out of memory for the groups or rows of a query on a sample server",
                "Group by fewer values, filter more, or use a smaller sample.");
    }

    long usedBytes() {
        return usedBytes.get();
    }

    /** What one query holds. */
    final class Account implements AutoCloseable {
        private final AtomicLong heldBytes = new AtomicLong();

        /** Notes that the query holds more, or less, and fails with 53200 if there is no room for more. */
        void add(long bytes) {
            if (bytes != 0) {
                long held = heldBytes.addAndGet(bytes);
                if (usedBytes.addAndGet(bytes) > limitBytes && bytes > 0 && held > SMALL_BYTES) {
                    throw exhausted();
                }
            }
        }

        @Override
        public void close() {
            usedBytes.addAndGet(-heldBytes.getAndSet(0));
        }
    }
}
