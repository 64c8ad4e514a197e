package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What an admin can hold a user to. */
class RoleLimitsTest {
    private static final TestCluster cluster = TestCluster.shared();

    @BeforeAll
    static void load() throws SQLException {
        cluster.execute(
                "CREATE TABLE limited (id integer PRIMARY KEY)", "INSERT INTO limited SELECT generate_series(1, 1000)");
        cluster.createSamples("limited", "10%", "50%");
    }

    private static Sql logIn(int gateway, String user, String database) throws SQLException {
        try (Sql admin = Sql.connect(gateway)) {
            String url = admin.connection().getMetaData().getURL().replaceFirst("minitable(\\?.*)?$", database);
            return new Sql(DriverManager.getConnection(url, user, ""));
        }
    }

    @Test
    void theArgumentsOfExecuteCannotReadPastASample() throws SQLException {
        cluster.execute("CREATE ROLE executing LOGIN", "ALTER ROLE executing SET minitable.sample = '10%'");
        String prepare = "PREPARE echo (bigint) AS SELECT $1";
        String counting = "EXECUTE echo ((SELECT count(*) FROM limited))";
        try (Sql capped = logIn(0, "executing", "minitable");
                Sql free = Sql.connect(0)) {
            capped.run(prepare);
            capped.refuses("0A000", counting);
            assertThat(capped.rows("EXECUTE echo ((SELECT 7))")).isEqualTo("7");
            free.run(prepare);
            assertThat(free.rows(counting)).isEqualTo("1000");
        }
    }

    @Test
    void aRolesLimitsCanBeTightenedAndNotLifted() throws SQLException {
        cluster.execute(
                "CREATE ROLE capped LOGIN",
                "ALTER ROLE capped SET statement_timeout = '20s'",
                "ALTER ROLE capped SET minitable.sample = '10%'",
                "ALTER ROLE capped SET minitable.allow_large_scans TO off",
                "ALTER ROLE capped SET minitable.max_staleness = '1h'");
        try (Sql capped = logIn(1, "capped", "minitable")) {
            assertThat(capped.rows("SHOW minitable.sample")).isEqualTo("10%");
            for (String lifting : List.of(
                    "SET statement_timeout = 0",
                    "SET statement_timeout = '21s'",
                    "SELECT set_config('STATEMENT_TIMEOUT', '1h', true)",
                    "SET minitable.sample = 'off'",
                    "SET minitable.sample = '50%'",
                    "SET minitable.allow_large_scans = on",
                    "ALTER ROLE capped RESET ALL",
                    "ALTER ROLE capped SET statement_timeout = 0",
                    "ALTER ROLE capped CONNECTION LIMIT -1")) {
                capped.refuses("42501", lifting);
            }
            capped.refuses("0A000", "SELECT count(*) FROM limited TABLESAMPLE BERNOULLI (50)");
            capped.run("SET minitable.max_staleness = '2h'; SET statement_timeout = '50ms'");
            capped.refuses("57014", "SELECT pg_sleep(600)");
        }
        try (Sql capped = logIn(0, "capped", "minitable@1pct")) {
            capped.run("SET statement_timeout = '19s'");
            capped.run("DISCARD ALL");
            assertThat(capped.rows("SHOW statement_timeout")).isEqualTo("20s");
        }
        Sql.fails("42501", () -> logIn(0, "capped", "minitable@50pct"));
        Sql.fails("42501", () -> logIn(0, "capped", "minitable?options=-c%20statement_timeout=0"));

        cluster.execute("ALTER ROLE capped RESET minitable.sample");
        assertThat(cluster.value("SELECT rolconfig FROM pg_roles WHERE rolname = 'capped'"))
                .isEqualTo("{minitable.allow_large_scans=off,minitable.max_staleness=1h,statement_timeout=20s}");
        cluster.execute("GRANT admin TO capped");
        try (Sql admin = logIn(0, "capped", "minitable")) {
            assertThat(admin.rows("SHOW statement_timeout")).isEqualTo("20s");
            admin.run("SET statement_timeout = 0");
        }
    }

    @Test
    void aNewCeilingBindsAnOpenSession() throws SQLException {
        cluster.execute("CREATE ROLE early LOGIN");
        try (Sql early = logIn(0, "early", "minitable")) {
            cluster.execute("ALTER ROLE early SET statement_timeout = '20s'");
            early.refuses("42501", "SET statement_timeout = 0");

            early.run("SET statement_timeout = '19s'; SET minitable.allow_large_scans = on");
            cluster.execute(
                    "ALTER ROLE early SET minitable.sample = '10%'",
                    "ALTER ROLE early SET minitable.allow_large_scans = off");
            early.run("RESET minitable.sample");
            assertThat(early.rows("SHOW minitable.sample")).isEqualTo("10%");
            assertThat(early.rows("SHOW minitable.allow_large_scans")).isEqualTo("off");

            cluster.execute("ALTER ROLE early SET statement_timeout = '50ms'");
            early.refuses("57014", "SELECT pg_sleep(600)");
            cluster.execute("ALTER ROLE early RESET ALL");
            assertThat(early.rows("SHOW statement_timeout")).isEqualTo("19s");
        }
    }

    @Test
    void aNewCeilingBindsAPreparedLookup() throws SQLException {
        cluster.execute("CREATE ROLE prepared_early LOGIN");
        try (Sql early = logIn(0, "prepared_early", "minitable");
                PreparedStatement lookup = early.connection().prepareStatement("SELECT id FROM limited WHERE id = ?")) {
            lookup.setInt(1, -1);
            for (int run = 0; run < 10; run++) {
                lookup.executeQuery().close();
            }

            cluster.execute("ALTER ROLE prepared_early SET minitable.sample = '0.001%'");

            for (int run = 0; run < 3; run++) {
                assertThatThrownBy(lookup::executeQuery).hasMessageContaining("sample");
            }
        }
    }

    @Test
    void aBadSettingIsRefusedBeforeItCanLockAUserOut() throws SQLException {
        try (Sql admin = Sql.connect(0)) {
            admin.run("CREATE ROLE mistaken LOGIN");
            admin.refuses("22023", "ALTER ROLE mistaken SET statement_timeout = 'soon'");
            admin.refuses("42704", "ALTER ROLE mistaken SET no_such_setting = 1");
            admin.refuses("55P02", "ALTER ROLE mistaken SET server_version = '1'");
            admin.refuses("22023", "ALTER ROLE mistaken CONNECTION LIMIT -2");
        }
    }

    @Test
    void theConnectionLimitCountsAllGateways() throws SQLException {
        cluster.execute("CREATE ROLE few LOGIN CONNECTION LIMIT 2");
        assertThat(cluster.value("SELECT rolconnlimit FROM pg_roles WHERE rolname = 'few'"))
                .isEqualTo("2");
        try (Sql _ = logIn(0, "few", "minitable")) {
            try (Sql _ = logIn(1, "few", "minitable")) {
                Sql.fails("53300", () -> logIn(0, "few", "minitable"));
                Sql.fails("53300", () -> logIn(1, "few", "minitable"));
            }
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> cluster.value("SELECT count(*) FROM pg_stat_activity WHERE usename = 'few'")
                            .equals("1"));
            logIn(1, "few", "minitable").close();
        }
    }
}
