package io.minitable.acceptance.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** Puts the same rows into a cluster and into a real PostgreSQL, and asks both the same queries. */
class SameAsPostgresTest {
    /** The tables "langs" and "products" have no sample, so they are read whole beside the others. */
    private static final List<String> SAMPLED_TABLES = List.of(
            "mixed", "docs", "orders", "links", "vacant", "accounts", "hits", "sales", "terms", "padded", "spellings");

    private static final Pattern SAMPLED_SCAN = Pattern.compile(
            "\\b(?:" + String.join("|", SAMPLED_TABLES) + ")\\b(?<!'docs|'orders)(?: (?!on\\b)[a-z]{1,2}\\b)?");
    private static final long SEED = Long.getLong("dialect.seed", 1);
    private static final int RANDOM_QUERIES = Integer.getInteger("dialect.queries", 150);

    private static TestCluster cluster;
    private static Postgres postgres;

    /** The three ways to read a table. Each has a time zone of its own. */
    enum Reading {
        SOURCE("public", "off", "UTC"),
        TABLESAMPLE("sampled", "off", "Asia/Kolkata"),
        WHOLE_SAMPLE("public", "100%", "America/New_York");

        private final String schema;
        private final String rate;
        private final String zone;

        Reading(String schema, String rate, String zone) {
            this.schema = schema;
            this.rate = rate;
            this.zone = zone;
        }

        String adapt(String sql) {
            return this == TABLESAMPLE ? SAMPLED_SCAN.matcher(sql).replaceAll("$0 tablesample bernoulli (60)") : sql;
        }
    }

    private record Outcome(String sql, Answer expected, Answer actual) {
        Optional<String> difference() {
            return expected.differenceFrom(actual, sql).map(difference -> "\n" + sql + "\n    " + difference);
        }
    }

    @BeforeAll
    static void loadTheSameRows() throws IOException, SQLException {
        assumeTrue(Postgres.isInstalled(), "run .ci/install-postgres");
        postgres = new Postgres();
        cluster = TestCluster.start(3, 2, Map.of("gateway.two_round_rows", "0"));
        try (Connection reference = postgres.connect();
                Connection minitable = cluster.connect()) {
            execute(reference, lines("tables"));
            execute(reference, lines("rows"));
            execute(minitable, lines("tables"));
            execute(
                    minitable,
                    List.of(
                            "call minitable.split_tablet('docs', 'jp.')",
                            "call minitable.split_tablet('mixed', '40')",
                            "call minitable.split_tablet('orders', 'south')"));
            for (String table : List.of("langs", "products")) {
                copy(reference, "select * from " + table, minitable, table);
            }
            execute(reference, List.of("create schema sampled"));
            for (String table : SAMPLED_TABLES) {
                copy(reference, "select * from " + table, minitable, table);
                splitInThree(minitable, table);
                cluster.createSamples(table, "100%");
                execute(reference, List.of("create table sampled." + table + " (like " + table + " including all)"));
                copy(minitable, Reading.TABLESAMPLE.adapt("select * from " + table), reference, "sampled." + table);
            }
            assertThat(Long.parseLong(TestCluster.query(reference, "select count(*) from sampled.docs")
                            .getFirst()
                            .getFirst()))
                    .isBetween(1100L, 1300L);
        }
    }

    /** At the first key column of the rows a third and two thirds of the way, if the table has any. */
    private static void splitInThree(Connection minitable, String table) throws SQLException {
        List<List<String>> rows = TestCluster.query(minitable, "select * from " + table + " order by 1");
        for (int third = 1; third < 3 && !rows.isEmpty(); third++) {
            String key = rows.get(rows.size() * third / 3).getFirst();
            execute(minitable, List.of("call minitable.split_shard('%s', '%s')".formatted(table, key)));
        }
        assertThat(TestCluster.query(minitable, "select 1 from minitable.shards where table_name = '" + table + "'"))
                .hasSize(rows.isEmpty() ? 1 : 3);
    }

