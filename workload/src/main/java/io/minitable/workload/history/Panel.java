package io.minitable.workload.history;

import org.jspecify.annotations.Nullable;

/**
 * What a dashboard's query means, apart from how SQL says it. A null filter lets every row pass.
 *
 * @param tld the first label of the key, which has its host reversed
 * @param fetchedFrom with {@code fetchedTo}, which is not included, a window in microseconds since the Unix epoch
 * @param top if above 0, only this many groups: those with the highest values, and among equals the first by name
 */
public record Panel(
        Dimension groupBy,
        Measure measure,
        @Nullable String lang,
        @Nullable String mime,
        @Nullable Integer status,
        @Nullable String tld,
        @Nullable Integer minBytes,
        @Nullable Long fetchedFrom,
        @Nullable Long fetchedTo,
        int top) {

    /** An hour is named by its first second since the Unix epoch. */
    public enum Dimension {
        LANG,
        MIME,
        STATUS,
        HOST,
        HOUR
    }

    public enum Measure {
        COUNT,
        TOTAL_BYTES,
        MEAN_BYTES,
        MEDIAN_BYTES,
        DISTINCT_HOSTS
    }
}
