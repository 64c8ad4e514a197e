package io.minitable.lab.failures;

import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** What can go wrong with the machine of a local node. */
final class Machines {
    /** A slow node runs for a fifth of the time. */
    private static final Duration STOPPED = Duration.ofMillis(200);

    private static final Duration RUNNING = Duration.ofMillis(50);
    private static final Duration EXIT_POLL = Duration.ofMillis(20);
    private static final int EXIT_POLLS = 3_000;
    private static final int LOST_PERCENT = 30;

    private final LocalCluster cluster;

    Machines(LocalCluster cluster) {
        this.cluster = cluster;
    }

    static void pause(List<LocalNode> nodes, Duration time) throws InterruptedException {
        try {
            nodes.forEach(node -> node.signal("STOP"));
            Thread.sleep(time);
        } finally {
            nodes.forEach(node -> node.signal("CONT"));
        }
    }

    static void slowDown(LocalNode node, Duration time) throws InterruptedException {
        long endNanos = System.nanoTime() + time.toNanos();
        while (System.nanoTime() - endNanos < 0) {
            pause(List.of(node), STOPPED);
            Thread.sleep(RUNNING);
        }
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

    /** Drops packets of the connections that others have made to the node. Those that it has made have no port to know them by. */
    void losingPackets(LocalNode node, PhaseTable.Step step) throws IOException, SQLException, InterruptedException {
        if (NetworkInterface.networkInterfaces().count() > 1) {
            throw new IOException(
                    "packets are dropped only in a network namespace that has nothing but loopback. Use bench/failures");
        }
        String rule = "add rule inet minitable input tcp %%s %d numgen random mod 100 < %d drop;"
                .formatted(node.slot().port(), LOST_PERCENT);
        nft("add table inet minitable; add chain inet minitable input { type filter hook input priority 0; };"
                + rule.formatted("dport") + rule.formatted("sport"));
        try {
            step.run();
        } finally {
            nft("delete table inet minitable");
        }
    }

    private static void nft(String commands) throws IOException, InterruptedException {
        if (new ProcessBuilder("nft", commands).inheritIO().start().waitFor() != 0) {
            throw new IOException("nft failed: " + commands);
        }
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
