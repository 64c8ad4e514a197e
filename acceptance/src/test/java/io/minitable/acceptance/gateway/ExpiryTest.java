package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The options of expiry, and deletes that are too large for the gateway to hold. */
class ExpiryTest {
    private static String options(Sql sql, String table) throws SQLException {
        return sql.rows("SELECT coalesce(array_to_string(reloptions, ', '), 'none') FROM pg_class WHERE relname = '"
                + table + "'");
    }

    private static void awaitRows(Sql sql, String query, String rows) {
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(sql.rows(query)).isEqualTo(rows));
    }

    @Test
    void rowsExpireFromTheTableAndItsSampleThroughRenamesAndTruncation() throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run(
                    "CREATE TABLE aging (id int PRIMARY KEY, fetched timestamptz) WITH (ttl_column = 'fetched', ttl = '3 months', ttl_every = '1 second', tablet_splits = '{3}')");
            TestCluster.shared().createSamples("aging", "100%");
            sql.run(
                    "INSERT INTO aging VALUES (1, now() - interval '93 days'), (2, now() - interval '88 days'), (3, NULL), (4, '1999-01-01')");
            awaitRows(sql, "SELECT id FROM aging TABLESAMPLE BERNOULLI (100) ORDER BY 1", "2 3");

            sql.run("ALTER TABLE aging RENAME fetched TO seen");
            sql.run("ALTER TABLE aging ADD fetched date DEFAULT '1999-01-01'");
            sql.run("ALTER TABLE aging RENAME TO aged");
            sql.run("TRUNCATE aged");
            sql.run("ALTER TABLE aged SET (ttl = '36 hours')");
            assertThat(options(sql, "aged")).isEqualTo("ttl_column=seen, ttl=1 day 12:00:00, ttl_every=00:00:01");
            sql.run("INSERT INTO aged VALUES (1, now() - interval '37 hours'), (2, now() - interval '35 hours')");
            awaitRows(sql, "SELECT id FROM aged", "2");

            sql.run("ALTER TABLE aged ADD seen date, SET (ttl_column = 'seen'), DROP seen");
            assertThat(options(sql, "aged")).isEqualTo("ttl_column=seen, ttl=1 day 12:00:00, ttl_every=00:00:01");

            sql.refuses("2BP01", "ALTER TABLE aged DROP seen");
            sql.run("ALTER TABLE aged DROP seen CASCADE");
            assertThat(options(sql, "aged")).isEqualTo("none");
        }
    }

    @Test
    void aKeyColumnAndTheDefaultOfAnAddedOneCanDecide() throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE daily (site text, day date, PRIMARY KEY (site, day))");
            sql.run("INSERT INTO daily VALUES ('a', current_date - 9), ('b', current_date - 5)");
            sql.run("ALTER TABLE daily SET (ttl_column = day, ttl = '1 week', ttl_every = '1 s')");
            awaitRows(sql, "SELECT site FROM daily", "b");

            sql.run("ALTER TABLE daily ADD ends timestamp DEFAULT '2001-01-01', SET (ttl_column = 'ends', ttl = 0)");
            sql.run("INSERT INTO daily VALUES ('c', '2001-01-01', '2999-01-01')");
            awaitRows(sql, "SELECT site FROM daily", "c");

            sql.run("ALTER TABLE daily RESET (ttl_every)");
            assertThat(options(sql, "daily")).isEqualTo("ttl_column=ends, ttl=00:00:00, ttl_every=01:00:00");
            sql.run("ALTER TABLE daily RESET (ttl)");
            assertThat(options(sql, "daily")).isEqualTo("none");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            22023 | ttl = '1 day'
            22023 | ttl_column = 'at', ttl_every = '1 day'
            42703 | ttl_column = 'absent', ttl = '1 day'
            42804 | ttl_column = 'id', ttl = '1 day'
            22007 | ttl_column = 'at', ttl = 'soon'
            22023 | ttl_column = 'at', ttl = 90
            22023 | ttl_column = 'at', ttl = '-1 day'
            22023 | ttl_column = 'at', ttl = '5000 years'
            22023 | ttl_column = 'at', ttl = '1 day', ttl = '2 days'
            22023 | ttl_column = 'at', ttl = '1 day', ttl_every = '0 s'
            22023 | ttl_column = 'at', ttl = '1 day', ttl_evry = '1 s'
            """)
    void badOptionsAreRefused(String state, String options) throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.refuses(state, "CREATE TABLE never_made (id int PRIMARY KEY, at date) WITH (" + options + ")");
            sql.run("CREATE TABLE IF NOT EXISTS ageless (id int PRIMARY KEY, at date)");
            sql.refuses(state, "ALTER TABLE ageless SET (" + options + ")");
        }
    }

    private static void fill(Sql sql, String table, int rows) throws SQLException {
        sql.run(
                "CREATE TABLE " + table
                        + " (id int PRIMARY KEY, n int, price numeric(9,2), tags text[]) WITH (tablet_splits = '{9000,20000}')");
        sql.run("INSERT INTO " + table + " SELECT i, i, i / 100.0, ARRAY[(i % 5)::text] FROM generate_series(1, " + rows
                + ") i");
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void aLargeDeleteRemovesWhatItsQueryFindsOrFailsBeforeItsFirstRow(String atomic) throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run("DROP TABLE IF EXISTS purged");
            sql.run("SET minitable.atomic = " + atomic);
            fill(sql, "purged", 50_000);
            sql.refuses("22012", "DELETE FROM purged WHERE 1 / (n - 49999) < 1");
            assertThat(sql.rows("SELECT count(*) FROM purged")).isEqualTo("50000");

            for (String condition : List.of(
                    "id BETWEEN 7000 AND 12000",
                    "tags @> '{3}' AND _commit_ts > 0",
                    "n % 4 = 0 OR id = 1",
                    "price / 3 > 130",
                    "true")) {
                String found = sql.rows("SELECT count(*) FROM purged WHERE " + condition);
                String summary = "SELECT count(*), coalesce(sum(id), 0) FROM purged";
                String others = sql.rows(summary + " WHERE NOT (" + condition + ")");
                assertThat(sql.run("DELETE FROM purged WHERE " + condition))
                        .isGreaterThan(5_000)
                        .hasToString(found);
                assertThat(sql.rows(summary)).as(condition).isEqualTo(others);
            }
        }
    }

    @Test
    void aLargeDeleteNeedsNoSpoolSparesLaterRowsAndOutlastsItsServers() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                        3, 1, Map.of("gateway.write_spool_disk", "1kB", "tablet.sweep_bytes_per_second", "8MB"));
                Sql sql = new Sql(cluster.connect());
                Sql other = new Sql(cluster.connect());
                ExecutorService threads = Executors.newCachedThreadPool()) {
            sql.run("CREATE TABLE pages (id int PRIMARY KEY, state text, hits int)");
            for (int first = 0; first < 24_000; first += 2_000) {
                sql.run("INSERT INTO pages SELECT i, 'old' FROM generate_series(%d, %d) i"
                        .formatted(first, first + 1_999));
            }
            // So few rows are swept only in a session that does without atomic commits.
            sql.refuses("54000", "DELETE FROM pages");
            sql.run("SET minitable.atomic = off");
            Future<Long> deleted =
                    threads.submit(() -> sql.run("DELETE FROM pages WHERE id >= 14000 AND state = 'old'"));
            awaitRows(other, "SELECT id FROM pages WHERE id = 14000", "");
            long refreshed = other.run("UPDATE pages SET state = 'new' WHERE id = 23998");
            other.run("UPDATE pages SET hits = 1 WHERE id = 23999");
            other.run("INSERT INTO pages VALUES (24000, 'old')");
            assertThat(deleted.get()).isEqualTo(10_000 - refreshed);
            assertThat(sql.rows("DELETE FROM pages WHERE id >= 14000 RETURNING id"))
                    .isEqualTo(refreshed == 1 ? "23998 24000" : "24000");

            Future<Long> cancelled = threads.submit(() -> sql.run("DELETE FROM pages"));
            awaitRows(other, "SELECT id FROM pages WHERE id = 0", "");
            sql.connection().unwrap(PGConnection.class).cancelQuery();
            assertThatThrownBy(cancelled::get).cause().hasFieldOrPropertyWithValue("SQLState", "40003");
            String left = sql.rows("SELECT count(*) FROM pages");
            String lowest = sql.rows("SELECT min(id) FROM pages");

            deleted = threads.submit(() -> sql.run("DELETE FROM pages WHERE state = 'old'"));
            awaitRows(other, "SELECT id FROM pages WHERE id = " + lowest, "");
            cluster.nodes(RoleName.TABLET).forEach(cluster::kill);
            cluster.restart();
            assertThat(deleted.get()).hasToString(left);
            assertThat(sql.rows("SELECT count(*) FROM pages")).isEqualTo("0");
        }
    }
}
