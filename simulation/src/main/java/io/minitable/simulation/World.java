package io.minitable.simulation;

import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRef;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Virtual time and the events that wait for it. Nothing happens except inside one of the {@code run} methods. */
public final class World {
    /** A loop that spins would keep the clock from ever moving on. */
    private static final int MAX_EVENTS_AT_AN_INSTANT = 2_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final VirtualNetwork network;
    private long nowNanos;
    private int eventsAtThisInstant;
    private long eventsScheduled;
    private @Nullable AssertionError failure;

    private record Event(long dueNanos, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(order, other.order);
        }
    }

    public World(long seed) {
        random = new SplittableRandom(seed);
        network = new VirtualNetwork(this, random.split());
    }

    /** Starts a process with a new identity, whose address is its name. */
    public VirtualProcess start(String name, Settings settings) {
        return start(
                NodeRef.newBuilder()
                        .setId(random.nextLong(1, Long.MAX_VALUE))
                        .setName(name)
                        .setAddress(name)
                        .build(),
                settings);
    }

    /** Starts a process with this identity, as after a crash. No live process may have its address. */
    public VirtualProcess start(NodeRef self, Settings settings) {
        VirtualProcess process = new VirtualProcess(this, self, settings, random.split());
        network.attach(process);
        return process;
    }

    public VirtualNetwork network() {
        return network;
    }

    public RandomGenerator random() {
        return random;
    }

    /** True time since the world began. */
    public long nowNanos() {
        return nowNanos;
    }

    /** Counts all events ever scheduled, which makes a cheap fingerprint of a run. */
    public long eventsScheduled() {
        return eventsScheduled;
    }

    /** Runs the action after the delay, outside any process. */
    public void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), eventsScheduled++, action));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs until the condition holds, looking after each event, and says whether it did within the limit. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long endNanos = nowNanos + limit.toNanos();
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.dueNanos > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            events.remove();
            eventsAtThisInstant = next.dueNanos == nowNanos ? eventsAtThisInstant + 1 : 0;
            if (eventsAtThisInstant > MAX_EVENTS_AT_AN_INSTANT) {
                throw new AssertionError("some task keeps repeating without waiting");
            }
            nowNanos = next.dueNanos;
            next.action.run();
            if (failure != null) {
                throw failure;
            }
        }
        return true;
    }

    /** Runs until the future ends, for at most a virtual minute, and gives its result or throws its failure. */
    public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        if (!runUntil(future::isDone, Duration.ofMinutes(1))) {
            throw new AssertionError("the future did not complete in a virtual minute");
        }
        try {
            return future.join();
        } catch (CompletionException failed) {
            throw MinitableException.from(failed);
        }
    }

    /** Ends the run after the present event, even if a future swallows what that event throws. */
    public void fail(String reason, Throwable cause) {
        if (failure == null) {
            failure = new AssertionError(reason, cause);
        }
    }
}
