package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.LoneWrite.Miss;
import io.minitable.protocol.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Statements that keep their order only where they have the same key, so that all tablets can commit at once. That makes a
 * scattered batch faster than an atomic one. It is off unless a session asks for it with {@code minitable.batch_order}, since
 * a batch that fails may leave any of its rows. Turn it on for batches whose rows are independent, and can be sent again.
 * See {@code journal/single-statements-and-scattered-batches.md}.
 *
 * <p>It goes in waves. Each has, for each key, the first statements that are left, up to one that may have to be done again.
 */
final class GroupByKey extends WriteGroup {
    private @Nullable String[] tags = new String[0];
    private int answered;

    /** The first statement that has failed, if any. Those behind it are no longer sent. */
    private int end;

    private @Nullable MinitableException failure;

    GroupByKey(StatementContext context, Table table, ReadSize readSize) {
        super(context, table, readSize);
    }

    @Override
    boolean takes(LoneWrite next) {
        return true;
    }

    @Override
    int send(Progress progress) {
        end = statements.size();
        tags = new String[end];
        for (int fruitlessWaves = 0; answered < end; ) {
            int answeredBefore = answered;
            sendWave(nextWave(), progress);
            for (; answered < end && tags[answered] != null; answered++) {
                progress.succeeded(answered, requireNonNull(tags[answered]));
            }
            fruitlessWaves = answered > answeredBefore ? 0 : fruitlessWaves + 1;
            Sender.giveWay(fruitlessWaves);
        }
        // The ordinary way can follow a new catalog, but would go on to repeat those that are done.
        if (failure != null
                && (!LoneWrite.isOutdatedBy(failure)
                        || Arrays.stream(tags, end, tags.length).anyMatch(Objects::nonNull))) {
            throw failure;
        }
        return end;
    }

    private List<Integer> nextWave() {
        List<Integer> wave = new ArrayList<>();
        Map<Key, Boolean> mayBeFollowed = HashMap.newHashMap(end - answered);
        for (int i = answered; i < end; i++) {
            LoneWrite statement = statements.get(i);
            if (tags[i] == null) {
                Boolean isOpen = mayBeFollowed.get(statement.key());
                boolean goes = isOpen == null || (isOpen && !statement.isGuess());
                mayBeFollowed.put(statement.key(), goes && statement.miss() != Miss.STOPS);
                if (goes) {
                    wave.add(i);
                }
            }
        }
        return wave;
    }

    private void sendWave(List<Integer> wave, Progress progress) {
        List<Optional<Row>> stored;
        try {
            stored = readAhead(wave.stream().map(statements::get).toList(), progress);
        } catch (MinitableException refusal) {
            if (!refusal.is(SqlState.UNDEFINED_TABLE)) {
                throw refusal;
            }
            fail(wave.getFirst(), refusal);
            return;
        }
        progress.await(() -> {
            List<Integer> sent = new ArrayList<>();
            List<Change> changes = changes(wave, stored, sent);
            List<CompletableFuture<WriteResult>> results =
                    context.send(table, changes.stream().map(Change::write).toList(), table::writeAll);
            Outcomes outcomes = Outcomes.await(context, changes, results);
            for (int i = 0; i < sent.size(); i++) {
                settle(sent.get(i), results.get(i));
            }
            return outcomes;
        });
    }

    /** The mutations to send, whose statements it adds to {@code sent}. A statement that changes nothing is done at its read. */
    private List<Change> changes(List<Integer> wave, List<Optional<Row>> stored, List<Integer> sent) {
        List<Change> changes = new ArrayList<>();
        for (int i = 0, bytes = 0; i < stored.size() && wave.get(i) < end && hasRoomAfter(bytes); i++) {
            LoneWrite statement = statements.get(wave.get(i));
            try {
                Change change = statement.change(context, stored.get(i));
                if (change.write().kind() == Mutation.Kind.CHECK) {
                    tags[wave.get(i)] = statement.tag(0);
                } else {
                    changes.add(change);
                    sent.add(wave.get(i));
                    bytes += change.sizeBytes();
                }
            } catch (MinitableException error) {
                fail(wave.get(i), error);
            }
        }
        context.cancellation().check();
        return changes;
    }

    private void settle(int index, CompletableFuture<WriteResult> result) {
        LoneWrite statement = statements.get(index);
        if (result.isCompletedExceptionally()) {
            fail(index, MinitableException.from(result.exceptionNow()));
        } else if (result.resultNow().applied() || statement.miss() != Miss.STOPS) {
            tags[index] = statement.tag(result.resultNow().applied() ? 1 : 0);
        } else if (statement.isGuess()) {
            context.services().meters().rowsRetried().increment();
        } else {
            fail(index, NewRows.duplicate(context, statement.table(), statement.key()));
        }
    }

    private void fail(int index, MinitableException error) {
        if (index < end) {
            end = index;
            failure = error;
        }
    }
}
