package io.minitable.gateway.write;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.planner.Origin;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.protocol.SweepRequest;
import io.minitable.protocol.SweptPage;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Snapshot;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A large DELETE that its tablets carry out, so that no key waits on the gateway.
 *
 * <p>It first counts the rows on a snapshot. That raises any error of the condition while nothing is written. The tablets then delete
 * the same rows, page by page. They hand back the keys of those that have been written since, which are judged again here.
 */
final class SweptDelete {
    private static final int TABLETS_AT_ONCE = 64;
    private static final Duration GRACE = Duration.ofSeconds(2);

    private final StatementContext context;
    private final BoundQuery count;
    private final Read.Partial read;
    private final RowChanges fromRows;

    /** Each stands for one sequence of requests under a client id of its own. */
    private final List<Flight> inFlight = new ArrayList<>();

    private final Cancellation stop = new Cancellation();
    private long deletedRows;

    /** The keys that are swept a second time, since a tablet could tell only how many of them an unanswered page had deleted. */
    private final List<KeyRange> sweptAgain = new ArrayList<>();

    private record Flight(SweepRequest request, CompletableFuture<SweptPage> answer) {}

    private SweptDelete(StatementContext context, BoundQuery count, Read.Partial read, RowChanges fromRows) {
        this.context = context;
        this.count = count;
        this.read = read;
        this.fromRows = fromRows;
    }

    /** Empty unless the write is a DELETE that needs none of its rows here, and whose whole condition tablets can test twice alike. */
    static Optional<SweptDelete> of(StatementContext context, BoundWrite write, RowChanges fromRows) {
        if (!(write.action() instanceof BoundWrite.Delete(Scalar condition))
                || !write.returning().isEmpty()
                || Scalars.contains(condition, part -> part instanceof Scalar.Subquery || Scalars.isVolatile(part))) {
            return Optional.empty();
        }
        Relation count = new Relation.Aggregation(
                new Relation.Filter(write.target(), condition),
                List.of(),
                List.of(),
                List.of(write.variables().bind("count", Aggregates.countRows(null))));
        Relation exact =
                ExactDigits.of(PushFiltersDown.apply(count), write.variables()).relation();
        List<Read> reads =
                Plan.of(exact, write.variables(), _ -> new Origin.Source()).reads();
        return reads.size() == 1 && reads.getFirst() instanceof Read.Partial read && onlyFilters(read.fragment())
                ? Optional.of(new SweptDelete(
                        context, new BoundQuery(count, write.parameterTypes(), write.variables()), read, fromRows))
                : Optional.empty();
    }

    private static boolean onlyFilters(Fragment counting) {
        return counting.aggregated()
                && counting.steps().isEmpty()
                && counting.scalars().equals(counting.filter());
    }

    /** Returns the number of rows that the tablets have deleted. The delivery counts those that were judged again. */
    long run() {
        try (BlockSnapshot snapshot = context.pin(count)) {
            try (Rows counted = context.compute(count)) {
                var _ = counted.next();
            }
            try {
                sweep(spread(snapshot.pieces(read.table().id(), read.ranges())));
            } catch (RuntimeException failure) {
                throw ended(failure);
            }
            return deletedRows;
        }
    }

    /** Neighbouring tablets tend to share their servers. */
    private static Iterator<Snapshot.Piece> spread(List<Snapshot.Piece> inKeyOrder) {
        List<Snapshot.Piece> pieces = new ArrayList<>(inKeyOrder);
        Collections.shuffle(pieces);
        return pieces.iterator();
    }

    private void sweep(Iterator<Snapshot.Piece> pieces) {
        SweepRequest.Builder first = SweepRequest.newBuilder()
                .setSchema(Messages.of(read.table().schema()))
                .setQuery(Fragments.encode(read.fragment()));
        while (inFlight.size() < TABLETS_AT_ONCE && pieces.hasNext()) {
            first.getWriteBuilder().setClientId(UUID.randomUUID().getLeastSignificantBits());
            begin(pieces.next(), first);
        }
        while (!inFlight.isEmpty()) {

            boolean _ = context.cancellation().awaitAny(answers(), GRACE);
            context.cancellation().check();
            inFlight.stream()
                    .filter(flight -> flight.answer().isDone())
                    .toList()
                    .forEach(flight -> goOn(flight, pieces));
        }
    }

