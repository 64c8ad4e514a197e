package io.minitable.query.execute;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link AutomaticRate} of one {@link Panel} from reading the source in vain at every refresh. Any thread may call.
 *
 * <p>One slow read says little, so it pauses nothing. Each further one in a row pauses the panel's reads for a growing multiple of the time
 * that it wasted: reads that are stopped after 10 s are followed by pauses of 0, 40, 160 and then 300 s. Reads that overlap count once,
 * one read at a time tries again after a pause, and a success forgets all.
 */
final class SourceBackoff {
    static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

    private static final int GROWTH = 4;
    private static final int MOST_TIMES_WASTED = 30;

    private final Ticker ticker;
    private @Nullable Failures failures;

    /** Why the source gave no answer. */
    enum Cause {
        TOO_SLOW,
        /** It is over the scan limit, or cannot be read at the query's watermark. */
        NOT_ALLOWED
    }

    /** @param nextFactor how many times its wasted time the next failure pauses for */
    private record Failures(Cause cause, int nextFactor, long endedNanos, long wastedNanos, long pausedUntilNanos) {}

    SourceBackoff(Ticker ticker) {
        this.ticker = ticker;
    }

    /** Empty if the source may be asked. */
    synchronized Optional<Cause> pause() {
        return Optional.ofNullable(failures)
                .filter(known -> known.pausedUntilNanos - ticker.read() > 0)
                .map(Failures::cause);
    }

    /** Null if there were none lately. */
    private @Nullable Failures recentFailures() {
        return failures != null && ticker.read() - failures.endedNanos < 2 * LONGEST_PAUSE.toNanos() ? failures : null;
    }

    /** One try at the source. */
    final class Attempt {
        private final long beganNanos = ticker.read();

        /** After a pause, the others go on waiting for as long as this read may take. */
        void beginsToScan() {
            synchronized (SourceBackoff.this) {
                Failures known = recentFailures();
                if (known != null && known.nextFactor != GROWTH) {
                    failures = new Failures(
                            known.cause,
                            known.nextFactor,
                            known.endedNanos,
                            known.wastedNanos,
                            beganNanos + known.wastedNanos);
                }
            }
        }

        void succeeded() {
            synchronized (SourceBackoff.this) {
                failures = null;
            }
        }

        void failed(Cause cause, Duration leastPause) {
            long now = ticker.read();
            long wasted = now - beganNanos;
            synchronized (SourceBackoff.this) {
                Failures known = recentFailures();
                if (known == null || beganNanos - known.endedNanos >= 0) {
                    int factor = known == null ? 0 : known.nextFactor;
                    failures = new Failures(
                            cause,
                            Math.clamp((long) GROWTH * factor, GROWTH, MOST_TIMES_WASTED),
                            now,
                            wasted,
                            now + Math.clamp(factor * wasted, leastPause.toNanos(), LONGEST_PAUSE.toNanos()));
                }
            }
        }
    }
}
