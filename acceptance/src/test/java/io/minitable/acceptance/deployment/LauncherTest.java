package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The collector and the heap that {@code bin/minitable} gives a node. */
class LauncherTest {
    private static final String OWN_MACHINE = "--roles sample --listen 0.0.0.0";

    @TempDir
    static Path release;

    /** Outside a checkout it builds nothing. */
    @BeforeAll
    static void copyLauncher() throws Exception {
        Program.start(
                        release,
                        Map.of(),
                        "cp",
                        "-R",
                        TestCluster.ROOT.resolve("bin").toString(),
                        "bin")
                .awaitExit(0);
    }

    /** The JVM only prints its options. */
    private static String flags(String javaOptions, String nodeOptions) throws Exception {
        List<String> command =
                new ArrayList<>(List.of(release.resolve("bin/minitable").toString(), "node"));
        command.addAll(List.of(nodeOptions.split(" ")));
        Map<String, String> environment = Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "MINITABLE_JAVA_OPTIONS",
                javaOptions + " -XX:+PrintCommandLineFlags -version");
        return Program.start(release, environment, command.toArray(String[]::new))
                .awaitExit(0);
    }

    @Test
    void aSampleServerOnItsOwnMachineStartsSmallAndCollectsWithoutPauses() throws Exception {
        assertThat(flags("-XX:MaxRAM=8g", OWN_MACHINE))
                .contains("+UseZGC", "MinHeapSize=" + (1L << 30), "MaxHeapSize=" + (2L << 30));
    }

    @Test
    void anOperatorsSizesWin() throws Exception {
        assertThat(flags("-Xms64m -Xmx3g", "--roles=controller,gateway --listen=10.0.0.1"))
                .contains("+UseZGC", "InitialHeapSize=" + (64L << 20), "MaxHeapSize=" + (3L << 30));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theRestOfTheHeapIsReadiedWhileTheNodeRuns(@TempDir Path folder) throws Exception {
        try (PortBlock ports = PortBlock.reserve();
                Program node = Program.minitable(
                        folder,
                        List.of(
                                "@" + release.resolve("bin/jvm/own-machine.options"),
                                "-Xms64m",
                                "-XX:SoftMaxHeapSize=64m",
                                "-Xmx400m"),
                        "node",
                        "--roles=sample",
                        "--join=127.0.0.1:" + ports.first(),
                        "--port=" + (ports.first() + 2),
                        "--data-dir=data")) {
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(
                            () -> assertThat(node.output()).contains("The heap's 400 MB are ready", "started as"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "-Xmx3g, --roles sample, G1",
        "-Xmx3g, --roles gateway --listen=127.0.0.2, G1",
        "-Xmx3g, --roles tablet --listen 0.0.0.0, G1",
        "-Xmx1g, " + OWN_MACHINE + ", G1",
        "-Xmx3g -XX:G1HeapRegionSize=8m, " + OWN_MACHINE + ", G1",
        "-Xmx3g -XX:+UseParallelGC, " + OWN_MACHINE + ", Parallel"
    })
    void otherNodesKeepTheirCollector(String javaOptions, String nodeOptions, String collector) throws Exception {
        assertThat(flags(javaOptions, nodeOptions))
                .contains("+Use" + collector + "GC")
                .doesNotContain("ZUncommit");
    }
}
