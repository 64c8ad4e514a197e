package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.MinitableException;
import io.minitable.estimate.Probe;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.Unsettled;
import io.minitable.estimate.Variant;
import io.minitable.planner.Gathering;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.sql.tree.Relation;
import io.minitable.vector.heap.Claimant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rounds that leave groups out give the rows that all the groups give. */
class LeadingGroupsTest extends OnCrawlTables {
    private static final List<String> KEYS =
            List.of("host", "bytes % 211", "nullif(bytes % 97, 3), ok", "length(url) * 50 + bytes % 50");
    private static final List<String> RANKS = List.of(
            "avg(bytes)",
            "round(avg(bytes), -2)",
            "avg(score - 30)",
            "avg(cost) FILTER (WHERE lang = 'de')",
            "avg(bytes)::int / 300",
            "100.0 * count(*) FILTER (WHERE ok) / count(*)",
            "100 * count(*) FILTER (WHERE NOT ok) / nullif(count(bytes), 0)",
            "sum(bytes)::float / nullif(sum(bytes % 5 - 1), 0)",
            "coalesce(avg(bytes) FILTER (WHERE NOT ok), 1500)",
            "coalesce(sum(cost) FILTER (WHERE lang = 'ja'), 0)",
            "coalesce(sum(score - 60) FILTER (WHERE lang = 'ja'), -5)",
            "sum(score - 60) FILTER (WHERE lang = 'ja')",
            "round(sum(bytes) / 4000.0)",
            "sum(score - 30) * 2",
            "max(bytes) / 500",
            "count(*)",
            "count(DISTINCT bytes)",
            "count(DISTINCT lang)");
    private static final List<String> FLOORS = List.of(
            "true",
            "count(*) >= 12",
            "count(*) > 25",
            "sum(bytes) > 9000 AND count(bytes) > 4",
            "coalesce(sum(cost) FILTER (WHERE NOT ok), 9) > 5",
            "count(*) < 30");
    private static final List<String> ORDERS = List.of("DESC", "DESC", "DESC NULLS LAST", "ASC", "ASC NULLS FIRST");

