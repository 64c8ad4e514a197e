package io.minitable.sample.query;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.EngineSession;
import io.minitable.engine.ResultCursor;
import io.minitable.engine.query.GroupCuts;
import io.minitable.engine.query.PageSource;
import io.minitable.engine.query.PartialSql;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.RowBatch;
import io.minitable.rpc.Messages;
import io.minitable.sample.refresh.CellSql;
import io.minitable.sample.refresh.KeptResult;
import io.minitable.sample.refresh.KeptResults;
import io.minitable.sample.refresh.Partial;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.sample.store.DuckDbShard;
import io.minitable.sample.store.ShardView;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partial query on one shard. The pin is released with the first page, since by then the statement has a snapshot
 * of its own, so a result that is read slowly holds no fold back.
 */
final class ShardQuery implements PageSource<EngineSession> {
    /** A scan of more rows than this takes long. */
    static final long HEAVY_ROWS = 500_000;

    /** DuckDB needs up to 2 kB of uncounted memory to plan a character, and cannot always be interrupted meanwhile. */
    private static final int MAX_CODE_CHARACTERS = 256 << 10;

    /** A kept result holds its query but for the cut, on the heap. */
    private static final int MAX_KEPT_QUERY_BYTES = 64 << 10;

    private static final Duration SHORTAGE_PATIENCE = Duration.ofSeconds(2);
    private static final Duration SHORTAGE_PAUSE = Duration.ofMillis(200);

    private final PartialQuery query;
    private final ReadGate.Read read;
    private final PinnedRead pin;
    private final DuckDbShard shard;
    private final @Nullable KeptResults kept;
    private final String columns;
    private final Consumer<MinitableException> stopper;
    private @Nullable ShardView view;
    private @Nullable ResultCursor cursor;
    private boolean pinned = true;

    /**
     * Prepares a query that its pin has admitted.
     *
     * @param kept where to look for an earlier result and leave this one; null to do neither
     */
    ShardQuery(
            PartialQuery query,
            ReadGate.Read read,
            PinnedRead pin,
            @Nullable KeptResults kept,
            Consumer<MinitableException> stopper) {
        this.query = query;
        this.read = read;
        this.pin = pin;
        this.shard = (DuckDbShard) pin.store();
        this.kept =
                CellSql.suits(query) && query.toBuilder().clearCut().build().getSerializedSize() <= MAX_KEPT_QUERY_BYTES
                        ? kept
                        : null;
        this.stopper = stopper;
        this.columns = PartialSql.HASH + ", "
                + ShardView.columns(PartialSql.columnsRead(query).get(0, read.columnCount()));
    }

    @Override
    public boolean isHeavy() {
        return cursor == null && shard.rowCount(pin.bandIds()) > HEAVY_ROWS && (kept == null || !kept.has(read, query));
    }

    @Override
    public QueryPage next(EngineSession session) {
        try {
            return cursor == null ? firstPage(session) : page(cursor);
        } catch (MinitableException failure) {
            throw shard.judge(failure);
        }
    }

    private QueryPage firstPage(EngineSession session) {
        if (query.getSerializedSize() > MAX_CODE_CHARACTERS && PartialSql.codeLength(query) > MAX_CODE_CHARACTERS) {
            throw new SqlState("54001")
                    .error(
                            "statement is too complex to run on a sample",
                            "Write long chains of conditions as IN lists of constants, or join to a table.");
        }
        // Claimed before the view opens, so that the view has every change that the kept result has seen.
        try (KeptResult earlier = kept == null ? null : kept.claim(session, read, query)) {
            var scope = new ShardView.Scope(read.keys(), read.rate().lastHash(), read.watermark());
            ShardView rows = shard.view(scope, pin.bandIds(), stopper);
            view = rows;
            QueryPage page;
            try {
                page = answerDespiteShortages(session, rows, earlier);
            } catch (MinitableException failure) {
                verify(rows, earlier);
                throw failure;
            }
            verify(rows, earlier);
            unpin();
            return page;
        }
    }

