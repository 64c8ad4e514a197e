package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.collect.Range;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Unsettled;
import io.minitable.estimate.Variant;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.scan.Lifetime;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What gateways and shards keep gives the answers of fresh scans, for work in proportion to the changes. */
class StandingResultsTest {
    private static final long ROOMY = 256 << 20;

    /** The gateway adds up the first's totals, keeps each shard's of the second, and counts the third's values. */
    private static final List<String> PANELS_OF_EACH_FORM = List.of(
            "SELECT kind, count(*), sum(bytes), sum(score), sum(wei), count(visitor) FROM clicks GROUP BY 1",
            "SELECT kind, count(*), max(bytes), max(score), sum(wei) FROM clicks GROUP BY 1",
            "SELECT kind, count(*), count(DISTINCT visitor) FROM clicks GROUP BY 1");

    @AutoClose
    static LocalTables tables;

    @AutoClose
    static LiveShards shards;

    private final MemoryAccount memory = new MemoryAccount(1L << 30);

    /** A gateway, which keeps results of its own. */
    private final class Gateway {
        final MeterRegistry meters = new SimpleMeterRegistry();
        final Rounds rounds;

        Gateway(long keptBytes, int fewRows) {
            this.rounds = new Rounds(fewRows, new StandingResults(keptBytes, memory, meters, shards.clock), shards);
        }

        Feed fetch(Read.Partial read) {
            return rounds.fetch(tables.folded(read), Long.MAX_VALUE);
        }

        Feed fetch(String sql) {
            return fetch(readOf(sql));
        }

        /** The scan counts and ranks values in SQL, so it shares nothing with the summaries. */
        void check(String sql, String rate, Variant variant) {
            PreparedQuery query = tables.prepare(sql, rate);
            assertThat(answer(sql, query, query.plan(1L), variant, this::fetch))
                    .as("%s at %s in %s", sql, rate, variant)
                    .isEqualTo(answer(sql, query, query.withoutRoom().plan(1L), variant, shards::scan));
        }

        void check(String sql) {
            check(sql, "100%", Variant.WHOLE);
        }

        double answers(String kind) {
            return meters.counter("minitable.gateway.standing.answers", "as", kind)
                    .count();
        }

        double keptBytes() {
            return meters.get("minitable.gateway.standing.bytes").gauge().value();
        }
    }

    @BeforeAll
    static void start(@TempDir Path directory) {
        tables = new LocalTables(directory.resolve("gateway"));
        tables.create("clicks", LiveTable.SCHEMA, true, Stream.empty());
        shards = new LiveShards(directory.resolve("shards"));
    }

    @AfterEach
    void nothingIsLeftInTheAccount() {
        assertThat(memory.usedBytes(Use.SPARE) + memory.usedBytes(Use.SMALL)).isZero();
    }

    private static Read.Partial readOf(String sql) {
        return (Read.Partial) tables.prepare(sql, "100%").plan(1L).reads().getFirst();
    }

    private static List<String> answer(
            String sql, PreparedQuery query, Plan plan, Variant variant, Function<Read.Partial, Feed> reader) {
        try {
            return Crawl.comparable(
                    sql,
                    tables.readingFrom(
                            reader,
                            () -> tables.run(query, new Plan(plan.reads(), variant.apply(plan.finalQuery())), 1)));
        } catch (Unsettled refusal) {
            return List.of(refusal.reason().name());
        }
    }

    private static void load(int ids, RandomGenerator random) {
        shards.load(new LiveTable(ids, random));
        shards.split(0.3);
        shards.split(0.7);
    }

    private static void churn(int rows) {
        shards.table.churn(rows);
        shards.watermark = shards.table.now();
    }

