package io.minitable.acceptance.control;

import static io.minitable.acceptance.control.LoadedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperationsTest {
    @Test
    void aLoadedClusterSplitsBalancesOntoNewServersAndDrains(@TempDir Path history) throws Exception {
        Map<String, String> eager = Map.of("controller.split_bytes", "1MB");
        try (LoadedCluster loaded = new LoadedCluster(3, eager, history)) {
            TestCluster cluster = loaded.cluster;
            patiently()
                    .until(() -> cluster.query("SELECT tablet_id FROM minitable.tablets")
                                    .size()
                            > 6);

            cluster.grow(5, 2);
            patiently().untilAsserted(() -> assertThat(loaded.replicaNames()).contains("tablet-4", "tablet-5"));

            cluster.execute("CALL minitable.drain_node('tablet-1')");
            assertThat(loaded.replicaNames()).doesNotContain("tablet-1");
            cluster.stop(cluster.node("tablet-1"));

            loaded.awaitProgress();
            loaded.assertPromisesKept();
        }
    }

    @Test
    void aRollingRestartFailsNoWriteAndADeadServerIsReplaced(@TempDir Path history) throws Exception {
        try (LoadedCluster loaded = new LoadedCluster(4, Map.of("controller.balance", "off"), history)) {
            for (LocalNode node : loaded.cluster.local().nodes()) {
                loaded.cluster.stop(node);
                loaded.cluster.restart();
            }
            loaded.awaitRepaired();

            loaded.cluster.kill(loaded.cluster.node("tablet-1"));
            patiently().untilAsserted(() -> assertThat(loaded.replicaNames()).doesNotContain("tablet-1"));
            loaded.awaitRepaired();
            loaded.cluster.kill(loaded.cluster.node("tablet-2"));
            loaded.awaitProgress();
            loaded.assertPromisesKept();
        }
    }

    @Test
    void aLoadedTableMergesIntoOneTabletWhileAServerIsKilled(@TempDir Path history) throws Exception {
        try (LoadedCluster loaded = new LoadedCluster(4, Map.of("sample.retention", "5s"), history)) {
            TestCluster cluster = loaded.cluster;
            String merge = "CALL minitable.merge_%s('docs', '~')";
            cluster.execute("CALL minitable.split_shard('docs', 'net.')", merge.formatted("shard"));
            cluster.execute(merge.formatted("tablet"), merge.formatted("tablet"));

            cluster.kill(cluster.node("tablet-1"));
            cluster.restart();
            while (cluster.query("SELECT tablet_id FROM minitable.tablets WHERE table_name = 'docs'")
                            .size()
                    > 1) {
                cluster.execute(merge.formatted("tablet"));
            }

            loaded.awaitRepaired();
            loaded.awaitProgress();
            loaded.assertPromisesKept();
        }
    }

    @Test
    void aLightTableIsScannedHoweverItIsCutAndOnceEmptiedShedsItsTablets() throws Exception {
        Map<String, String> eager = Map.of(
                "controller.split_bytes", "64kB", "controller.merge_patience", "3s", "gateway.max_scan_tablets", "2");
        try (TestCluster cluster = TestCluster.start(3, 1, eager)) {
            cluster.execute(
                    "CREATE TABLE events (id bigint PRIMARY KEY, body text)",
                    "INSERT INTO events SELECT i, md5(i::text) FROM generate_series(1, 5000) i");
            String tablets = "SELECT count(*) FROM minitable.tablets";
            patiently().until(() -> Integer.parseInt(cluster.value(tablets)) > 4);
            patiently().until(() -> cluster.value("SELECT count(*) FROM events").equals("5000"));

            patiently().untilAsserted(() -> cluster.execute("DELETE FROM events WHERE id <= 4990"));

            patiently().until(() -> cluster.value(tablets).equals("1"));
            assertThat(cluster.value("SELECT sum(id) FROM events")).isEqualTo("49955");
        }
    }

    @Test
    void aLightTableStaysLightWithoutControllers() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 1, Map.of("gateway.max_scan_tablets", "1"))) {
            cluster.execute(
                    "CREATE TABLE events (id bigint PRIMARY KEY)",
                    "INSERT INTO events SELECT generate_series(1, 100)",
                    "CALL minitable.split_tablet('events', '50')");
            String count = "SELECT count(*) FROM events";
            patiently().until(() -> cluster.value(count).equals("100"));

            cluster.nodes(RoleName.CONTROLLER).forEach(cluster::kill);
            // The gateway asks for the size again after two seconds.
            Thread.sleep(2_500);

            assertThat(cluster.value(count)).isEqualTo("100");
        }
    }

    @Test
    void aHotLastTabletSplitsUnderRisingKeys() throws Exception {
        Map<String, String> eager =
                Map.of("controller.split_writes_per_second", "100", "controller.split_patience", "1s");
        try (TestCluster cluster = TestCluster.start(3, 1, eager)) {
            cluster.execute("CREATE TABLE events (id bigint PRIMARY KEY)");
            AtomicLong inserted = new AtomicLong();

            patiently().until(() -> {
                cluster.execute(LongStream.range(0, 500)
                        .mapToObj(_ -> "(" + inserted.incrementAndGet() + ")")
                        .collect(Collectors.joining(",", "INSERT INTO events VALUES ", "")));
                return cluster.query("SELECT tablet_id FROM minitable.tablets").size() >= 3;
            });

            assertThat(cluster.value("SELECT count(*) FROM events")).isEqualTo(inserted.toString());
        }
    }
}
