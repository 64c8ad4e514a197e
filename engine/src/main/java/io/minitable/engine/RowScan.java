package io.minitable.engine;

import io.minitable.core.Key;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encoded rows that DuckDB reads as a relation while a query runs, without storing them. They come in pieces, which
 * several threads may read at once. A query that keeps the order of its rows takes the pieces in order.
 */
public final class RowScan implements AutoCloseable {
    /** Takes one encoded row. */
    public interface RowSink {
        void add(Key key, long commitTimestamp, byte[] value);
    }

    /** Some rows, for one thread at a time. */
    public interface Piece {
        /** Gives the sink the next row, or returns false and frees what it holds. */
        boolean giveNext(RowSink sink);
    }

    final RowLayout layout;

    /** Each may be opened more than once, since a query that fails is run again for its message. */
    final List<Supplier<Piece>> pieces;

    private final String relation;
    private final Runnable onClose;
    private volatile @Nullable RuntimeException failure;

    RowScan(RowLayout layout, List<Supplier<Piece>> pieces, String relation, Runnable onClose) {
        this.layout = layout;
        this.pieces = pieces;
        this.relation = relation;
        this.onClose = onClose;
    }

    /** The SQL that stands for the rows, with the layout's columns. */
    public String relation() {
        return relation;
    }

    void fail(RuntimeException cause) {
        failure = cause;
    }

    /** Runs work that reads the relation. If a piece fails, so does this, and with the piece's own exception. */
    public <T> T reading(Supplier<T> work) {
        T result;
        try {
            result = work.get();
        } catch (RuntimeException inEngine) {
            RuntimeException cause = failure;
            throw cause == null ? inEngine : cause;
        }
        RuntimeException cause = failure;
        if (cause != null) {
            throw cause;
        }
        return result;
    }

    @Override
    public void close() {
        onClose.run();
    }
}
