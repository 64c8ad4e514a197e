package io.minitable.vector.scan;

import io.minitable.rpc.methods.QueryMethods;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Stops a scan whose groups will not fit in memory, as early as that can be seen. All its threads share one. */
final class GroupLimit {
    /** With fewer groups than this, it is their states that are large, and partitions of groups would not help. */
    static final int MANY_GROUPS = 16 << 10;

    private final long maxBytes;
    private final long maxValues;
    private final Map<Groups, Long> bytesByThread = new ConcurrentHashMap<>();
    private final Map<Groups, Long> valuesByThread = new ConcurrentHashMap<>();

    /** The groups have to be {@linkplain PartitionedGroups partitioned}. */
    static final class Exceeded extends RuntimeException {
        Exceeded() {
            super(null, null, false, false);
        }
    }

    /** {@code maxValues} is that of the query's subscription. */
    GroupLimit(long maxBytes, long maxValues) {
        this.maxBytes = maxBytes;
        this.maxValues = maxValues;
    }

    /** Fails if a subscriber does not want so many groups and counted values. */
    static void requireWanted(long groups, long values, long maxValues) {
        if (maxValues > 0 && QueryMethods.VALUES_FOR_A_GROUP * groups + values > maxValues) {
            throw QueryMethods.TOO_MANY_VALUES.error("a shard has more groups or values than its gateway wants");
        }
    }

    /** Threads may have the same values, and then a subscriber measures a read for nothing. */
    private long valuesOfAllThreads(Groups groups) {
        long own = groups.fewestValues();
        if (own == 0) {
            return 0;
        }
        valuesByThread.put(groups, own);
        return valuesByThread.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Checks one thread's groups, which have been given so many of at most {@code allRows}. */
    void check(Groups groups, long rows, long allRows) {
        if (maxValues > 0) {
            requireWanted(groups.size(), valuesOfAllThreads(groups), maxValues);
        }
        if (groups.size() < MANY_GROUPS) {
            return;
        }
        bytesByThread.put(groups, groups.sizeBytes());
        long heldBytes = groups.poolBytes()
                + bytesByThread.values().stream().mapToLong(Long::longValue).sum();
        // Among n rows of g equal groups, about n * n / 2g fall into a group that has come before. Unequal groups give
        // more.
        double finalGroups = Math.min(
                (double) rows * rows / (2.0 * (rows - groups.size())), (double) allRows * groups.size() / rows);
        if (heldBytes > maxBytes
                || (heldBytes > maxBytes / 16 && finalGroups * groups.sizeBytes() / groups.size() > 2.0 * maxBytes)) {
            throw new Exceeded();
        }
    }
}
