package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** JDBC with autocommit off. Each test has a table with the rows 1 and 2. */
class BlocksTest {
    private static final String UPSERT = "INSERT INTO %s VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = excluded.n";

    /** A patch that needs nothing of its row. */
    private static final String UPSERT_OF_M =
            "INSERT INTO %s (id, m) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET m = excluded.m";

    private Sql loader;
    private Sql other;
    private String table;

    @BeforeEach
    void connect(TestInfo test) throws SQLException {
        table = "held_" + Integer.toHexString(test.getDisplayName().hashCode());
        loader = Sql.connect(0);
        other = Sql.connect(1);
        other.run(named("CREATE TABLE %s (id integer PRIMARY KEY, n integer) WITH (tablet_splits = '{2,5000}')"));
        other.run(named("INSERT INTO %s VALUES (1, 10), (2, 20)"));

        loader.connection().setAutoCommit(false);
    }

    @AfterEach
    void disconnect() throws SQLException {
        loader.close();
        other.close();
    }

    @Test
    void writesAppearAtTheCommitWithTheCountsThatTheyWereGiven() throws Exception {
        assertThat(load("INSERT INTO %s VALUES (3, 30), (4, 40)")).isEqualTo(2);
        assertThat(load("INSERT INTO %s VALUES (1, 0), (3, 0), (5, 50) ON CONFLICT DO NOTHING"))
                .isOne();
        assertThat(load("DELETE FROM %s WHERE id IN (2, 4, 9)")).isEqualTo(2);
        assertThat(load("UPDATE %s SET n = 7 WHERE id IN (2, 3)")).isOne();
        assertThat(load("INSERT INTO %s VALUES (2, 21)")).isOne();
        assertThat(loader.rows(named("UPDATE %s SET n = n + 1 WHERE id = 1 RETURNING n")))
                .isEqualTo("11");
        assertThat(loader.copy(named("COPY %s FROM STDIN"), "6\t60\n")).isOne();
        assertThat(rows()).isEqualTo("1|10 2|20");

        loader.connection().commit();

        assertThat(rows()).isEqualTo("1|11 2|21 3|7 5|50 6|60");
    }

    /** As a sink of change events sends them. */
    @Test
    void batchesKeepTheOrderOfEachKey() throws Exception {
        PreparedStatement upsert = loader.prepare(named(UPSERT));
        PreparedStatement delete = loader.prepare(named("DELETE FROM %s WHERE id = ?"));
        for (int n = 0; n < 30_000; n++) {
            Sql.with(upsert, n % 10_000, n).addBatch();
        }
        assertThat(upsert.executeBatch()).containsOnly(1);
        for (int id : new int[] {7, 7, 20_000, 8}) {
            Sql.with(delete, id).addBatch();
        }
        assertThat(delete.executeBatch()).containsExactly(1, 0, 0, 1);
        Sql.update(upsert, 8, 20_008);

        loader.connection().commit();

        assertThat(other.rows(named("SELECT count(*), count(*) FILTER (WHERE n = id + 20000) FROM %s")))
                .isEqualTo("9999|9999");
    }

    @Test
    void aRollbackAnErrorAndALostConnectionLeaveNothing() throws Exception {
        load("DELETE FROM %s WHERE n > 0");
        loader.connection().rollback();
        load("INSERT INTO %s VALUES (3, 30)");
        loader.refuses("23505", named("INSERT INTO %s VALUES (1, 0)"));
        loader.refuses("25P02", named("INSERT INTO %1$s VALUES (4, 0); INSERT INTO %1$s VALUES (5, 0)"));
        loader.run("COMMIT");
        load("TRUNCATE %s");
        load("INSERT INTO %s VALUES (1, 0)");
        loader.close();

        assertThat(rows()).isEqualTo("1|10 2|20");
    }

    @Test
    void aSavepointDropsWhatCameAfterIt() throws Exception {
        String many = IntStream.range(3, 9_000).mapToObj(id -> id + "\t0\n").collect(Collectors.joining());
        loader.copy(named("COPY %s FROM STDIN"), many);
        loader.run("SAVEPOINT loaded");
        load("DELETE FROM %s WHERE id IN (1, 3)");
        loader.refuses("23505", named("INSERT INTO %s VALUES (9000, 0), (4, 0)"));
        loader.run("ROLLBACK TO loaded");
        load("DROP TABLE %s");
        loader.run("ROLLBACK TO loaded");
        assertThat(load("DELETE FROM %s WHERE id IN (3, 9000)")).isOne();

        loader.connection().commit();

        assertThat(other.rows(named("SELECT count(*), min(id), max(id) FROM %s")))
                .isEqualTo("8998|1|8999");
    }

