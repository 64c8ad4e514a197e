package io.minitable.lab.failures;

import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What can go wrong with the machine of a local node. */
final class Machines {
    private static final Duration EXIT_POLL = Duration.ofMillis(20);
    private static final int EXIT_POLLS = 3_000;
    private static final int BUSY_LOOPS = 16;
    private static final Pattern LOCAL_PORT = Pattern.compile(":(\\d+) .*pid=(\\d+),");

    private final LocalCluster cluster;

    Machines(LocalCluster cluster) {
        this.cluster = cluster;
    }

    static void pause(List<LocalNode> nodes, Duration time) throws IOException, SQLException, InterruptedException {
        pausing(nodes, () -> Thread.sleep(time));
    }

    static void pausing(List<LocalNode> nodes, PhaseTable.Step step)
            throws IOException, SQLException, InterruptedException {
        try {
            nodes.forEach(node -> node.signal("STOP"));
            step.run();
        } finally {
            nodes.forEach(node -> node.signal("CONT"));
        }
    }

    /** Stops the node and lets it run in turn. Only a shell's builtins send signals at such intervals. */
    static void stuttering(LocalNode node, Duration stopped, Duration running, PhaseTable.Step step)
            throws IOException, SQLException, InterruptedException {
        String script = "while kill -STOP $0; do read -t $1; kill -CONT $0; read -t $2; done";
        try {
            beside(List.of(List.of("bash", "-c", script, pid(node), seconds(stopped), seconds(running))), step);
        } finally {
            node.signal("CONT");
        }
    }

    /** Confines the node to one core, which it shares with 16 busy loops. */
    static void starving(LocalNode node, int core, PhaseTable.Step step)
            throws IOException, SQLException, InterruptedException {
        ProcessHandle process = node.process().orElseThrow();
        List<Integer> usualCores = coresOf(process);
        confine(process, List.of(core));
        try {
            beside(Collections.nCopies(BUSY_LOOPS, busyLoop("taskset", "-c", Integer.toString(core))), step);
        } finally {
            confine(process, usualCores);
        }
    }

    static List<Integer> coresOf(ProcessHandle process) throws IOException, InterruptedException {
        String list = run("taskset", "-cp", Long.toString(process.pid())).replaceAll(".*: ", "");
        return Stream.of(list.strip().split(","))
                .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
                .flatMap(ends ->
                        IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
                .toList();
    }

    static void confine(ProcessHandle process, List<Integer> cores) throws IOException, InterruptedException {
        String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        run("taskset", "-acp", list, Long.toString(process.pid()));
    }

    /** Has the whole cluster share each of its cores with four busy loops. */
    static void starvingAll(PhaseTable.Step step) throws IOException, SQLException, InterruptedException {
        beside(Collections.nCopies(4 * Runtime.getRuntime().availableProcessors(), busyLoop()), step);
    }

    static List<String> busyLoop(String... prefix) {
        return Stream.concat(Stream.of(prefix), Stream.of("sh", "-c", "while :; do :; done"))
                .toList();
    }

    static void beside(List<List<String>> commands, PhaseTable.Step step)
            throws IOException, SQLException, InterruptedException {
        List<Process> started = new ArrayList<>();
        try {
            for (List<String> command : commands) {
                started.add(new ProcessBuilder(command).start());
            }
            step.run();
        } finally {
            started.forEach(Process::destroyForcibly);
            started.forEach(process -> process.onExit().join());
        }
    }

    private static String pid(LocalNode node) {
        return Long.toString(node.process().orElseThrow().pid());
    }

    private static String seconds(Duration time) {
        return Double.toString(time.toMillis() / 1e3);
    }

    static void stop(LocalNode node) throws InterruptedException, IOException {
        node.signal("TERM");
        for (int poll = 0; node.process().isPresent(); poll++) {
            if (poll == EXIT_POLLS) {
                throw new IOException(node.name() + " does not stop");
            }
            Thread.sleep(EXIT_POLL);
        }
    }

    /** Drops packets to and from the ports that the node has now. */
    static void losingPackets(LocalNode node, int percent, PhaseTable.Step step)
            throws IOException, SQLException, InterruptedException {
        if (NetworkInterface.networkInterfaces().count() > 1) {
            throw new IOException(
                    "packets are dropped only in a network namespace that has nothing but loopback. Use bench/failures");
        }
        String ports = LOCAL_PORT
                .matcher(run("ss", "-Hatnp"))
                .results()
                .filter(socket -> socket.group(2).equals(pid(node)))
                .map(socket -> socket.group(1))
                .distinct()
                .collect(Collectors.joining(", "));
        String rule = "add rule inet minitable input tcp %%s { %s } numgen random mod 100 < %d drop;"
                .formatted(ports, percent);
        run(
                "nft",
                "add table inet minitable; add chain inet minitable input { type filter hook input priority 0; };"
                        + rule.formatted("dport") + rule.formatted("sport"));
        try {
            step.run();
        } finally {
            run("nft", "delete table inet minitable");
        }
    }

    private static String run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
        return output;
    }

    /** Through {@code bench/slow-syncs.c}, which reads the delay from a file in each node's working directory. */
    void delayingSyncs(List<LocalNode> nodes, Duration delay, PhaseTable.Step step)
            throws IOException, SQLException, InterruptedException {
        if (!System.getenv().getOrDefault("LD_PRELOAD", "").contains("slow-syncs")) {
            throw new IOException("the nodes must have bench/slow-syncs.c preloaded. Use bench/failures");
        }
        List<Path> files = nodes.stream()
                .map(node -> cluster.dir().resolve("run", node.name(), "sync-delay-ms"))
                .toList();
        try {
            for (Path file : files) {
                Files.writeString(file, Long.toString(delay.toMillis()));
            }
            step.run();
        } finally {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        }
    }
}
