package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Columns that samples leave out, through SQL. {@code UnsampledFaultsTest} has the changes under faults. */
class UnsampledColumnsTest {

    private static final String BODIES = "SELECT count(body), sum(length(body)) FROM wide_pages";

    private static TestCluster cluster;
    private static Path backups;

    private Sql sql;

    @BeforeAll
    static void startCluster(@TempDir Path folder) {
        backups = folder;
        cluster = TestCluster.start(3, 2, Map.of("backup.locations", folder.toString()));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTable() throws SQLException {
        sql = new Sql(cluster.connect());
        sql.run("""
                CREATE TABLE wide_pages (
                    id int PRIMARY KEY, status int, body text NOT NULL, "Raw" bytea DEFAULT 'x',
                    site int GENERATED ALWAYS AS (id / 10) STORED)
                WITH (unsampled = 'BODY, "Raw"', tablet_splits = '{100}', shard_splits = '{100}')""");
        sql.run("INSERT INTO wide_pages SELECT n, n % 2, repeat(md5(n::text), 500) FROM generate_series(1, 200) n");
        sql.run("CALL minitable.create_sample('wide_pages', '100%', wait => true)");
    }

    @AfterEach
    void dropTables() throws SQLException {
        try (Sql _ = sql) {
            sql.run("RESET ALL");
            sql.run("DROP TABLE IF EXISTS wide_pages, restored_pages CASCADE");
        }
    }

    @Test
    void onlyQueriesThatNeedThemAreRefusedAndAutoReadsTheSource() throws SQLException {
        sql.run("CREATE VIEW all_pages AS SELECT * FROM wide_pages");
        sql.run("SET minitable.sample = '100%'");
        assertThat(sql.rows("SELECT status, count(*) FROM all_pages GROUP BY 1 ORDER BY 1"))
                .isEqualTo("0|100 1|100");
        assertThat(sql.rows("SELECT count(*) FROM (SELECT * FROM wide_pages) p JOIN wide_pages q USING (id)"))
                .isEqualTo("200");

        for (String rate : List.of("100%", "50%")) {
            sql.run("SET minitable.sample = '" + rate + "'");
            for (String query : List.of(
                    BODIES,
                    "SELECT * FROM wide_pages LIMIT 1",
                    "SELECT body FROM all_pages WHERE id > 1",
                    "SELECT count(*) FROM wide_pages WHERE body IS NULL",
                    "SELECT count(*) FROM wide_pages WHERE body IS NOT NULL",
                    "SELECT count(*) FROM wide_pages WHERE \"Raw\" = 'x'")) {
                assertThat(Sql.fails("0A000", () -> sql.rows(query)).getMessage())
                        .as(query)
                        .contains("is unsampled");
            }
        }

        sql.run("SET minitable.sample = 'auto'; SET minitable.max_staleness = '2min'");
        assertThat(sql.rows(BODIES)).isEqualTo("200|3200000");
        sql.run("SET minitable.sample = 'off'");
        sql.refuses("0A000", BODIES + " TABLESAMPLE SYSTEM (100)");
    }

    @Test
    void theirValuesAreNotSentToTheShards() throws SQLException {
        double before = forwardedBytes();
        sql.run("UPDATE wide_pages SET status = 2");
        sql.run("UPDATE wide_pages SET status = 3 WHERE id = 1");
        sql.run("CALL minitable.create_sample('wide_pages', '100%', by => 'site', wait => true)");
        assertAudited();

        assertThat(forwardedBytes() - before).isBetween(1.0, 320_000.0);
    }

    @Test
    void aLiveTableLeavesThemOutAndGetsThemBack() throws SQLException {
        sql.run("ALTER TABLE wide_pages SET (unsampled = 'status, site')");
        sql.run("UPDATE wide_pages SET body = 'short' WHERE id <= 100");
        assertThat(options("wide_pages")).isEqualTo("unsampled=status, site");
        sql.run("SET minitable.sample = '100%'");
        sql.refuses("0A000", "SELECT sum(status) FROM wide_pages");
        sql.refuses("0A000", "SELECT sum(site) FROM wide_pages");
        awaitAnswer(BODIES, "200|1600500");
        assertAudited();

        sql.run("ALTER TABLE wide_pages RESET (unsampled)");
        awaitAnswer("SELECT sum(status), sum(site), count(\"Raw\") FROM wide_pages", "100|1920|200");
        assertAudited();
    }

    @Test
    void theOptionFollowsRenamesDropsTruncationsAndRestores() throws SQLException {
        Path folder = backups.resolve("first");
        sql.run("ALTER TABLE wide_pages RENAME COLUMN body TO page");
        assertThat(options("wide_pages")).isEqualTo("unsampled=page, \"Raw\"");
        sql.run("ALTER TABLE wide_pages DROP COLUMN \"Raw\", ADD COLUMN \"Raw\" int DEFAULT 7");
        sql.run("CALL minitable.backup('" + folder + "')");
        sql.run("TRUNCATE wide_pages");
        sql.run("CALL minitable.restore('" + folder + "', table_name => 'wide_pages', new_name => 'restored_pages')");

        assertThat(List.of(options("wide_pages"), options("restored_pages"))).containsOnly("unsampled=page");
        assertThat(sql.rows("SELECT sum(length(page)) FROM restored_pages")).isEqualTo("3200000");
        sql.run("CALL minitable.create_sample('restored_pages', '100%', wait => true)");
        sql.run("SET minitable.sample = '100%'");
        assertThat(sql.rows("SELECT sum(\"Raw\") FROM restored_pages")).isEqualTo("1400");
        sql.refuses("0A000", "SELECT count(page) FROM restored_pages WHERE page < 'a'");
    }

    @Test
    void keysAndTheColumnsOfSitesStayIn() throws SQLException {
        sql.refuses("22023", "ALTER TABLE wide_pages SET (unsampled = 'id')");
        sql.refuses("42703", "ALTER TABLE wide_pages SET (unsampled = 'body, nothing')");
        sql.refuses("42601", "ALTER TABLE wide_pages SET (unsampled = 'body raw')");
        sql.refuses("22023", "CREATE TABLE keyless (n int) WITH (unsampled = '_rowid')");

        sql.run("ALTER TABLE wide_pages SET (unsampled = 'site')");
        sql.refuses("22023", "CALL minitable.create_sample('wide_pages', '50%', by => 'site')");
        sql.run("ALTER TABLE wide_pages SET (unsampled = '')");
        sql.run("CALL minitable.create_sample('wide_pages', '50%', by => 'site')");
        sql.refuses("22023", "ALTER TABLE wide_pages SET (unsampled = 'site')");
    }

    /** The query is refused until it gives the answer. */
    private void awaitAnswer(String query, String answer) throws SQLException {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptionsMatching(
                        failure -> failure instanceof SQLException error && "0A000".equals(error.getSQLState()))
                .until(() -> !sql.rows(query).isEmpty());
        assertThat(sql.rows(query)).isEqualTo(answer);
    }

    private void assertAudited() throws SQLException {
        assertThat(sql.rows("SELECT DISTINCT rows_checked, mismatches FROM minitable.audit('wide_pages')"))
                .isEqualTo("200|0");
    }

    private String options(String table) throws SQLException {
        return sql.rows("SELECT unnest(reloptions) FROM pg_class WHERE relname = '" + table + "'");
    }

    private static double forwardedBytes() {
        return cluster.nodes(RoleName.TABLET).stream()
                .mapToDouble(node -> TestCluster.metric(node, "minitable_forward_bytes_total"))
                .sum();
    }
}
