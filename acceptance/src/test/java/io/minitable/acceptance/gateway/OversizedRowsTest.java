package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that would make one row too large changes none. */
class OversizedRowsTest {
    @BeforeAll
    static void load() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE grown_rows (id integer PRIMARY KEY, body text, note text)");
            sql.run("INSERT INTO grown_rows VALUES (1, 'a', ''), (2, '%s', ''), (3, 'c', '')"
                    .formatted("b".repeat(1_040_000)));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE grown_rows SET note = '%s'",
                "UPDATE grown_rows SET note = '%s' WHERE id IN (1, 2, 3)",
                "UPDATE grown_rows SET note = note || '%s' WHERE id IN (1, 2, 3)",
                "INSERT INTO grown_rows (id, note) SELECT generate_series(1, 4), '%s' ON CONFLICT (id) DO UPDATE SET note = excluded.note",
                "INSERT INTO grown_rows (id) SELECT generate_series(1, 4) ON CONFLICT (id) DO UPDATE SET note = '%s'"
            })
    void nothingIsWritten(String statement) throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.refuses("54000", statement.formatted("n".repeat(20_000)));

            assertThat(sql.rows("SELECT count(*), sum(length(note)) FROM grown_rows"))
                    .isEqualTo("3|0");
        }
    }

    @Test
    void aLargeValueMayReplaceAnother() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            assertThat(sql.run("UPDATE grown_rows SET body = '%s' WHERE id > 1".formatted("d".repeat(1_040_000))))
                    .isEqualTo(2);
        }
    }
}
