package io.minitable.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A statement that was bound before a column was dropped neither reads that column as NULL nor writes to it. */
class StatementsAcrossDropsTest {
    /**
     * A statement on the table {@code spanned}, in which {@code hits} and {@code other} are 1 in every row, before and after the drop.
     *
     * @param check a query that shows its effect, or empty if it is a query itself
     */
    private record Case(String statement, String check, String expected) {}

    private static final List<Case> CASES = List.of(
            new Case("SELECT count(hits) FROM spanned WHERE k < 3 AND SLOW", "", "2"),
            new Case("SELECT hits FROM spanned WHERE k = 1 AND SLOW", "", "1"),
            new Case("SELECT count(hits) FROM spanned TABLESAMPLE BERNOULLI (100) WHERE k < 3 AND SLOW", "", "2"),
            new Case(
                    "DELETE FROM spanned WHERE k BETWEEN 3 AND 4 AND hits IS NULL AND SLOW",
                    "SELECT k FROM spanned WHERE k = 3",
                    "3"),
            new Case(
                    "DELETE FROM spanned WHERE k = 5 AND hits IS NULL AND SLOW",
                    "SELECT k FROM spanned WHERE k = 5",
                    "5"),
            new Case(
                    "UPDATE spanned SET other = hits + 1 WHERE k = 6 AND SLOW",
                    "SELECT other FROM spanned WHERE k = 6",
                    "2"),
            new Case(
                    "UPDATE spanned SET hits = NULL WHERE k = 7 AND SLOW",
                    "SELECT count(hits) FROM spanned WHERE k = 7",
                    "0"),
            new Case("UPDATE spanned SET other = 2 WHERE k = 8 AND SLOW RETURNING hits", "", "1"),
            new Case(
                    "INSERT INTO spanned (k) SELECT 9 WHERE SLOW ON CONFLICT (k) DO UPDATE SET other = spanned.hits + 1",
                    "SELECT other FROM spanned WHERE k = 9",
                    "2"),
            new Case(
                    "INSERT INTO spanned (k, hits) SELECT 10, 5 WHERE SLOW",
                    "SELECT hits FROM spanned WHERE k = 10",
                    "5"),
            new Case(
                    "INSERT INTO spanned SELECT 11, 7, 200 WHERE SLOW",
                    "SELECT other FROM spanned WHERE k = 11",
                    "42703"));

    @Test
    void aSlowStatementStartsOverWithTheColumnThatHasTheNameNow() throws Exception {
        Optional<List<Case>> outcomes = Optional.empty();
        for (Duration delay = Duration.ofSeconds(3); outcomes.isEmpty(); delay = delay.multipliedBy(2)) {
            outcomes = runAcrossADrop(delay);
        }

        assertThat(outcomes.get()).containsExactlyElementsOf(CASES);
    }