    @AfterAll
    static void stop() throws IOException {
        try (var _ = postgres;
                var _ = cluster) {
            // Closes whichever of the two was started.
        }
    }

    @ParameterizedTest
    @EnumSource
    void analystsQueriesGiveTheSameAnswers(Reading reading) throws IOException, SQLException {
        assertThat(ask(reading, lines("queries")).flatMap(outcome -> outcome.difference().stream()))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void expressionsHaveTheSameValuesAndTypes(Reading reading) throws IOException, SQLException {
        List<String> queries = lines("expressions").stream()
                .map(list -> "select " + list + " from mixed m order by m.id")
                .toList();
        assertThat(ask(reading, queries).flatMap(outcome -> outcome.difference().stream()))
                .isEmpty();
    }

    /** The gateway computes these, and all the rows of one list share a plan. */
    @Test
    void expressionsHaveTheSameValuesInARowThatIsReadByKey() throws IOException, SQLException {
        List<String> queries = lines("expressions").stream()
                .flatMap(list -> IntStream.rangeClosed(1, 6)
                        .mapToObj(id -> "select " + list + " from mixed m where m.id = " + id))
                .toList();
        assertThat(ask(Reading.SOURCE, queries).flatMap(outcome -> outcome.difference().stream()))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void randomQueriesGiveTheSameAnswers(Reading reading) throws SQLException {
        List<String> queries = Stream.generate(
                        new RandomQueries(SEED * 31 + reading.name().hashCode())::next)
                .limit(RANDOM_QUERIES)
                .toList();
        List<Outcome> answered = ask(reading, queries)
                .filter(outcome -> outcome.expected.error() == null)
                .toList();
        assertThat(answered).hasSizeGreaterThan(RANDOM_QUERIES * 9 / 10);
        assertThat(answered.stream().flatMap(outcome -> outcome.difference().stream()))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
   select id, ? from mixed where id > ? and t <> ? order by id limit ? offset ?;                 x|3|abc|5|2
   select count(*) from docs where fetched between ? and ? and lang = any(?);                    2024-10-27|2024-11-01 12:00+02|{en,de}
   select date_trunc(?, fetched), round(avg(bytes), ?) from docs where url like ? group by 1;    week|2|org.%
   select sum(amount * ?), count(*) filter (where note ~ ?) from orders where day > ? and paid = ?; 1.075|^g|2024-01-01|yes
   select * from orders where (region::text, day) = (?, ?) and seq in (?, ?) or customer = ?;          west|2024-01-02|1|2|c4ca4238a0b923820dcc509a6f75849b
   select tz at time zone ?, ts + ?, substr(t, ?::int), coalesce(n, ?), to_char(d, ?) from mixed order by id; Asia/Tokyo|1 day|2|0.25|Mon
   select percentile_cont(?) within group (order by score), string_agg(left(url, 0), ?) from docs; 0.9|-
   """)
    void parametersGetTheSameTypesAndAnswers(String sql, String values) throws SQLException {
        try (Connection reference = postgres.connect();
                Connection minitable = cluster.connect();
                PreparedStatement expected = reference.prepareStatement(sql);
                PreparedStatement actual = minitable.prepareStatement(sql)) {
            String[] texts = values.split("\\|", -1);
            for (int number = 1; number <= texts.length; number++) {
                expected.setObject(number, texts[number - 1], Types.OTHER);
                actual.setObject(number, texts[number - 1], Types.OTHER);
            }
            for (int number = 1; number <= texts.length; number++) {
                assertThat(actual.getParameterMetaData().getParameterTypeName(number))
                        .as("$" + number)
                        .isEqualTo(expected.getParameterMetaData().getParameterTypeName(number));
            }
            assertThat(Answer.read(expected.executeQuery()).differenceFrom(Answer.read(actual.executeQuery()), sql))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void thePaddingOfCharactersCountsJustWherePostgresCountsIt(Reading reading) throws SQLException {
        Random random = new Random(SEED * 31 + reading.name().hashCode());
        List<String> queries = IntStream.range(0, RANDOM_QUERIES)
                .mapToObj(number ->
                        RandomPadding.query(random, RandomPadding.FORMS.get(number % RandomPadding.FORMS.size())))
                .toList();
        assertSameWhereAnswered(reading, queries, 0.9);
    }

    @Test
    void constantsAreFoldedByTheirTypes() throws SQLException {
        Random random = new Random(SEED);
        List<String> queries = Stream.concat(
                        RandomConstants.ofOneValue(),
                        Stream.generate(() -> RandomConstants.ofTwoValues(random))
                                .limit(5L * RANDOM_QUERIES))
                .toList();
        assertSameWhereAnswered(Reading.WHOLE_SAMPLE, queries, 0.25);
    }

    /** Leaves out the queries that PostgreSQL rejects and those that are refused, so long as this share of them remains. */
    private static void assertSameWhereAnswered(Reading reading, List<String> queries, double share)
            throws SQLException {
        List<Outcome> answered = ask(reading, queries)
                .filter(outcome -> outcome.expected.error() == null
                        && !outcome.actual.state().matches("0A000|42883"))
                .toList();
        assertThat(answered).hasSizeGreaterThan((int) (queries.size() * share));
        assertThat(answered.stream().flatMap(outcome -> outcome.difference().stream()))
                .isEmpty();
    }

    /** The years are those on which all recent releases of the zones' rules agree. */
    @ParameterizedTest
    @EnumSource
    void everyNamedZoneHasTheSameLocalTimes(Reading reading) throws SQLException {
        String sql = """
                select z, count(*), sum(extract(epoch from tz at time zone z)), sum(extract(epoch from ts at time zone z))
                from mixed m, unnest(array['%s']) z where tz between '2000-01-01' and '2025-01-01' and ts between '2000-01-01' and '2025-01-01'
                group by z order by z""".formatted(String.join("', '", regions()));
        assertSameText(reading, List.of(sql));
    }

    /** The binder converts a constant, and a server a column. They must agree, whatever the rules are. */
    @ParameterizedTest
    @EnumSource(names = {"SOURCE", "WHOLE_SAMPLE"})
    void everyNamedZoneHasOneSetOfRules(Reading reading) throws SQLException {
        String agrees = """
                bool_and((timestamptz '2030-01-15 12:00+00' + (id - id) * interval '1 hour') at time zone '%1$s' = timestamptz '2030-01-15 12:00+00' at time zone '%1$s'
                    and (timestamp '2030-07-15 12:00' + (id - id) * interval '1 hour') at time zone '%1$s' = timestamptz '2030-07-15 12:00 %1$s') as "%1$s"
                """;
        try (Connection minitable = cluster.connect()) {
            execute(minitable, List.of("set timezone = 'UTC'", "set minitable.sample = '" + reading.rate + "'"));
            for (List<String> zones : Lists.partition(regions(), 50)) {
                String sql = zones.stream()
                        .map(agrees::formatted)
                        .collect(Collectors.joining(", ", "select ", " from padded"));
                assertThat(TestCluster.query(minitable, sql).getFirst())
                        .as("%s", zones)
                        .containsOnly("t");
            }
        }
    }

    /** Vancouver gave up its winter time after the table of JDK 25 was made. */
    @ParameterizedTest
    @EnumSource(names = {"SOURCE", "WHOLE_SAMPLE"})
    void theRulesOfZonesAreNotThoseOfTheJdk(Reading reading) throws SQLException {
        try (Connection minitable = cluster.connect()) {
            execute(
                    minitable,
                    List.of("set timezone = 'america/vancouver'", "set minitable.sample = '" + reading.rate + "'"));
            assertThat(TestCluster.query(minitable, """
                    select distinct current_setting('timezone'), at, at::text, extract(hour from at), date_trunc('day', at) = '2027-01-07'
                    from (select to_timestamp(1799389800 + id - id) as at from padded) t"""))
                    .containsExactly(List.of(
                            "America/Vancouver", "2027-01-07 23:30:00-07", "2027-01-07 23:30:00-07", "23", "t"));
        }
    }

    private static List<String> regions() throws SQLException {
        try (Connection reference = postgres.connect();
                Connection minitable = cluster.connect()) {
            String sql = "select name from pg_timezone_names where name like '%/%' order by 1";
            List<List<String>> shared = new ArrayList<>(TestCluster.query(minitable, sql));
            shared.retainAll(TestCluster.query(reference, sql));
            assertThat(shared).hasSizeGreaterThan(500);
            return shared.stream().map(List::getFirst).toList();
        }
    }

    @ParameterizedTest
    @EnumSource
    void numericsHaveTheSameDigits(Reading reading) throws IOException, SQLException {
        assertSameText(reading, lines("digits"));
    }

    @ParameterizedTest
    @EnumSource
    void theUsesOfACommonTableAgree(Reading reading) throws IOException, SQLException {
        assertSameText(reading, lines("common"));
    }

    @ParameterizedTest
    @EnumSource
    void eachVolatileCallIsDrawnOnceForEachRow(Reading reading) throws IOException, SQLException {
        assertSameText(reading, lines("draws"));
    }

    @ParameterizedTest
    @EnumSource
    void theRowsOfASetKeepTheirOrder(Reading reading) throws IOException, SQLException {
        assertSameText(reading, lines("orders"));
    }

    @ParameterizedTest
    @EnumSource
    void jsonHasTheSameText(Reading reading) throws IOException, SQLException {
        assertSameText(reading, lines("json"));
    }

    @ParameterizedTest
    @EnumSource
    void randomQuotientsAreComparedGroupedAndSortedByAllTheirDigits(Reading reading) throws SQLException {
        var quotients = new RandomQuotients(SEED * 31 + reading.name().hashCode());
        assertSameText(
                reading,
                Stream.generate(quotients::next).limit(RANDOM_QUERIES / 2).toList());
    }

    private static void assertSameText(Reading reading, List<String> queries) throws SQLException {
        assertThat(ask(reading, queries)).allSatisfy(outcome -> {
            assertThat(outcome.difference()).isEmpty();
            assertThat(outcome.actual.rows()).as(outcome.sql).isEqualTo(outcome.expected.rows());
        });
    }

    @Test
    void mistakesFailWithTheSameSqlState() throws IOException, SQLException {
        assertThat(ask(Reading.SOURCE, lines("errors")))
                .allSatisfy(outcome ->
                        assertThat(outcome.actual.state()).isNotEqualTo("00000").isEqualTo(outcome.expected.state()));
    }

    @Test
    void aSyntaxErrorPointsAtTheSameCharacter() throws SQLException {
        List<String> mistakes = List.of(
                "select '😀', 1 from from", "select 1;\nselect (2", "select 1, 12abc", "select 'a b c'::regclass");
        List<Outcome> outcomes = ask(Reading.SOURCE, mistakes).toList();

        assertThat(outcomes.subList(0, 3))
                .allSatisfy(outcome ->
                        assertThat(position(outcome.actual)).isPositive().isEqualTo(position(outcome.expected)));
        assertThat(position(outcomes.getLast().actual)).as("inside a literal").isZero();
    }

    private static int position(Answer answer) {
        return ((PSQLException) answer.error()).getServerErrorMessage().getPosition();
    }

    @ParameterizedTest
    @EnumSource
    void distinctQuotientsAreRoundedAndComparedByAllTheirDigits(Reading reading) throws SQLException {
        assertSameText(
                reading,
                Stream.of(
                                "round(stddev_pop(distinct id / 3.0), 20)",
                                "round(stddev(distinct (id + 1e18) / 2.0), 2)",
                                "round(sum(distinct id / 6.0))",
                                "floor(sum(distinct id / 6.0) * 2)",
                                "sum(distinct id / 6.0) >= 0.5")
                        .map(value -> "select " + value + " from mixed where id in (1, 2)")
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void aggregatesOfQuotientsAreRoundedAndComparedByAllTheirDigits(Reading reading) throws SQLException {
        assertSameText(
                reading,
                List.of(
                        "select id, round(sum(b / 3.0), 2) from mixed group by id order by 1",
                        "select account_id, round(sum(qty / 6.0)), floor(sum(qty / 3.0)), sum(qty / 3.0) >= sum(qty) / 3, (avg(qty / 3.0) * 1.5)::int, round(sum(-price / 7), 18),  ceil(max(qty / 3.0) * 3) from sales group by 1 order by 1",
                        "select id, trunc(sum(1 / 3.0) over (order by id)), round(avg(n / 7) filter (where ok) over (), 19) from mixed order by 1"));
    }

    @Test
    void anInfinityLateInALongResultIsNoOverflow() throws SQLException {
        assertSameText(Reading.SOURCE, List.of("""
                select sum(case when id = 99000 then 'Infinity'::float8 else 1 end) over (rows unbounded preceding), repeat('x', 300) || id
                from generate_series(1, 100000) id"""));
    }

    @ParameterizedTest
    @EnumSource
    void aggregatesOfQuotientsKeepWhatIsLeftWhenTheirDigitsCancel(Reading reading) throws SQLException {
        assertSameText(
                reading,
                List.of(
                        "select round(stddev((id + 1000000000000000000) / 2.0), 2) from mixed",
                        "select round(sum((id + 1e17) / 2.0) - count(*) * 5e16, 2) from mixed",
                        "select round(stddev((id * 10 + 10000000000000000) / 2.0), 2), round(stddev_pop(id / 3.0), 20) from mixed",
                        "select (sum((id + 1e17) / 2.0) - count(*) * 5e16)::float8, (max((id + 1e17) / 2.0) - 5e16)::float8 from mixed"));
    }

    /** The terms cancel only over all the rows. */
    @ParameterizedTest
    @EnumSource(names = {"SOURCE", "WHOLE_SAMPLE"})
    void quotientsThatCancelInsideASumAreExact(Reading reading) throws SQLException {
        assertSameText(
                reading,
                Stream.of(
                                "round(sum(#), 2)",
                                "round(avg(#), 2)",
                                "sum(#)",
                                "sum(#)::float8",
                                "round(sum(#) over (), 2)")
                        .map(total -> "select %s from mixed"
                                .formatted(total.replace("#", "(id + 1e18) / 2.0 * (1 - id % 2 * 2)")))
                        .toList());
    }

    /** The executor holds 18 digits, so the last row sends the query to DuckDB after some pages have gone out. */
    @Test
    void aLongListingGoesOnWhenItMeetsWhatTheExecutorCannotCompute() throws SQLException {
        List<String> load = List.of(
                "create table lengthy (id integer primary key, amount numeric(16,0), filler text)",
                "insert into lengthy select i, case when i = 9000 then 1e15 else i end, repeat(md5(i::text), 20) from generate_series(1, 9000) i");
        try (Connection reference = postgres.connect();
                Connection minitable = cluster.connect()) {
            execute(reference, load);
            execute(minitable, load);
        }
        cluster.createSamples("lengthy", "100%");

        assertThat(ask(Reading.WHOLE_SAMPLE, List.of("select id, amount * amount, filler from lengthy"))
                        .flatMap(outcome -> outcome.difference().stream()))
                .isEmpty();
    }

    @Test
    void whatWouldDifferIsRefused() throws IOException, SQLException {
        assertThat(ask(Reading.SOURCE, lines("refused"))).allSatisfy(outcome -> {
            assertThat(outcome.expected.state()).isEqualTo("00000");
            assertThat(outcome.actual.state()).isEqualTo("0A000");
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"SOURCE", "WHOLE_SAMPLE"})
    void theEdgesOfPatternsMatchAlike(Reading reading) throws SQLException {
        Random random = new Random(SEED);
        List<String> queries = Stream.generate(() -> RandomPatterns.queryOfEdges(random))
                .limit(Integer.getInteger("dialect.patterns", RANDOM_QUERIES))
                .toList();
        assertSameText(reading, queries);
    }

    /** The blocks are among those that recent versions of Unicode have left as they were. */
    @Test
    void namedClassesHaveTheSameCharacters() throws SQLException {
        String members = "select n from generate_series(1, 8575) n where chr(n) ~ '[[:%s:]]'"
                + " and (n < 864 or n / 128 in (7, 8, 12, 18, 28, 64, 66)) order by n";
        assertSameText(
                Reading.SOURCE,
                Stream.of("alpha alnum word upper lower space blank cntrl print graph punct digit xdigit ascii"
                                .split(" "))
                        .map(members::formatted)
                        .toList());
    }

    @Test
    void randomPatternsMatchTheSameParts() throws SQLException {
        Random random = new Random(SEED);
        List<String> queries = Stream.generate(() -> RandomPatterns.query(random))
                .limit(Integer.getInteger("dialect.patterns", RANDOM_QUERIES))
                .toList();
        assertThat(ask(Reading.SOURCE, queries).flatMap(outcome -> outcome.difference().stream()))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            select %s from mixed;                        length(repeat('x', 60000 - id - %d))
            select %s from mixed;                        length(lpad(t, 60000 - %d))
            select %s from mixed;                        length(replace('aaaaaa' || id + %d, 'a', repeat('b', 9000)))
            select %s;                                   (select count(*) from generate_series(0.5, 400000 - %d))
            delete from mixed where 0 > greatest(%s) returning id; length(repeat('x', 60000 - id - %d))
            """)
    void manyCallsMayEachBuildALargeValue(String statement, String call) throws SQLException {
        List<String> queries = Stream.of(2, 40)
                .map(calls -> statement.formatted(IntStream.range(0, calls)
                        .mapToObj(number -> call.formatted(number))
                        .collect(Collectors.joining(", "))))
                .toList();
        assertThat(ask(Reading.SOURCE, queries)).allSatisfy(outcome -> {
            assertThat(outcome.actual.state()).isEqualTo("00000");
            assertThat(outcome.difference()).isEmpty();
        });
    }

    @Test
    void onlyTheClockAdvancesInsideATransaction() throws SQLException {
        String sql = "select statement_timestamp() > now(), clock_timestamp() > statement_timestamp(), 'now' = now()";
        try (Connection reference = postgres.connect();
                Connection minitable = cluster.connect()) {
            execute(reference, List.of("begin", "select 1"));
            execute(minitable, List.of("begin", "select 1"));
            assertThat(Answer.of(reference, sql).differenceFrom(Answer.of(minitable, sql), sql))
                    .isEmpty();
        }
    }

    private static Stream<Outcome> ask(Reading reading, List<String> queries) throws SQLException {
        try (Connection reference = postgres.connect();
                Connection minitable = cluster.connect()) {
            String zone = "set timezone = '" + reading.zone + "'";
            execute(reference, List.of(zone, "set search_path = " + reading.schema + ", public"));
            execute(minitable, List.of(zone, "set minitable.sample = '" + reading.rate + "'"));
            return queries.stream()
                    .map(sql -> new Outcome(sql, Answer.of(reference, sql), Answer.of(minitable, reading.adapt(sql))))
                    .toList()
                    .stream();
        }
    }

    private static List<String> lines(String name) throws IOException {
        try (var file = SameAsPostgresTest.class.getResourceAsStream("/dialect/" + name + ".sql")) {
            return new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("--"))
                    .toList();
        }
    }

    private static void execute(Connection connection, List<String> statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    private static void copy(Connection from, String query, Connection to, String table)
            throws IOException, SQLException {
        StringWriter text = new StringWriter();
        from.unwrap(PGConnection.class).getCopyAPI().copyOut("copy (" + query + ") to stdout", text);
        to.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("copy " + table + " from stdin", new StringReader(text.toString()));
    }
}
