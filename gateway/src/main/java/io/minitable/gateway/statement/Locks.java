package io.minitable.gateway.statement;

import com.google.common.collect.Comparators;
import io.minitable.client.CommitAttempt;
import io.minitable.client.OpenCommit;
import io.minitable.client.RestartCommitException;
import io.minitable.client.Table;
import io.minitable.client.TableLock;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one transaction, on rows and on whole tables. They lie on the tablets, and end with the transaction or its gateway.
 *
 * <p>Row locks can be lost: to a silence of the gateway, to a commit that has to start again, or on purpose, to end a deadlock. They are
 * then taken again, and the transaction goes on only if no rival can have had one of them meanwhile. Table locks only keep rivals from
 * coming in vain, since the commit {@linkplain #tablesQuietSince checks} what they stand for. See docs/internals/transactions.md.
 */
public final class Locks implements AutoCloseable {
    private static final SqlState DEADLOCK = new SqlState("40P01");
    private static final SqlState LOCK_NOT_AVAILABLE = new SqlState("55P03");
    private static final int BATCHES_IN_FLIGHT = 3;
    private static final Duration FIRST_CHECK = Duration.ofMillis(10);
    private static final Duration LONGEST_CHECK = Duration.ofMillis(250);

    /** After so long, a waiter stops keeping others waiting, by its bar or by its statement's memory. */
    private static final Duration LONG_WAIT = Duration.ofMillis(200);

    /** For so long it goes on giving way to others, and asking for the same locks again. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Shows keys, some at a time, and can do so again. */
    public interface Keys {
        void forEach(Consumer<List<Key>> taker);
    }

    /** Ends a wait that is part of a deadlock. */
    private static final class MustGiveWay extends RuntimeException {
        MustGiveWay() {
            super(null, null, false, false);
        }
    }

    private final HeldBlock block;
    private final List<TableLock> tables = new ArrayList<>();
    private @Nullable OpenCommit commit;
    private @Nullable TableLock bar;

    /** Whether its table locks stand for what it has read. */
    private boolean guardsReads;

    /** Whether it has read what it has not locked, after its first lock. Unchanged rows then no longer show that it was alone. */
    private boolean hasReadBehindLock;

    private boolean areRowsLost;
    private boolean hasGivenWay;
    private boolean hasTriedToCommit;

    Locks(HeldBlock block) {
        this.block = block;
    }

    private OpenCommit commit(StatementContext context) {
        if (commit == null) {
            commit = context.services().client().openCommit();
        }
        return commit;
    }

    boolean isInUse() {
        return commit != null;
    }

    /** Notes a read of rows that it has not locked. */
    public void noteRead() {
        hasReadBehindLock |= isInUse();
    }

    /** Waits until it has locked all the keys. */
    public void lockRows(StatementContext context, Table table, Keys keys) {
        takeInTurn(context, () -> {
            Deque<CompletableFuture<Void>> flights = new ArrayDeque<>();
            try {
                keys.forEach(some -> {
                    if (!some.isEmpty()) {
                        flights.add(commit(context).lock(table, some));
                    }
                    if (flights.size() == BATCHES_IN_FLIGHT) {
                        await(context, flights.remove());
                    }
                });
                while (!flights.isEmpty()) {
                    await(context, flights.remove());
                }
            } finally {
                flights.forEach(flight -> flight.cancel(false));
            }
        });
    }

    /** For {@link HeldRows#retake}. False if a rival has one of the keys. */
    public boolean tryLockRows(StatementContext context, Table table, List<Key> keys) {
        return context.cancellation().await(commit(context).tryLock(table, keys));
    }

    /**
     * Waits until no other transaction has written to the table and is still open, and keeps new writers out. It may {@linkplain
     * TableLock#take go on without} the lock.
     */
    public void lockTable(StatementContext context, Catalog.Table table) {
        if (hasTable(table.id())) {
            return;
        }
        takeInTurn(context, () -> {
            TableLock lock =
                    commit(context).tableLock(context.services().client().table(table));
            try {
                await(context, lock.take());
                tables.add(lock);
            } catch (RuntimeException failure) {
                lock.release();
                throw failure;
            }
        });
    }

    boolean hasTable(long tableId) {
        return tables.stream().anyMatch(lock -> lock.tableId() == tableId);
    }

    /** As {@link #lockTable}, but the transaction commits only if it has kept the lock. */
    void lockTableToRead(StatementContext context, Catalog.Table table) {
        guardsReads = true;
        lockTable(context, table);
    }

    /** Keeps out the writers that have no row locked in the table yet, until {@link #liftBar}. It waits for nobody, and promises nothing. */
    public void barNewWriters(StatementContext context, Catalog.Table table) {
        if (bar == null && !hasTable(table.id())) {
            TableLock lock =
                    commit(context).tableLock(context.services().client().table(table));
            bar = lock;
            context.cancellation().await(lock.bar());
        }
    }

    public void liftBar() {
        if (bar != null) {
            bar.release();
            bar = null;
        }
    }

    public int tableCount() {
        return tables.size();
    }

    /** Releases the table locks that it has taken since it had so many. */
    public void keepFirstTables(int count) {
        while (tables.size() > count) {
            tables.removeLast().release();
        }
    }

    /** Repeats the taking of some locks, on top of the earlier ones, until it has them all at once. */
    private void takeInTurn(StatementContext context, Runnable taking) {
        OptionalLong gaveWayNanos = OptionalLong.empty();
        while (true) {
            try {
                retakeLostRows(context);
                taking.run();
                return;
            } catch (RestartCommitException _) {
                loseRows(context);
            } catch (MustGiveWay _) {
                giveWay(context);
                gaveWayNanos = OptionalLong.of(gaveWayNanos.orElseGet(System::nanoTime));
                if (System.nanoTime() - gaveWayNanos.getAsLong() > PATIENCE.toNanos()) {
                    throw SqlState.OVERLOADED.error(
                            "the locks stayed with other transactions", "Nothing was written. Try again.");
                }
            }
        }
    }

    private void await(StatementContext context, CompletableFuture<Void> locked) {
        try {
            Deadlocks.Watch watch = context.services().deadlocks().watch(commit(context)::id);
            long startNanos = System.nanoTime();
            for (Duration pause = FIRST_CHECK;
                    !context.cancellation().awaitAny(List.of(locked), pause);
                    pause = Comparators.min(pause.multipliedBy(2), LONGEST_CHECK)) {
                context.cancellation().check();
                if (watch.mustGiveWay(context.cancellation()) && !locked.isDone()) {
                    throw new MustGiveWay();
                }
                if (watch.hasRival()) {
                    noteWait(context, Duration.ofNanos(System.nanoTime() - startNanos));
                }
            }
            context.cancellation().await(locked);
        } finally {
            locked.cancel(false);
        }
    }

    private void noteWait(StatementContext context, Duration waited) {
        Duration limit = context.session().settings().lockTimeout();
        if (limit.isPositive() && waited.compareTo(limit) >= 0) {
            throw LOCK_NOT_AVAILABLE.error("canceling statement due to lock timeout");
        }
        if (waited.compareTo(LONG_WAIT) >= 0) {
            liftBar();
            context.session().transaction().noteLongWait();
        }
    }

    /** If the rival wanted only what the present statement has locked, nothing is lost. A table lock may be what it wants. */
    private void giveWay(StatementContext context) {
        boolean _ = context.cancellation().await(commit(context).confirm());
        loseRows(context);
        hasGivenWay = true;
        if (!tables.isEmpty()) {
            tables.forEach(TableLock::release);
            throw lost();
        }
    }

    private void loseRows(StatementContext context) {
        areRowsLost = true;
        context.cancellation().await(commit(context).restart());
    }

    private void retakeLostRows(StatementContext context) {
        if (!areRowsLost) {
            return;
        }
        OpenCommit open = commit(context);
        if (!block.lockedRows().stream().allMatch(rows -> rows.retake(context))
                || !context.cancellation().await(open.finishRetaking(hasReadBehindLock))) {
            LocksLostException lost = lost();
            loseRows(context);
            throw lost;
        }
        areRowsLost = false;
        hasGivenWay = false;
    }

    /** The error of a transaction whose rows have not stayed as it had locked them. */
    public LocksLostException lost() {
        return hasGivenWay
                ? new LocksLostException(DEADLOCK, "deadlock detected")
                : new LocksLostException(
                        block.isImplicit() ? SqlState.OVERLOADED : SqlState.SERIALIZATION_FAILURE,
                        "the transaction's locks were interrupted, and another may have come between");
    }

    /** For a transaction that has gone back to before its first row. */
    void releaseRows() {
        if (commit != null) {
            commit.releaseRows();
            hasReadBehindLock &= !tables.isEmpty();
            areRowsLost = false;
            hasGivenWay = false;
        }
    }

    /**
     * For the commit of DDL, whose fences end the locks on its tables: a time since which no other row of those may have changed. It is
     * empty if nothing rests on their locks, since the DDL might as well have come last.
     */
    public OptionalLong tablesQuietSince(StatementContext context) {
        boolean hasRowLocks = !block.lockedRows().isEmpty();
        if (hasRowLocks) {
            takeInTurn(context, () -> {
                if (!context.cancellation().await(commit(context).confirm())) {
                    loseRows(context);
                    retakeLostRows(context);
                }
            });
        }
        if (!block.dropRowsOfEndedTables() && !hasReadBehindLock) {
            return OptionalLong.empty();
        }
        List<OptionalLong> intactAt = confirmTables(context);
        return intactAt.stream().allMatch(OptionalLong::isPresent)
                ? intactAt.stream().mapToLong(OptionalLong::getAsLong).max()
                : tables.stream().mapToLong(TableLock::takenAt).min();
    }

    private List<OptionalLong> confirmTables(StatementContext context) {
        return context.cancellation()
                .await(Futures.all(tables.stream().map(TableLock::confirm).toList()));
    }

    /** The attempt that has its row locks, and is to commit. Ask again only after that one has asked for a restart. */
    public CommitAttempt nextAttempt(StatementContext context) {
        if (hasTriedToCommit) {
            loseRows(context);
        }
        hasTriedToCommit = true;
        takeInTurn(context, () -> {});
        if (guardsReads && !confirmTables(context).stream().allMatch(OptionalLong::isPresent)) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "could not keep other writers out of a table that the transaction has read",
                    "Nothing was written. Try again.");
        }
        return commit(context).attemptOn(block.lockedTableIds());
    }

    @Override
    public void close() {
        liftBar();
        keepFirstTables(0);
        if (commit != null) {
            commit.close();
        }
    }
}
