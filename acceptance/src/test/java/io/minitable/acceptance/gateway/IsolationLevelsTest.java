package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write keeps its session's isolation level, or is refused. */
class IsolationLevelsTest {
    @ParameterizedTest
    @ValueSource(strings = {"serializable", "repeatable read"})
    void aboveReadCommittedOnlyWritesOfOneRowRun(String level) throws Exception {
        String table = "on_call_" + level.charAt(0);
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE " + table + " (id integer PRIMARY KEY, shifts integer)");
            sql.run("SET default_transaction_isolation = '" + level + "'");
            for (String kept : List.of(
                    "INSERT INTO %1$s VALUES (1, 1)",
                    "INSERT INTO %1$s SELECT 2, 1 RETURNING id",
                    "INSERT INTO %1$s VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET shifts = %1$s.shifts + 1",
                    "UPDATE %1$s SET shifts = shifts + 2 WHERE id = 1 AND shifts > 0",
                    "DELETE FROM %1$s WHERE id = 3")) {
                sql.run(kept.formatted(table));
            }
            for (String unkept : List.of(
                    "UPDATE %1$s SET shifts = 0 WHERE id = 1 AND (SELECT count(*) FROM %1$s WHERE shifts > 0) > 1",
                    "UPDATE %1$s SET shifts = 0 WHERE id = (SELECT min(id) FROM %1$s)",
                    "UPDATE %1$s SET shifts = 0 WHERE id IN (1, 2)",
                    "UPDATE %1$s SET shifts = 0 WHERE id = 1 RETURNING (SELECT count(*) FROM %1$s)",
                    "DELETE FROM %1$s WHERE shifts > 0",
                    "INSERT INTO %1$s VALUES (3, 1), (4, 1)",
                    "INSERT INTO %1$s SELECT max(id) + 1, 1 FROM %1$s")) {
                sql.refuses("0A000", unkept.formatted(table));
            }
            Sql.fails("0A000", () -> sql.copy("COPY " + table + " FROM STDIN", "5\t1\n"));
            assertThat(sql.rows("SELECT * FROM " + table + " ORDER BY id")).isEqualTo("1|3 2|2");
        }
    }

    @Test
    void aBlockTakesInTheWritesOfItsQueryStringUnlessTheyHaveTakenEffect() throws Exception {
        TestCluster.shared().execute("CREATE TABLE before_begin (id integer PRIMARY KEY)");
        try (Wire wire = new Wire(TestCluster.shared())) {
            assertThat(wire.send(query("INSERT INTO before_begin VALUES (1); BEGIN; ROLLBACK"))
                            .readThrough('Z'))
                    .isEqualTo("C C C Z");
            assertThat(wire.send(query("SET LOCAL minitable.atomic = off; INSERT INTO before_begin VALUES (1); BEGIN"))
                            .readThrough('Z'))
                    .isEqualTo("N C C 40003 Z");
            assertThat(wire.send(query("INSERT INTO before_begin VALUES (2); COMMIT; BEGIN"))
                            .readThrough('Z'))
                    .isEqualTo("C N C C Z");
        }
    }
}
