package io.minitable.gateway.statement;

import io.minitable.core.SqlState;
import io.minitable.query.fetch.Cancellation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Admits large writes to a table as fast as it takes them. A statement that has begun to write must be finished, so it should not
 * begin behind minutes of others' rows. It waits here instead, in order, where it can still be refused or cancelled with nothing
 * written. Any thread may call.
 *
 * <p>A table's <em>window</em> is what it has written in about the last second. A statement begins once those that are sending hold less.
 * So rows queue at the tablets for under a second, and so do the ticks and the steps of commits behind them.
 *
 * <p>Statements that wait for a tablet keep their memory. So one user's writes to one table take no more of it than they leave free.
 */
public final class SendWindows {
    private static final long LEAST_WINDOW_BYTES = 16 << 20;
    private static final long HALF_LIFE_NANOS = Duration.ofMillis(500).toNanos();

    /**
     * A statement is probably waiting for a tablet that is down if the table has answered nothing for this long, or has answered rows that were
     * sent this much later. It then leaves its room to others. A table that is merely slow answers all the time, and about in order.
     */
    private static final long STUCK_NANOS = Duration.ofSeconds(10).toNanos();

    private static final Duration WAIT_LIMIT = Duration.ofSeconds(90);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private final LongSupplier nanoTime;

    /** Of the tables that have statements waiting or sending. */
    private final Map<Long, Window> windows = new HashMap<>();

    private long freeBytes;

    private static final class Window {
        private final SequencedSet<Place> waiting = new LinkedHashSet<>();
        private final Set<Place> sending = new HashSet<>();
        private final Map<String, Long> bytesByUser = new HashMap<>();
        private double writtenBytes;
        private long decayedNanos;
        private long answeredNanos;

        /** When the latest of the rows that have been answered were sent. */
        private long reachedNanos;

        Window(long nowNanos) {
            this.decayedNanos = nowNanos;
            this.answeredNanos = nowNanos;
            this.reachedNanos = nowNanos;
        }

        boolean isStuck(Place place, long nowNanos) {
            return reachedNanos - place.heardNanos >= STUCK_NANOS
                    || Math.min(nowNanos - answeredNanos, nowNanos - place.heardNanos) >= STUCK_NANOS;
        }
    }

    public SendWindows(LongSupplier nanoTime, long memoryBytes) {
        this.freeBytes = memoryBytes;
        this.nanoTime = nanoTime;
    }

    /** Asks for the place of a statement that will have so many bytes under way at a time. It must be closed. */
    public synchronized Place request(long tableId, String user, long bytes) {
        var place = new Place(
                tableId, windows.computeIfAbsent(tableId, _ -> new Window(nanoTime.getAsLong())), user, bytes);
        place.window.waiting.add(place);
        admit(place.window);
        return place;
    }

    private synchronized void admit(Window window) {
        long now = nanoTime.getAsLong();
        window.writtenBytes *= Math.pow(0.5, (double) (now - window.decayedNanos) / HALF_LIFE_NANOS);
        window.decayedNanos = now;
        long heldBytes = window.sending.stream()
                .filter(place -> !window.isStuck(place, now))
                .mapToLong(place -> place.bytes)
                .sum();
        Iterator<Place> waiting = window.waiting.iterator();
        Set<String> passedOver = new HashSet<>();
        while (waiting.hasNext() && heldBytes < Math.max(LEAST_WINDOW_BYTES, (long) window.writtenBytes)) {
            Place next = waiting.next();
            long ownBytes = window.bytesByUser.getOrDefault(next.user, 0L);
            if (passedOver.contains(next.user) || (ownBytes > 0 && ownBytes + next.bytes > freeBytes - next.bytes)) {
                passedOver.add(next.user);
                continue;
            }
            waiting.remove();
            next.book(next.bytes);
            window.sending.add(next);
            heldBytes += next.bytes;
            next.heardNanos = now;
            next.begun.complete(true);
        }
    }

    public final class Place implements AutoCloseable {
        private final long tableId;
        private final Window window;
        private final String user;
        private final long bytes;
        private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
        private long heardNanos;

        private Place(long tableId, Window window, String user, long bytes) {
            this.user = user;
            this.tableId = tableId;
            this.window = window;
            this.bytes = bytes;
        }

        private void book(long moreBytes) {
            window.bytesByUser.merge(user, moreBytes, Long::sum);
            freeBytes -= moreBytes;
        }

        boolean hasBegun() {
            return begun.isDone();
        }

        /** Blocks until the statement may begin. Fails with 53000 if the table takes no rows for long. A line that moves is no fault, however long. */
        public void await(Cancellation cancellation) {
            long startNanos = nanoTime.getAsLong();
            while (!hasBegun() && !cancellation.awaitAny(List.of(begun), CHECK_INTERVAL)) {
                if (hasWaitedInVain(startNanos)) {
                    throw SqlState.OVERLOADED.error(
                            "the table has taken no large write for %d s, and this statement waits for others to finish"
                                    .formatted(WAIT_LIMIT.toSeconds()),
                            "Try again later, or write from fewer sessions.");
                }
                admit(window);
            }
        }

        boolean hasWaitedInVain(long startNanos) {
            synchronized (SendWindows.this) {
                long nowNanos = nanoTime.getAsLong();
                return Math.min(nowNanos - startNanos, nowNanos - window.answeredNanos) > WAIT_LIMIT.toNanos();
            }
        }

        /** Notes that the tablets have answered for so many bytes. */
        public void wrote(long moreBytes) {
            synchronized (SendWindows.this) {
                window.reachedNanos += Math.max(0, heardNanos - window.reachedNanos);
                heardNanos = nanoTime.getAsLong();
                window.answeredNanos = heardNanos;
                window.writtenBytes += (double) moreBytes;
                admit(window);
            }
        }

        @Override
        public void close() {
            synchronized (SendWindows.this) {
                window.waiting.remove(this);
                if (window.sending.remove(this)) {
                    book(-bytes);
                }
                admit(window);
                if (window.sending.isEmpty()) {
                    windows.remove(tableId, window);
                }
            }
        }
    }
}
