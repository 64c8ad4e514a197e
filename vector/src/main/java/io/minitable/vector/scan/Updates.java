package io.minitable.vector.scan;

import io.minitable.vector.simd.Packing;
import java.util.Arrays;

/** The group of each row of a batch. That all are in one group is common, and lets an aggregate stay in registers. */
final class Updates {
    static final int SEVERAL = -1;

    private final int[] groups = new int[Selection.BATCH_ROWS];
    private int count;
    private int only;
    private boolean written;

    void allIn(int group, int rowCount) {
        count = rowCount;
        only = group;
        written = false;
    }

    /** The array in which the caller writes the groups. */
    int[] several(int rowCount) {
        count = rowCount;
        only = SEVERAL;
        written = true;
        return groups;
    }

    /** Becomes the rows of another that a mask has. */
    void select(Updates all, long[] mask, int rowCount) {
        if (all.only != SEVERAL) {
            allIn(all.only, rowCount);
            return;
        }
        int[] out = several(rowCount);
        for (int i = 0, next = 0; i < Selection.MASK_WORDS; i++) {
            Packing.pack(all.groups, i * Long.SIZE, mask[i], out, next);
            next += Long.bitCount(mask[i]);
        }
    }

    int count() {
        return count;
    }

    /** The group of every row, or {@link #SEVERAL}. */
    int only() {
        return only;
    }

    int[] groups() {
        if (!written) {
            Arrays.fill(groups, 0, count, only);
            written = true;
        }
        return groups;
    }
}
