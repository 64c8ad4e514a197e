package io.minitable.sample.store;

import io.minitable.core.MinitableException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The reads that are open on a server, oldest first, so that the store can stop them. */
final class Readers {
    private static final Duration STOP_LIMIT = Duration.ofSeconds(30);

    private final SequencedSet<Reader> open = new LinkedHashSet<>();

    /** One read. Stopping it only asks it to end. */
    final class Reader implements AutoCloseable {
        private final ShardFile file;
        private final Consumer<MinitableException> stopper;
        private final long openedNanos = System.nanoTime();
        private boolean stopped;

        private Reader(ShardFile file, Consumer<MinitableException> stopper) {
            this.file = file;
            this.stopper = stopper;
        }

        private void stop(MinitableException reason) {
            stopped = true;
            stopper.accept(reason);
        }

        @Override
        public void close() {
            synchronized (Readers.this) {
                open.remove(this);
                Readers.this.notifyAll();
            }
        }
    }

    /** Registers a read, whose {@code stopper} must not block. */
    synchronized Reader add(ShardFile file, Consumer<MinitableException> stopper) {
        var reader = new Reader(file, stopper);
        open.add(reader);
        return reader;
    }

    /** The read that has been open longest. One that was stopped counts until it ends, as it still holds its memory. */
    synchronized Optional<Reader> oldest() {
        return open.stream().findFirst();
    }

    /** How long the open reads have been open, added up. */
    synchronized Duration totalAge() {
        long nowNanos = System.nanoTime();
        return Duration.ofNanos(
                open.stream().mapToLong(reader -> nowNanos - reader.openedNanos).sum());
    }

    synchronized void stopIfRunning(Reader reader, MinitableException reason) {
        if (open.contains(reader) && !reader.stopped) {
            reader.stop(reason);
        }
    }

    /** Stops the reads of a shard, and waits a bounded time for them to end. */
    synchronized void stopAll(ShardFile file, MinitableException reason) {
        open.stream().filter(reader -> reader.file.equals(file)).toList().forEach(reader -> reader.stop(reason));
        long deadline = System.nanoTime() + STOP_LIMIT.toNanos();
        try {
            while (open.stream().anyMatch(reader -> reader.file.equals(file)) && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
