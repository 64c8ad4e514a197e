package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The statements by which Debezium's sink follows the fields of its records. */
class EvolvingSinkTest {
    @AfterEach
    void dropTable() throws SQLException {
        TestCluster.shared().execute("DROP TABLE IF EXISTS evolving");
    }

    @Test
    @KnownBug(
            value = "a buffered block cannot hold ALTER TABLE",
            failsWith = "ALTER TABLE cannot run inside a transaction block")
    void aNewFieldAddsAColumnInABlock() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE evolving (id integer PRIMARY KEY)");
            sql.run("SET minitable.transactions = buffered");

            sql.run("BEGIN; ALTER TABLE evolving ADD COLUMN note text NULL; COMMIT");

            assertThat(sql.rows("SELECT count(note) FROM evolving")).isEqualTo("0");
        }
    }

    @Test
    @KnownBug(value = "no column has the type json", failsWith = "a column of type json")
    void aJsonFieldGetsAColumn() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE evolving (id integer PRIMARY KEY, body json)");

            assertThat(sql.rows("INSERT INTO evolving VALUES (1, '[1]') RETURNING body"))
                    .isEqualTo("[1]");
        }
    }
}
