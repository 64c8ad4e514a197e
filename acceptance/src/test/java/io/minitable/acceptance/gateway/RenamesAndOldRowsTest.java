package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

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
