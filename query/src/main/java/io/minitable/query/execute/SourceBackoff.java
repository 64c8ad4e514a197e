package io.minitable.query.execute;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the panels of a gateway's {@link AutomaticRate} from reading the source in vain at every refresh. Any thread may call.
 *
 * <p>One slow read says little, so it pauses nothing. Each further one in a row pauses the panel's reads for a growing multiple of the time
 * that it wasted: reads that are stopped after 10 s are followed by pauses of 0, 40, 160 and then 300 s. Reads that overlap count once,
 * one read at a time tries again after a pause, and a success forgets all.
 */
final class SourceBackoff {
    static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

    private static final int GROWTH = 4;
    private static final int MOST_TIMES_WASTED = 30;
    private static final int MAX_PANELS = 50_000;

    private final Ticker ticker;
    private final Map<RateChoices.Key, Failures> failures;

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
        this.failures = CacheBuilder.newBuilder()
                .ticker(ticker)
                .maximumSize(MAX_PANELS)
                .expireAfterWrite(LONGEST_PAUSE.multipliedBy(2))
                .<RateChoices.Key, Failures>build()
                .asMap();
    }

    /** Empty if the source may be asked. */
    Optional<Cause> pauseOf(RateChoices.Key panel) {
        return Optional.ofNullable(failures.get(panel))
                .filter(known -> known.pausedUntilNanos - ticker.read() > 0)
                .map(Failures::cause);
    }

    /** One try at the source. */
    final class Attempt {
        private final RateChoices.Key panel;
        private final long beganNanos = ticker.read();

        Attempt(RateChoices.Key panel) {
            this.panel = panel;
        }

        /** After a pause, the others go on waiting for as long as this read may take. */
        void beginsToScan() {
            failures.computeIfPresent(
                    panel,
                    (_, known) -> known.nextFactor == GROWTH
                            ? known
                            : new Failures(
                                    known.cause,
                                    known.nextFactor,
                                    known.endedNanos,
                                    known.wastedNanos,
                                    beganNanos + known.wastedNanos));
        }

        void succeeded() {
            failures.remove(panel);
        }

        void failed(Cause cause, Duration leastPause) {
            long now = ticker.read();
            long wasted = now - beganNanos;
            failures.compute(panel, (_, known) -> {
                if (known != null && beganNanos - known.endedNanos < 0) {
                    return known;
                }
                int factor = known == null ? 0 : known.nextFactor;
                return new Failures(
                        cause,
                        Math.clamp((long) GROWTH * factor, GROWTH, MOST_TIMES_WASTED),
                        now,
                        wasted,
                        now + Math.clamp(factor * wasted, leastPause.toNanos(), LONGEST_PAUSE.toNanos()));
            });
        }
    }
}
