package io.minitable.vector.derive;

import io.minitable.vector.heap.Heap;

/** Counts through positions that are each repeated some number of times, a part at a time. */
final class Repeats {
    private final int[] times;
    private long left;
    private int position;
    private int place;

    Repeats(int[] times) {
        this.times = times;
        for (int each : times) {
            left += each;
        }
    }

    /** For each repeat, its position, which of that position's repeats it is, and the position's row. */
    @SuppressWarnings("ArrayRecordComponent")
    record Part(int count, int[] positions, int[] places, int[] rows) {}

    boolean hasNext() {
        return left > 0;
    }

    /** No more repeats than a source may have rows. */
    Part next(int[] rowsByPosition) {
        int count = (int) Math.min(left, Selection.ALL_ROWS.length);
        var part = new Part(count, Heap.ints(count), Heap.ints(count), Heap.ints(count));
        for (int i = 0; i < count; i++) {
            while (place == times[position]) {
                position++;
                place = 0;
            }
            part.positions[i] = position;
            part.places[i] = place++;
            part.rows[i] = rowsByPosition[position];
        }
        left -= count;
        return part;
    }
}
