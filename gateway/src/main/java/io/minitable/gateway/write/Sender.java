package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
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

/** Sends changes to their tablets, where each takes effect by itself, and keeps exact account of what was written. */
final class Sender {
    static final int BATCHES_IN_FLIGHT = 3;
    private static final int MAX_ROUNDS = 1000;
    private static final int MAX_SORTED_BYTES = 8 << 20;
    private static final long MAX_PAUSE_NANOS = 20_000_000;

    /** Decides about the changes whose conditions did not hold. */
    interface Revision {
        Revision DROP = (_, _) -> {};

        /** Gives the changes to try instead. */
        void revise(List<Change> missed, Consumer<Change> sink);
    }

    private record Flight(List<Change> changes, List<CompletableFuture<WriteResult>> results) {}

    private final StatementContext context;
    private final Table table;
    private final Revision revision;
    private final Consumer<Change> onWritten;
    private final Deque<Flight> flights = new ArrayDeque<>();
    private long written;

    private Sender(StatementContext context, Table table, Revision revision, Consumer<Change> onWritten) {
        this.context = context;
        this.table = table;
        this.revision = revision;
        this.onWritten = onWritten;
    }

    /** Sends all the changes to their tablets, and returns the number of rows written. */
    static long send(
            StatementContext context, Table table, Batches changes, Revision revision, Consumer<Change> onWritten) {
        var sender = new Sender(context, table, revision, onWritten);
        try (SendPermit permit = SendPermit.await(context, table.id(), changes)) {
            sender.sendAll(changes, permit::noteBatch);
        }

        return sender.written;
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
        return new Flight(
                changes, context.send(table, changes.stream().map(Change::write).toList(), table::writeAll));
    }

    /** Reports the written changes in the order in which they were given, even those that had to be tried again. */
    private void settle(Flight first) {

        List<Change> done = new ArrayList<>();
        List<Change> missed = finish(first, done);
        boolean isRevised = false;
        for (int round = 1; !missed.isEmpty(); round++) {
            giveWay(round);
            try (Spool revised = Spool.of(context)) {
                revision.revise(missed, revised::add);
                context.services().meters().rowsRetried().increment((double) revised.count());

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
        Outcomes outcomes = Outcomes.await(context, flight.changes(), flight.results());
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