    @Test
    void aBlockReadsItsOwnWritesByKey() throws Exception {
        load("INSERT INTO %s VALUES (3, 30), (4, 40)");
        load("DELETE FROM %s WHERE id IN (1, 4)");
        load("INSERT INTO %s VALUES (5, 50) ON CONFLICT (id) DO UPDATE SET n = excluded.n");

        assertThat(own("SELECT * FROM %s WHERE id IN (1, 2, 3, 4, 5, 6) ORDER BY id"))
                .isEqualTo("2|20 3|30 5|50");
        assertThat(own("SELECT n FROM %s WHERE id = 2 AND _commit_ts > 0")).isEqualTo("20");
        assertThat(own("SELECT count(*) FROM %s WHERE id = 3 AND n > 30")).isEqualTo("0");
        assertThat(own("SELECT a.n + b.n FROM %1$s a, %1$s b WHERE a.id = 3 AND b.id = 2"))
                .isEqualTo("50");
        load("SAVEPOINT before");
        load("UPDATE %s SET n = 0 WHERE id IN (2, 3)");
        assertThat(own("SELECT sum(n) FROM %s WHERE id IN (2, 3, 5)")).isEqualTo("50");
        load("ROLLBACK TO before");
        assertThat(own("SELECT sum(n) FROM %s WHERE id IN (2, 3, 5)")).isEqualTo("100");
        load("TRUNCATE %s");
        assertThat(own("SELECT n FROM %s WHERE id = 2")).isEmpty();
        load("INSERT INTO %s VALUES (2, 22)");
        assertThat(own("SELECT n FROM %s WHERE id IN (2, 3)")).isEqualTo("22");
        assertThat(rows()).isEqualTo("1|10 2|20");
    }

    @Test
    void aBlockComputesFromRowsThatItHasWritten() throws Exception {
        load("INSERT INTO %s VALUES (3, 30)");
        assertThat(own("UPDATE %s SET n = n + 1 WHERE id IN (1, 3) RETURNING n"))
                .isEqualTo("11 31");
        load("UPDATE %1$s SET n = n * 2 WHERE id = 1; UPDATE %1$s SET n = sqrt(n + 3) WHERE id = 1");
        load("INSERT INTO %1$s VALUES (3, 1), (4, 1) ON CONFLICT (id) DO UPDATE SET n = %1$s.n + 1");
        load("UPDATE %1$s SET n = n + (SELECT n FROM %1$s WHERE id = 3) WHERE id = 4");
        assertThat(load("DELETE FROM %s WHERE id = 3 AND n = 31")).isZero();
        load("INSERT INTO %1$s SELECT 6000, n FROM %1$s WHERE id = 4");
        PreparedStatement add = loader.prepare(named("UPDATE %s SET n = n + ? WHERE id = 2"));
        for (int i = 0; i < 2_000; i++) {
            Sql.with(add, 1).addBatch();
        }
        assertThat(add.executeBatch()).containsOnly(1);

        loader.connection().commit();

        assertThat(rows()).isEqualTo("1|5 2|2020 3|32 4|33 6000|33");
        assertThat(other.rows(named("SELECT count(DISTINCT _commit_ts) FROM %s")))
                .isEqualTo("1");
    }

    @Test
    void aRowThatIsSetOrDeletedByItsKeyIsLocked() throws Exception {
        load("INSERT INTO %1$s SELECT 6000, n FROM %1$s WHERE id = 1");
        load("DELETE FROM %s WHERE id = 1");
        assertThat(afterCommit("UPDATE %s SET n = n + 1 WHERE id = 1")).isEqualTo("0");
        load("UPDATE %s SET n = 0 WHERE id = 2");
        assertThat(afterCommit("UPDATE %s SET n = n + 1 WHERE id = 2")).isEqualTo("1");
        assertThat(rows()).isEqualTo("2|1 6000|10");
    }

