package io.minitable.sql.execute;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.Engine;
import io.minitable.engine.EngineSession;
import io.minitable.engine.LoneRow;
import io.minitable.engine.ResultCursor;
import io.minitable.engine.RowBatches;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.estimate.Refusal;
import io.minitable.sql.fetch.Cancellation;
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

/** One run of a plan, which owns the feeds of its reads and its session in the engine. */
final class Execution implements AutoCloseable {
    private static final int MAX_DIRECT_ROWS = 5_000;

    private final Engine engine;
    private final Cancellation cancellation;
    private final Map<String, Feed> feeds = new LinkedHashMap<>();
    private final Runnable whenClosed;
    private @Nullable EngineSession session;
    private boolean foundNoRoom;
    private boolean isClosed;

    Execution(Engine engine, Cancellation cancellation, Runnable whenClosed) {
        this.engine = engine;
        this.cancellation = cancellation;
        this.whenClosed = whenClosed;
    }

    /** Whether the rows are computed by the engine as they are read. */
    boolean usesEngine() {
        return session != null;
    }

    /** Whether the gateway's engine, not a server's, ran out of memory or of room to spill. */
    boolean foundNoRoom() {
        return foundNoRoom;
    }

    void add(Read read, Feed feed) {
        feeds.put(read.name(), feed);
    }

    /** Starts the final query over the feeds. Its values are still in the engine's forms. */
    Rows start(Relation finalQuery) {
        if (session != null) {
            return query(finalQuery);
        }
        if (DirectQuery.canRun(finalQuery)
                && (!DirectQuery.holdsRows(finalQuery)
                        || readAhead(MAX_DIRECT_ROWS).isPresent())) {
            return new DirectQuery(feeds).run(finalQuery);
        }
        Optional<LoneRow> row = feeds.size() == 1 && LoneRowQuery.canRun(finalQuery) ? loneRow() : Optional.empty();
        if (row.isPresent()) {
            return inEngine(() -> LoneRowQuery.run(finalQuery, row.get(), engine.plans(), cancellation));
        }
        return query(finalQuery);
    }

    /** Runs a query in the engine, which ends any earlier one. The feeds are loaded once, for them all. */
    Rows query(Relation query) {
        boolean isLoaded = session != null;
        EngineSession opened = session == null ? engine.session() : session;
        session = opened;
        Runnable interrupter = opened::cancel;
        ResultCursor cursor = cancellation.interruptibly(interrupter, () -> {
            if (!isLoaded) {
                feeds.forEach((name, feed) -> load(opened, name, feed));
            }
            return inEngine(() -> opened.query(DuckDbSql.query(query)));
        });
        return () -> cancellation.<@Nullable Object @Nullable []>interruptibly(
                interrupter, () -> this.<@Nullable Object @Nullable []>inEngine(cursor::next));
    }

    private <T extends @Nullable Object> T inEngine(Supplier<T> work) {
        try {
            return work.get();
        } catch (MinitableException failure) {
            foundNoRoom = failure.is(SqlState.OUT_OF_MEMORY) || failure.is(SqlState.DISK_FULL);
            throw Refusal.restored(failure);
        }
    }

    private Optional<LoneRow> loneRow() {
        return readAhead(1).stream()
                .flatMap(List::stream)
                .filter(chunk -> chunk.rowCount() > 0)
                .findAny()
                .flatMap(chunk -> LoneRow.of(encoded(chunk)));
    }

    /** All the chunks of the feeds, unless they have more rows than this. What it has read is fed again. */
    private Optional<List<Feed.Chunk>> readAhead(int maxRows) {
        List<Feed.Chunk> all = new ArrayList<>();
        long rows = 0;
        for (Map.Entry<String, Feed> entry : feeds.entrySet()) {
            Feed feed = entry.getValue();
            Queue<Feed.Chunk> ahead = new ArrayDeque<>();
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = rows <= maxRows ? feed.next() : null) {
                ahead.add(chunk);
                rows += chunk.rowCount();
            }
            all.addAll(ahead);
            entry.setValue(feed.after(ahead));
        }
        return rows <= maxRows ? Optional.of(all) : Optional.empty();
    }

    private void load(EngineSession target, String name, Feed feed) {
        for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
            RowBatch batch = encoded(chunk);
            var _ = inEngine(() -> {
                target.load(name, batch);
                return batch;
            });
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

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try (EngineSession _ = session) {
            feeds.values().forEach(Feed::close);
            feeds.clear();
            session = null;
        } finally {
            whenClosed.run();
        }
    }
}
