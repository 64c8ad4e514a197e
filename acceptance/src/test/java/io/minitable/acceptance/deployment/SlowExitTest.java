package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowExitTest {
    /** A child that nobody reaps stands in for a killed node that waits for its disk: it has an id, but no arguments. */
    @Test
    void aNodeStartsOnlyOnceItsKilledProcessHasLetGoOfItsPorts(@TempDir Path dir) throws Exception {
        Process parent = new ProcessBuilder("sh", "-c", "sleep 1 & echo $!; exec sleep 600").start();
        try (PortBlock ports = PortBlock.reserve()) {
            String pid = parent.inputReader().readLine();
            ProcessHandle ending = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> ending.info().arguments().isEmpty());
            LocalCluster cluster = LocalCluster.define(dir, new Layout(ports.first(), 1, 1, Map.of()));
            LocalNode node = cluster.nodes().getFirst();
            Files.writeString(
                    Files.createDirectories(dir.resolve("run").resolve(node.name()))
                            .resolve("pid"),
                    pid);
            var launch = new FutureTask<>(node::launch);
            try {
                try (var _ = new ServerSocket(node.slot().port(), 1, InetAddress.getLoopbackAddress())) {
                    Thread.startVirtualThread(launch);
                    await().during(Duration.ofSeconds(11))
                            .atMost(TestCluster.PATIENCE)
                            .failFast(launch::isDone)
                            .until(() -> true);
                }
                assertThat(launch).succeedsWithin(TestCluster.PATIENCE);
                assertThat(node.process()).isPresent();
            } finally {
                cluster.kill();
            }
        } finally {
            parent.destroy();
        }
    }
}
