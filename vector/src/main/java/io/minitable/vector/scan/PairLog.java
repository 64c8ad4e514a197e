package io.minitable.vector.scan;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Arrays;

/**
 * The latest rows that were added to a state of counted values or removed from it, in order. A reader that has the pairs as they were
 * at some length of the log replays the rest.
 */
final class PairLog {
    private static final int MIN_ENTRIES = 2 * Selection.BATCH_ROWS;

    /** Several minutes of the changes to a shard of 20 million rows, in 12 MB. */
    private static final int MAX_ENTRIES = 1 << 20;

    /** A removal has the complement of its group. */
    private int[] groups = {};

    private long[] values = {};
    private int size;
    private long forgotten;

    /** Notes up to a batch of rows, and forgets the older half of the log once that has about so many. */
    void append(int[] moreGroups, long[] moreValues, int sign, int count, long limit) {
        if (size + count > Math.clamp(limit, MIN_ENTRIES, MAX_ENTRIES)) {
            int dropped = size / 2;
            size -= dropped;
            forgotten += dropped;
            System.arraycopy(groups, dropped, groups, 0, size);
            System.arraycopy(values, dropped, values, 0, size);
        }
        groups = Ints.ensureCapacity(groups, size + count, size / 2);
        values = Longs.ensureCapacity(values, size + count, size / 2);
        System.arraycopy(moreValues, 0, values, size, count);
        for (int i = 0; i < count; i++) {
            groups[size++] = sign > 0 ? moreGroups[i] : ~moreGroups[i];
        }
    }

    /** With the entries that it has forgotten. */
    long length() {
        return forgotten + size;
    }

    boolean reachesBackTo(long length) {
        return forgotten <= length && length <= length();
    }

    /** Gives the entries after a length that it {@link #reachesBackTo reaches back to}, with counts of 1 and -1. */
    void replay(long length, PairCounts.Batches batches) {
        for (int from = (int) (length - forgotten); from < size; from += Selection.BATCH_ROWS) {
            int to = Math.min(size, from + Selection.BATCH_ROWS);
            int[] some = Arrays.copyOfRange(groups, from, to);
            int[] counts = new int[some.length];
            for (int i = 0; i < some.length; i++) {
                counts[i] = some[i] < 0 ? -1 : 1;
                some[i] = some[i] < 0 ? ~some[i] : some[i];
            }
            batches.accept(some, Arrays.copyOfRange(values, from, to), counts, some.length);
        }
    }

    long sizeBytes() {
        return (long) (Integer.BYTES + Long.BYTES) * groups.length;
    }
}
