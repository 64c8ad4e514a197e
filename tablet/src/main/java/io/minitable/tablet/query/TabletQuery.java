package io.minitable.tablet.query;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.engine.EngineSession;
import io.minitable.engine.ResultCursor;
import io.minitable.engine.RowLayout;
import io.minitable.engine.TableName;
import io.minitable.engine.TableWriter;
import io.minitable.engine.query.PageSource;
import io.minitable.engine.query.PartialSql;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import org.jspecify.annotations.Nullable;

/** One partial query on one tablet. It loads the columns that it needs of a chunk of rows, answers for it, and repeats. */
final class TabletQuery implements PageSource {
    private static final TableName CHUNK = TableName.temporary("chunk");
    /** Chunks start small, so that a query with a LIMIT reads little. */
    private static final long FIRST_CHUNK_BYTES = 1L << 20;

    private static final long MAX_CHUNK_BYTES = 16L << 20;
    private static final int CELL_BYTES = 16;

    private final String sql;
    private final RowLayout layout;
    private final KeyRange keys;
    private final TabletView view;
    private @Nullable RowCursor rows;
    private @Nullable ResultCursor results;
    private long chunkBytes = FIRST_CHUNK_BYTES;
    private boolean scanned;

    TabletQuery(PartialQuery query, TableSchema schema, KeyRange keys, TabletView view) {
        this.sql = PartialSql.finish(query, PartialSql.select(query, CHUNK.toString()));
        this.layout = new RowLayout(schema, PartialSql.columnsRead(query)::get);
        this.keys = keys.intersection(view.range()).orElseThrow();
        this.view = view;
    }

    @Override
    public QueryPage next(EngineSession session) {
        if (results == null || results.exhausted()) {
            results = queryNextChunk(session);
        }
        return QueryPage.newBuilder()
                .setKeys(Messages.of(keys))
                .setReadAt(view.at())
                .setRows(results.nextBatch(PAGE_BYTES))
                .setMore(!results.exhausted() || !scanned)
                .build();
    }

    private ResultCursor queryNextChunk(EngineSession session) {
        if (results != null) {
            results.close();
        }
        RowCursor source = rows == null ? view.rows(keys, HashBand.ALL) : rows;
        rows = source;
        // The driver appends 2,048 rows at a time, and would commit each time.
        session.inTransaction(() -> {
            session.execute("CREATE OR REPLACE TEMP TABLE " + CHUNK.name() + " (" + layout.definitions() + ")");
            session.append(CHUNK, writer -> load(writer, source));
        });
        chunkBytes = Math.min(chunkBytes * 4, MAX_CHUNK_BYTES);
        return session.query(sql);
    }

    private void load(TableWriter writer, RowCursor source) {
        long rowOverheadBytes = (long) CELL_BYTES * layout.schema().columns().size();
        for (long bytes = 0; bytes < chunkBytes; ) {
            StoredRow row = source.next();
            if (row == null) {
                scanned = true;
                return;
            }
            writer.beginRow();
            layout.write(writer, row.key(), row.commitTimestamp(), row.value());
            writer.endRow();
            bytes += row.key().bytes().length + row.value().length + rowOverheadBytes;
        }
    }

    @Override
    public void close() {
        view.close();
    }
}
