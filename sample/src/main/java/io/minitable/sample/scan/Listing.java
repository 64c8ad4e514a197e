package io.minitable.sample.scan;

import io.minitable.sample.block.Slice;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a fragment that has neither groups nor an order, found block by block as they are read. */
final class Listing implements Supplier<Results.@Nullable Part> {
    private final List<Scalar> outputs;
    private final Iterator<Slice> slices;
    private final Collector found = new Collector();
    private final Scan.Worker<Collector> worker;
    private @Nullable Source reading;

    /** Keeps the frames that reach it. */
    static final class Collector implements Sink {
        final Deque<Frame> frames = new ArrayDeque<>();

        @Override
        public boolean accept(Selection rows) {
            return frames.add(rows.frame());
        }

        @Override
        public long sizeBytes() {
            return 0;
        }
    }

    /** A page that has been sent cannot be taken back, so nothing here may leave the query to DuckDB. */
    Listing(Scan scan, Fragment fragment, List<Slice> slices) {
        this.outputs = fragment.outputs();
        this.slices = slices.iterator();
        this.worker = scan.worker(new Compiler(false), fragment.filter(), fragment.steps(), found);
    }

    @Override
    public Results.@Nullable Part get() {
        while (found.frames.isEmpty()) {
            if (reading != null) {
                reading.release();
                reading = null;
            }
            if (!slices.hasNext()) {
                return null;
            }
            reading = worker.run(slices.next(), Condition.ALWAYS);
        }
        return Results.Part.of(found.frames.remove(), outputs);
    }
}
