package io.minitable.query.fetch;

import java.time.Duration;

/** Hears of each answer that a shard or a tablet gives to one query, and of each read that an automatic rate tries, for {@code EXPLAIN ANALYZE}. Any thread may call it. */
public interface Trace {
    Trace NONE = _ -> {};

    /**
     * One partial query's answer.
     *
     * @param read the name that the plan gives to the read
     * @param time from the request to the last page
     */
    record Part(String read, String place, String server, long rows, Duration time, boolean isReused) {}

    void answered(Part part);

    /**
     * Notes what has come of one read.
     *
     * @param read such as {@code the 1% sample}
     * @param outcome such as {@code accepted}
     */
    default void tried(String read, String outcome) {}
}
