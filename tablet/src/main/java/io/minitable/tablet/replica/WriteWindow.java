package io.minitable.tablet.replica;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the writes that all of a node's leaders have proposed and not yet applied. A tablet's time cannot pass such an entry, so every
 * analyst waits for it, while a write that is not proposed yet keeps only its writer waiting.
 *
 * <p>The window follows how long entries take, whether they wait for this node's processor or for a follower that they need. After each
 * round trip it is multiplied by the time allowed over the time taken. For example, if 1,000 mutations are in flight and take 90 ms where
 * 60 are allowed, it becomes 667. A node that is saturated commits as many a second as before, in less time each.
 *
 * <p>Fewer writes would not shorten a sync or the way to the followers, so the time allowed grows with those. On the loop only.
 */
public final class WriteWindow {
    private static final long QUEUEING_NANOS = Duration.ofMillis(50).toNanos();

    /** An entry that has taken so many times what is allowed may be of a tablet that is stuck, and leaves its room to the others. */
    private static final int OVERDUE_FACTOR = 8;

    private static final int BYTES_A_MUTATION = 16 << 10;
    private static final int LEAST_SIZE = 64;

    /** A window that is not used grows no further than this, so that a backlog does not go into the log at once. */
    private static final int IDLE_SIZE = 512;

    private static final int LEAST_ENTRIES = 4;
    private static final double MOST_CHANGE = 2;

    private static final class Entry {
        final int weight;
        final long proposedNanos;

        Entry(int weight, long proposedNanos) {
            this.weight = weight;
            this.proposedNanos = proposedNanos;
        }
    }

    private final Loop loop;

    /** Oldest first. */
    private final SequencedSet<Entry> entries = new LinkedHashSet<>();

    private final SequencedSet<Runnable> line = new LinkedHashSet<>();
    private LongSupplier unloadedNanos = () -> 0;
    private @Nullable Runnable called;
    private boolean callsSoon;
    private volatile int size = IDLE_SIZE;
    private int used;
    private long waits;
    private long allowedNanos = QUEUEING_NANOS;
    private Round round;

    /** Lasts until an entry that was proposed in it has been applied, and so shows what the last change did. */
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

    WriteWindow(Loop loop, MeterRegistry meters) {
        this.loop = loop;
        this.round = new Round(loop.nanoTime(), 0);
        Gauge.builder("minitable.tablet.write.window", () -> size)
                .description("Mutations that this node's leaders may have in flight")
                .register(meters);
    }

    /** The supplier gives the time that an entry may take without any load. */
    public void allowFor(LongSupplier unloadedCommitNanos) {
        unloadedNanos = unloadedCommitNanos;
    }

    /** In mutations, of which large ones count as several. */
    static int weightOf(WriteRequest request) {
        return Math.max(1, request.getMutationsCount()) + request.getSerializedSize() / BYTES_A_MUTATION;
    }

    /** The weight at which an entry is full. Several fit the window, so that the node works on one while another is with the followers. */
    int entryWeight() {
        return size / LEAST_ENTRIES;
    }

    /** Whether a tablet may propose an entry now. If not, it stands in line, and the task runs at its turn. Ask at least once a tick. */
    boolean admits(Runnable askAgain) {
        if (hasRoom() && (line.isEmpty() || askAgain.equals(called))) {
            called = null;
            return true;
        }
        line.add(askAgain);
        waits++;
        callSoon();
        return false;
    }

    int size() {
        return size;
    }

    /** How often a tablet has not been admitted. */
    long waits() {
        return waits;
    }

    boolean isInLine(Runnable askAgain) {
        return line.contains(askAgain);
    }

    /** Takes an entry that is proposed now. */
    void track(int weight, CompletableFuture<?> applied) {
        var entry = new Entry(weight, loop.nanoTime());
        entries.add(entry);
        used += weight;
        round.mostUsed = Math.max(round.mostUsed, used);
        var _ = applied.whenComplete((_, failure) -> {
            used -= entries.remove(entry) ? weight : 0;
            if (failure == null) {
                noteApplied(entry);
            }
            callSoon();
        });
    }

    private boolean hasRoom() {
        while (used >= size && loop.nanoTime() - entries.getFirst().proposedNanos > OVERDUE_FACTOR * allowedNanos) {
            used -= entries.removeFirst().weight;
        }
        return used < size;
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

    private void noteApplied(Entry entry) {
        long nowNanos = loop.nanoTime();
        double countedNanos = Math.clamp(nowNanos - entry.proposedNanos, 1, OVERDUE_FACTOR * allowedNanos);
        round.occupancy += entry.weight * countedNanos;
        round.occupancyNanos += entry.weight * countedNanos * countedNanos;
        // A starved thread's syncs only seem slow, and not all of them.
        round.leastUnloadedNanos = Math.min(round.leastUnloadedNanos, unloadedNanos.getAsLong());
        if (entry.proposedNanos - round.beganNanos >= 0) {
            allowedNanos = QUEUEING_NANOS + round.leastUnloadedNanos;
            resize(Math.clamp(allowedNanos / round.takenNanos(), 1 / MOST_CHANGE, MOST_CHANGE));
            round = new Round(nowNanos, used);
        }
    }

    private void resize(double factor) {
        size = (int) Math.clamp(factor * size, LEAST_SIZE, Math.max(IDLE_SIZE, MOST_CHANGE * round.mostUsed));
    }
}
