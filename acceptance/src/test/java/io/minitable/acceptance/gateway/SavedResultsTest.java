package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Analysts save estimates, keep lists in temporary tables, and change nothing but their own. */
class SavedResultsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void load() throws SQLException {
        cluster = TestCluster.start(3, 1, Map.of());
        cluster.execute(
                "CREATE TABLE docs (url text PRIMARY KEY, status int, bytes int)",
                "INSERT INTO docs SELECT 'u' || i, i % 2, i % 1000 FROM generate_series(1, 20000) i",
                "CREATE VIEW shared AS SELECT 1",
                "CREATE ROLE ada",
                "CREATE ROLE bob",
                "CREATE ROLE cy",
                "GRANT CREATE ON SCHEMA public TO ada, bob");
        cluster.createSamples("docs", "10%");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private record User(Connection connection) implements AutoCloseable {
        User(String name, int gateway) throws SQLException {
            this(DriverManager.getConnection(
                    "jdbc:postgresql://127.0.0.1:" + (cluster.sqlPort() + gateway) + "/minitable", name, ""));
        }

        void runs(String... statements) throws SQLException {
            try (Statement statement = connection.createStatement()) {
                for (String sql : statements) {
                    statement.execute(sql);
                }
            }
        }

        void isRefused(String state, String... statements) {
            for (String sql : statements) {
                assertThatThrownBy(() -> runs(sql), "%s", sql).hasFieldOrPropertyWithValue("SQLState", state);
            }
        }

        String reads(String sql) throws SQLException {
            return TestCluster.query(connection, sql).toString();
        }

        @Override
        public void close() throws SQLException {
            connection.close();
        }
    }

