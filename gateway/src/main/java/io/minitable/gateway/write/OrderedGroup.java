package io.minitable.gateway.write;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.LoneWrite.Miss;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Statements whose timestamps rise, and of which none is applied after one that fails. Those in a row for one tablet share a
 * commit. A guess that misses ends the group. It serves sessions without atomic commits.
 */
final class OrderedGroup extends WriteGroup {
    private static final int NOTABLE_COMMITS = 32;

    private final Set<Key> keys = new HashSet<>();
    private Miss miss = Miss.IMPOSSIBLE;

    OrderedGroup(StatementContext context, Table table, ReadSize readSize) {
        super(context, table, readSize);
    }

    @Override
    boolean takes(LoneWrite next) {
        if ((miss != Miss.IMPOSSIBLE && next.miss() != Miss.IMPOSSIBLE && next.miss() != miss)
                || (!keys.add(next.key()) && next.isGuess())) {
            return false;
        }
        miss = miss == Miss.IMPOSSIBLE ? next.miss() : miss;
        return true;
    }

    @Override
    int send(Progress progress) {
        List<Change> changes = changes(progress);
        List<Write> writes = changes.stream().map(Change::write).toList();
        List<CompletableFuture<WriteResult>> outcomes =
                context.send(table, writes, miss == Miss.STOPS ? table::writeUntilMiss : table::writeInOrder);
        try {
            for (int i = 0; i < changes.size(); i++) {
                Optional<String> tag = awaitTag(progress, statements.get(i), changes.get(i), outcomes.get(i));
                if (tag.isEmpty()) {
                    readSize.noteWaste(i);
                    return i;
                }
                answer(progress, i, tag.get(), i + 1 < changes.size());
            }
            int commits = countCommits(outcomes);
            if (commits >= NOTABLE_COMMITS) {
                progress.wasSlowedByOrder(commits);
            }
            return changes.size();
        } catch (RuntimeException failure) {
            // After a cancel, a time limit or a lost client, those that have not left stay unsent.
            outcomes.forEach(outcome -> outcome.cancel(false));
            throw failure;
        }
    }

    /** The statements of one commit have consecutive timestamps. */
    private static int countCommits(List<CompletableFuture<WriteResult>> outcomes) {
        int commits = 0;
        long lastBase = 0;
        for (int i = 0; i < outcomes.size(); i++) {
            WriteResult result = outcomes.get(i).resultNow();
            if (result.applied() && result.commitTimestamp() - i != lastBase) {
                lastBase = result.commitTimestamp() - i;
                commits++;
            }
        }
        return commits;
    }

    private Optional<String> awaitTag(
            Progress progress, LoneWrite statement, Change sent, CompletableFuture<WriteResult> outcome) {
        var hasWaited = new AtomicBoolean();
        try {
            return progress.await(() -> {
                hasWaited.set(true);
                return statement.awaitTag(context, sent, outcome);
            });
        } finally {
            if (!hasWaited.get()) {
                // The session was terminated between two waits, with this write on its way.
                context.markWritten();
            }
        }
    }

    /** The mutations of the first statements, up to one that fails. Its error will come up again in its own turn. */
    private List<Change> changes(Progress progress) {
        List<Change> changes = new ArrayList<>(statements.size());
        try {
            List<Optional<Row>> stored = readAhead(statements, progress);
            progress.await(() -> {
                for (int i = 0, bytes = 0; i < stored.size() && hasRoomAfter(bytes); i++) {
                    changes.add(statements.get(i).change(context, stored.get(i)));
                    bytes += changes.getLast().sizeBytes();
                }
                return changes;
            });
        } catch (MinitableException failure) {
            if (failure.is(SqlState.QUERY_CANCELED)) {
                throw failure;
            }
        }
        return changes;
    }

    private void answer(Progress progress, int statement, String tag, boolean othersWereSent) {
        try {
            progress.succeeded(statement, tag);
        } catch (RuntimeException failure) {
            if (othersWereSent) {
                context.markWritten();
            }
            throw failure;
        }
    }
}
