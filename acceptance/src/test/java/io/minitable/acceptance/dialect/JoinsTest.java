package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins of a table in three shards to dimensions that change, with NULL keys and repeated matches. */
class JoinsTest {
    private static final int SMALL_TABLE_ROWS = 3_000;

    /** {@code #} is the dimension. Each sum and count of {@code visits} is multiplied by {@code @} in PostgreSQL. */
    private static final List<String> QUERIES = """
            SELECT tier, count(*) @, sum(bytes) @, min(v.id) FROM visits v JOIN # d ON v.site = d.site GROUP BY 1
            SELECT tier, owner, count(*) @ FROM visits v LEFT JOIN # d ON v.site = d.site AND tier < 3 WHERE owner IS DISTINCT FROM 'o1' GROUP BY 1, 2
            SELECT tier, count(*) @ FROM # d JOIN visits v ON v.site IS NOT DISTINCT FROM d.site AND bytes > d.id WHERE v.id % 20 = 9 GROUP BY 1
            SELECT count(*) @ FROM visits WHERE site IN (SELECT site FROM # WHERE tier = 1)
            SELECT count(*) @ FROM visits WHERE site NOT IN (SELECT site FROM # WHERE id > 2400)
            SELECT count(*) @ FROM visits v WHERE NOT EXISTS (SELECT FROM # d WHERE d.site = v.site AND owner <> 'o2')
            SELECT count(*) @ FROM visits WHERE bytes > (SELECT max(id) FROM #)
            SELECT count(*) @ FROM visits v JOIN # a ON v.site = a.site JOIN # b ON bytes = b.id WHERE a.tier = b.tier
            SELECT v.id, d.id, owner FROM visits v JOIN # d ON v.site = d.site ORDER BY owner, 1, 2 LIMIT 9
            """.lines().toList();

    private static final List<String> CHANGES = List.of(
            "UPDATE # SET tier = 1 WHERE id < 40",
            "DELETE FROM # WHERE id = 2500 OR id % 9 = 0",
            "INSERT INTO # VALUES (2700, NULL, 1, 'o0'), (2701, 'site number 1200', 2, NULL)");

    private static TestCluster cluster;
    private static Postgres postgres;
    private static Connection reference;

    @BeforeAll
    static void load() throws IOException, SQLException {
        assumeTrue(Postgres.isInstalled(), "run .ci/install-postgres");
        cluster = TestCluster.start(3, 2, Map.of("gateway.small_table_rows", "" + SMALL_TABLE_ROWS));
        postgres = new Postgres();
        reference = postgres.connect();
        both("CREATE TABLE visits (id int PRIMARY KEY, site text, bytes int)");
        cluster.execute("CALL minitable.split_shard('visits', '4000')", "CALL minitable.split_shard('visits', '8000')");
        both(
                "INSERT INTO visits SELECT n, 'site number ' || nullif(n * 7 % 1500, 3), n * 13 % 4000 FROM generate_series(1, 12000) n");
        cluster.createSamples("visits", "100%");
        execute(
                reference,
                "CREATE SCHEMA tenth",
                "CREATE TABLE tenth.visits AS SELECT * FROM visits WHERE id IN ("
                        + cluster.query("SELECT id FROM visits TABLESAMPLE BERNOULLI (10)").stream()
                                .map(List::getFirst)
                                .collect(Collectors.joining(", "))
                        + ")");
    }

    @AfterAll
    static void stop() throws IOException, SQLException {
        if (reference != null) {
            reference.close();
            postgres.close();
        }
        if (cluster != null) {
            cluster.close();
        }
    }

    private static void both(String sql) throws SQLException {
        cluster.execute(sql);
        execute(reference, sql);
    }

