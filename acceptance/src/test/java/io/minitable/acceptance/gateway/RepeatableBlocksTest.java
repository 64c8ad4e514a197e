package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A {@code REPEATABLE READ} block shows one state, whatever is done to definitions and to its modes meanwhile. */
class RepeatableBlocksTest {
    private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ";

    private final TestCluster cluster = TestCluster.shared();

    @Test
    void aColumnThatHasTakenAnothersNameIsRefused() throws SQLException {
        cluster.execute(
                "CREATE TABLE widened (id integer PRIMARY KEY, size integer)", "INSERT INTO widened VALUES (1, 100)");
        try (Sql block = Sql.connect(0)) {
            block.run(BEGIN);
            assertThat(block.rows("SELECT * FROM widened")).isEqualTo("1|100");
            cluster.execute("ALTER TABLE widened ADD COLUMN wider bigint DEFAULT 0", "UPDATE widened SET wider = size");
            assertThat(block.rows("SELECT * FROM widened")).isEqualTo("1|100");
            cluster.execute("ALTER TABLE widened DROP COLUMN size", "ALTER TABLE widened RENAME COLUMN wider TO size");
            block.refuses("40001", "SELECT size FROM widened");
            block.run("ROLLBACK");
            block.run(BEGIN);
            assertThat(block.rows("SELECT size FROM widened")).isEqualTo("100");
        }
    }

    @Test
    void soAreASwappedTableAndAReplacedViewThoughTheBlockHasNotReadThem() throws SQLException {
        cluster.execute(
                "CREATE TABLE steady (id integer PRIMARY KEY)",
                "CREATE TABLE served (id integer PRIMARY KEY)",
                "CREATE TABLE staged (id integer PRIMARY KEY)",
                "CREATE VIEW steady_view AS SELECT id FROM steady WHERE id > 1",
                "INSERT INTO steady VALUES (1)");
        try (Sql block = Sql.connect(0)) {
            block.run(BEGIN);
            assertThat(block.rows("SELECT id FROM steady")).isEqualTo("1");
            block.run("SAVEPOINT before");
            cluster.execute(
                    "ALTER TABLE served RENAME TO retired",
                    "ALTER TABLE staged RENAME TO served",
                    "CREATE OR REPLACE VIEW steady_view AS SELECT id FROM steady");
            for (String changed : new String[] {"served", "steady_view"}) {
                block.refuses("40001", "SELECT count(*) FROM " + changed);
                block.run("ROLLBACK TO before");
            }
            assertThat(block.rows("SELECT id FROM steady")).isEqualTo("1");
        }
        cluster.execute("DROP VIEW steady_view");
    }

    @Test
    void aTableThatHasLostItsSampleIsNotReadFromTheSourceInstead() throws SQLException {
        cluster.execute("CREATE TABLE losing_sample (id integer PRIMARY KEY)");
        cluster.createSamples("losing_sample", "1%", "100%");
        try (Sql block = Sql.connect(0)) {
            block.run("SET minitable.sample = '100%'; SET minitable.max_staleness = '1h'");
            block.run(BEGIN);
            assertThat(block.rows("SELECT count(*) FROM losing_sample")).isEqualTo("0");
            cluster.execute(
                    "INSERT INTO losing_sample VALUES (1)", "CALL minitable.drop_sample('losing_sample', '1%')");
            assertThat(block.rows("SELECT count(*) FROM losing_sample")).isEqualTo("0");
            cluster.execute("CALL minitable.drop_sample('losing_sample', '100%')");
            block.refuses("40001", "SELECT count(*) FROM losing_sample");
        }
    }

    @Test
    void theIsolationLevelIsFixedByTheFirstQuery() throws SQLException {
        try (Sql block = Sql.connect(0)) {
            block.run("BEGIN");
            block.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
            block.run("SELECT 1");
            block.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
            block.refuses("25001", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
            block.run("ROLLBACK");
            block.run("SET default_transaction_isolation = 'repeatable read'");
            block.run("BEGIN");
            block.run("RESET ALL");
            assertThat(block.rows("SHOW transaction_isolation")).isEqualTo("repeatable read");
            block.run("COMMIT");
            assertThat(block.rows("SHOW transaction_isolation")).isEqualTo("read committed");
        }
    }
}
