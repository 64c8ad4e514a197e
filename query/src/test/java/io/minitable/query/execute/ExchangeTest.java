package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Unsettled;
import io.minitable.estimate.Variant;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.query.exchange.Exchange;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the owners of partitions merge gives the answers of fresh scans, is built once, and spares the gateways. */
class ExchangeTest {
    private static final long ROOMY = 256 << 20;
    private static final String VISITS =
            "SELECT kind, count(*), count(DISTINCT id * 7) FROM clicks WHERE " + RandomPanels.WINDOW + " GROUP BY 1";

    @AutoClose
    static LocalTables tables;

    @AutoClose
    static LiveShards shards;

    private final MemoryAccount memory = new MemoryAccount(1L << 30);
    private LiveOwners owners = new LiveOwners(shards, memory, ROOMY);

    private final class Gateway {
        private final StandingResults standing = new StandingResults(ROOMY, memory, new SimpleMeterRegistry());
        private final Exchange exchange;

        Gateway(long leastValues) {
            this.exchange = new Exchange(leastValues, new SimpleMeterRegistry());
        }

        Feed fetch(Read.Partial read) {
            return exchange.fetch(tables.folded(read), Long.MAX_VALUE, new Rounds(50, standing, owners));
        }

        /** The scan counts values in SQL, so it shares nothing with the owners. Without a variant, the checks of bias are run too. */
        void check(String sql, String rate, @Nullable Variant variant) {
            PreparedQuery query = tables.prepare(sql, rate);
            assertThat(answer(sql, query, query.plan(1L), variant, this::fetch))
                    .as("%s at %s in %s", sql, rate, variant)
                    .isEqualTo(answer(sql, query, query.withoutRoom().plan(1L), variant, shards::scan));
        }

        void check(String sql) {
            check(sql, "100%", null);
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

    private static List<String> answer(
            String sql,
            PreparedQuery query,
            Plan plan,
            @Nullable Variant variant,
            Function<Read.Partial, Feed> reader) {
        try {
            return Crawl.comparable(
                    sql,
                    tables.readingFrom(
                            reader,
                            () -> tables.run(
                                    query,
                                    variant == null ? plan : new Plan(plan.reads(), variant.apply(plan.finalQuery())),
                                    1)));
        } catch (Unsettled _) {
            // Of several reasons, a spot check may find another first.
            return List.of("refused");
        }
    }

    private static void load(int ids, RandomGenerator random) {
        shards.load(new LiveTable(ids, random));
        List.of(0.2, 0.5, 0.7).forEach(shards::split);
    }

    private static void churn(int rows) {
        shards.table.churn(rows);
        shards.watermark = shards.table.now();
    }

    /** {@code -Dhistories=200} runs more. */
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("histories", 4));
    }

