package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements by which Debezium's sink follows the fields of its records. */
class EvolvingSinkTest {
    @AfterEach
    void dropTable() throws SQLException {
        TestCluster.shared().execute("DROP TABLE IF EXISTS evolving");
    }

    @Test
    void aBlockAddsAColumnAtItsCommit() throws SQLException {
        try (Sql sql = loader()) {
            sql.run("BEGIN; ALTER TABLE evolving ADD COLUMN unwanted text; ROLLBACK");
            sql.run("BEGIN; SAVEPOINT s; ALTER TABLE evolving ADD COLUMN unwanted text; ROLLBACK TO s; COMMIT");
            sql.run("BEGIN; SAVEPOINT s; INSERT INTO evolving VALUES (1); ROLLBACK TO s");
            sql.run("ALTER TABLE evolving ADD COLUMN note text NULL, ADD COLUMN body json NULL; COMMIT");

            Sql.update(sql.prepare("INSERT INTO evolving VALUES (1, 'a', cast(? as json))"), "[1]");

            assertThat(sql.rows("SELECT *, pg_typeof(body) FROM evolving")).isEqualTo("1|a|[1]|jsonb");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE evolving ADD note text; INSERT INTO evolving VALUES (1)",
                "ALTER TABLE evolving ADD note text; SELECT * FROM evolving"
            })
    void itCannotUseTheTableAfterwards(String block) throws SQLException {
        try (Sql sql = loader()) {
            sql.refuses("0A000", "BEGIN; " + block);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO evolving VALUES (?)", "SELECT * FROM evolving WHERE id = ?"})
    void notEvenByAStatementThatIsPrepared(String text) throws SQLException {
        try (Sql sql = loader()) {
            PreparedStatement statement = sql.prepare(text);
            for (int id = 0; id < 10; id++) {
                Sql.with(statement, id).execute();
            }
            sql.run("BEGIN; ALTER TABLE evolving ADD note text");

            Sql.fails("0A000", () -> Sql.with(statement, 10).execute());
        }
    }

    @Test
    void norByWritesThatAreSentTogether() throws SQLException {
        TestCluster.shared().execute("CREATE TABLE evolving (id integer PRIMARY KEY)");
        try (Connection connection = TestCluster.shared().connect(0, "minitable?preferQueryMode=simple");
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; ALTER TABLE evolving ADD note text");

            Sql.fails(
                    "0A000",
                    () -> statement.execute("INSERT INTO evolving VALUES (1); INSERT INTO evolving VALUES (2)"));
        }
    }

    @Test
    void ofTwoThatAddAColumnTheSecondWaitsForTheFirst() throws Exception {
        try (Sql first = loader();
                Sql second = Sql.connect(1)) {
            first.run("BEGIN; ALTER TABLE evolving ADD note text");
            CompletableFuture<String> same = second.waits("BEGIN; ALTER TABLE evolving ADD note text");
            first.run("COMMIT");
            assertThat(same.get()).isEqualTo("42701");
            second.run("ROLLBACK");

            first.run("BEGIN; ALTER TABLE evolving ADD one text");
            CompletableFuture<String> another = second.waits("BEGIN; ALTER TABLE evolving ADD two text; COMMIT");
            first.run("COMMIT");
            assertThat(another.get()).isEqualTo("0");
            assertThat(first.rows("SELECT count(note), count(one), count(two) FROM evolving"))
                    .isEqualTo("0|0|0");
        }
    }

    @Test
    void itsCommitFailsIfTheTableHasChangedMeanwhile() throws SQLException {
        try (Sql sql = loader()) {
            sql.run("BEGIN; ALTER TABLE evolving ADD note text");
            // It waits for the block's lock, and in the end goes ahead.
            TestCluster.shared().execute("ALTER TABLE evolving ADD other integer");

            sql.refuses("40001", "COMMIT");
        }
    }

    @Test
    void orAFunctionThatTheNewDefaultCalls() throws SQLException {
        try (Sql sql = loader()) {
            sql.run("CREATE FUNCTION evolving_stamp() RETURNS timestamptz STABLE RETURN now()");
            sql.run("BEGIN; ALTER TABLE evolving ADD seen timestamptz DEFAULT evolving_stamp()");
            TestCluster.shared().execute("DROP FUNCTION evolving_stamp");

            sql.refuses("40001", "COMMIT");
            sql.refuses("42703", "SELECT seen FROM evolving");
        }
    }

    @Test
    void aBlockThatHasFailedAddsNothing() throws SQLException {
        try (Sql sql = loader()) {
            sql.refuses("0A000", "BEGIN; ALTER TABLE evolving ADD note text; SELECT 1 FROM evolving");
            sql.run("COMMIT; BEGIN; COMMIT");

            sql.refuses("42703", "SELECT note FROM evolving");
        }
    }

    private static Sql loader() throws SQLException {
        Sql sql = Sql.connect(0);
        sql.run("CREATE TABLE evolving (id integer PRIMARY KEY)");
        return sql;
    }

    @Test
    void outsideABlockAColumnOfJsonIsRefused() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            assertThat(Sql.fails("0A000", () -> sql.run("CREATE TABLE evolving (id integer PRIMARY KEY, body json)"))
                            .getMessage())
                    .contains("a column of type json", "jsonb");
            sql.run("CREATE TABLE evolving (id integer PRIMARY KEY, body jsonb)");

            Sql.update(sql.prepare("INSERT INTO evolving VALUES (1, cast(? as json))"), "[1]");

            assertThat(sql.rows("SELECT body FROM evolving")).isEqualTo("[1]");
        }
    }
}
