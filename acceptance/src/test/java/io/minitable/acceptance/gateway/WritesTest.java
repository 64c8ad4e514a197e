package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class WritesTest {
    @AutoClose
    private Sql sql;

    @BeforeEach
    void connect() throws SQLException {
        sql = Sql.connect(0);
    }

    @Test
    void anErrorOrARollbackWritesNothingOfItsTransaction() throws SQLException {
        sql.run("CREATE TABLE w_errors (id integer PRIMARY KEY, name varchar(3) NOT NULL DEFAULT 'x')");
        sql.refuses("22001", "INSERT INTO w_errors VALUES (1, 'a'), (2, 'long')");
        sql.refuses("23502", "INSERT INTO w_errors VALUES (1, 'a'), (2, NULL)");
        sql.refuses("23505", "INSERT INTO w_errors VALUES (1, 'a'), (1, 'b')");
        sql.refuses("22012", "INSERT INTO w_errors SELECT n + 1 / (9000 - n) FROM generate_series(1, 9000) n");
        assertThat(sql.rows("SELECT count(*) FROM w_errors")).isEqualTo("0");

        sql.run("INSERT INTO w_errors (id) VALUES (1)");
        sql.refuses("23505", "INSERT INTO w_errors (id) VALUES (1)");
        sql.refuses("23505", "INSERT INTO w_errors (id) VALUES (1), (2)");
        sql.refuses("22012", "INSERT INTO w_errors (id) VALUES (3); SELECT 1 / 0");
        sql.run("INSERT INTO w_errors (id) VALUES (4); ROLLBACK");
        sql.refuses("22012", "INSERT INTO w_errors (id) VALUES (5); COMMIT; SELECT 1 / 0");
        assertThat(sql.run("UPDATE w_errors SET name = NULL WHERE id = 99")).isZero();
        sql.refuses("23502", "UPDATE w_errors SET name = NULL WHERE id = 1");
        sql.refuses("0A000", "INSERT INTO w_errors VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 9");
        sql.refuses("22001", "UPDATE w_errors SET name = repeat('y', id)");
        assertThat(sql.rows("SELECT * FROM w_errors ORDER BY id")).isEqualTo("1|x 5|x");
    }

    /** One row reaches DuckDB as parameters, and several as a table. */
    @Test
    void aFunctionSeesTheSameValuesInOneRowAsInSeveral() throws SQLException {
        sql.run("""
                CREATE TABLE w_lone (id integer PRIMARY KEY, t text, s smallint, b bigint, r real, d double precision,
                    n numeric(38,10), day date, at timestamptz, bytes bytea, u uuid, yes boolean, seen text)""");
        List<String> rows = List.of(
                "E'it''s \\\\ $1 ?\\n😀', -32768, -9223372036854775808, 1e-45, '-0', -9999999999999999999999999999.9999999999,"
                        + " '0044-03-15 BC', '1969-12-31 23:59:59.999999Z', '\\x00275cff', gen_random_uuid(), true",
                "'', 0, 0, 'NaN', '-Infinity', 1.5, '9999-12-31', '0001-01-01Z', '', NULL, false",
                String.join(",", Collections.nCopies(11, "NULL")));
        for (int id = 0; id < rows.size(); id++) {
            sql.run("INSERT INTO w_lone VALUES (" + id + ", " + rows.get(id) + ")");
        }
        String update = "UPDATE w_lone SET seen = concat_ws('/', t, s, b, r, d, n, day, at, bytes, u, yes,"
                + " CASE WHEN b <> 0 THEN 1 / b END) WHERE id IN (%s) RETURNING seen";

        List<String> oneByOne = new ArrayList<>();
        for (int id = 0; id < rows.size(); id++) {
            oneByOne.add(sql.rows(update.formatted(id)));
        }
        assertThat(String.join(" ", oneByOne))
                .isEqualTo(sql.rows(update.formatted("0, 1, 2")))
                .contains("it's \\ $1");
        sql.refuses("22012", "UPDATE w_lone SET b = abs(1 / b) WHERE id = 1");
        assertThat(sql.rows("UPDATE w_lone SET seen = left(gen_random_uuid()::text, 0) WHERE id = 1 RETURNING id"))
                .isEqualTo("1");
    }

    @Test
    void aStatementOnOneRowFollowsItsSessionAndItsTableWhenItIsRepeated() throws SQLException {
        sql.run("CREATE TABLE w_again (id integer PRIMARY KEY, v timestamptz, seen text)");
        sql.run("INSERT INTO w_again VALUES (1, '2025-01-01 23:00Z')");
        String update = "UPDATE w_again SET seen = left(v::text, 10) WHERE id = 1 RETURNING seen";
        String query = "SELECT left(v::text, 10), upper(current_user), * FROM w_again WHERE id = 1";
        sql.run("SET timezone = 'UTC'");
        assertThat(sql.rows(update)).isEqualTo("2025-01-01");
        assertThat(sql.rows(query)).startsWith("2025-01-01|MINITABLE|");

        sql.run("SET timezone = 'Asia/Tokyo'");
        assertThat(sql.rows(update)).isEqualTo("2025-01-02");
        sql.run("ALTER TABLE w_again ADD COLUMN added integer DEFAULT 7");
        assertThat(sql.rows(query)).startsWith("2025-01-02|").endsWith("|7");

        sql.run("CREATE ROLE w_again_reader LOGIN");
        String url = "jdbc:postgresql://127.0.0.1:" + TestCluster.shared().sqlPort() + "/minitable";
        try (Sql reader = new Sql(DriverManager.getConnection(url, "w_again_reader", ""))) {
            assertThat(reader.rows(query)).contains("|W_AGAIN_READER|");
            reader.refuses("42501", update);
        }
        sql.run("DROP ROLE w_again_reader");

        sql.run("TRUNCATE w_again");
        assertThat(sql.rows(query) + sql.rows(update)).isEmpty();
        sql.run("DROP TABLE w_again");
        sql.refuses("42P01", query);
        sql.run("CREATE TABLE w_again (id integer PRIMARY KEY, v bigint, seen text)");
        sql.run("INSERT INTO w_again VALUES (1, 123456789012)");
        assertThat(sql.rows(update)).isEqualTo("1234567890");
    }

    @Test
    void nothingIsWrittenInsideABlockOfASessionThatRefusesThat() throws SQLException {
        sql.run("SET minitable.transactions = refuse");
        sql.run("CREATE TABLE w_block (id integer PRIMARY KEY)");
        for (String change : List.of(
                "INSERT INTO w_block VALUES (1)",
                "DELETE FROM w_block",
                "TRUNCATE w_block",
                "DROP TABLE w_block",
                "CALL minitable.create_sample('w_block', '1%')")) {
            sql.run("BEGIN");
            sql.refuses("0A000", change);
            sql.refuses("25P02", "SELECT 1");
            sql.run("ROLLBACK");
        }
        assertThat(sql.rows("SELECT count(*) FROM w_block")).isEqualTo("0");
    }

    @Test
    void conflictsAreSkippedOrUpdated() throws SQLException {
        sql.run("CREATE TABLE w_upsert (k text PRIMARY KEY, a integer DEFAULT 7, b text)");
        assertThat(sql.run("INSERT INTO w_upsert VALUES ('x', 1, 'p'), ('x', 2, 'q') ON CONFLICT DO NOTHING"))
                .isEqualTo(1);
        String setB = " ON CONFLICT (k) DO UPDATE SET b = excluded.b";
        assertThat(sql.run("INSERT INTO w_upsert (k, b) VALUES ('x', 'r'), ('y', 's')" + setB))
                .isEqualTo(2);
        assertThat(sql.run("INSERT INTO w_upsert VALUES ('x', 5, 't'), ('z', 6, 'u')" + setB))
                .isEqualTo(2);
        assertThat(sql.rows("SELECT * FROM w_upsert ORDER BY k")).isEqualTo("x|1|t y|7|s z|6|u");
        assertThat(sql.rows("INSERT INTO w_upsert AS old VALUES ('x', 10), ('y', 1) ON CONFLICT (k) DO UPDATE"
                        + " SET a = old.a + excluded.a, b = upper(old.b) WHERE old.a < excluded.a RETURNING *"))
                .isEqualTo("x|11|T");
        sql.refuses("21000", "INSERT INTO w_upsert (k) VALUES ('n'), ('n')" + setB);
    }

    @Test
    void commitTimestampsRiseAndGuardConditionalWrites() throws SQLException {
        sql.run("CREATE TABLE w_guard (a bigint, b text, v integer, PRIMARY KEY (a, b)) WITH (tablet_splits = '{5}')");
        long first = Long.parseLong(sql.rows("INSERT INTO w_guard VALUES (1, 'k', 0) RETURNING _commit_ts"));
        long second = Long.parseLong(sql.rows("INSERT INTO w_guard VALUES (9, 'k', 0) RETURNING _commit_ts"));
        String guarded = "UPDATE w_guard SET v = 1 WHERE a = 1 AND b = 'k' AND _commit_ts = ";
        assertThat(List.of(
                        sql.run(guarded + 0),
                        sql.run(guarded + second),
                        sql.run(guarded + first),
                        sql.run(guarded + first)))
                .containsExactly(0L, 0L, 1L, 0L);
        assertThat(sql.run("UPDATE w_guard SET v = 2 WHERE a = 1 AND b = 'k' AND v = 0"))
                .isZero();
        assertThat(sql.run("UPDATE w_guard SET v = 2 WHERE a = 1.4 AND b = 'k'"))
                .isZero();
        long current = Long.parseLong(sql.rows("SELECT _commit_ts FROM w_guard WHERE a = 1"));
        String[] deleted = sql.rows("DELETE FROM w_guard WHERE a = 1 AND b = 'k' RETURNING v, _commit_ts")
                .split("\\|", -1);
        assertThat(deleted[0]).isEqualTo("1");
        assertThat(List.of(first, second, current, Long.parseLong(deleted[1])))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    /** RETURNING computes these in the gateway, and a query on the table computes them in DuckDB. */
    @Test
    void expressionsInWritesAgreeWithQueries() throws SQLException {
        sql.run("CREATE TABLE w_math (id integer PRIMARY KEY, s smallint, r real, d float8, n numeric(8,2), t text)");
        String expressions = """
    id, s + 1, s * id, r * 0.1::real, d * 0.9 - r, n * n + s, n::integer, d::numeric(30,3), r::bigint, s < n, d = 0,
    t || '!', t < '\uFFFD', greatest(s, id), least(n, 1.5), coalesce(n, id), s > 0 OR t IS NULL, NOT (r > 0 AND d > 0),
    CASE WHEN s < 0 THEN 'below' WHEN n > 2 THEN t END""";
        String returned = sql.rows(
                "INSERT INTO w_math VALUES (1, -7, 2.5, '-0', -2.50, '😀'), (2, 300, 1e10, 0.1, 999999.99, 'a'), (3, NULL, NULL, NULL, NULL, NULL) RETURNING "
                        + expressions);
        assertThat(returned).isEqualTo(sql.rows("SELECT " + expressions + " FROM w_math ORDER BY id"));
        for (String overflow :
                List.of("s = s * s", "s = s + 40000", "n = n + 0.01", "r = r * 1e30", "d = r * 1e300::float8")) {
            sql.refuses("22003", "UPDATE w_math SET " + overflow + " WHERE id = 2");
        }
    }

    @Test
    void statementsThatMeetATruncateFromAnotherGatewayStartOver() throws Exception {
        sql.run("CREATE TABLE w_emptied (k integer PRIMARY KEY)");
        List<String> statements = List.of(
                "TRUNCATE w_emptied",
                "SELECT k FROM w_emptied",
                "INSERT INTO w_emptied VALUES (1) ON CONFLICT DO NOTHING");
        CountDownLatch truncations = new CountDownLatch(20);
        List<Callable<Void>> users = IntStream.range(0, 6)
                .<Callable<Void>>mapToObj(number -> () -> {
                    try (Connection connection = TestCluster.shared().connect(number % 2, "minitable");
                            Statement statement = connection.createStatement()) {
                        while (truncations.getCount() > 0) {
                            if (number % 3 == 0) {
                                truncations.countDown();
                            }
                            statement.execute(statements.get(number % 3));
                        }
                    }
                    return null;
                })
                .toList();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            assertThat(threads.invokeAll(users))
                    .allSatisfy(user -> assertThat(user).succeedsWithin(Duration.ZERO));
        }
    }

    @Test
    void concurrentIncrementsThroughBothGatewaysAreAllCounted() throws Exception {
        sql.run("CREATE TABLE w_counter (k text PRIMARY KEY, hits bigint)");
        sql.run("INSERT INTO w_counter VALUES ('home', 0)");
        List<String> increments = List.of(
                "UPDATE w_counter SET hits = hits + 1 WHERE k = 'home'",
                "UPDATE w_counter SET hits = abs(hits) + 1 WHERE k LIKE 'ho%'",
                "INSERT INTO w_counter VALUES ('home', 1) ON CONFLICT (k) DO UPDATE SET hits = w_counter.hits + 1");
        List<Callable<Long>> writers = IntStream.range(0, 6)
                .<Callable<Long>>mapToObj(number -> () -> {
                    long written = 0;
                    try (Sql writer = Sql.connect(number % 2)) {
                        for (int i = 0; i < 25; i++) {
                            written += writer.run(increments.get(number % 3));
                        }
                    }
                    return written;
                })
                .toList();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Long> written : threads.invokeAll(writers)) {
                assertThat(written.get()).isEqualTo(25);
            }
        }
        assertThat(sql.rows("SELECT hits FROM w_counter")).isEqualTo("150");
    }

    /** The commits hand the row's lock from one to the next, so it never stays the same from a read to a write. */
    @Test
    void anIncrementGetsItsTurnAmongCommitsThatKeepChangingItsRow() throws Exception {
        sql.run("CREATE TABLE w_turns (k integer PRIMARY KEY, n integer, m integer) WITH (tablet_splits = '{2}')");
        TestCluster.shared().createSamples("w_turns", "100%");
        sql.run("INSERT INTO w_turns SELECT k, 0, 0 FROM generate_series(1, 9) k");
        sql.run("SET statement_timeout = " + TestCluster.PATIENCE.toMillis());
        var started = new CountDownLatch(8);
        var isOver = new AtomicBoolean();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Integer>> rivals = IntStream.rangeClosed(2, 9)
                    .mapToObj(key -> threads.submit(() -> {
                        int commits = 0;
                        try (Sql rival = Sql.connect(key % 2)) {
                            for (; !isOver.get(); commits++) {
                                rival.run("UPDATE w_turns SET m = m + 1 WHERE k IN (1, " + key + ")");
                                started.countDown();
                            }
                        }
                        return commits;
                    }))
                    .toList();
            try {
                assertThat(started.await(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                        .isTrue();
                for (int n = 1; n <= 5; n++) {
                    assertThat(sql.rows("UPDATE w_turns SET n = n + 1 WHERE k = 1 RETURNING n, _commit_ts > 0"))
                            .isEqualTo(n + "|t");
                }
            } finally {
                isOver.set(true);
            }
            int commits = 0;
            for (Future<Integer> rival : rivals) {
                commits += rival.get();
            }
            assertThat(sql.rows("SELECT n, m FROM w_turns WHERE k = 1")).isEqualTo("5|" + commits);
        }
    }

    @Test
    void samplesStayExactThroughPurgesNewColumnsAndTruncate() throws SQLException {
        sql.run("CREATE TABLE w_sites (url text PRIMARY KEY, hits integer) WITH (tablet_splits = '{site2/5}')");
        TestCluster.shared().createSamples("w_sites", "100%");
        assertThat(sql.run(
                        "INSERT INTO w_sites SELECT 'site' || n % 4 || '/' || n, n FROM generate_series(1, 20000) n"))
                .isEqualTo(20_000);
        assertThat(sql.run("DELETE FROM w_sites WHERE url LIKE 'site2/%'")).isEqualTo(5000);
        try (Sql other = Sql.connect(1)) {
            other.run("ALTER TABLE w_sites ADD COLUMN rank integer NOT NULL DEFAULT 3");
            assertThat(sql.run("UPDATE w_sites SET rank = rank + 1, hits = 0 WHERE hits % 4 = 1"))
                    .isEqualTo(5000);
            assertSampleHas("15000|50000|100015000", "count(*), sum(rank), sum(hits)");
            other.run("TRUNCATE w_sites");
            sql.run("INSERT INTO w_sites VALUES ('site0/4', 1)");
        }
        TestCluster.shared().createSamples("w_sites");
        assertSampleHas("1|3", "count(*), sum(rank)");
        assertThat(sql.rows("SELECT rate, rows_checked, mismatches FROM minitable.audit('w_sites')"))
                .isEqualTo("100%|1|0");
    }

    private void assertSampleHas(String expected, String aggregates) throws SQLException {
        sql.run("SET minitable.min_watermark = " + sql.rows("SELECT max(_commit_ts) FROM w_sites"));
        assertThat(sql.rows("SELECT " + aggregates + " FROM w_sites")).isEqualTo(expected);
        assertThat(sql.rows("SELECT " + aggregates + " FROM w_sites TABLESAMPLE BERNOULLI (100)"))
                .isEqualTo(expected);
    }

    @Test
    void aCopyWithOneBadLineNamesItAndWritesNothing() throws Exception {
        sql.run("CREATE TABLE w_copy (id integer PRIMARY KEY, note text, size integer DEFAULT 5)");
        String good =
                IntStream.range(0, 10_000).mapToObj(id -> id + ",\"a,\"\"b\"\n").collect(Collectors.joining());
        String copy = "COPY w_copy (id, note) FROM STDIN (FORMAT csv, HEADER)";
        assertThat(Sql.fails("22P02", () -> sql.copy(copy, "id,note\n" + good + "x,y\n"))
                        .getMessage())
                .contains("line 10002, column id");
        assertThat(sql.rows("SELECT count(*) FROM w_copy")).isEqualTo("0");
        assertThat(sql.copy(copy, "id,note\n" + good)).isEqualTo(10_000);
        StringWriter exported = new StringWriter();
        copier().copyOut(
                        "COPY (SELECT id, note FROM w_copy WHERE size = 5 ORDER BY id) TO STDOUT (FORMAT csv)",
                        exported);
        assertThat(exported).hasToString(good);
    }

    @Test
    void definitionsAreCheckedBeforeAnythingChanges() throws SQLException {
        sql.refuses("0A000", "CREATE TABLE w_defined (id real PRIMARY KEY)");
        sql.refuses("0A000", "CREATE TABLE w_defined (id integer PRIMARY KEY, next integer DEFAULT id + 1)");
        sql.run("CREATE TABLE w_defined (id integer PRIMARY KEY)");
        sql.run("CREATE TABLE IF NOT EXISTS w_defined (other text PRIMARY KEY)");
        sql.refuses("42P07", "CREATE TABLE w_defined (id integer PRIMARY KEY)");
        sql.refuses("42P01", "DROP TABLE w_defined, w_absent");
        sql.refuses("55000", "CALL minitable.force_tablet(1)");
        sql.run("CALL minitable.split_tablet('w_defined', 10)");
        assertThat(sql.rows(
                        "SELECT start_key, end_key FROM minitable.tablets WHERE table_name = 'w_defined' ORDER BY 2"))
                .isEqualTo("null|10 10|null");
        sql.run("DROP TABLE IF EXISTS w_absent, w_defined");
        sql.refuses("42P01", "SELECT * FROM w_defined");
    }

    @Test
    void aNewTableSplitsWithinOneValueOfItsFirstKeyColumn() throws SQLException {
        String create =
                "CREATE TABLE w_tenants (tenant integer, name text, PRIMARY KEY (tenant, name)) WITH (tablet_splits = '%s')";
        sql.refuses("22P02", create.formatted("{{1,m}"));
        sql.refuses("22P02", create.formatted("{{m,1}}"));
        sql.refuses("23502", create.formatted("{{1,NULL}}"));
        sql.refuses("22023", create.formatted("{{1,m,3}}"));
        sql.run(create.formatted("{{1,m}, 2, {2,\"}\"}}"));

        assertThat(sql.rows("SELECT start_key FROM minitable.tablets WHERE table_name = 'w_tenants'"))
                .isEqualTo("null 1, m 2 2, }");
        sql.run("DROP TABLE w_tenants");
    }

    private CopyManager copier() throws SQLException {
        return sql.connection().unwrap(PGConnection.class).getCopyAPI();
    }
}
