package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Views, functions and defaults keep the meaning that they were made with. */
class StoredCallsTest {
    @Test
    void aLaterOverloadTakesNoStoredCall() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE FUNCTION kilo(x bigint) RETURNS bigint RETURN x * 1000");
            sql.run("CREATE FUNCTION mega(x int) RETURNS bigint RETURN kilo(x) * 1000");
            sql.run("CREATE VIEW kilos AS SELECT kilo(2), mega(3)");

            sql.run("CREATE FUNCTION kilo(x int) RETURNS text RETURN 'other'");

            assertThat(sql.rows("SELECT *, kilo(1) FROM kilos")).isEqualTo("2000|3000000|other");
            sql.run("CREATE OR REPLACE FUNCTION kilo(x bigint) RETURNS bigint RETURN x * 1024");
            assertThat(sql.rows("SELECT * FROM kilos")).isEqualTo("2048|3072000");
            sql.refuses("42P17", "CREATE OR REPLACE FUNCTION kilo(x bigint) RETURNS bigint RETURN mega(1)");
        }
    }

    @Test
    void nobodyOverloadsAFunctionThatTheyCouldNotReplace() throws SQLException {
        try (Sql admin = Sql.connect(0)) {
            admin.run("CREATE FUNCTION doubled(x bigint) RETURNS bigint RETURN x * 2");
            admin.run("CREATE ROLE overloader");
            admin.run("GRANT CREATE ON SCHEMA public TO overloader");
            try (var user = new Sql(DriverManager.getConnection(
                    "jdbc:postgresql://127.0.0.1:" + TestCluster.shared().sqlPort() + "/minitable",
                    "overloader",
                    ""))) {
                user.refuses("42501", "CREATE FUNCTION doubled(x int) RETURNS bigint RETURN 0");
                user.refuses("0A000", "CREATE FUNCTION format_type(a int, b int) RETURNS text RETURN ''");
                user.run("CREATE FUNCTION doubled(x int, y int) RETURNS int RETURN 2 * (x + y)");
                user.run("CREATE FUNCTION doubled(x text, y text) RETURNS text RETURN x || x || y || y");
                assertThat(user.rows("SELECT doubled(1), doubled(1, 2)")).isEqualTo("2|6");
            }
        }
    }

    @Test
    void onlyAQuotedBodyReadsItsTimesInTheCallersZone() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("SET TIME ZONE 'UTC'");
            sql.run("CREATE FUNCTION fixed_day() RETURNS timestamptz RETURN '2026-01-02'");
            sql.run(
                    "CREATE FUNCTION local_day() RETURNS timestamptz AS $$SELECT '2026-01-02'::timestamptz$$ LANGUAGE sql");
            sql.run("CREATE VIEW both_days AS SELECT fixed_day(), local_day()");
            sql.run("SET TIME ZONE 'America/New_York'");

            assertThat(sql.rows("SELECT fixed_day()::text, local_day()::text"))
                    .isEqualTo("2026-01-01 19:00:00-05|2026-01-02 00:00:00-05")
                    .isEqualTo(sql.rows("SELECT fixed_day::text, local_day::text FROM both_days"));
        }
    }

    @Test
    void aDefaultKeepsItsFunction() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE FUNCTION starting(x bigint) RETURNS bigint RETURN x + 1");
            sql.run(
                    "CREATE TABLE started (id int PRIMARY KEY, a bigint DEFAULT starting(1), b bigint DEFAULT starting(2))");

            sql.refuses("0A000", "CREATE FUNCTION starting(x int) RETURNS bigint RETURN 0");
            sql.run("CREATE FUNCTION starting(x text) RETURNS bigint RETURN 0");
            sql.refuses("2BP01", "DROP FUNCTION starting(bigint)");
            sql.run("SET search_path = ''");
            sql.run("INSERT INTO public.started VALUES (1)");
            sql.run("DROP FUNCTION public.starting(bigint) CASCADE");
            sql.run("INSERT INTO public.started VALUES (2)");

            assertThat(sql.rows("SELECT * FROM public.started ORDER BY 1")).isEqualTo("1|2|3 2|null|null");
        }
    }
}
