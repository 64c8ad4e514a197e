package io.minitable.duckdb.worker;

import com.google.common.collect.AbstractIterator;
import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.LoneRow;
import io.minitable.duckdb.RowScan;
import io.minitable.protocol.Empty;
import io.minitable.protocol.EngineVector;
import io.minitable.protocol.Failure;
import io.minitable.protocol.FromWorker;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.ToWorker;
import io.minitable.protocol.VectorExpression;
import io.minitable.protocol.WorkerPage;
import io.minitable.scheduling.QuerySession;
import io.minitable.scheduling.WorkClock;
import io.minitable.types.batch.RowBatches;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Temporary relations and one query at a time, in a worker. One thread at a time uses it, and its calls block; any thread
 * may cancel it. If the worker runs out of memory or ends, calls fail with 53200, which no gateway takes to another server.
 * If it was ended for the shortage of another session, they fail with 53000, and may be tried again.
 */
public final class WorkerSession implements QuerySession {
    /** Smaller loads wait for the query, so that a small query is one round trip. */
    private static final int LOAD_BYTES = 512 << 10;

    private static final int VALUES_PAGE_BYTES = 64 << 10;
    private static final Duration WAIT_STEP = Duration.ofMillis(50);

    private static final Duration WAIT_FOR_THE_SPARE = Duration.ofMinutes(1);
    private static final Duration WAIT_FOR_A_PLACE = Duration.ofMinutes(5);
    private static final int MAX_RETRIES = 10;

    /** Each shortage costs the neighbours their work, so after this many a query waits for the spare before its last try. */
    private static final int MAX_SHARED_SHORTAGES = 2;

    private final EngineWorkers workers;
    private final Map<Long, ServedScan> newScans = new HashMap<>();
    private final Map<Long, ServedScan> scans = new HashMap<>();
    private final CompletableFuture<MinitableException> cancelled = new CompletableFuture<>();
    private ToWorker.Call.Builder unsent = ToWorker.Call.newBuilder();
    private int unsentBytes;
    private volatile boolean hasSpare;
    private @Nullable Loss loss;
    private volatile @Nullable Place place;
    private volatile CompletableFuture<FromWorker> awaited = new CompletableFuture<>();

    private record Place(WorkerSlot slot, WorkerProcess worker, long id) {}

    /** Why a session has no worker any more. */
    private enum Loss {
        OWN_SHORTAGE,
        OTHERS_SHORTAGE,
        DEATH
    }

    WorkerSession(EngineWorkers workers) {
        this.workers = workers;
    }

    /**
     * Runs work that uses this session. If that finds no room in the shared worker, or loses it, it is run again from an
     * empty session, in the spare, which the session then keeps. While the spare is taken, perhaps by the query that was
     * to blame, it tries the shared worker again, with fewer other retries beside it each time. So does the neighbour of a
     * shortage at first, to leave the spare to its cause.
     */
    public <T> T isolating(Supplier<T> work) {
        int shortages = 0;
        int places = 0;
        for (int retries = 0; ; retries++) {
            MinitableException failure;
            try {
                return work.get();
            } catch (MinitableException thrown) {
                failure = thrown;
            } finally {
                workers.placesForRetries.release(places);
            }
            if (loss != null && hasSpare && workers.spareIsShared.getAndSet(false)) {
                leave();
                continue;
            }
            shortages += loss == Loss.OWN_SHORTAGE ? 1 : 0;
            if (loss == null || hasSpare || retries == MAX_RETRIES || shortages > MAX_SHARED_SHORTAGES) {
                throw failure;
            }
            boolean isMereNeighbour = retries == 0 && loss == Loss.OTHERS_SHORTAGE;
            boolean needsSpare = shortages == MAX_SHARED_SHORTAGES && loss == Loss.OWN_SHORTAGE;
            workers.retries.increment();
            leave();
            if (!isMereNeighbour) {
                awaitRoom(needsSpare ? WAIT_FOR_THE_SPARE : WAIT_STEP.multipliedBy(1L << retries), () -> false);
            }
            int wanted = Math.min(1 << (2 * retries), EngineWorkers.PLACES_FOR_RETRIES / 2);
            if (!hasSpare && !awaitRoom(WAIT_FOR_A_PLACE, () -> workers.placesForRetries.tryAcquire(wanted))) {
                throw SqlState.OVERLOADED.error(
                        "a node's queries need more memory together than it has, and this one has waited too long for its turn",
                        "Try again later.");
            }
            places = hasSpare ? 0 : wanted;
        }
    }

    /** Whether it keeps the spare worker from the other sessions. */
    public boolean hasSpare() {
        return hasSpare;
    }

    /** Lets another session take the spare, if this has it. Its query stays there, until the other needs that memory. */
    public void shareSpare() {
        if (hasSpare) {
            workers.spareIsShared.set(true);
            freeSpare();
        }
    }

    /** Whether it has got the other room, or else the spare, in time. */
    private boolean awaitRoom(Duration time, BooleanSupplier otherRoom) {
        for (long steps = time.dividedBy(WAIT_STEP); steps > 0 && !hasSpare; steps--) {
            throwIfCancelled();
            if (otherRoom.getAsBoolean()) {
                return true;
            }
            hasSpare = Uninterruptibles.tryAcquireUninterruptibly(workers.spareIsFree, WAIT_STEP);
        }
        return hasSpare;
    }

    /** Adds rows to a temporary relation, as {@link EngineSession#load(String, RowBatch)} does. */
    public void load(String relation, RowBatch rows) {
        unsent.addLoadsBuilder().setRelation(relation).setRows(rows);
        unsentBytes += rows.getSerializedSize();
        if (unsentBytes >= LOAD_BYTES) {
            WorkerPage _ = call();
        }
    }

