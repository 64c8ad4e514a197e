package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.fragment.Columns;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A source in the course of one scan: the rows that are still wanted, and the columns that have been asked for. */
final class Frame {
    /** What a step notes of where each of its rows came from. */
    private static final int STEP_BYTES_A_ROW = 16;

    /** A join, a function or a default can give every row a long string, so a block's size does not bound their copies. */
    private static final int UNCOUNTED_STRING_BYTES = 1 << 20;

    /** What its long derived columns may take together. */
    private static final int MAX_COLUMN_BYTES = 96 << 20;

    private final Source source;
    private final @Nullable Block block;
    private final long[] wanted;
    private final Map<Scalar, Computed> columns = new HashMap<>();

    /** How many rows of a top list lie in it, and its size when the first came. */
    int keptRows;

    long keptBytes;

    /** If set, it has fewer rows than {@link #wanted}, which is brought up to date only when it is needed. */
    private @Nullable Selection live;

    private @Nullable Runnable accountant;
    private long uncountedBytes;
    private LongConsumer columnCounter = _ -> {};
    private long longColumnBytes;
    private long countedBytes;

    /** {@code block} is the one whose rows and numbering the source has, if any. */
    Frame(Source source, @Nullable Block block, long[] wanted) {
        this.source = source;
        this.block = block;
        this.wanted = wanted;
    }

    Block block() {
        return requireNonNull(block);
    }

    Source source() {
        return source;
    }

    /** Loads its rows into a selection, and from then on wants only those that remain there. */
    void attach(Selection rows) {
        rows.load(this, wanted);
        live = rows;
    }

    /** Frees the selection for other work, and gives a bitmap of the rows that remained. */
    long[] detach() {
        long[] rows = wanted();
        live = null;
        return rows;
    }

    private long[] wanted() {
        if (live != null) {
            live.store(wanted);
        }
        return wanted;
    }

    /** Whether the expression is a column of blocks. */
    static boolean isStored(Scalar scalar) {
        return scalar instanceof Variable variable
                && (Columns.isStored(variable)
                        || variable.equals(Columns.HASH)
                        || variable.equals(Columns.KEY_HASH)
                        || variable.equals(Columns.COMMIT_TIMESTAMP));
    }

    Computed column(Scalar scalar) {
        if (block != null && isStored(scalar)) {
            return Computed.of(Source.stored(block, (Variable) scalar));
        }
        return scalar.type().is(PgType.INTERVAL) && !(scalar instanceof Variable)
                ? inPlace(scalar)
                : columns.computeIfAbsent(scalar, _ -> counted(source.column(scalar, wanted())));
    }

    private Computed inPlace(Scalar scalar) {
        Computed column = columns.get(scalar);
        if (column == null) {
            column = counted(ComputedInPlace.of(scalar, this, wanted()));
            columns.put(scalar, column);
        }
        return column;
    }

    private Computed counted(Computed column) {
        long bytes = column.values().sizeBytes();
        if (bytes > UNCOUNTED_STRING_BYTES) {
            longColumnBytes += bytes;
            countedBytes += bytes;
            columnCounter.accept(bytes);
            if (longColumnBytes > MAX_COLUMN_BYTES) {
                throw new Unsupported("long results");
            }
        }
        return column;
    }

    /** Does some work, during which the counter is told of the long columns that are derived, and afterwards of their end. */
    void countingColumns(LongConsumer counter, Runnable work) {
        countedBytes = 0;
        columnCounter = counter;
        try {
            work.run();
        } finally {
            columnCounter = _ -> {};
            counter.accept(-countedBytes);
        }
    }

    /** The column, after a check that it fails for none of these rows. */
    BlockColumn column(Scalar scalar, int... rows) {
        Computed computed = Domain.of(scalar).isNumber() && Compiler.isLocal(scalar) ? inPlace(scalar) : column(scalar);
        Computed.Failures failures = computed.failures();
        for (int i = 0; failures != null && i < rows.length; i++) {
            if (Bitmaps.get(failures.rows(), rows[i])) {
                throw failures.errors().apply(rows[i]);
            }
        }
        return computed.values();
    }

    /** Lets the query be cancelled in the middle of its rows. */
    void checkpoint() {
        columnCounter.accept(0);
    }

    /** Sets who counts the memory of the sink that is reading it, if one is. */
    void setAccountant(@Nullable Runnable counter) {
        accountant = counter;
    }

    /** Notes that the sink may keep so many bytes more, such as a copy of a string. It fails if the query's memory is used up. */
    void noteGrowth(int bytes) {
        uncountedBytes += bytes;
        if (uncountedBytes > UNCOUNTED_STRING_BYTES && accountant != null) {
            uncountedBytes = 0;
            accountant.run();
        }
    }

    /** About the memory that it keeps in use. */
    long sizeBytes() {
        long bytes = block == null ? (long) STEP_BYTES_A_ROW * source.rowCount() : 0;
        for (Computed column : columns.values()) {
            bytes += column.values().sizeBytes();
        }
        return bytes;
    }

    void dropColumns() {
        columns.clear();
        longColumnBytes = 0;
    }

    /** The same source with only some of its rows, so that further columns are computed for no others. */
    Frame narrowed(long[] rows) {
        var narrow = new Frame(source, block, rows);
        narrow.columns.putAll(columns);
        return narrow;
    }
}