    /** {@code -Dqueries=2000} runs more. */
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("queries", 160));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theFirstGroupsAreThoseOfTheWholeOrder(int seed) {
        var random = new SplittableRandom(seed);
        Function<List<String>, String> any = choices -> choices.get(random.nextInt(choices.size()));
        String keys = any.apply(KEYS);
        String rank = RANKS.get(seed % RANKS.size());
        String all = "SELECT %1$s, count(*), %2$s FROM docs GROUP BY %1$s HAVING %3$s ORDER BY %2$s %4$s, %1$s"
                .formatted(keys, rank, any.apply(FLOORS), any.apply(ORDERS))
                .replace("HAVING true", "");
        String first = all + " LIMIT " + random.nextInt(1, 5);
        String rate = any.apply(List.of("100%", "100%", "50%", "80%"));
        assertSameAsWithAllGroups(first, rate, random.nextInt(1, 6));
    }

    /** Some partitions have few groups, some have clear leaders, and in some all the groups tie. */
    @ParameterizedTest
    @MethodSource("fewerSeeds")
    void theFirstGroupsOfEachPartitionAreThoseOfItsWholeOrder(int seed) {
        var random = new SplittableRandom(seed);
        Function<List<String>, String> any = choices -> choices.get(random.nextInt(choices.size()));
        String sql = firstOfEach(
                any.apply(List.of("row_number", "rank")),
                any.apply(List.of("lang", "ok", "lang, ok", "nullif(bytes % 3, 1)")),
                any.apply(List.of("host", "bytes % 211", "url", "CASE WHEN lang = 'en' THEN host ELSE url END")),
                any.apply(RANKS.subList(RANKS.size() - 9, RANKS.size() - 1))
                        + any.apply(List.of(" DESC", " DESC NULLS LAST")),
                random.nextInt(1, 4));

        assertSameAsWithAllGroups(sql, any.apply(List.of("100%", "100%", "50%")), random.nextInt(1, 6));
    }

    /** An aggregate of a top list is tested on halves of the sample and without thin groups, and each of those has leaders of its own. */
    @ParameterizedTest
    @MethodSource("fewerSeeds")
    void theFirstGroupsOfEachVariantAreThoseOfItsWholeOrder(int seed) {
        var random = new SplittableRandom(seed);
        Function<List<String>, String> any = choices -> choices.get(random.nextInt(choices.size()));
        String sql = ofLeaders(
                any.apply(List.of("host", "bytes % 211", "CASE WHEN lang = 'en' THEN host ELSE url END")),
                any.apply(List.of(
                        "count(*)", "sum(bytes)", "sum(score - 30)", "sum(score - 60) FILTER (WHERE lang = 'ja')")),
                random.nextInt(1, 5));
        PreparedQuery query = tables.prepare(sql, any.apply(List.of("50%", "80%")));
        Plan plan = query.plan(1L);
        List<Read> everything = plan.reads().stream()
                .<Read>map(read -> withoutLeaders((Read.Partial) read))
                .toList();
        int shards = random.nextInt(1, 4);

        for (Variant variant : Variant.values()) {
            Relation last = variant.apply(plan.finalQuery());
            assertThat(outcome(sql, query, new Plan(plan.reads(), last), shards))
                    .as("%s in %s on %d shards", sql, variant, shards)
                    .isEqualTo(outcome(sql, query, new Plan(everything, last), shards));
        }
    }

    private static String ofLeaders(String key, String rank, int places) {
        return "SELECT sum(n), sum(r) FROM (SELECT %s, count(*) n, %s r FROM docs GROUP BY 1 ORDER BY r DESC NULLS LAST, 1 LIMIT %d) t"
                .formatted(key, rank, places);
    }

    @Test
    void aTopListThatIsTestedOnHalvesLeavesMostGroupsOnTheShards() {
        String key = "CASE WHEN bytes % 2 = 0 THEN lang || bytes % 12 ELSE url END";
        tables.run("SELECT %s, count(*) FROM docs GROUP BY 1".formatted(key), "100%", 2);
        long all = tables.rowsShipped();
        PreparedQuery query = tables.prepare(ofLeaders(key, "count(*)", 1), "80%");
        Plan plan = query.plan(1L);

        tables.run(query, new Plan(plan.reads(), PreparedQuery.unprobed(plan.finalQuery())), 2);

        assertThat(tables.rowsShipped()).isLessThan(all / 2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "sum(cost) / sum(sum(cost)) OVER (); true",
                "rank() OVER (ORDER BY sum(cost) DESC NULLS LAST), sum(count(bytes) FILTER (WHERE ok)) OVER (); true",
                "sum(round(sum(cost))) OVER (); false",
                "count(*) OVER (), sum(count(DISTINCT lang)) OVER (); false"
            })
    void aTopListWithRanksOrGrandTotalsFetchesOnlyItsLeaders(String windows, boolean hasRounds) {
        String sql = "SELECT bytes, sum(cost), %s FROM docs GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 2"
                .formatted(windows);

        assertThat(tables.prepare(sql, "100%").plan(1L).reads().stream()
                        .anyMatch(read -> ((Read.Partial) read).gathering() instanceof Gathering.Leaders))
                .isEqualTo(hasRounds);
        assertThat(Crawl.comparable(sql, tables.run(sql, "100%", 3)))
                .isEqualTo(Crawl.comparable(sql, tables.unsplit(sql)));
    }

    @Test
    void aGatewayWithoutRoomForTheCandidatesFetchesAllTheGroups() {
        String sql = "SELECT host, count(*) FROM docs GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3";
        var refusals = new AtomicInteger();
        Claimant.Room noneForRounds = (_, _, _) -> {
            boolean isOfARound = StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("mayGrow")));
            refusals.addAndGet(isOfARound ? 1 : 0);
            return !isOfARound;
        };

        var rows = Claimant.runIn(noneForRounds, () -> tables.run(sql, "100%", 3), IllegalStateException::new);

        assertThat(refusals).hasPositiveValue();
        assertThat(rows).hasSize(3).isEqualTo(tables.run(sql, "100%", 3));
    }

    static IntStream fewerSeeds() {
        return seeds().filter(seed -> seed % 3 == 0);
    }

    private static String firstOfEach(String function, String partition, String key, String order, int places) {
        return """
                SELECT * FROM (SELECT %2$s, %3$s AS key, %1$s() OVER (PARTITION BY %2$s ORDER BY %4$s, %3$s) AS place FROM docs GROUP BY %2$s, %3$s) t
                WHERE place <= %5$d ORDER BY 1, 2, 3""".formatted(function, partition, key, order, places);
    }

    @Test
    void aPartitionOfTiesLeavesTheOthersGroupsOnTheShards() {
        String key = "CASE WHEN ok AND bytes % 2 = 0 THEN host ELSE url END";
        tables.run("SELECT ok, %s, count(*) FROM docs GROUP BY 1, 2".formatted(key), "100%", 2);
        long all = tables.rowsShipped();
        String sql = firstOfEach("row_number", "ok", key, "count(*) DESC", 2);

        List<String> rows = Crawl.comparable(sql, tables.run(sql, "100%", 2));

        assertThat(tables.rowsShipped()).isLessThan(all / 2);
        assertThat(rows).isEqualTo(Crawl.comparable(sql, tables.unsplit(sql)));
    }

    private static void assertSameAsWithAllGroups(String first, String rate, int shards) {
        PreparedQuery query = tables.prepare(first, rate);
        Plan checked = query.plan(1L);
        List<Read> everything = checked.reads().stream()
                .map(Read.Partial.class::cast)
                .<Read>map(LeadingGroupsTest::withoutLeaders)
                .toList();
        // A list that thin groups win is refused, with rounds or without. The rounds must find it all the same.
        for (Relation last :
                new LinkedHashSet<>(List.of(checked.finalQuery(), PreparedQuery.unprobed(checked.finalQuery())))) {
            assertThat(outcome(first, query, new Plan(checked.reads(), last), shards))
                    .as("%s at %s on %d shards", first, rate, shards)
                    .isEqualTo(outcome(first, query, new Plan(everything, last), shards));
        }
    }

    /** The rows, or a refusal by one of a top list's checks. */
    private static List<String> outcome(String sql, PreparedQuery query, Plan plan, int shards) {
        try {
            return Crawl.comparable(sql, tables.run(query, plan, shards));
        } catch (MinitableException refusal) {
            // That floor keeps the groups that have no sampled failure, which a sample cannot vouch for.
            if (refusal instanceof Unsettled unsettled
                    && unsettled.reason() == Refusal.UNSETTLED_TEST
                    && !query.isExact()
                    && sql.contains("NOT ok), 9) > 5")) {
                return List.of(refusal.getMessage());
            }
            // The winners' distinct counts are checked where they are computed, so without the probes too.
            if (refusal instanceof Unsettled unsettled
                    && unsettled.reason() == Refusal.UNBOUNDED_FIGURE
                    && !query.isExact()
                    && sql.contains("ORDER BY count(DISTINCT")) {
                return List.of(refusal.getMessage());
            }
            assertThat(query.isExact()
                            || (Probe.allIn(plan.finalQuery()).isEmpty()
                                    && !query.estimates().listsBareTotals()))
                    .as("%s: %s", sql, refusal)
                    .isFalse();
            assertThat(refusal)
                    .isInstanceOfSatisfying(
                            Unsettled.class,
                            unsettled -> assertThat(unsettled.reason())
                                    .isIn(Refusal.THIN_WINNERS, Refusal.CLOSE_RIVALS, Refusal.LONE_ROWS));
            return List.of(refusal.getMessage());
        }
    }

    private static Read.Partial withoutLeaders(Read.Partial read) {
        Gathering rest = read.gathering() instanceof Gathering.Summarized states
                ? new Gathering.Summarized(states.stateCount(), states.summaries(), states.subsets(), null)
                : null;
        return new Read.Partial(
                read.name(), read.table(), read.rate(), read.ranges(), read.fragment(), read.enough(), rest);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT bytes, avg(score) FROM docs GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 2",
                "SELECT bytes, round(avg(cost), 2) FROM docs GROUP BY 1 ORDER BY 2 LIMIT 2",
                "SELECT bytes, sum(cost) / nullif(count(*), 0) FROM docs GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 2",
                "SELECT bytes, coalesce(sum(score), 0) FROM docs GROUP BY 1 HAVING count(*) > 2 ORDER BY 2 DESC LIMIT 2",
                "SELECT bytes, coalesce(sum(score) FILTER (WHERE lang = 'de'), 0) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 2",
                "SELECT bytes, sum(score) FILTER (WHERE lang = 'de') FROM docs GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 2",
                "SELECT CASE WHEN ok THEN host ELSE url END, count(DISTINCT bytes) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
            })
    void mostGroupsStayOnTheShards(String sql) {
        for (String rate : List.of("100%", "50%")) {
            tables.run(sql.replaceAll("(HAVING|ORDER BY).*", ""), rate, 2);
            long all = tables.rowsShipped();
            PreparedQuery query = tables.prepare(sql, rate);
            var _ = outcome(sql, query, query.plan(1L), 2);
            assertThat(tables.rowsShipped()).as(rate).isLessThan(all / 2);
        }
    }
}
