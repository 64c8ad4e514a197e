package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.minitable.acceptance.TestCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;

/** Single-row statements that are run together must behave as if each had waited for the one before. */
class BatchesTest {
    private static final String PADDING = "/*" + " ".repeat(200_000) + "*/";

    @AutoClose
    private Sql sql;

    @BeforeEach
    void connect() throws SQLException {
        sql = Sql.connect(0);
    }

    private void create(String table) throws SQLException {
        sql.run("CREATE TABLE " + table + " (id integer PRIMARY KEY, n integer) WITH (tablet_splits = '{100,200}')");
    }

    /** Runs the statement with each id, and its place among them. */
    private int[] batch(String statement, int... ids) throws SQLException {
        try (PreparedStatement prepared = sql.connection().prepareStatement(statement)) {
            for (int i = 0; i < ids.length; i++) {
                prepared.setInt(1, ids[i]);
                prepared.setInt(2, i);
                prepared.addBatch();
            }
            return prepared.executeBatch();
        }
    }

    private int[] unprepared(String... statements) throws SQLException {
        try (Statement batch = sql.connection().createStatement()) {
            for (String statement : statements) {
                batch.addBatch(statement);
            }
            return batch.executeBatch();
        }
    }

    private void assertTimestampsRise(String table, int rows) throws SQLException {
        assertThat(List.of(sql.rows("SELECT _commit_ts FROM " + table + " ORDER BY n")
                        .split(" ", -1)))
                .map(Long::valueOf)
                .hasSize(rows)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void withoutAtomicCommitsTimestampsRiseWithinAndAcrossTablets() throws SQLException {
        sql.run("SET minitable.atomic = off");
        create("b_rising");
        int[] ids = IntStream.range(0, 300).map(i -> i * 37 % 300).toArray();

        assertThat(batch("INSERT INTO b_rising VALUES (?, ?)", ids))
                .hasSize(300)
                .containsOnly(1);

        assertTimestampsRise("b_rising", 300);
    }

    @Test
    void aBatchTakesEffectAtOneTimestampOrNotAtAll() throws SQLException {
        create("b_atomic");
        String insert = "INSERT INTO b_atomic VALUES (?, 10 / (4 - ?))";
        batch(insert, 1, 101, 201);

        Sql.fails("23505", () -> batch(insert, 3, 151, 1, 4));
        Sql.fails("23505", () -> batch(insert, 5, 152, 152, 6));
        Sql.fails("22012", () -> batch(insert, 10, 11, 112, 213, 14, 15));
        Sql.fails("23502", () -> unprepared("DELETE FROM b_atomic WHERE id = 1", "INSERT INTO b_atomic VALUES (NULL)"));

        assertThat(sql.rows("SELECT count(*), sum(id), count(DISTINCT _commit_ts) FROM b_atomic"))
                .isEqualTo("3|303|1");
    }

    @Test
    void withoutAtomicCommitsNothingIsWrittenAfterTheFirstError() throws SQLException {
        sql.run("SET minitable.atomic = off");
        create("b_errors");
        String insert = "INSERT INTO b_errors VALUES (?, 10 / (4 - ?))";
        sql.run("INSERT INTO b_errors VALUES (1, 0)");

        Sql.fails("23505", () -> batch(insert, 1, 2, 150));
        Sql.fails("40003", () -> batch(insert, 3, 1, 4, 151));
        Sql.fails("40003", () -> batch(insert, 5, 152, 152, 6));
        Sql.fails("40003", () -> batch(insert, 10, 11, 12, 13, 14, 15));
        Sql.fails(
                "40003",
                () -> unprepared(
                        "INSERT INTO b_errors VALUES (20)",
                        "INSERT INTO b_errors VALUES (NULL)",
                        "INSERT INTO b_errors VALUES (21)"));

        assertThat(sql.rows("SELECT id FROM b_errors ORDER BY id")).isEqualTo("1 3 5 10 11 12 13 20 152");
    }

    /** The first delete matches no row, and cannot be answered, as the gateway has no memory left to keep its text. */
    @Test
    void aFailureToAnswerOneStatementDoesNotHideThatTheNextWasWritten() throws SQLException {
        sql.run("SET minitable.atomic = off");
        create("b_unanswered");
        sql.run("INSERT INTO b_unanswered VALUES (2, 0)");
        String pipeline = "SELECT pg_sleep(0.2); DELETE FROM b_unanswered " + PADDING
                + " WHERE id = 1; DELETE FROM b_unanswered WHERE id = 2";
        try {
            Sql.fails("53200", () -> prepareMany("SELECT " + PADDING + " 1"));
            Sql.fails("53200", () -> prepareMany("SELECT /*" + " ".repeat(10_000) + "*/ 1"));

            // The deletes are sent together only if both arrive during the sleep. Otherwise the second is skipped.
            await().atMost(TestCluster.PATIENCE).until(() -> {
                SQLException error = assertThrows(SQLException.class, () -> sql.run(pipeline));
                boolean deleted = sql.rows("SELECT id FROM b_unanswered").isEmpty();
                assertThat(error.getSQLState()).isEqualTo(deleted ? "40003" : "53200");
                assertThat(error.getMessage()).contains("no memory left for prepared statements");
                return deleted;
            });
        } finally {
            sql.run("DEALLOCATE ALL");
        }
    }

    /** More than a gateway has room for. They stay open, or the driver would free them. */
    private List<PreparedStatement> prepareMany(String query) throws SQLException {
        List<PreparedStatement> statements = new ArrayList<>();
        while (statements.size() < 1_000) {
            PreparedStatement statement = sql.connection().prepareStatement(query);
            statements.add(statement);
            statement.unwrap(PGStatement.class).setPrepareThreshold(1);
            statement.execute();
        }
        return statements;
    }

    @Test
    void eachStatementSeesThoseBeforeItAndHasItsOwnCount() throws SQLException {
        create("b_counts");

        assertThat(batch("INSERT INTO b_counts VALUES (?, ?) ON CONFLICT DO NOTHING", 1, 1, 2, 150, 2, 3))
                .containsExactly(1, 0, 1, 1, 0, 1);
        assertThat(batch("INSERT INTO b_counts VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = excluded.n", 3, 4, 3))
                .containsExactly(1, 1, 1);
        assertThat(unprepared(
                        "DELETE FROM b_counts WHERE id = 1",
                        "DELETE FROM b_counts WHERE id = 1",
                        "UPDATE b_counts SET n = 7 WHERE id = 1",
                        "INSERT INTO b_counts VALUES (1, 8)",
                        "UPDATE b_counts SET n = 20 WHERE id = 2",
                        "UPDATE b_counts SET n = n + 1 WHERE id = 2",
                        "INSERT INTO b_counts VALUES (5, (SELECT n FROM b_counts WHERE id = 2))"))
                .containsExactly(1, 0, 0, 1, 1, 1, 1);

        assertThat(sql.rows("SELECT * FROM b_counts ORDER BY id")).isEqualTo("1|8 2|21 3|2 4|1 5|21 150|3");
    }

    @Test
    void conditionalStatementsHaveTheirOwnCountsAndStopAtTheFirstError() throws SQLException {
        create("b_conditions");
        sql.run("INSERT INTO b_conditions VALUES (1, 0), (2, 9), (150, 0), (4, 2147483647)");

        assertThat(batch(
                        "INSERT INTO b_conditions AS t VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n < excluded.n",
                        1,
                        2,
                        3,
                        150,
                        1,
                        3))
                .containsExactly(0, 0, 1, 1, 1, 1);
        assertThat(sql.rows("SELECT * FROM b_conditions ORDER BY id")).isEqualTo("1|4 2|9 3|5 4|2147483647 150|3");

        String increment = "UPDATE b_conditions SET n = n + 1 WHERE id = ? AND ? >= 0";
        assertThatThrownBy(() -> batch(increment, 7, 8, 4, 1))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("22003"));
        assertThatThrownBy(() -> batch(increment, 2, 4, 1))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("22003"));
        assertThat(sql.rows("SELECT * FROM b_conditions ORDER BY id")).isEqualTo("1|4 2|9 3|5 4|2147483647 150|3");
    }

    @Test
    void byKeyEachStatementStillSeesThoseBeforeItOnItsKey() throws SQLException {
        create("b_keys");
        sql.run("SET minitable.batch_order = by_key");

        assertThat(batch(
                        "INSERT INTO b_keys AS t VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = t.n * 10 + excluded.n",
                        1,
                        150,
                        1,
                        250,
                        1,
                        150))
                .hasSize(6)
                .containsOnly(1);
        assertThat(batch("UPDATE b_keys SET n = 0 WHERE id = ? AND n < 20 + ?", 1, 150, 9, 250))
                .containsExactly(0, 1, 0, 1);
        assertThat(unprepared(
                        "DELETE FROM b_keys WHERE id = 150",
                        "DELETE FROM b_keys WHERE id = 150",
                        "INSERT INTO b_keys VALUES (150, 8)",
                        "UPDATE b_keys SET n = 20 WHERE id = 250",
                        "UPDATE b_keys SET n = n + 1 WHERE id = 150",
                        "UPDATE b_keys SET n = n + 1 WHERE id = 250",
                        "INSERT INTO b_keys VALUES (5, (SELECT n FROM b_keys WHERE id = 250))"))
                .containsExactly(1, 0, 1, 1, 1, 1, 1);

        assertThat(sql.rows("SELECT * FROM b_keys ORDER BY id")).isEqualTo("1|24 5|21 150|9 250|21");
    }

    @Test
    void byKeyAnErrorSaysThatNothingWasWrittenOnlyIfThatIsSo() throws SQLException {
        create("b_key_errors");
        sql.run("SET minitable.batch_order = by_key");
        sql.run("INSERT INTO b_key_errors VALUES (1, 2147483647), (2, 0), (150, 0)");
        String increment = "UPDATE b_key_errors SET n = n + 1 WHERE id = ? AND ? >= 0";

        Sql.fails("22003", () -> batch(increment, 7, 1, 150));
        Sql.fails("40003", () -> batch(increment, 2, 1, 150));
        Sql.fails("23505", () -> batch("INSERT INTO b_key_errors VALUES (?, ?)", 2, 150));
        assertThat(sql.rows("SELECT n FROM b_key_errors WHERE id > 1 ORDER BY id"))
                .isEqualTo("1 0");

        SQLException error =
                assertThrows(SQLException.class, () -> batch("INSERT INTO b_key_errors VALUES (?, ?)", 2, 250));
        assertThat(error.getSQLState())
                .isEqualTo(sql.rows("SELECT n FROM b_key_errors WHERE id = 250").isEmpty() ? "23505" : "40003");
    }

    @ParameterizedTest
    @ValueSource(strings = {"atomic = on", "atomic = off", "batch_order = by_key"})
    void batchesOfCountersThatRaceLoseNoIncrement(String setting) throws Exception {
        sql.run("DROP TABLE IF EXISTS b_race");
        create("b_race");
        List<Callable<Integer>> writers = IntStream.range(0, 4)
                .<Callable<Integer>>mapToObj(writer -> () -> {
                    try (Sql own = Sql.connect(writer % 2);
                            PreparedStatement add = own.connection()
                                    .prepareStatement(
                                            "INSERT INTO b_race AS t VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1")) {
                        own.run("SET minitable." + setting);
                        for (int i = 0; i < 200; i++) {
                            add.setInt(1, 80 + (i + 10 * writer) % 40);
                            add.addBatch();
                        }
                        return IntStream.of(add.executeBatch()).sum();
                    }
                })
                .toList();

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Integer> written : threads.invokeAll(writers)) {
                assertThat(written.get()).isEqualTo(200);
            }
        }

        assertThat(sql.rows("SELECT count(*), min(n), max(n) FROM b_race")).isEqualTo("40|20|20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"atomic = on", "atomic = off", "batch_order = by_key"})
    void aBatchIsHeldInABlockAndFollowsATruncateByAnotherGateway(String setting) throws SQLException {
        sql.run("SET minitable." + setting);
        sql.run("DROP TABLE IF EXISTS b_truncated");
        create("b_truncated");
        String insert = "INSERT INTO b_truncated VALUES (?, ?)";
        sql.run("BEGIN");
        batch(insert, 1, 2, 3);
        sql.run("ROLLBACK");
        try (Sql other = Sql.connect(1)) {
            for (int round = 0; round < 5; round++) {
                assertThat(batch(insert, 1, 2, 150)).containsExactly(1, 1, 1);
                other.run("TRUNCATE b_truncated");
            }
        }
    }

    @Test
    void withoutAtomicCommitsBatchesKeepTheirOrderWhileTheirTabletsSplit() throws Exception {
        sql.run("SET minitable.atomic = off");
        sql.run("CREATE TABLE b_splits (id integer PRIMARY KEY, n integer)");
        CompletableFuture<Void> splits = CompletableFuture.runAsync(() -> {
            try (Sql other = Sql.connect(1)) {
                for (int cut = 1; cut < 8; cut++) {
                    other.run("CALL minitable.split_tablet('b_splits', '" + cut * 1_000_000 + "')");
                }
            } catch (SQLException failure) {
                throw new IllegalStateException(failure);
            }
        });
        int rows = 0;
        for (; rows == 0 || !splits.isDone(); rows += 32) {
            int first = rows;
            batch(
                    "INSERT INTO b_splits VALUES (?, ? + " + first + ")",
                    IntStream.range(0, 32)
                            .map(i -> i / 4 * 1_000_000 + first + i)
                            .toArray());
        }
        splits.join();

        assertTimestampsRise("b_splits", rows);
    }

    @Test
    void aConnectionIsToldOnceThatTheOrderOfItsBatchesMakesThemSlow() throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run("SET minitable.atomic = off");
            sql.run("CREATE TABLE advised (id int PRIMARY KEY) WITH (tablet_splits = '{0}')");
            PreparedStatement insert = sql.prepare("INSERT INTO advised VALUES (?)");
            for (int batch = 0; batch < 3; batch++) {
                for (int id = 100 * batch + 1; id < 100 * batch + 50; id++) {
                    Sql.with(insert, batch > 0 && id % 2 == 0 ? -id : id).addBatch();
                }
                insert.clearWarnings();
                insert.executeBatch();
                assertThat(String.valueOf(insert.getWarnings())).contains(batch == 1 ? "batch_order = by_key" : "null");
            }
        }
    }
}
