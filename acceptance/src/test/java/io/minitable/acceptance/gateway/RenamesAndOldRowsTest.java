package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;

/** A name is not applied to rows from before it was given. */
class RenamesAndOldRowsTest {
    @Test
    void anEarlierTimestampIsRefusedForJustTheNamesThatAreNewer() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE retyped (id integer PRIMARY KEY, size integer)");
            TestCluster.shared().createSamples("retyped", "100%");
            String written = sql.rows("INSERT INTO retyped VALUES (1, 100) RETURNING _commit_ts");
            sql.run("ALTER TABLE retyped ADD COLUMN wider bigint DEFAULT 0");
            sql.run("UPDATE retyped SET wider = size");
            sql.run("ALTER TABLE retyped DROP COLUMN size");
            sql.run("ALTER TABLE retyped RENAME COLUMN wider TO size");
            sql.run("SET minitable.sample = '100%'; SET minitable.max_staleness = '1h'");
            assertThat(sql.rows("SELECT sum(size) FROM retyped")).isEqualTo("100");

            sql.run("SET minitable.read_at = " + written);
            sql.refuses("55000", "SELECT sum(size) FROM retyped");
            assertThat(sql.rows("SELECT sum(id) FROM retyped")).isEqualTo("1");
            sql.run("ALTER TABLE retyped RENAME TO retitled");
            sql.refuses("55000", "SELECT sum(id) FROM retitled");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            readded_at_once | ALTER TABLE % DROP v, ADD v integer DEFAULT 5
            readded_later   | ALTER TABLE % DROP v | ALTER TABLE % ADD v integer DEFAULT 5
            readded_aside   | ALTER TABLE % RENAME v TO w | ALTER TABLE % ADD v integer DEFAULT 5
            """)
    void aNameThatAnotherColumnHadIsNotAppliedToOlderRows(ArgumentsAccessor steps) throws SQLException {
        String table = steps.getString(0);
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE " + table + " (id integer PRIMARY KEY, first integer)");
            sql.run("ALTER TABLE " + table + (table.endsWith("once") ? " ADD v integer" : " RENAME first TO v"));
            TestCluster.shared().createSamples(table, "100%");
            String written = sql.rows("INSERT INTO " + table + " (id, v) VALUES (1, 1) RETURNING _commit_ts");
            for (int step = 1; step < steps.size(); step++) {
                sql.run(steps.getString(step).replace("%", table));
            }
            assertThat(sql.rows("SELECT sum(v) FROM " + table + " TABLESAMPLE BERNOULLI (100)"))
                    .isEqualTo("5");

            sql.run("SET minitable.max_staleness = '1h'; SET minitable.read_at = " + written);
            sql.refuses("55000", "SELECT sum(v) FROM " + table);
            sql.refuses("55000", "SELECT sum(v) FROM " + table + " TABLESAMPLE BERNOULLI (100)");
        }
    }

    @Test
    void olderRowsHaveTheDefaultOfAColumnWithANewName() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE broadened (id integer PRIMARY KEY, old integer)");
            TestCluster.shared().createSamples("broadened", "100%");
            String written = sql.rows("INSERT INTO broadened VALUES (1, 1) RETURNING _commit_ts");
            sql.run("ALTER TABLE broadened DROP old, ADD fresh integer DEFAULT 5");
            sql.run("SET minitable.sample = '100%'; SET minitable.max_staleness = '1h'");
            sql.run("SET minitable.read_at = " + written);
            assertThat(sql.rows("SELECT sum(fresh) FROM broadened")).isEqualTo("5");
        }
    }

    @Test
    void aTableThatIsMadeAgainHasNoEarlierState() throws SQLException {
        String create = "CREATE TABLE made_again (id integer PRIMARY KEY)";
        try (Sql sql = Sql.connect(0)) {
            sql.run(create);
            String written = sql.rows("INSERT INTO made_again VALUES (1) RETURNING _commit_ts");
            sql.run("DROP TABLE made_again");
            sql.run(create);
            TestCluster.shared().createSamples("made_again", "100%");
            sql.run("SET minitable.max_staleness = '1h'; SET minitable.read_at = " + written);
            sql.refuses("55000", "SELECT count(*) FROM made_again");
            sql.refuses("72000", "SELECT count(*) FROM made_again TABLESAMPLE BERNOULLI (100)");
        }
    }

    @Test
    void aTimestampFromBeforeATruncationIsRefusedForThatReason() throws SQLException {
        String read = "SELECT count(*) FROM emptied_since TABLESAMPLE BERNOULLI (100)";
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE emptied_since (id integer PRIMARY KEY)");
            String written = sql.rows("INSERT INTO emptied_since VALUES (1) RETURNING _commit_ts");
            sql.run("TRUNCATE emptied_since");
            TestCluster.shared().createSamples("emptied_since", "100%");
            sql.run("SET minitable.max_staleness = '1h'; SET minitable.read_at = " + written);

            assertThat(Sql.fails("72000", () -> sql.rows(read)).getMessage()).contains("truncated");
        }
    }

    @Test
    void aWatermarkFromBeforeARenameIsRefused() throws SQLException {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE filling (id integer PRIMARY KEY)");
        cluster.createSamples("filling", "100%");
        try (Sql block = Sql.connect(0)) {
            block.run("SET minitable.sample = '100%'; SET minitable.max_staleness = '1h'");
            block.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(block.rows("SELECT count(*) FROM filling")).isEqualTo("0");
            cluster.execute("INSERT INTO filling VALUES (1)", "ALTER TABLE filling RENAME TO filled");
            assertThat(Sql.fails("72000", () -> block.rows("SELECT count(*) FROM filled"))
                            .getMessage())
                    .contains("was renamed");
        }
    }
}