    /** The cases with what they gave, unless the machine was too slow to replace the column within the statements' delay. */
    private static Optional<List<Case>> runAcrossADrop(Duration delay)
            throws SQLException, InterruptedException, ExecutionException {
        try (Sql sql = Sql.connect(1);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            sql.run("DROP TABLE IF EXISTS spanned");
            sql.run("CREATE TABLE spanned (k int PRIMARY KEY, hits int DEFAULT 1, other int DEFAULT 1, touched int)");
            sql.run("INSERT INTO spanned (k) SELECT generate_series(1, 9)");
            TestCluster.shared().createSamples("spanned", "100%");
            long startNanos = System.nanoTime();
            List<Future<Case>> running = CASES.stream()
                    .map(each -> threads.submit(() -> run(each, delay)))
                    .toList();
            String active =
                    "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ~ 'spanned.*pg_[s]leep'";
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> Integer.parseInt(sql.rows(active)) == CASES.size()
                            || running.stream().anyMatch(Future::isDone));

            sql.run("ALTER TABLE spanned DROP hits, ADD hits int DEFAULT 1");
            sql.run("UPDATE spanned SET touched = 1");
            if (System.nanoTime() - startNanos >= delay.toNanos()) {
                return Optional.empty();
            }
            List<Case> outcomes = new ArrayList<>();
            for (Future<Case> each : running) {
                outcomes.add(each.get());
            }
            return Optional.of(outcomes);
        }
    }

    private static Case run(Case given, Duration delay) throws SQLException {
        String slow =
                given.statement().replace("SLOW", "(SELECT count(*) FROM pg_sleep(" + delay.toSeconds() + ")) = 1");
        try (Sql sql = Sql.connect(0)) {
            if (!given.check().isEmpty()) {
                sql.run(slow);
            }
            return new Case(
                    given.statement(), given.check(), sql.rows(given.check().isEmpty() ? slow : given.check()));
        } catch (SQLException refusal) {
            return new Case(given.statement(), given.check(), refusal.getSQLState());
        }
    }

    @ParameterizedTest
    @CsvSource({"copied_value, 7", "copied_null, \\N"})
    void aCopyIntoADroppedColumnIsRefused(String table, String value) throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            CopyIn copy = copyAcrossADrop(sql, table, "k, hits", "1\t" + value);

            Sql.fails("42703", copy::endCopy);
            assertThat(sql.rows("SELECT count(*) FROM " + table)).isEqualTo("0");
        }
    }

    @Test
    void aCopyThatLeftTheColumnToItsDefaultGoesOn() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            CopyIn copy = copyAcrossADrop(sql, "copied_default", "k", "1");

            assertThat(copy.endCopy()).isEqualTo(1);
            assertThat(sql.rows("SELECT * FROM copied_default")).isEqualTo("1|2");
        }
    }

    @Test
    void aCopyGetsTheDefaultThatBothColumnsHave() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            CopyIn copy = copyAcross(sql, "copied_late", "k", "1", "ADD hits bigint, ALTER hits SET DEFAULT 1");
            assertThat(copy.endCopy()).isEqualTo(1);
            assertThat(sql.rows("SELECT * FROM copied_late")).isEqualTo("1|1");
        }
    }

    @Test
    void aCopyGivesAColumnThatItKnewTheDefaultThatItHasNow() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE copied_between (k int PRIMARY KEY, hits int DEFAULT 1, wider bigint)");
            CopyIn copy = sql.connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY copied_between (k) FROM STDIN");
            copy.writeToCopy("1\n".getBytes(UTF_8), 0, 2);
            TestCluster.shared().execute("ALTER TABLE copied_between DROP hits, ALTER wider SET DEFAULT 1");

            assertThat(copy.endCopy()).isEqualTo(1);
            assertThat(sql.rows("SELECT * FROM copied_between")).isEqualTo("1|1");
        }
    }

    @Test
    void aCopyComputesTheNewDefaultInItsOwnSession() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("SET TimeZone = 'Asia/Tokyo'");
            CopyIn copy = copyAcross(sql, "copied_zoned", "k", "1", "ADD hits timestamp DEFAULT to_timestamp(0)");

            assertThat(copy.endCopy()).isEqualTo(1);
            assertThat(sql.rows("SELECT k, hits::text FROM copied_zoned")).isEqualTo("1|1970-01-01 09:00:00");
        }
    }

    @ParameterizedTest
    @CsvSource({"copied_keyed, PRIMARY KEY", "copied_keyless, NOT NULL"})
    void aCopyThatTakesNewDefaultsKeepsAllThatItWasGiven(String table, String constraint) throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE %s (hits int DEFAULT 1, k int %s, note text DEFAULT 'unsaid', wider bigint)"
                    .formatted(table, constraint));
            CopyIn copy = sql.connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table + " (note, k) FROM STDIN");
            byte[] lines = IntStream.rangeClosed(1, 10_000)
                    .mapToObj(k -> (k % 2 == 0 ? "\\N" : "n" + k) + "\t" + k + "\n")
                    .collect(Collectors.joining())
                    .getBytes(UTF_8);
            copy.writeToCopy(lines, 0, lines.length);
            TestCluster.shared().execute("ALTER TABLE " + table + " DROP hits, ALTER wider SET DEFAULT 1");

            assertThat(copy.endCopy()).isEqualTo(10_000);
            assertThat(sql.rows(
                            "SELECT count(DISTINCT k), count(note), count(*) FILTER (WHERE note = 'n' || k), sum(wider) FROM "
                                    + table))
                    .isEqualTo("10000|5000|5000|10000");
        }
    }

    private static CopyIn copyAcrossADrop(Sql sql, String table, String columns, String line) throws SQLException {
        return copyAcross(sql, table, columns, line, "ADD hits bigint DEFAULT 2");
    }

    private static CopyIn copyAcross(Sql sql, String table, String columns, String line, String afterDrop)
            throws SQLException {
        sql.run("CREATE TABLE " + table + " (k int PRIMARY KEY, hits int DEFAULT 1)");
        CopyIn copy = sql.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table + " (" + columns + ") FROM STDIN");
        byte[] bytes = (line + "\n").getBytes(UTF_8);
        copy.writeToCopy(bytes, 0, bytes.length);
        TestCluster.shared().execute("ALTER TABLE " + table + " DROP hits, " + afterDrop);
        return copy;
    }
}
