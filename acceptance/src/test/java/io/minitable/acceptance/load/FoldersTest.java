package io.minitable.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import io.minitable.cli.load.ExportCommand;
import io.minitable.cli.load.ImportCommand;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.node.Commands;
import io.minitable.sql.function.Sql;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** {@code import} of folders, and {@code export}. */
class FoldersTest {
    private final TestCluster cluster = TestCluster.shared();

    @TempDir
    Path folder;

    private String run(int status, Callable<Integer> command, Path path, String table, String... options) {
        var output = new StringWriter();
        String[] arguments = Stream.concat(
                        Stream.of(path.toString(), "--table", table, "--port", "" + cluster.sqlPort()),
                        Stream.of(options))
                .toArray(String[]::new);
        assertThat(Commands.of(command)
                        .setOut(new PrintWriter(output))
                        .setErr(new PrintWriter(output))
                        .execute(arguments))
                .as("%s", output)
                .isEqualTo(status);
        return output.toString();
    }

    private void write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }

    @Test
    void aPartitionedFolderLoadsWithoutItsBookkeepingAndCanBeRepeated() throws IOException, SQLException {
        cluster.execute("CREATE TABLE folder_pages (id int PRIMARY KEY, lang text DEFAULT 'eng', _day int)");
        try (Engine engine = Engine.open(folder, 64 << 20, 1);
                EngineSession session = engine.session()) {
            session.execute(
                    "COPY (SELECT i AS id, ['deu', 'a b/c', NULL][i % 3 + 1] AS lang, i % 2 AS _day FROM range(600) t(i)) TO "
                            + Sql.text(engine.directory().resolve("crawl").toString())
                            + " (FORMAT parquet, PARTITION_BY (lang, _day))");
        }
        write("crawl/_SUCCESS", "");
        write("crawl/lang=deu/.part.parquet.crc", "");
        write("crawl/_temporary/0/part.csv", "id\n-1\n");
        Path crawl = folder.resolve("crawl");

        assertThat(run(0, new ImportCommand(), crawl, "folder_pages")).contains("600 rows of 6 files");
        assertThat(run(1, new ImportCommand(), crawl, "folder_pages")).contains("duplicate key", "--replace");
        cluster.execute("DELETE FROM folder_pages WHERE id < 50", "UPDATE folder_pages SET lang = 'x' WHERE id < 99");
        run(0, new ImportCommand(), crawl, "folder_pages", "--replace");

        assertThat(cluster.value("SELECT count(*) FROM folder_pages WHERE _day = id % 2"
                        + " AND lang IS NOT DISTINCT FROM (ARRAY['deu', 'a b/c', NULL])[id % 3 + 1]"))
                .isEqualTo("600");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | b.csv               | id/x | b.csv: line 2                        | 1 of 3 files were imported. | 1
            2 | b.md                | id/2 | does not say what kind of file it is | Nothing was written.        | 0
            3 | rank=1/b.csv        | id/2 | has no column "rank"                 | Nothing was written.        | 0
            4 | _delta_log/000.json | {}   | Delta                                | plain Parquet               | 0
            """)
    void aBadFileStopsTheImportWhichSaysWhatWasWritten(
            int number, String name, String text, String cause, String outcome, String rows)
            throws IOException, SQLException {
        String table = "folder_bad_" + number;
        cluster.execute("CREATE TABLE " + table + " (id int PRIMARY KEY)");
        write("a.csv", "id\n1\n");
        write(name, text.replace('/', '\n'));
        write("z.csv", "id\n3\n");

        assertThat(run(1, new ImportCommand(), folder, table, "--jobs", "1")).contains(cause, outcome);

        assertThat(cluster.value("SELECT count(*) FROM " + table)).isEqualTo(rows);
    }

    @Test
    void everyTypeComesBackFromAnExportAsItWas() throws SQLException {
        String columns = """
                (id bigint PRIMARY KEY, "a ""b?" text, v varchar(5), c char(3), s smallint, i int, r real, d float8, n numeric(38,10), ok boolean,
                day date, ts timestamp, tz timestamptz, raw bytea, u uuid, j jsonb, texts text[], ns numeric(38,2)[], tzs timestamptz[], raws bytea[])""";
        cluster.execute(
                "CREATE TABLE export_types " + columns,
                "CREATE TABLE export_copy " + columns,
                """
                INSERT INTO export_types VALUES (1, e'é\\t"\\\\N', '', 'x', -32768, 7, 0.1, 'NaN', 1234567890123456789012345678.0123456789, true,
                '0044-03-15 BC', '1500-03-01 01:02:03.000004', '9999-12-31 23:59:59+00', '\\x00ff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
                '{"a": [1.50, null]}', '{"x y",NULL,"NULL",""}', '{123456789012345678901234567890.25,NULL}', '{"2024-01-01 00:00:00+09"}', ARRAY['\\x00ff'::bytea, '', NULL])
                """,
                "INSERT INTO export_types (id, d, j) VALUES (2, 1e-300, '\"text\"'), (3, '-Infinity', 'null')");
        Path out = folder.resolve("new/out");

        assertThat(run(0, new ExportCommand(), out, "export_types", "--time-zone", "Asia/Tokyo"))
                .contains("3 rows to 1 file");
        run(0, new ImportCommand(), out, "export_copy", "--time-zone", "Europe/Paris");

        assertThat(cluster.query("SELECT * FROM export_copy ORDER BY id"))
                .isEqualTo(cluster.query("SELECT * FROM export_types ORDER BY id"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | real        | {-0}
            2 | real        | {-0,0,0.1,NaN,-Infinity,NULL}
            3 | float8      | {-0,0,1e-300,NaN,Infinity}
            4 | date        | {"0044-03-15 BC",NULL,2024-02-29}
            5 | timestamp   | {"0044-03-15 01:02:03.5 BC"}
            6 | timestamptz | {"0044-03-15 01:02:03+00 BC"}
            7 | date        | {12000-01-01}
            8 | timestamp   | {"12000-01-01 01:02:00"}
            9 | timestamptz | {"12000-01-01 01:02:03.5+00"}
            """)
    void anArraysElementsComeBackFromAnExportAsTheyWere(int number, String type, String array)
            throws IOException, SQLException {
        String table = "export_array_" + number;
        cluster.execute(
                "CREATE TABLE " + table + " (id int PRIMARY KEY, d " + type + "[])",
                "INSERT INTO " + table + " VALUES (1, '" + array + "')");
        assertThat(cluster.value("SELECT d FROM " + table)).as("as inserted").isEqualTo(array);
        try (Connection connection = cluster.connect()) {
            var copied = new StringWriter();
            connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY " + table + " TO STDOUT", copied);
            assertThat(copied).hasToString("1\t" + array + "\n");
        }

        run(0, new ExportCommand(), folder.resolve("out"), table);
        cluster.execute("UPDATE " + table + " SET d = NULL");
        run(0, new ImportCommand(), folder.resolve("out"), table, "--replace");

        assertThat(cluster.value("SELECT d FROM " + table)).isEqualTo(array);
    }

    @Test
    void aTableIsExportedInPartsAndASampleWithItsWatermark() throws SQLException {
        cluster.execute(
                "CREATE TABLE export_pages (id int PRIMARY KEY, body text) WITH (tablet_splits = '{1000,2000}')",
                "CREATE TABLE export_sampled (id int PRIMARY KEY, body text)",
                "CREATE TABLE export_whole (id int PRIMARY KEY, body text)",
                "INSERT INTO export_pages SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, 3000) i");
        cluster.createSamples("export_pages", "10%");

        assertThat(run(0, new ExportCommand(), folder.resolve("all"), "export_pages", "--part-size", "1"))
                .contains("3000 rows to 3 files");
        assertThat(run(0, new ExportCommand(), folder.resolve("some"), "export_pages", "--sample", "10%"))
                .contains("watermark=");

        run(0, new ImportCommand(), folder.resolve("all"), "export_whole");
        run(0, new ImportCommand(), folder.resolve("some"), "export_sampled");
        assertThat(rowsOf("export_whole")).isEqualTo(rowsOf("export_pages"));
        assertThat(rowsOf("export_sampled")).isNotEmpty().isEqualTo(rowsOf("export_pages TABLESAMPLE BERNOULLI (10)"));
    }

    private List<List<String>> rowsOf(String from) throws SQLException {
        return cluster.query("SELECT id, md5(body) FROM " + from + " ORDER BY id");
    }

    @Test
    void aTableWithoutAKeyGoesInAndOutButCannotBeReplaced() throws IOException, SQLException {
        cluster.execute("CREATE TABLE folder_keyless (n int)");
        write("in/a.csv", "n\n1\n1\n");
        run(0, new ImportCommand(), folder.resolve("in"), "folder_keyless");
        run(0, new ExportCommand(), folder.resolve("out"), "folder_keyless");

        assertThat(run(1, new ImportCommand(), folder.resolve("out"), "folder_keyless", "--replace"))
                .contains("no primary key");
        run(0, new ImportCommand(), folder.resolve("out"), "folder_keyless");

        assertThat(cluster.value("SELECT sum(n) FROM folder_keyless")).isEqualTo("4");
    }

    @Test
    void aReaderExportsWithinItsCeilingsButNeverASampleInPlaceOfTheTable() throws SQLException {
        cluster.execute(
                "CREATE TABLE export_read (id int PRIMARY KEY)",
                "CREATE VIEW export_view AS SELECT id / 3.0 AS third FROM export_read",
                "INSERT INTO export_read VALUES (1)",
                "CREATE USER export_reader",
                "ALTER ROLE export_reader SET statement_timeout = '4min'");
        assertThat(run(0, new ExportCommand(), folder.resolve("a"), "export_view", "--user", "export_reader"))
                .contains("1 row");

        cluster.execute("ALTER ROLE export_reader SET minitable.sample = '1%'");
        assertThat(run(1, new ExportCommand(), folder.resolve("b"), "export_read", "--user", "export_reader"))
                .contains("minitable.sample");
        cluster.execute("DROP USER export_reader", "DROP VIEW export_view");
    }

    @Test
    void aFailedExportLeavesNothingAndNoneOverwritesAFolder() throws SQLException {
        cluster.execute("CREATE TABLE export_empty (id int PRIMARY KEY)");
        Path out = folder.resolve("out");

        assertThat(run(1, new ExportCommand(), out, "export_missing")).contains("does not exist");
        assertThat(run(1, new ExportCommand(), out, "export_empty", "--sample", "1%"))
                .contains("no ready sample");
        assertThat(folder).isEmptyDirectory();

        assertThat(run(0, new ExportCommand(), out, "export_empty")).contains("0 rows to 1 file");
        assertThat(run(1, new ExportCommand(), out, "export_empty")).contains("exists already");
    }

    @Test
    void generatedColumnsComeBackFromAnExportAndACopy() throws IOException, SQLException {
        String table = "export_generated";
        cluster.execute(
                "CREATE TABLE " + table
                        + " (url text PRIMARY KEY, host text GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED, n int)",
                "INSERT INTO " + table + " (url, n) VALUES ('a/1', 1)");
        try (Connection connection = cluster.connect()) {
            run(0, new ExportCommand(), folder.resolve("out"), table);
            cluster.execute("TRUNCATE " + table);
            run(0, new ImportCommand(), folder.resolve("out"), table);
            var copies = connection.unwrap(PGConnection.class).getCopyAPI();
            var copied = new StringWriter();
            copies.copyIn("COPY " + table + " FROM STDIN", new StringReader("b/2\t2\n"));
            copies.copyOut("COPY " + table + " TO STDOUT", copied);

            assertThat(copied).hasToString("a/1\t1\nb/2\t2\n");
            assertThatThrownBy(() ->
                            copies.copyIn("COPY " + table + " (url, host) FROM STDIN", new StringReader("c\tc\n")))
                    .hasFieldOrPropertyWithValue("SQLState", "42P10");
            assertThat(cluster.value("SELECT string_agg(host, ',' ORDER BY n) FROM " + table))
                    .isEqualTo("a,b");
        } finally {
            cluster.execute("DROP TABLE " + table);
        }
    }
}