    @Test
    void whatABlockHasReadOfARowThatItHasWrittenStaysTrue() throws Exception {
        other.run(named("ALTER TABLE %s ADD m integer DEFAULT 0"));
        load(UPSERT_OF_M);
        CompletableFuture<String> rival = other.waits(named("UPDATE %s SET n = 11 WHERE id = 1"));
        assertThat(own("SELECT n, m FROM %s WHERE id = 1")).isEqualTo("10|1");
        assertThat(own("SELECT sum(n) FROM %s WHERE m = 1")).isEqualTo("10");
        load("COMMIT");
        assertThat(rival.get()).isEqualTo("1");
        assertThat(rows()).isEqualTo("1|11|1 2|20|0");
    }

    @Test
    void onlyTheRowsThatAStatementChangesAreLocked() throws Exception {
        load("INSERT INTO %s VALUES (3, 30)");
        assertThat(load("UPDATE %s SET n = n + 1 WHERE n > 10")).isEqualTo(2);
        assertThat(load("DELETE FROM %s WHERE id = 7")).isZero();
        assertThat(load("UPDATE %s SET n = 0 WHERE id = 1 AND n > 10")).isZero();
        assertThat(load("INSERT INTO %s VALUES (1, 0) ON CONFLICT DO NOTHING")).isZero();
        other.run(named("UPDATE %1$s SET n = 5 WHERE id = 1; INSERT INTO %1$s VALUES (7, 70)"));
        assertThat(afterCommit("UPDATE %s SET n = n * 2 WHERE id = 2")).isEqualTo("1");
        assertThat(rows()).isEqualTo("1|5 2|42 3|31 7|70");
    }

    @Test
    void aKeyIsLockedEvenIfNothingComesToBeWrittenThere() throws Exception {
        load("INSERT INTO %s VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 0 WHERE false");
        CompletableFuture<String> rival = other.waits(named("UPDATE %s SET n = n + 1 WHERE id = 1"));
        load("UPDATE %s SET n = " + own("SELECT n + 1 FROM %s WHERE id = 1") + " WHERE id = 1; COMMIT");
        assertThat(rival.get()).isEqualTo("1");
        load("INSERT INTO %s VALUES (9, 0)");
        load("DELETE FROM %s WHERE id = 9");
        assertThat(afterCommit("INSERT INTO %s VALUES (9, 90)")).isEqualTo("1");
        assertThat(rows()).isEqualTo("1|12 2|20 9|90");
    }

    @Test
    void aStatementFindsARowWhoseKeyHasMovedAndTakesNoNewRowForAnOld() throws Exception {
        load("UPDATE %s SET id = 6000 WHERE id = 1");
        assertThat(afterCommit("UPDATE %s SET n = n + 1")).isEqualTo("2");
        assertThat(rows()).isEqualTo("2|21 6000|11");
        load("DELETE FROM %1$s; INSERT INTO %1$s VALUES (2, 0), (3, 0)");
        assertThat(afterCommit("DELETE FROM %s")).isEqualTo("2");
        assertThat(rows()).isEmpty();
    }

    @Test
    void anUpsertThatHasWaitedReturnsItsRowsInTheOrderOfItsInput() throws Exception {
        other.run(named("BEGIN; UPDATE %s SET n = 0 WHERE id = 1"));
        try (var threads = Executors.newSingleThreadExecutor()) {
            Future<String> returned = threads.submit(
                    () -> own(
                            "INSERT INTO %1$s VALUES (1, 1), (2, 1) ON CONFLICT (id) DO UPDATE SET n = %1$s.n + 1 RETURNING id, n"));
            assertThrows(TimeoutException.class, () -> returned.get(300, TimeUnit.MILLISECONDS));
            other.run("COMMIT");
            assertThat(returned.get()).isEqualTo("1|1 2|21");
        }
    }

    /** The two are on different gateways. */
    @Test
    void ofTwoBlocksThatWaitForEachOtherOneFailsAndTheOtherGoesOn() throws Exception {
        load("UPDATE %s SET n = n + 1 WHERE id = 1");
        other.run(named("BEGIN; UPDATE %s SET n = n + 100 WHERE id = 2"));
        CompletableFuture<String> first = loader.waits(named("UPDATE %s SET n = n + 1 WHERE id = 2"));
        CompletableFuture<String> second = other.start(named("UPDATE %s SET n = n + 100 WHERE id = 1"));
        assertThat(List.of(first.get(), second.get())).containsExactlyInAnyOrder("1", "40P01");
        load("COMMIT");
        other.run("COMMIT");
        assertThat(rows()).isEqualTo(first.get().equals("1") ? "1|11 2|21" : "1|110 2|120");
    }

