package io.minitable.tablet.query;

import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.engine.EngineSession;
import io.minitable.engine.ResultCursor;
import io.minitable.engine.RowLayout;
import io.minitable.engine.RowScan;
import io.minitable.engine.RowScans;
import io.minitable.engine.query.PageSource;
import io.minitable.engine.query.PartialSql;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.TabletView;
import org.jspecify.annotations.Nullable;

/** One partial query on one tablet. It answers for a chunk of rows, which DuckDB's threads read in pieces, and repeats. */
final class TabletQuery implements PageSource {
    /** Bounds the groups that a query holds at once. */
    private static final long MAX_CHUNK_BYTES = 32L << 20;

    private final PartialQuery query;
    private final RowLayout layout;
    private final KeyRange keys;
    private final TabletView view;
    private final RowScans scans;
    private @Nullable Pieces pieces;
    private @Nullable RowScan scan;
    private @Nullable ResultCursor results;
    private long chunkBytes;

    TabletQuery(PartialQuery query, TableSchema schema, KeyRange keys, TabletView view, RowScans scans) {
        this.query = query;
        this.layout = new RowLayout(schema, PartialSql.columnsRead(query)::get);
        this.keys = keys.intersection(view.range()).orElseThrow();
        this.view = view;
        this.scans = scans;
        // A listing's chunks start small, so that one with a LIMIT reads little.
        this.chunkBytes = query.getAggregated() ? MAX_CHUNK_BYTES : Pieces.PIECE_BYTES;
    }

    @Override
    public QueryPage next(EngineSession session) {
        if (pieces == null) {
            pieces = new Pieces(view, keys);
        }
        if (scan == null || results == null || results.exhausted()) {
            closeChunk();
            scan = scans.open(layout, pieces.take(chunkBytes));
            chunkBytes = Math.min(chunkBytes * 4, MAX_CHUNK_BYTES);
            String sql = PartialSql.finish(query, PartialSql.select(query, scan.relation()));
            results = scan.reading(() -> session.query(sql));
        }
        ResultCursor unread = results;
        return QueryPage.newBuilder()
                .setKeys(Messages.of(keys))
                .setReadAt(view.at())
                .setRows(scan.reading(() -> unread.nextBatch(PAGE_BYTES)))
                .setMore(!unread.exhausted() || !pieces.isUsedUp())
                .build();
    }

    private void closeChunk() {
        if (results != null) {
            results.close();
        }
        if (scan != null) {
            scan.close();
        }
    }

    @Override
    public void close() {
        try (view) {
            closeChunk();
        }
    }
}
