package io.minitable.client;

/**
 * How far in the future a client's commits hold their sampled rows. With too little, a tablet aborts the commit lest it delay the
 * watermark. With too much, the caller waits for nothing. So it follows the time from a hold to its decision, as TCP's timeout follows
 * round trips. It is only a hint, on which no result depends. On the loop only.
 */
final class Lead {
    private static final long MIN_MICROS = 40_000;

    /** Tablets take no more. */
    private static final long MAX_MICROS = 10_000_000;

    /** A commit that is aborted has to be staged again, so the more it has, the longer a stall it should outlast. */
    private static final long MICROS_A_WRITE = 1;

    private static final long MICROS_A_PART = 100;
    private static final long MAX_SLACK_MICROS = 2_000_000;

    /** Each commit waits for its lead, so a long one that only faded would outlast its cause by minutes. */
    private static final long MOST_TIMES_THE_LAST = 16;

    private long meanMicros = 16_000;
    private long deviationMicros = 6_000;

    /**
     * The lead for a commit of this size. It is doubled for each time that the commit has been too slow, and so many times more. Each attempt
     * costs several syncs, so where those are slow it leaps to what the last ones would have needed.
     *
     * @param neededMicros what the commit's own renewals have shown of its servers, or 0
     */
    long micros(int parts, long writes, long neededMicros, CommitHistory history, int doublings) {
        long slackMicros = Math.min(MAX_SLACK_MICROS, MICROS_A_PART * parts + MICROS_A_WRITE * writes);
        long doubled =
                (Math.max(usualMicros(), neededMicros) + slackMicros) << Math.min(history.misses() + doublings, 16);
        return Math.min(MAX_MICROS, Math.max(doubled, 2 * history.slowNanos() / 1_000));
    }

    /** A part waits for two thirds of the lead. */
    long usualMicros() {
        return Math.max(MIN_MICROS, (meanMicros + 4 * deviationMicros) * 3 / 2);
    }

    /** Takes the time from a hold to its decision. One that met a failover counts as no more than the lead, or all would wait for it. */
    void observe(long nanos) {
        long error = Math.min(nanos / 1_000, usualMicros()) - meanMicros;
        meanMicros += error / 8;
        deviationMicros += (Math.abs(error) - deviationMicros) / 8;
        long mostMicros = Math.max(MIN_MICROS, MOST_TIMES_THE_LAST * nanos / 1_000);
        long usualMicros = usualMicros();
        if (usualMicros > mostMicros) {
            meanMicros = meanMicros * mostMicros / usualMicros;
            deviationMicros = deviationMicros * mostMicros / usualMicros;
        }
    }
}
