package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.BIND;
import static io.minitable.acceptance.gateway.Wire.EXECUTE;
import static io.minitable.acceptance.gateway.Wire.FLUSH;
import static io.minitable.acceptance.gateway.Wire.SYNC;
import static io.minitable.acceptance.gateway.Wire.parse;
import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A statement, a COPY, a query string and a pipeline are each one transaction, which its rivals wait for. Each test has a table {@code t@}
 * with the rows 1 and 2, in two tablets. The sign stands for a suffix of its own.
 */
class ImplicitTransactionsTest {
    private static final AtomicInteger TESTS = new AtomicInteger();
    private static final String OLD_ROWS = "1|10 2|20";

    private final String suffix = "_implicit_" + TESTS.incrementAndGet();
    private Wire writer;
    private Sql other;

    @BeforeEach
    void connect() throws Exception {
        writer = new Wire(TestCluster.shared());
        other = Sql.connect(0);
        beside("CREATE TABLE t@ (id integer PRIMARY KEY, n integer) WITH (tablet_splits = '{2}')");
        beside("INSERT INTO t@ VALUES (1, 10), (2, 20)");
    }

    @AfterEach
    void disconnect() throws Exception {
        writer.close();
        beside("DROP TABLE t@");
        other.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            23505 # INSERT INTO t@ VALUES (0, 0), (2, 0), (3, 0)
            23505 # INSERT INTO t@ SELECT i, 0 FROM generate_series(-20000, 20000) i WHERE i <> 1
            22012 # INSERT INTO t@ VALUES (3, 0) RETURNING 1 / n
            22012 # UPDATE t@ SET n = n - 10 RETURNING 1 / n
            22012 # UPDATE t@ SET n = n + 1 WHERE id = 1; DELETE FROM t@ WHERE id = 2; SELECT 1 / 0
            22012 # INSERT INTO t@ VALUES (3, 0) RETURNING id; SELECT n FROM t@ WHERE id = 3; SELECT 1 / 0
            22012 # INSERT INTO t@ VALUES (3, 0); SELECT count(*) FROM t@; UPDATE t@ SET n = 1 WHERE n < 15; SELECT 1 / 0
            22012 # TRUNCATE t@; INSERT INTO t@ VALUES (3, 0); INSERT INTO t@ SELECT id + 1, n FROM t@; SELECT 1 / n FROM t@
            23505 # DELETE FROM t@ WHERE n = 10; INSERT INTO t@ VALUES (2, 0)
            23505 # TRUNCATE t@; INSERT INTO t@ VALUES (1, 0); INSERT INTO t@ VALUES (1, 1)
            42P01 # INSERT INTO t@ VALUES (3, 0); SELECT * FROM missing@
            0A000 # INSERT INTO t@ VALUES (3, 0); SELECT _commit_ts FROM t@ WHERE id = 3
            22012 # UPDATE t@ SET n = n + 1 RETURNING n; SELECT sum(n) FROM t@; SELECT 1 / 0
            22012 # UPDATE t@ SET id = 5 WHERE id = 1; TRUNCATE t@; SELECT 1 / 0
            """)
    void anErrorLeavesNothing(String error, String statements) throws Exception {
        assertThat(writer.send(query(named(statements))).readThrough('Z')).endsWith(error + " Z");
        assertThat(rows()).isEqualTo(OLD_ROWS);
    }

    @Test
    void aCopyWithAKeyThatExistsLeavesNothing() throws Exception {
        Sql.fails("23505", () -> other.copy(named("COPY t@ FROM STDIN"), "0\t0\n2\t0\n3\t0\n"));
        assertThat(rows()).isEqualTo(OLD_ROWS);
    }

    @Test
    void allRowsGetTheTimestampThatIsReturned() throws Exception {
        String returned = lastValueOf(
                named("UPDATE t@ SET n = n + 1; INSERT INTO t@ VALUES (0, 0), (3, 0) RETURNING _commit_ts"));
        assertThat(other.rows(named("SELECT count(*) FROM t@ WHERE _commit_ts = " + returned)))
                .isEqualTo("4");

        returned = lastValueOf(
                named("TRUNCATE t@; INSERT INTO t@ SELECT i, 0 FROM generate_series(0, 3) i RETURNING _commit_ts"));
        assertThat(other.rows(named("SELECT count(*) FROM t@ WHERE _commit_ts = " + returned)))
                .isEqualTo("4");

        returned = lastValueOf(named("UPDATE t@ SET n = n + 1 RETURNING _commit_ts"));
        assertThat(other.rows(named("SELECT count(*) FROM t@ WHERE _commit_ts = " + returned)))
                .isEqualTo("4");
    }

    /** The rival's block is open when the pipeline's statements come. Their counts and rows must be as if it had come first. */
    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            UPDATE t@ SET n = n + 1 WHERE id = 1; UPDATE t@ SET n = n - 1 WHERE id = 2 # UPDATE t@ SET n = n * 2 # 1 1 # 1|21 2|39
            UPDATE t@ SET n = n + 1; UPDATE t@ SET n = n * 2 WHERE id = 1 # UPDATE t@ SET n = 0 WHERE id = 1 # 2 1 # 1|2 2|21
            UPDATE t@ SET n = 0 WHERE id = 1 AND n = 10; DELETE FROM t@ WHERE id = 2 # UPDATE t@ SET n = 5 # 0 1 # 1|5
            UPDATE t@ SET n = 0 WHERE id = 1 # DELETE FROM t@ WHERE id = 1 # 0 # 2|20
            INSERT INTO t@ VALUES (3, 0), (4, 0) ON CONFLICT DO NOTHING # INSERT INTO t@ VALUES (3, 30) # 1 # 1|10 2|20 3|30 4|0
            INSERT INTO t@ VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET n = t@.n + 1; DELETE FROM t@ WHERE id = 1 \
                    # INSERT INTO t@ VALUES (3, 30) # 1 1 # 2|20 3|31
            UPDATE t@ SET n = n + 1 WHERE id = 1; DELETE FROM t@ WHERE id = 1 AND n > 11 # UPDATE t@ SET n = 11 # 1 1 # 2|11
            INSERT INTO t@ VALUES (3, 30); UPDATE t@ SET n = n + 1 WHERE n > 10 # UPDATE t@ SET n = 5 # 1 1 # 1|5 2|5 3|31
            INSERT INTO t@ VALUES (1, 50) ON CONFLICT (id) DO UPDATE SET n = excluded.n; UPDATE t@ SET n = n + 1 WHERE n > 30 \
                    # DELETE FROM t@ WHERE id = 1 # 1 1 # 1|51 2|20
            DELETE FROM t@ WHERE id = 1; INSERT INTO t@ VALUES (1, 0) # DELETE FROM t@ # 0 1 # 1|0
            UPDATE t@ SET n = n + (SELECT max(n) FROM t@) WHERE id IN (SELECT id FROM t@) # UPDATE t@ SET n = 0 WHERE id = 1 # 2 # 1|20 2|40
            INSERT INTO t@ VALUES (3, 0); UPDATE t@ SET n = n + 1 WHERE id = 1 # TRUNCATE t@ # 1 0 # 3|0
            TRUNCATE t@; INSERT INTO t@ VALUES (1, 0), (2, 0) # TRUNCATE t@; INSERT INTO t@ VALUES (1, 5), (3, 5) # TABLE 2 # 1|0 2|0
            TRUNCATE t@; INSERT INTO t@ VALUES (1, 0), (2, 0) # ALTER TABLE t@ ADD m int DEFAULT 7 # TABLE 2 # 1|0|7 2|0|7
            """)
    void aRowThatARivalHasChangedIsComputedAgain(String statements, String rival, String counts, String rows)
            throws Exception {
        beside("BEGIN; " + rival);
        for (String statement : Splitter.on(';').split(named(statements))) {
            writer.send(parse(statement), BIND, EXECUTE);
        }
        beside("SELECT pg_sleep(0.3); COMMIT");
        assertThat(writer.send(SYNC).readThrough('Z')).doesNotContainPattern("\\w{5}");

        assertThat(writer.tags().stream().filter(tag -> !tag.startsWith("SELECT")))
                .map(tag -> tag.replaceAll(".* ", ""))
                .containsExactly(counts.split(" ", -1));
        assertThat(rows()).isEqualTo(rows);
    }

