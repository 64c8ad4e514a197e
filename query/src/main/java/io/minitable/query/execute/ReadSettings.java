package io.minitable.query.execute;

import com.google.common.collect.Comparators;
import io.minitable.core.Rate;
import io.minitable.estimate.Scrutiny;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The session's settings that bear on a query.
 *
 * @param sample {@code minitable.sample}; null for {@code off}
 * @param markStale whether {@code minitable.on_stale} is {@code mark}
 * @param allowLargeScans {@code minitable.allow_large_scans}: whether an exact query may read any amount of the source
 * @param auto null unless {@code minitable.sample} is {@code auto} or {@code best}. Until a sample is tried, {@code sample} is then a stand-in below 100%, so that whatever
 *     a session with a sample may not do stays forbidden
 */
public record ReadSettings(
        @Nullable Rate sample,
        Duration maxStaleness,
        boolean markStale,
        OptionalLong minWatermark,
        OptionalLong readAt,
        boolean allowLargeScans,
        @Nullable Auto auto) {
    public static final ReadSettings DEFAULTS = new ReadSettings(
            null, Duration.ofSeconds(10), false, OptionalLong.empty(), OptionalLong.empty(), false, null);

    /**
     * What an automatic rate must meet.
     *
     * @param maxError {@code minitable.max_error}, which is a percentage as a rate is
     * @param ceiling the user's limit on {@code minitable.sample}, if any. With one, a table that has a sample is never read at the source
     * @param isSaved whether the query's rows are written to a table. Those are never rough, and have no blank cells
     * @param isBest whether it is {@code best}, which shows figures up to {@link #ROUGHEST} where nothing meets {@code maxError}
     */
    public record Auto(Rate maxError, @Nullable Rate ceiling, boolean isSaved, boolean isBest) {
        static final Rate ROUGHEST = Rate.parse("25%");

        public static final Rate STAND_IN = Rate.parse("1%");

        public Auto(Rate maxError, @Nullable Rate ceiling, boolean isBest) {
            this(maxError, ceiling, false, isBest);
        }

        double maxFraction() {
            return maxError.fraction().doubleValue();
        }

        /** The last resort shows a figure with this relative error, though it misses {@link #maxError}. */
        double roughest() {
            return isBest ? ROUGHEST.fraction().doubleValue() : 0;
        }
    }

    Scrutiny scrutiny() {
        return auto == null ? Scrutiny.FIXED_RATE : auto.isBest ? Scrutiny.BEST : Scrutiny.AUTO;
    }

    /** For a query whose rows are written to a table. */
    public ReadSettings forSaving() {
        Auto saving = auto == null ? null : new Auto(auto.maxError, auto.ceiling, true, false);
        return new ReadSettings(sample, maxStaleness, markStale, minWatermark, readAt, allowLargeScans, saving);
    }

    /** These settings with a fixed rate, or none. */
    public ReadSettings withSample(@Nullable Rate rate) {
        return new ReadSettings(rate, maxStaleness, markStale, minWatermark, readAt, allowLargeScans, null);
    }

    /** These settings, but an automatic rate reads no larger sample than this, and not the source. */
    ReadSettings atMost(Rate rate) {
        if (auto == null) {
            return this;
        }
        Rate ceiling = auto.ceiling == null ? rate : Comparators.min(auto.ceiling, rate);
        Auto limited = new Auto(auto.maxError, ceiling, auto.isSaved, auto.isBest);
        return new ReadSettings(sample, maxStaleness, markStale, minWatermark, readAt, allowLargeScans, limited);
    }

    /** These settings with the rate that the automatic one is trying. */
    ReadSettings trying(Rate rate) {
        return new ReadSettings(rate, maxStaleness, markStale, minWatermark, readAt, allowLargeScans, auto);
    }

    /** Without what only bears on the watermark, so that sessions which differ in that share their plans. */
    ReadSettings forPlanning() {
        return new ReadSettings(
                sample,
                DEFAULTS.maxStaleness,
                false,
                OptionalLong.empty(),
                OptionalLong.empty(),
                allowLargeScans,
                auto);
    }

    public ReadSettings allowingLargeScans() {
        return new ReadSettings(sample, maxStaleness, markStale, minWatermark, readAt, true, auto);
    }

    public ReadSettings withMaxStaleness(Duration most) {
        return new ReadSettings(sample, most, markStale, minWatermark, readAt, allowLargeScans, auto);
    }

    public ReadSettings markingStale() {
        return new ReadSettings(sample, maxStaleness, true, minWatermark, readAt, allowLargeScans, auto);
    }

    ReadSettings readingAt(long watermark) {
        return new ReadSettings(
                sample, maxStaleness, markStale, minWatermark, OptionalLong.of(watermark), allowLargeScans, auto);
    }

    public ReadSettings withMinWatermark(long minimum) {
        return new ReadSettings(
                sample, maxStaleness, markStale, OptionalLong.of(minimum), readAt, allowLargeScans, auto);
    }
}