    @Test
    void anErrorOrALostConnectionEndsTheLocksAndReadersNeverWait() throws Exception {
        TestCluster.shared().createSamples(table, "100%");
        load("UPDATE %1$s SET n = 0; TRUNCATE %1$s");
        other.run(named("SET statement_timeout = '15s'"));
        assertThat(rows()).isEqualTo("1|10 2|20");
        assertThat(other.rows(named("SELECT sum(n) FROM %s TABLESAMPLE BERNOULLI (100)")))
                .isEqualTo("30");
        CompletableFuture<String> rival = other.waits(named("INSERT INTO %s VALUES (3, 30)"));
        loader.refuses("22012", "SELECT 1 / 0");
        assertThat(rival.get()).isEqualTo("1");
        loader.connection().rollback();
        load("DELETE FROM %s WHERE id = 3");
        rival = other.waits(named("UPDATE %s SET n = 31 WHERE id = 3"));
        loader.close();
        assertThat(rival.get()).isEqualTo("1");
    }

    @Test
    void aBlockThatRebuildsATableKeepsWhatOthersWrite() throws Exception {
        load("ALTER TABLE %1$s RENAME TO %1$s_old; CREATE TABLE %1$s (id integer PRIMARY KEY, n integer)");
        load("INSERT INTO %1$s SELECT * FROM %1$s_old; DROP TABLE %1$s_old");
        assertThat(afterCommit("INSERT INTO %s VALUES (3, 30)")).isEqualTo("1");
        assertThat(rows()).isEqualTo("1|10 2|20 3|30");
    }

    @Test
    void aBlockWhoseTableIsEmptiedAfterAllIsToldAtItsNextStatement() throws Exception {
        load("INSERT INTO %s VALUES (3, 30)");
        other.run(named("TRUNCATE %s"));
        loader.refuses("40001", named("SELECT * FROM %s"));
        assertThat(rows()).isEmpty();
    }

    @Test
    void savepointsThatAreNeverReleasedDoNotEndTheBlock() throws Exception {
        for (int duplicate = 0; duplicate < 1_100; duplicate++) {
            load("SAVEPOINT attempt; ROLLBACK TO attempt");
        }
        load("INSERT INTO %s VALUES (3, 30); COMMIT");
        assertThat(rows()).isEqualTo("1|10 2|20 3|30");
    }

    @Test
    void aBlockSeesWhatOthersCommitBesideItsOwnRows() throws Exception {
        load("INSERT INTO %s VALUES (3, 30)");
        other.run(named("INSERT INTO %s VALUES (4, 40)"));

        assertThat(own("SELECT id FROM %s ORDER BY id")).isEqualTo("1 2 3 4");
        assertThat(own("SELECT id FROM %s WHERE id > 3 AND _commit_ts > 0")).isEqualTo("4");
    }

    @Test
    void nothingIsComputedFromAStoredRowThatTheBlockHasReplaced() throws Exception {
        other.run(named("INSERT INTO %s VALUES (0, 0), (4, 0)"));
        load("DELETE FROM %s WHERE id = 0");
        load("UPDATE %s SET n = 5 WHERE n = 0");

        assertThat(own("SELECT id FROM %s WHERE 100 / n > 5 ORDER BY id")).isEqualTo("1 4");
        assertThat(own("SELECT id FROM %s WHERE 100 / id > 25 ORDER BY 100 / n LIMIT 1"))
                .isEqualTo("2");
        assertThat(own("SELECT sum(100 / n) FROM %s")).isEqualTo("35");
        assertThat(load("DELETE FROM %s WHERE 100 / n = 20")).isOne();
    }

    @Test
    void aPlanShowsTheHeldRowsAndACursorKeepsThemPastTheCommit() throws Exception {
        load("INSERT INTO %s VALUES (3, 30)");
        assertThat(own("EXPLAIN ANALYZE SELECT * FROM %s")).contains("UNION ALL");
        load("DECLARE kept CURSOR WITH HOLD FOR SELECT id FROM %s ORDER BY id");
        load("DELETE FROM %s");
        loader.connection().commit();

        assertThat(own("FETCH ALL FROM kept")).isEqualTo("1 2 3");
        assertThat(rows()).isEmpty();
    }

