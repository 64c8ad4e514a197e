package io.minitable.acceptance.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.Results;
import io.minitable.acceptance.TestCluster;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Column;
import io.minitable.core.MinitableException;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** A crawl's table, as programs use it while its columns change. */
class LiveSchemaTest {
    private static final int KEYS = 2_000;

    private final TestCluster cluster = TestCluster.shared();
    private final AtomicBoolean running = new AtomicBoolean(true);
    private final AtomicInteger javaWrites = new AtomicInteger();
    private final AtomicInteger sqlWrites = new AtomicInteger();
    private final Map<String, String> acknowledged = new ConcurrentHashMap<>();

    @AfterEach
    void dropViews() throws SQLException {
        cluster.execute("DROP VIEW IF EXISTS live_counts", "DROP VIEW IF EXISTS live_shown");
    }

    @Test
    void aTableIsAlteredUnderLoadAndItsSamplesStayExact() throws Exception {
        cluster.execute(
                "CREATE TABLE live (note text, id int PRIMARY KEY, n int, meta jsonb, tags text[]) WITH (tablet_splits = '{700,2500}')",
                "CREATE VIEW live_counts AS SELECT id, n FROM live");
        cluster.createSamples("live", "10%", "100%");
        try (MinitableClient client = cluster.client();
                Connection other = cluster.connect(1, "minitable");
                ExecutorService threads = Executors.newCachedThreadPool()) {
            Table opened = client.table("live");
            List<Future<?>> writers =
                    List.of(threads.submit(() -> writeFromJava(client, opened)), threads.submit(this::writeFromSql));
            try {
                for (String change : List.of(
                        "DROP note",
                        "ADD note text",
                        "ADD seen timestamptz NOT NULL DEFAULT now()",
                        "RENAME meta TO headers",
                        "ADD meta jsonb DEFAULT '{}'",
                        "DROP tags, ADD tags int[] DEFAULT '{1}'",
                        "ALTER note SET DEFAULT NULL",
                        "RENAME TO live_renamed")) {
                    awaitMoreWrites();
                    cluster.execute("ALTER TABLE live " + change);
                    if (change.equals("ADD note text")) {
                        assertThat(TestCluster.query(other, "SELECT count(note) FROM live"))
                                .containsExactly(List.of("0"));
                    }
                }
                awaitMoreWrites();
                assertThat(cluster.query("SELECT mismatches, rows_checked > 0 FROM minitable.audit('live_renamed')"))
                        .containsExactly(List.of("0", "t"), List.of("0", "t"));
            } finally {
                running.set(false);
            }
            for (Future<?> writer : writers) {
                writer.get();
            }

            Table reopened = client.table("live_renamed");
            assertThat(reopened.schema().columns())
                    .map(Column::name)
                    .containsExactly("id", "n", "headers", "note", "seen", "meta", "tags");
            long last = reopened.update(reopened.key(0), Map.of("tags", List.of(1)))
                    .join()
                    .commitTimestamp();
            try (Statement statement = other.createStatement()) {
                statement.execute("SET minitable.sample = '100%'; SET minitable.min_watermark = " + last);
            }
            assertThat(TestCluster.query(other, "SELECT id, n FROM live_counts").stream()
                            .collect(Collectors.toMap(List::getFirst, List::getLast)))
                    .isEqualTo(acknowledged);
            assertThat(TestCluster.query(
                            other,
                            "SELECT DISTINCT note, meta, tags, id >= " + KEYS
                                    + " OR (headers->>'n')::int = n FROM live_renamed"))
                    .containsExactly(Arrays.asList(null, "{}", "{1}", "t"));
        }
    }

    private void awaitMoreWrites() {
        int java = javaWrites.get();
        int sql = sqlWrites.get();
        await().atMost(TestCluster.PATIENCE).until(() -> javaWrites.get() > java + 100 && sqlWrites.get() > sql + 20);
    }

