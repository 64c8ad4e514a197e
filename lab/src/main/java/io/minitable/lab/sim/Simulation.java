package io.minitable.lab.sim;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.core.DurableFiles;
import io.minitable.core.Rate;
import io.minitable.lab.sim.history.Excuses;
import io.minitable.protocol.RelayedCall;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.protocol.TabletListing;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed: load under random faults and commands, then healing, a demand for progress, and the checks. One seed in
 * four also has disasters, after which the cluster has to become whole, and every answer to be right or its loss reported.
 */
public final class Simulation {

    private static final int STEPS = 40;
    private static final int STEPS_AROUND_A_DISASTER = 8;

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> trace;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final Operator operator;
    private final CommitInstants instants;
    private final boolean hasCommits;
    private final boolean hasUnsampled;
    private final Duration loadInterval;

    private Faults faults;

    /**
     * What a run that passed did.
     *
     * @param events how many there were, which any difference between two runs would almost surely change
     * @param counts the nodes' counters, summed
     */
    public record Summary(
            long events, Duration virtualTime, long writes, long sampleReads, Map<String, Double> counts) {}

    private Simulation(long seed, boolean hasCommits, Consumer<String> trace) {
        this.hasCommits = hasCommits;
        this.hasUnsampled = hasUnsampled(seed);
        this.world = new World(seed);
        this.random = world.random();
        this.trace = trace;
        Map<String, String> settings = settings(random);
        if (hasCommits) {
            settings.put("tablet.drain_bytes", Faults.any(List.of("64", "2kb", "1mb", "1mb"), random));
        }
        note("settings " + settings);
        if (random.nextBoolean()) {
            world.network().refuseForTheDead();
        }
        if (random.nextInt(4) > 0) {
            world.network().allowRelays();
            world.network().tap(Simulation::checkRelay);
        }
        this.cluster = hasZones(seed)
                ? new SimulatedCluster(world, settings, 6, 3, 3)
                : new SimulatedCluster(world, settings, random.nextInt(4, 6), random.nextInt(2, 4));
        checkState(cluster.unreadSettings().isEmpty(), "no node reads %s", cluster.unreadSettings());
        cluster.awaitHealthy();
        this.workload = new Workload(cluster);
        this.faults = new Faults(cluster);
        boolean hasBank = hasCommits && random.nextInt(3) > 0;
        this.operator = new Operator(cluster, hasSites(seed), hasBank);
        this.instants = new CommitInstants(cluster, workload, operator);
        if (hasCommits && random.nextBoolean()) {
            workload.followTheCluster();
        }
        workload.createTable(Operator.TABLE, random.nextInt(1, 4), random.nextInt(1, 3), "30%");
        if (hasSites(seed)) {
            workload.addSiteColumns(Operator.TABLE);
            var _ = world.await(cluster.control().createSample(Operator.TABLE, Rate.parse("30%"), "run"));
        }
        if (hasCommits) {
            workload.addCommits();
        }
        if (hasBank) {
            workload.addBank();
        }
        this.loadInterval = Duration.ofMillis(random.nextInt(10, 60));
    }

    public static boolean hasDisasters(long seed) {
        return Math.floorMod(seed, 4) == 3;
    }

    /** One seed in seven has single writes alone, which no lock slows down. */
    static boolean hasCommits(long seed) {
        return Math.floorMod(seed, 7) != 6;
    }

    /** In one seed of three, the table also has samples by site. */
    static boolean hasSites(long seed) {
        return Math.floorMod(seed, 3) == 2;
    }

    /** In one seed of five, the table's column of values goes out of its samples and back in. */
    static boolean hasUnsampled(long seed) {
        return Math.floorMod(seed, 5) == 4;
    }

    /** One seed in eight has three zones, and loses them. One in four of those has disasters too. */
    static boolean hasZones(long seed) {
        return List.of(5, 13, 21, 31).contains(Math.floorMod(seed, 32));
    }

    /** Runs a seed, telling {@code trace} of each step. Throws an {@link AssertionError} if the system breaks a promise. */
    public static Summary run(long seed, Consumer<String> trace) {
        return hasMigrations(seed) ? runWithMigrations(seed, trace) : run(seed, hasCommits(seed), trace);
    }

