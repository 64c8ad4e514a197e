package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes row by row, and keeps exact account of what was written. They go to the tablets, where each takes effect by itself, or to
 * the rows that a transaction holds.
 *
 * <p>A change that misses is made anew from its row. That could go on for ever beside commits that hand the row's lock from one to the next.
 * So a last change that has kept missing is committed as they are: it waits in line for the lock, and then cannot miss.
 */
final class Sender {
    static final int BATCHES_IN_FLIGHT = 3;
    private static final int MAX_ROUNDS = 1000;
    private static final int MAX_SORTED_BYTES = 8 << 20;
    private static final long MAX_PAUSE_NANOS = 20_000_000;

    /** Plain writes that race for a row settle that sooner, and more cheaply than by locks. */
    private static final long RACING_NANOS = 100_000_000;

    /** Decides about the changes whose conditions did not hold. */
    interface Revision {
        Revision DROP = (_, _) -> {};

        /** Gives the changes to try instead. */
        void revise(List<Change> missed, Consumer<Change> sink);

        /** Whether a change that misses is a duplicate, and ends the statement. */
        default boolean failsOnMiss() {
            return false;
        }

        /** About what it keeps on the heap. */
        default long heapBytes() {
            return 0;
        }
    }

    /** A batch under way. It blocks for the outcomes. */
    private record Flight(List<Change> changes, Supplier<Outcomes> outcomes) {}

    private final StatementContext context;
    private final Function<List<Change>, Supplier<Outcomes>> launcher;
    private final Revision revision;
    private final Consumer<Change> onWritten;
    private final Deque<Flight> flights = new ArrayDeque<>();
    private long written;
    private boolean mayLock;

    /** The last change, if it has given up racing. */
    private @Nullable Change outraced;

    private Sender(
            StatementContext context,
            Function<List<Change>, Supplier<Outcomes>> launcher,
            Revision revision,
            Consumer<Change> onWritten) {
        this.context = context;
        this.launcher = launcher;
        this.revision = revision;
        this.onWritten = onWritten;
    }

    /** Sends all the changes to their tablets, and returns the number of rows written. */
    static long send(
            StatementContext context, Table table, Batches changes, Revision revision, Consumer<Change> onWritten) {
        Function<List<Change>, Supplier<Outcomes>> launcher = batch -> {
            List<CompletableFuture<WriteResult>> results =
                    context.send(table, batch.stream().map(Change::write).toList(), table::writeAll);
            return () -> Outcomes.await(context, batch, results);
        };
        var sender = new Sender(context, launcher, revision, onWritten);
        sender.mayLock = context.session().transaction().commitsAtomically();
        try (SendPermit permit = SendPermit.await(context, table.id(), changes)) {
            sender.sendAll(changes, permit::noteBatch);
        }
        if (sender.outraced != null) {
            sender.commit(table, sender.outraced);
        }
        return sender.written;
    }

    private void commit(Table table, Change change) {
        try (Spool only = Spool.of(context);
                RevisedChanges revised = new RevisedChanges(context)) {
            only.add(change);
            var part = new AtomicCommit.Part(table, () -> revised.applyTo(only.reader()), revised.noting(revision));
            long timestamp = AtomicCommit.neverOvertaken(() -> AtomicCommit.run(context, List.of(part), null));
            for (Change made : revised.applyTo(List.of(change))) {
                written++;
                onWritten.accept(made.committedAt(timestamp));
            }
        }
    }

    /** Adds all the changes to the held rows. */
    static void hold(StatementContext context, SpooledRows rows, HeldStatement statement, Batches changes) {
        Function<List<Change>, Supplier<Outcomes>> launcher =
                batch -> Suppliers.ofInstance(rows.add(context, statement, batch));
        try (Claim claim = context.services().memory().claim(Use.CHANGES)) {
            context.cancellation().obtain(claim, changes.heapBytes(BATCHES_IN_FLIGHT));
            new Sender(context, launcher, statement.revision, _ -> {}).sendAll(changes, () -> {});
        }
    }

    private void sendAll(Batches changes, Runnable afterBatch) {
        try {
            for (List<Change> batch = changes.takeBatch(); !batch.isEmpty(); batch = changes.takeBatch()) {
                flights.add(launch(batch));
                if (flights.size() == BATCHES_IN_FLIGHT) {
                    settle(flights.remove());
                    afterBatch.run();
                }
            }
            while (!flights.isEmpty()) {
                settle(flights.remove());
                afterBatch.run();
            }
        } catch (RuntimeException failure) {
            // An error may say that nothing was written only once every outcome is known.
            if (!MinitableException.from(failure).is(SqlState.OUTCOME_UNKNOWN)) {
                flights.forEach(this::account);
            }
            throw failure;
        }
    }

    private Flight launch(List<Change> changes) {
        context.cancellation().check();
        return new Flight(changes, launcher.apply(changes));
    }

    /** Reports the written changes in the order in which they were given, even those that had to be tried again. */
    private void settle(Flight first) {
        long start = System.nanoTime();
        boolean isLastChange = first.changes().size() == 1 && flights.isEmpty();
        List<Change> done = new ArrayList<>();
        List<Change> missed = finish(first, done);
        boolean isRevised = false;
        for (int round = 1; !missed.isEmpty(); round++) {
            giveWay(round);
            try (Spool revised = Spool.of(context)) {
                revision.revise(missed, revised::add);
                context.services().meters().rowsRetried().increment((double) revised.count());
                if (mayLock && isLastChange && !revised.isEmpty() && System.nanoTime() - start > RACING_NANOS) {
                    outraced = revised.takeBatch().getFirst();
                    return;
                }
                isRevised |= !revised.isEmpty();
                missed = new ArrayList<>();
                for (List<Change> batch = revised.takeBatch(); !batch.isEmpty(); batch = revised.takeBatch()) {
                    missed.addAll(finish(launch(batch), done));
                    // Rows that have grown that much meanwhile are not worth their order.
                    if (done.stream().mapToLong(Change::sizeBytes).sum() > MAX_SORTED_BYTES) {
                        done.forEach(onWritten);
                        done.clear();
                    }
                }
            }
        }
        if (isRevised) {
            Map<Key, Integer> places = new HashMap<>();
            first.changes().forEach(change -> places.putIfAbsent(change.key(), places.size()));
            done.sort(Comparator.comparing(change -> requireNonNull(places.get(change.key()))));
        }
        done.forEach(onWritten);
    }

    /** Adds the changes that were written, and returns what is needed to revise those that missed. */
    private List<Change> finish(Flight flight, List<Change> done) {
        Outcomes outcomes = account(flight);
        outcomes.requireNoRefusal();
        done.addAll(outcomes.written());
        return outcomes.missed().stream().map(Change::toBeRead).toList();
    }

    private Outcomes account(Flight flight) {
        Outcomes outcomes = flight.outcomes().get();
        written += outcomes.written().size();
        return outcomes;
    }

    /** Lets the writers that came first finish, before one more round. Fails once they have come first too often. */
    static void giveWay(int round) {
        if (round == MAX_ROUNDS) {
            throw SqlState.OVERLOADED.error(
                    "other writes to the same row came first " + MAX_ROUNDS + " times", "Try again.");
        }
        if (round > 2) {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(Math.min(round * 500_000L, MAX_PAUSE_NANOS)));
        }
    }
}
