package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.SampleView;
import io.minitable.rpc.cluster.WatermarkReading;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * A watermark's age at one moment, and whether the analyst accepts it.
 *
 * @param isAgeKnown false if the cluster's clock has had a break since the watermark, or a table's own time began later
 */
record Freshness(
        long watermark, long ageMillis, boolean isAgeKnown, boolean isBeforeBreak, boolean isStale, Duration limit) {
    /** Stands for an age that has no known bound: about a century. */
    private static final long UNKNOWN_AGE_MILLIS = Duration.ofDays(36_500).toMillis();

    static Freshness now(SampleView view, ReadSettings settings) {
        return now(view.reading(), view.watermark(), settings);
    }

    static Freshness now(WatermarkReading reading, long watermark, ReadSettings settings) {
        OptionalLong micros = reading.maxAgeMicros(watermark);
        long millis = micros.isPresent() ? Math.ceilDiv(micros.getAsLong(), 1_000) : UNKNOWN_AGE_MILLIS;
        Duration limit = settings.maxStaleness();
        return new Freshness(
                watermark,
                millis,
                micros.isPresent(),
                micros.isEmpty() && reading.isBeforeBreak(watermark),
                micros.isEmpty() || millis > limit.toMillis(),
                limit);
    }

    /** The age of an answer that is being computed, which the analyst still accepts. */
    static Freshness ofAnswer(SampleView view, ReadSettings settings) {
        Freshness freshness = now(view, settings);
        view.requireFresh().run();
        return freshness;
    }

    /** A query has taken so long that its answer would be stale, though the sample was not behind. */
    @SuppressWarnings("serial")
    static final class Outlasted extends MinitableException {
        Outlasted(long tookMillis, Duration limit) {
            super(
                    SqlState.OVERLOADED,
                    "the query has run for %d ms, so its answer would be older than minitable.max_staleness, %d ms"
                            .formatted(tookMillis, limit.toMillis()),
                    "Raise minitable.max_staleness, use a smaller sample, or SET minitable.on_stale = 'mark'.");
        }
    }

    /** As {@link #requireAccepted}, but blames the query if it has added more to the age than the watermark began with. */
    void requireAcceptedSince(Freshness first, ReadSettings settings) {
        long tookMillis = ageMillis - first.ageMillis;
        if (isStale && isAgeKnown && !settings.markStale() && tookMillis > first.ageMillis) {
            throw new Outlasted(tookMillis, limit);
        }
        requireAccepted(settings);
    }

    Freshness requireAccepted(ReadSettings settings) {
        if (isStale && !settings.markStale()) {
            if (!isAgeKnown && !isBeforeBreak) {
                throw SqlState.TOO_STALE.error(
                        "the watermark %d is from before the table was made or truncated, or before its tablets' time began anew"
                                .formatted(watermark),
                        "Read at a later timestamp, in a new transaction.");
            }
            String age = isAgeKnown ? ageMillis + " ms old" : "from before a break in the cluster's clock";
            throw SqlState.TOO_STALE.error(
                    "the sample is too stale: its watermark is %s, and minitable.max_staleness is %d ms"
                            .formatted(age, limit.toMillis()),
                    "Raise minitable.max_staleness, or SET minitable.on_stale = 'mark' to get the answer anyway.");
        }
        return this;
    }

    /** A bound on the age in so many milliseconds. */
    Freshness olderBy(long millis) {
        return new Freshness(watermark, ageMillis + millis, isAgeKnown, isBeforeBreak, isStale, limit);
    }

    Notice notice(Origins origins) {
        return new Notice(
                isStale,
                "sample=" + (origins.rates().isEmpty() ? "off" : origins.largestRate()) + " watermark=" + watermark
                        + " age_ms=" + ageMillis + " stale=" + isStale
                        + (origins.sites().isEmpty() ? "" : " by=" + String.join(";", origins.sites())));
    }
}
