package io.minitable.acceptance.control;

import io.minitable.acceptance.TestCluster;
import io.minitable.duckdb.Folders;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgetfulDisksTest {
    @Test
    void aNodeOfEachRoleRejoinsWithAnOldDiskAndWithAnEmptyOneEvenAfterTheWholeClusterWasStopped(
            @TempDir Path history, @TempDir Path copies) throws Exception {
        try (LoadedCluster loaded = new LoadedCluster(3, Map.of(), history)) {
            TestCluster cluster = loaded.cluster;
            List<LocalNode> victims = victims(cluster, 0);

            for (LocalNode node : victims) {
                cluster.kill(node);
                TestCluster.copyTree(node.dataDir(), copies.resolve(node.name()));
            }
            rejoin(loaded);
            cluster.execute("CALL minitable.split_tablet('docs', 'com.m')");
            loaded.awaitProgress();

            for (LocalNode node : victims) {
                cluster.wipe(node);
                TestCluster.copyTree(copies.resolve(node.name()), node.dataDir());
            }
            rejoin(loaded);

            for (LocalNode node : victims(cluster, 1)) {
                cluster.wipe(node);
            }
            rejoin(loaded);

            cluster.local().stop();
            for (LocalNode node : List.of(cluster.node("controller-3"), cluster.node("tablet-3"))) {
                Folders.delete(node.dataDir());
            }
            rejoin(loaded);

            // From here on, every majority needs the node that was rolled back and one that was wiped.
            cluster.kill(cluster.node("controller-2"));
            cluster.kill(cluster.node("tablet-2"));
            loaded.awaitProgress();
            loaded.assertPromisesKept();
        }
    }

    @Test
    void aClusterThatWasKilledStartsAgainThoughAControllerAndATabletServerHaveLostTheirFolders(@TempDir Path history)
            throws Exception {
        try (LoadedCluster loaded = new LoadedCluster(3, Map.of(), history)) {
            TestCluster cluster = loaded.cluster;
            loaded.awaitRepaired();
            for (RoleName role : RoleName.values()) {
                cluster.nodes(role).forEach(cluster::kill);
            }
            for (LocalNode node : List.of(cluster.node("controller-1"), cluster.node("tablet-1"))) {
                Folders.delete(node.dataDir());
            }
            rejoin(loaded);
            loaded.assertPromisesKept();
        }
    }

    private static List<LocalNode> victims(TestCluster cluster, int index) {
        return Arrays.stream(RoleName.values())
                .map(role -> cluster.nodes(role).get(index))
                .toList();
    }

    private static void rejoin(LoadedCluster loaded) throws IOException {
        loaded.cluster.restart();
        loaded.awaitRepaired();
        loaded.awaitProgress();
    }
}
