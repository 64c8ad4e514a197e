package io.minitable.gateway.write;

import com.google.protobuf.ByteString;
import io.minitable.client.KeyLockedException;
import io.minitable.client.Row;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link LoneStatement}, checked, which comes to one mutation. So it can be sent before the statements
 * ahead of it have been answered.
 */
public final class LoneWrite {
    /** What it means if the mutation's condition does not hold. */
    enum Miss {
        IMPOSSIBLE,
        /** The statement has succeeded, with a count of 0. */
        CHANGES_NO_ROW,
        /** Its key exists already, or the row that it was made from has changed. */
        STOPS
    }

    private final BoundWrite write;
    private final Change wanted;
    private final Miss miss;
    private final @Nullable RowRule rule;
    private final List<@Nullable Object> values;

    private LoneWrite(
            BoundWrite write, Change wanted, Miss miss, @Nullable RowRule rule, List<@Nullable Object> values) {
        this.write = write;
        this.wanted = wanted;
        this.miss = miss;
        this.rule = rule;
        this.values = values;
    }

    static LoneWrite known(BoundWrite write, Change change, Miss miss) {
        return new LoneWrite(write, change, miss, null, List.of());
    }

    static Optional<LoneWrite> guessed(BoundWrite write, Change wanted, RowRule rule, List<@Nullable Object> values) {
        return rule.needsNoEngine()
                ? Optional.of(new LoneWrite(write, wanted, Miss.STOPS, rule, values))
                : Optional.empty();
    }

    public Table.Stored table() {
        return write.table();
    }

    Key key() {
        return wanted.key();
    }

    Miss miss() {
        return miss;
    }

    /** Whether its mutation is made from a row that was read ahead, and applies only if that row has not changed. */
    boolean isGuess() {
        return rule != null;
    }

    /** The change, or for a guess what stands for it. */
    Change wanted() {
        return wanted;
    }

    /** Whether it locks its key whatever the row is, as a plain INSERT and any DO UPDATE do. */
    boolean alwaysLocks() {
        return write.action() instanceof BoundWrite.Insert && miss != Miss.CHANGES_NO_ROW;
    }

    boolean readsTimestamp() {
        return rule == null ? wanted.write().ifCommitTimestamp() != 0 : rule.readsTimestamp();
    }

    int sizeBytes() {
        return wanted.sizeBytes();
    }

    /**
     * The mutation. A guess is made from the stored row, and fails as the statement would on that row. If the statement
     * leaves the row alone, it is a check that the row is still the same.
     */
    Change change(StatementContext context, Optional<Row> stored) {
        if (rule == null) {
            return wanted;
        }
        List<Change> made = new ArrayList<>();
        stored.ifPresentOrElse(
                row -> rule.changes(
                        context, List.<@Nullable Object[]>of(rule.input(row, wanted.proposed(), values)), made::add),
                () -> rule.ifAbsent(wanted).ifPresent(made::add));
        stored.ifPresent(row -> made.forEach(change -> RowGrowth.check(row, change)));
        return made.stream()
                .findFirst()
                .orElseGet(() -> Change.of(
                        Mutation.Kind.CHECK,
                        key(),
                        ByteString.EMPTY,
                        stored.map(Row::commitTimestamp).orElse(0L)));
    }

    /** Sends the mutation by itself, if that needs neither a read nor a wait for room. */
    public Optional<CompletableFuture<WriteResult>> trySend(StatementContext context) {
        if (isGuess()) {
            return Optional.empty();
        }
        var source = context.source(table());
        return context
                .send(
                        source,
                        List.of(wanted.write()),
                        _ -> source.waitingForLocks(LoneCommit.LOCK_PATIENCE).tryWrite(wanted.write()).stream()
                                .toList())
                .stream()
                .findFirst();
    }

    /** As the other {@link #awaitTag}, after {@link #trySend}. */
    public Optional<String> awaitTag(StatementContext context, CompletableFuture<WriteResult> outcome) {
        return awaitTag(context, wanted, outcome);
    }

    /**
     * Waits for the outcome, and gives the command tag. If there is none, the statement has written nothing, and running it
     * in the ordinary way will name the duplicate key, read the newer row, wait for a lock or find the altered or truncated table.
     */
    Optional<String> awaitTag(StatementContext context, Change sent, CompletableFuture<WriteResult> outcome) {
        try {
            Outcomes outcomes = Outcomes.await(context, List.of(sent), List.of(outcome));
            outcomes.requireNoRefusal();
            return !outcomes.missed().isEmpty() && miss == Miss.STOPS
                    ? Optional.empty()
                    : Optional.of(tag(outcomes.written().size()));
        } catch (MinitableException refusal) {
            if (isOutdatedBy(refusal) || refusal instanceof KeyLockedException) {
                return Optional.empty();
            }
            throw refusal;
        }
    }

    /** Whether a statement has failed only because it was bound before its table, or a column, went away. Bound anew, it may succeed. */
    public static boolean isOutdatedBy(MinitableException failure) {
        return failure.is(SqlState.UNDEFINED_TABLE) || failure.is(SqlState.UNDEFINED_COLUMN);
    }

    String tag(int rows) {
        return Writes.tag(write, rows);
    }
}
