package io.minitable.sql.execute;

import io.minitable.core.MinitableException;
import io.minitable.engine.LoneRow;
import io.minitable.engine.RowBatches;
import io.minitable.engine.worker.WorkerSession;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.estimate.Refusal;
import io.minitable.sql.fetch.Cancellation;
import io.minitable.sql.fetch.EngineValues;
import io.minitable.sql.fetch.Feed;
import io.minitable.sql.plan.Read;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a plan, which owns the feeds of its reads and its session in a worker. */
final class Execution implements AutoCloseable {
    private static final int MAX_DIRECT_ROWS = 5_000;
    private static final long MAX_DIRECT_BYTES = 8 << 20;

    private final WorkerSession session;
    private final Cancellation cancellation;
    private final Map<String, Feed> feeds = new LinkedHashMap<>();
    private boolean usesEngine;

    Execution(WorkerSession session, Cancellation cancellation) {
        this.session = session;
        this.cancellation = cancellation;
    }

    /** Whether the rows are computed by the engine as they are read. */
    boolean usesEngine() {
        return usesEngine;
    }

    void add(Read read, Feed feed) {
        feeds.put(read.name(), feed);
    }

    /** Starts the final query over the feeds. Its values are still in the engine's forms. */
    Rows start(Relation finalQuery) {
        if (usesEngine) {
            return query(finalQuery);
        }
        if (DirectQuery.canRun(finalQuery)
                && (!DirectQuery.holdsRows(finalQuery)
                        || readAhead(MAX_DIRECT_ROWS).isPresent())) {
            return new DirectQuery(feeds).run(finalQuery);
        }
        Optional<RowBatch> row = feeds.size() == 1 && LoneRowQuery.canRun(finalQuery) ? loneRow() : Optional.empty();
        Optional<String> sql = row.flatMap(LoneRow::of).map(lone -> LoneRowQuery.sql(finalQuery, lone));
        if (sql.isPresent()) {
            return Rows.of(inEngine(() -> session.queryLoneRow(sql.get(), row.orElseThrow()))
                    .iterator());
        }
        return query(finalQuery);
    }

    /** Runs a query in the engine, which ends any earlier one. The feeds are loaded once, for them all. */
    Rows query(Relation query) {
        if (!usesEngine) {
            usesEngine = true;
            feeds.forEach(this::load);
        }
        Rows rows = Rows.of(inEngine(() -> session.queryValues(DuckDbSql.query(query))));
        return () -> this.<@Nullable Object @Nullable []>inEngine(rows::next);
    }

    private <T extends @Nullable Object> T inEngine(Supplier<T> work) {
        try {
            return cancellation.interruptibly(session::cancel, work);
        } catch (MinitableException failure) {
            throw Refusal.restored(failure);
        }
    }

    private Optional<RowBatch> loneRow() {
        return readAhead(1).stream()
                .flatMap(List::stream)
                .filter(chunk -> chunk.rowCount() > 0)
                .findAny()
                .map(Execution::encoded);
    }

    /** All the chunks of the feeds, unless they have more rows than this, or are large. What it has read is fed again. */
    private Optional<List<Feed.Chunk>> readAhead(int maxRows) {
        List<Feed.Chunk> all = new ArrayList<>();
        long rows = 0;
        long bytes = 0;
        for (Map.Entry<String, Feed> entry : feeds.entrySet()) {
            Feed feed = entry.getValue();
            Queue<Feed.Chunk> ahead = new ArrayDeque<>();
            while (rows <= maxRows && bytes <= MAX_DIRECT_BYTES) {
                Feed.Chunk chunk = feed.next();
                if (chunk == null) {
                    break;
                }
                ahead.add(chunk);
                rows += chunk.rowCount();
                bytes += switch (chunk) {
                    case Feed.Chunk.Encoded(RowBatch batch) -> batch.getCells().size();
                    case Feed.Chunk.Decoded decoded ->
                        decoded.rows().stream().mapToLong(Rows::bytesOf).sum();
                };
            }
            all.addAll(ahead);
            entry.setValue(feed.after(ahead));
        }
        return rows <= maxRows && bytes <= MAX_DIRECT_BYTES ? Optional.of(all) : Optional.empty();
    }

    private void load(String name, Feed feed) {
        for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
            session.load(name, encoded(chunk));
        }
    }

    private static RowBatch encoded(Feed.Chunk chunk) {
        return switch (chunk) {
            case Feed.Chunk.Encoded(RowBatch batch) -> batch;
            case Feed.Chunk.Decoded(List<SqlType> types, var rows) ->
                RowBatches.of(
                        types.stream().map(DuckDbSql::type).toList(),
                        rows.stream().map(row -> toEngine(row, types)).toList());
        };
    }

    private static @Nullable Object[] toEngine(@Nullable Object[] row, List<SqlType> types) {
        @Nullable Object[] converted = new Object[row.length];
        for (int i = 0; i < row.length; i++) {
            converted[i] = EngineValues.toEngine(row[i], types.get(i));
        }
        return converted;
    }

    /** Ends this run, and leaves the session for another. */
    void closeFeeds() {
        feeds.values().forEach(Feed::close);
        feeds.clear();
    }

    @Override
    public void close() {
        try (session) {
            closeFeeds();
        }
    }
}
