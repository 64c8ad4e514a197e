package io.minitable.gateway.statement;

import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.sql.tree.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The writes to one table that a {@link HeldBlock} keeps, in the order of their statements. */
public interface HeldRows extends AutoCloseable {
    /**
     * How to repeat the statement of a write that has missed.
     *
     * @param recompute makes a write anew from its row as it is now. Empty if its statement would no longer change that row.
     */
    record Recipe(Function<StatementContext, Optional<Write>> recompute, int heapBytes) {}

    /** Keeps those of the writes that would be applied now, and gives each the result that it would have, with a made-up timestamp. */
    List<CompletableFuture<WriteResult>> add(StatementContext context, long round, List<Write> writes);

    boolean has(Key key);

    long count();

    /** Drops all but so many. */
    void keepFirst(long count);

    /** Puts all but the first so many into a new round. */
    void moveAllBut(long count, long round);

    /**
     * Makes one write of each key's in a round, and fails if one would no longer have the result that it was given. It changes nothing in the
     * table. After it the writes can only be sent.
     *
     * @param recipes for the writes that are to be computed anew if another session comes between after this
     * @return the bytes of their keys and values
     */
    long prepare(StatementContext context, Table.Stored table, Map<Key, Recipe> recipes);

    /** Whether the prepared writes may give a key its first row. */
    boolean addsRows(StatementContext context);

    /** Whether a write gives a row to a key that an earlier one has deleted. */
    boolean replacesRows();

    /** Whether {@link #sendRemovals} has anything to send. */
    boolean removesRows();

    /** Sends a round's writes that leave a row. If another session has come between, it sends all the others, and then fails. */
    void send(StatementContext context, Table.Stored table, long round);

    /** The same for the writes that remove a row. */
    void sendRemovals(StatementContext context, Table.Stored table, long round);

    /** Sends all the rows of a table that the block has made or emptied, and keeps their keys for {@link #restamp}. */
    void sendAhead(StatementContext context, Table.Stored table);

    /** Gives those rows the present time as their commit timestamp, unless they have been written since. */
    void restamp(StatementContext context, Table.Stored table);

    @Override
    void close();
}