    /** {@code -Dhistories=200} runs more. */
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("histories", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerIsThatOfAFreshScan(int seed) {
        var random = new SplittableRandom(seed);
        load(2_000, random);
        // The first goes in rounds even here, and the last has room for hardly one result.
        List<Gateway> gateways =
                List.of(new Gateway(ROOMY, 5), new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS), new Gateway(60_000, 50));
        List<String> panels =
                Stream.generate(new RandomPanels(random)::panel).limit(3).toList();
        String rate = seed % 2 == 0 ? "100%" : "60%";
        for (int step = 0; step < 20; step++) {
            churn(random.nextInt(8) == 0 ? 1_500 : random.nextInt(30));
            disturb(random);
            shards.watermark = Math.max(1, shards.table.now() - random.nextInt(3));
            for (String panel : panels) {
                Gateway gateway = gateways.get(random.nextInt(5) / 2);
                String sql = RandomPanels.at(panel, 120L * step - random.nextInt(200));
                if (random.nextBoolean()) {
                    shards.failOver(random);
                }
                if (random.nextInt(6) == 0) {
                    failOnce(random, () -> gateway.check(sql, rate, Variant.WHOLE));
                }
                gateway.check(
                        sql, rate, sql.endsWith(") t") ? Variant.subsets().get(random.nextInt(7)) : Variant.WHOLE);
            }
        }
        assertThat(gateways.getFirst().answers("changes") + gateways.get(1).answers("changes"))
                .isPositive();
    }

