package io.minitable.client;

import io.minitable.rpc.Loop;
import java.time.Duration;

/**
 * Finds out whether a client's messages stand in a queue that all its servers share, such as that of a network with few packets a
 * second, and how many a second get through. A <i>message</i> is all that leaves for one server at one time.
 *
 * <p>One slow server delays only its own answers. So time is cut into <i>periods</i>, each of which ends once several servers have
 * answered writes that were sent in it. If even the quickest of those answers was late, in two periods running, the queue is shared. The limit then falls a
 * little below the rate at which messages were answered, and it rises again with each period that finds no queue. On the loop only.
 */
final class Congestion {
    private static final int SERVERS_A_PERIOD = 8;
    private static final long SHORTEST_PERIOD_NANOS = Duration.ofMillis(50).toNanos();
    private static final long LEAST_QUEUE_NANOS = Duration.ofMillis(15).toNanos();

    /** The quickest answer of all is remembered for between one and two times this. */
    private static final long BASE_NANOS = Duration.ofSeconds(30).toNanos();

    /** What no period has confirmed for so long counts no more. */
    private static final long STALE_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long MAX_COMMON_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** A thousand servers still get two a second each, and a few servers are never held up. */
    private static final double LEAST_MESSAGES_A_SECOND = 2_000;

    private static final double FALL = 0.85;

    /** Times the periods since the last queue, so the limit is probed gently, and one that is no longer needed soon ends. */
    private static final double RISE = 0.01;

    private static final int MAX_COUNTED_PERIODS = 50;

    private final Loop loop;
    private double messagesASecond = Double.POSITIVE_INFINITY;
    private long commonDelayNanos;
    private int calmPeriods = MAX_COUNTED_PERIODS;

    private long baseNanos = Long.MAX_VALUE;
    private long nextBaseNanos = Long.MAX_VALUE;
    private long baseSinceNanos;

    private long periodSinceNanos;
    private long quickestNanos = Long.MAX_VALUE;
    private long longestHoldNanos;
    private int answeringServers;
    private int answeredMessages;

    Congestion(Loop loop) {
        this.loop = loop;
        this.periodSinceNanos = loop.nanoTime();
        this.baseSinceNanos = periodSinceNanos;
    }

    boolean isLimiting() {
        return messagesASecond != Double.POSITIVE_INFINITY && !isStale();
    }

    double messagesASecond() {
        return messagesASecond;
    }

    /** The usual patience, or so many times the delay that all servers have lately had in common, if that is longer. */
    long patienceNanos(long usualNanos, int delays) {
        return delays * commonDelayNanos <= usualNanos || isStale() ? usualNanos : delays * commonDelayNanos;
    }

    private boolean isStale() {
        return loop.nanoTime() - periodSinceNanos > STALE_NANOS;
    }

    /** Notes how long the limit has held a message back. */
    void noteHold(long nanos) {
        longestHoldNanos = Math.max(longestHoldNanos, nanos);
    }

    void noteAnsweredMessage() {
        answeredMessages++;
    }

    /**
     * Reads are no evidence, since a read's time says little about a write's.
     *
     * @param earlierSentNanos when the latest of the server's writes that were answered before this one was sent
     */
    void noteAnsweredWrite(long sentNanos, long earlierSentNanos, long nowNanos) {
        if (sentNanos - periodSinceNanos < 0) {
            return;
        }
        quickestNanos = Math.min(quickestNanos, nowNanos - sentNanos);
        answeringServers += earlierSentNanos - periodSinceNanos < 0 ? 1 : 0;
        if (answeringServers >= SERVERS_A_PERIOD && nowNanos - periodSinceNanos >= SHORTEST_PERIOD_NANOS) {
            endPeriod(nowNanos);
        }
    }

    private void endPeriod(long nowNanos) {
        rememberBase(nowNanos);
        double answeredASecond = answeredMessages * 1e9 / (nowNanos - periodSinceNanos);
        if (quickestNanos - baseNanos > Math.max(LEAST_QUEUE_NANOS, baseNanos)) {
            // A pause of this process or of the network makes one period late, and leaves it few answers.
            if (calmPeriods == 0) {
                lowerLimit(answeredASecond);
            }
            calmPeriods = 0;
        } else {
            calmPeriods = Math.min(calmPeriods + 1, MAX_COUNTED_PERIODS);
            messagesASecond = calmPeriods > 1 && messagesASecond > 2 * answeredASecond
                    ? Double.POSITIVE_INFINITY
                    : (1 + RISE * calmPeriods) * messagesASecond;
        }
        commonDelayNanos =
                Math.min(MAX_COMMON_DELAY_NANOS, Math.max(quickestNanos + longestHoldNanos, commonDelayNanos * 7 / 8));
        periodSinceNanos = nowNanos;
        quickestNanos = Long.MAX_VALUE;
        longestHoldNanos = 0;
        answeringServers = 0;
        answeredMessages = 0;
    }

    private void lowerLimit(double answeredASecond) {
        if (messagesASecond == LEAST_MESSAGES_A_SECOND) {
            // Sending less has not helped, so this is how long writes take now.
            baseNanos = quickestNanos;
            nextBaseNanos = quickestNanos;
        }
        messagesASecond = Math.max(LEAST_MESSAGES_A_SECOND, FALL * Math.min(messagesASecond, answeredASecond));
    }

    private void rememberBase(long nowNanos) {
        if (nowNanos - baseSinceNanos > BASE_NANOS) {
            baseSinceNanos = nowNanos;
            baseNanos = nextBaseNanos;
            nextBaseNanos = Long.MAX_VALUE;
        }
        baseNanos = Math.min(baseNanos, quickestNanos);
        nextBaseNanos = Math.min(nextBaseNanos, quickestNanos);
    }
}
