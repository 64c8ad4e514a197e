package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.client.MinitableClient;
import io.minitable.node.RoleName;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** An ALTER TABLE that checks the keys for a generated column races with others. Whoever wins, it happens whole and checked, or not at all. */
class CheckedKeysTest {
    private static final String SUCCESS = "00000";
    private static final int SLOW_CALLS = 12;

    @Test
    void aKeyThatArrivesDuringTheScanCostsNoWriteToAnotherNewColumn() throws SQLException {
        try (MinitableClient client = TestCluster.shared().client();
                Sql altering = Sql.connect(0);
                Sql sql = Sql.connect(1)) {
            CompletableFuture<String> altered = alterSlowly(altering, sql, "late_key");

            String ofBadKey = stateOf(sql, "INSERT INTO late_key VALUES ('bad')");
            int notes = 0;
            while (!altered.isDone()) {
                notes += stateOf(sql, "INSERT INTO late_key (k, note) VALUES ('-" + notes + "', 'kept')")
                                .equals(SUCCESS)
                        ? 1
                        : 0;
            }

            assertThat(altered.join()).isEqualTo(ofBadKey.equals(SUCCESS) ? "22P02" : SUCCESS);
            assertThat(client.table("late_key").schema().cellCount())
                    .as("the columns that were ever added")
                    .isEqualTo(ofBadKey.equals(SUCCESS) ? 0 : 2);
            assertWholeOrNothing(sql, "late_key");
            sql.run("ALTER TABLE late_key ADD IF NOT EXISTS note text");
            assertThat(sql.rows("SELECT count(note) FROM late_key")).isEqualTo(Integer.toString(notes));
        }
    }

    @Test
    void aCancelOnceKeysAreRefusedLeavesNoColumnUnchecked() throws SQLException {
        try (Sql altering = Sql.connect(0);
                Sql sql = Sql.connect(1)) {
            CompletableFuture<String> altered = alterSlowly(altering, sql, "cancelled_check");

            int badKeys = 0;
            while (!altered.isDone()
                    && stateOf(sql, "INSERT INTO cancelled_check VALUES ('bad" + badKeys + "')")
                            .equals(SUCCESS)) {
                badKeys++;
            }
            altering.connection().unwrap(PGConnection.class).cancelQuery();

            assertThat(altered.join()).isIn("57014", "22P02", "40003", SUCCESS);
            assertWholeOrNothing(sql, "cancelled_check");
        }
    }

    @Test
    void aTableThatTakesTheNameDuringTheScanIsNotAlteredUnchecked() throws SQLException {
        try (Sql altering = Sql.connect(0);
                Sql sql = Sql.connect(1)) {
            sql.run("CREATE TABLE swapped_in (k text PRIMARY KEY); INSERT INTO swapped_in VALUES ('bad')");
            CompletableFuture<String> altered = alterSlowly(altering, sql, "swapped_keys");

            sql.run("ALTER TABLE swapped_keys RENAME TO swapped_out; ALTER TABLE swapped_in RENAME TO swapped_keys");

            assertThat(altered.join()).isIn("55000", "42P01", SUCCESS);
            assertThat(sql.rows("SELECT * FROM swapped_keys")).isEqualTo("bad");
            assertWholeOrNothing(sql, "swapped_out");
        }
    }

    /** Returns once the statement's first scan has pinned the table. */
    private static CompletableFuture<String> alterSlowly(Sql altering, Sql other, String table) throws SQLException {
        other.run("CREATE TABLE " + table + " (k text PRIMARY KEY) WITH (tablet_splits = '{5}')");
        other.run("INSERT INTO " + table + " SELECT generate_series(1, 50000)");
        String alter = "ALTER TABLE " + table + " ADD note text, ADD id int GENERATED ALWAYS AS (k::int + length("
                + "md5(".repeat(SLOW_CALLS) + "k" + ")".repeat(SLOW_CALLS) + ")) STORED";
        double pinsBefore = pins();
        CompletableFuture<String> altered =
                CompletableFuture.supplyAsync(() -> stateOf(altering, alter), Thread::startVirtualThread);
        await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> altered.isDone() || pins() > pinsBefore);
        return altered;
    }

    private static double pins() {
        return TestCluster.shared().nodes(RoleName.TABLET).stream()
                .mapToDouble(node -> TestCluster.metric(node, "minitable_tablet_pins"))
                .sum();
    }

    private static void assertWholeOrNothing(Sql sql, String table) throws SQLException {
        // It comes behind any command that this gateway has left in doubt.
        TestCluster.shared().execute("ALTER TABLE " + table + " DROP IF EXISTS absent");
        String badKey = "INSERT INTO " + table + " VALUES ('worse')";
        if (stateOf(sql, "SELECT note FROM " + table + " LIMIT 0").equals(SUCCESS)) {
            assertThat(sql.rows("SELECT k FROM " + table + " WHERE k > 'a' AND id IS NULL"))
                    .isEmpty();
            sql.refuses("22P02", badKey);
        } else {
            sql.refuses("42703", "SELECT id FROM " + table);
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> stateOf(sql, badKey).equals(SUCCESS));
        }
    }

    private static String stateOf(Sql sql, String statement) {
        try {
            sql.run(statement);
            return SUCCESS;
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }
}
