package io.minitable.sample.query;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.EngineSession;
import io.minitable.engine.ResultCursor;
import io.minitable.engine.Sql;
import io.minitable.engine.query.PageSource;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.RowBatch;
import io.minitable.rpc.Messages;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.sample.store.DuckDbShard;
import io.minitable.sample.store.ShardView;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.FragmentSql;
import io.minitable.sql.fragment.Fragments;
import java.time.Duration;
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

    private static final Duration SHORTAGE_PATIENCE = Duration.ofSeconds(2);
    private static final Duration SHORTAGE_PAUSE = Duration.ofMillis(200);

    private final PartialQuery query;
    private final ReadGate.Read read;
    private final PinnedRead pin;
    private final DuckDbShard shard;
    private final Consumer<MinitableException> stopper;
    private @Nullable ShardView view;
    private @Nullable ResultCursor cursor;
    private boolean pinned = true;

    /** Prepares a query that its pin has admitted. */
    ShardQuery(PartialQuery query, ReadGate.Read read, PinnedRead pin, Consumer<MinitableException> stopper) {
        this.query = query;
        this.read = read;
        this.pin = pin;
        this.shard = (DuckDbShard) pin.store();
        this.stopper = stopper;
    }

    @Override
    public boolean isHeavy() {
        return cursor == null && shard.rowCount(pin.bandIds()) > HEAVY_ROWS;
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
        var scope = new ShardView.Scope(read.keys(), read.rate().lastHash(), read.watermark());
        ShardView rows = shard.view(scope, pin.bandIds(), stopper);
        view = rows;
        QueryPage page;
        try {
            page = answerDespiteShortages(session, rows);
        } finally {
            pin.verify();
            rows.verify();
        }
        unpin();
        return page;
    }

    /**
     * Queries share their memory, so one that takes it all fails those beside it too. It frees that memory as it fails,
     * and a query that had hardly begun is therefore tried again.
     */
    private QueryPage answerDespiteShortages(EngineSession session, ShardView rows) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return answer(session, rows);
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
     * The quick plan also runs expressions on versions that are out of scope, and may fail on one. It is trusted only
     * if it has seen all its rows by the end of the first page, as later pages cannot be taken back.
     */
    private QueryPage answer(EngineSession session, ShardView rows) {
        // An earlier attempt may have left its snapshot open.
        session.rollBack();
        shard.confine(session);
        Fragment fragment = Fragments.decode(query);
        String columns = Columns.name(Columns.HASH) + ", " + ShardView.columns(fragment.positionsRead());
        try {
            QueryPage page = start(session, FragmentSql.select(fragment, rows.liveRows(columns)));
            if (!page.getMore() || query.getAggregated()) {
                return page;
            }
        } catch (MinitableException failure) {
            if (!mayComeFromARow(failure)) {
                throw failure;
            }
        }
        return start(session, FragmentSql.select(fragment, rows.onlyLiveRows(columns)));
    }

    private static boolean mayComeFromARow(MinitableException failure) {
        return !failure.state().code().matches("(53|57|58|XX).*");
    }

    private QueryPage start(EngineSession session, String sql) {
        if (sql.length() > MAX_CODE_CHARACTERS && Sql.codeLength(sql) > MAX_CODE_CHARACTERS) {
            throw new SqlState("54001")
                    .error(
                            "statement is too complex to run on a sample",
                            "Write long chains of conditions as IN lists of constants, or join to a table.");
        }
        endStatement(session);
        cursor = session.querySnapshot(sql);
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
