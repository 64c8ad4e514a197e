package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What analysts' and operators' tools ask for beside queries: temporary views, ANALYZE, and a tablet's rate of reads. */
class ToolStatementsTest {

    private Sql sql;
    private Sql other;

    @BeforeEach
    void createTable() throws SQLException {
        sql = Sql.connect(0);
        other = Sql.connect(0);
        sql.run("CREATE TABLE browsed (id int PRIMARY KEY, lang text) WITH (tablet_splits = '{2}')");
        sql.run("INSERT INTO browsed VALUES (1, 'en'), (2, 'fi')");
    }

    @AfterEach
    void dropTable() throws SQLException {
        try (Sql _ = sql;
                Sql _ = other) {
            other.run("DROP TABLE browsed CASCADE");
        }
    }

    @Test
    void aTemporaryViewIsItsSessionsAloneAndEndsWithIt() throws SQLException {
        other.run("CREATE VIEW langs AS SELECT 'lasting' AS lang FROM browsed LIMIT 1");
        sql.run("CREATE TEMP TABLE wanted AS SELECT 2 AS id");
        sql.run("CREATE TEMP VIEW langs AS SELECT lang FROM browsed JOIN wanted USING (id)");
        sql.run("BEGIN; CREATE TEMPORARY VIEW loud AS SELECT upper(langs.lang) FROM langs");
        assertThat(sql.rows("SELECT * FROM loud")).isEqualTo("FI");
        sql.run("COMMIT");

        other.run("ALTER TABLE browsed RENAME COLUMN lang TO tongue");
        sql.run("ALTER TABLE wanted RENAME TO chosen");
        assertThat(sql.rows("SELECT * FROM pg_temp.loud, public.langs")).isEqualTo("FI|lasting");
        assertThat(
                        sql.rows(
                                "SELECT relname FROM pg_class WHERE relkind = 'v' AND relnamespace = pg_my_temp_schema() ORDER BY 1"))
                .isEqualTo("langs loud");
        sql.refuses("0A000", "CREATE VIEW lasting AS SELECT * FROM loud");
        sql.refuses("2BP01", "DROP TABLE chosen");
        assertThat(other.rows("SELECT * FROM langs")).isEqualTo("lasting");
        other.refuses("42P01", "SELECT * FROM loud");

        sql.run("CREATE OR REPLACE TEMP VIEW langs AS SELECT tongue AS lang FROM browsed WHERE id = 1");
        assertThat(sql.rows("SELECT * FROM loud")).isEqualTo("EN");
        sql.run("DROP VIEW langs CASCADE");
        assertThat(sql.rows("SELECT * FROM langs")).isEqualTo("lasting");

        sql.run("CREATE TEMP VIEW reader AS SELECT tongue FROM browsed, chosen");
        other.refuses("2BP01", "ALTER TABLE browsed DROP COLUMN tongue");
        sql.close();
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> other.run("ALTER TABLE browsed DROP COLUMN tongue") == 0);
    }

    @Test
    void analyzeAndVacuumOnlyCheckTheirNames() throws SQLException {
        sql.run("ANALYZE");
        sql.run("ANALYZE (VERBOSE, SKIP_LOCKED true) public.browsed (lang), browsed");
        sql.run("VACUUM FULL ANALYZE browsed");
        sql.refuses("42P01", "ANALYZE nothing");
        sql.refuses("42703", "ANALYZE browsed (nothing)");
        sql.run("BEGIN; ANALYZE browsed");
        sql.refuses("25001", "VACUUM");
    }

    @Test
    void aTabletThatIsOnlyReadDoesNotLookIdle() {
        await().atMost(TestCluster.PATIENCE).until(() -> {
            assertThat(sql.rows("SELECT lang FROM browsed WHERE id = 2")).isEqualTo("fi");
            return sql.rows(
                            "SELECT reads_per_second > 0 FROM minitable.tablets WHERE table_name = 'browsed' ORDER BY start_key NULLS FIRST")
                    .equals("f t");
        });
    }
}
