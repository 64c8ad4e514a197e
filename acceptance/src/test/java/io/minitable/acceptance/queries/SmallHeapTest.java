package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Futures;
import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Heavy statements and jobs on a small heap finish, spill or get 53200, or 53000 if they shared a worker with one that did.
 * Every node lives, and another user is answered meanwhile.
 * {@code -Dheap.seed=N} draws other statements, and {@code -Dheap.sessions=N} runs so many at once.
 *
 * <p>Spilling can take minutes, so a statement is cancelled after a while, and must then let go of its memory. {@code -Dheap.seconds=0} lets all end.
 */
@UnderLoad
class SmallHeapTest {
    private static final long SEED = Long.getLong("heap.seed", 1);
    private static final int SESSIONS = Integer.getInteger("heap.sessions", 3);
    private static final int SECONDS = Integer.getInteger("heap.seconds", 12);
    private static final int HEAP_MEGABYTES = 384;
    private static final int NOTES = 100;
    private static final String ANY_AGE = "SET minitable.on_stale = 'mark'";
    private static final String ANSWERED = "answered";

    @TempDir
    static Path backups;

    private static TestCluster cluster;

    private final Random random = new Random(SEED);
    private final HeavyStatements statements = new HeavyStatements(random);

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.startWithHeaps(
                HEAP_MEGABYTES,
                Map.of(
                        "sample.memory",
                        "512MB",
                        "gateway.query_memory",
                        "128MB",
                        "backup.locations",
                        backups.toString()));
        cluster.execute(
                "CREATE TABLE notes (id int PRIMARY KEY, edits int)",
                "INSERT INTO notes SELECT i, 0 FROM generate_series(1, %d) i".formatted(NOTES));
        cluster.createSamples("notes", "100%");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void everyNodeLives() throws IOException, SQLException {
        List<String> ended = cluster.local().nodes().stream()
                .filter(node -> node.process().isEmpty())
                .map(LocalNode::name)
                .toList();
        cluster.restart();
        cluster.execute("DROP TABLE IF EXISTS docs, pages, links, files, restored");
        assertThat(ended).as("nodes that ended with seed %d", SEED).isEmpty();
    }

    @Test
    void manyValuesAndLongTexts() throws Exception {
        cluster.execute(
                "CREATE TABLE docs (url text PRIMARY KEY, lang text, n int, title text)",
                "INSERT INTO docs SELECT 'u' || i, 'l' || i %% 7, i, md5(i::text) FROM generate_series(1, %d) i"
                        .formatted(HeavyStatements.DOCS),
                "CREATE TABLE pages (url text PRIMARY KEY, n int, body text)",
                "INSERT INTO pages SELECT 'u' || i, i, repeat(md5(i::text), %d) FROM generate_series(1, %d) i"
                        .formatted(HeavyStatements.PAGE_CHARACTERS / 32, HeavyStatements.PAGES));
        cluster.createSamples("docs", "100%");
        cluster.createSamples("pages", "100%");

        askAll(statements.ofManyValues());
        askAll(statements.ofLongTexts());
    }

    /** The shards' candidates are far more than the gateway could pass on, but the leaders are few. */
    @Test
    void aTopListOfLongKeysOnManyShardsIsAnswered() throws SQLException {
        int shards = 48;
        int rows = 240_000;
        cluster.execute("CREATE TABLE docs (id int PRIMARY KEY, page text, visitor int)", """
                INSERT INTO docs SELECT i, repeat(md5((CASE WHEN i %% 5 = 0 THEN -floor(sqrt(i / 5)) ELSE i END)::text), 30), i
                FROM generate_series(1, %d) i""".formatted(rows));
        for (int shard = 1; shard < shards; shard++) {
            cluster.execute("CALL minitable.split_shard('docs', '%d')".formatted(shard * rows / shards));
        }
        cluster.createSamples("docs", "100%");
        String top = "SELECT page, count(DISTINCT visitor) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 100";
        String total = "SELECT sum(count) FROM (" + top + ") leaders";

        try (var analyst = new Analyst(cluster, 0, ANY_AGE, "SET minitable.sample = '100%'")) {
            assertThat(analyst.number(total)).isEqualTo(Long.parseLong(cluster.value(total)));
        }
    }

