package io.minitable.vector.scan;

import com.google.common.collect.AbstractIterator;
import io.minitable.sql.fragment.Fragment;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Slice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a fragment that has neither groups nor an order, found block by block as they are read. */
final class Listing extends AbstractIterator<Frame> {
    private final Condition only;
    private final Iterator<Slice> slices;
    private final Collector found = new Collector();
    private final Scan.Worker<Collector> worker;
    private @Nullable Source reading;
    private long rowsLeft;

    /** Keeps the frames that reach it. */
    static final class Collector implements Sink {
        final Deque<Frame> frames = new ArrayDeque<>();
        private long heldBytes;

        @Override
        public boolean accept(Selection rows) {
            heldBytes += rows.frame().sizeBytes();
            return frames.add(rows.frame());
        }

        @Override
        public long sizeBytes() {
            return heldBytes;
        }
    }

    /** A page that has been sent cannot be taken back, so nothing here may leave the query to DuckDB. */
    Listing(Scan scan, Fragment fragment, List<Slice> slices, Condition only, long maxRows) {
        this.rowsLeft = maxRows;
        this.only = new Condition.All(List.of(Window.of(fragment.filter()).condition(), only));
        this.slices = slices.iterator();
        this.worker = scan.worker(new Compiler(), fragment.filter(), fragment.steps(), found);
    }

    @Override
    protected @Nullable Frame computeNext() {
        if (rowsLeft == 0) {
            return endOfData();
        }
        while (found.frames.isEmpty()) {
            found.heldBytes = 0;
            if (reading != null) {
                reading.release();
                reading = null;
            }
            if (!slices.hasNext()) {
                return endOfData();
            }
            reading = worker.run(slices.next(), only);
        }
        Frame frame = found.frames.remove();
        long[] wanted = frame.detach();
        int[] rows = Bitmaps.rows(wanted);
        if (rows.length > rowsLeft) {
            Bitmaps.keepBetween(wanted, 0, rows[(int) rowsLeft]);
        }
        rowsLeft -= Math.min(rowsLeft, rows.length);
        return frame;
    }
}
