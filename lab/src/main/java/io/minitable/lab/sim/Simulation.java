package io.minitable.lab.sim;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.protocol.TabletListing;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One seed: load under random faults and commands, then healing, a demand for progress, and the checks. */
public final class Simulation {
    private static final int STEPS = 40;

    private final World world;
    private final Consumer<String> trace;

    /**
     * What a run that passed did.
     *
     * @param events how many there were, which any difference between two runs would almost surely change
     * @param counts the nodes' counters, summed
     */
    public record Summary(
            long events, Duration virtualTime, long writes, long sampleReads, Map<String, Double> counts) {}

    private Simulation(long seed, Consumer<String> trace) {
        this.world = new World(seed);
        this.trace = trace;
    }

    /** Runs a seed, telling {@code trace} of each step. Throws an {@link AssertionError} if the system breaks a promise. */
    public static Summary run(long seed, Consumer<String> trace) {
        return new Simulation(seed, trace).run();
    }

    /** Why the seed fails, if it does. */
    public static Optional<Throwable> failure(long seed) {
        try {
            var _ = run(seed, _ -> {});
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of(failure);
        }
    }

    private Summary run() {
        RandomGenerator random = world.random();
        Map<String, String> settings = settings(random);
        note("settings " + settings);
        SimulatedCluster cluster = new SimulatedCluster(world, settings, random.nextInt(4, 6), random.nextInt(2, 4));
        checkState(
                cluster.settings().unread().isEmpty(),
                "no node reads %s",
                cluster.settings().unread());
        cluster.awaitHealthy();
        Workload workload = new Workload(cluster);
        Faults faults = new Faults(cluster);
        Operator operator = new Operator(cluster);
        workload.createTable(Operator.TABLE, random.nextInt(1, 4), random.nextInt(1, 3), "30%");
        workload.start(Duration.ofMillis(random.nextInt(10, 60)));
        for (int step = 0; step < STEPS; step++) {
            int choice = random.nextInt(10);
            if (choice < 2) {
                cluster.heal();
            }
            note(choice < 2 ? "heal" : choice < 6 ? operator.act() : faults.strike());
            world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 50 : 2500)));
        }
        note("heal for good");
        cluster.heal();
        operator.giveUp();
        // Messages that were late, and commands that were under way, still arrive.
        world.runFor(Duration.ofSeconds(8));
        operator.undrainAll();
        cluster.await("every group to be whole", () -> isWhole(cluster));
        workload.finish();
        Map<String, Double> counts = cluster.counts();
        for (String alarm : List.of("minitable.sample.audit.mismatches", "minitable.sample.store.failures")) {
            if (counts.getOrDefault(alarm, 0.0) > 0) {
                throw new AssertionError("the samples repaired themselves, though nothing had harmed them: " + alarm);
            }
        }
        if (!cluster.lostWrites().isEmpty()
                || cluster.nodes().stream()
                        .flatMap(node -> node.disks().samples().aside().stream())
                        .anyMatch(aside -> aside.defect() == Defect.LOST_HISTORY)) {
            throw new AssertionError("a loss was reported, though nothing was lost: " + cluster.lostWrites());
        }
        return new Summary(
                world.eventsScheduled(),
                Duration.ofNanos(world.nowNanos()),
                workload.history().acknowledgedWrites(),
                workload.history().sampleReadCount(),
                counts);
    }

    /** Whether every node is healthy, and every tablet has all its replicas and is not moving. It takes virtual time. */
    static boolean isWhole(SimulatedCluster cluster) {
        if (!cluster.isHealthy()) {
            return false;
        }
        List<TabletListing> tablets = cluster.tablets();
        return !tablets.isEmpty()
                && cluster.isHealthy()
                && tablets.stream()
                        .allMatch(tablet -> tablet.getState().equals("ready")
                                && tablet.getRoute().getReplicasList().stream()
                                        .allMatch(replica -> cluster.node(replica.getName())
                                                .process()
                                                .self()
                                                .equals(replica)));
    }

    /** Bounds and intervals so small that seconds bring what hours would. */
    private static Map<String, String> settings(RandomGenerator random) {
        Map<String, List<String>> choices = new TreeMap<>();
        choices.put("replication.segment_bytes", List.of("2kb", "8kb"));
        choices.put("replication.retained_log_bytes", List.of("8kb", "64kb"));
        choices.put("replication.max_pending_entries", List.of("16", "256"));
        choices.put("tablet.change_log_age", List.of("1s", "4s", "15min"));
        choices.put("tablet.forward_message_bytes", List.of("100", "1kb", "2mb"));
        choices.put("tablet.forward_snapshot_bytes_per_second", List.of("2kb", "32mb"));
        choices.put("sample.retention", List.of("1s", "4s"));
        choices.put("sample.fold_interval", List.of("500ms", "5s"));
        choices.put("controller.repair_after", List.of("3s", "6s"));
        choices.put("controller.balance", List.of("on", "off"));
        choices.put("controller.split_bytes", List.of("1kb", "512mb", "512mb"));
        choices.put("controller.shard_rows", List.of("20", "20000000"));
        choices.put("tablet.tick", List.of("50ms", "50ms", "100ms"));
        Map<String, String> settings = new TreeMap<>();
        choices.forEach((name, values) -> settings.put(name, Faults.any(values, random)));
        return settings;
    }

    private void note(String step) {
        trace.accept("%8.3f %s".formatted(world.nowNanos() / 1e9, step));
    }
}
