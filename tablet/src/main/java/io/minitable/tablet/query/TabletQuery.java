package io.minitable.tablet.query;

import io.minitable.core.TableSchema;
import io.minitable.duckdb.RowLayout;
import io.minitable.duckdb.RowScan;
import io.minitable.duckdb.emit.FragmentSql;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.WorkerPage;
import io.minitable.rpc.Messages;
import io.minitable.scheduling.PageSource;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.storage.StoreException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partial query on some tablets. It answers for a chunk of rows, which DuckDB's threads read in pieces, and repeats. */
final class TabletQuery implements PageSource<WorkerSession> {
    /** Bounds the groups that a query holds at once. */
    private static final long MAX_CHUNK_BYTES = 32L << 20;

    private final PartialQuery query;
    private final TableSchema schema;
    private final List<Pieces.Range> ranges;
    private final int pageBytes;
    private @Nullable Scan scan;
    private boolean chunkHasMore;
    private long chunkBytes;

    /** What is made for the first page, which is not on the loop. */
    private record Scan(Fragment fragment, RowLayout layout, Pieces pieces) {}

    /** It owns the views. */
    TabletQuery(PartialQuery query, TableSchema schema, List<Pieces.Range> ranges, int pageBytes) {
        this.query = query;
        this.schema = schema;
        this.ranges = ranges;
        this.pageBytes = pageBytes;
        // A listing's chunks start small, so that one with a LIMIT reads little.
        this.chunkBytes = query.getAggregated() ? MAX_CHUNK_BYTES : Pieces.PIECE_BYTES;
    }

    @Override
    public QueryPage next(WorkerSession session) {
        try {
            return read(session);
        } catch (StoreException failure) {
            throw failure.forReader();
        }
    }

    private QueryPage read(WorkerSession session) {
        if (scan == null) {
            Fragment fragment = Fragments.decode(query);
            BitSet positions = fragment.positionsRead();
            ranges.forEach(range -> range.view().requireUndropped(schema, positions));
            var layout = new RowLayout(schema, positions::get, GeneratedColumns.of(schema));
            scan = new Scan(fragment, layout, new Pieces(ranges, layout));
        }
        WorkerPage page = chunkHasMore ? session.nextPage(pageBytes) : startChunk(session, scan);
        chunkHasMore = page.getMore();
        return QueryPage.newBuilder()
                .setKeys(Messages.of(ranges.getFirst().keys()))
                .setReadAt(ranges.getFirst().view().at())
                .setRows(page.getRows())
                .setMore(chunkHasMore || !scan.pieces.isUsedUp())
                .build();
    }

    private WorkerPage startChunk(WorkerSession session, Scan unread) {
        RowScan chunk = unread.layout.scan(unread.pieces.take(chunkBytes));
        chunkBytes = Math.min(chunkBytes * 4, MAX_CHUNK_BYTES);
        return session.isolating(
                () -> session.query(FragmentSql.select(unread.fragment, session.scan(chunk)), pageBytes));
    }

    @Override
    public void close() {
        ranges.forEach(range -> range.view().close());
    }
}