    /** About one seed in nineteen. None of them has disasters. */
    static boolean hasMigrations(long seed) {
        return Math.floorMod(seed, 16) == 2 && hasCommits(seed);
    }

    static Summary runWithMigrations(long seed, Consumer<String> trace) {
        Simulation simulation = new Simulation(seed, true, trace);
        var migrations = new Migrations(simulation.cluster, simulation.workload, simulation.faults::isRecovering);
        simulation.startLoad();
        simulation.steps(STEPS);
        simulation.settle();
        migrations.finish();
        simulation.finish();
        return simulation.summary();
    }

    /** Without commits, a seed does something else than with them. */
    static Summary run(long seed, boolean hasCommits, Consumer<String> trace) {
        Simulation simulation = new Simulation(seed, hasCommits, trace);
        if (hasDisasters(seed)) {
            simulation.runDisasters();
        } else {
            simulation.runFaults();
        }
        return simulation.summary();
    }

    /** Runs a seed's faults while the table's history is kept and read. No disaster strikes. */
    static Summary runWithHistory(long seed, Consumer<String> trace) {
        Simulation simulation = new Simulation(seed, hasCommits(seed), trace);
        var kept = new KeptSample(simulation.cluster, simulation.workload.history(), Operator.TABLE);
        simulation.startLoad();
        simulation.steps(STEPS);
        simulation.settle();
        kept.finish();
        simulation.finish();
        return simulation.summary();
    }

    /** Why the seed fails, if it does. */
    public static Optional<Throwable> failure(long seed, boolean hasCommits) {
        try {
            var _ = run(seed, hasCommits, _ -> {});
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of(failure);
        }
    }

    private static void checkRelay(VirtualNetwork.Packet packet) {
        if (packet.message() instanceof RelayedCall call
                && packet.to().equals(call.getTarget())
                && SimulatedCluster.CONTROLLERS.contains(packet.from())
                && !SimulatedCluster.CONTROLLERS.contains(packet.to())) {
            throw new AssertionError(packet.from() + " relays " + call.getMethod() + " to " + packet.to());
        }
    }

    private void runFaults() {
        startLoad();
        steps(STEPS);
        settle();
        Ordeals ordeals = new Ordeals(cluster, workload, this::note);
        if (world.network().hasRelays()) {
            ordeals.outlastCut();
            settle();
        }
        if (cluster.hasZones()) {
            ordeals.outlastLostZone();
            settle();
        }
        ordeals.outlastBadHardware();
        settle();
        finish();
        operator.givenUp().check();
        if (!cluster.lostWrites().isEmpty()) {
            throw new AssertionError("a loss was reported, though nothing was lost: " + cluster.lostWrites());
        }
        if (cluster.nodes().stream()
                .flatMap(node -> node.disks().samples().aside().stream())
                .anyMatch(aside -> aside.defect() == Defect.LOST_HISTORY)) {
            throw new AssertionError("a sample was set aside, though nothing was lost");
        }
        if (!cluster.holdsWithin(Duration.ofMinutes(1), () -> listedFiles().isEmpty())) {
            throw new AssertionError("files wait for an operator, though nothing was lost: " + listedFiles());
        }
    }

    private List<String> listedFiles() {
        return cluster.nodes().stream()
                .flatMap(node -> node.disks().aside().keySet().stream())
                .filter(name -> !name.contains(DurableFiles.UNLISTED_SUFFIX))
                .toList();
    }

    private void runDisasters() {
        for (int left = random.nextInt(1, 3); left > 0; left--) {
            startLoad();
            steps(STEPS_AROUND_A_DISASTER);
            if (!faults.recover()) {
                settle();
            }
            if (!runDisaster()) {
                return;
            }
            operator.givenUp().forget();
            workload.startOver();
            faults = new Faults(cluster);
        }
        finish();
    }

    private void finish() {
        workload.finish();
        if (hasCommits) {
            new Leftovers(cluster).requireNone();
        }
    }

