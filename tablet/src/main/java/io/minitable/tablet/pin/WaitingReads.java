package io.minitable.tablet.pin;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.NotLeaderException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The reads on this node that wait for commits, bounded in number and in time. On the loop only. */
final class WaitingReads {
    private static final int MAX_READS = 16_384;
    /** Its client then asks again, for as long as its own timeout allows. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(10);

    private final Loop loop;
    private final Map<Long, SequencedSet<Read>> byTablet = new HashMap<>();
    private final Counter waits;
    private int count;

    private static final class Read {
        final BooleanSupplier mayGoOn;
        final CompletableFuture<Void> done = new CompletableFuture<>();

        Read(BooleanSupplier mayGoOn) {
            this.mayGoOn = mayGoOn;
        }
    }

    WaitingReads(Environment environment) {
        this.loop = environment.loop();
        this.waits = Counter.builder("minitable.tablet.commit.read.waits")
                .description("Times that a read or a pin had to wait for a commit")
                .register(environment.meters());
        Gauge.builder("minitable.tablet.commit.waiting.reads", () -> count)
                .description("Reads and pins that wait for a commit")
                .register(environment.meters());
    }

    /** Completes once the condition has held, now or after an entry of the tablet. Fails with 53000 if that takes too long. */
    CompletableFuture<Void> until(long tabletId, BooleanSupplier condition) {
        if (condition.getAsBoolean()) {
            return Futures.done();
        }
        if (count >= MAX_READS) {
            return CompletableFuture.failedFuture(
                    SqlState.OVERLOADED.error("too many reads wait for commits on the server of tablet " + tabletId));
        }
        var read = new Read(condition);
        byTablet.computeIfAbsent(tabletId, _ -> new LinkedHashSet<>()).add(read);
        count++;
        waits.increment();
        Loop.Timer timer = loop.schedule(
                MAX_WAIT,
                () -> end(
                        tabletId,
                        read,
                        SqlState.OVERLOADED.error(
                                "tablet " + tabletId
                                        + " cannot be read until a commit that has locked its rows has ended",
                                "The commit is very large, or the tablet that decides it is unavailable. Try again.")));
        return read.done.whenComplete((_, _) -> timer.cancel());
    }

    void recheck(long tabletId) {
        for (Read read : of(tabletId)) {
            if (read.mayGoOn.getAsBoolean()) {
                end(tabletId, read, null);
            }
        }
    }

    /** For a replica that may never see those commits end. */
    void turnAway(long tabletId) {
        of(tabletId).forEach(read -> end(tabletId, read, new NotLeaderException(null)));
    }

    private List<Read> of(long tabletId) {
        SequencedSet<Read> reads = count == 0 ? null : byTablet.get(tabletId);
        return reads == null ? List.of() : List.copyOf(reads);
    }

    /** The read goes on in a task of its own, since the replica may be in the middle of an entry. */
    private void end(long tabletId, Read read, @Nullable MinitableException failure) {
        SequencedSet<Read> reads = byTablet.get(tabletId);
        if (reads != null && reads.remove(read)) {
            count--;
            if (reads.isEmpty()) {
                byTablet.remove(tabletId);
            }
            loop.execute(() -> {
                if (failure == null) {
                    Futures.complete(read.done);
                } else {
                    read.done.completeExceptionally(failure);
                }
            });
        }
    }
}
