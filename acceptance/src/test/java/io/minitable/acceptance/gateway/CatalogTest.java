package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import org.jooq.codegen.GenerationTool;
import org.jooq.meta.jaxb.Configuration;
import org.jooq.meta.jaxb.Database;
import org.jooq.meta.jaxb.Generator;
import org.jooq.meta.jaxb.Logging;
import org.jooq.meta.jaxb.OnError;
import org.jooq.meta.jaxb.Target;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What drivers and code generators learn from the catalog. */
class CatalogTest {
    private static final TestCluster cluster = TestCluster.shared();

    @BeforeAll
    static void create() throws SQLException {
        cluster.execute(
                "CREATE TABLE listed (id integer PRIMARY KEY, lang varchar(15), price numeric(10, 2), at timestamptz)");
    }

    private static List<String> rows(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0, "minitable")) {
            return TestCluster.query(connection, sql).stream()
                    .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining("|")))
                    .toList();
        }
    }

    /** Npgsql, the driver of Power BI and Excel, drops any type that this join loses. */
    @Test
    void everyTypeHasAReceiveFunction() throws SQLException {
        assertThat(rows("SELECT t.typname, p.proname FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive"))
                .hasSameSizeAs(rows("SELECT oid FROM pg_type"))
                .contains("int4|int4recv", "_int4|array_recv", "date|date_recv", "oidvector|oidvectorrecv");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            SELECT character_set_name FROM information_schema.character_sets => UTF8
            SELECT 3::information_schema.cardinal_number, 'NO'::information_schema.yes_or_no => 3|NO
            SELECT 23 = ANY ('{text,integer}'::regtype[]), 20 = ANY ('{text,integer}'::regtype[]) => t|f
            SELECT inet_server_addr(), inet_server_port() <> inet_client_port() => 127.0.0.1|t
            SELECT current_setting('block_size') => 8192
            SELECT abbrev, utc_offset::text, is_dst FROM pg_timezone_names WHERE name = 'Asia/Tokyo' => JST|09:00:00|f
            SELECT typalign, typinput FROM pg_type WHERE typname = '_int8' => d|array_in
            SELECT count(*) FROM information_schema.routines JOIN information_schema.parameters USING (specific_name) => 0
            """)
    void answersAsPostgresDoes(String query, String expected) throws SQLException {
        assertThat(rows(query)).containsExactly(expected);
    }

    @Test
    void theStandardsHelpersAgreeWithItsViews() throws SQLException {
        String measures = List.of(
                        "char_max_length",
                        "char_octet_length",
                        "numeric_precision",
                        "numeric_scale",
                        "datetime_precision")
                .stream()
                .map(name -> "information_schema._pg_" + name
                        + "(information_schema._pg_truetypid(a.*, t.*), information_schema._pg_truetypmod(a.*, t.*))")
                .collect(Collectors.joining(", "));
        assertThat(rows("SELECT " + measures + """
                 FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid WHERE attrelid = 'listed'::regclass ORDER BY attnum"""))
                .containsExactly(
                        "null|null|32|0|null", "15|60|null|null|null", "null|null|10|2|null", "null|null|null|null|6")
                .isEqualTo(rows("""
                        SELECT character_maximum_length, character_octet_length, numeric_precision, numeric_scale, datetime_precision
                        FROM information_schema.columns WHERE table_name = 'listed' ORDER BY ordinal_position"""));
    }

    @Test
    void resultColumnsNameTheirTable() throws SQLException {
        try (Connection connection = cluster.connect(0, "minitable");
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT id, language, id + 1 FROM (SELECT lang AS language, id FROM listed) l GROUP BY 1, 2 ORDER BY 2")) {
            ResultSetMetaData columns = result.getMetaData();
            assertThat(List.of(columns.getTableName(1), columns.getTableName(2), columns.getTableName(3)))
                    .containsExactly("listed", "listed", "");
            assertThat(columns.isNullable(1)).isEqualTo(ResultSetMetaData.columnNoNulls);
            assertThat(columns.isNullable(2)).isEqualTo(ResultSetMetaData.columnNullable);
            assertThat(columns.getPrecision(2)).isEqualTo(15);
        }
    }

    @Test
    void jooqGeneratesClasses(@TempDir Path folder) throws Exception {
        try (Connection connection = cluster.connect(0, "minitable")) {
            GenerationTool tool = new GenerationTool();
            tool.setConnection(connection);
            tool.run(new Configuration()
                    .withOnError(OnError.FAIL)
                    .withLogging(Logging.WARN)
                    .withGenerator(new Generator()
                            .withDatabase(
                                    new Database().withInputSchema("public").withIncludes("listed"))
                            .withTarget(new Target().withPackageName("made").withDirectory(folder.toString()))));
        }
        assertThat(folder.resolve("made/tables/Listed.java"))
                .content()
                .contains("SQLDataType.INTEGER.nullable(false)", "SQLDataType.VARCHAR(15)", "Keys.LISTED_PKEY");
    }
}
