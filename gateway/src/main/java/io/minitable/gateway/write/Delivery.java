package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.minitable.client.KeyLockedException;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.Transaction;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.tree.Table.Stored;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How the changes of one run of a statement take effect. This is the only place that chooses:
 *
 * <ul>
 *   <li>They are <em>held</em>, under their keys' locks, if the transaction has or may have other statements, or the statement has been
 *       {@link Overtaken} before, or has met a lock that stays.
 *   <li>Otherwise they are <em>committed</em> at once, straight from the statement's spool.
 *   <li>They go <em>row by row</em> if there is only one, for which that is the same, or if the session has no atomic commits.
 * </ul>
 */
final class Delivery {
    /** Plain writes that race for a row settle that sooner, and more cheaply than by locks. */
    private static final long RACING_NANOS = 100_000_000;

    private final StatementContext context;
    private final Table table;
    private final @Nullable Returning returning;
    private final boolean isHeld;
    private boolean isAtomic;
    private long rowCount;

    /**
     * @param returning gets the changes that are made, if the statement returns rows
     * @param mustHold even if the statement is alone in its transaction
     */
    Delivery(StatementContext context, Stored stored, @Nullable Returning returning, boolean mustHold) {
        Transaction transaction = context.session().transaction();
        this.context = context;
        this.table = context.source(stored);
        this.returning = returning;
        this.isHeld = mustHold || transaction.holdsNextWrite();
        this.isAtomic = transaction.commitsAtomically();
    }

    Table table() {
        return table;
    }

    boolean isHeld() {
        return isHeld;
    }

    /** How many rows the statement has changed. */
    long rowCount() {
        return rowCount;
    }

    /** For a statement that is not held, and that no commit could take. */
    void goRowByRow() {
        isAtomic = false;
    }

    /** Counts rows that the statement has changed in another way. */
    void addSent(long count) {
        rowCount += count;
    }

    private SpooledRows heldRows() {
        return SpooledRows.of(context, table);
    }

    /** If the statement is held, locks these keys, whether or not it goes on to change their rows. */
    void lock(Supplier<Batches> wanted) {
        if (isHeld) {
            heldRows().lock(context, wanted);
        }
    }

    /** The rows to compute changes from, given the stored ones. */
    List<Optional<Row>> see(List<Key> keys, List<Optional<Row>> stored) {
        return context.held().hasRowsOf(table.id())
                ? Streams.zip(keys.stream(), stored.stream(), heldRows()::see).toList()
                : stored;
    }

    /** Makes the changes, which are to distinct keys. */
    void write(Spool changes, Sender.Revision revision) {
        write(changes, revision, false);
    }

    /** @param repeatsKeys whether some key has several changes, which count in their order */
    void write(Spool changes, Sender.Revision revision, boolean repeatsKeys) {
        boolean mustTry = isAtomic && returning != null && returning.mayFail();
        // Holding folds the changes to one key, and tells which rows RETURNING will really be computed from.
        if (isHeld
                || (isAtomic && repeatsKeys)
                || (mustTry && revision.equals(Sender.Revision.DROP))
                || !tryWithoutLocks(changes, revision, mustTry)) {
            hold(changes, revision, this::report);
            finishHeld();
        }
    }

    /** False, with nothing written, if a rival's lock has stayed in the way. */
    private boolean tryWithoutLocks(Spool changes, Sender.Revision revision, boolean mustTry) {
        if (mustTry) {
            requireNonNull(returning).tryOn(changes.reader());
        }
        try {
            if (!isAtomic) {
                long _ = Sender.send(context, table, changes, revision, this::report);
            } else if (changes.count() > 1) {
                commit(changes, revision instanceof RowChanges ? Overtaken.START_OVER : revision);
            } else {
                long _ = Sender.send(
                        context,
                        table.waitingForLocks(LoneCommit.LOCK_PATIENCE),
                        changes.reader(),
                        racing(revision),
                        this::report);
            }
            return true;
        } catch (KeyLockedException _) {
            if (revision instanceof RowChanges) {
                // Its rows will have changed by then, and it must not keep its turn on a key while it waits.
                throw new Overtaken(1);
            }
            return false;
        }
    }

    /** Computing one row again is running the statement again only if that reads nothing else. */
    private static Sender.Revision racing(Sender.Revision revision) {
        long startNanos = System.nanoTime();
        return revision instanceof RowChanges rows
                ? (missed, sink) -> (rows.isOfOneRow() && System.nanoTime() - startNanos < RACING_NANOS
                                ? rows
                                : Overtaken.START_OVER)
                        .revise(missed, sink)
                : revision;
    }

    private void report(Change made) {
        rowCount++;
        if (returning != null) {
            returning.add(made);
        }
    }

    /** The revision either drops a change that misses, or fails. */
    private void commit(Spool changes, Sender.Revision revision) {
        try (var commit = new LoneCommit(context)) {
            long timestamp =
                    commit.run(table, changes::reader, missed -> revision.revise(List.of(missed), _ -> {}), null);
            if (returning == null) {
                rowCount += changes.count() - commit.missCount();
            } else {
                changes.forEach(batch -> batch.stream()
                        .filter(change -> !commit.hasMissed(change.key()))
                        .forEach(change -> report(change.committedAt(timestamp))));
            }
        }
    }

    /** Adds the changes that apply to those of the transaction. If it fails, it has added none, but keeps their locks. */
    void hold(Spool changes, Sender.Revision revision, Consumer<Change> onHeld) {
        SpooledRows rows = heldRows();
        if (!revision.equals(Sender.Revision.DROP)
                || context.session().transaction().isRepeatable()) {
            rows.lock(context, changes::reader);
        } else {
            lockApplicable(rows, changes);
        }
        boolean areComputed = revision instanceof RowChanges || revision.equals(Overtaken.START_OVER);
        long start = rows.sizeBytes();
        try (Claim claim = context.services().memory().claim(Use.CHANGES)) {
            context.cancellation().obtain(claim, changes.heapBytes(1));
            changes.forEach(batch -> {
                context.cancellation().check();
                for (Change change : batch) {
                    if (rows.add(change)) {
                        onHeld.accept(change);
                    } else if (areComputed) {
                        throw new Overtaken(changes.count());
                    } else {
                        revision.revise(List.of(change), _ -> {});
                    }
                }
            });
            context.session().quota().chargeHeld(context.held());
        } catch (RuntimeException failure) {
            rows.rollBackTo(start);
            throw failure;
        }
        changes.close();
        context.markHeld();
    }

    /** An UPDATE or a DELETE must find its rows as they were at one moment, while an INSERT meets each conflict in its own time. */
    private void lockApplicable(SpooledRows rows, Spool changes) {
        boolean inserts =
                changes.reader().takeBatch().stream().anyMatch(change -> Premise.of(change.write()) == Premise.NO_ROW);
        boolean mayHaveChanged;
        do {
            mayHaveChanged = rows.lockWhere(
                    context,
                    changes.reader(),
                    (change, row) -> Premise.holds(change.write(), NetChanges.versionOf(row)));
        } while (mayHaveChanged && !inserts);
    }

    /** Commits if the transaction ends here, or RETURNING asks for the commit's timestamp. */
    private void finishHeld() {
        boolean needsTimestamp = returning != null && returning.needsTimestamp();
        if (needsTimestamp || context.session().transaction().endsWithStatement()) {
            if (returning != null) {
                returning.tryOnAdded();
            }
            long timestamp = context.commitHeld();
            if (returning != null) {
                returning.committedAt(timestamp);
            }
        }
    }
}