    /** A step may need a new round, as when a leader is overtaken. So the best of three counts. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRepeatOfAnyPanelReadsAndSendsInProportionToTheChanges(int seed) {
        int changes = 10;
        var random = new SplittableRandom(seed);
        load(2_000, random);
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        // Groups with interval keys have no summaries, so a percentile of intervals fetches their rows. Nor has a
        // discrete percentile whose digits must be exact.
        List<String> panels = Stream.generate(new RandomPanels(random)::panel)
                .filter(panel -> !panel.matches(".*percentile.*GROUP BY date_trunc\\('hour', at -.*"))
                .filter(panel -> !panel.matches(".*percentile_disc[^,]*extract.*"))
                .limit(5)
                .toList();
        for (String panel : panels) {
            List<Long> costs = new ArrayList<>();
            for (int step = 0; step < 4; step++) {
                churn(changes);
                long cost = 0;
                for (Read read : tables.prepare(RandomPanels.at(panel, 10L * step), "100%")
                        .plan(1L)
                        .reads()) {
                    shards.resetCounts();
                    gateway.fetch((Read.Partial) read).close();
                    // The least or greatest age changes in every group, and a short top list sends its leaders again.
                    long sent = panel.matches(".*LIMIT [34]") || panel.matches(".*m(in|ax)\\(timestamptz '\\{now.*")
                            ? 0
                            : shards.rowsSent.get();
                    cost = Math.max(cost, Math.max(shards.rowsRead.get(), sent));
                }
                costs.add(cost);
            }
            assertThat(Collections.min(costs.subList(1, 4))).as(panel).isLessThanOrEqualTo(4L * changes);
        }
    }

    /** Two gateways ask the same. Between their requests some shard changes its replica, to one that has never seen the panel. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aChangeOfOneShardsReplicaMakesNoOtherShardSendMore(int seed) {
        var random = new SplittableRandom(seed);
        load(2_000, random);
        for (String panel :
                Stream.generate(new RandomPanels(random)::panel).limit(3).toList()) {
            var calm = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
            var disturbed = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
            for (int step = 0; step < 4; step++) {
                String sql = RandomPanels.at(panel, 60L * step);
                churn(random.nextInt(30));
                shards.resetCounts();
                calm.check(sql);
                Map<KeyRange, Long> expected = Map.copyOf(shards.bytesByShard.asMap());
                KeyRange moved = step == 0 ? null : shards.failOverToColdReplica(random);
                shards.resetCounts();
                disturbed.check(sql);
                shards.bytesByShard.asMap().forEach((shard, bytes) -> {
                    if (moved != null && !shard.equals(moved)) {
                        assertThat(bytes).as(sql).isLessThanOrEqualTo(expected.get(shard));
                    }
                });
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT host, count(*), sum(wei), avg(score) FILTER (WHERE ok) FROM clicks WHERE # GROUP BY 1",
                "SELECT kind, avg(timestamptz '{now}' - at), count(DISTINCT visitor) FROM clicks WHERE # GROUP BY 1",
                "SELECT ok, percentile_cont(0.9) WITHIN GROUP (ORDER BY score) FROM clicks WHERE # GROUP BY 1"
            })
    void countsSumsAndCountedValuesOutlastFailoversRestartsSplitsAndMergesWithNoScan(String panel) {
        var random = new SplittableRandom(8);
        load(20_000, random);
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        IntFunction<String> sql = step -> RandomPanels.at(panel.replace("#", RandomPanels.WINDOW), 10L * step);
        gateway.check(sql.apply(0));
        double wholes = gateway.answers("whole");
        List<Runnable> events = List.of(
                () -> shards.failOver(random),
                () -> shards.split(0.5),
                () -> IntStream.of(0, 1).forEach(shards::restart),
                shards::mergeFirstTwo);
        shards.resetCounts();
        for (int step = 0; step < events.size(); step++) {
            churn(20);
            events.get(step).run();
            gateway.check(sql.apply(step + 1));
        }
        assertThat(shards.scans).hasValue(0);
        assertThat(gateway.answers("whole")).isEqualTo(wholes);
    }

    @Test
    void besideAnExtremeASplitScansOnlyItsOwnShardAndNoValuesAreSentAgain() {
        String sql = "SELECT kind, max(bytes), count(DISTINCT visitor) FROM clicks GROUP BY 1";
        load(20_000, new SplittableRandom(9));
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        shards.resetCounts();
        gateway.check(sql);
        long wholeBytes = shards.bytesSent.get();
        churn(20);
        shards.split(0.5);
        shards.resetCounts();
        gateway.check(sql);
        assertThat(shards.scans).hasValue(2);
        assertThat(shards.bytesSent).hasValueLessThan(wholeBytes / 20);
    }

    @Test
    void aLargeResultThatNobodyAsksForOutlastsTheShardsHistory() {
        String large = "SELECT id, count(DISTINCT visitor) FROM clicks GROUP BY 1";
        String small = "SELECT kind, count(*) FROM clicks GROUP BY 1";
        load(20_000, new SplittableRandom(13));
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        gateway.fetch(large).close();
        gateway.fetch(small).close();
        churn(20);
        shards.resetCounts();
        gateway.rounds.standing().keepUp(Range.all(), _ -> shards);
        assertThat(shards.requests).hasValue(3);
        shards.fold(0);
        churn(20);

        double wholes = gateway.answers("whole");
        gateway.check(large);
        assertThat(gateway.answers("whole")).isEqualTo(wholes);
        gateway.check(small);
        assertThat(gateway.answers("whole")).isEqualTo(wholes + 3);
    }

    /** A column and a wrong value of it, or nulls for a row that is missing. */
    static Stream<Arguments> damage() {
        return Stream.of(
                arguments(null, null),
                arguments("kind", "k9"),
                arguments("kind", null),
                arguments("bytes", 1_000_000_000),
                arguments("score", 1e6),
                arguments("visitor", new UUID(7, 7)),
                arguments("wei", BigDecimal.TEN.pow(25)));
    }

    @ParameterizedTest
    @MethodSource("damage")
    void theErrorOfAWrongReplicaEndsWithItsUseThoughNobodyNoticesIt(String column, Object value) {
        for (String sql : PANELS_OF_EACH_FORM) {
            load(2_000, new SplittableRandom(10));
            var right = new LiveTable(2_000, new SplittableRandom(10));
            shards.table.corrupt(column, value);
            var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
            gateway.fetch(sql).close();

            shards.table = right;
            shards.split(0.5);
            churn(20);
            gateway.check(sql);
            double wholes = gateway.answers("whole");
            churn(20);
            gateway.check(sql);
            assertThat(gateway.answers("whole")).isEqualTo(wholes);
        }
    }

