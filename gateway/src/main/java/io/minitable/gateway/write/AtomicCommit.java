package io.minitable.gateway.write;

import com.google.common.collect.Lists;
import io.minitable.client.CommitAttempt;
import io.minitable.client.CommitResult;
import io.minitable.client.RestartCommitException;
import io.minitable.client.StageResult;
import io.minitable.client.Table;
import io.minitable.client.TableWrite;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.TemporaryQuotas;
import io.minitable.protocol.Mutation;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.CommitHome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits changes to any tables at one timestamp, or not at all. It stages them in batches, and the last goes with the commit itself. When
 * an attempt has to be given up, the next starts again from the first change.
 *
 * <p>Any error but 40003 means that nothing was written.
 */
final class AtomicCommit {
    /** How long a cancelled commit waits to hear which outcome has stood. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    /**
     * The changes to one table, each to another key.
     *
     * @param changes gives them from the first
     * @param onMiss hears of each whose condition does not hold, and which is left out unless it throws
     */
    record Part(Table table, Supplier<Batches> changes, Consumer<Change> onMiss) {}

    private record Staged(Part part, Change change) {}

    private record Flight(List<Staged> batch, CompletableFuture<List<StageResult>> results) {}

    private final StatementContext context;
    private final CommitAttempt attempt;
    private final SendPermit permit;
    private final Deque<Flight> flights = new ArrayDeque<>();
    private List<Staged> unsent = new ArrayList<>();
    private long unsentBytes;
    private long stagedRows;

    private AtomicCommit(StatementContext context, CommitAttempt attempt, SendPermit permit) {
        this.context = context;
        this.attempt = attempt;
        this.permit = permit;
    }

    /**
     * Returns the commit timestamp.
     *
     * @param home decides the commit, if that is not left to one of its tablets
     * @param attempts gives the first, and another after each that asks for a restart
     */
    static long run(
            StatementContext context, List<Part> parts, @Nullable CommitHome home, Supplier<CommitAttempt> attempts) {
        TemporaryQuotas.OfSession quota = context.session().quota();
        // The rows that it commits are no longer the transaction's.
        quota.chargeHeld(context.held());
        Map<Long, Long> chargedByTableId = new HashMap<>();
        try {
            for (Part part : parts) {
                if (quota.isChargedFor(part.table().name())) {
                    long bytes = sizeOf(part.changes().get());
                    quota.charge(part.table().id(), bytes);
                    chargedByTableId.put(part.table().id(), bytes);
                }
            }
            return runAttempts(context, parts, home, attempts);
        } catch (RuntimeException failure) {
            if (!(failure instanceof MinitableException error && error.is(SqlState.OUTCOME_UNKNOWN))) {
                chargedByTableId.forEach(quota::refund);
            }
            throw failure;
        }
    }

    private static long runAttempts(
            StatementContext context, List<Part> parts, @Nullable CommitHome home, Supplier<CommitAttempt> attempts) {
        Part largest = Collections.max(
                parts, Comparator.comparingLong(part -> part.changes().get().heapBytes(Sender.BATCHES_IN_FLIGHT)));
        while (true) {
            CommitAttempt attempt = attempts.get();
            try (SendPermit permit = SendPermit.await(
                    context, largest.table().id(), largest.changes().get())) {
                return new AtomicCommit(context, attempt, permit).attempt(parts, home);
            } catch (RestartCommitException _) {
                // The client bounds the attempts.
            } catch (RuntimeException failure) {
                var _ = attempt.abort();
                throw failure;
            }
        }
    }

    /** Outside a block nothing gives 40001. A commit that cannot be made just now counts as one whose rows are too busy. */
    static long outsideBlock(LongSupplier commit) {
        try {
            return commit.getAsLong();
        } catch (MinitableException failure) {
            throw failure.is(SqlState.SERIALIZATION_FAILURE)
                    ? SqlState.OVERLOADED.error(failure.getMessage(), "Nothing was written. Try again.")
                    : failure;
        }
    }

    private static long sizeOf(Batches changes) {
        long bytes = 0;
        for (List<Change> batch = changes.takeBatch(); !batch.isEmpty(); batch = changes.takeBatch()) {
            bytes += TemporaryQuotas.sizeOf(Lists.transform(batch, Change::write));
        }
        return bytes;
    }

