package io.minitable.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.minitable.core.SqlState;
import io.minitable.node.RoleName;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import io.minitable.rpc.net.ProcessEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code minitable cluster}. */
@Command(name = "cluster", description = "Run a cluster on this machine, one process a node.")
final class ClusterCommand {
    private static final String STATUS_ROW = "%-14s %-12s %8s %6s %6s%n";

    static final class Folder {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
        Path path = Path.of("");
    }

    static final class Shape {
        @Option(names = "--tablet-servers", paramLabel = "N", description = "Default 3. Raise it later to add servers.")
        @Nullable
        Integer tabletServers;

        @Option(names = "--sample-servers", paramLabel = "N", description = "Default 2. Raise it later to add servers.")
        @Nullable
        Integer sampleServers;

        @Option(
                names = "--base-port",
                paramLabel = "P",
                description = "Default 7400. SQL is on P and P+1, and the rest below P+1000.")
        @Nullable
        Integer basePort;

        @Option(
                names = "--set",
                paramLabel = "NAME=VALUE",
                description = "A setting from docs/settings.md, for the nodes that start. It is remembered.")
        Map<String, String> settings = new HashMap<>();

        @Option(
                names = "--certs",
                paramLabel = "DIR",
                description = "The folder from 'minitable certs'. Turns on TLS and logins. It is remembered.")
        @Nullable
        Path certificates;

        Layout over(Layout base) {
            Map<String, String> all = new HashMap<>(base.settings());
            all.putAll(settings);
            if (certificates != null) {
                all.put(
                        ProcessEnvironment.CERTIFICATES_SETTING,
                        certificates.toAbsolutePath().toString());
            }
            return new Layout(
                    Objects.requireNonNullElse(basePort, base.basePort()),
                    Objects.requireNonNullElse(tabletServers, base.tabletServers()),
                    Objects.requireNonNullElse(sampleServers, base.sampleServers()),
                    all);
        }
    }

    record NodeStatus(
            String name,
            List<RoleName> roles,
            @Nullable Long pid,
            boolean up,
            boolean healthy,
            String address,
            @Nullable Integer sqlPort,
            int httpPort,
            String dataDir) {

        static NodeStatus of(LocalNode node) {
            Optional<Long> pid = node.process().map(ProcessHandle::pid);
            Layout.Slot slot = node.slot();
            return new NodeStatus(
                    slot.name(),
                    List.of(slot.role()),
                    pid.orElse(null),
                    pid.isPresent(),
                    pid.isPresent() && node.isHealthy(),
                    slot.address(),
                    slot.sqlPort(),
                    slot.httpPort(),
                    node.dataDir().toString());
        }

        String state() {
            if (!up) {
                return "down";
            }
            return healthy ? "serving" : "not serving";
        }
    }

    @Command(description = "Start the cluster, or those of its nodes that are down, and wait until it takes SQL.")
    void start(@Mixin Folder folder, @Mixin Shape shape) throws IOException {
        Optional<Layout> existing = LocalCluster.find(folder.path).map(LocalCluster::layout);
        Layout layout = shape.over(existing.orElse(new Layout(Layout.DEFAULT_BASE_PORT, 3, 2, Map.of())));
        if (existing.isPresent() && !layout.slots().containsAll(existing.get().slots())) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "the cluster in %s has base port %d, %d tablet servers and %d sample servers"
                            .formatted(
                                    folder.path,
                                    existing.get().basePort(),
                                    existing.get().tabletServers(),
                                    existing.get().sampleServers()),
                    "It can get more servers, but not fewer, and not other ports.");
        }
        LocalCluster cluster = LocalCluster.define(folder.path, layout);
        List<LocalNode> down = cluster.nodes().stream()
                .filter(node -> node.process().isEmpty())
                .toList();
        try {
            cluster.start().forEach(node -> System.err.println(node.name() + " is still catching up."));
        } catch (RuntimeException failed) {
            // Leave things as they were, or a mistyped setting would stop every later start too.
            down.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
            LocalCluster.define(
                    folder.path,
                    layout.withSettings(existing.map(Layout::settings).orElse(Map.of())));
            throw failed;
        }
        System.out.println("The cluster is up.\n" + directions(cluster));
    }

    @Command(
            description =
                    "Show the nodes, and the state of each table's tablets and samples. A password is read from PGPASSWORD.")
    void status(@Mixin Folder folder, @Option(names = "--json", description = "For programs.") boolean json)
            throws IOException {
        LocalCluster cluster = LocalCluster.open(folder.path);
        List<NodeStatus> nodes =
                cluster.nodes().parallelStream().map(NodeStatus::of).toList();
        if (json) {
            System.out.println(new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .writerWithDefaultPrettyPrinter()
                    .writeValueAsString(Map.of("nodes", nodes)));
            return;
        }
        System.out.printf(STATUS_ROW, "NODE", "STATE", "PID", "HTTP", "SQL");
        for (NodeStatus node : nodes) {
            System.out.printf(
                    STATUS_ROW,
                    node.name,
                    node.state(),
                    Objects.toString(node.pid, "-"),
                    node.httpPort,
                    Objects.toString(node.sqlPort, "-"));
        }
        nodes.stream()
                .filter(NodeStatus::healthy)
                .map(NodeStatus::sqlPort)
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(port -> System.out.print("\n" + TablesStatus.of(cluster.layout(), port)));
        System.out.println("\n" + directions(cluster));
    }

    @Command(description = "Stop the cluster. Its data stays.")
    void stop(@Mixin Folder folder) throws IOException {
        LocalCluster.open(folder.path).stop();
    }

    private static String directions(LocalCluster cluster) {
        return "SQL:     %s%nConsole: %s%nLogs:    %s"
                .formatted(
                        psqlCommand(cluster), consoleUrl(cluster), cluster.dir().resolve("logs"));
    }

    static String consoleUrl(LocalCluster cluster) {
        return (cluster.layout().certificates().isPresent() ? "https" : "http") + "://127.0.0.1:"
                + cluster.nodes(RoleName.GATEWAY).getFirst().slot().httpPort() + "/";
    }

    static String psqlCommand(LocalCluster cluster) {
        return "psql -h 127.0.0.1 -p " + cluster.layout().basePort() + " -U minitable minitable";
    }
}
