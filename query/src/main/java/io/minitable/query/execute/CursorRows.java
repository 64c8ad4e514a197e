package io.minitable.query.execute;

import io.minitable.query.fetch.ParkedRows;
import io.minitable.query.fetch.Rows;
import io.minitable.rpc.memory.Use;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** An answer's rows as its client takes them. While the client pauses, none is held in memory that others must wait for. */
final class CursorRows implements Rows, AutoCloseable {
    private final Execution execution;
    private final Queue<@Nullable Object[]> ahead;
    private final Rows later;
    private final ParkedRows parkedAhead;
    private final ParkedRows parkedCurrent;
    private @Nullable Object @Nullable [] current;

    /** Takes the rows that have been computed ahead, and those that follow. */
    CursorRows(Execution execution, Queue<@Nullable Object[]> ahead, Rows later) {
        this.execution = execution;
        this.ahead = ahead;
        this.later = later;
        this.parkedAhead = execution.newParkedRows();
        this.parkedCurrent = execution.newParkedRows();
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        parkedCurrent.close();
        current = parkedAhead.next();
        if (current == null && ahead.isEmpty()) {
            execution.rowsAhead().close();
            current = later.next();
        } else if (current == null) {
            current = ahead.remove();
        }
        return current;
    }

    /** The row that {@link #next} gave last. */
    @Nullable
    Object @Nullable [] current() {
        if (current == null) {
            current = parkedCurrent.next();
        }
        return current;
    }

    /** Rows ahead that found no room of their own are counted only by the chunk that they came from, and so must leave with it. */
    void rest(boolean haveRowsAheadRoom) {
        if (current != null && !Use.OPEN_ROWS.isSmall(Rows.heapBytesOf(current))) {
            parkedCurrent.add(current);
            current = null;
        }
        while (!haveRowsAheadRoom && !ahead.isEmpty()) {
            parkedAhead.add(ahead.remove());
        }
        if (parkedCurrent.rest() && parkedAhead.rest()) {
            execution.rest();
            if (ahead.isEmpty()) {
                execution.rowsAhead().close();
            }
        }
    }

    @Override
    public void close() {
        current = null;
        ahead.clear();
        parkedAhead.close();
        parkedCurrent.close();
    }
}
