package io.minitable.vector.relational;

import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** For each row, a row of another relation, or {@link #NONE}. It grows as needed. */
final class RowMap {
    static final int NONE = -1;

    private int[] targets = {};
    private int size;

    /** The latest question to {@link #pointingAt} and its answer, since the columns of a relation mostly change together. */
    private @Nullable BitSet asked;

    private BitSet answered = new BitSet();

    int size() {
        return size;
    }

    int get(int row) {
        return row < size ? targets[row] : NONE;
    }

    int[] get(int[] rows) {
        int[] found = Heap.ints(rows.length);
        for (int i = 0; i < found.length; i++) {
            found[i] = get(rows[i]);
        }
        return found;
    }

    void set(int row, int target) {
        if (row >= targets.length) {
            targets = Heap.copyOf(targets, row + row / 4 + 16);
            Arrays.fill(targets, size, targets.length, NONE);
        }
        targets[row] = target;
        size = Math.max(size, row + 1);
        asked = null;
    }

    /** The rows rise. */
    void set(int[] rows, int[] theirTargets) {
        for (int i = rows.length - 1; i >= 0; i--) {
            set(rows[i], theirTargets[i]);
        }
    }

    void add(int target) {
        set(size, target);
    }

    /** Takes over the array, and says whether that differs from what it had. */
    boolean replace(int[] all) {
        boolean differs = !Arrays.equals(targets, 0, size, all, 0, all.length);
        targets = all;
        size = all.length;
        asked = null;
        return differs;
    }

    void clear() {
        replace(new int[0]);
    }

    /** The rows whose targets are in a set, which nobody changes. */
    BitSet pointingAt(BitSet wanted) {
        if (!wanted.equals(asked)) {
            answered = new BitSet();
            for (int row = size - 1; row >= 0; row--) {
                if (targets[row] != NONE && wanted.get(targets[row])) {
                    answered.set(row);
                }
            }
            asked = wanted;
        }
        return answered;
    }

    long sizeBytes() {
        return (long) Integer.BYTES * targets.length + RowSets.sizeBytes(answered);
    }
}
