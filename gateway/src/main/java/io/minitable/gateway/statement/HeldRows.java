package io.minitable.gateway.statement;

import io.minitable.client.Row;
import io.minitable.core.Key;
import java.util.List;
import java.util.function.Consumer;

/** The writes to one table that a {@link HeldBlock} keeps. */
public interface HeldRows extends AutoCloseable {
    /** Whether the transaction has written this key. */
    boolean has(Key key);

    /** The rows of these keys as the transaction has left them, which for other keys are the stored ones. Absent rows are left out. */
    void read(StatementContext context, List<Key> keys, Consumer<Row> reader);

    /** How much is held, which is 0 for nothing. */
    long sizeBytes();

    /** Drops what has been added since it had this size. */
    void rollBackTo(long sizeBytes);

    /** Whether a statement has deleted a row. */
    boolean hasDeletes();

    /** Whether the commit may compute one of the rows again. */
    boolean isRevisable();

    @Override
    void close();
}
