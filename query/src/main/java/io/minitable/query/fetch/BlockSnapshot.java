package io.minitable.query.fetch;

import io.minitable.client.Table;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The source as one {@code REPEATABLE READ} block sees it. The block's first read of the source pins the other tables
 * too, as later statements may name them. One that was left out can still be read if it has not changed since.
 *
 * <p>A write with subqueries has one too, which {@link SourceReader#pin} fills with just the keys that they read.
 */
public final class BlockSnapshot implements AutoCloseable {
    /** All at the first one's timestamp. */
    private final List<Snapshot> parts = new ArrayList<>();

    private final boolean isOfStatement;
    private boolean isChecked;

    public BlockSnapshot() {
        this.isOfStatement = false;
    }

    BlockSnapshot(Snapshot ofStatement) {
        this.isOfStatement = true;
        parts.add(ofStatement);
    }

    /** A statement's was taken at the session's {@code read_at}, if that is set. A block's gives way to that. */
    boolean isOfStatement() {
        return isOfStatement;
    }

    /** The ranges, cut where the tablets meet that a statement's snapshot has pinned. */
    public List<Snapshot.Piece> pieces(long tableId, List<KeyRange> ranges) {
        return parts.getFirst().pieces(tableId, ranges);
    }

    /** It must have begun. */
    public long timestamp() {
        return parts.getFirst().timestamp();
    }

    public boolean hasBegun() {
        return !parts.isEmpty();
    }

    void begin(Snapshots snapshots, List<Table> named, Supplier<List<Table>> others, Cancellation cancellation) {
        if (!hasBegun()) {
            parts.add(snapshots.takeWhole(named, others.get(), cancellation));
        }
    }

    /** Runs the check unless one has passed since it began. Names that end later still hold for its timestamp. */
    void checkOnce(Runnable namesCheck) {
        if (!isChecked) {
            namesCheck.run();
            isChecked = true;
        }
    }

    Snapshot of(Snapshots snapshots, Snapshots.Wanted keys, Cancellation cancellation) {
        Table table = keys.table();
        for (Snapshot part : parts) {
            if (part.covers(table.id(), keys.ranges())) {
                return part;
            }
        }
        try {
            parts.add(snapshots.takeAt(
                    parts.getFirst().timestamp(), List.of(Snapshots.Wanted.whole(table)), cancellation));
            return parts.getLast();
        } catch (MinitableException failure) {
            throw failure.is(SqlState.NOT_IN_PREREQUISITE_STATE)
                    ? SqlState.SERIALIZATION_FAILURE.error(
                            "table \"" + table.name()
                                    + "\" is not in this transaction's snapshot, and has changed since",
                            "It is new, was unavailable or is very large. Start again, and read it in the first query.")
                    : failure;
        }
    }

    @Override
    public void close() {
        parts.forEach(Snapshot::close);
        parts.clear();
    }
}
