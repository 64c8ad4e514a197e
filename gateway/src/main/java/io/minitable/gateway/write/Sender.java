package io.minitable.gateway.write;

import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a statement's changes to the tablets, and keeps exact account of what was written. */
final class Sender {
    static final int BATCHES_IN_FLIGHT = 3;
    private static final int MAX_ROUNDS = 1000;
    private static final long MAX_PAUSE_NANOS = 20_000_000;

    /** Decides about the changes whose conditions did not hold. */
    interface Revision {
        Revision DROP = missed -> List.of();

        /** The changes to try instead. */
        List<Change> revise(List<Change> missed);
    }

    private record Flight(List<Change> changes, List<CompletableFuture<WriteResult>> outcomes) {}

    private final StatementContext context;
    private final Table table;
    private final Revision revision;
    private final Consumer<Change> onWritten;
    private final Deque<Flight> flights = new ArrayDeque<>();

    private long written;

    Sender(StatementContext context, Table table, Revision revision, Consumer<Change> onWritten) {
        this.context = context;
        this.table = table;
        this.revision = revision;
        this.onWritten = onWritten;
    }

    /** Sends batches until an empty one comes, and returns the number of rows written. */
    long sendAll(Supplier<List<Change>> batches) {
        try {
            for (List<Change> batch = batches.get(); !batch.isEmpty(); batch = batches.get()) {
                flights.add(launch(batch));
                if (flights.size() == BATCHES_IN_FLIGHT) {
                    settle(flights.remove());
                }
            }
            while (!flights.isEmpty()) {
                settle(flights.remove());
            }
            return written;
        } catch (RuntimeException failure) {
            // An error may say that nothing was written only once every outcome is known.
            flights.forEach(flight -> account(flight, new ArrayList<>(), new ArrayList<>()));
            throw failure;
        }
    }

    /** Accounts for a change that the caller has sent, and returns the number of rows written. */
    long awaitSent(Change change, CompletableFuture<WriteResult> outcome) {
        settle(new Flight(List.of(change), List.of(outcome)));
        return written;
    }

    private Flight launch(List<Change> changes) {
        context.cancellation().check();
        return new Flight(
                changes, table.writeAll(changes.stream().map(Change::write).toList()));
    }

    private void settle(Flight first) {
        Flight flight = first;
        for (int round = 1; round <= MAX_ROUNDS; round++) {
            List<Change> done = new ArrayList<>();
            List<Change> missed = new ArrayList<>();
            MinitableException refusal = account(flight, done, missed);
            if (refusal != null) {
                throw refusal;
            }
            done.forEach(onWritten);
            if (missed.isEmpty()) {
                return;
            }
            if (round > 2) {
                LockSupport.parkNanos(
                        ThreadLocalRandom.current().nextLong(Math.min(round * 500_000L, MAX_PAUSE_NANOS)));
            }
            List<Change> revised = revision.revise(missed);
            if (round == MAX_ROUNDS && !revised.isEmpty()) {
                throw SqlState.OVERLOADED.error(
                        "other writes to the same row came first " + MAX_ROUNDS + " times", "Try again.");
            }
            context.services().meters().rowsRetried().increment(revised.size());
            flight = launch(revised);
        }
    }

    /** Waits for all the outcomes, sorts the changes by them and returns a refusal, if any. Throws only 40003. */
    private @Nullable MinitableException account(Flight flight, List<Change> done, List<Change> missed) {
        awaitAll(flight);
        MinitableException refusal = null;
        for (int i = 0; i < flight.changes().size(); i++) {
            CompletableFuture<WriteResult> outcome = flight.outcomes().get(i);
            if (outcome.isCompletedExceptionally()) {
                refusal = MinitableException.from(outcome.exceptionNow());
                if (refusal.is(SqlState.OUTCOME_UNKNOWN)) {
                    throw unknown(refusal);
                }
            } else if (!outcome.resultNow().applied()) {
                missed.add(flight.changes().get(i));
            } else if (flight.changes().get(i).write().kind() != Mutation.Kind.CHECK) {
                context.markWritten();

                done.add(flight.changes().get(i).committedAt(outcome.resultNow().commitTimestamp()));
            }
        }
        written += done.size();
        context.services().meters().rowsWritten().increment(done.size());
        return refusal;
    }

    private void awaitAll(Flight flight) {
        try {
            context.cancellation()
                    .await(CompletableFuture.allOf(flight.outcomes().toArray(CompletableFuture<?>[]::new))
                            .handle((all, failure) -> true));
        } catch (MinitableException cancelled) {
            throw unknown(SqlState.OUTCOME_UNKNOWN.error(
                    "rows that were sent may still be written: " + cancelled.getMessage()));
        }
    }

    private MinitableException unknown(MinitableException error) {
        flights.clear();
        context.markWritten();
        return error;
    }
}
