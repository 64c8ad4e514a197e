package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A table's single writes that wait for a commit to unlock their keys. They wait here and not in their requests, so writes to other keys
 * go on. A parked key has a line, which every later write to it joins, and a write is queued again only while none before it is in line.
 * The first is tried now and then, and once it gets through, all follow. On the loop only.
 */
final class ParkedWrites {
    /** A pause is this share of the time waited so far, so a short lock is noticed soon, and a long one costs few tries. */
    private static final int PAUSE_SHARE = 4;

    private static final long MIN_PAUSE_NANOS = Duration.ofMillis(2).toNanos();
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    private final Loop loop;
    private final Duration timeout;
    private final Consumer<PendingWrite> queue;
    private final Map<Key, Line> lines = new HashMap<>();

    ParkedWrites(Loop loop, Duration timeout, Consumer<PendingWrite> queue) {
        this.loop = loop;
        this.timeout = timeout;
        this.queue = queue;
    }

    private final class Line {
        final Key key;
        final NavigableSet<PendingWrite> waiting = new TreeSet<>(Comparator.comparingLong(write -> write.number));

        /** The numbers of those that have been queued again, and have no answer yet. */
        final Set<Long> released = new HashSet<>();

        boolean isLocked;
        boolean isPausing;

        Line(Key key) {
            this.key = key;
        }

        void add(PendingWrite write) {
            waiting.add(write);
            if (released.remove(write.number)) {
                giveUpIfImpatient(write);
                return;
            }
            write.parkedNanos = loop.nanoTime();
            if (write.lockPatience.compareTo(timeout) < 0) {
                loop.schedule(write.lockPatience, () -> giveUpIfImpatient(write));
            }
            write.result.whenComplete((_, _) -> {
                waiting.remove(write);
                released.remove(write.number);
                loop.execute(this::advance);
            });
            write.chainTurn.thenRunAsync(this::advance, loop);
        }

        /** One that has been queued again must first have its answer. */
        private void giveUpIfImpatient(PendingWrite write) {
            if (loop.nanoTime() - write.parkedNanos >= write.lockPatience.toNanos() && waiting.remove(write)) {
                loop.execute(() -> write.result.completeExceptionally(new KeyLockedException(key)));
            }
        }

        void advance() {
            if (isPausing || !released.isEmpty()) {
                return;
            }
            if (waiting.isEmpty()) {
                lines.remove(key, this);
            } else if (isLocked) {
                isPausing = true;
                long waitedNanos = loop.nanoTime() - waiting.first().parkedNanos;
                long pauseNanos = Math.clamp(waitedNanos / PAUSE_SHARE, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
                loop.schedule(Duration.ofNanos(pauseNanos), this::tryAgain);
            } else {
                release(Integer.MAX_VALUE);
            }
        }

        private void tryAgain() {
            while (!waiting.isEmpty()
                    && waiting.first().chainTurn.isDone()
                    && loop.nanoTime() - waiting.first().parkedNanos >= timeout.toNanos()) {
                waiting.removeFirst().result.completeExceptionally(Refusals.lockedTooLong(key));
            }
            isPausing = false;
            isLocked = false;
            release(1);
            if (waiting.isEmpty()) {
                advance();
            }
        }

        private void release(int most) {
            while (released.size() < most
                    && !waiting.isEmpty()
                    && waiting.first().chainTurn.isDone()) {
                PendingWrite write = waiting.removeFirst();
                released.add(write.number);
                write.deadlineNanos = loop.nanoTime() + timeout.toNanos();
                queue.accept(write);
            }
        }
    }

    /** Takes a write that no tablet has applied or will, since its key or one before it in its chain was locked. */
    void add(PendingWrite write) {
        Line line = lines.computeIfAbsent(write.write.key(), Line::new);
        line.isLocked = true;
        line.add(write);
        loop.execute(line::advance);
    }

    /** Takes a write that is about to be sent, if it would overtake one that waits. */
    boolean divert(PendingWrite write) {
        Line line = lines.isEmpty() ? null : lines.get(write.write.key());
        if (line == null || (line.released.contains(write.number) && line.waiting.lower(write) == null)) {
            return false;
        }
        line.add(write);
        loop.execute(line::advance);
        return true;
    }

    boolean has(Key key) {
        return !lines.isEmpty() && lines.containsKey(key);
    }

    /** Those that are not queued again. */
    Stream<PendingWrite> waitingFor(Key key) {
        Line line = lines.get(key);
        return line == null ? Stream.empty() : line.waiting.stream();
    }
}
