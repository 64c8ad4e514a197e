package io.minitable.vector.standing;

import io.minitable.protocol.GroupChanges;
import io.minitable.vector.page.Page;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/** How the totals of the merged rows are made from the shards' answers. */
sealed interface Totals permits SummedTotals, TotalsByShard {
    /** One shard's answer, and the row of each of its groups. */
    @SuppressWarnings("ArrayRecordComponent")
    record Answer(GroupChanges changes, int[] rows) {
        /** The rows of a page of totals, whose first column numbers consecutive groups. */
        int[] rowsOf(Page totals) {
            int first = totals.rowCount() == 0
                    ? 0
                    : (int) totals.columns().getFirst().values()[0];
            return Arrays.copyOfRange(rows, first, first + totals.rowCount());
        }
    }

    /**
     * Takes in an answer of each shard, and writes no merged column yet.
     *
     * @param changedRows has the answers' rows, and gets any others that change
     * @param room is told how many more bytes than {@link #sizeBytes} are needed. It may throw
     */
    void take(List<Answer> answers, int rowCount, BitSet changedRows, LongConsumer room);

    /** Writes these rows of the merged columns. It is false if a total can no longer be trusted. The checkpoint may throw. */
    boolean settle(int[] changedRows, Runnable checkpoint);

    /** Whether any shard has rows in a row's group. */
    boolean isLive(int row);

    /** Without the merged columns. */
    long sizeBytes();
}
