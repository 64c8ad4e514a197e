package io.minitable.acceptance.samples;

import static io.minitable.acceptance.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.client.MinitableClient;
import io.minitable.core.MinitableException;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code minitable.keep_history}, as an analyst and an operator use it. */
@UnderLoad
class TableHistoryTest {
    @TempDir
    static Path backups;

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(
                2,
                1,
                Map.of(
                        "controller.tablet_replicas",
                        "1",
                        "backup.locations",
                        backups.toString(),
                        "sample.retention",
                        "1h",
                        "gateway.history_shortest_every",
                        "1s"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void dropTables() throws SQLException {
        for (List<String> row : cluster.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
            cluster.execute("DROP TABLE IF EXISTS " + row.getFirst() + " CASCADE");
        }
    }

    /** Of 4,000 pages, with samples of 10% and 50%. */
    private static void create(String table) throws SQLException {
        cluster.execute(
                "CREATE TABLE %s (url text PRIMARY KEY, lang text, status int, bytes int)".formatted(table),
                "INSERT INTO %s SELECT 'p' || i, (ARRAY['en', 'de'])[1 + i %% 2], 200, i FROM generate_series(1, 4000) i"
                        .formatted(table));
        cluster.createSamples(table, "10%", "50%");
    }

    private static String keep(String table) {
        return "CALL minitable.keep_history('%s', '50%%', every => '3650 days', keep => '36500 days')".formatted(table);
    }

    private static void keepAnother(String table) throws SQLException {
        cluster.execute("CALL minitable.stop_history('%s')".formatted(table));
        resumeInANewPeriod(table, true);
    }

    /** Periods count from 1970, so the second of these begins just after the last time, and lasts for decades. */
    private static void resumeInANewPeriod(String table, boolean waits) throws SQLException {
        String seconds = cluster.value("""
                SELECT extract(epoch FROM max(as_of)) + 0.001 FROM minitable.history_times
                WHERE history_name = '%s_history' AND state <> 'missed'""".formatted(table));
        cluster.execute("CALL minitable.keep_history('%s', '50%%', '%s seconds', '36500 days', wait => %s)"
                .formatted(table, seconds, waits));
    }

    private static List<String> times(String table, String state) throws SQLException {
        return cluster
                .query(
                        "SELECT as_of FROM minitable.history_times WHERE history_name = '%s_history' AND state = '%s' ORDER BY 1"
                                .formatted(table, state))
                .stream()
                .map(List::getFirst)
                .toList();
    }

    private static List<List<String>> query(String database, String sql) throws SQLException {
        try (Connection connection = cluster.connect(1, database)) {
            return TestCluster.query(connection, sql);
        }
    }

    private static List<List<String>> rowsOf(String history) throws SQLException {
        return query("minitable", "SELECT as_of, url, lang, status, bytes FROM %s ORDER BY 1, 2".formatted(history));
    }

    private static void assertRefused(String state, String... statements) {
        assertThatExceptionOfType(SQLException.class)
                .as(String.join("; ", statements))
                .isThrownBy(() -> cluster.execute(statements))
                .extracting(SQLException::getSQLState)
                .isEqualTo(state);
    }

    private static void assertAuditIsClean(String history) throws SQLException {
        assertThat(cluster.query("SELECT mismatches FROM minitable.audit('%s')".formatted(history)))
                .containsExactly(List.of("0"), List.of("0"));
    }

    @Test
    void eachTimeIsTheSampleAtItsWatermarkAndIsScaledLikeIt() throws SQLException {
        create("pages");
        cluster.execute(
                keep("pages"),
                "UPDATE pages SET status = 404 WHERE bytes % 4 = 0",
                "DELETE FROM pages WHERE bytes % 4 = 1",
                "INSERT INTO pages SELECT 'new' || i, 'fr', 200, i FROM generate_series(1, 500) i");
        keepAnother("pages");
        List<String> times = times("pages", "kept");
        assertThat(times).hasSize(2);

        String figures = "lang, count(*), minitable_low(count(*)), minitable_high(count(*)), sum(bytes)";
        for (String database : List.of("minitable@50pct", "minitable@10pct")) {
            for (String time : times) {
                try (Connection live = cluster.connect(0, database);
                        Statement statement = live.createStatement()) {
                    statement.execute("SET minitable.max_staleness = '1h'; SET minitable.read_at = "
                            + cluster.value(
                                    "SELECT (extract(epoch FROM '%s'::timestamptz) * 1e6)::bigint".formatted(time)));
                    String ofTime = " FROM pages_history WHERE as_of = '%s' ".formatted(time);
                    assertThat(query(database, "SELECT url, lang, status, bytes, _commit_ts" + ofTime + "ORDER BY 1"))
                            .isEqualTo(TestCluster.query(live, "SELECT *, _commit_ts FROM pages ORDER BY 1"));
                    assertThat(query(database, "SELECT " + figures + ofTime + "GROUP BY 1 ORDER BY 1"))
                            .isEqualTo(
                                    TestCluster.query(live, "SELECT " + figures + " FROM pages GROUP BY 1 ORDER BY 1"));
                }
            }
        }

        // The table is small enough for the automatic rate to read a source.
        String trend = "SELECT as_of, count(*) FROM pages_history GROUP BY 1 ORDER BY 1";
        for (String database : List.of("minitable", "minitable@auto", "minitable@best")) {
            assertThat(query(database, trend)).isEqualTo(query("minitable@50pct", trend));
        }
        assertHolds(4000L * 4001 / 2, "sum(bytes)", "pages_history WHERE as_of < '%s'".formatted(times.getLast()));
        assertHolds(4000, "count(*)", "pages_history GROUP BY date_trunc('milliseconds', as_of) ORDER BY 1 DESC");
        String before = "(SELECT * FROM pages_history WHERE as_of = (SELECT min(as_of) FROM pages_history)) old";
        String after = "(SELECT * FROM pages_history WHERE as_of > '%s') new".formatted(times.getFirst());
        assertHolds(1000, "count(*)", before + " JOIN " + after + " USING (url) WHERE old.status <> new.status");
        assertHolds(
                1000,
                "count(*)",
                "pages_history past JOIN pages USING (url) WHERE past._commit_ts <> pages._commit_ts AND as_of = '%s'"
                        .formatted(times.getFirst()));
        assertHolds(500, "count(*)", before + " RIGHT JOIN " + after + " USING (url) WHERE old.url IS NULL");
        assertHolds(1000, "count(*)", before + " WHERE NOT EXISTS (SELECT FROM pages WHERE pages.url = old.url)");
        assertAuditIsClean("pages_history");
    }

    private static void assertHolds(long truth, String figure, String rows) throws SQLException {
        List<String> bounds = query(
                        "minitable@50pct",
                        "SELECT minitable_low(%s), minitable_high(%s) FROM %s".formatted(figure, figure, rows))
                .getFirst();
        assertThat(Long.parseLong(bounds.getFirst())).as(rows).isBetween(truth * 8 / 10, truth);
        assertThat(Long.parseLong(bounds.getLast())).as(rows).isBetween(truth, truth * 12 / 10);
    }

    @Test
    void aKeyOutsideTheSampleIsRefusedAndOneInsideIsNotScaled() throws SQLException {
        create("looked");
        cluster.execute(keep("looked"));
        keepAnother("looked");
        String first = times("looked", "kept").getFirst();
        List<String> sampled = query("minitable@50pct", "SELECT url FROM looked").stream()
                .map(List::getFirst)
                .toList();
        String outside = IntStream.rangeClosed(1, 4000)
                .mapToObj(i -> "p" + i)
                .filter(url -> !sampled.contains(url))
                .findFirst()
                .orElseThrow();

        String count = "SELECT count(*) FROM looked_history WHERE url IN ('%s', '%s')";
        String ofSampled = count.formatted(sampled.getFirst(), sampled.getLast());
        assertThat(cluster.value(ofSampled)).isEqualTo("4");
        assertThat(cluster.value(ofSampled + " AND as_of = '%s'".formatted(first)))
                .isEqualTo("2");
        assertRefused("0A000", count.formatted(sampled.getFirst(), outside));
        assertRefused(
                "0A000",
                "SELECT status FROM looked_history WHERE url = '%s' AND as_of = '%s'".formatted(outside, first));
    }

    @Test
    void aStoppedOneIsResumedOnlyByItsOwnTable() throws SQLException {
        String stem = "t".repeat(55);
        for (String table : List.of(stem + "_eu", stem + "_us", "swapped", "moved")) {
            cluster.execute("CREATE TABLE %s (id int PRIMARY KEY, a int, b int)".formatted(table));
        }
        cluster.execute(keep(stem + "_eu"), "CALL minitable.stop_history('%s_eu')".formatted(stem));
        assertRefused("42P07", keep(stem + "_us"));
        cluster.execute(keep(stem + "_eu"));

        String swap =
                "ALTER TABLE swapped RENAME a TO c; ALTER TABLE swapped RENAME b TO a; ALTER TABLE swapped RENAME c TO b";
        String stop = "CALL minitable.stop_history('swapped')";
        cluster.execute(keep("swapped"), stop, swap, keep("swapped"), stop);
        cluster.execute("DROP TABLE swapped", "CREATE TABLE swapped (id int PRIMARY KEY, a int, b int)");
        assertRefused("55000", keep("swapped"));

        cluster.execute(
                keep("moved"),
                "ALTER TABLE moved RENAME TO there",
                "CALL minitable.stop_history('there')",
                keep("there"));
        assertThat(cluster.value("SELECT history_name FROM minitable.histories WHERE table_name = 'there'"))
                .isEqualTo("moved_history");
    }

    @Test
    void aRowWithNoRoomForItsCommitTimestampIsKeptWithout() throws SQLException {
        cluster.execute(
                "CREATE TABLE wide (id int PRIMARY KEY, body text)",
                "INSERT INTO wide SELECT i, string_agg(repeat('x', 65535), '') || repeat('x', 13) FROM generate_series(1, 2) i, generate_series(1, 16) part GROUP BY i",
                keep("wide").replace("50%", "100%"));

        assertThat(cluster.value("SELECT sum(length(body)) FROM wide_history")).isEqualTo("2097146");
        assertRefused("0A000", "SELECT _commit_ts FROM wide_history");
    }

    @Test
    void nobodyWritesItOrTakesItForTheSource() throws SQLException {
        create("docs");
        cluster.execute(keep("docs"), "CALL minitable.stop_history('docs')", keep("docs"));
        assertThat(times("docs", "kept")).as("the times of one period").hasSize(1);
        List<List<String>> rows = rowsOf("docs_history");

        for (String change : List.of(
                "INSERT INTO docs_history (as_of, url) VALUES (now(), 'x')",
                "UPDATE docs_history SET status = 0",
                "DELETE FROM docs_history",
                "COPY docs_history FROM STDIN",
                "TRUNCATE docs_history",
                "BEGIN; TRUNCATE docs_history",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM docs_history",
                "ALTER TABLE docs_history DROP COLUMN lang CASCADE",
                "ALTER TABLE docs_history SET (ttl_column = 'as_of', ttl = '1 second')",
                "CALL minitable.create_sample('docs_history', '100%')",
                "CALL minitable.drop_sample('docs_history', '50%', by => 'url')",
                keep("docs_history"))) {
            assertRefused("42809", change);
        }
        try (MinitableClient client = cluster.client()) {
            assertThatExceptionOfType(MinitableException.class).isThrownBy(() -> client.table("docs_history"));
        }
        assertRefused("0A000", "DELETE FROM docs WHERE url NOT IN (SELECT url FROM docs_history)");
        assertRefused("0A000", "CREATE TABLE copied AS SELECT * FROM docs_history");
        assertRefused("0A000", "SELECT count(*) FROM docs JOIN docs_history USING (url)");
        assertRefused("55000", "SET minitable.sample = '100%'", "SELECT count(*) FROM docs_history");
        assertRefused("0A000", "SET minitable.sample = 'auto'", "SELECT url FROM docs_history WHERE bytes < 10");

        assertRefused("2BP01", "DROP TABLE docs");
        assertRefused("2BP01", "BEGIN", "DROP TABLE docs");
        assertRefused("2BP01", "DROP TABLE docs_history");
        assertRefused("2BP01", "ALTER TABLE docs DROP COLUMN lang");
        assertRefused("42701", "ALTER TABLE docs ADD COLUMN as_of date");
        assertRefused("55000", "CALL minitable.keep_history('docs', '10%', '1 day', '2 days')");
        assertRefused("22023", "CALL minitable.keep_history('docs', '50%', '2 days', '1 day')");
        assertRefused("22023", "CALL minitable.keep_history('docs', '50%', '1 ms', '1 second')");
        assertRefused("54000", "CALL minitable.keep_history('docs', '50%', '1 minute', '1 year')");
        assertThat(rowsOf("docs_history")).isEqualTo(rows);

        cluster.execute("DROP TABLE docs CASCADE");
        assertRefused("42P01", "SELECT count(*) FROM docs_history");
    }

    @Test
    void itFollowsColumnsAndOutlivesTheTablesRowsSamplesAndServers() throws SQLException, IOException {
        create("loads");
        cluster.execute(
                "INSERT INTO loads SELECT repeat('k', 8188) || chr(64 + i) || 'z', 'en', 200, 0 FROM generate_series(1, 8) i",
                "ALTER TABLE loads ADD COLUMN gone int DEFAULT 1",
                "UPDATE loads SET gone = 2",
                keep("loads"));
        List<List<String>> first = rowsOf("loads_history");
        cluster.execute(
                "ALTER TABLE loads ADD COLUMN ms int DEFAULT 7, DROP COLUMN gone CASCADE",
                "ALTER TABLE loads ADD COLUMN initial text GENERATED ALWAYS AS (left(url, 1)) STORED",
                "BEGIN; ALTER TABLE loads RENAME COLUMN ms TO m; ALTER TABLE loads RENAME COLUMN m TO millis; COMMIT",
                "CALL minitable.drop_sample('loads', '50%')",
                "CALL minitable.drop_sample('loads', '10%')");
        cluster.execute("UPDATE loads SET millis = 8 WHERE bytes > 0");
        keepAnother("loads");
        cluster.execute(
                "BEGIN; TRUNCATE loads; INSERT INTO loads SELECT 'p' || i FROM generate_series(1, 100) i; COMMIT");
        keepAnother("loads");
        List<List<String>> all = rowsOf("loads_history");
        assertThat(all).startsWith(first.getFirst()).containsAll(first).hasSizeGreaterThan(2 * first.size());
        assertThat(query("minitable", "SELECT DISTINCT millis, initial FROM loads_history"))
                .containsExactlyInAnyOrder(List.of("7", "p"), List.of("8", "p"), List.of("7", "k"));

        assertThat(query("minitable", "SELECT DISTINCT to_timestamp(_commit_ts / 1e6) < as_of FROM loads_history"))
                .containsExactly(List.of("t"));

        String location = backups.resolve("one").toString();
        cluster.execute("CALL minitable.backup('%s')".formatted(location));
        for (LocalNode node : cluster.nodes(RoleName.SAMPLE)) {
            cluster.wipe(node);
        }
        cluster.local().nodes().forEach(cluster::kill);
        cluster.restart();
        awaitRows("loads_history", all);
        assertAuditIsClean("loads_history");

        cluster.execute("DROP TABLE loads CASCADE", "CALL minitable.restore('%s')".formatted(location));
        awaitRows("loads_history", all);
        assertThat(cluster.value("SELECT table_name FROM minitable.histories")).isEqualTo("loads");

        cluster.execute(
                "DROP TABLE loads_history CASCADE",
                "CALL minitable.restore('%s', table_name => 'loads_history')".formatted(location));
        awaitRows("loads_history", all);
        resumeInANewPeriod("loads", true);
        assertThat(times("loads", "kept")).hasSize(4);
        assertAuditIsClean("loads_history");
    }

    private static void awaitRows(String history, List<List<String>> rows) {
        assertThat(await().atMost(PATIENCE).ignoreExceptions().until(() -> rowsOf(history), _ -> true))
                .isEqualTo(rows);
    }

    @Test
    void aBlockGoesOnSeeingTheTimesOfItsFirstRead() throws SQLException {
        cluster.execute("CREATE TABLE keyless AS SELECT generate_series(1, 1000) AS n", keep("keyless"));
        String trend = "SELECT count(*) FROM keyless_history GROUP BY as_of";
        List<List<String>> first = query("minitable@50pct", trend);
        try (Connection block = cluster.connect();
                Statement statement = block.createStatement()) {
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(TestCluster.query(block, trend)).isEqualTo(first);
            keepAnother("keyless");
            assertThat(TestCluster.query(block, trend)).isEqualTo(first);
            statement.execute("COMMIT");
            assertThat(TestCluster.query(block, trend)).hasSize(2).containsOnly(first.getFirst());
            assertThat(TestCluster.query(block, "EXPLAIN ANALYZE " + trend)).isNotEmpty();
            try (ResultSet keys = block.getMetaData().getPrimaryKeys(null, "public", "keyless_history")) {
                assertThat(keys.next()).isFalse();
            }
        }
    }

    @Test
    void aColumnThatAnyTimeLacksIsRefused() throws SQLException {
        create("bodies");
        cluster.execute(
                "ALTER TABLE bodies SET (unsampled = 'lang')", keep("bodies"), "ALTER TABLE bodies RESET (unsampled)");
        keepAnother("bodies");
        String languages = "SELECT DISTINCT lang FROM bodies_history ORDER BY 1";
        assertRefused("0A000", languages);
        assertThat(query("minitable", "SELECT DISTINCT status FROM bodies_history"))
                .containsExactly(List.of("200"));

        cluster.execute("CALL minitable.keep_history('bodies', '50%', '1 second', '1 second')");
        assertThat(await().atMost(PATIENCE).ignoreExceptions().until(() -> query("minitable", languages), _ -> true))
                .containsExactly(List.of("de"), List.of("en"));
    }

    @Test
    void aCopyWhoseGatewayDiesIsNeverSeenAndOldTimesGo() throws SQLException, IOException {
        create("visits");
        String count = query("minitable@50pct", "SELECT count(*) FROM visits")
                .getFirst()
                .getFirst();
        String trend = "SELECT count(*) FROM visits_history GROUP BY as_of";
        cluster.execute(keep("visits"), "ALTER SYSTEM SET gateway.history_bytes_per_second = '64kB'");
        double copied = rowsCopied();
        cluster.execute(
                "CALL minitable.stop_history('visits')",
                "CALL minitable.keep_history('visits', '50%', '1 second', '1 hour', wait => false)");

        // The first page goes at once, and the last waits for seconds.
        await().atMost(PATIENCE).until(() -> rowsCopied() > copied);
        assertThat(query("minitable", trend)).containsOnly(List.of(count));
        cluster.nodes(RoleName.GATEWAY).forEach(cluster::kill);
        cluster.restart();
        cluster.execute("ALTER SYSTEM RESET gateway.history_bytes_per_second");
        await().atMost(PATIENCE).until(() -> {
            assertThat(query("minitable", trend)).containsOnly(List.of(count));
            return times("visits", "kept").size() > 2;
        });
        assertThat(times("visits", "missed")).isNotEmpty();

        List<String> old = times("visits", "kept");
        cluster.execute("CALL minitable.keep_history('visits', '50%', '1 second', '1 second')");
        await().atMost(PATIENCE).until(() -> {
            assertThat(query("minitable", trend)).containsOnly(List.of(count));
            return times("visits", "kept").stream().noneMatch(old::contains);
        });
        keepAnother("visits");
        String keptRows = "SELECT sum(sample_rows) FROM minitable.history_times WHERE history_name = 'visits_history'";
        String storedRows = "SELECT max(rows_checked) FROM minitable.audit('visits_history')";
        await().atMost(PATIENCE).until(() -> cluster.value(storedRows).equals(cluster.value(keptRows)));
    }

    @Test
    void aTimeThatAForceLeavesInPartIsAbsentAndListedEvenAfterARestore() throws SQLException, IOException {
        create("forced");
        cluster.execute(keep("forced"));
        keepAnother("forced");
        keepAnother("forced");
        List<String> times = times("forced", "kept");
        List<List<String>> rows = rowsOf("forced_history");
        for (String url : List.of("p2", "p3")) {
            cluster.execute("CALL minitable.split_tablet('forced_history', '%s', '%s')".formatted(times.get(1), url));
        }
        String middle = await().atMost(PATIENCE)
                .until(
                        () -> cluster.query("SELECT tablet_id FROM minitable.tablets WHERE start_key LIKE '%p2%'"),
                        found -> !found.isEmpty())
                .getFirst()
                .getFirst();
        await().atMost(PATIENCE).ignoreExceptions().until(() -> isAloneOnTheSecondServer(middle));

        cluster.kill(cluster.node("tablet-2"));
        cluster.execute(
                "CALL minitable.force_tablet(%s, accept_data_loss => true, accept_empty => true)".formatted(middle));
        cluster.restart();

        assertOnlyLost(times.get(1), "forced", rows);
        String location = backups.resolve("forced").toString();
        cluster.execute(
                "CALL minitable.backup('%s')".formatted(location),
                "DROP TABLE forced CASCADE",
                "CALL minitable.restore('%s')".formatted(location));
        assertOnlyLost(times.get(1), "forced", rows);
    }

    /** Makes the moves that are still needed. */
    private static boolean isAloneOnTheSecondServer(String tabletId) throws SQLException {
        List<List<String>> moves = cluster.query("""
                SELECT tablet_id, replicas[1], wanted
                FROM (SELECT *, CASE tablet_id WHEN %s THEN 'tablet-2' ELSE 'tablet-1' END AS wanted FROM minitable.tablets) t
                WHERE replicas <> ARRAY[wanted]""".formatted(tabletId));
        for (List<String> move : moves) {
            cluster.execute("CALL minitable.move_tablet(%s, '%s', '%s')".formatted(move.toArray()));
        }
        return moves.isEmpty();
    }

    @Test
    void aTimeThatARollbackLeavesInPartIsAbsentAndListed(@TempDir Path copies) throws SQLException, IOException {
        create("undone");
        cluster.execute(keep("undone"), "ALTER SYSTEM SET gateway.history_bytes_per_second = '16kB'");
        String stored = "SELECT max(rows_checked) FROM minitable.audit('undone_history')";
        long rowsOfATime = Long.parseLong(cluster.value(stored));
        cluster.execute("CALL minitable.stop_history('undone')");
        resumeInANewPeriod("undone", false);
        await().atMost(PATIENCE).until(() -> Long.parseLong(cluster.value(stored)) > rowsOfATime);

        List<LocalNode> servers = cluster.nodes(RoleName.TABLET);
        servers.forEach(cluster::pause);
        for (LocalNode server : servers) {
            TestCluster.copyTree(server.dataDir(), copies.resolve(server.name()));
        }
        servers.forEach(cluster::resume);
        cluster.execute("ALTER SYSTEM RESET gateway.history_bytes_per_second");
        List<String> times = await().atMost(PATIENCE).until(() -> times("undone", "kept"), kept -> kept.size() == 2);
        List<List<String>> rows = rowsOf("undone_history");

        for (LocalNode server : servers) {
            cluster.wipe(server);
            TestCluster.copyTree(copies.resolve(server.name()), server.dataDir());
        }
        cluster.restart();

        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> Long.parseLong(cluster.value(stored)) < 2 * rowsOfATime
                        && query("minitable", "SELECT count(*) FROM undone_history")
                                        .size()
                                == 1);
        assertOnlyLost(times.getLast(), "undone", rows);
        keepAnother("undone");
        assertThat(query("minitable", "SELECT count(*) FROM undone_history GROUP BY as_of"))
                .containsExactly(List.of("" + 2 * rowsOfATime), List.of("" + 2 * rowsOfATime));
    }

    /** {@code rows} are those that the table's history had before. */
    private static void assertOnlyLost(String time, String table, List<List<String>> rows) throws SQLException {
        String history = table + "_history";
        List<List<String>> whole =
                rows.stream().filter(row -> !row.getFirst().equals(time)).toList();
        List<String> kept = whole.stream().map(List::getFirst).distinct().toList();
        awaitRows(history, whole);
        assertThat(times(table, "lost")).containsExactly(time);
        assertThat(times(table, "kept")).isEqualTo(kept);
        for (String database : List.of("minitable@10pct", "minitable@auto")) {
            assertThat(query(database, "SELECT as_of, count(*) FROM %s GROUP BY 1 ORDER BY 1".formatted(history)))
                    .extracting(List::getFirst)
                    .isEqualTo(kept);
        }
        assertThat(query("minitable", "SELECT max(as_of) FROM " + history)).containsExactly(List.of(kept.getLast()));
        assertThat(cluster.value("SELECT sum(mismatches) > 0 FROM minitable.audit('%s')".formatted(history)))
                .isEqualTo("t");
    }

    private static double rowsCopied() {
        return cluster.nodes(RoleName.GATEWAY).stream()
                .mapToDouble(node -> TestCluster.metric(node, "minitable_gateway_history_rows"))
                .sum();
    }
}
