package io.minitable.acceptance.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Queries and writes beside PostgreSQL, on tables of thousands of rows. DuckDB takes 2,048 rows at a time, and has other joins for over
 * 1,000, so small tables hide its faults. {@code -Ddialect.queries=3000 -Ddialect.seed=2} runs more.
 */
class LargeTablesTest extends BesidePostgres {
    private static final int QUERIES = Integer.getInteger("dialect.queries", 150);

    private static final String ROWS = """
            SELECT i, nullif(i * %2$d %% 1500, 7), nullif(i * %2$d %% 1500 + i %% 9, 44), nullif(i * i / 3 %% 13, 0)
            FROM generate_series(1, %1$d) i""";

    private final RandomRelations relations = new RandomRelations(random);

    @BeforeAll
    static void load() throws SQLException {
        try (Pair pair = connect()) {
            create(pair, "stays", 3_000, 7);
            create(pair, "closures", 2_200, 11);
            create(pair, "wards", 8, 131);
            create(pair, "nobody", 0, 1);
            pair.run(
                    "CREATE TABLE oddities (id integer PRIMARY KEY, x float8, xs float8[], ns integer[], t text, at timestamp, flag boolean)",
                    """
                    INSERT INTO oddities SELECT i, x, ARRAY[x], ARRAY[nullif(i % 3, 0), 1, i % 2], t,
                        timestamp '2024-01-01' + i * interval '97 minutes', nullif(i % 3, 2) = 1
                    FROM (SELECT i, ('{0, -0, NaN, 1.5, -2, Infinity, NULL}'::float8[])[i % 7 + 1] x,
                        ('{ab, ÉÈ, éè, "", NULL}'::text[])[i % 5 + 1] t FROM generate_series(1, 2500) i) r""");
            pair.run(
                    "CREATE TABLE fractions (id integer PRIMARY KEY, ps numeric(8, 8)[], n numeric(38, 38))",
                    "INSERT INTO fractions VALUES (1, '{0.5, 0.00000001}', 0.5), (2, '{0, NULL}', -0.25), (3, NULL, 0)");
            TestCluster.shared().createSamples("oddities", "100%");
            TestCluster.shared().createSamples("fractions", "100%");
        }
    }

    private static void create(Pair pair, String table, int rows, int stride) throws SQLException {
        pair.run(
                "CREATE TABLE %s (id integer PRIMARY KEY, lo integer, hi integer, kind integer)".formatted(table),
                "INSERT INTO %s %s".formatted(table, ROWS.formatted(rows, stride)));
        TestCluster.shared().createSamples(table, "100%");
        try (Statement postgres = pair.expected().createStatement()) {
            postgres.execute("CREATE INDEX ON %1$s (lo); CREATE INDEX ON %1$s (hi); ANALYZE %1$s".formatted(table));
        }
    }

    @Test
    void theShapesThatDuckDbHasGotWrongAreRight() throws IOException, SQLException {
        assertSame(Resources.readLines(Resources.getResource("dialect/engine.sql"), UTF_8).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("--"))
                .toList());
    }

    @Test
    void randomQueriesGiveTheSameAnswers() throws SQLException {
        assertSame(Stream.generate(relations::query).limit(QUERIES / 2).toList());
    }

    @Test
    void randomWritesLeaveTheSameRows() throws SQLException {
        String digest = RandomRelations.digestOf("bookings")
                .replace(" FROM ", ", sum(id * extract(day FROM due)), sum(id * extract(day FROM until)) FROM ");
        try (Pair pair = connect()) {
            pair.run(
                    "CREATE TABLE bookings (id integer PRIMARY KEY, lo integer, hi integer, kind integer, due timestamp, until timestamp)");
            for (int i = 0; i < QUERIES / 6; i++) {
                pair.run("INSERT INTO bookings " + ROWS.formatted(2_500, 13) + " ON CONFLICT DO NOTHING");
                String write = relations.write("bookings");
                pair.run(write);
                assertThat(pair.differences(digest)).as(write).isEmpty();
            }
        }
    }

    /** On the source and on a 100% sample. */
    private static void assertSame(List<String> queries) throws SQLException {
        List<String> differences = new ArrayList<>();
        try (Pair pair = connect();
                Statement settings = pair.actual().createStatement()) {
            for (String sql : queries) {
                Answer expected = Answer.of(pair.expected(), sql);
                assertThat(expected.state()).as("%s: %s", sql, expected.error()).matches("00000|2.*");
                for (String rate : List.of("off", "100%")) {
                    settings.execute("SET minitable.sample = '" + rate + "'");
                    differences.addAll(
                            Pair.differences("/* " + rate + " */ " + sql, expected, Answer.of(pair.actual(), sql)));
                }
            }
        }
        assertThat(differences).isEmpty();
    }
}
