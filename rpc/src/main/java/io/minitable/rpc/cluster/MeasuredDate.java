package io.minitable.rpc.cluster;

import io.minitable.protocol.ExpiryRule;
import java.util.concurrent.TimeUnit;

/**
 * The rule for all that is deleted by its age. The <em>measured date</em> begins at the cluster's first date, and moves only as
 * the monotonic clock of some running node does, or when an operator accepts the machines' date. So it leaves out a leap of every
 * date, and also a stop of every node, which looks the same.
 */
public final class MeasuredDate {
    /** So that a restart needs no operator, one of so many parts of a life goes unmeasured, within the bounds below. */
    private static final int PARTS_OF_A_LIFE = 1_000;

    private static final long LEAST_SLACK_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final long MOST_SLACK_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final int DAYS_A_MONTH = 30;

    private MeasuredDate() {}

    /** How much of the time that no node has measured does not count towards a life of this length: all of it, or none. */
    public static long doubtedMicros(long unmeasuredMicros, long lifeMicros) {
        long slackMicros = Math.clamp(lifeMicros / PARTS_OF_A_LIFE, LEAST_SLACK_MICROS, MOST_SLACK_MICROS);
        return unmeasuredMicros > slackMicros ? unmeasuredMicros : 0;
    }

    public static long lifeMicros(ExpiryRule rule) {
        return TimeUnit.DAYS.toMicros((long) DAYS_A_MONTH * rule.getMonths()) + rule.getMicros();
    }
}
