package io.minitable.vector.relational;

import io.minitable.vector.heap.Heap;
import java.util.function.ToLongFunction;

/** A place among the sorted rows of a window, which moves from the first to the last. Every end is the place after a last row. */
final class WindowCursor {
    private final Partitions.Layout layout;

    int place = -1;
    int partitionStart;
    int partitionEnd;
    int peerStart;
    int peerEnd;

    /** How many groups of peers the partition has, up to this row's. */
    int peerGroups;

    WindowCursor(Partitions.Layout layout) {
        this.layout = layout;
    }

    /** A number for each place. */
    static long[] map(Partitions.Layout layout, ToLongFunction<WindowCursor> function) {
        long[] numbers = Heap.longs(layout.rows().length);
        for (var cursor = new WindowCursor(layout); cursor.advance(); ) {
            numbers[cursor.place] = function.applyAsLong(cursor);
        }
        return numbers;
    }

    boolean advance() {
        if (++place == layout.rows().length) {
            return false;
        }
        if (place == partitionEnd) {
            partitionStart = place;
            partitionEnd = layout.partitionStarts().nextSetBit(place + 1);
            peerGroups = 0;
        }
        if (place == peerEnd) {
            peerStart = place;
            peerEnd = layout.peerStarts().nextSetBit(place + 1);
            peerGroups++;
        }
        return true;
    }

    int partitionSize() {
        return partitionEnd - partitionStart;
    }
}
