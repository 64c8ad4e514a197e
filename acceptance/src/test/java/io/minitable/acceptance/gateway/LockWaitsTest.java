package io.minitable.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.testing.KnownBug;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Who waits for an open block, and how that ends. Each test has a table with the rows 1 to 9, which is split at 5. */
class LockWaitsTest {
    /** Well below the 20 s and 30 s after which waits give up. */
    private static final Duration SOON = Duration.ofSeconds(12);

    private final List<Sql> sessions = new ArrayList<>();
    private Sql block;
    private Sql other;
    private String table;

    @BeforeEach
    void connect(TestInfo test) throws SQLException {
        table = "waits_" + Integer.toHexString(test.getDisplayName().hashCode());
        block = session();
        other = session();
        other.run(named("CREATE TABLE %s (id integer PRIMARY KEY, n integer, note text) WITH (tablet_splits = '{5}')"));
        other.run(named("INSERT INTO %s SELECT i, 0 FROM generate_series(1, 9) i"));
    }

    @AfterEach
    void close() throws SQLException {
        for (Sql session : sessions) {
            session.close();
        }
    }

    private Sql session() throws SQLException {
        sessions.add(Sql.connect(0));
        return sessions.getLast();
    }

    private String named(String sql) {
        return sql.replace("%s", table);
    }