    private static void execute(Connection connection, String... statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    private static void createDimension(String name, int rows, boolean hasSample) throws SQLException {
        both("CREATE TABLE " + name + " (id int PRIMARY KEY, site text, tier int, owner text)");
        cluster.execute("CALL minitable.split_tablet('" + name + "', '1000')");
        both(
                "INSERT INTO %s SELECT n, 'site number ' || nullif(n %% 1100, 3), nullif(n %% 5, 0), 'o' || n %% 3 FROM generate_series(1, 2500) n UNION ALL SELECT -n, 'other ' || n, 4, 'o1' FROM generate_series(1, %d) n"
                        .formatted(name, rows - 2_500));
        if (hasSample) {
            cluster.createSamples(name, "100%");
        }
    }

    /** A connection whose samples show every write so far. */
    private static Connection analyst(String rate, String dimension) throws SQLException {
        cluster.execute("UPDATE visits SET bytes = bytes WHERE id = 1");
        Connection connection = cluster.connect();
        execute(
                connection,
                "SET minitable.max_staleness = '2min'",
                "SET minitable.min_watermark = "
                        + cluster.value(
                                "SELECT max(_commit_ts) + 1000 FROM (SELECT _commit_ts FROM visits UNION ALL SELECT _commit_ts FROM "
                                        + dimension + ") t"),
                "SET minitable.sample = '" + rate + "'");
        return connection;
    }

    private static void compare(String dimension, String rate) throws SQLException {
        boolean isWhole = rate.equals("100%");
        execute(reference, "SET search_path = " + (isWhole ? "public" : "tenth, public"));
        try (Connection analyst = analyst(rate, dimension)) {
            for (String template : QUERIES) {
                String sql = template.replace("#", dimension);
                Answer expected = Answer.of(reference, sql.replace("@", isWhole ? "" : "* 10 AS n"));
                assertThat(expected.differenceFrom(Answer.of(analyst, sql.replace("@", isWhole ? "" : "AS n")), sql))
                        .as("%s at %s", sql, rate)
                        .isEmpty();
            }
        } finally {
            execute(reference, "RESET search_path");
        }
    }

    private static double atGateways(String metric) {
        return cluster.nodes(RoleName.GATEWAY).stream()
                .mapToDouble(node -> TestCluster.metric(node, metric))
                .sum();
    }

    @ParameterizedTest
    @CsvSource({
        "unsampled, 2500, false, 10%",
        "whole, 2500, false, 100%",
        "sampled, 5000, true, 10%",
        "both_whole, 5000, true, 100%"
    })
    void aDimensionIsReadAndSentOnlyWhenItHasChanged(String name, int rows, boolean hasSample, String rate)
            throws SQLException {
        createDimension(name, rows, hasSample);
        String computed = "minitable_gateway_dimensions_total{outcome=\"computed\"";
        compare(name, rate);
        double reads = atGateways(computed);
        assertThat(reads).isPositive();
        assertThat(atGateways("minitable_gateway_broadcast_bytes")).isPositive();
        compare(name, rate);
        assertThat(atGateways(computed)).isEqualTo(reads);
        for (String change : CHANGES) {
            both(change.replace("#", name));
            compare(name, rate);
        }
    }

    @Test
    void aRestartedSampleServerIsSentTheSideAgain() throws SQLException, IOException {
        createDimension("survivors", 2_500, false);
        compare("survivors", "100%");
        cluster.nodes(RoleName.SAMPLE).forEach(cluster::stop);
        cluster.restart();
        compare("survivors", "100%");
    }

    @Test
    void aTableWithoutASampleMustStaySmall() throws SQLException {
        createDimension("growing", SMALL_TABLE_ROWS, false);
        String sql = "SELECT count(*) FROM visits JOIN growing USING (site)";
        try (Connection analyst = analyst("10%", "growing")) {
            assertThat(Answer.of(analyst, sql).state()).isEqualTo("00000");
            both("INSERT INTO growing VALUES (9999, NULL, NULL, NULL)");
            assertThat(Answer.of(analyst, sql).state()).isEqualTo("0A000");
        }
    }

    @Test
    void aRepeatableReadKeepsItsDimension() throws SQLException {
        createDimension("held", 2_500, false);
        String sql = "SELECT count(*) FROM visits JOIN held USING (site)";
        try (Connection early = analyst("10%", "held");
                Connection late = analyst("10%", "held")) {
            execute(early, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            List<List<String>> before = TestCluster.query(early, sql);
            both("DELETE FROM held WHERE id < 500");
            assertThat(TestCluster.query(late, sql)).isNotEqualTo(before);
            assertThat(TestCluster.query(early, sql)).isEqualTo(before);
        }
    }
}
