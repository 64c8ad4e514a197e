package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.Transaction;
import io.minitable.sql.tree.Table.Stored;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How one statement's changes take effect. This is the only place that chooses:
 *
 * <ul>
 *   <li>They are <em>held</em> if the transaction has other statements that write, or may have.
 *   <li>Otherwise they are <em>committed</em> at once, straight from the statement's spool.
 *   <li>They go <em>row by row</em> if there is only one, for which that is the same, if the session has no atomic commits, or if
 *       the servers cannot lock so many keys.
 * </ul>
 */
final class Delivery {
    private final StatementContext context;
    private final Table table;
    private final @Nullable Returning returning;
    private @Nullable SpooledRows rows;
    private @Nullable HeldStatement held;

    /** Where the statement's entries begin among the held rows. */
    private long start;

    private boolean isRowByRow;
    private long sentRows;

    /** @param returning gets the changes that are made, if the statement returns rows */
    Delivery(StatementContext context, Stored stored, @Nullable Returning returning) {
        this.context = context;
        this.table = context.source(stored);
        this.returning = returning;
        if (context.mustCommitBefore(table)) {
            context.commitEarly();
        }
    }

    Table table() {
        return table;
    }

    /** How many rows the statement has changed. While it is {@linkplain #isRevisable revisable}, that may change. */
    LongSupplier rowCount() {
        HeldStatement statement = held;
        long sent = sentRows;
        return statement == null ? () -> sent : () -> statement.rows;
    }

    /** Whether the transaction's commit may run the statement again on some rows. */
    boolean isRevisable() {
        return rows != null && held != null && context.held().holds(rows) && rows.isRevisable(held);
    }

    /** For a statement that no commit could hold. What the transaction has held so far is committed first. */
    void goRowByRow() {
        context.commitEarly();
        isRowByRow = true;
    }

    /** Counts rows that the statement has changed in another way. */
    void addSent(long count) {
        sentRows += count;
    }

    boolean mayHold() {
        return context.isInBlock()
                || (!isRowByRow && context.session().transaction().holdsNextWrite());
    }

    /** The rows to compute these changes from, given the stored ones. */
    List<Optional<Row>> see(RowChanges rule, List<Change> wanted, List<Optional<Row>> stored) {
        if (!context.held().hasAny(table.id(), Lists.transform(wanted, Change::key))) {
            return stored;
        }
        context.markHeld();
        HeldStatement statement = beginHolding(rule);
        return requireNonNull(rows).see(context, statement, wanted, stored);
    }

    private HeldStatement beginHolding(Sender.Revision revision) {
        if (held == null) {

            rows = SpooledRows.of(context, table);
            start = rows.sizeBytes();
            held = rows.begin(revision);
        }
        return held;
    }

    /** Makes the changes, which are to distinct keys. */
    void write(Spool changes, Sender.Revision revision) {
        write(changes, revision, false);
    }

    /** @param repeatsKeys whether some key has several changes, which count in their order */
    void write(Spool changes, Sender.Revision revision, boolean repeatsKeys) {
        boolean isAtomic = !isRowByRow && context.session().transaction().commitsAtomically();
        boolean mustTry = isAtomic && returning != null && returning.mayFail();
        // Holding folds the changes to one key, and tells which rows RETURNING will really be computed from.
        boolean mustHold = context.isInBlock()
                || held != null
                || !context.held().definitions().steps().isEmpty()
                || (isAtomic && repeatsKeys);
        if ((mustHold || mayHold() || (mustTry && revision.equals(Sender.Revision.DROP)))
                && tryHold(changes, revision, mustHold)) {
            finishHeld();
            return;
        }
        context.commitHeld();
        if (mustTry) {
            requireNonNull(returning).tryOn(changes.reader());
        }
        if (isAtomic && changes.count() > 1) {
            commit(changes, revision);
            return;
        }
        sentRows += Sender.send(context, table, changes, revision, this::report);
    }

    private void report(Change made) {
        if (returning != null) {
            returning.add(made);
        }
    }

    private void commit(Spool changes, Sender.Revision revision) {
        try (RevisedChanges revised = new RevisedChanges(context)) {
            var count = new AtomicLong(changes.count());
            Sender.Revision noted = (missed, sink) -> {
                if (!revision.failsOnMiss()) {
                    missed.forEach(change -> revised.drop(change.key()));
                    count.addAndGet(-missed.size());
                }
                revision.revise(missed, change -> {
                    revised.replace(change);
                    count.incrementAndGet();
                    sink.accept(change);
                });
            };
            var part = new AtomicCommit.Part(table, () -> revised.applyTo(changes.reader()), noted);
            long timestamp = AtomicCommit.neverOvertaken(() -> AtomicCommit.run(context, List.of(part), null));
            sentRows += count.get();
            reportAll(revised.applyTo(changes), timestamp);
        }
    }

    private void reportAll(Batches made, long timestamp) {
        if (returning != null) {
            for (List<Change> batch = made.takeBatch(); !batch.isEmpty(); batch = made.takeBatch()) {
                batch.forEach(change -> report(change.committedAt(timestamp)));
            }
        }
    }

    /** Returns false, with nothing of the statement held, if the spool has no room for that and there is another way. */
    private boolean tryHold(Spool changes, Sender.Revision revision, boolean mustHold) {
        HeldStatement statement = beginHolding(revision);
        SpooledRows into = requireNonNull(rows);
        try {
            Sender.hold(context, into, statement, changes.reader());
        } catch (MinitableException failure) {
            if (mustHold || !failure.is(SqlState.LIMIT_EXCEEDED)) {
                throw failure;
            }
            into.rollBackTo(start);
            held = null;
            return false;
        }
        changes.close();
        return true;
    }

    /** Commits if the transaction ends here, or RETURNING needs that, and reports the changes. */
    private void finishHeld() {
        HeldStatement statement = requireNonNull(held);
        SpooledRows into = requireNonNull(rows);
        Transaction transaction = context.session().transaction();
        if (returning == null) {
            if (transaction.endsWithStatement()) {
                context.commitHeld();
            }
            return;
        }
        try (Spool made = Spool.of(context);
                RevisedChanges revised = new RevisedChanges(context)) {
            into.log().forEachFrom(start, entry -> {
                if (entry.statement() == statement.number) {
                    made.add(
                            entry.isApplied()
                                    ? entry.change()
                                    : Change.check(entry.change().key()));
                }
            });
            long timestamp = 0;
            // The client must be sent no row that the commit could still change.
            if (!context.isInBlock()
                    && (transaction.endsWithStatement() || isRevisable() || returning.needsTimestamp())) {
                returning.tryOn(revised.applyTo(made.reader()));
                statement.revised = revised;
                timestamp = context.commitHeld();
            }
            reportAll(revised.applyTo(made), timestamp);
        }
    }
}
