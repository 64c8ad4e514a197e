package io.minitable.gateway.write;

import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.LoneChange.Miss;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A checked statement that comes to one mutation, and returns no row. So it can be sent before the statements ahead of it
 * have been answered.
 */
public final class LoneWrite {
    private final StatementContext context;
    private final Table table;
    private final LoneChange change;
    private final String tagPrefix;

    LoneWrite(StatementContext context, Table table, LoneChange change, String tagPrefix) {
        this.context = context;
        this.table = table;
        this.change = change;
        this.tagPrefix = tagPrefix;
    }

    /** Statements that can be sent together. */
    public static final class Chain {
        private final List<LoneWrite> statements = new ArrayList<>();
        private final Set<Key> keys = new HashSet<>();
        private Miss miss = Miss.IMPOSSIBLE;

        /** Adds the statement, unless it has to wait until these have been answered. */
        public boolean add(LoneWrite next) {
            LoneChange change = next.change;
            if ((!statements.isEmpty() && statements.getFirst().table.id() != next.table.id())
                    || (miss != Miss.IMPOSSIBLE && change.miss() != Miss.IMPOSSIBLE && change.miss() != miss)
                    || (!keys.add(change.key()) && change.isGuess())) {
                return false;
            }
            miss = miss == Miss.IMPOSSIBLE ? change.miss() : miss;
            return statements.add(next);
        }

        public List<LoneWrite> statements() {
            return statements;
        }

        /** Sends the first statements, so that none is applied after one that fails. They must all be ready. */
        public List<CompletableFuture<WriteResult>> send(int count) {
            Table table = statements.getFirst().table;
            List<Write> writes = statements.subList(0, count).stream()
                    .map(each -> each.change.change().get().write())
                    .toList();
            return miss == Miss.STOPS ? table.writeUntilMiss(writes) : table.writeInOrder(writes);
        }
    }

    /** Whether its mutation is made from a row that was read ahead, and applies only if that row has not changed. */
    public boolean isGuess() {
        return change.isGuess();
    }

    /** Waits for the row that a guess is made from, and gives the mutation's size. Fails as the statement would on that row. */
    public int awaitReady() {
        return change.change().get().sizeBytes();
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
     * written anything, and running it in the ordinary way will name the duplicate key, read the newer row or find the truncated table.
     */
    public Optional<String> awaitTag(CompletableFuture<WriteResult> outcome) {
        try {
            long rows = new Sender(context, table, Sender.Revision.DROP, _ -> {})
                    .awaitSent(change.change().get(), outcome);
            return !outcome.join().applied() && change.miss() == Miss.STOPS
                    ? Optional.empty()
                    : Optional.of(tagPrefix + rows);
        } catch (MinitableException refusal) {
            if (refusal.is(SqlState.UNDEFINED_TABLE)) {
                return Optional.empty();
            }
            throw refusal;
        }
    }
}
