package io.minitable.vector.scan;

import io.minitable.vector.heap.Heap;
import java.security.SecureRandom;

/**
 * When each group last changed, on a clock that ticks whenever a version is handed out. So any number of readers, each with the stamp
 * of its own last visit, can find what they have missed, and nothing is kept for any of them. Until the first version nothing is noted.
 */
final class GroupStamps {
    private static final SecureRandom LINEAGES = new SecureRandom();
    private static final int SPAN = 64;

    /** Names these groups among all that any server has ever had. It is 0 while nobody has a version of them. */
    private long lineage;

    private int[] stamps = {};

    /** The latest stamp of each {@link #SPAN} groups, by which a search skips them. */
    private int[] spans = {};

    /** The latest version's stamp. Later changes get the next. */
    private int sealed;

    private boolean isTouched;

    void touch(Updates rows) {
        if (lineage != 0) {
            int[] groups = rows.groups();
            for (int i = 0; i < rows.count(); i++) {
                touch(groups[i]);
            }
        }
    }

    void touch(int group) {
        if (lineage == 0) {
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

    /** Makes all earlier versions worthless, for a change that touches no groups one by one. */
    void disown() {
        lineage = 0;
    }

    /** Makes a version of the present state, and gives its stamp. */
    int seal() {
        if (lineage == 0 || sealed == Integer.MAX_VALUE - 1) {
            lineage = LINEAGES.nextLong() | 1;
            stamps = new int[0];
            spans = new int[0];
            sealed = 0;
        } else if (isTouched) {
            sealed++;
        }
        isTouched = false;
        return sealed;
    }

    long lineage() {
        return lineage;
    }

    /** The groups that were touched after a version was made, in order. */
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
