package io.minitable.acceptance.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.minitable.acceptance.TestCluster;
import io.minitable.cli.load.ImportCommand;
import io.minitable.engine.Engine;
import io.minitable.engine.EngineSession;
import io.minitable.engine.Sql;
import io.minitable.node.Commands;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ImportTest {
    private static final AtomicInteger TABLES = new AtomicInteger();
    private static final String HEADER = "url,page_title,score,seen\n";
    private static final String CSV = HEADER + "a,\"Café, \"\"two\"\"\nlines \\N\",1234.5,2024-02-01\nb,\"\",,\n";
    private static final List<List<String>> ROWS = List.of(
            Arrays.asList("a", "Café, \"two\"\nlines \\N", "1234.5", "2024-02-01", "200"),
            Arrays.asList("b", "", null, null, "200"));

    private final TestCluster cluster = TestCluster.shared();
    private final String table = "imported_" + TABLES.incrementAndGet();
    private final StringWriter output = new StringWriter();

    @TempDir
    Path folder;

    @BeforeEach
    void createTable() throws SQLException {
        cluster.execute(
                "CREATE TABLE " + table
                        + " (url text PRIMARY KEY, page_title text, score double precision, seen date, status integer DEFAULT 200)");
    }

    @AfterEach
    void dropTable() throws SQLException {
        cluster.execute("DROP TABLE " + table);
    }

    private int run(Path file, String options) {
        List<String> arguments =
                new ArrayList<>(List.of(file.toString(), "--table", table, "--port", "" + cluster.sqlPort()));
        arguments.addAll(options.isEmpty() ? List.of() : List.of(options.split(" ")));
        return Commands.of(new ImportCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments.toArray(String[]::new));
    }

    private void assertLoads(Path file, String options) throws SQLException {
        assertThat(run(file, options)).as("%s", output).isZero();
        assertThat(output.toString()).startsWith("Imported 2 rows");
        assertThat(cluster.query("SELECT * FROM " + table + " ORDER BY url")).isEqualTo(ROWS);
    }

    private static Arguments file(String description, String name, String text, String more) {
        return argumentSet(description, name, text.getBytes(UTF_8), more);
    }

    static Stream<Arguments> goodFiles() {
        return Stream.of(
                file("plain", "f.csv", CSV, ""),
                file(
                        "from a spreadsheet",
                        "f.csv",
                        "\uFEFFsep=;\r\nPages, by title\r\n\r\nURL;Page Title;Score;Seen;\r\n;;;;\r\n"
                                + "a;\"Café, \"\"two\"\"\nlines \\N\";1.234,5;01.02.2024;\r\n\r\nb;\"\";;;",
                        "--decimal-comma --date-order dmy"),
                file(
                        "from a data frame, with its row labels",
                        "f.csv",
                        "," + CSV.replace("\na,", "\n0,a,").replace("\nb,", "\n1,b,"),
                        "--skip-unknown-columns"),
                argumentSet("UTF-16", "f.csv", CSV.getBytes(UTF_16), ""),
                argumentSet("Latin-1", "f.csv", CSV.getBytes(ISO_8859_1), "--encoding latin1"),
                file(
                        "tabs and no header",
                        "f.tsv",
                        "NA\tb\t\"\"\tNA\n2024-02-01\ta\t\"Café, \"\"two\"\"\nlines \\N\"\t1,234.5\n",
                        "--columns seen,url,page_title,score --null NA --grouped-digits"),
                file("JSON Lines", "f.jsonl", """
                        {"url": "a", "page_title": "Caf\\u00e9, \\"two\\"\\nlines \\\\N", "score": 1234.5, "seen": "2024-02-01", "status": 200.0}

                        {"page_title": "", "url": "b", "score": null, "other": [1]}
                        """, "--skip-unknown-columns"));
    }

    @ParameterizedTest
    @MethodSource("goodFiles")
    void aFileLoadsHoweverItWasSaved(String name, byte[] bytes, String options) throws IOException, SQLException {
        assertLoads(Files.write(folder.resolve(name), bytes), options);
    }

    @Test
    void aGzippedFileLoads() throws IOException, SQLException {
        Path file = folder.resolve("f.csv.gz");
        try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(CSV.getBytes(UTF_8));
        }

        assertLoads(file, "");
    }

    @Test
    void aParquetFileLoadsWhateverItsName() throws IOException, SQLException {
        try (Engine engine = Engine.open(folder, 64 << 20, 1);
                EngineSession session = engine.session()) {
            session.execute(
                    "COPY (FROM (VALUES ('a', " + Sql.text(ROWS.getFirst().get(1))
                            + ", 1234.5::DOUBLE, DATE '2024-02-01'), ('b', '', NULL, NULL)) AS t(url, page_title, score, seen)) TO "
                            + Sql.text(engine.directory().resolve("f.parquet").toString()));
        }

        assertLoads(Files.move(folder.resolve("f.parquet"), folder.resolve("it's [1]*.parquet")), "");
    }

    @Test
    void aZeroByteInParquetTextShiftsNoColumn() throws IOException, SQLException {
        try (Engine engine = Engine.open(folder, 64 << 20, 1);
                EngineSession session = engine.session()) {
            session.execute("COPY (SELECT 'a' || chr(0) || '=b' AS url, NULL AS page_title) TO "
                    + Sql.text(engine.directory().resolve("made.parquet").toString()));
        }

        aBadFileNamesItsLineAndCauseAndWritesNothing(
                "f.parquet", Files.readAllBytes(folder.resolve("made.parquet")), "row 1: a value has a zero byte");
    }

    static Stream<Arguments> badFiles() {
        String manyRows =
                IntStream.range(0, 20_000).mapToObj(i -> "row" + i + ",t,1,\n").collect(Collectors.joining());
        return Stream.of(
                file("bad value", "f.csv", CSV + "\nc,t,high,\n", "line 6, column score: invalid input syntax"),
                file("bad value far down", "f.csv", HEADER + manyRows + "c,t,1,soon\n", "line 20002, column seen"),
                file("row labels", "f.csv", "," + HEADER + "0,a,t,1,\n", "line 2: value 1 has no name"),
                file("repeated key", "f.csv", CSV + "a,again,,\n", "line 5: duplicate key"),
                file("short row", "f.csv", CSV + "c,t\n", "line 5: it has 2 values, but there are 4 columns"),
                file("open quote", "f.csv", CSV + "c,\"t,1,\nd,t,1,\n", "line 5: a quoted value is not closed"),
                file("repeated header", "f.csv", CSV + HEADER, "line 5: it repeats the header"),
                file("totals", "f.csv", CSV + "Total,,1234.5,\n\n", "line 5: the last row looks like totals"),
                file("ambiguous date", "f.csv", CSV + "c,t,1,01/02/2024\n", "--date-order"),
                file("ambiguous number", "f.csv", CSV + "c,t,\"1,234\",\n", "--decimal-comma"),
                file("unknown column", "f.csv", "url,score,rank\na,1,2\n", "line 1: table \"imported_"),
                file("no header", "f.csv", "a,t,1,\n", "--columns url,page_title,score,seen,status"),
                argumentSet(
                        "wrong encoding",
                        "f.csv",
                        (HEADER + manyRows + "c,Café,,\n").getBytes(ISO_8859_1),
                        "line 20002: it has a zero byte, or bytes that are not UTF-8"),
                file(
                        "cut-off JSON",
                        "f.jsonl",
                        "{\"url\": \"a\"}\n{\"url\": \"b\"\n{\"url\": \"c\"}\n",
                        "line 2: it is not valid JSON"),
                file("no key", "f.jsonl", "{\"url\": \"a\"}\n{\"score\": 1}\n", "line 2, column url: null value"),
                file("not Parquet", "f.parquet", CSV, "cannot be read as Parquet"));
    }

    @ParameterizedTest
    @MethodSource("badFiles")
    void aBadFileNamesItsLineAndCauseAndWritesNothing(String name, byte[] bytes, String message)
            throws IOException, SQLException {
        assertThat(run(Files.write(folder.resolve(name), bytes), "")).isOne();

        assertThat(output.toString()).contains(message, "Nothing was written.");
        assertThat(cluster.value("SELECT count(*) FROM " + table)).isEqualTo("0");
    }
}
