package io.minitable.duckdb.worker;

import io.minitable.core.SqlState;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.KeptPlans;
import io.minitable.duckdb.LoneRow;
import io.minitable.duckdb.ResultCursor;
import io.minitable.duckdb.RowScan;
import io.minitable.duckdb.RowScans;
import io.minitable.duckdb.VectorScans;
import io.minitable.protocol.FromWorker;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.ToWorker;
import io.minitable.protocol.WorkerPage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The worker's end of a session. */
final class ServedSession {
    private final Engine engine;
    private final RowScans scans;
    private final Supplier<VectorScans> vectors;
    private final Executor turns;
    private final List<Long> openScans = new ArrayList<>();
    private @Nullable EngineSession session;
    private KeptPlans.@Nullable Loan loan;
    private @Nullable ResultCursor cursor;
    private boolean isClosed;

    ServedSession(Engine engine, RowScans scans, Supplier<VectorScans> vectors, Executor turns) {
        this.engine = engine;
        this.scans = scans;
        this.vectors = vectors;
        this.turns = turns;
    }

    /** Runs the task after those before it. */
    void inTurn(Runnable task) {
        turns.execute(task);
    }

    WorkerPage answer(ToWorker.Call call, Function<FromWorker.Pull, Iterator<RowBatch>> puller) {
        if (call.hasLoneRow()) {
            try (KeptPlans.Loan plan = borrow(engine.plans(), call.getSql())) {
                RowBatch rows = plan.run(LoneRow.of(call.getLoneRow()).orElseThrow());
                return WorkerPage.newBuilder().setRows(rows).build();
            }
        }
        if (call.hasExpression()) {
            // A plan that has failed is closed first, since it may still be reading the inputs.
            try (VectorScans.Run run = vectors.get().open(call.getExpression());
                    KeptPlans.Loan plan = borrow(vectors.get().plans(), run.plan())) {
                return WorkerPage.newBuilder().setVector(plan.run(run)).build();
            }
        }
        call.getLoadsList().forEach(load -> session().load(load.getRelation(), load.getRows()));
        if (!call.getSql().isEmpty()) {
            endQuery();
            call.getScansList().forEach(scan -> open(scan, puller));
            cursor = session().query(call.getSql());
        }
        if (call.getPageBytes() == 0) {
            return WorkerPage.getDefaultInstance();
        }
        ResultCursor results = Objects.requireNonNull(cursor);
        return WorkerPage.newBuilder()
                .setRows(
                        call.getAsValues()
                                ? results.nextValues(call.getPageBytes())
                                : results.nextBatch(call.getPageBytes()))
                .setMore(!results.exhausted())
                .build();
    }

    private void open(ToWorker.Scan scan, Function<FromWorker.Pull, Iterator<RowBatch>> puller) {
        List<Supplier<Iterator<RowBatch>>> pieces = IntStream.range(0, scan.getPieceCount())
                .<Supplier<Iterator<RowBatch>>>mapToObj(piece -> () -> puller.apply(FromWorker.Pull.newBuilder()
                        .setScan(scan.getNumber())
                        .setPiece(piece)
                        .build()))
                .toList();
        scans.open(scan.getNumber(), new RowScan(scan.getNamesList(), scan.getTypesList(), pieces));
        openScans.add(scan.getNumber());
    }

    private synchronized EngineSession session() {
        requireOpen();
        if (session == null) {
            session = engine.session();
        }
        return session;
    }

    private synchronized KeptPlans.Loan borrow(KeptPlans plans, String sql) {
        requireOpen();
        loan = plans.borrow(sql);
        return loan;
    }

    private void requireOpen() {
        if (isClosed) {
            throw SqlState.QUERY_CANCELED.error("the session is closed");
        }
    }

    private synchronized void cancel() {
        isClosed = true;
        if (loan != null) {
            loan.cancel();
        }
        if (session != null) {
            session.cancel();
        }
    }

    private void endQuery() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
        openScans.forEach(scans::close);
        openScans.clear();
    }

    /** Interrupts a call that is still running. */
    void close() {
        cancel();
        inTurn(() -> {
            try (EngineSession _ = opened()) {
                endQuery();
            }
        });
    }

    private synchronized @Nullable EngineSession opened() {
        return session;
    }
}
