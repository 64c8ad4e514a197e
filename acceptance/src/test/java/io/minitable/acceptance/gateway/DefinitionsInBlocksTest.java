package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A block's changes to tables and views take effect with its rows. Each test has a table {@code t@} with the row 1|0, and {@code log@} with
 * the same. The sign stands for a suffix of its own.
 */
class DefinitionsInBlocksTest {
    private static final AtomicInteger TESTS = new AtomicInteger();
    private static final int RELOADS = 6;
    private static final String RELATIONS = "FROM pg_class WHERE relname LIKE '%@' AND relkind IN ('r', 'v')";

    private final String suffix = "_defined_in_block_" + TESTS.incrementAndGet();
    private Sql loader;
    private Sql other;

    @BeforeEach
    void connect() throws SQLException {
        loader = Sql.connect(0);
        other = Sql.connect(1);
        load("CREATE TABLE t@ (id int PRIMARY KEY, n int) WITH (tablet_splits = '{100}')");
        load("CREATE TABLE log@ (id int PRIMARY KEY, n int)");
        load("INSERT INTO t@ VALUES (1, 0); INSERT INTO log@ VALUES (1, 0)");
    }

    @AfterEach
    void disconnect() throws SQLException {
        loader.close();
        other.run("DROP TABLE "
                + seen("SELECT relname " + RELATIONS + " AND relkind = 'r'").replace(' ', ',') + " CASCADE");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> seen("SELECT 1 FROM minitable.tablets WHERE table_name LIKE '%@'")
                        .isEmpty());
        other.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE t@", "DROP TABLE t@; CREATE TABLE t@ (id int PRIMARY KEY, n int)"})
    void newReloadedAndOtherTablesGetOneTimestamp(String emptying) throws SQLException {
        load("BEGIN; " + emptying + "; INSERT INTO t@ VALUES (2, 1), (200, 1); UPDATE log@ SET n = 1 WHERE id = 1;"
                + " CREATE TABLE u@ AS SELECT 7 AS n; COMMIT");

        assertThat(seen("SELECT * FROM t@ ORDER BY id")).isEqualTo("2|1 200|1");
        assertThat(seen("SELECT count(*), count(DISTINCT _commit_ts) FROM (SELECT _commit_ts FROM t@"
                        + " UNION ALL SELECT _commit_ts FROM log@ UNION ALL SELECT _commit_ts FROM u@) all_rows"))
                .isEqualTo("4|1");
    }