    @Test
    void aLargeBlockIsReadWhole() throws Exception {
        load("INSERT INTO %s SELECT i, 1 FROM generate_series(3, 300000) i");

        assertThat(own("SELECT count(*), sum(n) FROM %s")).isEqualTo("300000|300028");
        assertThat(load("DELETE FROM %s WHERE id %% 1000 = 1")).isEqualTo(300);
        assertThat(own("SELECT count(*) FROM %s")).isEqualTo("299700");
    }

    @Test
    void theBlocksWritesHaveNoTimestampAndAreInNoSample() throws Exception {
        for (String reader : List.of(
                "SELECT _commit_ts FROM %s WHERE id = 3",
                "SELECT max(_commit_ts) FROM %s",
                "SELECT count(*) FROM %s TABLESAMPLE BERNOULLI (100)",
                "DELETE FROM %s WHERE _commit_ts > 0",
                "UPDATE %1$s SET n = 0 WHERE _commit_ts > (SELECT min(n) FROM %1$s)",
                "UPDATE %s SET n = n + 1 WHERE id = 3 AND _commit_ts > 0",
                "DELETE FROM %1$s WHERE id = 1; DELETE FROM %1$s WHERE id = 3 AND _commit_ts = 1",
                "DELETE FROM %s WHERE id = 3 AND _commit_ts = 1",
                "INSERT INTO %s VALUES (4, 40) RETURNING _commit_ts")) {
            load("INSERT INTO %s VALUES (3, 30)");
            loader.refuses("0A000", named(reader));
            loader.connection().rollback();
        }
        loader.connection().setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        loader.refuses("0A000", named("INSERT INTO %s VALUES (3, 30)"));
    }

    @Test
    void rivalsComeAfterTheBlockThatTheyHaveWaitedFor() throws Exception {
        load("UPDATE %s SET n = n + 1 WHERE id = 1");
        assertThat(afterCommit("UPDATE %s SET n = n * 5 WHERE id = 1")).isEqualTo("1");
        load("INSERT INTO %s VALUES (3, 30), (6000, 0)");
        assertThat(afterCommit("INSERT INTO %s VALUES (3, 31)")).isEqualTo("23505");
        load("INSERT INTO %s VALUES (5, 50), (6000, 1) ON CONFLICT DO NOTHING");
        assertThat(afterCommit("INSERT INTO %s VALUES (5, 51)")).isEqualTo("23505");
        assertThat(rows()).isEqualTo("1|55 2|20 3|30 5|50 6000|0");

        load("INSERT INTO %s VALUES (4, 40)");
        assertThat(afterCommit("TRUNCATE %s")).isEqualTo("0");
        assertThat(rows()).isEmpty();
        load("DROP TABLE %s");
        assertThat(afterCommit("DROP TABLE %s")).isEqualTo("42P01");
    }

    @Test
    void aTableIsReplacedOrEmptiedOnlyAtTheCommit() throws Exception {
        PreparedStatement upsert = loader.prepare(named(UPSERT));
        Sql.update(upsert, 3, 30);
        load("TRUNCATE %s");
        Sql.update(upsert, 4, 40);
        load("INSERT INTO %s VALUES (1, 11)");
        assertThat(rows()).isEqualTo("1|10 2|20");
        loader.connection().commit();
        assertThat(rows()).isEqualTo("1|11 4|40");

        load("DROP TABLE %s");
        assertThat(loader.rows(named("SELECT count(*) FROM pg_tables WHERE tablename = '%s'")))
                .isEqualTo("0");
        load("CREATE TABLE %s (id text PRIMARY KEY)");
        loader.copy(named("COPY %s FROM STDIN"), "new\n");
        assertThat(rows()).isEqualTo("1|11 4|40");
        loader.connection().commit();
        assertThat(rows()).isEqualTo("new");
    }

    @Test
    void aReloadKeepsTheTablesSamplesViewsAndBoundaries() throws Exception {
        TestCluster.shared().createSamples(table, "100%");
        other.run(named("CREATE VIEW %1$s_total AS SELECT count(*), sum(n) FROM %1$s"));
        load("TRUNCATE %s");
        load("INSERT INTO %s SELECT i, 2 FROM generate_series(1, 9000) i");

        loader.connection().commit();

        assertThat(other.rows(named("SELECT count(*) FROM minitable.tablets WHERE table_name = '%s'")))
                .isEqualTo("3");
        other.run("SET minitable.sample = '100%'");
        assertThat(other.rows(named("SELECT * FROM %s_total"))).isEqualTo("9000|18000");
    }

