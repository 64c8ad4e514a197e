package io.minitable.rpc;

import io.minitable.core.LiveSetting;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds bulk work to a number of bytes a second. Idle time earns no burst. For use on the loop.
 *
 * <p>A new pace also applies to the waits that have begun: if it doubles, one with a minute left ends in 30 s.
 */
public final class Throttle {
    private record Wait(CompletableFuture<Void> ended, long endNanos, Loop.Timer timer) {}

    private final Loop loop;
    private final Map<Long, Wait> waits = new LinkedHashMap<>();
    private long bytesPerSecond;
    private long paidUntilNanos;
    private long nextWaitId;

    public Throttle(Loop loop, long bytesPerSecond) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
        this.paidUntilNanos = loop.nanoTime();
    }

    /** Follows the setting for as long as the node lives. */
    public Throttle(Environment environment, LiveSetting<Long> pace) {
        this(environment.loop(), 1);
        // It listens before it reads, so that no change falls between the two.
        environment.settings().onChange(pace, newPace -> loop.execute(() -> changePace(newPace)));
        this.bytesPerSecond = environment.settings().get(pace);
    }

    /** How long it is until the next piece may start. */
    public Duration owed() {
        return Duration.ofNanos(nanosUntil(paidUntilNanos));
    }

    /** Pays for a piece that is done. Completes when the next may start. */
    public CompletableFuture<Void> pay(long bytes) {
        charge(bytes);
        return waitUntil(paidUntilNanos);
    }

    /** Completes when a piece may start, which is once all those before it are paid for. */
    public CompletableFuture<Void> admit(long bytes) {
        CompletableFuture<Void> turn = waitUntil(paidUntilNanos);
        charge(bytes);
        return turn;
    }

    private void charge(long bytes) {
        paidUntilNanos = loop.nanoTime()
                + nanosUntil(paidUntilNanos)
                + Math.round(1e9 / (double) bytesPerSecond * (double) bytes);
    }

    private CompletableFuture<Void> waitUntil(long endNanos) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        long id = nextWaitId++;
        waits.put(id, schedule(id, ended, endNanos));
        return ended;
    }

    private Wait schedule(long id, CompletableFuture<Void> ended, long endNanos) {
        return new Wait(ended, endNanos, loop.schedule(Duration.ofNanos(nanosUntil(endNanos)), () -> {
            waits.remove(id);
            Futures.complete(ended);
        }));
    }

    private void changePace(long newPace) {
        double stretch = (double) bytesPerSecond / (double) newPace;
        bytesPerSecond = newPace;
        paidUntilNanos = stretched(paidUntilNanos, stretch);
        waits.replaceAll((id, wait) -> {
            wait.timer().cancel();
            return schedule(id, wait.ended(), stretched(wait.endNanos(), stretch));
        });
    }

    private long stretched(long endNanos, double stretch) {
        return loop.nanoTime() + Math.round(stretch * (double) nanosUntil(endNanos));
    }

    private long nanosUntil(long endNanos) {
        return Math.max(0, endNanos - loop.nanoTime());
    }
}
