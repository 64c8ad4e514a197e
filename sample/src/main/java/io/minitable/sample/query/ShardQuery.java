package io.minitable.sample.query;

import io.minitable.core.MinitableException;
import io.minitable.engine.query.PageSource;
import io.minitable.engine.worker.WorkerSession;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.WorkerPage;
import io.minitable.rpc.Messages;
import io.minitable.sample.block.ShardView;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.sample.store.ColumnShard;
import io.minitable.sql.fragment.Fragments;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One partial query on one shard. The pin is released as soon as the view is open, so no query holds a fold back. */
final class ShardQuery implements PageSource<WorkerSession> {
    /** A scan of more rows than this takes long. */
    static final long HEAVY_ROWS = 500_000;

    private final PartialQuery query;
    private final ReadGate.Read read;
    private final PinnedRead pin;
    private final ColumnShard shard;
    private final Consumer<MinitableException> stopper;
    private @Nullable ShardView view;
    private boolean pinned = true;

    /** Prepares a query that its pin has admitted. */
    ShardQuery(PartialQuery query, ReadGate.Read read, PinnedRead pin, Consumer<MinitableException> stopper) {
        this.query = query;
        this.read = read;
        this.pin = pin;
        this.shard = (ColumnShard) pin.store();
        this.stopper = stopper;
    }

    @Override
    public boolean isHeavy() {
        return view == null && shard.rowCount(pin.bandIds()) > HEAVY_ROWS;
    }

    @Override
    public QueryPage next(WorkerSession session) {
        WorkerPage page = view == null
                ? FallbackQuery.firstPage(session, Fragments.decode(query), openView())
                : session.nextPage(PAGE_BYTES);
        return QueryPage.newBuilder()
                .setKeys(Messages.of(read.keys()))
                .setReadAt(read.watermark())
                .setRows(page.getRows())
                .setMore(page.getMore())
                .build();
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
        if (view != null) {
            view.close();
        }
    }
}
