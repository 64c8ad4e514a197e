package io.minitable.workload.servers;

import com.google.common.base.Splitter;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The CPU time of servers, from Linux's {@code /proc}, which also counts the children that have ended. */
public final class ServerCpu {
    private static final double TICKS_A_SECOND = 100;
    private static final int FIRST_TIME_FIELD = 11;
    private static final int TIME_FIELDS = 4;
    private static final Duration QUIET_PERIOD = Duration.ofMillis(500);

    /** Under one busy thread, and above what the ticks of an idle cluster take. */
    private static final double QUIET_CORES = 0.9;

    private static final int MAX_PERIODS = 240;

    private ServerCpu() {}

    /** Seconds since they started, for each job. */
    public static Map<String, Double> seconds(Map<String, List<ProcessHandle>> servers) {
        Map<String, Double> seconds = new TreeMap<>();
        servers.forEach((job, roots) -> seconds.put(
                job,
                roots.stream()
                                .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
                                .mapToLong(ServerCpu::ticks)
                                .sum()
                        / TICKS_A_SECOND));
        return seconds;
    }

    /** The processes of a local cluster, by role. */
    public static Map<String, List<ProcessHandle>> processesOf(LocalCluster cluster) {
        Map<String, List<ProcessHandle>> servers = new TreeMap<>();
        for (LocalNode node : cluster.nodes()) {
            servers.computeIfAbsent(node.slot().role().toString(), _ -> new ArrayList<>())
                    .add(node.process().orElseThrow());
        }
        return servers;
    }

    public static double total(Map<String, Double> seconds) {
        return seconds.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    /** Waits for compactions, vacuums and replicas to finish, so that a phase pays for the work that it caused. */
    public static void awaitQuiet(Map<String, List<ProcessHandle>> servers) throws InterruptedException {
        double before = total(seconds(servers));
        for (int period = 0; period < MAX_PERIODS; period++) {
            Thread.sleep(QUIET_PERIOD);
            double now = total(seconds(servers));
            if (now - before < QUIET_CORES * QUIET_PERIOD.toMillis() / 1000) {
                return;
            }
            before = now;
        }
    }

    private static long ticks(ProcessHandle process) {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
            return Splitter.on(' ')
                    .splitToStream(stat.substring(stat.lastIndexOf(')') + 2))
                    .skip(FIRST_TIME_FIELD)
                    .limit(TIME_FIELDS)
                    .mapToLong(Long::parseLong)
                    .sum();
        } catch (IOException _) {
            // It has just ended, and its time is now its parent's.
            return 0;
        }
    }
}