    private List<CompletableFuture<SweptPage>> answers() {
        return inFlight.stream().map(Flight::answer).toList();
    }

    private void goOn(Flight flight, Iterator<Snapshot.Piece> pieces) {
        SweptPage page = Futures.await(flight.answer());
        inFlight.remove(flight);
        SweepRequest.Builder next = flight.request().toBuilder().setPageRows(page.getPageRows());
        account(page);
        if (page.getDeletedRows() > 0
                && page.hasRest()
                && page.getRest().equals(flight.request().getKeys())) {
            sweptAgain.add(Messages.range(page.getRest()));
        }
        judgeAgain(page.getChangedKeysList());
        if (page.hasRest()) {
            send(next.setKeys(page.getRest()));
        } else if (pieces.hasNext()) {
            begin(pieces.next(), next);
        }
    }

    private void begin(Snapshot.Piece piece, SweepRequest.Builder request) {
        send(request.setKeys(Messages.of(piece.keys())).setPin(piece.tablet().pin()));
    }

    private void send(SweepRequest.Builder next) {
        long sequence = next.getWrite().getSequence() + 1;
        next.getWriteBuilder().setSequence(sequence).setFinishedBelow(sequence);
        SweepRequest request = next.build();
        inFlight.add(new Flight(
                request, context.source(read.table()).interruptedBy(stop::check).sweep(request)));
    }

    private void account(SweptPage page) {
        if (page.getDeletedRows() > 0) {
            context.markWritten();
            context.services().meters().rowsWritten().increment(page.getDeletedRows());
            deletedRows += page.getDeletedRows();
        }
    }

    private void judgeAgain(List<ByteString> keys) {
        List<Change> spared = new ArrayList<>();
        List<Change> perhapsDeleted = new ArrayList<>();
        for (ByteString bytes : keys) {
            Key key = Key.from(bytes);
            (sweptAgain.stream().anyMatch(range -> range.contains(key)) ? perhapsDeleted : spared)
                    .add(Change.toRead(key));
        }
        if (!perhapsDeleted.isEmpty()) {
            // A row there may be an insert after this statement's delete, which must stay, or an update before it,
            // which must go.
            fromRows.revise(perhapsDeleted, _ -> {
                throw SqlState.SERIALIZATION_FAILURE.error(
                        "the answer to a part of this DELETE was lost, and matching rows have been written since");
            });
        }
        if (spared.isEmpty()) {
            return;
        }
        try (Spool toRead = Spool.of(context);
                Spool changes = Spool.of(context)) {
            spared.forEach(toRead::add);
            fromRows.readAndWrite(toRead, changes);
        }
    }

    /** Gives the pages on their way a moment, since an error may say that nothing was written only once every outcome is known. */
    private RuntimeException ended(RuntimeException failure) {
        stop.cancel(SqlState.QUERY_CANCELED.error("the statement has failed"));
        boolean _ = new Cancellation()
                .awaitAny(List.of(CompletableFuture.allOf(answers().toArray(CompletableFuture<?>[]::new))), GRACE);
        boolean isInDoubt = false;
        for (CompletableFuture<SweptPage> answer : answers()) {
            switch (answer.state()) {
                case SUCCESS -> account(answer.resultNow());
                case FAILED ->
                    isInDoubt |= MinitableException.from(answer.exceptionNow()).is(SqlState.OUTCOME_UNKNOWN);
                case RUNNING, CANCELLED -> isInDoubt = true;
            }
        }
        if (!isInDoubt) {
            return failure;
        }
        context.markWritten();
        context.session().transaction().sentWrites().addUnknown();
        MinitableException cause = MinitableException.from(failure);
        return cause.is(SqlState.OUTCOME_UNKNOWN)
                ? cause
                : SqlState.OUTCOME_UNKNOWN.error("more rows may still be deleted: " + cause.getMessage());
    }
}
