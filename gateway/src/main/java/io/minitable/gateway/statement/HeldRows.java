package io.minitable.gateway.statement;

import io.minitable.client.Row;
import io.minitable.core.Key;
import io.minitable.sql.rewrite.KeySelection;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The locked keys of one table, and the writes to them, that a {@link HeldBlock} keeps. */
public interface HeldRows extends AutoCloseable {
    /** Whether the transaction has written this key. */
    boolean has(Key key);

    /** Whether it has written one of these. */
    boolean hasAny(KeySelection keys);

    /** Shows each of these keys that the transaction has written, with the row that it has left there, if any. */
    void read(StatementContext context, KeySelection keys, BiConsumer<Key, Optional<Row>> reader);

    /** Locks its keys again, without waiting for a rival, and says whether their rows are still the same. */
    boolean retake(StatementContext context);

    /** How much is held, which is 0 for nothing. */
    long sizeBytes();

    /** Drops what has been added since it had this size. */
    void rollBackTo(long sizeBytes);

    /** Whether it has written any key, and not only locked some. */
    boolean hasWrites();

    @Override
    void close();
}
