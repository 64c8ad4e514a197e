package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Futures;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;

/** A name is applied neither to rows from before it was given, nor to writes after it was taken. */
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            view_replaced | CREATE OR REPLACE VIEW %_v AS SELECT -id AS id FROM %
            view_remade   | DROP VIEW %_v; CREATE VIEW %_v AS SELECT -id AS id FROM %
            view_swapped  | DROP VIEW %_v; ALTER VIEW %_other RENAME TO %_v
            """)
    void aViewIsNotReadAtATimestampAtWhichItsNameMeantAnother(String table, String change) throws SQLException {
        String read = "SELECT sum(id) FROM " + table + "_v";
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE " + table + " (id integer PRIMARY KEY)");
            sql.run("CREATE VIEW %_v AS SELECT id FROM %; CREATE VIEW %_other AS SELECT -id AS id FROM %"
                    .replace("%", table));
            String written = sql.rows("INSERT INTO " + table + " VALUES (1) RETURNING _commit_ts");
            sql.run("SET minitable.read_at = " + written);
            assertThat(sql.rows(read)).isEqualTo("1");
            TestCluster.shared().execute(change.replace("%", table));
            sql.refuses("55000", read);
        }
    }

    @Test
    void aSnapshotIsNotReadThroughANameThatIsYoungerThanIt() throws SQLException {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE half_filled (id integer PRIMARY KEY)");
        try (Sql block = Sql.connect(0)) {
            block.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM half_filled");
            cluster.execute("INSERT INTO half_filled VALUES (1)", "ALTER TABLE half_filled RENAME TO wholly_filled");
            block.refuses("40001", "SELECT count(*) FROM wholly_filled");
        }
    }

    @Test
    void aJavaClientWritesNoMoreUnderAnOldName() throws SQLException {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE rotating (id integer PRIMARY KEY)");
        try (MinitableClient client = cluster.client()) {
            Table old = client.table("rotating");
            Futures.await(old.put(List.of(1)));
            cluster.execute("ALTER TABLE rotating RENAME TO rotated");

            Write second = Write.put(old.key(2), old.schema().valueOf(List.of(2)));
            for (CompletableFuture<?> write :
                    List.of(old.write(second), client.commit(List.of(new TableWrite(old, second))))) {
                assertThatThrownBy(() -> Futures.await(write))
                        .isInstanceOfSatisfying(
                                MinitableException.class,
                                refusal -> assertThat(refusal.state()).isEqualTo(SqlState.UNDEFINED_TABLE));
            }
            Futures.await(client.table("rotated").put(List.of(3)));
        }
        try (Sql sql = Sql.connect(0)) {
            sql.run("INSERT INTO rotated VALUES (4)");
            assertThat(sql.rows("SELECT id FROM rotated ORDER BY id")).isEqualTo("1 3 4");
            sql.run("TRUNCATE rotated");
            assertThat(sql.rows("INSERT INTO rotated VALUES (5) RETURNING id")).isEqualTo("5");
        }
    }
}