    /** It goes on writing the columns that the table had at first, until the table has another name. */
    private void writeFromJava(MinitableClient client, Table opened) {
        assertThatThrownBy(() -> writeRows(opened, (id, n) -> Arrays.asList(null, id, n, "{\"n\":" + n + "}", null)))
                .cause()
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state().code()).isEqualTo("42P01"));
        writeRows(
                client.table("live_renamed"),
                (id, n) -> Arrays.asList(id, n, "{\"n\":" + n + "}", null, Instant.EPOCH, "{}", List.of(1)));
    }

    private void writeRows(Table table, BiFunction<Integer, Integer, List<? extends @Nullable Object>> row) {
        while (running.get()) {
            int n = javaWrites.getAndIncrement();
            table.put(row.apply(n % KEYS, n)).join();
            acknowledged.put(Integer.toString(n % KEYS), Integer.toString(n));
        }
    }

    /** One prepared statement serves until the table has another name. */
    private Void writeFromSql() throws SQLException {
        try (Connection connection = cluster.connect(1, "minitable")) {
            for (String table : List.of("live", "live_renamed")) {
                try (PreparedStatement upsert = connection.prepareStatement("INSERT INTO " + table
                        + " (id, n) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = excluded.n")) {
                    while (running.get()) {
                        int n = sqlWrites.getAndIncrement();
                        upsert.setInt(1, KEYS + n % KEYS);
                        upsert.setInt(2, n);
                        upsert.execute();
                        acknowledged.put(Integer.toString(KEYS + n % KEYS), Integer.toString(n));
                    }
                } catch (SQLException renamed) {
                    assertThat(renamed.getSQLState()).isEqualTo("42P01");
                }
            }
        }
        return null;
    }

    @Test
    void aPreparedStatementFollowsANameToItsNewColumn() throws SQLException {
        cluster.execute(
                "CREATE TABLE live_swap (id int PRIMARY KEY, a text, b text)",
                "INSERT INTO live_swap VALUES (1, 'a', 'b')",
                "CREATE VIEW live_shown AS SELECT 'old' AS word");
        try (Connection other = cluster.connect(1, "minitable");
                PreparedStatement read =
                        other.prepareStatement("SELECT a, word FROM live_swap, live_shown WHERE id = 1");
                PreparedStatement write = other.prepareStatement("UPDATE live_swap SET b = ? WHERE id = 1")) {
            write.setString(1, "b");
            for (int run = 0; run < 10; run++) {
                write.execute();
                assertThat(Results.rows(read.executeQuery())).containsExactly(List.of("a", "old"));
            }
            cluster.execute(
                    "ALTER TABLE live_swap DROP a",
                    "ALTER TABLE live_swap RENAME b TO a",
                    "ALTER TABLE live_swap ADD b text",
                    "CREATE OR REPLACE VIEW live_shown AS SELECT 'new' AS word");
            write.setString(1, "later");
            write.execute();
            assertThat(Results.rows(read.executeQuery())).containsExactly(List.of("b", "new"));
        }
        assertThat(cluster.query("SELECT * FROM live_swap")).containsExactly(List.of("1", "b", "later"));
    }

    @Test
    void aJavaWriteToADroppedColumnIsRefusedAndItsNeighboursAreNot() throws SQLException {
        cluster.execute(
                "CREATE TABLE live_drop (id int PRIMARY KEY, a text, n int)",
                "INSERT INTO live_drop SELECT i, 'old', 0 FROM generate_series(1, 6) i");
        try (MinitableClient client = cluster.client()) {
            Table stale = client.table("live_drop");
            cluster.execute("ALTER TABLE live_drop DROP a", "ALTER TABLE live_drop ADD a text");
            IntFunction<Write> toA =
                    id -> Write.update(stale.key(id), stale.schema().patchOf(Map.of(1, "lost")));
            IntFunction<Write> toN =
                    id -> Write.update(stale.key(id), stale.schema().patchOf(Map.of(2, 1)));

            assertThat(outcomes(List.of(stale.put(List.of(7, "lost", 1))))).containsExactly("42703");
            assertThat(outcomes(stale.writeAll(List.of(toN.apply(1), toA.apply(2), toN.apply(3)))))
                    .containsExactly("done", "42703", "done");
            assertThat(outcomes(stale.writeInOrder(List.of(toN.apply(4), toA.apply(5), toN.apply(6)))))
                    .containsExactly("done", "42703", "42703");
            client.table("live_drop").put(List.of(7, 1, "kept")).join();
        }
        assertThat(cluster.query("SELECT id, a FROM live_drop WHERE n = 1 ORDER BY id"))
                .containsExactly(
                        Arrays.asList("1", null),
                        Arrays.asList("3", null),
                        Arrays.asList("4", null),
                        List.of("7", "kept"));
    }

    private static List<String> outcomes(List<CompletableFuture<WriteResult>> results) {
        return results.stream()
                .map(result -> result.handle((_, failure) -> failure == null
                                ? "done"
                                : MinitableException.from(failure).state().code())
                        .join())
                .toList();
    }

    @Test
    void javaAndJdbcSeeTheSameValues() throws SQLException {
        cluster.execute(
                "CREATE TABLE live_types (gone int, id int PRIMARY KEY, meta jsonb, sizes bigint[], lang char(3))",
                "ALTER TABLE live_types DROP gone");
        try (MinitableClient client = cluster.client();
                Connection connection = cluster.connect();
                PreparedStatement write = connection.prepareStatement("INSERT INTO live_types VALUES (?, ?, ?, ?)");
                PreparedStatement read =
                        connection.prepareStatement("SELECT * FROM live_types WHERE id = ? AND sizes @> ?")) {
            Table table = client.table("live_types");
            table.put(List.of(0, "{\"b\":1,\"a\":2}", Arrays.asList(7, null), "en"))
                    .join();
            assertThatThrownBy(() -> table.put(List.of(0, "{", List.of(), "en")))
                    .isInstanceOfSatisfying(
                            MinitableException.class,
                            error -> assertThat(error.state().code()).isEqualTo("22P02"));
            // The driver changes to binary formats after five runs.
            for (int id = 1; id < 10; id++) {
                write.setInt(1, id);
                write.setObject(2, "{\"b\":1,\"a\":2}", Types.OTHER);
                write.setObject(3, new Long[] {7L, null});
                write.setString(4, "en");
                write.execute();
                assertThat(table.get(table.key(id)).join().orElseThrow().values())
                        .containsExactly(id, "{\"a\": 2, \"b\": 1}", Arrays.asList(7L, null), "en ");
                read.setInt(1, 0);
                read.setObject(2, new long[] {7});
                ResultSet row = read.executeQuery();
                assertThat(row.next()).isTrue();
                assertThat(List.of(row.getString("meta"), row.getString("lang")))
                        .containsExactly("{\"a\": 2, \"b\": 1}", "en ");
                assertThat((Long[]) row.getArray("sizes").getArray()).containsExactly(7L, null);
            }
        }
    }

    @Test
    void aPreparedInsertComputesItsDefaultsAtEachRun() throws SQLException {
        cluster.execute(
                "CREATE TABLE live_stamped (id int PRIMARY KEY, at timestamptz DEFAULT now(), token uuid DEFAULT gen_random_uuid())",
                "CREATE TABLE live_timed (id int PRIMARY KEY, at timestamptz DEFAULT now())");
        for (String table : List.of("live_stamped", "live_timed")) {
            try (Connection connection = cluster.connect();
                    PreparedStatement insert =
                            connection.prepareStatement("INSERT INTO " + table + " (id) VALUES (?)")) {
                for (int id = 0; id < 12; id++) {
                    insert.setInt(1, id);
                    insert.execute();
                }
            }
            assertThat(cluster.value("SELECT count(DISTINCT at) FROM " + table)).isEqualTo("12");
        }
        assertThat(cluster.value("SELECT count(DISTINCT token) FROM live_stamped"))
                .isEqualTo("12");
    }

    @Test
    void copyComputesDefaultsOnceOrForEachRow() throws IOException, SQLException {
        cluster.execute(
                "CREATE TABLE live_copy (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), at timestamptz DEFAULT now(), n int)");
        try (Connection connection = cluster.connect()) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY live_copy (n) FROM STDIN", new StringReader("1\n".repeat(9_000)));
        }
        assertThat(cluster.query(
                        "SELECT count(*), count(DISTINCT at), max(at) > now() - interval '1 hour' FROM live_copy"))
                .containsExactly(List.of("9000", "1", "t"));
    }
}