    /** The rival comes between the statements, and waits. The last ones go to the tablets as a group, or in the ordinary way. */
    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            ALTER TABLE t@ ADD m int DEFAULT 7 # 1|9|7 2|21|7 3|0|7 4|4|7 5|5|7
            ALTER TABLE t@ RENAME n TO m # 1|9 2|21 3|0 4|4 5|5
            ALTER TABLE t@ ALTER n SET DEFAULT 1 # 1|9 2|21 3|0 4|4 5|5
            ALTER TABLE t@ SET (unsampled = 'n') # 1|9 2|21 3|0 4|4 5|5
            TRUNCATE t@ # ''
            TRUNCATE t@; INSERT INTO t@ VALUES (1, 100), (2, 200); ALTER TABLE t@ ADD m int # 1|100|null 2|200|null
            """)
    void aRivalsChangeToTheTableDoesNotSplitIt(String rival, String rows) throws Exception {
        runWithoutSync("UPDATE t@ SET n = n - 1 WHERE id = 1; INSERT INTO t@ VALUES (3, 0)");
        CompletableFuture<String> waiting = other.waits(named(rival));
        for (String statement : List.of(
                "INSERT INTO t@ VALUES (4, 4)",
                "INSERT INTO t@ VALUES (5, 5)",
                "UPDATE t@ SET n = n + 1 WHERE id IN (2, 6)")) {
            writer.send(parse(named(statement)), BIND, EXECUTE);
        }
        assertThat(writer.send(SYNC).readThrough('Z')).doesNotContainPattern("\\w{5}");

        assertThat(waiting.get()).isEqualTo("0");
        assertThat(rows()).isEqualTo(rows);
        assertThat(other.rows(named("SELECT count(DISTINCT _commit_ts) <= 1 FROM t@")))
                .isEqualTo("t");
    }

    /** The rival comes before the COPY, or while it waits for its rows. */
    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            true # ALTER TABLE t@ ADD m int DEFAULT 7 # 1|10|5|7 2|20|5|7 3|0|5|7 4|4|5|7
            true # ALTER TABLE t@ ALTER d SET DEFAULT 6 # 1|10|5 2|20|5 3|0|5 4|4|5
            true # TRUNCATE t@ # ''
            false # ALTER TABLE t@ DROP d # 1|10 2|20 3|0 4|4
            """)
    void norDoesItSplitOneAtACopy(boolean isBefore, String rival, String rows) throws Exception {
        beside("ALTER TABLE t@ ADD d int DEFAULT 5");
        runWithoutSync("INSERT INTO t@ (id, n) VALUES (3, 0)");
        CompletableFuture<String> waiting = isBefore ? other.waits(named(rival)) : null;
        writer.send(parse(named("COPY t@ (id, n) FROM STDIN")), BIND, EXECUTE).readThrough('G');
        waiting = isBefore ? waiting : other.waits(named(rival));
        assertThat(writer.send("d4\t4\n", "c", SYNC).readThrough('Z')).doesNotContainPattern("\\w{5}");

        assertThat(waiting.get()).isEqualTo("0");
        assertThat(rows()).isEqualTo(rows);
        assertThat(other.rows(named("SELECT count(DISTINCT _commit_ts) <= 1 FROM t@ WHERE id > 2")))
                .isEqualTo("t");
    }

    @Test
    void aReloadKeepsItsRowsBesideAnAlteration() throws Exception {
        writer.send(query(named("TRUNCATE t@; COPY t@ FROM STDIN"))).readThrough('G');
        CompletableFuture<String> rival = other.waits(named("ALTER TABLE t@ ALTER n SET DEFAULT 1"));
        assertThat(writer.send("d4\t4\n", "c").readThrough('Z')).isEqualTo("C Z");
        assertThat(rival.get()).isEqualTo("0");
        assertThat(rows()).isEqualTo("4|4");
    }

    @Test
    void rowsDoNotFollowTheirTablesNameIntoAnother() throws Exception {
        runWithoutSync("INSERT INTO t@ VALUES (3, 30); DELETE FROM t@ WHERE id = 1");
        CompletableFuture<String> rival = other.waits(
                named(
                        "DROP TABLE t@; CREATE TABLE t@ (id integer PRIMARY KEY, n integer, m integer NOT NULL); INSERT INTO t@ VALUES (1, 1, 1)"));
        assertThat(writer.send(SYNC).readThrough('Z')).doesNotContainPattern("\\w{5}");
        assertThat(rival.get()).isEqualTo("0");
        assertThat(rows()).isEqualTo("1|1|1");
    }

    @Test
    void aLaterStatementReliesOnTheLockOfAnEarlierOne() throws Exception {
        String relink =
                "UPDATE t@ SET n = %1$d WHERE id = 1; DELETE FROM t@ WHERE id > 2; INSERT INTO t@ VALUES (%1$d, 0)";
        runWithoutSync(relink.formatted(3));
        CompletableFuture<String> rival = other.waits(named(relink.formatted(4)));
        assertThat(writer.send(SYNC).readThrough('Z')).doesNotContainPattern("\\w{5}");
        assertThat(rival.get()).isEqualTo("1");
        assertThat(rows()).isEqualTo("1|4 2|20 4|0");
    }

    @Test
    void aKeyThatItHasInsertedIsItsOwn() throws Exception {
        runWithoutSync("INSERT INTO t@ VALUES (0, 0); INSERT INTO t@ VALUES (3, 0)");
        CompletableFuture<String> rival = other.waits(named("INSERT INTO t@ VALUES (3, 30)"));
        assertThat(writer.send(SYNC).readThrough('Z')).isEqualTo("1 2 C 1 2 C 1 2 D C Z");
        assertThat(rival.get()).isEqualTo("23505");
        assertThat(rows()).isEqualTo("0|0 " + OLD_ROWS + " 3|0");
    }

    @Test
    void aFlushCommitsNothing() throws Exception {
        writer.send(parse(named("INSERT INTO t@ VALUES (3, 0)")), BIND, EXECUTE, FLUSH)
                .readThrough('C');
        assertThat(rows()).isEqualTo(OLD_ROWS);

        writer.send(parse(named("DELETE FROM t@ WHERE id = 1")), BIND, EXECUTE, FLUSH)
                .readThrough('C');
        assertThat(writer.send(query("SELECT 1 / 0")).readThrough('Z')).endsWith("22012 Z");
        assertThat(rows()).isEqualTo(OLD_ROWS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE t@ ADD m integer; ALTER TABLE t@ DROP m",
                "UPDATE t@ SET n = n WHERE id = 3 RETURNING _commit_ts",
                "SET minitable.atomic = off; UPDATE t@ SET n = n WHERE id = 3"
            })
    void whatATransactionCannotHoldCommitsTheWritesBeforeIt(String statement) throws Exception {
        assertThat(writer.send(query(named("INSERT INTO t@ VALUES (3, 0); " + statement + "; SELECT 1 / 0")))
                        .readThrough('Z'))
                .endsWith("40003 Z");
        assertThat(rows()).isEqualTo(OLD_ROWS + " 3|0");
    }

    @Test
    void aQuerySeesTheWritesBeforeIt() throws Exception {
        assertThat(lastValueOf(named("INSERT INTO t@ VALUES (3, 3); UPDATE t@ SET n = n + 1; SELECT sum(n) FROM t@")))
                .isEqualTo("36");
        assertThat(
                        lastValueOf(
                                named(
                                        "TRUNCATE t@; INSERT INTO t@ VALUES (3, 3); INSERT INTO t@ SELECT id + 1, n FROM t@; SELECT sum(n) FROM t@")))
                .isEqualTo("6");
        assertThat(lastValueOf(named("TRUNCATE t@; SELECT count(*) FROM t@"))).isEqualTo("0");
    }

    @Test
    void transfersThatRaceNeverFailAndKeepTheirSum() throws Exception {
        List<Callable<Boolean>> sessions = IntStream.range(0, 4)
                .<Callable<Boolean>>mapToObj(number -> () -> {
                    try (Sql sql = Sql.connect(number % 2)) {
                        for (int i = 0; i < 25; i++) {
                            sql.run(named(
                                    "UPDATE t@ SET n = n - %3$d WHERE id = %1$d; UPDATE t@ SET n = n + %3$d WHERE id = %2$d"
                                            .formatted(1 + number % 2, 2 - number % 2, number + 1)));
                            assertThat(sql.rows(named("SELECT sum(n) FROM t@"))).isEqualTo("30");
                        }
                    }
                    return true;
                })
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Boolean> ended : threads.invokeAll(sessions)) {
                assertThat(ended.get()).isTrue();
            }
        }
        assertThat(rows()).isEqualTo("1|60 2|-30");
    }

    @Test
    void aLargeUpdateEndsBesideASteadyRivalAndLosesNoIncrement() throws Exception {
        beside("INSERT INTO t@ SELECT i, 0 FROM generate_series(3, 20000) i");
        CompletableFuture<String> answer = CompletableFuture.supplyAsync(() -> {
            try {
                return writer.send(query(named("UPDATE t@ SET n = n + 1"))).readThrough('Z');
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
        int increments = 0;
        for (; !answer.isDone(); increments++) {
            beside("UPDATE t@ SET n = n + 1 WHERE id = " + (1 + increments % 4 * 5_000));
        }

        assertThat(answer.get()).isEqualTo("C Z");
        assertThat(writer.tags()).containsExactly("UPDATE 20000");
        assertThat(other.rows(named("SELECT sum(n) FROM t@"))).isEqualTo(Integer.toString(20_030 + increments));
    }

    /** Some row that it finds is always about to change, so only the table's lock lets it end. */
    @Test
    void anUpdateOfAllRowsEndsBesideWritersThatInsertAndThenUpdate() throws Exception {
        var isDone = new AtomicBoolean();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> writers = IntStream.range(1, 9)
                    .mapToObj(number -> threads.submit(() -> {
                        try (Sql sql = Sql.connect(number % 2)) {
                            int count = 0;
                            for (; !isDone.get(); count++) {
                                sql.run(named("INSERT INTO t@ VALUES (" + (10 * count + 10 + number) + ", 0)"));
                                sql.run(named("UPDATE t@ SET n = n + 1 WHERE id = " + (10 * count + 10 + number)));
                            }
                            return count;
                        }
                    }))
                    .toList();
            long increments = 0;
            try {
                for (int update = 0; update < 5; update++) {
                    increments += other.run(named("UPDATE t@ SET n = n + 1"));
                }
            } finally {
                isDone.set(true);
            }
            for (Future<Integer> ended : writers) {
                increments += ended.get();
            }
            assertThat(other.rows(named("SELECT sum(n) FROM t@"))).isEqualTo(Long.toString(30 + increments));
        }
    }

    @Test
    void aLoneDeleteOfManyRowsHasOneTimestamp() throws Exception {
        beside("INSERT INTO t@ SELECT i, 0 FROM generate_series(-10000, 10000) i ON CONFLICT DO NOTHING");
        beside("BEGIN; UPDATE t@ SET n = 1 WHERE id = 9000");
        try (Sql deleter = Sql.connect(1)) {
            CompletableFuture<String> deleted = deleter.waits(named("DELETE FROM t@ WHERE n = 0"));
            beside("SELECT pg_sleep(1)");
            assertThat(other.rows(named("SELECT count(*) FROM t@"))).isEqualTo("20001");
            beside("COMMIT");
            assertThat(deleted.get()).isEqualTo("19998");
        }
    }

    /** Returns once the gateway has run them all, and leaves their answers unread. */
    private void runWithoutSync(String statements) throws IOException {
        String marker = named("SELECT 'ran@'");
        for (String statement : Splitter.on(';').split(named(statements) + ";" + marker)) {
            writer.send(parse(statement), BIND, EXECUTE);
        }
        await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> other.rows("SELECT query FROM pg_stat_activity WHERE pid = " + writer.processId())
                        .equals(marker));
    }

    private String lastValueOf(String statements) throws IOException {
        assertThat(writer.send(query(statements)).readThrough('Z')).endsWith("D C Z");
        return writer.lastValue();
    }

    private String named(String sql) {
        return sql.replace("@", suffix);
    }

    private void beside(String sql) throws SQLException {
        other.run(named(sql));
    }

    private String rows() throws SQLException {
        return other.rows(named("SELECT * FROM t@ ORDER BY id"));
    }
}
