package io.minitable.gateway.statement;

import io.minitable.client.Row;
import io.minitable.core.Key;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.tree.Table;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The writes to one table that a {@link HeldBlock} keeps. */
public interface HeldRows extends AutoCloseable {
    /** Whether the transaction has written this key. */
    boolean has(Key key);

    /** Whether it has written one of these. */
    boolean hasAny(KeySelection keys);

    /** Shows each of these keys that the transaction has written, with the row that it has left there, if any. */
    void read(StatementContext context, KeySelection keys, BiConsumer<Key, Optional<Row>> reader);

    /** Makes them writes to the table that has taken the place of theirs, or to the same under another name. The columns stay. */
    void moveTo(Table.Stored table);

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
