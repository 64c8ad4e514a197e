package io.minitable.vector.scan;

import io.minitable.vector.heap.Heap;

/**
 * When each group last changed, on a clock that ticks whenever it is read. So each of a result's {@link Contenders} can find the groups
 * that have changed since it was chosen. Until the first reading nothing is noted.
 */
final class GroupStamps {
    private static final int SPAN = 64;

    private boolean isNoting;
    private int[] stamps = {};

    /** The latest stamp of each {@link #SPAN} groups, by which a search skips them. */
    private int[] spans = {};

    /** The latest reading. Later changes get the next. */
    private int sealed;

    private boolean isTouched;

    void touch(Updates rows) {
        if (isNoting) {
            int[] groups = rows.groups();
            for (int i = 0; i < rows.count(); i++) {
                touch(groups[i]);
            }
        }
    }

    void touch(int group) {
        if (!isNoting) {
            return;
        }
        if (group >= stamps.length) {
            spans = Heap.copyOf(spans, (group + group / 4) / SPAN + 1);
            stamps = Heap.copyOf(stamps, spans.length * SPAN);
        }
        stamps[group] = sealed + 1;
        spans[group / SPAN] = sealed + 1;
        isTouched = true;
    }

    /** Reads the clock. Once that has run out, every later change counts as new for good. */
    int seal() {
        sealed += isTouched && sealed < Integer.MAX_VALUE - 1 ? 1 : 0;
        isNoting = true;
        isTouched = false;
        return sealed;
    }

    /** The groups that were touched after a reading, in order. */
    int[] changedSince(int stamp) {
        int[] changed = new int[SPAN];
        int count = 0;
        for (int span = 0; span < spans.length; span++) {
            if (spans[span] > stamp) {
                changed = Heap.ensureCapacity(changed, count + SPAN, count);
                for (int group = span * SPAN; group < (span + 1) * SPAN; group++) {
                    changed[count] = group;
                    count += stamps[group] > stamp ? 1 : 0;
                }
            }
        }
        return Heap.copyOf(changed, count);
    }

    long sizeBytes() {
        return (long) Integer.BYTES * (stamps.length + spans.length);
    }
}
