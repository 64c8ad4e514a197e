package io.minitable.sql.execute;

import java.util.Collection;
import java.util.OptionalLong;
import java.util.Set;

/** The highest watermark that one connection has been given. Its later reads do not go below that, on any table. */
public final class SeenWatermark {
    private long highest = Long.MIN_VALUE;
    private Set<Long> tablesThere = Set.of();

    /** What these tables' watermarks must reach, unless they are known to have. */
    OptionalLong awaitedBy(Collection<Long> tableIds) {
        return tablesThere.isEmpty() || tablesThere.containsAll(tableIds)
                ? OptionalLong.empty()
                : OptionalLong.of(highest);
    }

    long highest() {
        return highest;
    }

    void note(long watermark, Collection<Long> tableIds) {
        if (watermark >= highest) {
            highest = watermark;
            tablesThere = Set.copyOf(tableIds);
        }
    }
}