    /** As before an upgrade is finished. */
    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            2|1 / TRUNCATE t@; INSERT INTO t@ VALUES (2, 1)
            3 / TRUNCATE t@; INSERT INTO t@ VALUES (2, 1); DROP TABLE t@; CREATE TABLE t@ (n int); INSERT INTO t@ VALUES (3)
            '' / DROP TABLE t@; CREATE TABLE t@ (n int)
            1|0 / CREATE TABLE u@ (n int); INSERT INTO u@ VALUES (1); DROP TABLE u@
            """)
    void aBlockOnOneNameCanGoRowByRow(String rows, String block) throws SQLException {
        load("SET minitable.atomic = off");

        load("BEGIN; " + block + "; COMMIT");

        assertThat(seen("SELECT * FROM t@")).isEqualTo(rows);
        assertThat(relations()).isEqualTo("log t");
    }

    /** Reload n leaves 1 + 500 n rows, and logs n. A reader of a sample may be behind, but in both tables alike. */
    @ParameterizedTest
    @CsvSource({"'t@ log@', 100%", "log@, 100%", "t@, 100%", "'t@ log@', off"})
    void noQuerySeesTheRowsOfOneReloadBesideTheLogOfAnother(String sampled, String sample) throws Exception {
        for (String table : Splitter.on(' ').split(sampled)) {
            TestCluster.shared().createSamples(named(table), "100%");
        }
        var isOver = new AtomicBoolean();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> readers = new ArrayList<>();
            try {
                List.of(0, 1).forEach(gateway -> readers.add(threads.submit(() -> watch(gateway, sample, isOver))));
                for (int n = 1; n <= RELOADS; n++) {
                    load("BEGIN; TRUNCATE t@; INSERT INTO t@ SELECT i, 0 FROM generate_series(0, %d) i;"
                                    .formatted(500 * n)
                            + " UPDATE log@ SET n = n + 1 WHERE id = 1; COMMIT");
                }
            } finally {
                isOver.set(true);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
    }

    private int watch(int gateway, String sample, AtomicBoolean isOver) throws SQLException {
        try (Sql reader = Sql.connect(gateway)) {
            reader.run("SET minitable.sample = '" + sample + "'");
            int last = 0;
            do {
                String[] state = reader.rows(named("SELECT (SELECT max(n) FROM log@), count(*) FROM t@"))
                        .split("\\|", 2);
                assertThat(Integer.parseInt(state[0])).isGreaterThanOrEqualTo(last);
                last = Integer.parseInt(state[0]);
                assertThat(Integer.parseInt(state[1])).isEqualTo(1 + 500 * last);
            } while (!isOver.get());
            return last;
        }
    }

    @Test
    void aTableIsSwappedByRenamesAndItsViewsFollowTheOldOne() throws SQLException {
        load("CREATE VIEW v@ AS SELECT n FROM t@");

        load("BEGIN; CREATE TABLE new@ AS SELECT id, n + 5 AS n FROM t@;"
                + " ALTER TABLE t@ RENAME TO old@; ALTER TABLE new@ RENAME TO t@");
        assertThat(loader.rows(named("SELECT * FROM v@"))).isEqualTo("0");
        assertThat(relations()).isEqualTo("log t v");
        load("COMMIT");

        assertThat(seen("SELECT t.n, old.n, v.n FROM t@ t, old@ old, v@ v")).isEqualTo("5|0|0");
        load("BEGIN; DROP TABLE old@ CASCADE; COMMIT");
        assertThat(relations()).isEqualTo("log t");
    }

    @Test
    void aViewIsSwappedInTheSameWay() throws SQLException {
        load("CREATE VIEW v@ AS SELECT 1 AS n");

        load("BEGIN; CREATE VIEW new@ AS SELECT n + 2 AS n FROM t@; ALTER TABLE v@ RENAME TO old@;"
                + " ALTER VIEW new@ RENAME TO v@; DROP VIEW old@");
        assertThat(loader.rows(named("SELECT * FROM v@"))).isEqualTo("2");
        assertThat(seen("SELECT * FROM v@")).isEqualTo("1");
        load("COMMIT");

        assertThat(seen("SELECT * FROM v@")).isEqualTo("2");
        assertThat(relations()).isEqualTo("log t v");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            log u / 1|0 2|2 3|3 / INSERT INTO t@ VALUES (2, 2); ALTER TABLE t@ RENAME TO u@; INSERT INTO u@ VALUES (3, 3)
            log u / 3|3 / TRUNCATE t@; INSERT INTO t@ VALUES (2, 2); ALTER TABLE t@ RENAME TO u@; TRUNCATE u@; INSERT INTO u@ VALUES (3, 3)
            log u / 3|3 / ALTER TABLE t@ RENAME TO u@; TRUNCATE u@; INSERT INTO u@ VALUES (3, 3)
            log u / 1|0 / TRUNCATE t@; INSERT INTO t@ VALUES (2, 2); DROP TABLE t@; CREATE TABLE u@ AS SELECT * FROM log@
            log t u / 1|0 / CREATE TABLE x@ (n int); INSERT INTO x@ VALUES (1); ALTER TABLE x@ RENAME TO u@; DROP TABLE u@; CREATE VIEW u@ AS SELECT * FROM t@
            log t u / 4|4 / CREATE TABLE u@ AS SELECT 1 a; CREATE VIEW v@ AS SELECT * FROM u@; DROP TABLE u@ CASCADE; CREATE TABLE u@ AS SELECT 4 a, 4 b
            log t u / 1|0 / CREATE TABLE u@ AS SELECT * FROM t@; SAVEPOINT s; DROP TABLE t@; ALTER TABLE u@ RENAME TO t@; ROLLBACK TO s
            log u / '' / DROP TABLE t@; CREATE TABLE u@ (id int PRIMARY KEY); INSERT INTO u@ VALUES (1); DELETE FROM u@ WHERE id = 1
            """)
    void theStepsCountInTheirOrder(String relations, String rows, String block) throws SQLException {
        load("BEGIN; " + block + "; COMMIT");

        assertThat(relations()).isEqualTo(relations);
        assertThat(seen("SELECT * FROM u@ ORDER BY 1")).isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            42P07 / ALTER TABLE t@ RENAME TO log@
            42P07 / CREATE TABLE u@ (n int); CREATE VIEW u@ AS SELECT 1
            2BP01 / CREATE VIEW v@ AS SELECT * FROM t@; DROP TABLE t@
            2BP01 / CREATE VIEW v@ AS SELECT * FROM t@; CREATE VIEW w@ AS SELECT * FROM v@; DROP VIEW v@
            42P16 / CREATE VIEW v@ AS SELECT 1 a, 2 b; CREATE OR REPLACE VIEW v@ AS SELECT 1 a
            42P01 / ALTER TABLE t@ RENAME TO u@; SELECT * FROM t@
            0A000 / ALTER TABLE t@ ADD COLUMN z int; TRUNCATE t@; INSERT INTO t@ VALUES (2, 2, 2)
            """)
    void aRefusedBlockLeavesNothing(String error, String block) throws SQLException {
        loader.refuses(error, named("BEGIN; " + block));
        load("ROLLBACK");

        assertThat(relations()).isEqualTo("log t");
        assertThat(seen("SELECT * FROM t@ UNION ALL SELECT * FROM log@")).isEqualTo("1|0 1|0");
    }

    /** Block n has the name {@code v} mean something whose value is n, and logs n. */
    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            off  / VIEW  / CREATE OR REPLACE VIEW v@ AS SELECT n + # AS n FROM t@
            100% / VIEW  / CREATE OR REPLACE VIEW v@ AS SELECT n + # AS n FROM t@
            off  / TABLE / ALTER TABLE v@ RENAME TO old#@; CREATE TABLE v@ AS SELECT # AS n
            """)
    void noQuerySeesANameThatABlockHasSwappedBesideTheRowsOfAnother(String sample, String kind, String swap)
            throws Exception {
        load("CREATE " + kind + " v@ AS SELECT n FROM t@");
        TestCluster.shared().createSamples(named("t@"), "100%");
        TestCluster.shared().createSamples(named("log@"), "100%");
        var isOver = new AtomicBoolean();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> reader = threads.submit(() -> {
                other.run("SET minitable.sample = '" + sample + "'");
                while (!isOver.get()) {
                    assertThat(seen("SELECT (SELECT max(n) FROM v@) - (SELECT max(n) FROM log@)"))
                            .isEqualTo("0");
                }
                other.run("RESET minitable.sample");
                return null;
            });
            try {
                for (int n = 1; n <= RELOADS; n++) {
                    load("BEGIN; " + swap.replace("#", Integer.toString(n))
                            + "; UPDATE log@ SET n = n + 1 WHERE id = 1; COMMIT");
                }
            } finally {
                isOver.set(true);
            }
            reader.get();
        }
        assertThat(seen("SELECT n FROM v@")).isEqualTo(Integer.toString(RELOADS));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            DROP VIEW v@                             / DROP VIEW v@; CREATE VIEW v@ AS SELECT 7 AS n
            DROP VIEW v@                             / CREATE OR REPLACE VIEW v@ AS SELECT 7 AS n
            ALTER VIEW v@ RENAME TO w@               / DROP VIEW v@; CREATE TABLE v@ AS SELECT 7 AS n
            CREATE OR REPLACE VIEW v@ AS SELECT 2 n  / DROP VIEW v@; CREATE VIEW v@ AS SELECT 7 AS n
            CREATE OR REPLACE VIEW w@ AS SELECT 2 n  / CREATE VIEW w@ AS SELECT 7 AS n
            DROP VIEW v@ CASCADE                     / CREATE VIEW w@ AS SELECT n FROM v@
            CREATE VIEW w@ AS SELECT * FROM t@       / ALTER TABLE t@ RENAME n TO m
            """)
    void aBlockTouchesNoViewButThoseThatItSaw(String own, String rivals) throws SQLException {
        load("CREATE VIEW v@ AS SELECT 1 AS n");
        load("BEGIN; " + own);
        other.run(named(rivals));
        String before = relations() + seen("SELECT n FROM v@");
        loader.refuses("40001", "COMMIT");
        assertThat(relations() + seen("SELECT n FROM v@")).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE t@ DROP COLUMN n", "DROP TABLE t@"})
    void aStepThatWouldHarmAHistoryFailsAtOnceAfterAnAlteration(String step) throws SQLException {
        load("CALL minitable.keep_history('t@', '1%', every => '1 day', keep => '9 days', wait => false)");
        load("BEGIN; ALTER TABLE t@ ADD COLUMN added text");
        loader.refuses("2BP01", named(step));
        load("ROLLBACK");
        load("BEGIN; ALTER TABLE t@ ADD COLUMN added text; ALTER TABLE t@ DROP COLUMN n CASCADE; COMMIT");
        load("DROP TABLE t@ CASCADE");
    }

    @Test
    void temporaryTablesAreMadeRenamedAndDroppedWithTheRest() throws SQLException {
        load("CREATE TEMP TABLE a@ AS SELECT 1 AS n");

        load("BEGIN; CREATE TEMP TABLE b@ AS SELECT 2 AS n; DROP TABLE a@; ALTER TABLE b@ RENAME TO t@; COMMIT");

        assertThat(loader.rows(named("SELECT * FROM t@"))).isEqualTo("2");
        assertThat(seen("SELECT * FROM t@")).isEqualTo("1|0");
        loader.refuses("42P01", named("SELECT * FROM a@"));
    }

    @Test
    void aSavedQuerysTableNeverShowsWithoutItsRows() throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> saving = threads.submit(() -> {
                load("CREATE TABLE u@ AS SELECT generate_series(1, 30000) n");
                return null;
            });
            await().atMost(TestCluster.PATIENCE)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> saving.isDone() || relations().contains("u"));

            assertThat(seen("SELECT count(*), count(DISTINCT _commit_ts) FROM u@"))
                    .isEqualTo("30000|1");
            saving.get();
        }
    }

    private String relations() throws SQLException {
        return seen("SELECT relname " + RELATIONS + " ORDER BY 1").replace(suffix, "");
    }

    private String named(String sql) {
        return sql.replace("@", suffix);
    }

    private void load(String sql) throws SQLException {
        loader.run(named(sql));
    }

    private String seen(String query) throws SQLException {
        return other.rows(named(query));
    }
}
