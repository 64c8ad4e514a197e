package io.minitable.acceptance.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.cli.load.ExportCommand;
import io.minitable.cli.load.ImportCommand;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.node.Commands;
import io.minitable.sql.function.Sql;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        assertThat(output.toString()).contains("Imported 2 rows");
        assertThat(cluster.query("SELECT * FROM " + table + " ORDER BY url")).isEqualTo(ROWS);
    }

    @Test
    void aDumpWithCommitTimestampsLosesNoFieldAndNoLaterVersion() throws IOException, SQLException {
        Path versions = Files.writeString(folder.resolve("versions.csv"), "_commit_ts,url,status\n7,a,200\n8,a,404\n");
        Path lines = Files.writeString(folder.resolve("lines.jsonl"), """
{"_commit_ts": 7, "url": "b", "status": 200}
{"_commit_ts": 7, "url": "c", "status": 200, "page_title": "late"}
""");

        assertThat(run(versions, "--replace")).as("%s", output).isZero();
        assertThat(run(lines, "--replace")).as("%s", output).isZero();
        assertThat(cluster.query("SELECT url, status, page_title FROM " + table + " WHERE url <> 'b' ORDER BY 1"))
                .containsExactly(Arrays.asList("a", "404", null), List.of("c", "200", "late"));
    }

    @Test
    void salvagedRowsReplaceOnlyTheColumnsThatTheyHave() throws IOException, SQLException {
        cluster.execute("INSERT INTO " + table + " VALUES ('a', 'unsampled', 1, NULL, 200)");
        String header = "\"_commit_ts\",\"url\",\"score\",\"status\"\n";

        Path bad = Files.writeString(folder.resolve("bad.csv"), header + "7,a,3,500\n7,c,1,n/a\n");
        assertThat(run(bad, "--replace")).isNotZero();
        assertThat(cluster.query("SELECT status FROM " + table)).containsExactly(List.of("200"));

        Path lost = Files.writeString(folder.resolve("lost.csv"), header + "7,a,,404\n7,b,2,301\n");
        assertThat(run(lost, "--replace")).as("%s", output).isZero();
        assertThat(cluster.query("SELECT url, page_title, score, status FROM " + table + " ORDER BY 1"))
                .containsExactly(Arrays.asList("a", "unsampled", null, "404"), Arrays.asList("b", null, "2", "301"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"f.csv", "f.jsonl"})
    void arraysAndJsonAreReadAsPostgresOrJsonSpellsThem(String name) throws IOException, SQLException {
        cluster.execute("ALTER TABLE " + table + " ADD meta jsonb, ADD tags text[], ADD days date[], ADD lang char(2)");
        String csv = """
                url,meta,tags,days,lang
                a,"{""b"":1,""a"":[]}","[""x y"", null, ""NULL""]",{31.01.2024},e
                b,\"""12\""",{},[],""
                """;
        String json = """
                {"url": "a", "meta": {"b":1,"a":[]}, "tags": ["x y", null, "NULL"], "days": ["31.01.2024"], "lang": "e"}
                {"url": "b", "meta": "12", "tags": "{}", "days": [], "lang": ""}
                """;
        Path file = Files.writeString(folder.resolve(name), name.endsWith("csv") ? csv : json);

        assertThat(run(file, "")).as("the order of days and months is unknown").isNotZero();
        assertThat(run(file, "--date-order dmy")).as("%s", output).isZero();
        assertThat(cluster.query("SELECT meta, tags, days, lang FROM " + table + " ORDER BY url"))
                .containsExactly(
                        List.of("{\"a\": [], \"b\": 1}", "{\"x y\",NULL,\"NULL\"}", "{2024-01-31}", "e "),
                        List.of("\"12\"", "{}", "{}", "  "));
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
        assertLoads(Files.write(folder.resolve("f.csv.gz"), gzipped(CSV)), "");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void zerosAfterAGzippedFileArePadding(int zeros) throws IOException, SQLException {
        byte[] padded = Bytes.concat(gzipped(CSV.substring(0, 9)), gzipped(CSV.substring(9)), new byte[zeros]);

        assertLoads(Files.write(folder.resolve("f.csv.gz"), padded), "");
    }

    @Test
    void aParquetFileLoadsWhateverItsName() throws IOException, SQLException {
        Path made = parquet("FROM (VALUES ('a', " + Sql.text(ROWS.getFirst().get(1))
                + ", 1234.5::DOUBLE, DATE '2024-02-01'), ('b', '', NULL, NULL)) AS t(url, page_title, score, seen)");

        assertLoads(Files.move(made, folder.resolve("it's [1]*.parquet")), "");
    }

    @Test
    void instantsInAParquetListGetTheirDayInTheTimeZone() throws SQLException {
        cluster.execute("ALTER TABLE " + table + " ADD days date[], ADD times timestamp[]");
        String list = "[TIMESTAMPTZ '2024-01-01 23:30:00+00']";

        assertThat(run(parquet("SELECT 'a' AS url, " + list + " AS days, days AS times"), "--time-zone Asia/Tokyo"))
                .as("%s", output)
                .isZero();

        assertThat(cluster.query("SELECT days, times FROM " + table))
                .containsExactly(List.of("{2024-01-02}", "{\"2024-01-02 08:30:00\"}"));
    }

    @Test
    void aNumberInAJsonListKeepsTheSignOfItsZero() throws IOException, SQLException {
        cluster.execute("ALTER TABLE " + table + " ADD scores float8[]");
        Path file = Files.writeString(folder.resolve("f.jsonl"), "{\"url\": \"a\", \"scores\": [-0.0, -0, 1e3, NaN]}");

        assertThat(run(file, "")).as("%s", output).isZero();

        assertThat(cluster.value("SELECT scores FROM " + table)).isEqualTo("{-0,-0,1000,NaN}");
    }

    @Test
    void wholeNumbersInAParquetListAreIntegersAsTheyAreAlone() throws SQLException {
        cluster.execute("ALTER TABLE " + table + " ADD a int[], ADD b bigint[]");

        assertThat(run(parquet("SELECT 'a' AS url, [12.000::DECIMAL(9,3)] AS a, [134217744::FLOAT] AS b"), ""))
                .as("%s", output)
                .isZero();

        assertThat(cluster.query("SELECT a, b FROM " + table)).containsExactly(List.of("{12}", "{134217744}"));
    }

    @Test
    void aZeroByteInParquetTextShiftsNoColumn() throws IOException, SQLException {
        Path made = parquet("SELECT 'a' || chr(0) || '=b' AS url, NULL AS page_title");

        aBadFileNamesItsLineAndCauseAndWritesNothing(
                "f.parquet", Files.readAllBytes(made), "row 1: a value has a zero byte");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Pages of 2024/url,score/a,1       | Pages of 2024
            Pages of 2024,/score,url/1,a      | Pages of 2024
            Pages of 2024,/seen,url/,a        | Pages of 2024
            Pages,/page_title,url/The A,a     | Pages
            Pages of 2024,/,/url,score/a,1    | Pages of 2024
            """)
    void aTitleThatCannotBeARowIsSkippedAndNamed(String text, String title) throws IOException, SQLException {
        assertThat(run(Files.writeString(folder.resolve("f.csv"), text.replace('/', '\n')), ""))
                .as("%s", output)
                .isZero();

        assertThat(output.toString()).contains("line 1 is above the header", "skipped: " + title, "Imported 1 row");
        assertThat(cluster.value("SELECT url FROM " + table)).isEqualTo("a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            page_title=a%2Fb+100%/status=404      |                        | a/b+100%,404
            status=404/more/score=1.5             | --decimal-comma        | 1.5,404
            status=__HIVE_DEFAULT_PARTITION__     |                        | ''
            status=NULL                           | --null NULL            | ''
            run=7/out/seen=2024-02-01             |                        | 2024-02-01,200
            rank=7                                | --skip-unknown-columns | 200
            url=a                                 |                        | 200
            rank=7                                |                        | error: folder rank=7: table
            status=NULL                           |                        | error: pass --null NULL
            status=high                           |                        | error: row 1, column status
            status=1/status=2                     |                        | error: has another value
            url=b                                 |                        | error: another value than its folder
            """)
    void aFoldersNameGivesItsColumnAValue(String folders, @Nullable String options, String result)
            throws IOException, SQLException {
        Path file = Files.createDirectories(folder.resolve(folders)).resolve("f.parquet");

        int status = run(Files.move(parquet("SELECT 'a' AS url"), file), Objects.toString(options, ""));

        List<List<String>> rows = cluster.query("SELECT concat_ws(',', page_title, score, seen, status) FROM " + table);
        if (result.startsWith("error: ")) {
            assertThat(status).isOne();
            assertThat(output.toString()).contains(result.substring("error: ".length()));
            assertThat(rows).isEmpty();
        } else {
            assertThat(rows).as("%s", output).containsExactly(List.of(result));
        }
    }

    /** Spark 3.5.3 wrote the file with both of its rebase modes set to LEGACY. */
    @Test
    void datesAndTimesInSparksOldCalendarAreStoredAsTheyWereWritten() throws IOException, SQLException {
        cluster.execute("DROP TABLE " + table, "CREATE TABLE " + table + " (k text PRIMARY KEY, d date, t timestamp)");
        byte[] bytes = Resources.toByteArray(Resources.getResource("load/spark-legacy-calendar.parquet"));

        assertThat(run(Files.write(folder.resolve("f.parquet"), bytes), ""))
                .as("%s", output)
                .isZero();

        assertThat(cluster.query("SELECT d || ' ' || t FROM " + table + " ORDER BY k"))
                .map(List::getFirst)
                .containsExactly(
                        "0001-01-01 0001-01-01 00:00:00",
                        "1500-03-01 1500-03-01 00:00:00",
                        "9999-12-31 9999-12-31 23:59:59");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            version: '3.5.3'                         | DATE '1500-03-11'                    | 1500-03-11
            version: '2.4.8'                         | DATE '1500-03-11'                    | 1500-03-01
            version: '2.4.8'                         | DATE '0044-03-13 (BC)'               | 0044-03-15 BC
            version: '2.4.8'                         | TIMESTAMPTZ '1950-01-01 00:00:00+00' | 1950-01-01 00:00:00+00
            version: '2.4.8'                         | TIMESTAMPTZ '1800-01-01 00:00:00+00' | does not name its writer's time zone
            version: '2.4.8'                         | [DATE '1500-03-11']                  | inside a nested value
            legacyDateTime: '';timeZone: 'Asia/Tokyo'| TIMESTAMPTZ '1800-01-01 00:00:00+00' | 1799-12-31 23:41:01+00
            """)
    void theFooterSaysWhichCalendarAFileHas(String footer, String value, String result) throws SQLException {
        String keys = footer.replaceAll("(\\w+):", "'org.apache.spark.$1':").replace(';', ',');

        run(parquet("SELECT 'a' AS url, " + value + " AS page_title", ", KV_METADATA {" + keys + "}"), "");

        assertThat(output + cluster.query("SELECT page_title FROM " + table).toString())
                .containsAnyOf("[[" + result + "]]", result + System.lineSeparator() + "hint");
    }

    private Path write(String name, String text) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        return Files.writeString(folder.resolve(name), text);
    }

    private void assertRefused(Path path, String cause) throws SQLException {
        assertThat(run(path, "--skip-unknown-columns")).isNotZero();
        assertThat(output.toString()).contains(cause);
        assertThat(cluster.query("SELECT * FROM " + table)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"_delta_log/0.json", ".hoodie/0", "_spark_metadata/0", "metadata/v1.metadata.json"})
    void aPartOfATableWithALogIsRefused(String log) throws IOException, SQLException {
        write("t/" + log, "{}");

        assertRefused(write("t/data/status=1/f.csv", CSV), "Delta, Hudi or Iceberg");
    }

    @Test
    void aFolderWhoseEscapesAreNotUtf8IsRefused() throws IOException, SQLException {
        assertRefused(write("url=r%E9/f.csv", "score\n1\n"), "not UTF-8");
    }

    @Test
    void emptyTextsAndAPartitionsNullsAreRowsAndOtherBlanksAreCounted() throws IOException, SQLException {
        write("texts.csv", "url\n\"\"\n\n");
        write("url=a/nulls.csv", "score,seen\n,\n\n");
        write("gaps.csv", "url,score\n,\nb,1\n , \n");

        assertThat(run(folder, "")).as("%s", output).isZero();
        assertThat(cluster.query("SELECT url FROM " + table + " ORDER BY 1"))
                .containsExactly(List.of(""), List.of("a"), List.of("b"));
        assertThat(output.toString()).containsOnlyOnce("blank rows").contains("gaps.csv: blank rows are skipped: 2");
    }

    @Test
    void aFirstValueKeepsItsLeadingZeroWidthSpace() throws IOException, SQLException {
        assertThat(run(write("f.jsonl", "{\"url\": \"\uFEFFa\"}"), "")).isZero();

        assertThat(cluster.value("SELECT url FROM " + table)).isEqualTo("\uFEFFa");
    }

    @Test
    void theOrderOfADateHoldsBeforeALineBreak() throws IOException, SQLException {
        assertThat(run(write("f.csv", "url,seen\na,\"01/02/2024\n\"\n"), "--date-order dmy"))
                .isZero();

        assertThat(cluster.value("SELECT seen FROM " + table)).isEqualTo("2024-02-01");
    }

    @Test
    void withoutAHeaderTheDelimiterIsFoundOrAskedFor() throws IOException, SQLException {
        String options = "--columns url,score --decimal-comma";

        assertThat(run(write("f.csv", "a;12,5\n"), options)).isNotZero();
        assertThat(output.toString()).contains("--delimiter");
        assertThat(run(write("f.csv", ""), options)).as("%s", output).isZero();
        assertThat(run(write("f.csv", "a;12,5\nb;1\n"), options)).isZero();
        assertThat(cluster.value("SELECT sum(score) FROM " + table)).isEqualTo("13.5");
    }

    @Test
    void rowsThatQuotesMayHaveJoinedAreCounted() throws IOException, SQLException {
        assertThat(run(write("f.csv", "url,page_title\na,plain\nb,\"Dear Ann,\nthanks, and\nbye\"\n"), ""))
                .isZero();

        assertThat(output.toString()).contains("rows that span several lines: 1, the first at line 3");
    }

    @Test
    void theBackslashesThatSparkDoublesAreNotTakenForText() throws IOException, SQLException {
        assertRefused(write("part-00000-c000.csv", "url,page_title\na,\"C:\\\\dir, x\"\n"), "Spark");
    }

    private Path patched(byte[] file, String text, String replacement) throws IOException {
        return Files.writeString(
                folder.resolve("patched.parquet"), new String(file, ISO_8859_1).replace(text, replacement), ISO_8859_1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'b' AS QQQ, 'a' AS url", "'a' AS url, {url: 1, QQQ: 2} AS page_title"})
    void parquetNamesThatDifferOnlyByCaseAreRefused(String columns) throws IOException, SQLException {
        assertRefused(patched(Files.readAllBytes(parquet("SELECT " + columns)), "QQQ", "URL"), "case");
    }

    @Test
    void aParquetPageThatFailsItsChecksumIsRefused() throws IOException, SQLException {
        cluster.execute("DROP TABLE " + table, "CREATE TABLE " + table + " (k int, v bigint)");
        byte[] bytes = Resources.toByteArray(Resources.getResource("load/page-checksums.parquet"));
        Path whole = Files.write(folder.resolve("whole.parquet"), bytes);
        bytes[bytes.length / 2] ^= 1;

        assertRefused(Files.write(folder.resolve("damaged.parquet"), bytes), "column v: a page fails its checksum");
        assertThat(run(whole, "")).isZero();
    }

    @Test
    void anExportThatWouldMislabelAColumnIsRefused() throws SQLException {
        cluster.execute("ALTER TABLE " + table + " ADD \"Url\" text");

        int status = Commands.of(new ExportCommand())
                .setErr(new PrintWriter(output))
                .execute(folder.resolve("out").toString(), "--table", table, "--port", "" + cluster.sqlPort());

        assertThat(status).isNotZero();
        assertThat(output.toString()).contains("but for case");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void anImportThatIsStoppedSaysSo() throws Exception {
        Path file = write(
                "long.csv",
                "url\n" + IntStream.range(0, 2_000_000).mapToObj(i -> i + "\n").collect(Collectors.joining()));
        try (Program program = Program.minitable(
                folder, "import", file.toString(), "--table", table, "--port", "" + cluster.sqlPort())) {
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> !cluster.query(
                                    "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'COPY %" + table + "%'")
                            .isEmpty());
            program.process().destroy();

            assertThat(program.awaitExit(143)).contains("Some rows may have been written");
        }
    }

    private Path parquet(String select) {
        return parquet(select, "");
    }

    private Path parquet(String select, String options) {
        try (Engine engine = Engine.open(folder, 64 << 20, 1);
                EngineSession session = engine.session()) {
            session.execute("COPY (" + select + ") TO "
                    + Sql.text(engine.directory().resolve("made.parquet").toString()) + " (FORMAT parquet" + options
                    + ")");
        }
        return folder.resolve("made.parquet");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            page_title | encode('héllo')                      | ``                     | héllo
            page_title | {'x': 'nan'::DOUBLE, 'y': [1.5, '-inf'::DOUBLE]} | ``         | {"x":"NaN","y":[1.5,"-Infinity"]}
            score      | 1.234::DOUBLE                        | --decimal-comma        | 1.234
            score      | '1.234'                              | --decimal-comma        | 1234
            status     | 134217744::FLOAT                     | ``                     | 134217744
            status     | 12.000::DECIMAL(9,3)                 | --decimal-comma        | 12
            seen       | TIMESTAMPTZ '2023-11-14 22:13:00+00' | --time-zone Asia/Tokyo | 2023-11-15
            seen       | TIMESTAMPTZ '2023-11-14 02:13:00+00' | --time-zone -3.5       | 2023-11-13
            seen       | TIMESTAMP '2023-11-14 22:13:00'      | --time-zone Asia/Tokyo | 2023-11-14
            """)
    void aParquetValueKeepsTheMeaningOfItsType(String column, String value, String options, String stored)
            throws SQLException {
        assertThat(run(parquet("SELECT 'a' AS url, " + value + " AS " + column), options))
                .as("%s", output)
                .isZero();

        assertThat(cluster.value("SELECT " + column + " FROM " + table)).isEqualTo(stored);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            unhex('ff')          | row 1: a value has a zero byte, or bytes that are not UTF-8
            {'x': [unhex('ff')]} | column page_title: it holds bytes inside a nested value
            """)
    void parquetBytesThatAreNotTextAreRefused(String value, String message) throws IOException, SQLException {
        byte[] bytes = Files.readAllBytes(parquet("SELECT 'a' AS url, " + value + " AS page_title"));

        aBadFileNamesItsLineAndCauseAndWritesNothing("f.parquet", bytes, message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            f.jsonl | {"url":"a","score":1.234}          | --decimal-comma     | score      | 1.234
            f.jsonl | {"url":"a","score":"1.234"}        | --decimal-comma     | score      | 1234
            f.tsv   | url>page_title/a>"x/b>y"           | --no-quotes         | page_title | "x/y"
            f.tsv   | url>page_title/a>"x/b>y"           | --quotes            | page_title | x/b>y
            f.tsv   | url>page_title/a>\\N/b>y           | --null \\N          | page_title | y
            f.tsv   | url>page_title/a>\\N               | --plain-backslashes | page_title | \\N
            f.csv   | url,page_title/a,"A \\"B\\", \\\\\\"\\n"/b,C:\\\\new\\ | --backslash-escapes | page_title | A "B", \\"\\n/C:\\\\new\\
            f.csv   | Made,today/url,page_title/a,x      | --skip-lines 1      | page_title | x
            f.csv   | url/a/url                          | --skip-lines 1 --columns url | url | a/url
            f.csv   | url,page_title/a,"NA"/b,NA/c,x     | --null NA           | page_title | NA/x
            f.csv   | url,page_title/"a","NA"/"c","x"    | --null NA           | page_title | x
            f.csv   | url,page_title,"a, b"/a, x ,1      | --skip-unknown-columns | page_title | ` x `
            f.csv   | url,page_title/a,"Hi/thanks, Ada"  | ``                  | page_title | Hi/thanks, Ada
            f.csv   | url,page_title/a,"Ada,/High St,/Bath,/UK" | ``             | page_title | Ada,/High St,/Bath,/UK
            f.csv   | url,page_title/a,"Hi/so, yes/bye, Ada"/b,"x, y" | ``       | page_title | Hi/so, yes/bye, Ada/x, y
            f.csv   | score,url/1,"Hi/thanks,Ada"        | ``                  | url        | Hi/thanks,Ada
            f.csv   | All pages,/Made:,today/,/url,score/a,1 | ``                | url        | a
            f.csv   | url,page_title/a,"Home/"           | ``                  | url        | a
            f.csv   | Pages,/,/url,score/a,1             | --skip-lines 2      | url        | a
            f.csv   | All pages//url/a                   | --skip-lines 2      | url        | a
            f.json  | [{"url":["a"]}]                    | ``                  | url        | ["a"]
            """)
    void anOptionSettlesWhatTheFileLeavesOpen(String name, String text, String options, String column, String values)
            throws IOException, SQLException {
        UnaryOperator<String> withTabsAndLines =
                shown -> shown.replace('>', '\t').replace('/', '\n');

        assertThat(run(Files.writeString(folder.resolve(name), withTabsAndLines.apply(text)), options))
                .as("%s", output)
                .isZero();

        assertThat(cluster.value("SELECT string_agg(" + column + "::text, e'\\n' ORDER BY url) FROM " + table))
                .isEqualTo(withTabsAndLines.apply(values));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            0.123 | t     | --decimal-comma  | is not a number with a decimal comma
            0,123 | t     | --grouped-digits | is not a plain number
            \\N   | a\\tb | --null \\N       | an escape in a database dump
            """)
    void anOptionThatTheFileContradictsStopsIt(String score, String title, String options, String message)
            throws IOException {
        Path file = Files.writeString(folder.resolve("f.tsv"), "url\tscore\tpage_title\na\t" + score + "\t" + title);

        assertThat(run(file, options)).isOne();

        assertThat(output.toString()).contains("line 2", message);
    }

    @Test
    void aZoneWhoseSignPostgresWouldReverseIsRefused() throws IOException {
        assertThat(run(Files.writeString(folder.resolve("f.csv"), CSV), "--time-zone +09:00"))
                .isOne();

        assertThat(output.toString()).contains("--time-zone +09:00 is ambiguous");
    }

    private static byte[] gzipped(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    static Stream<Arguments> badFiles() throws IOException {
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
                file("half a character", "f.jsonl", "{\"url\": \"a\\ud83db\"}", "line 1, column url: it has half"),
                file("rows in quotes", "f.tsv", "url\tpage_title\na\t\"Hi\nb\tx\nc\tbye\"\n", "pass --no-quotes"),
                file("a dump's NULL", "f.tsv", "url\tpage_title\na\t\\N\n", "line 2: it has \\N"),
                file("joined files", "f.csv", "\uFEFFurl,page_title\na,t\n".repeat(2), "line 3: it repeats the header"),
                file("joined in another order", "f.csv", "url,page_title\nPage Title,URL\n", "repeats the header"),
                file("joined rows", "f.csv", CSV + "\uFEFFc,t,1,\n", "line 5: it starts with a byte-order mark"),
                file("sorted with its header", "f.csv", "a,t,1,\n" + HEADER, "line 1: it looks like a row"),
                file(
                        "sorted, with a short row last",
                        "f.csv",
                        "a,t,1,\nb,,,\n" + HEADER,
                        "line 1: it looks like a row"),
                file("sorted, with only keys", "f.csv", "a,,,\n" + HEADER + "z,t,1,\n", "line 1: it looks like a row"),
                file("joined with a blank line", "f.csv", "c,t,1,\n\n" + CSV, "line 1: it looks like a row"),
                file("sorted, with a bad number", "f.csv", "a,t,n/a,\n" + HEADER, "line 1: it looks like a row"),
                file("sorted, with a key like a label", "f.csv", "Re:,t,5,\n" + HEADER, "line 1: it looks like a row"),
                file("sorted, with a phrase as key", "f.csv", "New York,,,\n" + HEADER, "pass --skip-lines 1"),
                file("a key and a blank line", "f.csv", "c,,,\n\n" + CSV, "pass --skip-lines 2"),
                file("a label as key", "f.csv", "Re:,t,,\n" + CSV, "line 1: it looks like a row"),
                file("like a later key", "f.csv", "New York,\n\nurl,score\nSan Jose,1\n", "pass --skip-lines 2"),
                file("as sparse as a later row", "f.csv", "New York,\n\nurl,score\nZug,\n", "pass --skip-lines 2"),
                file("in a list", "f.csv", "New York\n\nurl\nZug\n", "pass --skip-lines 2"),
                file("a sorted list", "f.csv", "a\nb\nurl\nz\n", "line 1: it looks like a row"),
                file("two lists joined", "f.csv", "url\na\nurl\nb\n", "line 3: it repeats the header"),
                file("named totals", "f.csv", CSV + "Total score,,1234.5,\n", "the last row looks like totals"),
                file("indented totals", "f.csv", "score,url\n1,a\n,Sum\n", "the last row looks like totals"),
                file("rows in quotes", "f.csv", "url,page_title\na,\"Hi\nb,x\nc,bye\"\n", "pass --no-quotes"),
                file("rows in quotes", "f.csv", "url,page_title\na,\"Hi\nb,x, y\nc,bye\"\n", "pass --no-quotes"),
                file("rows in quotes", "f.csv", "url,page_title\na,\"Hi\nb, x\nc,bye\"\n", "pass --no-quotes"),
                file("rows in quotes", "f.csv", "url,page_title\na,\"Hi, Ada\nc,bye\"\n", "pass --no-quotes"),
                file(
                        "padded rows in quotes",
                        "f.csv",
                        "url,page_title,score\na,\"Hi, 1\nc, bye\",2\n",
                        "pass --no-quotes"),
                file(
                        "rows in quotes after a quoted comma",
                        "f.csv",
                        "url,page_title\n\"a,1\",\"Hi\nc,bye\"\n",
                        "pass --no-quotes"),
                file(
                        "rows between a long and a short one",
                        "f.csv",
                        "url,page_title\na,\"Hi,1\nb,x\nc,y\nbye\"\n",
                        "pass --no-quotes"),
                file("spaced rows in quotes", "f.csv", "url,page_title\na,\"Hi\nb, x\nc, bye\"\n", "pass --no-quotes"),
                file("among spaced rows", "f.csv", "url,page_title\na,\"Hi\nb, bye\"\nc, x\n", "pass --no-quotes"),
                file("a row before a short one", "f.csv", "score,url\n1,\"Hi\n2,x\nbye\"\n", "pass --no-quotes"),
                file("a short row in quotes", "f.csv", "url,page_title\na,\"Hi\nb\nc,bye\"\n", "pass --no-quotes"),
                file("a short row in quotes", "f.tsv", "url\tpage_title\na\t\"Hi\nb\nc\tbye\"\n", "pass --no-quotes"),
                file("rows in quotes", "f.csv", "score;url\n1;\"Hi\n2;bye\"\n", "pass --no-quotes"),
                file("objects by column", "f.json", "{\"url\": {\"0\": \"a\", \"1\": \"b\"}}", "whole columns"),
                file("lists by column", "f.json", "{\"url\": [\"a\"], \"page_title\": [\"A\"]}", "whole columns"),
                argumentSet(
                        "cut where a second part begins",
                        "f.csv.gz",
                        Bytes.concat(gzipped(CSV), Arrays.copyOf(gzipped("c,t,1,\n"), 6)),
                        "gz: it is cut short"),
                argumentSet(
                        "zeros between two parts",
                        "f.csv.gz",
                        Bytes.concat(gzipped(CSV), new byte[9], gzipped("c,t,1,\n")),
                        "gz: it is damaged"),
                argumentSet("cut in the header", "f.csv.gz", Arrays.copyOf(gzipped(CSV), 20), "gz: it is cut short"),
                argumentSet(
                        "cut in the rows",
                        "f.csv.gz",
                        Arrays.copyOf(gzipped(HEADER + manyRows), 30_000),
                        "gz: it is cut short"),
                file("not gzipped", "f.csv.gz", CSV, "gz: it is damaged, or is not gzipped"),
                argumentSet(
                        "a decimal that DuckDB would round",
                        "f.parquet",
                        Resources.toByteArray(Resources.getResource("load/wide-decimal.parquet")),
                        "column score: it holds decimals of 50 digits"),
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
