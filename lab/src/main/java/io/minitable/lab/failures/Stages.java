package io.minitable.lab.failures;

import io.minitable.node.RoleName;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/** Where the age of a watermark comes from and what it costs, by the nodes' own metrics and CPU times. */
final class Stages {
    private final LocalCluster cluster;
    private final Map<RoleName, Double> cpuNanosBefore = new EnumMap<>(RoleName.class);
    private final double electionsBefore;
    private final long startNanos;

    Stages(LocalCluster cluster) {
        this.cluster = cluster;
        this.electionsBefore = events(cluster.nodes(), "elected");
        this.startNanos = System.nanoTime();
        for (RoleName role : RoleName.values()) {
            cpuNanosBefore.put(role, meanCpuNanos(role));
        }
    }

    void print() {
        StringBuilder line = new StringBuilder("  cores a node:");
        long nanos = System.nanoTime() - startNanos;
        cpuNanosBefore.forEach((role, before) ->
                line.append(" %s %.2f".formatted(role, (meanCpuNanos(role) - before) / (double) nanos)));
        line.append("; a tick's median age:");
        for (String stage : List.of("committed", "applied", "published")) {
            double seconds = metric(cluster.nodes(), "minitable_lag_seconds{", stage, "quantile=\"0.5\"")
                    .filter(value -> value > 0)
                    .average()
                    .orElse(Double.NaN);
            line.append(" %s %.1f".formatted(stage, seconds * 1_000));
        }
        line.append("; usual late share %.2f"
                .formatted(metric(cluster.nodes(), "minitable_replication_usual_late_share ")
                        .average()
                        .orElse(Double.NaN)));
        System.out.printf("%s; new leaders: %.0f%n", line, events(cluster.nodes(), "elected") - electionsBefore);
    }

    /** How often an event of replication has happened on those of the nodes that run, since they started. */
    static double events(List<LocalNode> nodes, String event) {
        return metric(nodes, "minitable_replication_events_total{", '"' + event + '"')
                .sum();
    }

    private static DoubleStream metric(List<LocalNode> nodes, String... parts) {
        return nodes.stream()
                .flatMap(node -> node.fetch("/metrics").orElse("").lines())
                .filter(line -> !line.startsWith("#") && Arrays.stream(parts).allMatch(line::contains))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))));
    }

    private double meanCpuNanos(RoleName role) {
        return cluster.nodes(role).stream()
                .flatMap(
                        node -> node.process().flatMap(process -> process.info().totalCpuDuration()).stream())
                .mapToLong(Duration::toNanos)
                .average()
                .orElse(0);
    }
}
