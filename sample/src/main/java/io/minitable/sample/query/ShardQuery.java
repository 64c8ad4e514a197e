package io.minitable.sample.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.minitable.core.MinitableException;
import io.minitable.engine.query.PageSource;
import io.minitable.engine.query.Requester;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.WorkerPage;
import io.minitable.rpc.Messages;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.sample.store.ColumnShard;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.scan.Results;
import io.minitable.vector.scan.ScanExecutor;
import io.minitable.vector.scan.Unsupported;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One partial query on one shard. The pin is released as soon as the view is open, so no query holds a fold back. */
final class ShardQuery implements PageSource<ShardSession> {
    /** A scan of more rows than this takes long. */
    static final long HEAVY_ROWS = 3_000_000;

    /** Each page of a long result is a round trip. */
    private static final int LATER_PAGE_BYTES = 4 * PAGE_BYTES;

    /** About how much larger a fragment is as objects than as a message. */
    private static final long HEAP_BYTES_PER_QUERY_BYTE = 8;

    private final QueryEngines engines;
    private final SampleQueryRequest request;
    private final ReadGate.Read read;
    private final PinnedRead pin;
    private final ColumnShard shard;
    private final Consumer<MinitableException> stopper;
    private final boolean isLarge;
    private final Supplier<Fragment> fragment;
    private @Nullable ShardView view;
    private ScanExecutor.@Nullable Query execution;

    /** Null if DuckDB has the query. */
    private @Nullable Results results;

    private boolean pinned = true;

    /** Prepares a query that its pin has admitted. */
    ShardQuery(
            QueryEngines engines,
            SampleQueryRequest request,
            ReadGate.Read read,
            PinnedRead pin,
            Consumer<MinitableException> stopper) {
        this.engines = engines;
        this.request = request;
        this.read = read;
        this.pin = pin;
        this.shard = (ColumnShard) pin.store();
        this.stopper = stopper;
        this.isLarge = shard.rowCount(pin.bandIds()) > HEAVY_ROWS;
        this.fragment = Suppliers.memoize(() -> Fragments.decode(request.getQuery()));
    }

    @Override
    public boolean isHeavy() {
        return execution == null && isLarge && engines.executor().rowsToScan(fragment.get(), view()) > HEAVY_ROWS;
    }

    @Override
    public QueryPage next(ShardSession session) {
        if (execution == null) {
            return firstPage(session, fragment.get(), view());
        }
        try {
            return results == null ? page(session.worker().nextPage(PAGE_BYTES)) : page(results, LATER_PAGE_BYTES);
        } catch (Unsupported tooLate) {
            return fallBack(session, fragment.get(), view(), tooLate).toBuilder()
                    .setRestarted(true)
                    .build();
        }
    }

    private QueryPage firstPage(ShardSession session, Fragment fragment, ShardView rows) {
        ScanExecutor.Query query =
                engines.executor().open(rows, session.deriver(), Requester.of(request), session::throwIfCancelled);
        execution = query;
        if (request.getIsSuspect()) {
            return fallBack(session, fragment, rows, new Unsupported("suspect"));
        }
        try {
            return query.despiteShortage(() -> {
                results = engines.reuses() && !request.getNoReuse()
                        ? query.runWithReuse(
                                fragment,
                                HEAP_BYTES_PER_QUERY_BYTE * request.getQuery().getSerializedSize(),
                                request.getSubscription())
                        : query.run(fragment);
                return page(results, PAGE_BYTES);
            });
        } catch (Unsupported cause) {
            return fallBack(session, fragment, rows, cause);
        }
    }

    private QueryPage fallBack(ShardSession session, Fragment fragment, ShardView rows, Unsupported cause) {
        results = null;
        requireNonNull(execution).close();
        session.deriver().forget();
        engines.countFallback(cause);
        return page(FallbackQuery.firstPage(session.worker(), fragment, rows));
    }

    private QueryPage page(Results rows, int pageBytes) {
        return page(rows.next(pageBytes), rows.hasMore())
                .setRefreshed(rows.reused())
                .build();
    }

    private QueryPage page(WorkerPage page) {
        return page(page.getRows(), page.getMore()).build();
    }

    private QueryPage.Builder page(RowBatch rows, boolean more) {
        return QueryPage.newBuilder()
                .setKeys(Messages.of(read.keys()))
                .setReadAt(read.watermark())
                .setRows(rows)
                .setMore(more);
    }

    private ShardView view() {
        return view == null ? openView() : view;
    }

    private ShardView openView() {
        var scope = new ShardView.Scope(read.keys(), read.rate().lastHash(), read.watermark());
        ShardView opened = shard.view(scope, pin.bandIds(), stopper);
        view = opened;
        pin.verify();
        unpin();
        return opened;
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
        if (execution != null) {
            execution.close();
        }
        if (view != null) {
            view.close();
        }
    }
}
