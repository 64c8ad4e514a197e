package io.minitable.query.execute;

import io.minitable.core.Rate;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The session's settings that bear on a query.
 *
 * @param sample {@code minitable.sample}; null for {@code off}
 * @param markStale whether {@code minitable.on_stale} is {@code mark}
 * @param allowLargeScans {@code minitable.allow_large_scans}: whether an exact query may read any amount of the source
 */
public record ReadSettings(
        @Nullable Rate sample,
        Duration maxStaleness,
        boolean markStale,
        OptionalLong minWatermark,
        OptionalLong readAt,
        boolean allowLargeScans) {
    public static final ReadSettings DEFAULTS =
            new ReadSettings(null, Duration.ofSeconds(10), false, OptionalLong.empty(), OptionalLong.empty(), false);

    public ReadSettings withSample(@Nullable Rate rate) {
        return new ReadSettings(rate, maxStaleness, markStale, minWatermark, readAt, allowLargeScans);
    }
}