    /** The row goes wrong after it was counted, and is then deleted, so that no audit could find anything. */
    @ParameterizedTest
    @MethodSource("damage")
    void aRowIsNeverTakenOutWithOtherValuesThanItCameWith(String column, Object value) {
        for (String sql : PANELS_OF_EACH_FORM) {
            load(2_000, new SplittableRandom(10));
            var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
            gateway.check(sql);
            shards.table.corrupt(column, value);
            shards.table.deleteIf(row -> (Long) row.getFirst() < 10);
            churn(20);
            gateway.check(sql);
        }
    }

    static Stream<String> keptPanels() {
        return Stream.concat(
                PANELS_OF_EACH_FORM.stream(),
                Stream.of(
                        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY score), count(*) FROM clicks",
                        "SELECT id, kind FROM clicks ORDER BY id LIMIT 30"));
    }

    /** Gives a gateway and its shards kept results with an error that no digest shows. */
    private Gateway afterAFlipDuringOneScan(String sql) {
        shards.load(new LiveTable(2_000, new SplittableRandom(14)));
        new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS).check(sql);
        shards.restart(0);
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        shards.table.flipBits();
        gateway.fetch(sql).close();
        shards.table.flipBits();
        assertThatThrownBy(() -> gateway.check(sql)).isInstanceOf(AssertionError.class);
        return gateway;
    }

    @ParameterizedTest
    @MethodSource("keptPanels")
    void anErrorOfFaultyMemoryEndsWithTheLifetimesOfTheResults(String sql) {
        Gateway gateway = afterAFlipDuringOneScan(sql);
        for (int minute = 0; minute < 2 * Lifetime.OF_RESULTS.toMinutes(); minute++) {
            shards.clock.advance(Duration.ofMinutes(1));
            churn(3);
            gateway.fetch(sql).close();
        }
        gateway.check(sql);
    }

    @ParameterizedTest
    @MethodSource("keptPanels")
    void resultsInUseAreRenewedWithoutAQueryWaitingForIt(String sql) {
        Gateway gateway = afterAFlipDuringOneScan(sql);
        for (int minute = 0; minute < 2 * Lifetime.OF_RESULTS.toMinutes(); minute++) {
            shards.clock.advance(Duration.ofMinutes(1));
            shards.renewAging();
            gateway.rounds.standing().renewAging(_ -> shards);
            churn(3);
            double wholes = gateway.answers("whole");
            shards.resetCounts();
            gateway.fetch(sql).close();
            assertThat(shards.scans).hasValue(0);
            assertThat(gateway.answers("whole")).isEqualTo(wholes);
        }
        gateway.check(sql);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e30", "'Infinity'", "'NaN'"})
    void aSumOfFloatsHasAllItsDigitsOnceHugeValuesHaveGone(String huge) {
        String sql =
                "SELECT kind, sum(CASE WHEN ok THEN score / 3 ELSE %s::float8 * id END) FROM clicks WHERE id > 0 GROUP BY 1"
                        .formatted(huge);
        load(2_000, new SplittableRandom(12));
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        gateway.fetch(sql).close();
        shards.table.deleteIf(row -> row.getLast().equals(false));
        shards.watermark = shards.table.now();
        gateway.check(sql);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count(*)", "max(score)", "count(DISTINCT visitor)"})
    void aSumThatHasOverflowedIsRightOnceTheRowHasGone(String beside) {
        load(2_000, new SplittableRandom(12));
        List<Long> ids = shards.table.rows().stream()
                .map(row -> (Long) row.getFirst())
                .sorted()
                .toList();
        String sql = "SELECT sum(CASE WHEN id IN (%d, %d) THEN 1e308 ELSE score END), %s FROM clicks"
                .formatted(ids.get(0), ids.get(1), beside);
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        gateway.fetch(sql).close();

        shards.table.deleteIf(row -> row.getFirst().equals(ids.get(1)));
        shards.watermark = shards.table.now();

        gateway.check(sql);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count(*)", "max(score)", "count(DISTINCT visitor)"})
    void aGroupShowsAZeroThatOneOfItsRowsStillHas(String total) {
        for (String sign : List.of("", "-")) {
            String sql = "SELECT %s(CASE WHEN id < 100 THEN 1 ELSE -1 END * abs(score) * 0), %s FROM clicks GROUP BY 1"
                    .formatted(sign, total);
            load(2_000, new SplittableRandom(12));
            var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
            gateway.fetch(sql).close();

            shards.table.deleteIf(row -> (Long) row.getFirst() < 100);
            shards.watermark = shards.table.now();

            assertThat(firstValue(sql, gateway)).as(sql).hasToString(sign.isEmpty() ? "-0.0" : "0.0");
        }
    }

    @Test
    void aGroupOfGroupsShowsAZeroThatOneOfThemStillHas() {
        String sql = """
                SELECT zero, count(*)
                FROM (SELECT (max(id) - 99.5::float8) * -0.0::float8 AS zero FROM clicks GROUP BY id / 100) t GROUP BY 1""";
        shards.load(new LiveTable(2_000, new SplittableRandom(12)));
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        assertThat(firstValue(sql, gateway)).hasToString("0.0");

        shards.table.deleteIf(row -> (Long) row.getFirst() < 100);
        shards.watermark = shards.table.now();

        assertThat(firstValue(sql, gateway)).hasToString("-0.0");
    }

    private static Object firstValue(String sql, Gateway gateway) {
        PreparedQuery query = tables.prepare(sql, "100%");
        return tables.readingFrom(gateway::fetch, () -> tables.run(query, query.plan(1L), 1))
                .getFirst()
                .getFirst();
    }

    private static void disturb(RandomGenerator random) {
        switch (random.nextInt(30)) {
            case 0, 8 -> shards.split(random.nextDouble());
            case 9 -> shards.mergeFirstTwo();
            case 10 -> shards.fold(random.nextInt(2));
            case 1, 2 -> shards.failOver(random);
            case 3 -> shards.restart(random.nextInt(2));
            case 4 -> shards.table = new LiveTable(2_000, random); // Other rows at the same timestamps, unannounced.
            case 5 -> shards.table.addColumn(Column.of("c" + shards.table.now(), ColumnType.TEXT));
            case 6, 7 -> shards.table.raiseLevel();
            default -> {}
        }
    }

    /** Loses the replies, or cancels the query in the middle of a shard's update or of the gateway's. */
    private static void failOnce(RandomGenerator random, Runnable query) {
        int place = random.nextInt(3);
        var callsLeft = new AtomicInteger(place == 0 ? 0 : random.nextInt(6));
        Runnable fault = () -> {
            if (callsLeft.getAndDecrement() <= 0) {
                throw SqlState.QUERY_CANCELED.error("planted");
            }
        };
        switch (place) {
            case 0 -> shards.atReply = fault;
            case 1 -> shards.atShard = fault;
            default -> shards.atGateway = fault;
        }
        try {
            query.run();
        } catch (MinitableException failure) {
            assertThat(failure).hasMessage("planted");
        } finally {
            shards.atReply = shards.atShard = shards.atGateway = () -> {};
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT visitor, count(*), sum(cost) FROM clicks WHERE # GROUP BY 1",
                "SELECT n, count(*) FROM (SELECT bytes, kind, count(*) n FROM clicks WHERE # GROUP BY 1, 2) t GROUP BY 1",
                "SELECT kind, count(DISTINCT visitor), count(DISTINCT host) FROM clicks WHERE # GROUP BY 1",
                "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY timestamptz '{now}' - at) FROM clicks WHERE #",
                "SELECT ok, percentile_cont(0.9) WITHIN GROUP (ORDER BY score) FROM clicks WHERE # GROUP BY 1"
            })
    void aRepeatReadsAndSendsInProportionToTheChanges(String panel) {
        int changes = 20;
        load(40_000, new SplittableRandom(1));
        List<Gateway> gateways = Stream.generate(() -> new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS))
                .limit(4)
                .toList();
        IntFunction<String> sql = step -> RandomPanels.at(panel.replace("#", RandomPanels.WINDOW), 10L * step);
        shards.resetCounts();
        gateways.forEach(gateway -> gateway.fetch(sql.apply(0)).close());
        long wholeBytes = shards.bytesSent.get() / gateways.size();
        long rowsRead = 0;
        // An update is two rows, and about six cross the window's ends at each step.
        int rowsInAStep = 2 * changes + 12;
        // Each gateway has another version, and every third asker is behind the one before it.
        for (int step = 1; step <= 12; step++) {
            churn(changes);
            shards.watermark -= step % 3 == 0 ? 2 : 0;
            shards.resetCounts();
            gateways.get(step % gateways.size()).fetch(sql.apply(step)).close();
            assertThat(shards.scans).hasValue(0);
            assertThat(shards.requests).hasValue(3);
            assertThat(shards.rowsRead).hasValueBetween(1, (long) gateways.size() * rowsInAStep);
            rowsRead += shards.rowsRead.get();
            assertThat(shards.rowsSent).hasValueBetween(1, (gateways.size() + 2L) * rowsInAStep);
            assertThat(shards.bytesSent).hasValueLessThan(wholeBytes / 20);
        }
        assertThat(rowsRead / 12).isLessThanOrEqualTo(3L * rowsInAStep);
        gateways.getFirst().check(sql.apply(12));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT host, count(*) FROM clicks GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
                "SELECT score, sum(bytes) FROM clicks WHERE bytes > 0 GROUP BY 1 ORDER BY max(bytes) DESC, 1 LIMIT 1",
                "SELECT host, sum(cost) FROM clicks GROUP BY 1 HAVING count(*) > 900",
                "SELECT * FROM (SELECT ok, host, rank() OVER (PARTITION BY ok ORDER BY count(*) DESC) r FROM clicks GROUP BY 1, 2) t WHERE r <= 2 ORDER BY 1, 2",
                "SELECT ok, at, count(*) FROM clicks GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 2"
            })
    void repeatedRoundsLookAtFewGroupsAndStillFindTheLeaders(String sql) {
        load(80_000, new SplittableRandom(5));
        var gateway = new Gateway(ROOMY, 100);
        shards.resetCounts();
        gateway.check(sql);
        long firstRanked = shards.groupsRanked.get();
        assertThat(shards.rowsSent).hasValueLessThan(300);
        shards.resetCounts();
        for (int step = 0; step < 4; step++) {
            churn(20);
            gateway.check(sql);
        }
        assertThat(shards.groupsRanked).hasValueLessThan(firstRanked / 8);
        // Now the remembered groups lose their rows, and those behind them must come forward.
        shards.table.deleteIf(row -> row.get(2).toString().length() < 4
                || (row.get(5) instanceof Integer bytes && bytes > 12_000)
                || ((Instant) row.get(1)).isBefore(LiveTable.START.plusSeconds(900)));
        shards.watermark = shards.table.now();
        gateway.check(sql);
    }

    @Test
    void aHundredThousandShapesStayWithinTheSetting() {
        long setting = 8 << 20;
        load(40_000, new SplittableRandom(6));
        var gateway = new Gateway(setting, Rounds.DEFAULT_FEW_ROWS);
        Read.Partial model = readOf("SELECT kind, count(*), max(host) FROM clicks GROUP BY 1");
        var whole = new TreeMap<>(
                Map.of(0, Subscription.newBuilder().setMaxGroups(10).build()));
        Feed.Chunk answer = shards.ask(model, whole, List.of()).getFirst().next();
        // One shard's answer is given to all the shapes, so that only the gateway's memory grows.
        var canned = new Rounds(0, gateway.rounds.standing(), new RowShards(1, _ -> List.of(Feed.of(answer))));
        long heapBefore = usedHeap();
        for (long shape = 0; shape < 100_000; shape++) {
            Scalar condition = Scalars.call("<>", Columns.HASH, new Scalar.Constant(shape, SqlType.BIGINT));
            canned.fetch(model.with(model.fragment().withFilter(List.of(condition))), 0)
                    .close();
            assertThat(gateway.keptBytes()).isLessThanOrEqualTo((double) setting);
        }
        assertThat(usedHeap() - heapBefore).isLessThan(setting);
        assertThat(gateway.keptBytes()).isGreaterThan(setting / 2.0);
        canned.fetch(model, 0).close();
    }

    private static long usedHeap() {
        MemoryMXBean heap = ManagementFactory.getMemoryMXBean();
        heap.gc();
        return heap.getHeapMemoryUsage().getUsed();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "min(#)",
                "max(extract(epoch FROM #))",
                "avg(#)",
                "sum(extract(epoch FROM #))",
                "percentile_disc(0.5) WITHIN GROUP (ORDER BY #)"
            })
    void anAgeGrowsAlthoughNoRowChanges(String aggregate) {
        String panel = "SELECT kind, " + aggregate.replace("#", "timestamptz '{now}' - at") + " FROM clicks GROUP BY 1";
        load(2_000, new SplittableRandom(7));
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        LongStream.of(0, 60, 30).forEach(seconds -> gateway.check(RandomPanels.at(panel, seconds)));
    }

    @Test
    void aQuantileIsSearchedAgainOnlyOnceItHasLeftItsStretch() {
        String sql = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY score) FROM clicks";
        load(20_000, new SplittableRandom(2));
        var gateway = new Gateway(ROOMY, 100);
        gateway.check(sql);
        assertThat(gateway.keptBytes()).isLessThan(50_000);
        churn(200);
        shards.resetCounts();
        gateway.check(sql);
        assertThat(shards.scans).hasValue(0);
        shards.table.raiseLevel();
        churn(10_000);
        gateway.check(sql);
        assertThat(shards.requests).hasValueGreaterThan(6);
    }

    @Test
    void aReaderKeepsItsVersionWhileOthersUpdateTheResult() {
        String sql = "SELECT host, count(*), min(kind), count(DISTINCT bytes) FROM clicks GROUP BY 1";
        load(20_000, new SplittableRandom(3));
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        try (Feed slow = gateway.fetch(sql)) {
            Feed.Chunk lent = slow.next();
            List<Object[]> before = lent.rows();
            churn(500);
            gateway.check(sql);
            assertThat(Arrays.deepEquals(lent.rows().toArray(), before.toArray()))
                    .isTrue();
            assertThat(memory.usedBytes(Use.SPARE) + memory.usedBytes(Use.SMALL))
                    .isPositive();
        }
    }

    @Test
    void askersThatWaitTogetherShareOneFetch() {
        Read.Partial read = readOf("SELECT host, count(*) FROM clicks GROUP BY 1");
        load(2_000, new SplittableRandom(4));
        var gateway = new Gateway(ROOMY, Rounds.DEFAULT_FEW_ROWS);
        shards.resetCounts();
        shards.atReply = () -> await().until(() -> shards.queued.get() == 4);
        try (var askers = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 5)
                    .forEach(_ -> askers.execute(() -> gateway.fetch(read).close()));
        } finally {
            shards.atReply = () -> {};
        }
        assertThat(shards.requests).hasValue(3);
        assertThat(gateway.answers("shared")).isEqualTo(4 * 3);
    }
}
