package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.Results;
import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class SessionsTest {
    private static final String COUNT = "SELECT count(*) FROM s_rows";

    private Sql sql;

    @BeforeAll
    static void load() throws SQLException {
        TestCluster.shared()
                .execute(
                        "CREATE TABLE s_rows (id integer PRIMARY KEY)",
                        "INSERT INTO s_rows SELECT generate_series(1, 100)");
        TestCluster.shared().createSamples("s_rows", "100%");
    }

    @BeforeEach
    void connect() throws SQLException {
        sql = new Sql(TestCluster.shared().connect(0, "minitable@100pct"));
    }

    @AfterEach
    void disconnect() throws SQLException {
        sql.close();
    }

    @Test
    void settingsFollowTransactionsAndResetToTheDatabasesRate() throws SQLException {
        String show = "SHOW minitable.sample";
        sql.run("SET minitable.sample = '0.10%'");
        sql.run("BEGIN; SET minitable.sample = off; SAVEPOINT s; SET LOCAL minitable.sample = '5%'");
        assertThat(sql.rows(show)).isEqualTo("5%");
        sql.run("ROLLBACK TO s");
        assertThat(sql.rows(show)).isEqualTo("off");
        sql.run("ROLLBACK");
        assertThat(sql.rows("SELECT set_config('minitable.sample', '2%', true)"))
                .isEqualTo("2%");
        assertThat(sql.rows(show)).isEqualTo("0.1%");
        for (String reset : List.of("RESET minitable.sample", "RESET ALL", "DISCARD ALL")) {
            sql.run("SET minitable.sample = off");
            sql.run(reset);
            assertThat(sql.rows(show)).isEqualTo("100%");
        }
        sql.refuses("42704", "SET minitable.sampel = '1%'");
        sql.refuses("22023", "SET minitable.sample = '101%'");
        sql.refuses("22023", "SET minitable.max_staleness = 'soon'");
        Sql.fails("3D000", () -> TestCluster.shared().connect(0, "other"));
    }

    @Test
    void aRepeatableReadBlockAndItsPagesKeepOneWatermark() throws SQLException {
        Connection connection = sql.connection();
        connection.setAutoCommit(false);
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        int before = Integer.parseInt(sql.rows(COUNT));
        String pinned = sql.rows("SHOW minitable.last_watermark");
        try (Statement pages = connection.createStatement();
                Sql writer = Sql.connect(1)) {
            pages.setFetchSize(7);
            ResultSet rows = pages.executeQuery("SELECT id FROM s_rows");
            assertThat(Results.notices(pages))
                    .singleElement()
                    .asString()
                    .matches("sample=100% watermark=" + pinned + " age_ms=\\d+ stale=false");
            writer.run("SET minitable.min_watermark = "
                    + writer.rows("INSERT INTO s_rows VALUES (0) RETURNING _commit_ts"));
            assertThat(writer.rows(COUNT + " TABLESAMPLE BERNOULLI (100)")).isEqualTo("" + (before + 1));
            int paged = 0;
            while (rows.next()) {
                paged++;
            }
            assertThat(List.of(paged, Integer.parseInt(sql.rows(COUNT)))).containsOnly(before);
        }
        connection.commit();
        assertThat(sql.rows(COUNT)).isEqualTo("" + (before + 1));
    }

    @Test
    void cursorsEndWithTheirTransactionUnlessHeld() throws SQLException {
        String query = " FOR SELECT id FROM s_rows WHERE id > 0 ORDER BY id";
        sql.refuses("25P01", "DECLARE plain CURSOR" + query);
        sql.run("BEGIN; DECLARE plain CURSOR" + query + "; DECLARE held CURSOR WITH HOLD" + query);
        assertThat(sql.rows("FETCH 2 FROM plain")).isEqualTo("1 2");
        sql.run("MOVE 97 IN held; COMMIT");
        sql.refuses("34000", "FETCH plain");
        assertThat(sql.rows("FETCH ALL FROM held")).isEqualTo("98 99 100");
        sql.run("PREPARE one (integer) AS SELECT id FROM s_rows WHERE id = $1");
        assertThat(sql.rows("EXECUTE one (2 + 3)")).isEqualTo("5");
    }

    @Test
    void aTimeLimitOrACancelRequestEndsOnlyTheStatement() throws SQLException {
        String endless =
                "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b, generate_series(1, 1000) c WHERE a % 7 + b % 5 = c % 3";
        sql.run("SET statement_timeout = '200ms'");
        sql.refuses("57014", endless);
        sql.run("SET statement_timeout = 0");
        CompletableFuture<Void> refused = CompletableFuture.runAsync(() -> sql.refuses("57014", endless));
        await().atMost(TestCluster.PATIENCE).until(() -> {
            sql.connection().unwrap(PGConnection.class).cancelQuery();
            return refused.isDone();
        });
        refused.join();
        assertThat(sql.rows("SELECT 1")).isEqualTo("1");
    }

    @Test
    void aStatementThatIsTooLargeIsRefusedAndTheSessionGoesOn() throws SQLException {
        sql.refuses("54000", "SELECT '" + "x".repeat(17 << 20) + "'");
        assertThat(sql.rows("SELECT length('" + "x".repeat(1 << 20) + "')")).isEqualTo("" + (1 << 20));
    }

    @Test
    void eachKindOfUserMayDoOnlyItsOwnWork() throws SQLException {
        sql.run("CREATE TABLE s_guarded (id integer PRIMARY KEY)");
        sql.run("CREATE ROLE s_ada LOGIN PASSWORD 'pässword'");
        Sql.fails("28P01", () -> logIn("s_ada", "password"));
        Sql.fails("28000", () -> logIn("s_nobody", "password"));
        try (Sql ada = logIn("s_ada", "pässword")) {
            assertThat(ada.rows("SELECT current_user, count(*) FROM s_guarded")).isEqualTo("s_ada|0");
            ada.refuses("42501", "INSERT INTO s_guarded VALUES (1)");
            ada.refuses("42501", "ALTER ROLE s_ada SUPERUSER");
            ada.refuses("42501", "ALTER ROLE minitable PASSWORD 'mine'");
            ada.run("ALTER ROLE s_ada PASSWORD 'another'");
            sql.run("GRANT writer TO s_ada");
            assertThat(ada.run("INSERT INTO s_guarded VALUES (1)")).isEqualTo(1);
            ada.refuses("42501", "DROP TABLE s_guarded");
            ada.refuses("42501", "CALL minitable.create_sample('s_guarded', '1%')");
            logIn("s_ada", "another").close();
            sql.run("DROP ROLE s_ada");
            ada.refuses("28000", "SELECT 1");
        }
    }

    private static Sql logIn(String user, String password) throws SQLException {
        return new Sql(DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + TestCluster.shared().sqlPort() + "/minitable", user, password));
    }

    @Test
    void aSessionIsStoppedByItsOwnUserOrByAnAdmin() throws Exception {
        sql.run("CREATE ROLE s_stranger LOGIN");
        String url = sql.connection().getMetaData().getURL().replaceFirst("\\?.*", "");
        try (Sql target = Sql.connect(0);
                Sql stranger = new Sql(DriverManager.getConnection(url, "s_stranger", ""));
                var sleeper = Executors.newSingleThreadExecutor()) {
            String pid = target.rows("SELECT pg_backend_pid()");
            String itsRow = " FROM pg_stat_activity WHERE pid = '" + pid + "'";
            Future<?> sleep = sleeper.submit(() -> target.refuses("57014", "SELECT pg_sleep(600)"));
            stranger.refuses("42501", "SELECT pg_cancel_backend(" + pid + ")");
            await().atMost(TestCluster.PATIENCE).until(() -> {
                sql.rows("SELECT pg_cancel_backend(pid)" + itsRow + " AND state = 'active'");
                return sleep.isDone();
            });
            sleep.get();
            assertThat(sql.rows("SELECT state" + itsRow)).isEqualTo("idle");
            assertThat(stranger.rows("SELECT state IS NULL" + itsRow)).isEqualTo("t");

            stranger.refuses("42501", "SELECT pg_terminate_backend(pid)" + itsRow);
            assertThat(sql.rows("SELECT pg_terminate_backend(pid)" + itsRow)).isEqualTo("t");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> sql.rows("SELECT count(*)" + itsRow).equals("0"));
            assertThat(target.connection().isValid(0)).isFalse();
            assertThat(sql.rows("SELECT pg_terminate_backend(" + pid + ")")).isEqualTo("f");
            sql.refuses("0A000", "SELECT count(pg_terminate_backend(pid))" + itsRow);
        }
    }
}
