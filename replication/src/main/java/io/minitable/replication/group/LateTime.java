package io.minitable.replication.group;

/**
 * Tells a node that keeps being late from one that was late once. A delay of 120 ms that is seen at 1,000 ms says that the node was late
 * from 880 to 1,000. Such spans add up, each instant once, and the time between them pays the sum off.
 *
 * <p>Only delays above a <em>limit</em> count. There are two sums, and one delay that is over when it is first seen fills neither.
 */
final class LateTime {
    static final double UNBROKEN_LIMITS = 1.75;

    /** For a node that is late without a break: it fills 0.75 limits after the first sign. */
    private final Sum unbroken = new Sum(1, UNBROKEN_LIMITS, 4);

    /** For one that is late again and again: three long stalls within seconds fill it. */
    private final Sum recurring = new Sum(4, 9, 20);

    private long countedUntilNanos;

    LateTime(long nowNanos) {
        this.countedUntilNanos = nowNanos;
    }

    private static final class Sum {
        private final int mostLimitsAtOnce;
        private final double limitsWhenFull;
        private final int calmForEachNano;
        private long nanos;

        Sum(int mostLimitsAtOnce, double limitsWhenFull, int calmForEachNano) {
            this.mostLimitsAtOnce = mostLimitsAtOnce;
            this.limitsWhenFull = limitsWhenFull;
            this.calmForEachNano = calmForEachNano;
        }

        boolean add(long calmNanos, long lateNanos, long limitNanos) {
            long fullNanos = (long) (limitsWhenFull * limitNanos);
            long leftNanos = Math.max(0, nanos - calmNanos / calmForEachNano);
            nanos = Math.min(fullNanos, leftNanos + Math.min(lateNanos, mostLimitsAtOnce * limitNanos));
            return nanos == fullNanos;
        }
    }

    /** Takes a delay as of now, and says whether the node has been late for too long. */
    boolean add(long delayNanos, long limitNanos, long nowNanos) {
        if (delayNanos <= limitNanos) {
            return false;
        }
        long lateNanos = Math.min(delayNanos, nowNanos - countedUntilNanos);
        long calmNanos = nowNanos - countedUntilNanos - lateNanos;
        countedUntilNanos = nowNanos;
        boolean isUnbroken = unbroken.add(calmNanos, lateNanos, limitNanos);
        return recurring.add(calmNanos, lateNanos, limitNanos) || isUnbroken;
    }
}
