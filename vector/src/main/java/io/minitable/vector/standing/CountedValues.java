package io.minitable.vector.standing;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One state of all the shards together: how often each value occurs in each hash part of each scope. */
sealed interface CountedValues permits DistinctCounts, RankedValues {
    /** Changes of counts. Only wide codes have second halves. */
    @SuppressWarnings("ArrayRecordComponent")
    record Pairs(int[] scopes, int[] parts, long[] counts, long[] codes, long @Nullable [] secondHalves) {}

    void makeRoom(int scopeCount);

    /** Prepares for so many more pairs. */
    default void expect(long count) {}

    /** Tells {@code room} of a large allocation before it is made. */
    void add(Pairs pairs, LongConsumer room);

    long sizeBytes();
}
