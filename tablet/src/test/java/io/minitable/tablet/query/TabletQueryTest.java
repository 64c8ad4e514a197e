package io.minitable.tablet.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.engine.Engine;
import io.minitable.engine.EngineSession;
import io.minitable.engine.worker.EngineWorkers;
import io.minitable.engine.worker.WorkerOptions;
import io.minitable.engine.worker.WorkerSession;
import io.minitable.protocol.PartialAggregate;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.storage.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TabletQueryTest {
    private static final long ROWS = 50_000;
    private static final int BODY_BYTES = 2_000;
    private static final TableSchema WRITTEN =
            TableSchema.of(List.of(Column.of("body", ColumnType.TEXT), Column.of("id", ColumnType.BIGINT)), "id");
    private static final TableSchema CURRENT = WRITTEN.withColumn(new Column("added", ColumnType.INTEGER, true, 3));

    private Engine engine;
    private EngineWorkers workers;
    private WorkerSession session;
    private final AtomicLong rowsRead = new AtomicLong();
    private long unreadableId = -1;

    /** A tablet with the ids below {@link #ROWS}, each committed at twice its id. */
    private final class CountingTablet implements TabletView {
        @Override
        public long at() {
            return 2 * ROWS;
        }

        @Override
        public KeyRange range() {
            return new KeyRange(Key.EMPTY, Key.of(ROWS));
        }

        @Override
        public RowCursor rows(KeyRange keys, HashBand band) {
            var ids = LongStream.range(0, ROWS)
                    .filter(id -> keys.contains(Key.of(id))
                            && band.contains(Key.of(id).hash()))
                    .iterator();
            return new RowCursor() {
                @Override
                public StoredRow next() {
                    if (!ids.hasNext()) {
                        return null;
                    }
                    rowsRead.incrementAndGet();
                    long id = ids.nextLong();
                    if (id == unreadableId && band.equals(HashBand.ALL)) {
                        throw new StoreException(StoreException.Kind.CORRUPT, "a bad block", null);
                    }
                    return new StoredRow(
                            Key.of(id),
                            2 * id,
                            WRITTEN.valueOf(List.of("x".repeat(BODY_BYTES), id)).toByteArray());
                }

                @Override
                public long rowsRead() {
                    return rowsRead.get();
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public Changes changes(KeyRange keys, HashBand band, long from, int maxBytes) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }

    @BeforeEach
    void open(@TempDir Path folder) {
        engine = Engine.open(folder, 128 << 20, 4);
        workers = new EngineWorkers(
                folder.resolve("workers"),
                new WorkerOptions(128 << 20, 4, Duration.ofMinutes(1), false, List.of()),
                Thread::startVirtualThread,
                new SimpleMeterRegistry(),
                "tablet");
        session = workers.session();
    }

    @AfterEach
    void close() {
        session.close();
        workers.close();
        engine.close();
    }

    private List<Object> merged(PartialQuery.Builder query, KeyRange keys, String merge) {
        try (var pages = new TabletQuery(query.build(), CURRENT, keys, new CountingTablet());
                EngineSession gateway = engine.session()) {
            QueryPage page;
            do {
                page = pages.next(session);
                assertThat(Messages.range(page.getKeys())).isEqualTo(new KeyRange(keys.start(), Key.of(ROWS)));
                gateway.load("pages", page.getRows());
            } while (page.getMore());
            return List.of(gateway.queryAll("SELECT " + merge + " FROM pages").getFirst());
        }
    }

    @Test
    void theAggregatesOfAllChunksAddUpToThoseOfTheKeysAskedFor() {
        var query = PartialQuery.newBuilder()
                .setAggregated(true)
                .setFilter("c1 % 2 = 0")
                .addAggregates(PartialAggregate.newBuilder()
                        .setFunction(PartialAggregate.Function.SUM)
                        .setArgument("\"c2\""))
                .addAggregates(PartialAggregate.newBuilder()
                        .setFunction(PartialAggregate.Function.MIN)
                        .setArgument("_commit_ts"));

        assertThat(merged(query, new KeyRange(Key.of(1000L), Key.EMPTY), "count(*) > 1, sum(p0)::BIGINT, min(p1)"))
                .containsExactly(true, (ROWS - 1000) / 2 * 3, 2000L);
    }

    @Test
    void aListingHasEachRowOnce() {
        var query = PartialQuery.newBuilder().addOutputs("c1").addOutputs("c0");

        assertThat(merged(query, KeyRange.ALL, "count(*), count(DISTINCT p0), min(length(p1))"))
                .containsExactly(ROWS, ROWS, (long) BODY_BYTES);
    }

    @Test
    void aRowThatCannotBeReadFailsTheQueryWithItsOwnError() {
        unreadableId = ROWS - 100;

        assertThatThrownBy(() -> merged(PartialQuery.newBuilder().setAggregated(true), KeyRange.ALL, "sum(p0)"))
                .isInstanceOf(StoreException.class);
        assertThatThrownBy(() -> merged(PartialQuery.newBuilder().addOutputs("c1"), KeyRange.ALL, "count(*)"))
                .isInstanceOf(StoreException.class);
    }

    @Test
    void anExpressionThatFailsKeepsItsMessage() {
        var query = PartialQuery.newBuilder().setAggregated(true).setFilter("1 / (c1 - 20000) > 0");

        assertThatThrownBy(() -> merged(query, KeyRange.ALL, "sum(p0)")).hasMessageContaining("division by zero");
    }

    @Test
    void theFirstPageReadsOnlyASmallChunk() {
        var query = PartialQuery.newBuilder()
                .addOutputs("c1")
                .setFinish("FROM partial LIMIT 5")
                .build();

        try (var pages = new TabletQuery(query, CURRENT, KeyRange.ALL, new CountingTablet())) {
            assertThat(pages.next(session).getRows().getRowCount()).isEqualTo(5);
        }
        assertThat(rowsRead.get()).isLessThan(ROWS / 5);
    }
}
