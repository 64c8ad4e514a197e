package io.minitable.tablet.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.TableCells;
import io.minitable.rpc.Messages;
import io.minitable.scheduling.PageSource;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.state.Rows;
import io.minitable.tablet.storage.StoreException;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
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

    private static final Variable BODY = Columns.stored(0, SqlType.TEXT);
    private static final Variable ID = Columns.stored(1, SqlType.BIGINT);
    private static final Variable ADDED = Columns.stored(2, SqlType.INTEGER);

    private Engine engine;
    private EngineWorkers workers;
    private WorkerSession session;
    private final AtomicLong rowsRead = new AtomicLong();
    private long unreadableId = -1;
    private HashBand presentHashes = HashBand.ALL;

    /** A tablet with the ids below {@link #ROWS}, each committed at twice its id. */
    private final class CountingTablet implements TabletView {
        @Override
        public long at() {
            return 2 * ROWS;
        }

        @Override
        public TableCells cells() {
            return TableCells.getDefaultInstance();
        }

        @Override
        public KeyRange range() {
            return new KeyRange(Key.EMPTY, Key.of(ROWS));
        }

        @Override
        public RowCursor rows(KeyRange keys, HashBand band) {
            var ids = LongStream.range(0, ROWS)
                    .filter(id -> keys.contains(Key.of(id))
                            && presentHashes.contains(Key.of(id).hash())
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
                            WRITTEN.encode(List.of("x".repeat(BODY_BYTES), id)).toByteArray());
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
        public Changes changes(KeyRange keys, HashBand band, long from, long to, int maxBytes) {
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

    private static Fragment listing(Scalar... outputs) {
        return new Fragment(List.of(), List.of(), List.of(outputs), false, List.of(), List.of(), null);
    }

    private static Fragment totals(Scalar filter) {
        List<PartialAggregate> totals = List.of(
                new PartialAggregate(PartialAggregate.Function.SUM, List.of(ADDED), null),
                new PartialAggregate(PartialAggregate.Function.MIN, List.of(Columns.COMMIT_TIMESTAMP), null));
        return new Fragment(List.of(filter), List.of(), List.of(), true, totals, List.of(), null);
    }

    private List<Object> merged(Fragment query, KeyRange keys, String merge) {
        try (var pages = new TabletQuery(
                        Fragments.encode(query),
                        CURRENT,
                        List.of(Pieces.Range.within(new CountingTablet(), keys)),
                        PageSource.PAGE_BYTES);
                EngineSession gateway = engine.session()) {
            QueryPage page;
            do {
                page = pages.next(session);
                assertThat(Messages.range(page.getKeys())).isEqualTo(new KeyRange(keys.start(), Key.of(ROWS)));
                gateway.load("pages", page.getRows());
            } while (page.getMore());
            return List.of(gateway.queryAll("SELECT " + merge + " FROM pages AS page(p0"
                            + (query.results().size() > 1 ? ", p1)" : ")"))
                    .getFirst());
        }
    }

    @Test
    void smallTabletsAreAggregatedTogether() {
        List<Pieces.Range> tablets = LongStream.range(0, 20)
                .mapToObj(i -> new Pieces.Range(
                        new CountingTablet(), new KeyRange(Key.of(1000 * i), Key.of(1000 * i + 1 + 10 * i))))
                .toList();

        try (var pages = new TabletQuery(
                Fragments.encode(totals(Scalar.Constant.TRUE)), CURRENT, tablets, PageSource.PAGE_BYTES)) {
            QueryPage page = pages.next(session);

            assertThat(page.getMore()).isFalse();
            assertThat(RowBatches.rows(page.getRows()))
                    .map(row -> ((Number) row[0]).longValue())
                    .containsExactly(3L * (20 + 1900));
        }
    }

    @Test
    void theAggregatesOfAllChunksAddUpToThoseOfTheKeysAskedFor() {
        var query = totals(Scalars.call("=", Scalars.call("%", ID, Scalars.integer(2)), Scalars.integer(0)));

        assertThat(merged(query, new KeyRange(Key.of(1000L), Key.EMPTY), "count(*) > 1, sum(p0)::BIGINT, min(p1)"))
                .containsExactly(true, (ROWS - 1000) / 2 * 3, 2000L);
    }

    @Test
    void chunksAreAsLargeWhenAllKeysHashLow() {
        presentHashes = Rows.SMALLEST_STRATUM;
        long rows = LongStream.range(0, ROWS)
                .filter(id -> presentHashes.contains(Key.of(id).hash()))
                .count();

        // Those are 1.6 MB, and the first chunk takes them for 64 times as much.
        assertThat(merged(totals(Constant.TRUE), KeyRange.ALL, "count(*), sum(p0)::BIGINT"))
                .containsExactly(2L, 3 * rows);
    }

    @Test
    void aListingHasEachRowOnce() {
        var query = listing(ID, BODY);

        assertThat(merged(query, KeyRange.ALL, "count(*), count(DISTINCT p0), min(length(p1))"))
                .containsExactly(ROWS, ROWS, (long) BODY_BYTES);
    }

    @Test
    void aRowThatCannotBeReadSendsTheQueryToAnotherReplica() {
        unreadableId = ROWS - 100;

        for (Fragment query : List.of(totals(Constant.TRUE), listing(ID))) {
            assertThatThrownBy(() -> merged(query, KeyRange.ALL, "count(*)"))
                    .isInstanceOfSatisfying(
                            MinitableException.class,
                            error -> assertThat(error.state()).isEqualTo(SqlState.UNAVAILABLE))
                    .hasMessageContaining("a bad block");
        }
    }

    @Test
    void anExpressionThatFailsKeepsItsMessage() {
        Scalar quotient = Scalars.call("/", Scalars.integer(1), Scalars.call("-", ID, Scalars.integer(20_000)));
        var query = totals(Scalars.call(">", quotient, Scalars.integer(0)));

        assertThatThrownBy(() -> merged(query, KeyRange.ALL, "sum(p0)")).hasMessageContaining("division by zero");
    }

    @Test
    void theFirstPageReadsOnlyASmallChunk() {
        var query = Fragments.encode(listing(ID).withTop(new Top(List.of(), List.of(), 5)));

        try (var pages = new TabletQuery(
                query,
                CURRENT,
                List.of(Pieces.Range.within(new CountingTablet(), KeyRange.ALL)),
                PageSource.PAGE_BYTES)) {
            assertThat(pages.next(session).getRows().getRowCount()).isEqualTo(5);
        }
        assertThat(rowsRead.get()).isLessThan(ROWS / 5);
    }
}
