package io.minitable.gateway.write;

import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A checked statement that comes to one mutation, and neither reads nor returns a row. So it can be sent before the
 * statements ahead of it have been answered.
 */
public final class LoneWrite {
    private final StatementContext context;
    private final Table table;
    private final Change change;
    private final boolean failsOnMiss;
    private final String tagPrefix;

    LoneWrite(StatementContext context, Table table, Change change, boolean failsOnMiss, String tagPrefix) {
        this.context = context;
        this.table = table;
        this.change = change;
        this.failsOnMiss = failsOnMiss;
        this.tagPrefix = tagPrefix;
    }

    /** Sends statements that all {@link #goesWith go with} the first, so that none is applied after one that fails. */
    public static List<CompletableFuture<WriteResult>> sendInOrder(List<LoneWrite> statements) {
        LoneWrite first = statements.getFirst();
        List<Write> writes =
                statements.stream().map(each -> each.change.write()).toList();
        return first.failsOnMiss ? first.table.writeUntilMiss(writes) : first.table.writeInOrder(writes);
    }

    public boolean goesWith(LoneWrite other) {
        return table.id() == other.table.id() && failsOnMiss == other.failsOnMiss;
    }

    /** For when the session fails before it learns the outcome: its error must not say that nothing was written. */
    public void markPerhapsWritten() {
        context.markWritten();
    }

    public int sizeBytes() {
        return change.sizeBytes();
    }

    /**
     * Waits for the outcome, and gives the command tag. If there is none, neither this statement nor any behind it has
     * written anything, and running it in the ordinary way will name the duplicate key or find the truncated table.
     */
    public Optional<String> awaitTag(CompletableFuture<WriteResult> outcome) {
        try {
            long rows = new Sender(context, table, Sender.Revision.DROP, _ -> {}).awaitSent(change, outcome);
            return rows == 0 && failsOnMiss ? Optional.empty() : Optional.of(tagPrefix + rows);
        } catch (MinitableException refusal) {
            if (refusal.is(SqlState.UNDEFINED_TABLE)) {
                return Optional.empty();
            }
            throw refusal;
        }
    }
}
