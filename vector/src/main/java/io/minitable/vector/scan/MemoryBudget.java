package io.minitable.vector.scan;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.vector.heap.Heap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The memory that all running queries may hold together in groups, lists and results. One query at a time may take as much
 * again, so that each that fits by itself gets its turn. Any thread may use it.
 */
final class MemoryBudget {
    /** A query that holds no more than this goes on whatever the others hold, so a large one fails and not those beside it. */
    private static final long SMALL_BYTES = 4 << 20;

    private static final Duration BETWEEN_CHECKS = Duration.ofMillis(50);

    private final long limitBytes;

    private final AtomicLong usedBytes = new AtomicLong();

    /** The first has the reserve, and the others wait for it. */
    private final Queue<Account> line = new ArrayDeque<>();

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
        private volatile boolean hasReserve;
        private volatile boolean ranShort;

        /** Does a part of the query with an account that is closed afterwards. That shares this one's reserve and its shortage. */
        void apart(Consumer<Account> work) {
            var part = new Account();
            part.hasReserve = hasReserve;
            try (part) {
                work.accept(part);
            } finally {
                if (part.ranShort) {
                    ranShort = true;
                }
            }
        }

        /** Notes that the query has run short, and gives its error. */
        MinitableException shortage() {
            ranShort = true;
            return exhausted();
        }

        boolean ranShort() {
            return ranShort;
        }

        /** Gives back all that it holds, waits for the reserve, and does the work with that. */
        <T> T withReserve(Runnable checkpoint, Supplier<T> work) {
            close();
            try {
                enter();
                while (!awaitTurn()) {
                    checkpoint.run();
                }
                ranShort = false;
                hasReserve = true;
                return work.get();
            } finally {
                leave();
            }
        }

        private void enter() {
            synchronized (line) {
                line.add(this);
            }
        }

        /** Waits a short while, and says whether it is first in line. */
        private boolean awaitTurn() {
            synchronized (line) {
                try {
                    if (line.element() != this) {
                        line.wait(BETWEEN_CHECKS.toMillis());
                    }
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw SqlState.UNAVAILABLE.error("the node is stopping");
                }
                return line.element() == this;
            }
        }

        private void leave() {
            synchronized (line) {
                line.remove(this);
                line.notifyAll();
            }
        }

        /** Notes that the query holds more, or less, and fails with 53200 if there is no room for more. */
        void add(long bytes) {
            if (bytes != 0) {
                long held = heldBytes.addAndGet(bytes);
                long used = usedBytes.addAndGet(bytes);
                boolean fits = hasReserve ? held <= limitBytes && used <= 2 * limitBytes : used <= limitBytes;
                if (!fits && bytes > 0 && held > SMALL_BYTES) {
                    throw shortage();
                }
                Heap.claim(bytes);
            }
        }

        @Override
        public void close() {
            usedBytes.addAndGet(-heldBytes.getAndSet(0));
        }
    }
}
