package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under {@code minitable.duplicate_keys = 'replace'}, a task that has written some of its rows can be run again. */
class ReplacedKeysTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyKindOfPlainInsertOverwritesTheWholeRow(boolean autoCommit) throws Exception {
        String table = "replaced_" + autoCommit;
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE " + table + " (id integer PRIMARY KEY, n integer, note text DEFAULT 'new')");
            sql.run("INSERT INTO " + table + " SELECT id, 0, 'old' FROM generate_series(1, 7) id");
            sql.run("SET minitable.duplicate_keys = 'replace'");
            sql.connection().setAutoCommit(autoCommit);

            assertThat(sql.run("INSERT INTO " + table + " VALUES (1, 9), (2, 2), (1, 1)"))
                    .isEqualTo(3);
            PreparedStatement insert = sql.prepare("INSERT INTO " + table + " VALUES (?, ?)");
            assertThat(Sql.update(insert, 3, 9) + Sql.update(insert, 3, 3)).isEqualTo(2);
            Sql.with(insert, 4, 9).addBatch();
            Sql.with(insert, 5, 5).addBatch();
            Sql.with(insert, 4, 4).addBatch();
            assertThat(insert.executeBatch()).containsOnly(1);
            assertThat(sql.copy("COPY " + table + " (id, n) FROM STDIN", "6\t6\n"))
                    .isOne();
            assertThat(sql.run("INSERT INTO " + table + " VALUES (7, 7) ON CONFLICT DO NOTHING"))
                    .isZero();
            sql.connection().setAutoCommit(true);

            assertThat(sql.rows("SELECT * FROM " + table + " ORDER BY id"))
                    .isEqualTo("1|1|new 2|2|new 3|3|new 4|4|new 5|5|new 6|6|new 7|0|old");
        }
    }

    @Test
    void theLastRowOfAKeyStaysInACopyOfManyBatches() throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE replaced_often (id integer PRIMARY KEY, n integer)");
            String rows = IntStream.range(0, 30_000)
                    .mapToObj(n -> n / 10_000 + "\t" + n + "\n")
                    .collect(Collectors.joining());
            assertThat(Sql.fails("23505", () -> sql.copy("COPY replaced_often FROM STDIN", rows))
                            .getMessage())
                    .contains("minitable.duplicate_keys");
            sql.run("SET minitable.duplicate_keys = 'replace'");

            sql.copy("COPY replaced_often FROM STDIN", rows);

            assertThat(sql.rows("SELECT n FROM replaced_often ORDER BY id")).isEqualTo("9999 19999 29999");
        }
    }
}