    private void verify(ShardView rows, @Nullable KeptResult earlier) {
        try {
            pin.verify();
            rows.verify();
        } catch (MinitableException mixed) {
            if (earlier != null) {
                earlier.giveUp(rows);
            }
            throw mixed;
        }
    }

    /**
     * Queries share their memory, so one that takes it all fails those beside it too. It frees that memory as it fails,
     * and a query that had hardly begun is therefore tried again.
     */
    private QueryPage answerDespiteShortages(EngineSession session, ShardView rows, @Nullable KeptResult earlier) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return answer(session, rows, earlier);
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.OUT_OF_MEMORY)
                        || System.nanoTime() - startNanos > SHORTAGE_PATIENCE.toNanos()) {
                    throw failure;
                }
            }
            session.throwIfCancelled();
            Uninterruptibles.sleepUninterruptibly(SHORTAGE_PAUSE);
        }
    }

    /**
     * The quick plans also run expressions on versions that are out of scope, and may fail on one. They are trusted only
     * if they have seen all their rows by the end of the first page, as later pages cannot be taken back.
     */
    private QueryPage answer(EngineSession session, ShardView rows, @Nullable KeptResult earlier) {
        // An earlier attempt may have left its snapshot open.
        session.rollBack();
        if (earlier == null || !earlier.isOnHeap()) {
            shard.confine(session);
        }
        try {
            QueryPage page = answerQuickly(session, rows, earlier);
            if (!page.getMore() || query.getAggregated()) {
                return page;
            }
        } catch (MinitableException failure) {
            if (!mayComeFromARow(failure)) {
                throw failure;
            }
            if (earlier != null) {
                earlier.giveUp(rows);
            }
        }
        return start(session, PartialSql.select(query, rows.onlyLiveRows(columns)));
    }

    private QueryPage answerQuickly(EngineSession session, ShardView rows, @Nullable KeptResult earlier) {
        Optional<KeptResult.Answer> fromCells =
                earlier == null ? Optional.empty() : earlier.answer(session, query, rows, columns);
        if (fromCells.isPresent()) {
            QueryPage page = switch (fromCells.get().partial()) {
                case Partial.Pending(String sql) -> start(session, sql);
                case Partial.Ready(RowBatch batch) ->
                    query.getFinish().isEmpty() ? page(batch, false) : finish(session, batch);
            };
            return page.toBuilder().setRefreshed(fromCells.get().refreshed()).build();
        }
        Optional<String> fromSigned = CellSql.suits(query)
                ? CellSql.plan(session, query, rows.prototype()).answerFromSigned(rows.signedRows(columns))
                : Optional.empty();
        return start(session, fromSigned.orElseGet(() -> PartialSql.select(query, rows.liveRows(columns))));
    }

    private static boolean mayComeFromARow(MinitableException failure) {
        return !failure.state().code().matches("(53|57|58|XX).*");
    }

    private QueryPage start(EngineSession session, String partial) {
        endStatement(session);
        return finish(session, GroupCuts.apply(session, query, partial));
    }

    private QueryPage finish(EngineSession session, RowBatch groups) {
        endStatement(session);
        session.replace("groups", groups);
        return finish(session, "FROM groups");
    }

    private QueryPage finish(EngineSession session, String groups) {
        cursor = session.querySnapshot(PartialSql.finish(query, groups));
        return page(cursor);
    }

    private void endStatement(EngineSession session) {
        if (cursor != null) {
            cursor.close();
        }
        session.rollBack();
    }

    private QueryPage page(ResultCursor results) {
        RowBatch batch = results.nextBatch(PAGE_BYTES);
        return page(batch, !results.exhausted());
    }

    private QueryPage page(RowBatch batch, boolean more) {
        return QueryPage.newBuilder()
                .setKeys(Messages.of(read.keys()))
                .setReadAt(read.watermark())
                .setRows(batch)
                .setMore(more)
                .build();
    }

    private void unpin() {
        if (pinned) {
            pinned = false;
            pin.close();
        }
    }

    @Override
    public void close() {
        unpin();
        if (view != null) {
            view.close();
        }
    }
}