    @Test
    void aWideGeneratedColumnOverOldAndNewRows() throws Exception {
        int width = random.nextInt(12_000, 20_000);
        int rows = HEAP_MEGABYTES * 700_000 / width;
        String fill = "INSERT INTO links (k, n) SELECT 'k' || i, i FROM generate_series(%d, %d) i";
        cluster.execute("CREATE TABLE links (k text PRIMARY KEY, n int)", fill.formatted(1, rows));
        cluster.createSamples("links", "100%");
        cluster.execute("ALTER TABLE links ADD COLUMN padded text GENERATED ALWAYS AS (k || '%s') STORED"
                .formatted(".".repeat(width)));

        askAll(statements.ofAGeneratedColumn());
        cluster.execute(fill.formatted(rows + 1, 2 * rows));

        try (var analyst = new Analyst(cluster, 0, ANY_AGE)) {
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> analyst.number(
                                    "SELECT count(*) FROM links TABLESAMPLE BERNOULLI (100) WHERE length(padded) = length(k) + "
                                            + width)
                            == 2L * rows);
        }
    }

    @Test
    void restoresAndVerificationsOfADeepChain() throws Exception {
        int layers = random.nextInt(6, 9);
        int tablets = random.nextInt(8, 13);
        int rows = 500;
        cluster.execute("CREATE TABLE files (id int PRIMARY KEY, content bytea)");
        for (int layer = 0; layer < layers; layer++) {
            rewriteFiles(rows, layer);
            for (int tablet = 1; layer == layers - 1 && tablet < tablets; tablet++) {
                cluster.execute("CALL minitable.split_tablet('files', '%d')".formatted(tablet * rows / tablets));
            }
            cluster.execute("CALL minitable.backup('%s/%d'%s)"
                    .formatted(
                            backups,
                            layer,
                            layer == 0 ? "" : ", incremental_from => '%s/%d'".formatted(backups, layer - 1)));
        }
        String last = "'%s/%d'".formatted(backups, layers - 1);

        besideAnotherUser(Stream.of(
                        "CALL minitable.verify_backup(%s)".formatted(last),
                        "CALL minitable.restore(%s, table_name => 'files', new_name => 'restored')".formatted(last),
                        "CALL minitable.backup('%s/next', incremental_from => %s)".formatted(backups, last))
                .<Callable<String>>map(call -> () -> cluster.value(call))
                .toList());

        String digests = "SELECT id, md5(content) FROM %s ORDER BY id";
        assertThat(cluster.query(digests.formatted("restored")))
                .hasSize(rows)
                .isEqualTo(cluster.query(digests.formatted("files")));
    }

    /** Rows that do not compress. Each layer spares a few all over the table, so that every tablet needs them all. */
    private void rewriteFiles(int rows, int layer) throws SQLException {
        try (Connection connection = cluster.connect();
                PreparedStatement put = connection.prepareStatement(
                        "INSERT INTO files VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET content = excluded.content")) {
            for (int id = 0; id < rows; id++) {
                if (id % 40 >= layer) {
                    byte[] content = new byte[32_000];
                    random.nextBytes(content);
                    put.setInt(1, id);
                    put.setBytes(2, content);
                    put.addBatch();
                }
            }
            put.executeBatch();
        }
    }

    private void askAll(List<String> queries) throws Exception {
        List<Callable<String>> asks = new ArrayList<>();
        queries.forEach(query -> asks.add(() -> outcomeOf(query)));
        Collections.shuffle(asks, random);
        assertThat(besideAnotherUser(asks))
                .as("outcomes of seed %d", SEED)
                .isSubsetOf(ANSWERED, "53200", "53000", "57014");

        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(cluster.local().nodes())
                        .allSatisfy(node -> assertThat(TestCluster.metric(node, "minitable_sample_query_bytes")
                                        + TestCluster.metric(node, "minitable_memory_used_bytes"))
                                .as(node.name())
                                .isZero()));
    }

    private static String outcomeOf(String query) {
        try (var analyst = new Analyst(
                cluster,
                0,
                ANY_AGE,
                "SET minitable.sample = '100%'",
                "SET statement_timeout = '%ds'".formatted(SECONDS))) {
            analyst.run(query);
            return ANSWERED;
        } catch (SQLException failure) {
            return failure.getSQLState().matches("53200|53000|57014")
                    ? failure.getSQLState()
                    : "%s %s, of %s"
                            .formatted(failure.getSQLState(), failure.getMessage(), Ascii.truncate(query, 200, "..."));
        }
    }

    private static List<String> besideAnotherUser(List<Callable<String>> work) throws Exception {
        try (ExecutorService sessions = Executors.newFixedThreadPool(SESSIONS);
                var other = new Analyst(cluster, 0, ANY_AGE)) {
            List<Future<String>> running = work.stream().map(sessions::submit).toList();
            await().atMost(TestCluster.PATIENCE.multipliedBy(work.size())).until(() -> {
                other.run("UPDATE notes SET edits = edits + 1 WHERE id = 1");
                assertThat(other.number("SELECT count(*) FROM notes TABLESAMPLE BERNOULLI (100)"))
                        .isEqualTo(NOTES);
                return running.stream().allMatch(Future::isDone);
            });
            return running.stream().map(Futures::getUnchecked).toList();
        }
    }
}
