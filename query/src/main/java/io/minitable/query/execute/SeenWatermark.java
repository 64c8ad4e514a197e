package io.minitable.query.execute;

import java.util.Collection;
import java.util.OptionalLong;
import java.util.Set;

/** The highest watermark that one connection has been given. Its later reads do not go below that, on any table. */
public final class SeenWatermark {
    private static final long NO_TABLE = -1;

    private long highest = Long.MIN_VALUE;
    private Set<Long> tablesThere = Set.of();

    /** What these tables' watermarks must reach, unless they are known to have. */
    OptionalLong awaitedBy(Collection<Long> tableIds) {
        return tablesThere.isEmpty() || tablesThere.containsAll(tableIds)
                ? OptionalLong.empty()
                : OptionalLong.of(highest);
    }

    public long highest() {
        return highest;
    }

    /** Starts afresh for a pooler's next client, who may have been given a watermark by tables that are not known. */
    public void handOver(OptionalLong watermark) {
        if (!watermark.equals(OptionalLong.of(highest))) {
            highest = watermark.orElse(Long.MIN_VALUE);
            tablesThere = watermark.isPresent() ? Set.of(NO_TABLE) : Set.of();
        }
    }

    void note(long watermark, Collection<Long> tableIds) {
        if (watermark >= highest) {
            highest = watermark;
            tablesThere = Set.copyOf(tableIds);
        }
    }

    /** The connection has read the source at a timestamp that no table's samples are known to have reached. */
    void noteAheadOfSamples(long timestamp) {
        note(timestamp, Set.of(NO_TABLE));
    }
}