    private static String pick(RandomGenerator random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static String distinctCount(RandomGenerator random) {
        return pick(
                random,
                "count(DISTINCT " + pick(random, "id * 7", "at", "score", "cost", "bytes", "wei::text") + ")",
                "count(DISTINCT " + pick(random, "visitor", "host || bytes", "nullif(host || id, 'h1' || id)") + ")",
                "count(DISTINCT 1000000000 / (bytes - 1000)) FILTER (WHERE bytes <> 1000)",
                "count(DISTINCT id * 7) FILTER (WHERE ok AND kind <> 'k2')");
    }

    private static String distinctPanel(RandomGenerator random) {
        String from = " FROM clicks WHERE " + pick(random, "true", RandomPanels.WINDOW);
        String figures = distinctCount(random)
                + pick(
                        random,
                        "",
                        ", " + distinctCount(random),
                        ", count(DISTINCT kind), sum(cost), min(host)",
                        ", round(stddev(score)::numeric, 4)",
                        ", percentile_cont(0.9) WITHIN GROUP (ORDER BY score)");
        String keys = pick(random, "kind", "ok, kind", "date_trunc('hour', at)", "bytes % 7");
        String groups = "SELECT " + keys + ", " + figures + from + " GROUP BY " + keys;
        return pick(
                random,
                "SELECT " + figures + from,
                groups,
                groups + " ORDER BY " + keys + " LIMIT 5",
                groups + " HAVING count(*) > 8 ORDER BY count(DISTINCT id * 7) DESC, " + keys + " LIMIT 4",
                "SELECT count(*), max(n), avg(n) FROM (SELECT " + distinctCount(random) + " n" + from
                        + " GROUP BY kind) t");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyDistinctCountIsThatOfAFreshScan(int seed) {
        var random = new SplittableRandom(seed);
        checkHistory(
                random, Stream.generate(() -> distinctPanel(random)).limit(3).toList());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(DISTINCT id * 7) FROM clicks",
                "SELECT kind, avg(DISTINCT id * 7) FROM clicks GROUP BY 1",
                "SELECT id * 7, bit_or(bytes) FROM clicks GROUP BY 1",
                "SELECT id * 7, string_agg(DISTINCT host, ',') FROM clicks GROUP BY 1"
            })
    void anAggregateOfValuesThatIsLeftOnTopOfTheirCountsIsPlannedOnce(String sql) {
        load(2_000, new SplittableRandom(1));

        assertTimeoutPreemptively(Duration.ofMinutes(2), () -> new Gateway(100).check(sql));
    }

    /** With few values the gateway slides the windows, and with many the owners do. */
    @ParameterizedTest
    @ValueSource(longs = {100, 1_000_000})
    void aRollingDistinctCountIsThatOfAFreshScan(long leastValues) {
        load(3_000, new SplittableRandom(leastValues));
        var gateway = new Gateway(leastValues);
        String sql = """
                SELECT h, ok, count(DISTINCT visitor), count(DISTINCT bytes) FILTER (WHERE at >= h)
                FROM (SELECT DISTINCT date_trunc('hour', at) h FROM clicks) hours
                JOIN clicks ON at >= h - interval '2 hours' AND at < h + interval '1 hour' GROUP BY 1, 2""";
        for (int rows : List.of(0, 20, 20, 1_000)) {
            churn(rows);
            PreparedQuery query = tables.prepare(sql, "100%");

            assertThat(answer(sql, query, query.joinedPlan(1).orElseThrow().plan(), null, gateway::fetch))
                    .hasSizeGreaterThan(4)
                    .isEqualTo(answer(sql, query, query.withoutRoom().plan(1L), null, shards::scan));
        }
        assertThat(owners.merges > 0).isEqualTo(leastValues == 100);
    }

    /** Its order has all the keys, so that it has one right answer. */
    private static String panelOfManyGroups(RandomGenerator random) {
        String key = pick(
                random, "visitor", "at", "host, bytes", "host || kind, ok", "score", "cost, date_trunc('day', at)");
        String figure = pick(
                random,
                "sum(cost)",
                "max(bytes) - min(bytes)",
                "count(*) FILTER (WHERE ok) - count(*) FILTER (WHERE NOT ok)",
                "count(DISTINCT kind)",
                "round(avg(bytes))",
                "percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes)");
        String rest = " FROM clicks WHERE " + pick(random, "true", RandomPanels.WINDOW) + " GROUP BY " + key;
        String groups = "SELECT " + key + ", count(*) n, " + figure + " x, min(host) h" + rest;
        return pick(
                random,
                groups + " HAVING count(*) > 1 ORDER BY n DESC, " + key + " LIMIT 7",
                groups + " ORDER BY x DESC NULLS LAST, " + key + " LIMIT 5 OFFSET 2",
                groups + " HAVING count(*) > 1 AND min(host) < max(host)",
                "SELECT n, count(*), sum(x), round(avg(x), 6), max(h) FROM (" + groups + ") t GROUP BY ROLLUP (1)",
                "SELECT count(*), percentile_disc(0.9) WITHIN GROUP (ORDER BY x) FROM (" + groups + ") t",
                "SELECT count(*), sum(x) FROM (" + groups + " ORDER BY n DESC, " + key + " LIMIT 20) t",
                "SELECT days, count(*) FROM (SELECT visitor, count(*) days FROM (SELECT visitor, at::date FROM clicks"
                        + " GROUP BY 1, 2) v GROUP BY 1) t GROUP BY 1");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReductionIsThatOfAFreshScan(int seed) {
        var random = new SplittableRandom(seed);
        checkHistory(
                random,
                Stream.generate(() -> panelOfManyGroups(random)).limit(3).toList());
        assertThat(owners.reductions).isPositive();
    }

    /** The gateways disagree on the number of owners. In some histories those have room for hardly one partition. */
    private void checkHistory(RandomGenerator random, List<String> panels) {
        load(3_000, random);
        owners = new LiveOwners(shards, memory, random.nextInt(4) == 0 ? 40_000 : ROOMY);
        List<Gateway> gateways = List.of(new Gateway(100), new Gateway(100), new Gateway(400));
        String rate = pick(random, "100%", "100%", "60%");
        for (int step = 0; step < 8; step++) {
            churn(random.nextInt(8) == 0 ? 1_500 : random.nextInt(30));
            disturb(random);
            shards.watermark = Math.max(1, shards.table.now() - random.nextInt(3));
            for (String panel : panels) {
                Gateway gateway = gateways.get(random.nextInt(gateways.size()));
                String sql = RandomPanels.at(panel, 120L * step - random.nextInt(200));
                if (random.nextInt(5) == 0) {
                    failOnce(random, () -> gateway.check(sql, rate, null));
                }
                gateway.check(
                        sql,
                        rate,
                        sql.contains(") t") && random.nextBoolean()
                                ? Variant.subsets().get(random.nextInt(7))
                                : null);
            }
        }
        assertThat(owners.merges).isPositive();
    }

    private void disturb(RandomGenerator random) {
        switch (random.nextInt(12)) {
            case 0 -> shards.split(random.nextDouble());
            case 1, 2 -> shards.failOver(random);
            case 3 -> shards.restart(random.nextInt(2));
            case 4, 5 -> owners.kill(random);
            case 6, 7, 8 -> owners.pauseOrResume(random);
            default -> {}
        }
    }

    /** Loses some replies, or stops a shard, an owner or the gateway in the middle of its work. */
    private static void failOnce(RandomGenerator random, Runnable query) {
        var callsLeft = new AtomicInteger(random.nextInt(12));
        Runnable fault = () -> {
            if (callsLeft.getAndDecrement() <= 0) {
                throw SqlState.QUERY_CANCELED.error("planted");
            }
        };
        switch (random.nextInt(3)) {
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

    @Test
    void moreGatewaysMeanNoMoreBuildsAndGetOnlyFigures() {
        load(40_000, new SplittableRandom(1));
        owners.resetCounts();
        new Gateway(Integer.MAX_VALUE).check(RandomPanels.at(VISITS, 0));
        long allValuesBytes = owners.bytesToGateways;
        assertThat(owners.merges).isZero();

        new Gateway(1_000).check(RandomPanels.at(VISITS, 0));
        assertThat(owners.merges).isEqualTo(4);
        for (int step = 1; step <= 3; step++) {
            churn(20);
            owners.resetCounts();
            new Gateway(1_000).check(RandomPanels.at(VISITS, 10L * step));
            assertThat(owners.merges).isZero();
            assertThat(owners.refreshes).isEqualTo(4);
            assertThat(shards.scans).hasValue(0);
            assertThat(owners.bytesToGateways).isLessThan(allValuesBytes / 10);
            assertThat(shards.bytesSent).hasValueLessThan(allValuesBytes / 5);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT at, count(*), min(host) FROM clicks GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 5",
                "SELECT id * 7, count(*) FROM clicks GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
                "SELECT n, count(*) FROM (SELECT at, count(*) n FROM clicks GROUP BY 1) t GROUP BY 1"
            })
    void aRepeatOverNearlyUniqueKeysMovesOnlyChangesAndResults(String sql) {
        load(40_000, new SplittableRandom(5));
        var gateway = new Gateway(20_000);
        owners.resetCounts();
        gateway.check(sql);
        long wholeBytes = shards.bytesSent.get();
        assertThat(owners.bytesToGateways).isLessThan(wholeBytes / 4);
        churn(20);
        owners.resetCounts();
        gateway.check(sql);
        assertThat(owners.reductions).isPositive();
        assertThat(owners.merges).isZero();
        assertThat(shards.scans).hasValue(0);
        assertThat(shards.bytesSent.get() + owners.bytesToGateways).isLessThan(wholeBytes / 10);
    }

    @Test
    void whatOwnersCannotReduceIsFetchedWhole() {
        load(3_000, new SplittableRandom(6));
        var gateway = new Gateway(100);
        String groups = "(SELECT at, count(*) n, min(host) h FROM clicks GROUP BY 1) t";
        gateway.check("SELECT at, rank() OVER (ORDER BY n) FROM " + groups);
        assertThat(owners.merges).isZero();
        String withoutJavaBody = "SELECT levenshtein(h, 'h12'), count(*) FROM " + groups + " GROUP BY 1";
        gateway.check(withoutJavaBody);
        owners.resetCounts();
        gateway.check(withoutJavaBody);
        assertThat(shards.requests).hasValue(4);
        assertThatThrownBy(() -> new Gateway(100).check("SELECT sum(1 / (n - 1)) FROM " + groups))
                .hasMessageContaining("division by zero");
    }

    @Test
    void aSmallResultTakesOneRequestToEachShard() {
        load(20_000, new SplittableRandom(7));
        owners.resetCounts();
        new Gateway(5_000).check("SELECT ok, count(DISTINCT kind) FROM clicks GROUP BY 1");
        assertThat(shards.requests).hasValue(4);
    }

    /** One that did would pull its whole partition for every hedge. */
    @Test
    void anOwnerWhoseMergeHasFailedDoesNotPassForOneThatKeepsIt() {
        load(5_000, new SplittableRandom(8));
        String sql = "SELECT count(DISTINCT id * 7) FROM clicks";
        var gateway = new Gateway(100);
        gateway.check(sql);
        owners = new LiveOwners(shards, memory, ROOMY);
        shards.atReply = () -> {
            throw SqlState.UNAVAILABLE.error("planted");
        };
        assertThatThrownBy(() -> gateway.check(sql)).hasMessage("planted");
        shards.atReply = () -> {};
        gateway.check(sql);
        assertThat(owners.refreshes).isZero();
        assertThat(owners.merges).isEqualTo(4);
    }

    @Test
    void aLostOwnerCostsOnlyItsOwnPartition() {
        var random = new SplittableRandom(2);
        load(20_000, random);
        var gateway = new Gateway(100);
        gateway.check(RandomPanels.at(VISITS, 0));
        long rebuilt = 0;
        for (int step = 1; step <= 6; step++) {
            owners.kill(random);
            owners.resetCounts();
            gateway.check(RandomPanels.at(VISITS, step));
            assertThat(owners.merges).isLessThanOrEqualTo(1);
            assertThat(shards.scans).hasValue(0);
            rebuilt += owners.merges;
        }
        assertThat(rebuilt).isPositive();
    }

    @Test
    void manyGroupsLeaveTheMergeToTheGateway() {
        load(20_000, new SplittableRandom(3));
        var gateway = new Gateway(5_000);
        gateway.check("SELECT ok, count(DISTINCT kind) FROM clicks GROUP BY 1");
        gateway.check(
                "SELECT at, count(DISTINCT id * 7) FROM clicks WHERE bytes % 9 = 0 GROUP BY 1 ORDER BY 1 LIMIT 3");
        assertThat(owners.merges).isZero();
        new Gateway(5_000).check("SELECT count(DISTINCT id * 7) FROM clicks");
        assertThat(owners.merges).isPositive();
    }

    /** One shard may leave a partition to DuckDB while the others do not. */
    @Test
    void duckDbDealsValuesToTheSamePartitions() {
        load(2_000, new SplittableRandom(4));
        tables.replaceRows("clicks", shards.table.rows());
        for (String value : List.of(
                "id - 1000",
                "at",
                "at::date + bytes",
                "score * (id % 3 - 1)",
                "cost",
                "ok",
                "bytes",
                "visitor",
                "'é' || host",
                "convert_to(host, 'UTF8')",
                "md5(host)")) {
            Read.Partial read = (Read.Partial)
                    tables.prepare("SELECT " + value + ", id, count(*) FROM clicks GROUP BY 1, 2", "100%")
                            .plan(1L)
                            .reads()
                            .getFirst();
            List<Scalar> keys = read.fragment().outputs();
            Read.Partial buckets = read.with(new Fragment(
                    List.of(),
                    List.of(),
                    List.of(PlanFunction.HASH_BUCKET.call(SqlType.SMALLINT, keys.getFirst()), keys.getLast()),
                    true,
                    List.of(),
                    List.of(),
                    null));
            assertThat(textsOf(shards.scan(buckets))).as(value).isEqualTo(textsOf(tables.partial(buckets, 1)));
        }
    }

    private static List<String> textsOf(Feed feed) {
        return Stream.generate(feed::next)
                .takeWhile(Objects::nonNull)
                .flatMap(chunk -> chunk.rows().stream())
                .map(Arrays::toString)
                .sorted()
                .toList();
    }
}
