package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.BIND;
import static io.minitable.acceptance.gateway.Wire.EXECUTE;
import static io.minitable.acceptance.gateway.Wire.FLUSH;
import static io.minitable.acceptance.gateway.Wire.parse;
import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A block's commit changes everything or nothing. Each test has a table
 * {@code t@} with the rows 1 and 2, and an empty {@code u@}. The sign stands for a suffix of its own.
 */
class FailedCommitsTest {
    private static final AtomicInteger TESTS = new AtomicInteger();
    private static final String OLD_ROWS = "1|10 2|20";
    private static final String RELOAD = "TRUNCATE t@; INSERT INTO t@ VALUES (1, 11), (2, 21)";

    /** They keep a commit busy. */
    private static final String MANY_TABLES = repeated(50, "CREATE TABLE x%d@ (id integer); ");

    private static final String COUNT_OF_MANY = "SELECT count(*) FROM pg_tables WHERE tablename LIKE 'x%@'";

    private final String suffix = "_failed_commit_" + TESTS.incrementAndGet();
    private Wire loader;
    private Sql other;

    @BeforeEach
    void connect() throws Exception {
        loader = new Wire(TestCluster.shared());
        other = Sql.connect(1);
        beside("CREATE TABLE t@ (id integer PRIMARY KEY, n integer)");
        beside("CREATE TABLE u@ (id integer PRIMARY KEY, n integer)");
        beside("INSERT INTO t@ VALUES (1, 10), (2, 20)");
    }