    private static void assertEnds(CompletableFuture<String> statement, String result) {
        assertThat(statement).succeedsWithin(SOON).isEqualTo(result);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "BEGIN;", "BEGIN; INSERT INTO %s VALUES (20, 0); SELECT * FROM %s;"})
    void aStatementThatWaitsForOneTabletHasNotLockedTheNext(String before) throws Exception {
        block.run(named("BEGIN; UPDATE %s SET n = n + 1 WHERE id = 1"));
        other.run(named(before));
        CompletableFuture<String> waiter = other.waits(named("UPDATE %s SET n = n + 1 WHERE id IN (1, 9)"));

        assertEnds(block.start(named("UPDATE %s SET n = n + 1 WHERE id = 9")), "1");
        block.run("COMMIT");
        assertEnds(waiter, "2");
        other.run("COMMIT");
        assertThat(block.rows(named("SELECT n FROM %s WHERE id IN (1, 9)"))).isEqualTo("2 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "BEGIN; INSERT INTO %s VALUES (20, 0); SELECT * FROM %s"})
    void theYoungerGivesWayAndGoesOnIfOnlyItsPresentLocksAreWanted(String before) throws Exception {
        block.run(named("BEGIN; UPDATE %s SET n = n + 1 WHERE id = 9"));
        other.run(named(before));
        CompletableFuture<String> waiter = other.waits(named("UPDATE %s SET n = n + 1 WHERE id IN (1, 9)"));

        assertEnds(block.start(named("UPDATE %s SET n = n + 1 WHERE id = 1")), "1");
        block.run("COMMIT");
        assertEnds(waiter, "2");
        other.run("COMMIT");
        assertThat(block.rows(named("SELECT n FROM %s WHERE id IN (1, 9)"))).isEqualTo("2 2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            statement_timeout / 57014 / UPDATE %s SET n = 7 WHERE id = 1
            statement_timeout / 57014 / DELETE FROM %s WHERE id = 1
            lock_timeout      / 55P03 / UPDATE %s SET n = n + 7 WHERE id = 1
            lock_timeout      / 55P03 / DELETE FROM %s
            lock_timeout      / 55P03 / TRUNCATE %s
            """)
    void aWaiterThatGivesUpHasWrittenNothingAndCanReadOn(String limit, String error, String write) throws Exception {
        block.run(named("BEGIN; UPDATE %s SET n = 1 WHERE id = 1"));
        other.run("SET " + limit + " = '3s'");

        assertEnds(other.start(named(write)), error);
        other.run("RESET " + limit);
        assertThat(other.rows(named("SELECT count(*), sum(n) FROM %s"))).isEqualTo("9|0");
        block.run("COMMIT");
        assertThat(other.rows(named("SELECT count(*), sum(n) FROM %s"))).isEqualTo("9|1");
    }

    @Test
    void aWaiterKeepsNoTurnOnItsKey() throws Exception {
        block.run(named("BEGIN; UPDATE %s SET n = 1 WHERE id = 1"));
        var _ = session().waits(named("UPDATE %s SET n = n + 1 WHERE id = 1"));
        other.run("SET lock_timeout = '500ms'");

        assertEnds(other.start(named("UPDATE %s SET n = n + 1 WHERE id = 1")), "55P03");
    }

    @Test
    @KnownBug(value = "a write that goes row by row waits in the client, which cannot withdraw it", failsWith = "40003")
    void aWaiterThatGoesRowByRowGivesUpAsCleanly() throws Exception {
        block.run(named("BEGIN; UPDATE %s SET n = 1 WHERE id = 1"));
        other.run("SET minitable.atomic = off; SET statement_timeout = '2s'");

        assertEnds(other.start(named("DELETE FROM %s WHERE id = 1")), "57014");
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "auto"})
    void twoSerializablePipelinesCannotBothReadWhatTheOtherHasChanged(String sample) throws Exception {
        for (Sql session : List.of(block, other)) {
            session.run("SET default_transaction_isolation = serializable");
            session.run("SET minitable.sample = '" + sample + "'");
        }
        String swap = named("UPDATE %s SET n = 1 WHERE id = ?; SELECT n FROM %s WHERE id = ?");
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int id = 1; id <= 4; id++) {
                int own = id;
                Future<Integer> first = threads.submit(() -> seenAfterWrite(block, swap, own, own + 5));
                Future<Integer> second = threads.submit(() -> seenAfterWrite(other, swap, own + 5, own));

                assertThat(List.of(first.get(), second.get())).isNotEqualTo(List.of(0, 0));
            }
        }
    }

    /** Gives -1 for a deadlock. */
    private static int seenAfterWrite(Sql session, String sql, int written, int read) {
        try (PreparedStatement pipeline = Sql.with(session.prepare(sql), written, read)) {
            pipeline.execute();
            assertThat(pipeline.getMoreResults()).isTrue();
            ResultSet row = pipeline.getResultSet();
            assertThat(row.next()).isTrue();
            return row.getInt(1);
        } catch (SQLException failure) {
            assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo("40P01");
            return -1;
        }
    }

    @Test
    void waitersLeaveTheHolderMemoryForItsNextStatement() throws Exception {
        String update = named("UPDATE %s SET n = n + 1, note = '" + "x".repeat(200_000) + "' WHERE id = 1");
        block.run("BEGIN; " + update);
        List<CompletableFuture<String>> waiters = new ArrayList<>();
        for (int i = 0; i < 24; i++) {
            waiters.add(session().waits(update));
        }

        assertEnds(block.start(update), "1");
        block.run("COMMIT");
        assertThat(waiters.stream().map(CompletableFuture::join)).containsOnly("1");
    }

    @Test
    void aCommitDoesNotQueueBehindThoseThatWaitForIt() throws Exception {
        String upsert = named("""
                INSERT INTO %s SELECT i, 1, repeat('x', 10000) FROM generate_series(1, 500) i
                ON CONFLICT (id) DO UPDATE SET n = excluded.n, note = excluded.note""");
        block.run("BEGIN; " + upsert);
        List<CompletableFuture<String>> waiters = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            waiters.add(session().waits(upsert));
        }

        assertEnds(block.start("COMMIT"), "0");
        assertThat(waiters.stream().map(CompletableFuture::join)).containsOnly("500");
    }

    @Test
    void anUpdateThatNewRowsOvertakeDoesNotWaitForAnUnrelatedBlock() throws Exception {
        block.run(named("BEGIN; UPDATE %s SET n = 1 WHERE id = 1"));
        var updates = new CompletableFuture<String>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> writers = new ArrayList<>();
            for (int i = 1; i <= 4; i++) {
                Sql writer = session();
                int first = i * 1_000_000;
                writers.add(threads.submit(() -> {
                    for (int id = first; !updates.isDone(); id++) {
                        writer.run(named("INSERT INTO %s VALUES (" + id + ", 0)"));
                        writer.run(named("UPDATE %s SET n = 1 WHERE id = " + id));
                    }
                    return null;
                }));
            }
            try {
                for (int i = 0; i < 10; i++) {
                    other.run(named("UPDATE %s SET n = n + 1 WHERE id >= 2"));
                }
            } finally {
                updates.complete("");
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }

        assertThat(other.rows(named("SELECT n FROM %s WHERE id = 2"))).isEqualTo("10");
    }

    @Test
    void aCopyThatHasWaitedForATruncationGoesToTheEmptiedTable() throws Exception {
        block.run(named("BEGIN; TRUNCATE %s"));
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Long> copy = threads.submit(() -> other.copy(named("COPY %s (id) FROM STDIN"), "7\n8\n"));
            block.run("SELECT pg_sleep(1)");
            block.run("COMMIT");

            assertThat(copy.get()).isEqualTo(2);
        }
        assertThat(other.rows(named("SELECT id FROM %s ORDER BY id"))).isEqualTo("7 8");
    }

    @Test
    void aCopyDoesNotFollowItsNameToATableWithAnotherKey() throws Exception {
        String columns = "(a integer NOT NULL, b integer NOT NULL, PRIMARY KEY ";
        block.run(named("CREATE TABLE %s_ab " + columns + "(a, b)); CREATE TABLE %s_ba " + columns + "(b, a))"));
        CopyIn copy = other.connection().unwrap(PGConnection.class).getCopyAPI().copyIn(named("COPY %s_ab FROM STDIN"));
        copy.writeToCopy("1\t100\n".getBytes(UTF_8), 0, 6);
        block.run(named("BEGIN; DROP TABLE %s_ab; ALTER TABLE %s_ba RENAME TO %s_ab; COMMIT"));

        var _ = Sql.fails("42P01", copy::endCopy);
        assertThat(other.rows(named("SELECT * FROM %s_ab"))).isEmpty();
    }

    @Test
    void twoSerializableBatchesThatWriteAndThenReadCannotBothMissTheOther() throws Exception {
        String batch = named("""
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO %s VALUES (?, 0); SELECT pg_sleep(1);
SELECT count(*) FROM %s; SELECT pg_sleep(1)""");

        CompletableFuture<String> first = block.start(batch.replace("?", "10"));
        CompletableFuture<String> second = other.start(batch.replace("?", "11"));

        assertThat(List.of(first.join(), second.join())).containsExactlyInAnyOrder("0", "40P01");
        assertThat(other.rows(named("SELECT count(*) FROM %s"))).isEqualTo("10");
    }

    @Test
    @KnownBug(value = "a request for many keys takes the contested one before the lower ones", failsWith = "40P01")
    void blocksThatLockInKeyOrderDoNotDeadlock() throws Exception {
        Sql third = session();
        block.run(named("INSERT INTO %s SELECT i, 0 FROM generate_series(100, 199) i"));
        for (int round = 0; round < 10; round++) {
            block.run(named("BEGIN; UPDATE %s SET n = 1 WHERE id = 150"));
            other.run("BEGIN");
            CompletableFuture<String> many = other.waits(named("UPDATE %s SET n = 2 WHERE id >= 100; COMMIT"));
            third.run("BEGIN");
            CompletableFuture<String> two = third.waits(
                    named("UPDATE %s SET n = 3 WHERE id = 110; SELECT 1; UPDATE %s SET n = 3 WHERE id = 150; COMMIT"));
            block.run("COMMIT");

            assertThat(List.of(many.get(), two.get())).containsExactly("100", "1");
        }
    }

    @Test
    @KnownBug(value = "a transaction cannot unlock some of its keys", failsWith = "55P03")
    void aRollbackToASavepointFreesItsRows() throws Exception {
        block.run(named("BEGIN; UPDATE %s SET n = 1 WHERE id = 1; SAVEPOINT s; UPDATE %s SET n = 1 WHERE id = 2"));
        block.run("ROLLBACK TO s");
        other.run("SET lock_timeout = '2s'");

        assertEnds(other.start(named("UPDATE %s SET n = 2 WHERE id = 2")), "1");
    }
}
