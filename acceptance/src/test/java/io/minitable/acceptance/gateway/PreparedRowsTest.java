package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.StringJoiner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A prepared statement for one row is bound only once, and must still behave as if it were bound each time. */
class PreparedRowsTest {
    @AutoClose
    private Sql sql;

    @BeforeEach
    void connect() throws SQLException {
        sql = Sql.connect(0);
    }

    private static String read(PreparedStatement query, Object... values) throws SQLException {
        StringJoiner cells = new StringJoiner("|");
        try (ResultSet rows = Sql.with(query, values).executeQuery()) {
            while (rows.next()) {
                for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                    cells.add(rows.getString(i));
                }
            }
        }
        return cells.toString();
    }

    @Test
    void eachExecutionHasItsOwnValuesCountAndError() throws SQLException {
        sql.run("CREATE TABLE p_values (id smallint PRIMARY KEY, code varchar(2) NOT NULL, price numeric(4,1))");
        try (PreparedStatement insert = sql.prepare("INSERT INTO p_values VALUES (?, ?, ?)");
                PreparedStatement update = sql.prepare("UPDATE p_values SET code = ? WHERE id = ?");
                PreparedStatement delete = sql.prepare("DELETE FROM p_values WHERE ? = id")) {
            for (int id = 1; id <= 3; id++) {
                assertThat(Sql.update(insert, id, "a", new BigDecimal(id + ".25")))
                        .isOne();
                assertThat(Sql.update(update, "b" + id, id)).isOne();
                assertThat(Sql.update(delete, 10 + id)).isZero();
            }
            Sql.fails("23505", () -> Sql.update(insert, 1, "a", BigDecimal.ONE));
            Sql.fails("22003", () -> Sql.update(insert, 70_000, "a", BigDecimal.ONE));
            Sql.fails("22003", () -> Sql.update(insert, 4, "a", new BigDecimal(1_000)));
            Sql.fails("22001", () -> Sql.update(insert, 4, "abc", BigDecimal.ONE));
            Sql.fails("23502", () -> Sql.update(update, null, 1));
            assertThat(Sql.update(update, null, 9)).isZero();
            assertThat(Sql.update(delete, 65_537)).isZero();
            assertThat(Sql.update(delete, 2)).isOne();
        }
        assertThat(sql.rows("SELECT * FROM p_values ORDER BY id")).isEqualTo("1|b1|1.3 3|b3|3.3");
    }

    @Test
    void aReadByKeyGivesWhatTheSameQueryGivesUnprepared() throws SQLException {
        sql.run("""
                CREATE TABLE p_reads (host varchar(3), page integer, price numeric(6,2), ratio real, seen timestamptz,
                    day date, raw bytea, id uuid, ok boolean, PRIMARY KEY (host, page))""");
        sql.run("""
                INSERT INTO p_reads VALUES ('abc', 1, 1.5, 0.1, '2024-02-29 12:00:00.5+00', '0001-01-01', '\\x00ff',
                    'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', true), ('abc', 2, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""");
        String columns = "SELECT _commit_ts, ok, id, day, price, ratio, page, host FROM p_reads WHERE ";
        try (PreparedStatement query = sql.prepare(columns + "page = ? AND host = ?")) {
            for (int page : new int[] {1, 1, 2, 3, 1}) {
                try (PreparedStatement literal = sql.prepare(columns + "page = " + page + " AND host = 'abc'")) {
                    assertThat(read(query, page, "abc")).isEqualTo(read(literal));
                }
            }
            assertThat(read(query, 1, "abc")).endsWith("1.50|0.1|1|abc");
            assertThat(read(query, 1, "abc ")).isEmpty();
        }
    }

    @Test
    void statementsFollowTheCatalogTheSettingsAndTheClock() throws SQLException {
        sql.run("CREATE TABLE p_changes (id integer PRIMARY KEY, seen timestamptz)");
        try (PreparedStatement insert = sql.prepare("INSERT INTO p_changes (id) VALUES (?)");
                PreparedStatement query = sql.prepare("SELECT id FROM p_changes WHERE id = ?");
                Sql other = Sql.connect(1)) {
            for (int round = 0; round < 3; round++) {
                other.run("TRUNCATE p_changes");
                assertThat(read(query, 1)).isEmpty();
                assertThat(Sql.update(insert, 1) + Sql.update(insert, 2)).isEqualTo(2);
                assertThat(read(query, 1)).isEqualTo("1");
            }
            sql.run("ALTER TABLE p_changes ALTER COLUMN seen SET DEFAULT now()");
            for (int id = 3; id <= 5; id++) {
                Sql.update(insert, id);
            }
            assertThat(sql.rows("SELECT count(DISTINCT seen) FROM p_changes")).isEqualTo("3");
            sql.run("ALTER TABLE p_changes ALTER COLUMN seen DROP DEFAULT");
            assertThat(Sql.update(insert, 6) + Sql.update(insert, 7)).isEqualTo(2);

            sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(read(query, 7)).isEqualTo("7");
            other.run("DELETE FROM p_changes WHERE id = 7");
            assertThat(read(query, 7)).isEqualTo("7");
            Sql.fails("0A000", () -> Sql.update(insert, 8));
            sql.run("ROLLBACK");
            sql.run("SET default_transaction_read_only = on");
            for (int attempt = 0; attempt < 3; attempt++) {
                Sql.fails("25006", () -> Sql.update(insert, 8));
                assertThat(read(query, 7)).isEmpty();
            }
            sql.run("SET minitable.read_at = " + sql.rows("SELECT _commit_ts FROM p_changes WHERE id = 1"));
            for (int attempt = 0; attempt < 3; attempt++) {
                Sql.fails("55000", () -> read(query, 1));
            }
            sql.run("RESET minitable.read_at");
            other.run("CALL minitable.create_sample('p_changes', '1%')");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> sql.rows("SELECT state FROM minitable.samples WHERE table_name = 'p_changes'")
                            .equals("ready"));
            sql.run("SET minitable.sample = '1%'");
            for (int attempt = 0; attempt < 3; attempt++) {
                Sql.fails("0A000", () -> read(query, 1));
            }
        }
    }
}
