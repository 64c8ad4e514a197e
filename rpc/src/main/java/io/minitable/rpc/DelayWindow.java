package io.minitable.rpc;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the weight of the work that is in flight, by how long each entry of that work takes. After each round trip the window is multiplied
 * by the time allowed over the time taken. For example, if a weight of 1,000 is in flight and takes 90 ms where 60 are allowed, it becomes
 * 667. Servers that are saturated finish as much a second as before, in less time each. On the loop only.
 */
public class DelayWindow {
    private static final long QUEUEING_NANOS = Duration.ofMillis(50).toNanos();

    /** An entry that has taken so many times what is allowed may be of a tablet that is stuck, and leaves its room to the others. */
    private static final int OVERDUE_FACTOR = 8;

    private static final int LEAST_ENTRIES = 4;
    private static final double MOST_CHANGE = 2;

    private static final class Entry {
        final int weight;
        final long sinceNanos;

        Entry(int weight, long sinceNanos) {
            this.weight = weight;
            this.sinceNanos = sinceNanos;
        }
    }

    private final Loop loop;
    private final int leastSize;

    /** A window that is not used grows no further than this, so that a backlog does not begin all at once. */
    private final int idleSize;

    /** Oldest first. */
    private final SequencedSet<Entry> entries = new LinkedHashSet<>();

    private final SequencedSet<Runnable> line = new LinkedHashSet<>();
    private LongSupplier unloadedNanos = () -> 0;
    private @Nullable Runnable called;
    private boolean callsSoon;
    private volatile int size;
    private int used;
    private long waits;
    private long allowedNanos = QUEUEING_NANOS;
    private Round round;

    /** Lasts until an entry that began in it has ended, and so shows what the last change did. */
    private static final class Round {
        final long beganNanos;
        int mostUsed;
        long leastUnloadedNanos = Long.MAX_VALUE;

        /** The sums of weight times time, and of that times time again. */
        double occupancy;

        double occupancyNanos;

        Round(long beganNanos, int used) {
            this.beganNanos = beganNanos;
            this.mostUsed = used;
        }

        /** The mean over what was in flight at any instant. A few slow tablets count for much in it, and one stray entry for little. */
        double takenNanos() {
            return occupancyNanos / occupancy;
        }
    }

    public DelayWindow(Loop loop, int leastSize, int idleSize) {
        this.loop = loop;
        this.leastSize = leastSize;
        this.idleSize = idleSize;
        this.size = idleSize;
        this.round = new Round(loop.nanoTime(), 0);
    }

    /** The supplier gives the time that an entry may take without any load. */
    public final void allowFor(LongSupplier unloadedEntryNanos) {
        unloadedNanos = unloadedEntryNanos;
    }

    /** The weight at which an entry is full. Several fit the window, so that one is worked on while another is on its way. */
    public final int entryWeight() {
        return size / LEAST_ENTRIES;
    }

    /** Whether an entry may begin now. If not, the caller stands in line, and the task runs at its turn. Ask at least once a tick. */
    public final boolean admits(Runnable askAgain) {
        if (hasRoom() && (line.isEmpty() || askAgain.equals(called))) {
            called = null;
            return true;
        }
        line.add(askAgain);
        waits++;
        callSoon();
        return false;
    }

    public final int size() {
        return size;
    }

    /** How often a caller has not been admitted. */
    public final long waits() {
        return waits;
    }

    public final boolean isInLine(Runnable askAgain) {
        return line.contains(askAgain);
    }

    /** Takes an entry that begins now. One that fails says nothing of the delay. */
    public final void track(int weight, CompletableFuture<?> ended) {
        var entry = new Entry(weight, loop.nanoTime());
        entries.add(entry);
        used += weight;
        round.mostUsed = Math.max(round.mostUsed, used);
        var _ = ended.whenComplete((_, failure) -> {
            used -= entries.remove(entry) ? weight : 0;
            if (failure == null) {
                noteEnded(entry);
            }
            callSoon();
        });
    }

    private boolean hasRoom() {
        while (used >= size && isStuck(entries.getFirst().sinceNanos, entries.getLast().sinceNanos)) {
            used -= entries.removeFirst().weight;
        }
        return used < size;
    }

    /** Whether the oldest entry of a full window is to leave its room, given when it and the newest began. */
    protected boolean isStuck(long oldestNanos, long newestNanos) {
        return loop.nanoTime() - oldestNanos > OVERDUE_FACTOR * allowedNanos;
    }

    private void callSoon() {
        if (!callsSoon && !line.isEmpty() && hasRoom()) {
            callsSoon = true;
            loop.execute(() -> {
                while (!line.isEmpty() && hasRoom()) {
                    called = line.removeFirst();
                    called.run();
                }
                called = null;
                callsSoon = false;
            });
        }
    }

    private void noteEnded(Entry entry) {
        long nowNanos = loop.nanoTime();
        double countedNanos = Math.clamp(nowNanos - entry.sinceNanos, 1, OVERDUE_FACTOR * allowedNanos);
        round.occupancy += entry.weight * countedNanos;
        round.occupancyNanos += entry.weight * countedNanos * countedNanos;
        // A starved thread's syncs only seem slow, and not all of them.
        round.leastUnloadedNanos = Math.min(round.leastUnloadedNanos, unloadedNanos.getAsLong());
        if (entry.sinceNanos - round.beganNanos >= 0) {
            allowedNanos = QUEUEING_NANOS + round.leastUnloadedNanos;
            resize(Math.clamp(allowedNanos / round.takenNanos(), 1 / MOST_CHANGE, MOST_CHANGE));
            round = new Round(nowNanos, used);
        }
    }

    private void resize(double factor) {
        size = (int) Math.clamp(factor * size, leastSize, Math.max(idleSize, MOST_CHANGE * round.mostUsed));
    }
}
