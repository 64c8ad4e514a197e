package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JdbcTest {
    private static final String TABLE = "j_pages";

    @AutoClose
    private Sql sql;

    @BeforeAll
    static void create() throws SQLException {
        TestCluster.shared()
                .execute(
                        "CREATE TABLE j_pages (path text, host varchar(80), size numeric(9,2) DEFAULT 0, seen timestamptz, PRIMARY KEY (host, path))");
    }

    @BeforeEach
    void connect() throws SQLException {
        sql = Sql.connect(0);
    }

    @Test
    void theDriverCanTurnABatchIntoAFewStatements() throws SQLException {
        sql.run("CREATE TABLE j_batch (id integer PRIMARY KEY)");
        String url = sql.connection().getMetaData().getURL();
        Properties rewrite = new Properties();
        rewrite.putAll(Map.of("user", "minitable", "reWriteBatchedInserts", "true"));
        try (Connection connection = DriverManager.getConnection(url, rewrite);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO j_batch VALUES (?)")) {
            for (int id = 0; id < 100; id++) {
                insert.setInt(1, id);
                insert.addBatch();
            }
            insert.executeBatch();
        }
        assertThat(sql.rows("SELECT count(*), count(DISTINCT _commit_ts) < 10 FROM j_batch"))
                .isEqualTo("100|t");
    }

    /** On the sixth run the driver names the statement and switches to binary values. */
    @Test
    void everyTypeSurvivesTenRunsOfEachStatement() throws SQLException {
        sql.run(
                "CREATE TABLE j_types (id integer PRIMARY KEY, a text, b smallint, c bigint, d real, e double precision, f numeric(12,4), g boolean, h date, i timestamp, j timestamptz, k bytea, l uuid)");
        List<Object> values = List.of(
                "例え'",
                (short) -2,
                Long.MIN_VALUE,
                1.1f,
                1e-300,
                new BigDecimal("-10000.0100"),
                true,
                LocalDate.of(1969, 7, 20),
                LocalDateTime.parse("2024-02-29T01:02:03.000004"),
                OffsetDateTime.parse("1999-12-31T23:59:59Z"),
                new byte[] {0, -1},
                new UUID(1, -2));
        try (PreparedStatement insert = sql.connection()
                        .prepareStatement("INSERT INTO j_types VALUES (?" + ", ?".repeat(values.size()) + ")");
                PreparedStatement select = sql.connection().prepareStatement("SELECT * FROM j_types WHERE id = ?");
                PreparedStatement delete = sql.connection().prepareStatement("DELETE FROM j_types WHERE id = ?")) {
            for (int run = 0; run < 10; run++) {
                for (PreparedStatement statement : List.of(insert, select, delete)) {
                    statement.setInt(1, run);
                }
                for (int i = 0; i < values.size(); i++) {
                    insert.setObject(i + 2, values.get(i));
                }
                assertThat(insert.executeUpdate()).isEqualTo(1);
                ResultSet row = select.executeQuery();
                assertThat(row.next()).isTrue();
                for (int i = 0; i < values.size(); i++) {
                    assertThat(
                                    values.get(i) instanceof byte[]
                                            ? row.getBytes(i + 2)
                                            : row.getObject(i + 2, values.get(i).getClass()))
                            .isEqualTo(values.get(i));
                }
                assertThat(delete.executeUpdate()).isEqualTo(1);
            }
            sql.run("ALTER TABLE j_types ADD COLUMN m integer");
            assertThat(select.executeQuery().getMetaData().getColumnCount()).isEqualTo(values.size() + 2);
        }
    }

    @Test
    void metadataDescribesTablesColumnsAndKeys() throws SQLException {
        DatabaseMetaData data = sql.connection().getMetaData();
        for (int run = 0; run < 10; run++) {
            assertThat(pick(data.getTables(null, "public", "j\\_pag%", new String[] {"TABLE"}), "TABLE_NAME"))
                    .containsExactly(TABLE);
            assertThat(pick(data.getColumns(null, "public", TABLE, "%"), "COLUMN_NAME", "DATA_TYPE", "IS_NULLABLE"))
                    .containsExactly(
                            "path " + Types.VARCHAR + " NO",
                            "host " + Types.VARCHAR + " NO",
                            "size " + Types.NUMERIC + " YES",
                            "seen " + Types.TIMESTAMP + " YES");
            assertThat(pick(data.getPrimaryKeys(null, "public", TABLE), "COLUMN_NAME", "KEY_SEQ"))
                    .containsExactly("host 1", "path 2");
        }
        assertThat(pick(data.getColumns(null, null, TABLE, "size"), "COLUMN_SIZE", "DECIMAL_DIGITS", "COLUMN_DEF"))
                .containsExactly("9 2 0.00");
        assertThat(pick(data.getIndexInfo(null, "public", TABLE, false, true), "INDEX_NAME", "COLUMN_NAME"))
                .containsExactly("j_pages_pkey host", "j_pages_pkey path");
        assertThat(pick(data.getBestRowIdentifier(null, "public", TABLE, 0, false), "COLUMN_NAME"))
                .containsExactlyInAnyOrder("host", "path");
        assertThat(pick(data.getImportedKeys(null, "public", TABLE), "FK_NAME")).isEmpty();
        assertThat(pick(data.getExportedKeys(null, "public", TABLE), "FK_NAME")).isEmpty();
        assertThat(pick(data.getProcedures(null, "public", "%"), "PROCEDURE_NAME"))
                .isEmpty();
        // Other tests make functions on the same cluster. Those of users, and no others, are in SQL.
        sql.run("CREATE FUNCTION j_one() RETURNS int RETURN 1");
        List<List<String>> ofUsers = TestCluster.query(
                sql.connection(),
                "SELECT proname FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang WHERE lanname = 'sql'");
        assertThat(pick(data.getFunctions(null, "public", "%"), "FUNCTION_NAME"))
                .contains("j_one")
                .containsExactlyInAnyOrderElementsOf(
                        ofUsers.stream().map(List::getFirst).toList());
        assertThat(pick(data.getSchemas(), "TABLE_SCHEM")).contains("public", "minitable");
        assertThat(pick(data.getCatalogs(), "TABLE_CAT")).contains("minitable");
        assertThat(pick(data.getTypeInfo(), "TYPE_NAME")).contains("int8", "timestamptz");
        assertThat(data.getSQLKeywords()).contains("ilike");
        assertThat(data.getMaxColumnNameLength()).isEqualTo(63);
        assertThat(data.getDefaultTransactionIsolation()).isEqualTo(java.sql.Connection.TRANSACTION_READ_COMMITTED);
    }

    /** These columns of each row, with a space between them. */
    private static List<String> pick(ResultSet rows, String... columns) throws SQLException {
        List<String> picked = new ArrayList<>();
        try (rows) {
            while (rows.next()) {
                StringJoiner row = new StringJoiner(" ");
                for (String column : columns) {
                    row.add(rows.getString(column));
                }
                picked.add(row.toString());
            }
        }
        return picked;
    }
}
