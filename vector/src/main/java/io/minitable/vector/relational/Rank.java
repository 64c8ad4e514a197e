package io.minitable.vector.relational;

import com.google.common.base.Enums;
import java.util.Locale;
import java.util.Optional;

/** The ways to number the sorted rows of a partition, each named as its window function. None depends on any later row. */
enum Rank {
    ROW_NUMBER,
    RANK,
    DENSE_RANK;

    static Optional<Rank> named(String function) {
        return Enums.getIfPresent(Rank.class, function.toUpperCase(Locale.ROOT)).toJavaUtil();
    }

    long at(WindowCursor cursor) {
        return switch (this) {
            case ROW_NUMBER -> cursor.place - cursor.partitionStart + 1L;
            case RANK -> cursor.peerStart - cursor.partitionStart + 1L;
            case DENSE_RANK -> cursor.peerGroups;
        };
    }
}