    /** Lets the next query read these rows, and returns the SQL that stands for them. A piece's failure is the query's. */
    public String scan(RowScan rows) {
        long number = workers.nextNumber();
        newScans.put(number, new ServedScan(rows));
        unsent.addScansBuilder()
                .setNumber(number)
                .addAllNames(rows.names())
                .addAllTypes(rows.types())
                .setPieceCount(rows.pieces().size());
        return rows.relation(number);
    }

    /** Ends the last query, starts this one, and gives its first rows, until they pass {@code pageBytes}. */
    public WorkerPage query(String sql, int pageBytes) {
        closeScans();
        scans.putAll(newScans);
        newScans.clear();
        place().worker().scans().putAll(scans);
        unsent.setSql(sql);
        return nextPage(pageBytes);
    }

    /** The query's next rows. */
    public WorkerPage nextPage(int pageBytes) {
        unsent.setPageBytes(pageBytes);
        return call();
    }

    /** As {@link #query}, for pages that {@link RowBatches#values} reads. */
    public WorkerPage queryValuePage(String sql) {
        unsent.setAsValues(true);
        return query(sql, VALUES_PAGE_BYTES);
    }

    /** The page that follows such a one. */
    public WorkerPage nextValuePage() {
        unsent.setAsValues(true);
        return nextPage(VALUES_PAGE_BYTES);
    }

    /** As {@link #query}, but gives the Java values of {@link ResultCursor#next}. */
    public Iterator<@Nullable Object[]> queryValues(String sql) {
        WorkerPage first = queryValuePage(sql);
        return new AbstractIterator<>() {
            private Iterator<@Nullable Object[]> rows =
                    RowBatches.values(first.getRows()).iterator();
            private boolean more = first.getMore();

            @Override
            protected @Nullable Object @Nullable [] computeNext() {
                while (!rows.hasNext() && more) {
                    WorkerPage page = nextValuePage();
                    rows = RowBatches.values(page.getRows()).iterator();
                    more = page.getMore();
                }
                return rows.hasNext() ? rows.next() : endOfData();
            }
        };
    }

    /** Runs a query over the relation of this batch's {@link LoneRow}, with a plan that the worker keeps. */
    public List<@Nullable Object[]> queryLoneRow(String sql, RowBatch row) {
        unsent.setSql(sql).setLoneRow(row);
        return RowBatches.values(call().getRows());
    }

    /** Computes an expression over columns, with a plan that the worker keeps. */
    public EngineVector evaluate(VectorExpression expression) {
        unsent.setExpression(expression);
        return call().getVector();
    }

    private Place place() {
        Place known = place;
        if (known == null) {
            WorkerSlot slot = hasSpare ? workers.spare : workers.shared;
            long id = workers.nextNumber();
            known = new Place(slot, slot.join(id), id);
            place = known;
        }
        return known;
    }

    private WorkerPage call() {
        Place at = place();
        throwIfCancelled();
        ToWorker.Call call = unsent.build();
        unsent = ToWorker.Call.newBuilder();
        unsentBytes = 0;
        awaited = at.worker().call(at.id(), call);
        throwIfCancelled();
        long startNanos = System.nanoTime();
        FromWorker answer = awaited.join();
        WorkClock.credit(System.nanoTime() - startNanos);
        throwIfCancelled();
        scans.values().forEach(ServedScan::check);
        if (answer.hasPage()) {
            return answer.getPage();
        }
        if (answer.hasFailure()) {
            loss = WorkerProcess.isShortage(answer) ? Loss.OWN_SHORTAGE : null;
            throw errorOf(answer.getFailure());
        }
        loss = at.worker().ranOut() ? Loss.OTHERS_SHORTAGE : Loss.DEATH;
        throw lost(at.worker());
    }

    private static MinitableException errorOf(Failure failure) {
        return new MinitableException(
                new SqlState(failure.getSqlState()),
                failure.getMessage(),
                failure.hasHint() ? failure.getHint() : null);
    }

    private static MinitableException lost(WorkerProcess worker) {
        if (worker.ranOut()) {
            return SqlState.OVERLOADED.error(
                    "another query ran out of memory in the process that ran this one", "Run the query again.");
        }
        return worker.failedToStart()
                ? SqlState.IO_ERROR.error("a server could not start its query engine", "See that server's log.")
                : SqlState.OUT_OF_MEMORY.error(
                        "the process that ran this query ended: it crashed, was killed or ran out of memory",
                        "If that happens again, filter more rows out, or build shorter values.");
    }

    private void throwIfCancelled() {
        if (cancelled.isDone()) {
            throw cancelled.join();
        }
    }

    /** The caller is released at once, and the worker is interrupted when the session is closed. */
    @Override
    public void cancel(MinitableException reason) {
        if (cancelled.complete(reason)) {
            awaited.complete(FromWorker.getDefaultInstance());
            Place at = place;
            if (at != null) {
                at.slot().ensureStops(at.worker(), at.id());
            }
        }
    }

    private void closeScans() {
        Place at = place;
        if (at != null) {
            at.worker().scans().keySet().removeAll(scans.keySet());
        }
        scans.values().forEach(ServedScan::close);
        scans.clear();
    }

    private void leave() {
        closeScans();
        Place at = place;
        if (at != null) {
            at.worker().send(ToWorker.newBuilder().setId(at.id()).setClose(Empty.getDefaultInstance()));
            at.slot().leave(at.id());
        }
        place = null;
        loss = null;
    }

    /** Once it returns, no piece of a scan is being read. A later query finds an empty session, in the shared worker. */
    @Override
    public void close() {
        leave();
        freeSpare();
    }

    private void freeSpare() {
        if (hasSpare) {
            hasSpare = false;
            workers.spareIsFree.release();
        }
    }
}