    @AfterEach
    void disconnect() throws Exception {
        loader.close();
        String tables = other.rows(named("SELECT tablename FROM pg_tables WHERE tablename LIKE '%@'"));
        other.run("DROP TABLE " + tables.replace(' ', ',') + " CASCADE");
        other.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            23505 / INSERT INTO t@ VALUES (3, 0); UPDATE t@ SET n = 1 WHERE id = 3 / 1|10 2|20 3|1 / ''
            1     / INSERT INTO t@ VALUES (3, 0); DELETE FROM t@ WHERE id = 3 / 1|99 2|20 3|99 / 1|99
            23505 / INSERT INTO t@ SELECT 3, n FROM t@ WHERE id = 2; DELETE FROM t@ WHERE id = 2 / 1|10 3|20 / ''
            1     / UPDATE t@ SET n = n + 1 WHERE id = 1; UPDATE t@ SET n = 0 WHERE id = 1 / 1|99 2|20 3|99 / 1|99
            1     / DELETE FROM t@; INSERT INTO t@ VALUES (1, 0), (2, 0) / 1|99 2|0 3|99 / 1|99
            23505 / INSERT INTO u@ SELECT * FROM t@; TRUNCATE t@ / '' / 1|10 2|20
            42P01 / INSERT INTO u@ VALUES (1, 0); ALTER TABLE t@ RENAME TO v@; CREATE TABLE w@ AS SELECT 1 / 1|10 2|20 / 1|0
            """)
    void aRivalComesAfterTheBlockOrWritesNothing(String outcome, String block, String rows, String others)
            throws Exception {
        begin(loader, block);
        CompletableFuture<String> rival = other.waits(named(
                "INSERT INTO t@ VALUES (3, 99); UPDATE t@ SET n = 99 WHERE id = 1; INSERT INTO u@ VALUES (1, 99)"));

        assertThat(commit()).isEqualTo("C Z");
        assertThat(rival.get()).isEqualTo(outcome);
        assertThat(rows(outcome.equals("42P01") ? "v@" : "t@")).isEqualTo(rows);
        assertThat(rows("u@")).isEqualTo(others);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            SELECT 1 / ALTER TABLE t@ ALTER n SET DEFAULT 3
            DROP TABLE u@ / CREATE VIEW v@ AS SELECT * FROM u@
            CREATE TABLE v@ (id integer) / CREATE VIEW v@ AS SELECT * FROM u@
            """)
    void aReloadBesideAChangedDefinitionKeepsTheOldRows(String rest, String rival) throws Exception {
        begin(loader, RELOAD + "; " + rest);
        beside(rival);

        assertThat(commit()).isEqualTo("40001 Z");
        assertThat(rows("t@")).isEqualTo(OLD_ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP FUNCTION f@", "CREATE FUNCTION f@(x int) RETURNS int RETURN 0"})
    void aNewDefaultMustStillCallTheSameFunction(String rival) throws Exception {
        beside("CREATE FUNCTION f@(x bigint) RETURNS int RETURN 7");
        begin(loader, "CREATE TABLE v@ (n integer DEFAULT f@(1))");
        beside(rival);

        assertThat(commit()).isEqualTo("40001 Z");
    }

    @Test
    void aReloadThatIsOverALimitKeepsTheOldRows() throws Exception {
        beside("CREATE TABLE wide@ (id integer PRIMARY KEY, a text, b text)");
        beside("INSERT INTO wide@ VALUES (1, '" + "a".repeat(600_000) + "', '')");
        for (String block : List.of(
                RELOAD + "; UPDATE wide@ SET b = '" + "b".repeat(600_000) + "' WHERE id = 1",
                "DROP TABLE t@; CREATE TABLE t@ (id integer PRIMARY KEY) WITH (tablet_splits = '{0"
                        + repeated(20_000, ",%d") + "}')")) {
            begin(loader, block);

            assertThat(commit()).isEqualTo("54000 Z");
            assertThat(rows("t@")).isEqualTo(OLD_ROWS);
        }
    }

    @Test
    void aReloadBesideTooManyTemporaryTablesFailsAtOnceAndKeepsTheOldRows() throws Exception {
        begin(loader, RELOAD + repeated(32, "; CREATE TEMP TABLE x%d (id integer)"));

        assertThat(loader.send(query("CREATE TEMP TABLE more (id integer)")).readThrough('Z'))
                .isEqualTo("54000 Z");
        assertThat(commit()).isEqualTo("C Z");
        assertThat(loader.tags()).containsExactly("ROLLBACK");
        assertThat(rows("t@")).isEqualTo(OLD_ROWS);
    }

    @Test
    void aRowThatIsDeletedAndWrittenAgainKeepsNoOldValue() throws Exception {
        beside("ALTER TABLE t@ ADD COLUMN note text DEFAULT 'new'; UPDATE t@ SET note = 'old'");
        begin(loader, "DELETE FROM t@; INSERT INTO t@ VALUES (1, 11) ON CONFLICT (id) DO UPDATE SET n = excluded.n");

        assertThat(commit()).isEqualTo("C Z");
        assertThat(rows("t@")).isEqualTo("1|11|new");
    }

    @Test
    void aReloadMayTakeBackOneOfItsRows() throws Exception {
        begin(loader, RELOAD + " ON CONFLICT (id) DO UPDATE SET n = excluded.n; DELETE FROM t@ WHERE id = 1");

        assertThat(commit()).isEqualTo("C Z");
        assertThat(rows("t@")).isEqualTo("2|21");
    }

    /** No order of separate writes is right for all of these, since the same statement may be a copy or a checkpoint. */
    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            DELETE FROM t@ WHERE id = 1 RETURNING *; INSERT INTO u@ VALUES (1, 10); UPDATE t@ SET n = 0 WHERE id = 2 / 2|0, 1|10
            INSERT INTO u@ SELECT * FROM t@; DELETE FROM t@; INSERT INTO t@ VALUES (1, 11); UPDATE u@ SET n = 0 WHERE id = 1 / 1|11, 1|0 2|20
            """)
    void allItsRowsGetOneTimestamp(String block, String rows) throws Exception {
        begin(loader, block);

        assertThat(commit()).isEqualTo("C Z");
        assertThat(rows("t@") + ", " + rows("u@")).isEqualTo(rows);
        assertThat(other.rows(named("SELECT _commit_ts FROM t@ UNION SELECT _commit_ts FROM u@")))
                .doesNotContain(" ");
    }

    @Test
    void noQuerySeesAPartOfALargeMove() throws Exception {
        beside("INSERT INTO u@ SELECT i, 0 FROM generate_series(3, 50002) i");
        begin(loader, "INSERT INTO t@ SELECT * FROM u@; DELETE FROM u@; UPDATE t@ SET n = 0 WHERE id = 1");

        loader.send(query("COMMIT"));

        String state = named("SELECT (SELECT count(*) FROM u@), count(*), sum(n) FROM t@");
        await().atMost(TestCluster.PATIENCE).pollInterval(Duration.ofMillis(1)).until(() -> {
            String seen = other.rows(state);
            assertThat(seen).isIn("50000|2|30", "0|50002|20");
            return seen.startsWith("0");
        });
        assertThat(loader.readThrough('Z')).isEqualTo("C Z");
    }

    @Test
    void moreKeysThanFitOnTheHeapAreFoldedInOrder() throws Exception {
        beside("INSERT INTO u@ SELECT i, 0 FROM generate_series(1, 20000) i");
        begin(loader, "DELETE FROM u@; INSERT INTO u@ SELECT i, 1 FROM generate_series(10001, 30000) i");

        assertThat(commit()).isEqualTo("C Z");
        assertThat(other.rows(named("SELECT min(id), count(*), sum(n) FROM u@")))
                .isEqualTo("10001|20000|20000");
    }

    @Test
    void manyRowsThatAreWrittenTwiceKeepTheirLastValues() throws Exception {
        beside("CREATE TABLE v@ (id integer PRIMARY KEY, n integer); INSERT INTO v@ VALUES (0, 0)");
        begin(
                loader,
                "INSERT INTO u@ SELECT i, 0 FROM generate_series(1, 100000) i; DELETE FROM v@;"
                        + " INSERT INTO u@ SELECT i, 1 FROM generate_series(1, 100000) i ON CONFLICT (id) DO UPDATE SET n = excluded.n;"
                        + " DELETE FROM u@ WHERE id IN (1, 50000, 100000)");

        assertThat(commit()).isEqualTo("C Z");
        assertThat(other.rows(named("SELECT count(*), sum(n) FROM u@"))).isEqualTo("99997|99997");
    }

    @Test
    void ofTwoReloadsTheSecondWaitsAndStays() throws Exception {
        begin(loader, RELOAD);
        CompletableFuture<String> second =
                other.waits(named("BEGIN; TRUNCATE t@; INSERT INTO t@ VALUES (3, 30); COMMIT"));

        assertThat(commit() + ", " + second.get() + ", " + rows("t@")).isEqualTo("C Z, 0, 3|30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE t@", "TRUNCATE t@", RELOAD})
    void aTableThatIsRenamedIntoPlaceDuringTheCommitIsLeftAlone(String last) throws Exception {
        beside("INSERT INTO u@ VALUES (7, 70)");
        begin(loader, MANY_TABLES + last);
        loader.send(query("COMMIT"));
        awaitFirstHiddenTable();
        // The commit may drop the table under the first rename.
        await().atMost(TestCluster.PATIENCE)
                .pollDelay(Duration.ZERO)
                .ignoreExceptionsInstanceOf(SQLException.class)
                .untilAsserted(() -> beside("ALTER TABLE IF EXISTS t@ RENAME TO old@"));
        beside("ALTER TABLE u@ RENAME TO t@");

        assertThat(loader.readThrough('Z') + ", " + other.rows(named(COUNT_OF_MANY)))
                .isIn("C Z, 50", "40001 Z, 0");
        assertThat(rows("t@")).isEqualTo("7|70");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            u@ / INSERT INTO u@ SELECT i, n FROM t@, generate_series(1, 50000) i WHERE id = 1; TRUNCATE t@
            u@ / DELETE FROM t@; INSERT INTO u@ SELECT i, 0 FROM generate_series(1, 50000) i
            t@ / TRUNCATE t@; INSERT INTO t@ SELECT i, 0 FROM generate_series(1, 50000) i
            """)
    void aCancelThatComesOnceTheOldRowsAreGoneLeavesAllTheNew(String filled, String block) throws Exception {
        begin(loader, block);
        loader.send(query("COMMIT"));
        awaitRows("SELECT count(*) FROM t@ WHERE id = 1 AND n = 10", "0");
        other.run("SELECT pg_cancel_backend(" + loader.processId() + ")");

        assertThat(loader.readThrough('Z')).isIn("C Z", "40003 Z");
        assertThat(other.rows(named("SELECT count(*) FROM " + filled))).isEqualTo("50000");
    }

    @Test
    void aCommitThatIsCancelledAmongItsNewTablesLeavesNone() throws Exception {
        begin(loader, "DELETE FROM t@; " + MANY_TABLES);
        loader.send(query("COMMIT"));
        awaitFirstHiddenTable();
        other.run("SELECT pg_cancel_backend(" + loader.processId() + ")");

        assertThat(loader.readThrough('Z') + ", " + other.rows(named(COUNT_OF_MANY)) + ", " + rows("t@"))
                .isIn("57014 Z, 0, " + OLD_ROWS, "C Z, 50, ", "40003 Z, 50, ", "40003 Z, 0, " + OLD_ROWS);
        awaitRows("SELECT count(*) FROM minitable.tablets WHERE table_name LIKE 'pg_temp%@'", "0");
    }

    @Test
    void aColumnThatIsDroppedDuringAReloadKeepsNoRowOut() throws Exception {
        begin(loader, "TRUNCATE t@; INSERT INTO t@ SELECT i, 0 FROM generate_series(1, 100000) i");
        loader.send(query("COMMIT"));
        awaitRows("SELECT count(*) FROM t@ WHERE id = 1 AND n = 10", "0");
        beside("ALTER TABLE t@ DROP COLUMN n");

        assertThat(loader.readThrough('Z')).isIn("C Z", "40003 Z");
        assertThat(other.rows(named("SELECT count(*) FROM t@"))).isEqualTo("100000");
    }

    @Test
    void aSessionThatIsEndedBehindItsCommitSaysThatWritesStay() throws Exception {
        begin(loader, "INSERT INTO u@ VALUES (1, 1)");
        assertThat(loader.send(parse("COMMIT"), BIND, EXECUTE, FLUSH).readThrough('C'))
                .isEqualTo("1 2 C");
        other.run("SELECT pg_terminate_backend(" + loader.processId() + ")");

        assertThat(loader.readToEnd()).isEqualTo("40003");
    }

    @Test
    void aDropOfSeveralTablesChecksThemAllFirst() throws Exception {
        beside("CREATE VIEW v@ AS SELECT * FROM u@");

        other.refuses("42809", named("DROP TABLE IF EXISTS t@, v@"));
        assertThat(rows("t@")).isEqualTo(OLD_ROWS);
    }

    private static String repeated(int times, String format) {
        return IntStream.range(0, times).mapToObj(format::formatted).collect(Collectors.joining());
    }

    private String named(String sql) {
        return sql.replace("@", suffix);
    }

    private void begin(Wire session, String block) throws IOException {
        session.send(query(named("BEGIN; " + block)));
        assertThat(session.readThrough('Z')).doesNotContainPattern("\\d");
    }

    private String commit() throws IOException {
        return loader.send(query("COMMIT")).readThrough('Z');
    }

    private void beside(String sql) throws SQLException {
        other.run(named(sql));
    }

    private String rows(String table) throws SQLException {
        return other.rows(named("SELECT * FROM " + table + " ORDER BY id"));
    }

    /** Or until it has its name, if the commit is quicker. */
    private void awaitFirstHiddenTable() {
        awaitRows("SELECT count(*) FROM minitable.tablets WHERE table_name LIKE '%x0@'", "1");
    }

    private void awaitRows(String sql, String rows) {
        await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(1))
                .ignoreExceptionsInstanceOf(SQLException.class)
                .until(() -> other.rows(named(sql)).equals(rows));
    }
}