    @Test
    void noWatermarkPassesAReloadsRowsAndNoBlockSeesAPartOfThem() throws Exception {
        TestCluster.shared().createSamples(table, "100%");
        load("TRUNCATE %s");
        load("INSERT INTO %s SELECT i, 2 FROM generate_series(1, 200000) i");
        other.run("SET minitable.sample = '100%'; SET minitable.max_staleness = '1h'");
        List<Sql> blocks = new ArrayList<>();
        String passed = "0";
        try (var threads = Executors.newSingleThreadExecutor()) {
            Future<Long> commit = threads.submit(() -> loader.run("COMMIT"));
            while (!commit.isDone()) {
                String mark = other.rows(named("SELECT minitable_watermark() FROM %s HAVING count(*) = 2"));
                passed = mark.isEmpty() ? passed : mark;
                if (blocks.size() < 40) {
                    blocks.add(Sql.connect(1));
                    blocks.getLast().run(named("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM %s"));
                }
            }
            long _ = commit.get();
            other.run(named("RESET minitable.sample; ALTER TABLE %1$s RENAME TO %1$s_new"));

            assertThat(other.rows(named("SELECT count(*) FROM %s_new WHERE _commit_ts <= " + passed)))
                    .isEqualTo("0");
            for (Sql block : blocks) {
                try {
                    assertThat(block.rows(named("SELECT count(*) FROM %s_new"))).isIn("0", "200000");
                } catch (SQLException refusal) {
                    assertThat(refusal.getSQLState()).isEqualTo("40001");
                }
            }
        } finally {
            for (Sql block : blocks) {
                block.close();
            }
        }
    }

    @Test
    void aBlockIsAtomicEvenIfTheSessionsStatementsAreNot() throws Exception {
        loader.run("SET minitable.atomic = off; COMMIT");
        load("INSERT INTO %s VALUES (3, 30), (6000, 0)");
        assertThat(afterCommit("INSERT INTO %s VALUES (6000, 1)")).isEqualTo("23505");
        assertThat(other.rows(named("SELECT count(DISTINCT _commit_ts) FROM %s WHERE id > 2")))
                .isEqualTo("1");
        load("TRUNCATE %1$s; INSERT INTO %1$s VALUES (1, 1), (2, 2), (7000, 3); DELETE FROM %1$s WHERE id = 2");
        loader.connection().commit();
        assertThat(rows()).isEqualTo("1|1 7000|3");
    }

    @Test
    void aSessionCanRefuseWritesInBlocks() throws Exception {
        other.run("SET minitable.transactions = refuse");
        other.connection().setAutoCommit(false);

        assertThat(Sql.fails("0A000", () -> other.run(named("INSERT INTO %s VALUES (3, 30)")))
                        .getMessage())
                .contains("minitable.transactions");
    }

    @Test
    void theSettingsFollowAPooledClient() throws Exception {
        try (Wire first = new Wire(TestCluster.shared());
                Wire second = new Wire(TestCluster.shared())) {
            first.send(query("SET minitable.transactions = buffered; SET minitable.atomic = off"))
                    .readThrough('Z');
            PoolerTest.handOver(second, first.reported("DateStyle"));
            PoolerTest.handOver(first, "ISO");

            assertThat(second.value("SHOW minitable.transactions")).isEqualTo("buffered");
            assertThat(first.value("SHOW minitable.transactions")).isEqualTo("atomic");
            assertThat(second.value("SHOW minitable.atomic")).isEqualTo("off");
            assertThat(first.value("SHOW minitable.atomic")).isEqualTo("on");
        }
    }

    /** Runs a statement of the other session that must wait for the block, commits that, and gives the statement's count or SQLSTATE. */
    private String afterCommit(String sql) throws Exception {
        CompletableFuture<String> rival = other.waits(named(sql));
        loader.connection().commit();
        return rival.get();
    }

    private String named(String sql) {
        return sql.formatted(table);
    }

    private long load(String sql) throws SQLException {
        return loader.run(named(sql));
    }

    private String own(String sql) throws SQLException {
        return loader.rows(named(sql));
    }

    private String rows() throws SQLException {
        return other.rows(named("SELECT * FROM %s ORDER BY id"));
    }
}
