package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The statements by which Debezium's sink follows the fields of its records are refused, with the way round. */
class EvolvingSinkTest {
    @AfterEach
    void dropTable() throws SQLException {
        TestCluster.shared().execute("DROP TABLE IF EXISTS evolving");
    }

    @Test
    void aNewFieldsColumnMustBeAddedOutsideABlock() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE evolving (id integer PRIMARY KEY)");
            sql.run("SET minitable.transactions = buffered");

            assertThat(Sql.fails("0A000", () -> sql.run("BEGIN; ALTER TABLE evolving ADD COLUMN note text NULL"))
                            .getMessage())
                    .contains("ALTER TABLE cannot run inside a transaction block", "Use autocommit");
        }
    }

    @Test
    void aJsonFieldGoesIntoAColumnOfJsonb() throws SQLException {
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
