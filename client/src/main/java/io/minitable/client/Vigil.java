package io.minitable.client;

import io.minitable.core.MinitableException;
import io.minitable.rpc.Loop;
import io.minitable.rpc.NoAnswerException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Watches the short calls that wait for one server. A stalled server's tablets have other leaders after about 130 ms, so once it has
 * been silent for nearly that long, another replica is asked who leads one of them. If that has changed, all the calls go elsewhere.
 *
 * <p>A server that is late loses its tablets too, though it still answers. So the same goes, less often, once a call has waited as long
 * and only other servers answer quickly.
 *
 * <p>There is one small question at a time for each such server, however many calls wait. So a server that is only slow is sent
 * nothing twice, and its peers are not sent its work. On the loop only.
 */
final class Vigil {
    private static final long SILENCE_NANOS = Duration.ofMillis(100).toNanos();
    private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(20);

    /** A server that is only overloaded has many clients, and they all ask its peers. */
    private static final Duration BETWEEN_QUESTIONS_IF_LATE = Duration.ofMillis(100);

    private static final int WAITS_A_PAUSE = 10;
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(250).toNanos();

    /** A silence says nothing about one server unless it is so many times the delay that all have in common. */
    private static final int COMMON_DELAYS = 3;

    private final Loop loop;
    private final Congestion congestion;
    private final Servers.Server server;
    private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();
    private boolean watching;

    private record Waiter(
            long sinceNanos, CompletableFuture<?> outcome, Supplier<CompletableFuture<Boolean>> isDeposed) {}

    Vigil(Loop loop, Servers.Server server, Congestion congestion) {
        this.loop = loop;
        this.congestion = congestion;
        this.server = server;
    }

    /** Fails the outcome with a {@link NoAnswerException} if the server falls silent or late, and is found to have been deposed. */
    void watch(long sinceNanos, CompletableFuture<?> outcome, Supplier<CompletableFuture<Boolean>> isDeposed) {
        Waiter waiter = new Waiter(sinceNanos, outcome, isDeposed);
        waiters.add(waiter);
        outcome.whenComplete((_, _) -> waiters.remove(waiter));
        if (!watching) {
            check();
        }
    }

    private void check() {
        watching = !waiters.isEmpty();
        if (!watching) {
            return;
        }
        long patienceNanos = congestion.patienceNanos(SILENCE_NANOS, COMMON_DELAYS);
        long leftNanos = patienceNanos - (server.isLate() ? Math.max(waitedNanos(), silentNanos()) : silentNanos());
        if (leftNanos > 0) {
            loop.schedule(Duration.ofNanos(Math.min(leftNanos, SILENCE_NANOS)), this::check);
            return;
        }
        // They take turns, since one tablet may be unable to elect.
        Waiter asker = waiters.getFirst();
        waiters.addLast(asker);
        asker.isDeposed.get().whenComplete((deposed, failure) -> {
            boolean isSilent = server.silentNanos() >= SILENCE_NANOS;
            if (failure == null && deposed && (isSilent || server.isLate())) {
                MinitableException cause = new NoAnswerException(server.address, "it stalled, and leads no more", true);
                List.copyOf(waiters).forEach(waiter -> waiter.outcome.completeExceptionally(cause));
            }
            loop.schedule(pause(isSilent ? BETWEEN_QUESTIONS : BETWEEN_QUESTIONS_IF_LATE), this::check);
        });
    }

    /** A server that has kept calls waiting for long without being deposed is overloaded, and so may be the peers that are asked. */
    private Duration pause(Duration least) {
        return Duration.ofNanos(Math.clamp(
                waiters.isEmpty() ? 0 : waitedNanos() / WAITS_A_PAUSE, least.toNanos(), LONGEST_PAUSE_NANOS));
    }

    private long waitedNanos() {
        return loop.nanoTime() - waiters.getFirst().sinceNanos;
    }

    private long silentNanos() {
        return Math.max(server.unansweredNanos(), Math.min(server.silentNanos(), waitedNanos()));
    }
}