    private long attempt(List<Part> parts, @Nullable CommitHome home) {
        parts.forEach(part -> stageAll(part, part.changes().get()));
        while (!flights.isEmpty()) {
            settle(flights.remove());
        }
        while (true) {
            var _ = context.services().controllers().currentCatalog(context.cancellation());
            parts.forEach(part -> context.requireMayWriteTo(part.table()));
            List<Staged> last = takeUnsent();
            switch (awaitOutcome(home == null ? attempt.commit(writes(last)) : attempt.commit(writes(last), home))) {
                case CommitResult.Committed(long timestamp) -> {
                    stagedRows += countRows(last);
                    context.services().meters().rowsWritten().increment((double) stagedRows);
                    context.markWritten();
                    return timestamp;
                }
                case CommitResult.Missed(List<StageResult> results) -> take(last, results);
            }
        }
    }

    /** The last of them stay {@link #unsent}. */
    private void stageAll(Part part, Batches changes) {
        for (List<Change> batch = changes.takeBatch(); !batch.isEmpty(); batch = changes.takeBatch()) {
            context.cancellation().check();
            long bytes = batch.stream().mapToLong(Change::sizeBytes).sum();
            if (!unsent.isEmpty()
                    && (unsent.size() + batch.size() > Spool.BATCH_ROWS || unsentBytes + bytes > Spool.BATCH_BYTES)) {
                launch(takeUnsent());
            }
            batch.forEach(change -> unsent.add(new Staged(part, change)));
            unsentBytes += bytes;
        }
    }

    private List<Staged> takeUnsent() {
        List<Staged> batch = unsent;
        unsent = new ArrayList<>();
        unsentBytes = 0;
        context.session().transaction().sentWrites().noteStaging();
        return batch;
    }

    private void launch(List<Staged> batch) {
        context.cancellation().await(attempt.room());
        flights.add(new Flight(batch, attempt.stage(writes(batch))));
        if (flights.size() == Sender.BATCHES_IN_FLIGHT) {
            settle(flights.remove());
        }
    }

    private static List<TableWrite> writes(List<Staged> batch) {
        return batch.stream()
                .map(each -> new TableWrite(each.part().table(), each.change().write()))
                .toList();
    }

    private void settle(Flight flight) {
        take(flight.batch(), context.cancellation().await(flight.results()));
        permit.noteBatch();
    }

    private void take(List<Staged> batch, List<StageResult> results) {
        List<Staged> staged = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            MinitableException refusal = results.get(i).refusal();
            if (refusal != null) {
                throw refusal;
            } else if (results.get(i).isStaged()) {
                staged.add(batch.get(i));
            } else {
                batch.get(i).part().onMiss().accept(batch.get(i).change());
            }
        }
        stagedRows += countRows(staged);
    }

    private static long countRows(List<Staged> staged) {
        return staged.stream()
                .filter(each -> each.change().write().kind() != Mutation.Kind.CHECK)
                .count();
    }

    /** A cancel asks to abort, and comes too late if the commit has been decided. */
    private CommitResult awaitOutcome(CompletableFuture<CommitResult> result) {
        try {
            return context.cancellation().await(result);
        } catch (MinitableException failure) {
            if (!result.isDone()) {
                var _ = attempt.abort();
                boolean _ = new Cancellation().awaitAny(List.of(result), GRACE);
            }
            boolean isInDoubt = !result.isDone();
            if (!isInDoubt && result.isCompletedExceptionally()) {
                isInDoubt = MinitableException.from(result.exceptionNow()).is(SqlState.OUTCOME_UNKNOWN);
            } else if (!isInDoubt && result.resultNow() instanceof CommitResult.Committed committed) {
                return committed;
            }
            if (!isInDoubt) {
                throw failure;
            }
            context.markWritten();
            context.session().transaction().sentWrites().addCommit(attempt.settled());
            throw failure.is(SqlState.OUTCOME_UNKNOWN)
                    ? failure
                    : SqlState.OUTCOME_UNKNOWN.error(
                            "the commit may still take effect, for all its rows or none: " + failure.getMessage());
        }
    }
}
