package io.minitable.sample.query;

import static io.minitable.sample.query.Panels.TOTALS_BY_LANGUAGE;
import static io.minitable.sample.query.Panels.aggregate;
import static io.minitable.sample.query.SourceModel.SECOND;
import static io.minitable.sample.query.TestReplica.LARGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.KeyRange;
import io.minitable.engine.EngineSession;
import io.minitable.engine.RowBatches;
import io.minitable.protocol.PartialAggregate.Function;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import io.minitable.sample.refresh.KeptResults;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefreshTest {
    private static final String KEPT_BYTES = "minitable.sample.reuse.bytes";
    private static final String HEAP_BYTES = "minitable.sample.reuse.heap.bytes";

    private final SourceModel source = new SourceModel(new Random(1));
    private TestReplica replica;

    @BeforeEach
    void open(@TempDir Path folder) {
        source.write(100);
        replica = new TestReplica(folder, source, Map.of("sample.query_threads", "1"));
        replica.snapshotAll();
    }

    @AfterEach
    void close() {
        replica.close();
    }

    /** Checks the answer, and says whether it was refreshed. */
    private boolean refreshes(PartialQuery query, long at) {
        int before = replica.refreshes.get();
        replica.assertAnswers(query, KeyRange.ALL, LARGE, at);
        return replica.refreshes.get() > before;
    }

    private static PartialQuery window(long from, long to) {
        return TOTALS_BY_LANGUAGE.toBuilder()
                .setWindow(TimeWindow.newBuilder()
                        .setExpression("_commit_ts")
                        .setBigint(true)
                        .setFromMicros(from)
                        .setToMicros(to))
                .build();
    }

    private static PartialQuery inATable(PartialQuery query) {
        return query.toBuilder().setFinish("FROM partial").build();
    }

    @Test
    void aMovingWindowIsRefreshedExactlyThroughFoldsAndCompactions() {
        moveAWindow(RefreshTest::inATable);

        assertThat(replica.process
                        .meters()
                        .get("minitable.sample.reuse.compactions")
                        .counter()
                        .count())
                .isPositive();
    }

    @Test
    void aMovingWindowIsRefreshedExactlyOnTheHeap() {
        moveAWindow(UnaryOperator.identity());

        assertThat(replica.gauge(HEAP_BYTES)).isPositive();
    }

    private void moveAWindow(UnaryOperator<PartialQuery> variant) {
        long now = source.now();
        assertThat(refreshes(variant.apply(window(now - 300 * SECOND, now)), now))
                .isFalse();

        int refreshed = 0;
        for (int round = 0; round < 30; round++) {
            long before = now;
            now = replica.churn(3);
            replica.foldAll(before);
            // The upper bound is exactly the time of the latest rows, which it must leave out.
            refreshed += refreshes(variant.apply(window(now - 300 * SECOND, now)), now) ? 1 : 0;
        }

        assertThat(refreshed).isBetween(26, 29);
    }

    /** Few changes are listed, a flood that comes unexpected is totalled after all, and later ones at once. */
    @Test
    void everyPanelIsRefreshedExactlyThroughTricklesAndFloods() {
        var random = new Random(2);
        replica.kept = new KeptResults(64 << 20, TestReplica.UNSTAGED_ROWS, new SimpleMeterRegistry());
        source.longestPause = SECOND / 100;

        for (int requests : List.of(0, 2, 900, 900, 1, 900)) {
            long now = replica.churn(requests);
            for (int panel = 0; panel < Panels.COUNT; panel++) {
                refreshes(Panels.panel(panel, now, source.schema().columns().size(), random), now);
            }
        }

        assertThat(replica.refreshes).hasValueGreaterThan(3 * Panels.COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void cellsThatAreTooLargeForTheHeapFromTheStartGoToATable(int unstagedRows) {
        long first = source.now();
        PartialQuery.Builder wide = window(first - 300 * SECOND, first).toBuilder()
                .setOutputs(0, "c1 || repeat('x', 100000)")
                .addAggregates(aggregate(Function.SUM, "c2 / 7e0"))
                .setOnlyGroups(RowBatches.of(
                        List.of("VARCHAR"),
                        IntStream.range(0, 8)
                                .mapToObj(i -> new Object[] {"例.00" + i + "/" + "x".repeat(100_000)})
                                .toList()));
        var meters = new SimpleMeterRegistry();
        replica.kept = new KeptResults(1 << 30, unstagedRows, meters);

        assertThat(refreshes(wide.build(), replica.churn(10))).isFalse();
        wide.getWindowBuilder().setFromMicros(first - 250 * SECOND).setToMicros(first + 50 * SECOND);
        assertThat(refreshes(wide.build(), replica.churn(10))).isTrue();
        assertThat(meters.get(HEAP_BYTES).gauge().value()).isZero();
    }

    /** The groups are of floats, which keeps them off the heap. Their totals are far apart, as a top list's are. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "c1[3:5]::INT * 50 + coalesce(c2, 0) % 200",
                "(c1[3:5]::INT * 50)::DECIMAL(8, 2) + c5",
                "CASE WHEN c2 > 990 THEN 7000 ELSE c1[3:5]::INT * 50 END",
                "c1[3:5]::INT - 200"
            })
    void theLeadersOfATableAreThoseOfAllItsGroups(String value) {
        var random = new Random(3);
        PartialQuery.Builder top = Panels.grouped("(c1[3:5]::INT // 2)::FLOAT")
                .addAggregates(aggregate(Function.SUM, value))
                .addAggregates(aggregate(Function.COUNT, ""));

        for (int round = 0; round < 60; round++) {
            int column = 1 + round / 40;
            int count = 1 + round / 10 * 3 % 8;
            if (random.nextBoolean()) {
                top.setLeaders(Panels.leaders(column, count)).setFinish("SELECT p" + column + ", #4 FROM partial");
            } else {
                top.setFinishNeeds(Panels.leaders(column, count))
                        .setFinish("FROM partial ORDER BY p" + column + " DESC, p0 LIMIT " + count);
            }
            assertThat(refreshes(top.build(), replica.churn(1))).isEqualTo(round > 0);
        }
    }

    @Test
    void cellsThatOutgrowTheHeapAreScannedOnceAndThenKeptInATable() {
        PartialQuery longOnceRewritten = Panels.grouped(
                        "c1 || repeat('x', CASE WHEN _commit_ts > " + source.now() + " THEN 100000 ELSE 0 END)")
                .build();
        replica.kept = new KeptResults(64 << 20, TestReplica.UNSTAGED_ROWS, new SimpleMeterRegistry());
        refreshes(longOnceRewritten, source.now());

        assertThat(refreshes(longOnceRewritten, replica.churn(100))).isFalse();
        assertThat(refreshes(longOnceRewritten, replica.churn(1))).isTrue();
    }

    @Test
    void aShapeOnTheHeapMovesToATableForAQueryThatIsFinishedOnTheShard() {
        refreshes(TOTALS_BY_LANGUAGE, source.now());

        assertThat(refreshes(inATable(TOTALS_BY_LANGUAGE), replica.churn(1))).isFalse();
        assertThat(refreshes(TOTALS_BY_LANGUAGE, replica.churn(1))).isTrue();
        assertThat(refreshes(inATable(TOTALS_BY_LANGUAGE), replica.churn(1))).isTrue();
        assertThat(replica.gauge(HEAP_BYTES)).isZero();
    }

    @Test
    void aRefreshedSumThatOverflowsFailsAsAScanDoes() {
        PartialQuery hugeOnceRewritten = Panels.grouped()
                .addAggregates(aggregate(
                        Function.SUM, "CASE WHEN _commit_ts > " + source.now() + " THEN 1e37::HUGEINT ELSE 0 END"))
                .build();

        for (int round = 0; round < 15; round++) {
            refreshes(hugeOnceRewritten, replica.churn(1));
        }

        assertThat(replica.refreshes).hasPositiveValue();
        assertThatThrownBy(() -> replica.answer(hugeOnceRewritten, KeyRange.ALL, LARGE, source.now()))
                .hasMessageContaining("verflow");
    }

    @Test
    void windowsOfOneShapeDoNotDisplaceEachOther() {
        long now = source.now();
        refreshes(window(now - 60 * SECOND, now), now);
        refreshes(window(now - 3600 * SECOND, now), now);
        now = replica.churn(1);

        assertThat(refreshes(window(now - 60 * SECOND, now), now)).isTrue();
        assertThat(refreshes(window(now - 3600 * SECOND, now), now)).isTrue();
    }

    @Test
    void analystsWhoAskTheSameThingAtOnceShareOneScan() {
        long now = replica.churn(1);

        IntStream.range(0, 8)
                .parallel()
                .forEach(limit -> replica.assertAnswers(
                        TOTALS_BY_LANGUAGE.toBuilder()
                                .setFinish("FROM partial ORDER BY p0 LIMIT " + limit)
                                .build(),
                        KeyRange.ALL,
                        LARGE,
                        now));

        assertThat(replica.refreshes).hasValue(7);
    }

    @Test
    void anEarlierWatermarkIsReachedByUndoingChanges() {
        long earlier = replica.churn(5);
        refreshes(TOTALS_BY_LANGUAGE, replica.churn(5));

        assertThat(refreshes(TOTALS_BY_LANGUAGE, earlier)).isTrue();
    }

    @Test
    void aSumOfDoublesKeepsNoTraceOfHugeValuesThatWereRemoved() {
        PartialQuery smallOnceTheFirstRowsAreGone = Panels.grouped()
                .addAggregates(
                        aggregate(Function.SUM, "CASE WHEN _commit_ts <= " + source.now() + " THEN 1e17 ELSE 1e-9 END"))
                .build();
        refreshes(smallOnceTheFirstRowsAreGone, source.now());

        assertThat(refreshes(smallOnceTheFirstRowsAreGone, replica.churn(600))).isTrue();
    }

    @Test
    void aResultFromBelowAFloorIsNotUsedAndItsMemoryIsFreed() {
        refreshes(TOTALS_BY_LANGUAGE, source.now());
        source.write(5);
        assertThat(refreshes(TOTALS_BY_LANGUAGE, replica.snapshotAll())).isFalse();

        replica.foldAll(replica.churn(5));
        replica.runBackgroundWork();

        assertThat(replica.gauge(KEPT_BYTES)).isZero();
        assertThat(replica.gauge(HEAP_BYTES)).isZero();
        try (EngineSession session = replica.storage.engine().session()) {
            assertThat(session.queryAll("FROM duckdb_tables() WHERE database_name = 'memory'"))
                    .isEmpty();
        }
    }

    @Test
    void pastTheBudgetNewShapesAreScannedAndOldOnesStillRefreshed() {
        refreshes(TOTALS_BY_LANGUAGE, source.now());
        PartialQuery last = TOTALS_BY_LANGUAGE;
        for (int shape = 0; shape < 130; shape++) {
            last = TOTALS_BY_LANGUAGE.toBuilder().setFilter("c2 > " + shape).build();
            refreshes(last, source.now());
        }
        long now = replica.churn(1);

        assertThat(replica.gauge(KEPT_BYTES)).isLessThanOrEqualTo(TestReplica.REUSE_BYTES);
        assertThat(refreshes(last, now)).isFalse();
        assertThat(refreshes(TOTALS_BY_LANGUAGE, now)).isTrue();
    }

    @Test
    void volatileQueriesAreNeverRefreshed() {
        PartialQuery query =
                TOTALS_BY_LANGUAGE.toBuilder().setVolatileExpressions(true).build();
        refreshes(query, source.now());

        assertThat(refreshes(query, source.now())).isFalse();
    }
}
