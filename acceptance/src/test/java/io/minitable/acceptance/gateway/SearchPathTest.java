package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A name means the same object to every kind of statement, and no object that the session does not see. */
class SearchPathTest {
    @Test
    void noStatementReachesAnObjectThatIsOffThePath() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE unseen AS SELECT 1 n");
            sql.run("CREATE FUNCTION unseen_next(x int) RETURNS int RETURN x + 1");
            sql.run("CREATE VIEW unseen_view AS SELECT unseen_next(n) FROM unseen");
            sql.run("SET search_path = staging");

            sql.run("DROP VIEW IF EXISTS unseen_view");
            sql.run("DROP TABLE IF EXISTS unseen CASCADE");
            sql.run("DROP TABLE IF EXISTS staging.unseen CASCADE");
            sql.run("DROP FUNCTION IF EXISTS unseen_next CASCADE");
            sql.run("ALTER TABLE IF EXISTS unseen DROP n CASCADE");
            sql.run("ALTER TABLE IF EXISTS unseen RENAME TO other");
            sql.refuses("42P01", "TRUNCATE unseen");
            Sql.fails("42P01", () -> sql.copy("COPY unseen FROM STDIN", "5\n"));
            sql.refuses("3F000", "CREATE TABLE homeless (n int)");
            sql.refuses("3F000", "CREATE OR REPLACE VIEW unseen_view AS SELECT 0 unseen_next");
            sql.refuses("3F000", "CREATE OR REPLACE FUNCTION unseen_next(x int) RETURNS int RETURN 0");
            sql.run("ALTER TABLE public.unseen RENAME TO still_unseen");

            assertThat(sql.rows("SELECT * FROM public.unseen_view")).isEqualTo("2");
        }
    }

    @Test
    void aNameInAnotherDatabaseIsRefused() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE only_here AS SELECT 1 n");

            sql.refuses("0A000", "DELETE FROM staging.public.only_here");
            sql.refuses("0A000", "DROP TABLE IF EXISTS staging.public.only_here");
            sql.refuses("0A000", "CREATE VIEW from_afar AS SELECT * FROM staging.public.only_here");
            sql.refuses("0A000", "DELETE FROM only_here WHERE staging.public.only_here.n = 1");
            sql.refuses("0A000", "SELECT staging.public.only_here.* FROM only_here");
            sql.refuses("42P01", "SELECT staging.only_here.n FROM only_here");

            assertThat(sql.rows("SELECT * FROM minitable.public.only_here")).isEqualTo("1");
        }
    }

    @Test
    void thePathOrdersTemporaryAndLastingTables() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE twins (n int)");
            sql.run("SET search_path = pg_temp, public");
            sql.run("CREATE TABLE twins AS SELECT 1 n");
            sql.run("SET search_path = public, pg_temp");

            sql.run("INSERT INTO twins VALUES (2)");
            assertThat(sql.rows("SELECT n FROM public.twins")).isEqualTo("2");
            sql.run("DROP TABLE twins");
            assertThat(sql.rows("SELECT n FROM twins")).isEqualTo("1");
        }
    }

    @Test
    void aViewKeepsTheSystemTableThatItWasMadeOver() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("SET search_path = public, minitable");
            sql.run("CREATE VIEW has_nodes AS SELECT count(*) > 0 AS has FROM nodes");
            sql.run("RESET search_path");
            sql.run("CREATE TEMP TABLE nodes (n int)");

            assertThat(sql.rows("SELECT * FROM has_nodes")).isEqualTo("t");
        }
    }

    @Test
    void aRegclassLiteralKeepsToItsTableInAViewOrAFunction() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE classed (n int)");
            sql.run("CREATE FUNCTION class_of() RETURNS bigint RETURN 'classed'::regclass::oid::bigint");
            sql.run("""
                    CREATE VIEW classes AS SELECT 'classed'::regclass::text AS one,
                        ('{public.classed}'::regclass[])[1]::text AS listed, class_of()::oid::regclass::text AS called""");
            sql.run("ALTER TABLE classed RENAME TO reclassed; CREATE TEMP TABLE classed (n int)");

            assertThat(sql.rows("SELECT * FROM classes")).isEqualTo("reclassed|reclassed|reclassed");
            sql.refuses("2BP01", "DROP TABLE reclassed");
            sql.run("DROP TABLE reclassed CASCADE");
        }
    }

    @Test
    void namesOnThePathAreFoldedUnlessTheyAreQuoted() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("SELECT set_config('search_path', 'PUBLIC, \"Minitable\"', false)");
            assertThat(sql.rows("SELECT current_schemas(false)")).isEqualTo("{public}");

            sql.run("SET search_path = 'Public', \"PUBLIC\", MINITABLE");
            assertThat(sql.rows("SELECT current_schemas(false)")).isEqualTo("{minitable}");
        }
    }

    @Test
    void aNewDefaultCallsOnlyWhatItsSessionSees() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE FUNCTION off_path() RETURNS int RETURN 7");
            sql.run("CREATE TABLE calls_off_path (id int, n int DEFAULT off_path())");
            sql.run("SET search_path = staging");

            sql.refuses("42883", "ALTER TABLE public.calls_off_path ALTER id SET DEFAULT off_path()");
            sql.run("ALTER TABLE public.calls_off_path ALTER id SET DEFAULT public.off_path()");

            assertThat(sql.rows("INSERT INTO public.calls_off_path DEFAULT VALUES RETURNING *"))
                    .isEqualTo("7|7");
        }
    }

    @Test
    void aBlockThatDropsATemporaryTableSeesTheLastingOne() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE uncovered (n int); CREATE TEMP TABLE uncovered (n int)");

            sql.run("BEGIN; DROP TABLE uncovered; INSERT INTO uncovered VALUES (1); COMMIT");

            assertThat(sql.rows("SELECT n FROM public.uncovered")).isEqualTo("1");
        }
    }

    @Test
    void aPreparedWriteLeavesADiscardedTable() throws SQLException {
        try (Sql sql = Sql.connect(0);
                PreparedStatement insert = sql.prepare("INSERT INTO hidden VALUES (?)")) {
            sql.run("CREATE TABLE hidden (n int PRIMARY KEY)");
            for (int n = 1; n <= 5; n++) {
                sql.run("CREATE TEMP TABLE hidden (n int PRIMARY KEY)");
                for (int repeat = 1; repeat <= 3; repeat++) {
                    Sql.update(insert, -repeat);
                }
                sql.run("DISCARD TEMP");
                Sql.update(insert, n);
            }
            assertThat(sql.rows("SELECT n FROM hidden ORDER BY 1")).isEqualTo("1 2 3 4 5");
        }
    }

    @Test
    void aDiscardIsNeitherSkippedNorPassedOffAsUndone() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TEMP TABLE scrap AS SELECT 1");
            sql.refuses("40003", "DISCARD TEMP; SELECT 1 / 0");

            sql.run("BEGIN");
            sql.run("CREATE TEMP TABLE scrap (n int)");
            sql.refuses("25001", "DISCARD TEMP");
        }
    }
}
