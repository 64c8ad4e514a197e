package io.minitable.duckdb;

import io.minitable.protocol.EngineVector;
import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.RowBatches;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the plans of the latest queries over a {@link LoneRow} or {@linkplain VectorScans vectors}, since planning one takes several times as long as running
 * it. A plan lives in a session, which one caller borrows at a time. It is found by its whole SQL and reads no table, so
 * it is never out of date. Any thread may borrow.
 */
public final class KeptPlans {
    static final int MAX_PLANS = 64;
    private static final int MAX_SQL_CHARACTERS = 8 << 10;

    private final Engine engine;

    /** With their SQL, the latest used last. Callers that run one query at the same time leave a session each. */
    private final SequencedMap<EngineSession, String> idle = new LinkedHashMap<>();

    private boolean isClosed;

    KeptPlans(Engine engine) {
        this.engine = engine;
    }

    /** For a query that reads no table and gives few rows. What its plan holds counts against no memory limit. */
    public Loan borrow(String sql) {
        EngineSession kept = take(sql);
        return new Loan(sql, kept == null ? engine.session() : kept);
    }

    private synchronized @Nullable EngineSession take(String sql) {
        for (var plan : idle.reversed().entrySet()) {
            if (plan.getValue().equals(sql)) {
                EngineSession session = plan.getKey();
                idle.remove(session);
                return session;
            }
        }
        return null;
    }

    /** Returns the session for which there is no room, if any. */
    private synchronized @Nullable EngineSession keep(EngineSession session, String sql) {
        if (isClosed || sql.length() > MAX_SQL_CHARACTERS) {
            return session;
        }
        idle.put(session, sql);
        return idle.size() > MAX_PLANS ? idle.pollFirstEntry().getKey() : null;
    }

    synchronized List<String> keptSql() {
        return List.copyOf(idle.values());
    }

    synchronized void close() {
        isClosed = true;
        idle.keySet().forEach(EngineSession::close);
        idle.clear();
    }

    /** One run of a query. Closing it gives the plan back, unless the run failed or was cancelled. */
    public final class Loan implements AutoCloseable {
        private final String sql;
        private final EngineSession session;
        private boolean hasSucceeded;
        private boolean isCancelled;
        private boolean isOver;

        private Loan(String sql, EngineSession session) {
            this.sql = sql;
            this.session = session;
        }

        /** The rows, for {@link RowBatches#values}. */
        public RowBatch run(LoneRow row) {
            RowBatch rows;
            try (ResultCursor cursor = session.queryPrepared(sql, row.parameters())) {
                rows = cursor.nextValues(Integer.MAX_VALUE);
            }
            hasSucceeded = true;
            return rows;
        }

        /** Runs an expression, on a loan of its {@linkplain VectorScans.Run#plan plan}. */
        public EngineVector run(VectorScans.Run expression) {
            EngineVector result = expression.in(session);
            hasSucceeded = true;
            return result;
        }

        /** Any thread may cancel, and at any time: a late call does not reach the next borrower. */
        public synchronized void cancel() {
            if (!isOver) {
                isCancelled = true;
                session.cancel();
            }
        }

        @Override
        public synchronized void close() {
            if (isOver) {
                return;
            }
            isOver = true;
            EngineSession unwanted = hasSucceeded && !isCancelled ? keep(session, sql) : session;
            if (unwanted != null) {
                unwanted.close();
            }
        }
    }
}