    /** Says whether the cluster has become whole again. */
    private boolean runDisaster() {
        Rescuer rescuer = new Rescuer(cluster, this::note);
        Disasters.Kind kind = new Disasters(this, cluster, rescuer).strike();
        faults.spareDisks();
        steps(random.nextInt(STEPS_AROUND_A_DISASTER));
        endFaults();
        boolean whole = rescuer.rescue();
        if (whole) {
            settle();
            workload.readEverything();
            rescuer.accountForTables();
        } else if (!rescuer.needsABackup()) {
            throw new AssertionError("the cluster did not become whole after " + kind + cluster.describe());
        }
        rescuer.finish();
        workload.check(rescuer.excuses());
        rescuer.requireNoFalseLoss();
        String outcome = !whole ? "refused" : rescuer.excuses().coversAnyKey() ? "reported" : "right";
        note(kind + " ends " + outcome);
        workload.history().count("disasters " + kind + " " + outcome);
        return whole;
    }

    void steps(int count) {
        for (int step = 0; step < count; step++) {
            if (hasUnsampled && random.nextInt(6) == 0) {
                take(operator.toggleUnsampled());
            }
            int choice = random.nextInt(hasCommits ? 13 : 10);
            if (choice >= 10) {
                take(choice == 10 ? workload.changeReserves() : instants.strike(faults));
                continue;
            }
            if (choice < 2) {
                cluster.heal();
            }
            take(choice < 2 ? "heal" : choice < 6 ? operator.act() : faults.strike());
        }
    }

    /** In some seeds with commits, runs the strike while some of those are half told. */
    void amidCommits(Runnable strike) {
        if (!hasCommits || random.nextBoolean()) {
            strike.run();
            return;
        }
        note("keep outcomes from some parts");
        instants.keepOutcomesFromParts();
        world.runFor(Duration.ofMillis(random.nextInt(500)));
        strike.run();
        world.network().loseHeld();
        world.network().release();
    }

    void command() {
        take(operator.act());
    }

    private void take(String step) {
        note(step);
        world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 50 : 2500)));
    }

    /** Ends all faults and commands, and demands a whole cluster. */
    void settle() {
        endFaults();
        operator.undrainAll();
        cluster.await("every group to be whole", () -> isWhole(cluster));
    }

    private void endFaults() {
        note("heal for good");
        cluster.heal();
        operator.giveUp();
        // Messages that were late, and commands that were under way, still arrive.
        world.runFor(Duration.ofSeconds(8));
    }

    void stopLoad() {
        workload.stop();
    }

    void startLoad() {
        workload.start(loadInterval);
    }

    void checkSoFar() {
        workload.check(new Excuses());
        operator.givenUp().check();
    }

    private Summary summary() {
        Map<String, Double> counts = cluster.counts();
        for (String alarm : List.of("minitable.sample.audit.mismatches", "minitable.sample.store.failures")) {
            if (counts.getOrDefault(alarm, 0.0) > 0) {
                throw new AssertionError("the samples repaired themselves, though nothing had harmed them: " + alarm);
            }
        }
        counts.putAll(workload.history().counts());
        return new Summary(
                world.eventsScheduled(),
                Duration.ofNanos(world.nowNanos()),
                workload.history().acknowledgedWrites(),
                workload.history().sampleReadCount(),
                counts);
    }

    /** Whether the cluster {@link #isWhole} for a while. */
    static boolean staysWhole(SimulatedCluster cluster) {
        return IntStream.range(0, 5).allMatch(_ -> {
            cluster.world().runFor(Duration.ofMillis(300));
            return isWhole(cluster);
        });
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
        choices.put("controller.merge_patience", List.of("1s", "10s"));
        choices.put("tablet.merge_bytes", List.of("400", "4mb"));
        choices.put("tablet.write_buffer_bytes", List.of("4kb", "64mb"));
        choices.put("tablet.shortest_tick", List.of("10ms", "25ms", "10ms", "10ms", "10ms", "10ms", "1s", "1s"));
        choices.put("rpc.turn_threshold_percent", List.of("1", "100"));
        choices.put("tablet.tick", List.of("50ms", "50ms", "100ms"));
        Map<String, String> settings = new TreeMap<>();
        choices.forEach((name, values) -> settings.put(name, Faults.any(values, random)));
        return settings;
    }

    void note(String step) {
        trace.accept("%8.3f %s".formatted(world.nowNanos() / 1e9, step));
    }
}
