package io.minitable.sample.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.minitable.core.Column;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.Subscription;
import io.minitable.protocol.WorkerPage;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.sample.store.ColumnShard;
import io.minitable.scheduling.Lane;
import io.minitable.scheduling.PageSource;
import io.minitable.scheduling.Requester;
import io.minitable.scheduling.WorkClock;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.FragmentHashes;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.rewrite.Trees;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.scan.Results;
import io.minitable.vector.scan.ScanExecutor;
import io.minitable.vector.scan.Unsupported;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One partial query on one shard. The pin is released as soon as the view is open, so no query holds a fold back. */
final class ShardQuery implements PageSource<ShardSession> {
    /** A refresh that is stopped halfway loses the kept groups, so for this long it takes no notice of a cancel. */
    private static final long REFRESH_GRACE_NANOS = Duration.ofMillis(500).toNanos();

    /** Each page of a long result is a round trip. */
    private static final int LATER_PAGE_BYTES = 4 * PAGE_BYTES;

    private final QueryEngines engines;
    private final SampleQueryRequest request;
    private final ReadGate.Read read;
    private final PinnedRead pin;
    private final ColumnShard shard;
    private final Consumer<MinitableException> stopper;
    private final Runnable onClose;
    private final long admittedNanos = System.nanoTime();
    private final Supplier<Fragment> fragment;
    private @Nullable ShardView view;
    private long rowsToScan;
    private FragmentCosts.@Nullable Entry estimated;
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
            Consumer<MinitableException> stopper,
            Runnable onClose) {
        this.engines = engines;
        this.request = request;
        this.read = read;
        this.pin = pin;
        this.shard = (ColumnShard) pin.store();
        this.stopper = stopper;
        this.onClose = onClose;

        this.fragment = Suppliers.memoize(() -> Fragments.decode(request.getQuery()));
    }

    @Override
    public Route route() {
        if (execution != null) {
            return Route.LIGHT;
        }
        FragmentCosts.Entry cost = estimate();
        Lane lane = request.getIsSuspect() ? Lane.UNTRIED : cost.lane();
        if (isRefresh()) {
            return new Route(lane == Lane.UNTRIED ? Lane.LIGHT : lane, null);
        } else if (lane != Lane.LIGHT && request.getNoBuild()) {
            throw QueryMethods.DECLINED.error("this replica would have to scan");
        }
        boolean isBuild = lane != Lane.LIGHT && cost.isBuild() && reuses();
        return new Route(lane, isBuild ? new Build(cost, read.keys(), FragmentHashes.shape(request.getQuery())) : null);
    }

    private FragmentCosts.Entry estimate() {
        Subscription subscription = reuses() ? request.getSubscription() : Subscription.getDefaultInstance();
        rowsToScan = engines.executor().rowsToScan(fragment.get(), view(), subscription);
        estimated = engines.costs().of(request, rowsToScan);
        return estimated;
    }

    private record Build(FragmentCosts.Entry family, KeyRange keys, int shape) {}

    private boolean reuses() {
        return engines.reuses() && !request.getNoReuse() && !request.getIsSuspect();
    }

    private boolean isRefresh() {
        return rowsToScan == 0 && reuses();
    }

    @Override
    public QueryPage next(ShardSession session) {
        if (execution == null) {
            return measuredFirstPage(session, estimated == null ? estimate() : estimated);
        }
        try {
            return results == null ? page(session.worker().nextPage(PAGE_BYTES)) : page(results, LATER_PAGE_BYTES);
        } catch (Unsupported tooLate) {
            return fallBack(session, fragment.get(), view(), tooLate).toBuilder()
                    .setRestarted(true)
                    .build();
        }
    }

    private QueryPage measuredFirstPage(ShardSession session, FragmentCosts.Entry measured) {

        long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - admittedNanos);
        if (request.getBeginWithinMillis() > 0 && waitedMillis > request.getBeginWithinMillis()) {
            throw QueryMethods.DECLINED.error("the query has waited " + waitedMillis + " ms for its turn on a replica");
        }
        long beganNanos = WorkClock.nanos();
        QueryPage page;
        try {
            page = firstPage(session, fragment.get(), view());
        } catch (RuntimeException failure) {
            if (!request.getIsSuspect()) {
                measured.stopped(WorkClock.nanos() - beganNanos);
            }
            throw failure;
        }
        long workNanos = WorkClock.nanos() - beganNanos;
        boolean isBuilt = reuses()
                && !page.getRefreshed()
                && engines.executor().rowsToScan(fragment.get(), view(), request.getSubscription()) == 0;
        if (!request.getIsSuspect()) {
            measured.finished(workNanos, isBuilt);
        }
        session.throwIfCancelled();
        return page.toBuilder().setWorkNanos(workNanos).setBuilt(isBuilt).build();
    }

    private Runnable checkpoint(ShardSession session) {
        long fromNanos = System.nanoTime() + REFRESH_GRACE_NANOS;
        return isRefresh()
                ? () -> {
                    if (session.isCancelled() && System.nanoTime() - fromNanos > 0) {
                        session.throwIfCancelled();
                    }
                }
                : session::throwIfCancelled;
    }

    private QueryPage firstPage(ShardSession session, Fragment fragment, ShardView rows) {
        ScanExecutor.Query query =
                engines.executor().open(rows, session.deriver(), Requester.of(request), checkpoint(session));
        execution = query;
        if (request.getIsSuspect()) {
            return fallBack(session, fragment, rows, new Unsupported("suspect"));
        }
        try {
            return query.despiteShortage(() -> {
                results = reuses()
                        ? query.runWithReuse(fragment, ownBytes(fragment), request.getSubscription())
                        : query.run(fragment);
                return page(results, PAGE_BYTES);
            });
        } catch (Unsupported cause) {
            return fallBack(session, fragment, rows, cause);
        }
    }

    /** A shape holds two copies of the expressions. The sides of its joins are shared, and the cache counts each once. */
    private static long ownBytes(Fragment fragment) {
        return 2 * Trees.heapBytes(fragment.scalars());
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
                .setReadAt(request.getWatermark())
                .setRows(rows)
                .setMore(more);
    }

    private ShardView view() {
        return view == null ? openView() : view;
    }

    private ShardView openView() {
        var scope = new ShardView.Scope(read.keys(), read.sample().rate().lastHash(), read.watermark());
        ShardView opened = shard.view(scope, pin.bandIds(), stopper);
        view = opened;
        pin.verify();
        unpin();
        requireUndropped(opened.schema().columns());
        view = opened.rewoundTo(request.getWatermark())
                .orElseThrow(() -> SqlState.TOO_STALE.error(
                        "a sample server no longer has the sample as of watermark " + request.getWatermark()));
        return view;
    }

    /** A store keeps no values for a column that it knows to be dropped, not even in rows from before the drop. */
    private void requireUndropped(List<Column> columns) {
        if (columns.stream().anyMatch(Column::dropped)
                && fragment.get().positionsRead().stream()
                        .anyMatch(position -> columns.get(position).dropped())) {
            throw TableSchema.droppedMeanwhile("a column of this query has been dropped meanwhile");
        }
    }

    private void unpin() {
        if (pinned) {
            pinned = false;
            pin.close();
        }
    }

    @Override
    public void close() {
        onClose.run();
        unpin();
        if (execution != null) {
            execution.close();
        }
        if (view != null) {
            view.close();
        }
    }
}
