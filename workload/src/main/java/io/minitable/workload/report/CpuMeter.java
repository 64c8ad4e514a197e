package io.minitable.workload.report;

import io.minitable.node.local.LocalNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the CPU time that this process and a local cluster's use from now on. That of a process which dies is lost. */
public final class CpuMeter {
    private final List<LocalNode> nodes;
    private final Map<Long, Duration> atStart = new HashMap<>();

    private final Duration ownAtStart = ownUse();

    public CpuMeter(List<LocalNode> nodes) {
        this.nodes = nodes;
        nodes.forEach(node -> node.process().ifPresent(process -> atStart.put(process.pid(), used(process))));
    }

    public void addTo(Measurements measurements) {
        measurements.count(
                Measurements.GENERATOR_CPU_MILLIS, ownUse().minus(ownAtStart).toMillis());
        for (LocalNode node : nodes) {
            node.process()
                    .ifPresent(process -> measurements.count(
                            Measurements.CPU_MILLIS + node.slot().role(),
                            used(process)
                                    .minus(atStart.getOrDefault(process.pid(), Duration.ZERO))
                                    .toMillis()));
        }
    }

    /** Without its children, which may be the cluster's nodes. */
    private static Duration ownUse() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /** With the workers that it has started. */
    private static Duration used(ProcessHandle process) {
        return Stream.concat(Stream.of(process), process.descendants())
                .map(each -> each.info().totalCpuDuration().orElse(Duration.ZERO))
                .reduce(Duration.ZERO, Duration::plus);
    }
}
