package io.minitable.acceptance.storage;

import static io.minitable.acceptance.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import io.minitable.core.KeyRange;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import io.minitable.rpc.Futures;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What tablet servers do about bad files, full disks, floods and dropped tables, as a client sees it. */
@UnderLoad
class StorageFaultsTest {
    private static final int ROWS = 20_000;
    private static final int ROW_BYTES = 500;
    private static final Map<String, String> SETTINGS = Map.of(
            "tablet.write_buffer_bytes",
            "1MB",
            "tablet.scrub_interval",
            "100ms",
            "tablet.pending_write_bytes",
            "256KB");

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(3, 2, SETTINGS);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static byte[] payload(long id) {
        byte[] payload = new byte[ROW_BYTES];
        new Random(id).nextBytes(payload);
        return payload;
    }

    private static void load(String name, int clients) throws SQLException {
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, payload bytea)");
        List<MinitableClient> open =
                IntStream.range(0, clients).mapToObj(_ -> cluster.client()).toList();
        try {
            List<Table> tables = open.stream().map(client -> client.table(name)).toList();
            List<CompletableFuture<WriteResult>> writes = IntStream.range(0, ROWS)
                    .mapToObj(id -> tables.get(id % clients).insert(List.of((long) id, payload(id))))
                    .toList();
            assertThat(Futures.await(Futures.all(writes))).allMatch(WriteResult::applied);
        } finally {
            open.forEach(MinitableClient::close);
        }
    }

    private static void assertHasEveryRow(String name) {
        try (MinitableClient client = cluster.client()) {
            assertThat(client.table(name).scan(KeyRange.ALL))
                    .hasSize(ROWS)
                    .allMatch(row -> Arrays.equals((byte[]) row.get("payload"), payload((Long) row.get("id"))));
        }
    }

    private static LocalNode leaderOf(String table) {
        return await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(
                        () -> cluster.node(cluster.value(
                                "SELECT leader FROM minitable.tablets WHERE table_name = '" + table + "'")),
                        Objects::nonNull);
    }

    private static List<File> tableFiles(LocalNode node) {
        File[] files = node.dataDir().resolve("tablet/store").toFile().listFiles((_, name) -> name.endsWith(".sst"));
        return files == null ? List.of() : List.of(files);
    }

    private static long storedBytes(LocalNode node) {
        return tableFiles(node).stream().mapToLong(File::length).sum();
    }

    private static double metric(LocalNode node, String name) {
        return TestCluster.metric(node, "minitable_tablet_" + name);
    }

    private static void restartTabletServers(Map<String, String> settings) throws IOException {
        cluster.nodes(RoleName.TABLET).forEach(cluster::kill);
        LocalCluster.define(cluster.local().dir(), cluster.local().layout().withSettings(settings))
                .start();
    }

    @Test
    void aLeaderWithACorruptFileRebuildsItselfAndCanThenBeTheOnlyOtherCopy() throws Exception {
        load("damaged", 1);
        LocalNode victim = leaderOf("damaged");
        long process = victim.process().orElseThrow().pid();
        cluster.pause(victim);
        for (File file : tableFiles(victim)) {
            try (RandomAccessFile bytes = new RandomAccessFile(file, "rw")) {
                bytes.seek(bytes.length() / 2);
                bytes.writeLong(0x0123456789ABCDEFL);
            }
        }
        cluster.resume(victim);
        assertHasEveryRow("damaged");

        await().atMost(PATIENCE)
                .until(() -> metric(victim, "store_corruptions") >= 1
                        && storedBytes(victim) >= (long) ROWS * ROW_BYTES
                        && victim.isHealthy());
        assertThat(victim.process().orElseThrow().pid()).isEqualTo(process);
        LocalNode other = cluster.nodes(RoleName.TABLET).stream()
                .filter(node -> !node.name().equals(victim.name()))
                .findFirst()
                .orElseThrow();
        cluster.wipe(other);
        assertHasEveryRow("damaged");
        cluster.restart();
        await().atMost(PATIENCE).until(() -> storedBytes(other) >= (long) ROWS * ROW_BYTES);
        cluster.execute("DROP TABLE damaged");
    }

    @Test
    void aFullDiskRefusesWritesWithItsCauseAndLosesNothing() throws Exception {
        load("full_disk", 1);
        Map<String, String> noRoom = new HashMap<>(SETTINGS);
        noRoom.put("tablet.reserved_disk_bytes", "1000000GB");
        restartTabletServers(noRoom);
        try {
            assertThatThrownBy(() -> cluster.execute("INSERT INTO full_disk VALUES (-1, 'x')"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("53100"))
                    .hasMessageContaining("is full");
            assertHasEveryRow("full_disk");
        } finally {
            restartTabletServers(SETTINGS);
        }
        assertHasEveryRow("full_disk");
        cluster.execute("INSERT INTO full_disk VALUES (-1, 'x')", "DROP TABLE full_disk");
    }

    @Test
    void aFloodIsPushedBackAndEveryWriteIsStillAppliedOnce() throws Exception {
        double refusedBefore = refusals();
        load("flooded", 8);
        assertThat(refusals()).isGreaterThan(refusedBefore);
        assertHasEveryRow("flooded");
        cluster.execute("DROP TABLE flooded");
    }

    private static double refusals() {
        return cluster.nodes(RoleName.TABLET).stream()
                .mapToDouble(node -> metric(node, "writes_refused_total{sqlstate=\"53000\""))
                .sum();
    }

    @Test
    void droppingATableFreesItsSpace() throws Exception {
        load("dropped", 1);
        await().atMost(PATIENCE)
                .until(() -> cluster.nodes(RoleName.TABLET).stream()
                        .allMatch(node -> storedBytes(node) > ROWS * ROW_BYTES / 2));
        cluster.execute("DROP TABLE dropped");
        await().atMost(PATIENCE)
                .until(() -> cluster.nodes(RoleName.TABLET).stream()
                        .allMatch(node -> storedBytes(node) < ROWS * ROW_BYTES / 20));
    }
}
