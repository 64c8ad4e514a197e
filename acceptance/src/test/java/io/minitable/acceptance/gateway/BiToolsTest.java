package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Replays the kinds of query that the PostgreSQL drivers of Grafana, Superset and Metabase build, on a sample. */
class BiToolsTest {
    private static final TestCluster cluster = TestCluster.shared();
    private static final String ON_SEARCH_PATH = """
            quote_ident(table_schema) IN (
              SELECT CASE WHEN trim(path[step]) = '"$user"' THEN user ELSE trim(path[step]) END
              FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                                   array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS step,
                   string_to_array(current_setting('search_path'), ',') path)""";

    @BeforeAll
    static void create() throws SQLException {
        cluster.execute("CREATE TABLE bi_visits (id integer PRIMARY KEY, at timestamptz, seconds bigint)", """
                INSERT INTO bi_visits VALUES (1, '2024-01-01 00:10Z', 1704067800), (2, '2024-01-01 00:20Z', 1704068400),
                    (3, '2024-01-01 01:00Z', 1704070800)""");
        cluster.createSamples("bi_visits", "100%");
    }

    private static List<String> rows(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0, "minitable@100pct");
                Statement statement = connection.createStatement()) {
            statement.execute("SET SESSION TIMEZONE TO 'UTC'; SET minitable.max_staleness = '1h'");
            return TestCluster.query(connection, sql).stream()
                    .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining("|")))
                    .toList();
        }
    }

    @Test
    void grafanaChecksHealthAndListsTablesAndColumns() throws SQLException {
        cluster.execute("-- ping", ";");
        assertThat(rows("SELECT current_setting('server_version_num')::int/100 as version"))
                .containsExactly("1500");
        assertThat(rows("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"))
                .isEmpty();
        assertThat(
                        rows(
                                "SELECT schema_name FROM information_schema.schemata WHERE schema_name NOT IN ('pg_catalog') ORDER BY 1"))
                .contains("public");
        assertThat(rows("""
                SELECT CASE WHEN %1$s THEN quote_ident(table_name) ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
                FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
                ORDER BY CASE WHEN %1$s THEN 0 ELSE 1 END, 1""".formatted(ON_SEARCH_PATH))).contains("bi_visits").doesNotContain("pg_class");
        for (String name : List.of("'bi_visits'", "'public.bi_visits'")) {
            assertThat(rows("""
                    SELECT quote_ident(column_name) AS "column", data_type FROM information_schema.columns
                    WHERE CASE WHEN array_length(parse_ident(%1$s), 1) = 2
                      THEN quote_ident(table_schema) = (parse_ident(%1$s))[1] AND quote_ident(table_name) = (parse_ident(%1$s))[2]
                      ELSE quote_ident(table_name) = %1$s AND %2$s END""".formatted(name, ON_SEARCH_PATH)))
                    .containsExactlyInAnyOrder("id|integer", "at|timestamp with time zone", "seconds|bigint");
        }
    }

    /** Go prints a step of 30 days with an exponent, and a time with up to nine decimals. */
    @Test
    void grafanasTimeMacrosDrawASeries() throws SQLException {
        String series = """
                SELECT floor(%1$s/%2$s)*%2$s AS "time", count(*) FROM bi_visits
                WHERE at BETWEEN '2024-01-01T00:00:00Z' AND '2024-01-02T00:00:00.123456789Z'
                  AND seconds >= 1704067200 AND seconds <= 1704153600000000000 GROUP BY 1 ORDER BY 1""";
        for (String time : List.of("extract(epoch from at)", "(seconds)")) {
            assertThat(rows(series.formatted(time, "3600"))).containsExactly("1704067200|2", "1704070800|1");
            assertThat(rows(series.formatted(time, "2.592e+06"))).containsExactly("1702944000|3");
            assertThat(rows(series.formatted(time, "0.5"))).hasSize(3).startsWith("1704067800.0|1");
        }
    }

    @Test
    void supersetsTimeGrainsDrawASeries() throws SQLException {
        for (String time : List.of("at", "(timestamp 'epoch' + seconds * interval '1 second')")) {
            assertThat(rows("""
                    SELECT to_char(DATE_TRUNC('hour', %1$s) + INTERVAL '30 minutes' * FLOOR(EXTRACT(MINUTE FROM %1$s) / 30), 'HH24:MI'),
                           COUNT(*) AS count FROM public.bi_visits
                    WHERE %1$s >= TO_TIMESTAMP('2024-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')
                      AND %1$s < TO_DATE('2024-01-02', 'YYYY-MM-DD') GROUP BY 1 ORDER BY count DESC LIMIT 10000""".formatted(time))).containsExactly("00:00|2", "01:00|1");
        }
    }

    @Test
    void metabaseSynchronizesTablesPrivilegesAndColumns() throws SQLException {
        assertThat(rows("""
                SELECT c.relname, d.description, NULLIF(s.n_live_tup, 0) FROM pg_catalog.pg_class c
                JOIN pg_catalog.pg_namespace n ON c.relnamespace = n.oid
                LEFT JOIN pg_catalog.pg_description d ON c.oid = d.objoid AND d.classoid = 'pg_class'::regclass
                LEFT JOIN pg_stat_user_tables s ON n.nspname = s.schemaname AND c.relname = s.relname
                WHERE n.nspname !~ '^pg_' AND c.relkind IN ('r', 'v')""")).contains("bi_visits|null|null");
        assertThat(rows("""
                SELECT tablename AS table,
                       pg_catalog.has_any_column_privilege(current_user, '"' || schemaname || '"."' || tablename || '"', 'select') AS select,
                       pg_catalog.has_table_privilege(current_user, '"' || schemaname || '"."' || tablename || '"', 'delete') AS delete
                FROM pg_catalog.pg_tables WHERE pg_catalog.has_schema_privilege(current_user, schemaname, 'usage')""")).contains("bi_visits|t|t");
        assertThat(rows("""
                SELECT c.column_name, FORMAT('%s', c.udt_name), k.column_name IS NOT NULL, is_identity, is_generated,
                       COL_DESCRIPTION(CAST(CAST(FORMAT('%I.%I', c.table_schema::text, c.table_name::text) AS regclass) AS oid), c.ordinal_position)
                FROM information_schema.columns c LEFT JOIN information_schema.key_column_usage k USING (table_name, column_name)
                WHERE c.table_name = 'bi_visits' ORDER BY c.ordinal_position""")).startsWith("id|int4|t|NO|NEVER|null", "at|timestamptz|f|NO|NEVER|null");
    }
}
