package io.minitable.gateway.write;

import io.minitable.client.WriteResult;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.SentWrites;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What became of some changes that were sent.
 *
 * @param written with their commit timestamps
 * @param missed those whose conditions did not hold
 * @param refusal why some of the others were not written
 */
record Outcomes(
        List<Change> written, List<Change> missed, @Nullable MinitableException refusal) {

    /** Waits for all the results, and tells the session what was written. Throws only 40003. */
    static Outcomes await(
            StatementContext context, List<Change> changes, List<CompletableFuture<WriteResult>> results) {
        awaitAll(context, results);
        List<Change> written = new ArrayList<>(changes.size());
        List<Change> missed = new ArrayList<>();
        MinitableException refusal = null;
        for (int i = 0; i < changes.size(); i++) {
            CompletableFuture<WriteResult> result = results.get(i);
            if (result.isCompletedExceptionally()) {
                refusal = MinitableException.from(result.exceptionNow());
                if (refusal.is(SqlState.OUTCOME_UNKNOWN)) {
                    context.markWritten();
                    throw refusal;
                }
            } else if (!result.resultNow().applied()) {
                missed.add(changes.get(i));
            } else if (changes.get(i).write().kind() != Mutation.Kind.CHECK) {
                context.markWritten();
                written.add(changes.get(i).committedAt(result.resultNow().commitTimestamp()));
            }
        }
        context.services().meters().rowsWritten().increment(written.size());
        return new Outcomes(written, missed, refusal);
    }

    /** A lone result that has come counts even if the statement has been cancelled since. */
    private static void awaitAll(StatementContext context, List<CompletableFuture<WriteResult>> results) {
        if (results.size() == 1 && results.getFirst().isDone()) {
            return;
        }
        try {
            SentWrites.awaitAll(results, context.cancellation());
        } catch (MinitableException cancelled) {
            context.markWritten();
            throw SqlState.OUTCOME_UNKNOWN.error("rows that were sent may still be written: " + cancelled.getMessage());
        }
    }

    void requireNoRefusal() {
        if (refusal != null) {
            throw refusal;
        }
    }
}
