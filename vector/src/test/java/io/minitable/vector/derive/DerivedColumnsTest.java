package io.minitable.vector.derive;

import static io.minitable.vector.derive.Pages.expression;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.time.Regions;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Slice;
import io.minitable.vector.scan.Lifetime;
import io.minitable.vector.scan.Unsupported;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DerivedColumnsTest {
    private static final Instant RECENTLY = Instant.parse("2024-03-01T00:00:00Z");

    private static final List<String> EXPRESSIONS = """
            upper(host)
            host LIKE 'news%'
            coalesce(left(host, 2), 'none')
            length(host) * 100000000000
            md5(host)::uuid
            md5(host)::bytea
            host || flag::text
            host || status
            nullif(host, host)
            meta::jsonb ->> 'server'
            (meta::json -> 'links' ->> 'out')::int
            meta::jsonb ? 'server'
            lower(url)
            url || id
            split_part(url, '?', 1)
            length(url)
            char_length(tags)
            length(split_part(url, '/', 2))
            split_part(url, '/', 99)
            regexp_replace(url, '[0-9]+', ':id', 'g')
            strpos(url, '?') > 0
            strpos(lower(url), 'a_b') > 0
            strpos(url, 'a\\b') > 0
            strpos(url, '0%') > 0
            strpos(url, '') > 0
            coalesce(upper(split_part(url, '/', 2)), 'none')
            split_part(url, 'aa', 2)
            split_part(url, '例', 3)
            split_part(url, '/', -1)
            split_part(url, '/', 2) || split_part(url, '/', 3)
            split_part(url, '/', 2) || url
            url > host
            substring(url FROM '/([a-z]+)/')
            length(url)::real
            status::text
            ln(words + 51)
            sqrt(abs(words))::real
            width_bucket(score, 0, 1, 10)
            -score
            ratio * 2
            ratio::text
            price::text
            price * price * 10000000000
            round(price, 1)
            wide::text
            sign(wide)
            id::text
            NOT flag
            to_char(day, 'YYYY-MM')
            day + status
            make_date(2000, 1, 1 + abs(status % 28)) + interval '1 hour'
            at::text
            uid::text
            greatest(uid, uid)
            raw || raw
            length(raw)
            cardinality(string_to_array(tags, ','))
            """.lines().toList();

    private static final List<String> STEPS = """
            date_trunc('hour', at)
            date_trunc('minute', at)
            date_trunc('week', at + interval '1 day')
            date_trunc('day', at - interval '1 month 7 minutes')
            at::date
            to_char(at, 'YYYY-MM-DD HH24')
            to_char(at, 'Dy AM')
            to_char(at, 'HH24:MI OF')
            to_char(date_trunc('month', at AT TIME ZONE 'Asia/Kathmandu'), 'YYYY-MM')
            extract(hour FROM at)
            extract(isodow FROM at - interval '30 years')
            extract(second FROM at)
            date_bin('7 minutes', at, timestamptz '2000-01-01 00:03:30+00')
            to_timestamp(floor(extract(epoch FROM at) / 600) * 600)
            floor(extract(epoch FROM at + interval '90 seconds') / 3600)
            to_char(at, 'MM') || flag
            date_trunc('day', at AT TIME ZONE 'UTC' AT TIME ZONE 'Australia/Lord_Howe')
            floor(price / 0.3)
            floor(price / 7)
            """.lines().toList();

    private static Twins twins;
    private final Random random = new Random(1);

    @BeforeAll
    static void open(@TempDir Path folder) {
        twins = new Twins(folder);
    }

    @AfterAll
    static void close() {
        twins.close();
    }

    @BeforeEach
    void reset() {
        twins.reset(Twins.ROOMY);
    }

    private void put(long firstId, int count) {
        twins.put(Pages.rows(random, firstId, count, RECENTLY, 60));
    }

    @ParameterizedTest
    @ValueSource(longs = {Twins.ROOMY, 2 << 20})
    void everyKindOfExpressionAgreesWithDuckDbAsBlocksComeAndOtherRowsAreWanted(long cacheBytes) {
        twins.reset(cacheBytes);
        long id = 0;
        for (int rows : new int[] {1, 70, 5000, 300}) {
            put(id, rows);
            id += rows;
            if (rows == 5000) {
                twins.shard.renewDictionaries();
            }
            for (String sql : EXPRESSIONS) {
                int every = List.of(1, 3, 97).get(random.nextInt(3));
                twins.assertAgree(sql, expression(sql), each -> each % every == 0);
            }
        }
        EXPRESSIONS.forEach(sql -> twins.assertAgree(sql, expression(sql), _ -> true));
        assertThat(twins.cachedBytes()).isBetween(1L, cacheBytes);
    }

    /** As in a refresh, after a scan of the even rows. */
    @Test
    void aFewMoreRowsAreComputedBesideTheKnownOnesAndNotKept() {
        put(0, 8000);
        LongPredicate few = id -> id % 200 == 0 || id == 7 || id == 4001;
        for (String sql : EXPRESSIONS) {
            twins.derive(expression(sql), id -> id % 2 == 0);
            twins.assertAgree(sql, expression(sql), few);
        }
        long before = twins.computedInPlace();
        twins.derive(expression("length(url)"), few);
        assertThat(twins.computedInPlace() - before).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "UTC, 1969-12-30",
        "Europe/Berlin, 2024-10-26",
        "America/New_York, 1883-11-17",
        "America/St_Johns, 2010-11-06",
        "America/St_Johns, 2024-03-09",
        "Australia/Lord_Howe, 2024-04-05",
        "Pacific/Apia, 2011-12-29",
        "Pacific/Kiritimati, 1979-09-30",
        "Africa/Monrovia, 1972-01-06",
        "Europe/Amsterdam, 1937-06-30",
        "America/Sao_Paulo, 2018-11-03",
        "+05:07, 2024-01-30"
    })
    void stepFunctionsAgreeWithDuckDbAroundAChangeOfZone(String zone, String day) {
        Instant from = Instant.parse(day + "T00:00:00Z");
        twins.put(Pages.rows(random, 0, 2000, from, 3));
        twins.put(Pages.rows(random, 2000, 200, from.minus(2, ChronoUnit.DAYS), 7));
        STEPS.forEach(sql -> twins.assertAgree(
                sql, expression(sql, Regions.find(zone).orElseGet(() -> ZoneId.of(zone))), _ -> true));
    }

    @Test
    void everyZoneKeepsToQuarterHoursInItsRulesForTheFuture() {
        assertThat(Regions.names().stream()
                        .flatMap(zone -> Regions.named(zone).getRules().getTransitionRules().stream())
                        .map(rule -> rule.createTransition(2100)))
                .isNotEmpty()
                .allMatch(change -> change.toEpochSecond() % 900 == 0
                        && change.getOffsetAfter().getTotalSeconds() % 900 == 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "meta::jsonb ->> 'server'",
                "to_char(at, 'YYYY-MM')",
                "upper(split_part(url, '/', 2))",
                "strpos(lower(url), '?') > 0",
                "to_char(date_trunc('hour', at), 'HH24')",
                "to_timestamp(floor(extract(epoch FROM at) / 600) * 600)",
                "to_char(day, 'YYYY') || flag"
            })
    void anExpressionOfFewValuesIsComputedForThoseAndNotForRows(String sql) {
        IntStream.range(0, 4).forEach(block -> twins.put(Pages.rows(random, block * 10_000L, 10_000, RECENTLY, 20)));
        twins.assertAgree(sql, expression(sql, ZoneId.of("Europe/Berlin")), _ -> true);
        assertThat(twins.evaluated()).isLessThan(8000);
    }

    @Test
    void aGrowingDictionaryCostsOnlyItsNewEntries() {
        Scalar upper = expression("upper(host)");
        for (int block = 0; block < 10; block++) {
            put(block * 3000L, 1000);
            twins.assertAgree("upper", upper, _ -> true);
        }
        var hosts = (CodedColumn) twins.shard.view().slices().getFirst().block().column(Pages.HOST);
        assertThat(twins.computedInPlace()).isEqualTo(hosts.dictionary().size() + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"md5(url)", "md5(host)"})
    void queriesThatWantTheSameRowsAtOnceComputeThemOnce(String sql) {
        put(1_000_000, 20_000);
        Map<Long, String> alone = twins.derive(expression(sql + " || 'x'"), _ -> true);
        long once = twins.evaluated();
        List<CompletableFuture<Map<Long, String>>> queries = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> twins.derive(expression("concat(" + sql + " || 'x')"), _ -> true),
                        Thread.ofPlatform()::start))
                .limit(6)
                .toList();
        alone.replaceAll((_, value) -> value.equals("null") ? "''" : value);
        queries.forEach(query -> assertThat(query.join()).isEqualTo(alone));
        assertThat(twins.evaluated()).isEqualTo(2 * once);
    }

    @ParameterizedTest
    @ValueSource(strings = {"md5(url)", "md5(host)"})
    void valuesInUseAreComputedAnewOnceInALifetime(String sql) {
        put(0, 1000);
        twins.assertAgree("first", expression(sql), _ -> true);
        long once = twins.evaluated();
        for (int minute = 0; minute < Lifetime.OF_DERIVED.toMinutes(); minute++) {
            twins.now = twins.now.plusMinutes(1);
            twins.assertAgree("again", expression(sql), _ -> true);
        }
        // The values may end shortly before their expression, which takes them with it.
        assertThat(twins.evaluated()).isIn(2 * once, 3 * once);
    }

    @Test
    void uniqueTextIsComputedOnlyForTheRowsThatAreWanted() {
        put(0, 1000);
        twins.assertAgree("few", expression("md5(url)"), id -> id < 10);
        assertThat(twins.evaluated()).isEqualTo(10);
        twins.assertAgree("more", expression("md5(url)"), id -> id >= 5 && id < 30);
        assertThat(twins.evaluated()).isEqualTo(30);
    }

    @ParameterizedTest
    @CsvSource({"host, 1", "url, 2"})
    void aValueFailsOnlyAtTheWantedRowsThatHaveIt(String name, int column) {
        List<List<Object>> rows = Pages.rows(random, 0, 20_000, RECENTLY, 1);
        rows.forEach(row -> row.set(column, row.getFirst().toString()));
        rows.get(17).set(column, "seventeen");
        rows.get(19_000).set(column, "99999999999");
        twins.put(rows);
        Scalar cast = expression(name + "::int");

        assertThat(twins.derive(cast, id -> id == 16)).isEqualTo(Map.of(16L, "16"));
        assertThat(twins.derive(cast, id -> id != 17))
                .containsEntry(19_000L, stateOfPlain(cast, 19_000))
                .doesNotContainKey(17L);
        assertThat(twins.derive(cast, _ -> true))
                .containsEntry(17L, stateOfPlain(cast, 17))
                .containsEntry(18L, "18")
                .containsEntry(19_999L, "19999");
        assertThat(twins.derive(cast, id -> id == 18)).isEqualTo(Map.of(18L, "18"));
    }

    private static String stateOfPlain(Scalar expression, long id) {
        try {
            return "no failure: "
                    + twins.plain.queryAll("SELECT " + Twins.sql(expression) + " FROM pages WHERE p0 = " + id);
        } catch (MinitableException failure) {
            return failure.state().code();
        }
    }

    @Test
    void aFailureLateInAStreamIsNotTakenForItsEnd() {
        List<List<Object>> rows = Pages.rows(random, 0, 30_000, RECENTLY, 1);
        rows.forEach(row -> row.set(10, row.getFirst().equals(29_990L) ? -1.0 : 2.0));
        twins.put(rows);
        assertThat(twins.derive(expression("repeat('x', 300 * sqrt(ratio)::int)"), _ -> true))
                .containsEntry(29_990L, "2201F")
                .containsEntry(29_999L, "'" + "x".repeat(300) + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"url::int", "host || random()", "at - now()", "wide * 10", "repeat(url || id, 2000)"})
    void whatCannotBeCachedIsLeftToTheEngine(String sql) {
        twins.reset(16 << 20);
        put(0, 1000);
        assertThatThrownBy(() -> twins.derive(expression(sql), _ -> true)).isInstanceOf(Unsupported.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"host", "url"})
    void aCancelledQueryStopsWhetherItComputesOrWaitsForAnother(String column) {
        put(1_000_000, 30_000);
        Scalar slow = new Scalar.Raw(
                "levenshtein(repeat({0}, 30), repeat({0}, 31))", List.of(expression(column)), SqlType.BIGINT);
        Slice slice = twins.shard.view().slices().getFirst();
        List<QueryDeriver> queries = List.of(twins.derivations.open(), twins.derivations.open());
        List<CompletableFuture<?>> runs = queries.stream()
                .<CompletableFuture<?>>map(query -> CompletableFuture.runAsync(
                        () -> query.source(slice.block()).column(slow, slice.rows()), Thread.ofPlatform()::start))
                .toList();
        await().until(() -> twins.evaluated() > 0);
        queries.forEach(QueryDeriver::cancel);
        runs.forEach(run -> assertThat(run)
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .havingCause()
                .matches(failure -> ((MinitableException) failure).is(SqlState.QUERY_CANCELED)));
        assertThat(twins.derive(slow, id -> id == 1_000_000)).hasSize(1);
    }
}
