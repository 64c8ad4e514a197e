package io.minitable.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.minitable.core.MinitableException;
import io.minitable.node.RoleName;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import io.minitable.rpc.net.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code minitable cluster status}. */
@Command(name = "status", description = "Show the nodes, and the state of each table's tablets and samples.")
final class StatusCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private Which which = new Which();

    @Option(names = "--json", description = "Only the nodes, for programs.")
    private boolean json;

    static final class Which {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "A local cluster's folder.")
        Path dir = Path.of("");

        @ArgGroup(exclusive = false)
        @Nullable
        Deployment deployment;
    }

    static final class Deployment {
        @Option(
                names = "--join",
                required = true,
                split = ",",
                paramLabel = "HOST:PORT",
                description = "The controllers of any cluster.")
        List<Address> controllers = List.of();

        @Option(names = "--certs", paramLabel = "DIR", description = "Its certificates, as the nodes have them.")
        @Nullable
        Path certificates;
    }

    /** A node of a local cluster, as the machine sees it. */
    record NodeProcess(
            String name,
            List<RoleName> roles,
            @Nullable Long pid,
            boolean up,
            boolean healthy,
            String address,
            @Nullable Integer sqlPort,
            int httpPort,
            String dataDir,
            @Nullable String zone) {

        static NodeProcess of(LocalNode node) {
            Optional<Long> pid = node.process().map(ProcessHandle::pid);
            Layout.Slot slot = node.slot();
            return new NodeProcess(
                    slot.name(),
                    List.of(slot.role()),
                    pid.orElse(null),
                    pid.isPresent(),
                    pid.isPresent() && node.isHealthy(),
                    slot.address(),
                    slot.sqlPort(),
                    slot.httpPort(),
                    node.dataDir().toString(),
                    node.zone().orElse(null));
        }

        String state() {
            if (!up) {
                return "down";
            }
            return healthy ? "serving" : "not serving";
        }
    }

    @Override
    public Integer call() throws IOException {
        System.out.println(
                which.deployment == null ? describe(LocalCluster.open(which.dir)) : describe(which.deployment));
        return 0;
    }

    private String describe(Deployment deployment) throws IOException {
        ControllersView view = ControllersView.ask(
                deployment.controllers.stream().map(Address::toString).toList(),
                Optional.ofNullable(deployment.certificates));
        if (json) {
            return toJson(view.nodes());
        }
        TextTable nodes = new TextTable("NODE", "STATE", "ROLES", "ADDRESS", "REPLICAS", "LEADERS", "VERSION", "ZONE");
        for (var node : view.nodes()) {
            String state = node.state() + (node.leadsControllers() ? " (leader)" : "");
            nodes.add(
                    node.name(),
                    state,
                    String.join(",", node.roles()),
                    node.address(),
                    node.replicas(),
                    node.leaders(),
                    node.version(),
                    node.zone());
        }
        return nodes + "\n\n" + TablesStatus.of(view);
    }

    private String describe(LocalCluster cluster) throws IOException {
        List<NodeProcess> processes =
                cluster.nodes().parallelStream().map(NodeProcess::of).toList();
        if (json) {
            return toJson(processes);
        }
        TextTable nodes = new TextTable("NODE", "STATE", "PID", "HTTP", "SQL", "ZONE");
        processes.forEach(node -> nodes.add(node.name, node.state(), node.pid, node.httpPort, node.sqlPort, node.zone));
        if (cluster.isStopped()) {
            return nodes + "\n\nStart it with: minitable cluster start --dir " + which.dir;
        }
        return nodes + "\n\n" + tablesOf(cluster.layout()) + "\n\n" + ClusterCommand.directions(cluster);
    }

    private static String tablesOf(Layout layout) {
        try {
            return TablesStatus.of(ControllersView.ask(layout.controllerAddresses(), layout.certificates()));
        } catch (MinitableException unanswered) {
            return "Cannot list the tables: " + unanswered.getMessage();
        }
    }

    private static String toJson(List<?> nodes) throws IOException {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(Map.of("nodes", nodes));
    }
}
