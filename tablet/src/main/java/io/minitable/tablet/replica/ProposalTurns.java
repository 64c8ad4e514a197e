package io.minitable.tablet.replica;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Pace;
import io.minitable.rpc.ReadTurns;
import io.minitable.rpc.cluster.ClusterClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * When a node's leaders propose. Busy nodes all do so at the same instants, so that one sync covers a node's own entries
 * and those of its peers. While commits are slow, the interval doubles, which keeps the instants shared and lets an
 * overloaded machine do less for each write.
 *
 * <p>A node that takes many writes for which nobody waits gives those <i>long turns</i>, of the longest interval. It reads their
 * sockets only then, and proposes right after. Urgent writes keep the short turns, on whose instants the long ones fall too.
 */
final class ProposalTurns {
    private static final int MAX_STRETCH = 4;
    private static final int STEPS_AN_INTERVAL = 128;

    /** About so many of the latest requests decide whether the node hurries. */
    private static final int JUDGED_REQUESTS = 64;

    /** Callers that have more than this in hand would saturate the node, which then needs the CPU that turns save. */
    private static final int MAX_HURRIED_WRITES = 64;

    /** Callers that keep a schedule also write right after an answer, whenever they are behind it. */
    private static final int AWAITED_FOR_EACH_OTHER = 3;

    /** With fewer, the loop is mostly idle, and a long turn would cost each write more time than it saves the node CPU. */
    private static final int LEAST_REQUESTS_A_LONG_TURN = 8;

    private static final int FEW_URGENT_WRITES = 16;

    private final Loop loop;
    private final ClusterClock clock;
    private final long shortestNanos;
    private final long longNanos;
    private final Pace pace;
    private final ReadTurns longTurns;

    /** Moves a fixed step towards each commit's time, and so finds their median. One pause would drag a mean along. */
    private long commitNanos;

    private int writesInHand;
    private int urgentInHand;

    /** The lead of the awaited requests over the others. */
    private int awaitedLead;

    ProposalTurns(Environment environment, ClusterClock clock, Duration shortestInterval) {
        this.loop = environment.loop();
        this.shortestNanos = shortestInterval.toNanos();
        this.pace = Pace.aligned(loop, this::intervalNanos, clock);
        pace.hurryWhile(this::isHurried);
        this.clock = clock;
        this.longNanos = MAX_STRETCH * shortestNanos;
        this.longTurns = new ReadTurns(
                environment, longNanos, LEAST_REQUESTS_A_LONG_TURN, Pace.aligned(loop, () -> longNanos, clock));
    }

    /** Whether most callers wait for their answers before they write again. Holding their writes would gather no others. */
    boolean isHurried() {
        return awaitedLead > JUDGED_REQUESTS / 2 && writesInHand <= MAX_HURRIED_WRITES;
    }

    /** A turn leaves time for its entries to commit, and for their clients to send the next writes. */
    private long intervalNanos() {
        long nanos = shortestNanos;
        // Long turns' commits are slow by design, and a few urgent writes between them cost little.
        if (takesLongTurns() && urgentInHand <= FEW_URGENT_WRITES) {
            return nanos;
        }
        while (nanos < commitNanos + shortestNanos / 3 && nanos < MAX_STRETCH * shortestNanos) {
            nanos *= 2;
        }
        return nanos;
    }

    /** Overlapping writes are the sign that waiting for more of them pays. */
    void track(CompletableFuture<?> write, boolean isAwaited, boolean isUrgent) {
        if (isUrgent) {
            urgentInHand++;
            write.thenRun(() -> urgentInHand--);
        } else {
            longTurns.noteRequest();
        }
        awaitedLead = Math.clamp(awaitedLead + (isAwaited ? 1L : -AWAITED_FOR_EACH_OTHER), 0, JUDGED_REQUESTS);
        if (writesInHand++ > 0) {
            pace.markBusy();
        }
        write.thenRun(() -> writesInHand--);
    }

    /** Notes how long an entry takes that is proposed now, and is so small that its size plays no part. */
    void time(CompletableFuture<?> commit) {
        long startNanos = loop.nanoTime();
        commit.thenRun(() -> {
            long tookNanos = Math.min(loop.nanoTime() - startNanos, MAX_STRETCH * shortestNanos);
            commitNanos += Long.signum(tookNanos - commitNanos) * shortestNanos / STEPS_AN_INTERVAL;
        });
    }

    void atNextTurn(Runnable propose) {
        pace.atNextTurn(propose);
    }

    boolean takesLongTurns() {
        return longTurns.isOn();
    }

    /**
     * The entries of a long turn are synced together, three eighths into it. By then every node has read its sockets and sent its own.
     * Those of a node whose clock is ahead may come an eighth before the turn.
     */
    long syncHoldNanos() {
        if (!takesLongTurns()) {
            return 0;
        }
        long nowNanos = TimeUnit.MICROSECONDS.toNanos(clock.lowerBoundMicros());
        return Math.max(0, longNanos / 2 - (nowNanos + longNanos / 8) % longNanos);
    }

    /** Only while it {@link #takesLongTurns}. */
    void atNextLongTurn(Runnable propose) {
        longTurns.afterNextReading(propose);
    }
}