    private static void awaitNoTemporaryTable() {
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.value("SELECT count(*) FROM minitable.tablets WHERE table_name LIKE 'pg_temp%'")
                        .equals("0"));
    }

    @Test
    void estimatesAreSavedAsTheyAreShown() throws SQLException {
        String figures =
                "SELECT status, count(*) n, minitable_low(count(*)) low, round(avg(bytes), 3) mean FROM docs GROUP BY 1 ORDER BY 1";
        try (var admin = new User("minitable", 0)) {
            admin.runs(
                    "SET minitable.sample = '10%'",
                    "CREATE TABLE figures AS " + figures, "INSERT INTO figures " + figures);

            assertThat(admin.reads("SELECT * FROM figures GROUP BY 1, 2, 3, 4 HAVING count(*) = 2 ORDER BY 1"))
                    .isEqualTo(admin.reads(figures))
                    .doesNotContain("10000");
            admin.isRefused(
                    "0A000",
                    "INSERT INTO figures SELECT status FROM docs",
                    "CREATE TABLE refused AS SELECT sum(DISTINCT bytes) FROM docs");
            admin.isRefused("42P01", "SELECT * FROM refused");
        }
    }

    @Test
    void anAnalystChangesOnlyTheirOwn() throws SQLException {
        try (var ada = new User("ada", 0);
                var bob = new User("bob", 0);
                var cy = new User("cy", 0)) {
            ada.runs(
                    "CREATE TABLE mine AS SELECT url, bytes FROM docs WHERE url IN ('u1', 'u2')",
                    "INSERT INTO mine VALUES ('x', 5)",
                    "SET minitable.sample = 'auto'",
                    "DELETE FROM mine WHERE bytes = 1",
                    "ALTER TABLE mine ADD note text",
                    "CREATE VIEW sums AS SELECT sum(bytes) FROM mine");
            bob.runs("CREATE VIEW over_hers AS SELECT * FROM sums");

            assertThat(cy.reads("SELECT * FROM over_hers")).isEqualTo("[[7]]");
            assertThat(
                            cy.reads(
                                    "SELECT tableowner, has_table_privilege('ada', 'mine', 'INSERT'), has_table_privilege('mine', 'INSERT'),"
                                            + " has_schema_privilege('ada', 'public', 'CREATE'), has_schema_privilege('public', 'CREATE') FROM pg_tables WHERE tablename = 'mine'"))
                    .isEqualTo("[[ada, t, f, t, f]]");
            bob.isRefused(
                    "42501",
                    "INSERT INTO mine VALUES ('y')",
                    "DELETE FROM mine",
                    "TRUNCATE mine",
                    "DROP TABLE mine",
                    "ALTER TABLE mine DROP note",
                    "ALTER TABLE mine RENAME TO his",
                    "DROP VIEW sums",
                    "CREATE OR REPLACE VIEW shared AS SELECT 2",
                    "COPY mine FROM STDIN");
            ada.isRefused(
                    "42501",
                    "DROP TABLE mine CASCADE",
                    "ALTER TABLE mine DROP bytes CASCADE",
                    "DROP TABLE mine, docs",
                    "UPDATE docs SET bytes = 0 WHERE url = 'u1'",
                    "GRANT CREATE ON SCHEMA public TO cy",
                    "CREATE TABLE wide (id int PRIMARY KEY) WITH (tablet_splits = '{1}')");
            cy.isRefused("42501", "CREATE TABLE t (id int)", "CREATE TABLE t AS SELECT 1", "CREATE VIEW v AS SELECT 1");

            cluster.execute("REVOKE CREATE ON SCHEMA public FROM ada", "DROP ROLE bob", "CREATE ROLE bob");
            ada.isRefused("42501", "CREATE TABLE t (id int)");
            try (var namesake = new User("bob", 0)) {
                namesake.isRefused("42501", "DROP VIEW over_hers");
            }
            cluster.execute("DROP VIEW over_hers");
            ada.runs("TRUNCATE mine", "DROP TABLE mine CASCADE");
        }
    }

    @Test
    void anOwnerTakesNoColumnFromAnAdminsHistory() throws SQLException {
        try (var bob = new User("bob", 0)) {
            cluster.execute("GRANT CREATE ON SCHEMA public TO bob");
            bob.runs("CREATE TABLE spend (id int PRIMARY KEY, amount int, note text) WITH (unsampled = 'note')");
            cluster.execute("CALL minitable.keep_history('spend', '50%', '1 day', '7 days')");

            bob.isRefused(
                    "42501",
                    "ALTER TABLE spend SET (unsampled = 'amount, note')",
                    "ALTER TABLE spend DROP amount CASCADE",
                    "BEGIN; TRUNCATE spend; ALTER TABLE spend SET (unsampled = 'amount'); COMMIT");
            bob.runs("ALTER TABLE spend ADD extra int", "ALTER TABLE spend RESET (unsampled)");
        }
        cluster.execute("DROP TABLE spend CASCADE");
    }

    @Test
    void aTemporaryTableIsItsConnectionsAlone() throws IOException, SQLException {
        try (var cy = new User("cy", 0);
                var twin = new User("cy", 0);
                var admin = new User("minitable", 0)) {
            cy.runs(
                    "SET minitable.sample = 'auto'",
                    "DROP TABLE IF EXISTS urls",
                    "CREATE TEMP TABLE urls (url text PRIMARY KEY)");
            cy.connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY urls FROM STDIN", new StringReader("u3\nu4\nnone\n"));
            String stored = '"'
                    + cluster.value("SELECT table_name FROM minitable.tablets WHERE table_name LIKE '%.urls'")
                    + '"';

            assertThat(cy.reads("SELECT sum(bytes) FROM docs JOIN pg_temp.urls USING (url)"))
                    .isEqualTo("[[7]]");
            assertThat(cy.reads("SELECT relpersistence FROM pg_class WHERE oid = 'urls'::regclass"))
                    .isEqualTo("[[t]]");
            assertThat(twin.reads("SELECT tablename FROM pg_tables WHERE tablename LIKE '%urls'"))
                    .isEqualTo("[]");
            twin.isRefused(
                    "42P01",
                    "SELECT * FROM urls",
                    "DROP TABLE pg_temp.urls",
                    "SELECT * FROM " + stored,
                    "DELETE FROM " + stored);
            twin.isRefused("42939", "TRUNCATE " + stored);

            admin.runs("CREATE TEMP TABLE docs AS SELECT 1 one", "TRUNCATE docs");
            admin.isRefused("0A000", "CREATE VIEW v AS SELECT * FROM docs");
            assertThat(admin.reads("SELECT count(*) FROM docs")).isEqualTo("[[0]]");
            admin.runs("ALTER TABLE docs RENAME TO other");
            assertThat(admin.reads("SELECT count(*), (SELECT count(*) FROM other) FROM docs"))
                    .isEqualTo("[[20000, 0]]");
            admin.runs("DISCARD TEMP");
            admin.isRefused("42P01", "SELECT * FROM other");

            twin.runs("BEGIN", "CREATE TEMP TABLE urls AS SELECT 5 n", "INSERT INTO urls VALUES (6)", "COMMIT");
            assertThat(twin.reads("SELECT sum(n) FROM urls")).isEqualTo("[[11]]");
        }
        awaitNoTemporaryTable();
    }

    @Test
    void aTemporaryTableGoesWithItsGateway() throws IOException, SQLException {
        try (var cy = new User("cy", 1)) {
            cy.runs("CREATE TEMP TABLE doomed AS SELECT 1");
            assertThat(cluster.value("SELECT count(*) FROM minitable.tablets WHERE table_name LIKE '%.doomed'"))
                    .isEqualTo("1");

            cluster.kill(cluster.nodes(RoleName.GATEWAY).get(1));

            awaitNoTemporaryTable();
        } finally {
            cluster.restart();
        }
    }
}
