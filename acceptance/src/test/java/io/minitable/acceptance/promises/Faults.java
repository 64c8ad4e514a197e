package io.minitable.acceptance.promises;

import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.duckdb.Folders;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.awaitility.core.ConditionFactory;

/** Harms the cluster in one way at a time, and waits for it to recover without an operator. */
record Faults(TestCluster cluster, Evidence evidence, Random random, Path copies) {
    private static final Pattern PROMOTION = Pattern.compile("goes to voters \\[([\\w-]+, ){3}");

    enum Kind {
        CRASH,
        PAUSE,
        OLD_DISK,
        EMPTY_DISK,
        NO_SAMPLE_SERVERS,
        NO_CONTROLLERS,
        TWO_TABLET_SERVERS_PAUSED,
        EVERYTHING_CRASHES,
        EVERYTHING_CRASHES_AND_DISKS_EMPTY,
        EMPTY_DISK_DURING_A_MOVE
    }

    void inflict(Kind kind) throws IOException, InterruptedException {
        List<LocalNode> victims = victims(kind);
        System.out.printf(
                "%,d ms: %s %s%n",
                Span.now() / 1_000, kind, victims.stream().map(LocalNode::name).toList());
        switch (kind) {
            case PAUSE, TWO_TABLET_SERVERS_PAUSED -> pause(victims);
            case CRASH -> crashTwice(victims);
            case NO_CONTROLLERS -> {
                victims.forEach(cluster::kill);
                linger();
            }
            case OLD_DISK -> rollBack(victims);
            case EMPTY_DISK -> wipe(victims);
            case EMPTY_DISK_DURING_A_MOVE -> {
                awaitPromotion();
                wipe(victims);
            }
            case EVERYTHING_CRASHES_AND_DISKS_EMPTY -> {
                cluster.local().kill();
                wipe(victims);
            }
            case NO_SAMPLE_SERVERS -> {
                victims.forEach(cluster::kill);
                linger();
                awaitMore("row writes, applied", 100);
            }
            case EVERYTHING_CRASHES -> cluster.local().kill();
        }
        recover();
        evidence.count("faults, " + kind);
    }

    private List<LocalNode> victims(Kind kind) {
        return switch (kind) {
            case CRASH, PAUSE, OLD_DISK, EMPTY_DISK, EVERYTHING_CRASHES_AND_DISKS_EMPTY ->
                Arrays.stream(RoleName.values())
                        .filter(role -> role == RoleName.TABLET || random.nextInt(3) > 0)
                        .map(cluster::nodes)
                        .map(nodes -> nodes.get(random.nextInt(nodes.size())))
                        .toList();
            case EMPTY_DISK_DURING_A_MOVE -> {
                List<LocalNode> servers = cluster.nodes(RoleName.TABLET);
                yield List.of(servers.get(random.nextInt(servers.size())));
            }
            case NO_SAMPLE_SERVERS -> cluster.nodes(RoleName.SAMPLE);
            case NO_CONTROLLERS -> cluster.nodes(RoleName.CONTROLLER);
            case TWO_TABLET_SERVERS_PAUSED -> {
                int first = random.nextInt(cluster.nodes(RoleName.TABLET).size() - 1);
                yield cluster.nodes(RoleName.TABLET).subList(first, first + 2);
            }
            case EVERYTHING_CRASHES -> cluster.local().nodes();
        };
    }

    private void wipe(List<LocalNode> victims) throws IOException {
        for (LocalNode node : victims) {
            cluster.wipe(node);
        }
    }

    /** Waits until a leader logs that one more tablet goes to four voters, which is every tablet server. */
    private void awaitPromotion() throws IOException {
        long earlier = promotions();
        patiently("a promotion").pollInterval(Duration.ofMillis(5)).until(() -> promotions() > earlier);
    }

    private long promotions() throws IOException {
        long count = 0;
        for (LocalNode node : cluster.nodes(RoleName.TABLET)) {
            count += PROMOTION
                    .matcher(Files.readString(node.logFile()))
                    .results()
                    .count();
        }
        return count;
    }

    private void pause(List<LocalNode> victims) throws InterruptedException {
        victims.forEach(cluster::pause);
        linger();
        victims.forEach(cluster::resume);
    }

    /** The fault lasts for a few seconds, and now and then for so long that the controllers give the node up. */
    private void linger() throws InterruptedException {
        Thread.sleep(Duration.ofMillis(random.nextInt(8) == 0 ? 18_000 : random.nextInt(500, 4_000)));
    }

    /** Keeps each folder as a crash would have left it, to be put back later. */
    void copyDisks() {
        for (LocalNode node : cluster.local().nodes()) {
            copyDisk(node);
        }
    }

    /** A signal takes a moment to stop every thread, so the first copy may still see a file go. */
    private void copyDisk(LocalNode node) {
        Path copy = copies.resolve(node.name());
        cluster.pause(node);
        patiently("a whole copy").pollDelay(Duration.ZERO).untilAsserted(() -> {
            Folders.delete(copy);
            TestCluster.copyTree(node.dataDir(), copy);
        });
        cluster.resume(node);
    }

    /**
     * One peer of each victim misses some writes. Then the victim forgets them, and the peers that have them are paused,
     * so the two that know nothing of them are a majority.
     */
    private void rollBack(List<LocalNode> victims) throws IOException, InterruptedException {
        List<LocalNode> laggards = new ArrayList<>();
        List<LocalNode> witnesses = new ArrayList<>();
        for (LocalNode victim : victims) {
            List<LocalNode> peers = new ArrayList<>(cluster.nodes(victim.slot().role()));
            peers.removeIf(peer -> peer.name().equals(victim.name()));
            laggards.add(peers.remove(random.nextInt(peers.size())));
            witnesses.addAll(peers);
        }
        laggards.removeIf(node -> node.slot().role() == RoleName.GATEWAY);
        laggards.forEach(cluster::pause);
        linger();
        for (LocalNode node : victims) {
            cluster.wipe(node);
            TestCluster.copyTree(copies.resolve(node.name()), node.dataDir());
        }
        witnesses.forEach(cluster::pause);
        laggards.forEach(cluster::resume);
        launch(victims);
        linger();
        witnesses.forEach(cluster::resume);
    }

    /** The second crash comes while the first victims are rejoining. */
    private void crashTwice(List<LocalNode> victims) throws IOException, InterruptedException {
        victims.forEach(cluster::kill);
        linger();
        launch(victims);
        Thread.sleep(random.nextInt(1_000));
        victims(Kind.CRASH).forEach(cluster::kill);
    }

    /** Waits until the nodes answer on their ports, though they may not be able to serve. */
    private static void launch(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            node.launch();
        }
        patiently("nodes to start")
                .until(() ->
                        nodes.stream().allMatch(node -> node.fetch("/metrics").isPresent()));
    }

    /** Waits until no tablet lacks a replica, since a second loss before that may rightly block it. */
    private void recover() throws IOException {
        cluster.restart();
        patiently("tablets to be repaired")
                .until(() -> cluster.value(
                                "SELECT count(*) FROM minitable.tablets WHERE state IN ('degraded', 'unavailable')")
                        .equals("0"));
        awaitProgress();
    }

    void awaitProgress() {
        awaitMore("row writes, applied", 200);
        awaitMore("min_watermark", 5);
    }

    private void awaitMore(String what, int more) {
        long due = evidence.counted(what) + more;
        patiently(what).until(() -> evidence.counted(what) >= due);
    }

    private static ConditionFactory patiently(String what) {
        return await(what).atMost(TestCluster.PATIENCE).ignoreExceptions();
    }
}
