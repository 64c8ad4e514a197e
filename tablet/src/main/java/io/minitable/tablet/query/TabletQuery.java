package io.minitable.tablet.query;

import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.engine.RowLayout;
import io.minitable.engine.RowScan;
import io.minitable.engine.query.PageSource;
import io.minitable.engine.query.PartialSql;
import io.minitable.engine.worker.WorkerSession;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.WorkerPage;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.TabletView;
import org.jspecify.annotations.Nullable;

/** One partial query on one tablet. It answers for a chunk of rows, which DuckDB's threads read in pieces, and repeats. */
final class TabletQuery implements PageSource<WorkerSession> {
    /** Bounds the groups that a query holds at once. */
    private static final long MAX_CHUNK_BYTES = 32L << 20;

    private final PartialQuery query;
    private final RowLayout layout;
    private final KeyRange keys;
    private final TabletView view;
    private @Nullable Pieces pieces;
    private boolean chunkHasMore;
    private long chunkBytes;

    TabletQuery(PartialQuery query, TableSchema schema, KeyRange keys, TabletView view) {
        this.query = query;
        this.layout = new RowLayout(schema, PartialSql.columnsRead(query)::get);
        this.keys = keys.intersection(view.range()).orElseThrow();
        this.view = view;
        // A listing's chunks start small, so that one with a LIMIT reads little.
        this.chunkBytes = query.getAggregated() ? MAX_CHUNK_BYTES : Pieces.PIECE_BYTES;
    }

    @Override
    public QueryPage next(WorkerSession session) {
        if (pieces == null) {
            pieces = new Pieces(view, keys, layout);
        }
        WorkerPage page = chunkHasMore ? session.nextPage(PAGE_BYTES) : startChunk(session, pieces);
        chunkHasMore = page.getMore();
        return QueryPage.newBuilder()
                .setKeys(Messages.of(keys))
                .setReadAt(view.at())
                .setRows(page.getRows())
                .setMore(chunkHasMore || !pieces.isUsedUp())
                .build();
    }

    private WorkerPage startChunk(WorkerSession session, Pieces unread) {
        RowScan chunk = layout.scan(unread.take(chunkBytes));
        chunkBytes = Math.min(chunkBytes * 4, MAX_CHUNK_BYTES);
        return session.isolating(() ->
                session.query(PartialSql.finish(query, PartialSql.select(query, session.scan(chunk))), PAGE_BYTES));
    }

    @Override
    public void close() {
        view.close();
    }
}
