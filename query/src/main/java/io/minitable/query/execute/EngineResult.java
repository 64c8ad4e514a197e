package io.minitable.query.execute;

import com.google.common.base.Preconditions;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.protocol.WorkerPage;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.FeedRows;
import io.minitable.query.fetch.Rows;
import io.minitable.query.fetch.Spools;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query in a worker. A sort, a grouping or a join keeps the worker's memory until its last row is read. So
 * if the client is slow, the rest are moved to a spool, and the session is closed. An error among them waits for the reader.
 * A mere series may have no end, so it is not spooled if it can be {@linkplain ResultPages run again}.
 */
final class EngineResult implements Rows, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMillis(250);

    private final WorkerSession session;
    private final ResultPages pages;

    /** Fair, so that the reader takes turns with the thread that spools. It guards the session, its pages and the next four. */
    private final Lock lock = new ReentrantLock(true);

    private final Spools.Spool spool;
    private @Nullable RuntimeException failure;
    private boolean hasMore;
    private boolean isClosed;
    private final FeedRows rows;

    /** Every page passes through the spool, which counts it, or keeps it on disk until there is room. */
    EngineResult(WorkerSession session, Relation query, String sql, Spools spools, Cancellation cancellation) {
        this.session = session;
        this.pages =
                new ResultPages(session, sql, !holdsMemory(query) && !Trees.containsScalar(query, Scalars::isVolatile));
        this.spool = spools.new Spool(cancellation);
        this.rows = new FeedRows(this::nextPage, true, spools, cancellation);
    }

    /** Starts the query, and waits for its first rows. */
    EngineResult start() {
        keep(pages.first());
        return this;
    }

    /** Computes the remaining rows now, and spools them, so that a failure among them comes before any is read. */
    EngineResult finish() {
        while (hasMore) {
            keep(pages.next());
        }
        return this;
    }

    private static boolean holdsMemory(Relation query) {
        return switch (query) {
            case Relation.Values _ -> false;
            case Relation.Project _, Relation.Filter _, Relation.Unnest _, Relation.Limit _ ->
                holdsMemory(query.inputs().getFirst())
                        || query.scalars().stream()
                                .anyMatch(scalar -> Scalars.contains(scalar, Scalar.Subquery.class::isInstance));
            default -> true;
        };
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        return rows.next();
    }

    void rest() {
        if (rows.holdsLargeChunk()) {
            lock.lock();
            try {
                rows.rest();
            } finally {
                lock.unlock();
            }
        } else {
            rows.rest();
        }
    }

    private Feed.@Nullable Chunk nextPage() {
        lock.lock();
        try {
            Preconditions.checkState(!isClosed, "the result is closed");
            if (spool.isEmpty() && hasMore) {
                spool.releaseTaken();
                keep(pages.next());
            }
            Feed.Chunk page = spool.next();
            if (page == null && failure != null) {
                throw failure;
            }
            return page;
        } finally {
            lock.unlock();
        }
    }

    private void keep(WorkerPage page) {
        spool.addWhole(page.getRows());
        hasMore = page.getMore();
    }

    /** Nobody else may use the session after this, until the result is closed. */
    void spoolIfSlow() {
        if (isClosed) {
            return;
        }
        if (pages.allowRepeats()) {
            if (session.hasSpare()) {
                afterPatience(this::giveSpareBack);
            }
        } else {
            afterPatience(() -> {
                boolean goesOn = true;
                while (goesOn) {
                    goesOn = spoolPage();
                }
            });
        }
    }

    private static void afterPatience(Runnable work) {
        CompletableFuture.delayedExecutor(PATIENCE.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(work);
    }

    private void giveSpareBack() {
        lock.lock();
        try {
            if (!isClosed) {
                pages.leave();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Whether to go on. */
    private boolean spoolPage() {
        lock.lock();
        try {
            if (isClosed) {
                return false;
            }

            if (hasMore && spool.mayGrowAhead()) {
                keep(pages.next());
                return true;
            } else if (hasMore) {
                session.shareSpare();
            }
        } catch (MinitableException later) {
            failure = later;
            hasMore = false;
        } finally {
            if (!hasMore && !isClosed) {
                session.close();
            }
            lock.unlock();
        }
        return false;
    }

    /** Once it returns, the session is the caller's again. */
    @Override
    public void close() {
        if (!lock.tryLock()) {
            session.cancel(SqlState.QUERY_CANCELED.error("the rest of the result is not needed"));
            lock.lock();
        }
        try {
            isClosed = true;
            rows.close();
            spool.close();
        } finally {
            lock.unlock();
        }
    }
}
