package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many sessions, or large rows, against the heaps of a local cluster. After each, every node lives and has its memory back. */
@UnderLoad
class CrowdsTest {
    private static TestCluster cluster;

    private final List<Sql> sessions = new ArrayList<>();

    private interface Work {
        String run(Sql session, int number) throws SQLException;
    }

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(3, 2, Map.of());
        cluster.execute(
                "CREATE TABLE docs (id integer PRIMARY KEY, lang text, hits integer)",
                "INSERT INTO docs SELECT i, 'l' || i % 50, i % 1000 FROM generate_series(1, 100000) i",
                "CREATE TABLE pages (id integer PRIMARY KEY, status integer, body text)",
                "INSERT INTO pages SELECT i, 200, '%s' FROM generate_series(1, 30) i".formatted("x".repeat(900_000)));
        cluster.createSamples("docs", "100%");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void allMemoryIsGivenBack() throws SQLException, IOException {
        for (Sql session : sessions) {
            session.close();
        }
        List<LocalNode> ended = cluster.local().nodes().stream()
                .filter(node -> node.process().isEmpty())
                .toList();
        cluster.restart();
        assertThat(ended).extracting(LocalNode::name).as("nodes that ended").isEmpty();
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(cluster.local().nodes())
                        .allSatisfy(node -> assertThat(TestCluster.metric(node, "minitable_memory_used_bytes"))
                                .as(node.name())
                                .isZero()));
    }

    @Test
    void theOwnRowsThatABlocksQueriesReadAreCounted() throws SQLException {
        Sql block = connect("minitable");
        block.run("BEGIN; UPDATE pages SET status = 0; SAVEPOINT written");
        String query = "SELECT max(length(body)) FROM pages WHERE status = 0";

        assertThat(Sql.fails("53200", () -> {
                            for (int i = 0; i < 100; i++) {
                                block.run("DECLARE open" + i + " CURSOR FOR " + query);
                            }
                            return "all were opened";
                        })
                        .getMessage())
                .contains("the rows that this transaction has written");

        block.run("ROLLBACK TO written; CLOSE ALL");
        assertThat(block.run("DELETE FROM pages WHERE id < (" + query + ") / 100000"))
                .isEqualTo(8);
        assertThat(block.rows(query)).isEqualTo("900000");
    }

    private Sql connect(String database) throws SQLException {
        sessions.add(new Sql(cluster.connect(0, database)));
        return sessions.getLast();
    }

    /** What each session gets, which may be a SQLSTATE. They stay open. */
    private List<String> together(int count, String database, Work work) throws SQLException {
        while (sessions.size() < count) {
            connect(database);
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return IntStream.range(0, count)
                    .mapToObj(number -> CompletableFuture.supplyAsync(() -> outcome(work, number), threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
    }

    private String outcome(Work work, int number) {
        try {
            return work.run(sessions.get(number), number);
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"minitable@100pct", "minitable"})
    void threeHundredAnalystsPageAtOnce(String database) throws SQLException {
        assertThat(together(300, database, (session, _) -> {
                    session.run("BEGIN; DECLARE page CURSOR FOR SELECT * FROM docs");
                    return session.rows("FETCH 100 FROM page").split(" ", -1).length + " rows";
                }))
                .containsOnly("100 rows");

        assertThat(together(
                        3,
                        database,
                        (session, _) ->
                                Stream.of(session.rows("FETCH ALL FROM page").split(" ", -1))
                                                .distinct()
                                                .count() + " rows"))
                .containsOnly("99900 rows");
    }

    /** Later cursors find no room for their rows, and read them back from the disk. */
    @ParameterizedTest
    @ValueSource(strings = {"body", "ARRAY[body, NULL], id * INTERVAL '1 day', id / 7.0"})
    void idleCursorsOnLargeRowsHoldNothingThatOthersWaitFor(String columns) throws SQLException {
        Sql session = connect("minitable");
        String query = "SELECT id, " + columns + " FROM pages WHERE id <= 22";
        session.run("BEGIN");
        for (int cursor = 0; cursor < 40; cursor++) {
            session.run("DECLARE c%d CURSOR FOR %s; MOVE %d IN c%1$d".formatted(cursor, query, cursor % 4));
            assertThat(usedBytes(cluster.node("gateway-1"), "open_rows")).isZero();
        }

        for (int cursor : List.of(1, 38, 39)) {
            assertThat(session.rows("FETCH 0 FROM c" + cursor)).startsWith(cursor % 4 + "|");
            for (int id = cursor % 4 + 1; id <= 22; id++) {
                assertThat(session.rows("FETCH c" + cursor))
                        .startsWith(id + "|")
                        .hasSizeGreaterThan(900_000);
            }
            assertThat(session.rows("FETCH c" + cursor)).isEmpty();
        }
    }

    @Test
    void manyLookUpLargeRows() throws SQLException {
        String keys = IntStream.rangeClosed(1, 30).mapToObj(Integer::toString).collect(Collectors.joining(","));

        assertThat(together(
                        150,
                        "minitable",
                        (session, _) -> session.rows("SELECT sum(status) FROM pages WHERE id IN (" + keys + ")")))
                .contains("6000")
                .isSubsetOf("6000", "53000");
    }

    /** The last row repeats a key, so that each statement is held whole and none takes the time to be written. */
    @Test
    void hundredsSendMiddlingStatements() throws SQLException {
        cluster.execute("CREATE TABLE hits (id integer PRIMARY KEY, a integer, b integer, c integer)");
        String insert = IntStream.rangeClosed(0, 16_000)
                .mapToObj(row -> "(" + row % 16_000 + ",1,2,3)")
                .collect(Collectors.joining(",", "INSERT INTO hits VALUES ", ""));

        assertThat(together(800, "minitable", (session, _) -> session.run(insert) + " rows"))
                .contains("23505")
                .isSubsetOf("23505", "53000", "57014");
        assertThat(cluster.value("SELECT count(*) FROM hits")).isEqualTo("0");
    }

    @Test
    void anUpdateByKeysTakesItsNewRowsOneAtATime() throws SQLException {
        cluster.execute(
                "CREATE TABLE notes (id integer PRIMARY KEY, body text, other text)",
                "INSERT INTO notes SELECT i, 'a', CASE i WHEN 100 THEN '%s' END FROM generate_series(1, 4000) i"
                        .formatted("x".repeat(200_000)));
        try (PreparedStatement update =
                connect("minitable").prepare("UPDATE notes SET body = body || ? WHERE id = ANY(?)")) {
            String addition = "x".repeat(900_000);

            Sql.fails(
                    "54000",
                    () -> Sql.update(
                            update, addition, IntStream.rangeClosed(1, 4000).toArray()));
            assertThat(Sql.update(update, addition, IntStream.rangeClosed(1, 10).toArray()))
                    .isEqualTo(10);
        }
        assertThat(cluster.value("SELECT count(*) FROM notes WHERE body <> 'a'"))
                .isEqualTo("10");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT %s FROM pages WHERE id = 1|54000",
                "COPY (SELECT %s FROM pages WHERE id = 1) TO STDOUT|54000",
                "COPY (SELECT %s FROM pages WHERE id = 1) TO STDOUT (FORMAT binary)|54000",
                "UPDATE pages SET status = 200 WHERE id = 1 RETURNING %s|40003"
            })
    void aRowThatRepeatsALargeValueIsRefused(String statement, String state) throws IOException {
        try (Wire session = new Wire(cluster)) {
            session.send(Wire.query(statement.formatted(String.join(",", Collections.nCopies(1600, "body")))));

            assertThat(session.readThrough('Z')).endsWith(state + " Z");
        }
    }

    @Test
    void shortTextsThatMakeHugeTreesTakeTurns() throws SQLException {
        cluster.execute(wideTable("wide", "integer"));
        String query = IntStream.range(0, 7)
                .mapToObj(
                        level -> "t%d AS (SELECT * FROM t%d UNION ALL SELECT * FROM t%<d)".formatted(level + 1, level))
                .collect(Collectors.joining(",", "WITH t0 AS (SELECT * FROM wide),", "SELECT missing FROM t7"));

        assertThat(together(300, "minitable", (session, _) -> session.rows(query)))
                .isSubsetOf("42703", "53000", "53200");
        assertThat(sessions.getFirst().rows("SELECT count(*) FROM (SELECT * FROM wide) w"))
                .isEqualTo("0");
    }

    @Test
    void longColumnsThatAreDerivedOnASampleEndNoServer() throws SQLException {
        String query = IntStream.range(300, 420)
                .mapToObj(length -> "length(max(rpad(id::text, " + length + ", 'a')))")
                .collect(Collectors.joining("+", "SELECT ", " FROM docs"));
        Sql session = connect("minitable@100pct");
        session.run("SET minitable.max_staleness = '10min'");

        assertThat(session.rows(query))
                .isEqualTo(Integer.toString(IntStream.range(300, 420).sum()));
    }

    @Test
    void clientsThatStopReadingHoldNothingThatOthersWaitFor() throws SQLException, IOException {
        cluster.execute("CREATE TABLE returned (id integer PRIMARY KEY)");
        try (Wire reader = new Wire(cluster);
                Wire writer = new Wire(cluster)) {
            reader.send(Wire.query("SELECT i, 'padding' /*" + " ".repeat(7_000_000)
                            + "*/ FROM generate_series(1, 100000000) i"))
                    .readThrough('D');
            writer.send(
                            Wire.parse("INSERT INTO returned SELECT generate_series(1, 5000) RETURNING id"),
                            Wire.BIND,
                            "E\0\0\0\0\1",
                            Wire.FLUSH)
                    .readThrough('s');

            LocalNode gateway = cluster.node("gateway-1");
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(Stream.of("statements", "changes", "returned"))
                            .allSatisfy(use ->
                                    assertThat(usedBytes(gateway, use)).as(use).isZero()));
            assertThat(usedBytes(gateway, "kept")).isPositive();
        }
    }

    @Test
    void clientsThatStopReadingLargeRowsGiveWayToThoseThatRead() throws Exception {
        String wideRows = "SELECT body, body, body, body, body, body, body, body FROM pages WHERE id <= 3";
        LocalNode gateway = cluster.node("gateway-1");
        List<Wire> stalled = new ArrayList<>();
        try (Wire steady = new Wire(cluster)) {
            steady.send(Wire.query("SELECT body FROM pages")).readThrough('D');
            steady.readAt(50_000);
            var steadyAnswers = new FutureTask<>(() -> steady.readThrough('Z'));
            Thread.startVirtualThread(steadyAnswers);
            while (stalled.size() < 50) {
                stalled.add(new Wire(cluster).send(Wire.query(wideRows)));
            }
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> usedBytes(gateway, "output") > 150 << 20
                            && TestCluster.metric(gateway, "minitable_memory_waiting") > 0);

            try (Wire reader = new Wire(cluster)) {
                assertThat(reader.send(Wire.query(wideRows)).readThrough('Z')).isEqualTo("T D D D C Z");
            }
            steady.readAt(Double.MAX_VALUE);
            assertThat(steadyAnswers.get()).isEqualTo("D ".repeat(29) + "C Z");
        } finally {
            for (Wire client : stalled) {
                client.close();
            }
        }
    }

    @Test
    void aViewCountsByItsText() throws SQLException, IOException {
        cluster.execute("CREATE VIEW long_view AS SELECT i, length('%s') FROM generate_series(1, 100000000) i"
                .formatted("x".repeat(500_000)));
        try (Wire reader = new Wire(cluster)) {
            reader.send(Wire.query("SELECT * FROM long_view")).readThrough('D');

            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(usedBytes(cluster.node("gateway-1"), "kept"))
                            .isGreaterThan(5_000_000));
        }
    }

    private static double usedBytes(LocalNode node, String use) {
        return node.fetch("/metrics")
                .orElseThrow()
                .lines()
                .filter(line -> line.startsWith("minitable_memory_used_bytes") && line.contains("use=\"" + use + "\""))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .findAny()
                .orElseThrow();
    }

    private static String wideTable(String name, String type) {
        return IntStream.range(0, 1500)
                .mapToObj(column -> "c" + column + " " + type)
                .collect(Collectors.joining(",", "CREATE TABLE " + name + " (id integer PRIMARY KEY,", ")"));
    }

    @Test
    void paddingStopsAtTheLimitOfARow() throws SQLException {
        cluster.execute(wideTable("padded", "char(1000000)"));
        Sql session = connect("minitable");

        session.refuses("54000", "INSERT INTO padded VALUES (1" + ",'a'".repeat(1500) + ")");
        Sql.fails("54000", () -> session.copy("COPY padded FROM STDIN", "1" + "\ta".repeat(1500) + "\n"));
    }
}
