package io.minitable.lab.sim;

import static java.util.Objects.requireNonNull;

import io.minitable.protocol.NodeRole;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Random faults, within what the system promises to survive without an operator. Of the nodes that vote, one at a time
 * may forget what its disk held. One may be lost for good at any moment, except while another is starting again.
 */
final class Faults {
    private static final Duration RECOVERY = Duration.ofSeconds(40);

    private final SimulatedCluster cluster;
    private final World world;
    private final VirtualNetwork network;
    private final RandomGenerator random;
    private final Map<String, SimulatedNode.Backup> backups = new HashMap<>();
    private final List<Kind> kinds;
    private final WorstInstants instants;

    /** The roles in which a disk has forgotten, and may not have caught up yet. */
    private final Set<NodeRole> forgetting = EnumSet.noneOf(NodeRole.class);

    /** The roles that have lost a node for good, and may not have replaced it yet. */
    private final Set<NodeRole> bereaved = EnumSet.noneOf(NodeRole.class);

    /** The roles in which a node has stopped, and may not have heard from all its peers since. */
    private final Set<NodeRole> restarting = EnumSet.noneOf(NodeRole.class);

    private boolean isRecovering;

    private enum Kind {
        CRASH,
        KILL,
        STOP,
        RESTART,
        POWER_CUT,
        PAUSE,
        STALLS,
        LATE_SERVER,
        PAUSE_SAMPLES,
        ISOLATE,
        CUT_ONE_WAY,
        BAD_NETWORK,
        HOLD_MESSAGES,
        STALE_RETRIES,
        WRONG_DATE,
        LITTLE_BANDWIDTH,
        SLOW_DISK,
        SLOW_DISKS_EVERYWHERE,
        HUNG_DISK,
        FULL_DISK,
        FLUSH,
        ROLL_BACK,
        FORGET_A_QUORUM,
        WIPE,
        WIPE_DURING_A_MOVE,
        WIPE_BESIDE_AN_ABSENT_FOUNDER,
        KILL_ALL_AND_WIPE,
        CORRUPT;

        boolean forgets() {
            return compareTo(ROLL_BACK) >= 0;
        }
    }

    /** A run uses only some kinds of fault, so that each meets the others often, and rare states last. */
    Faults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.network = world.network();
        this.random = world.random();
        this.instants = new WorstInstants(cluster);
        this.kinds = Stream.of(Kind.values())
                .filter(kind -> kind == Kind.RESTART || cluster.world().random().nextInt(3) > 0)
                .collect(Collectors.toCollection(ArrayList::new));
        cluster.nodes().forEach(node -> backups.put(node.name(), node.backUp()));
        network.rememberRequests(24);
    }

    static <T> T any(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** From now on no disk forgets anything, so that the witnesses of a disaster survive. */
    void spareDisks() {
        kinds.removeIf(Kind::forgets);
    }

    /** Causes one fault, and says which. Some take virtual time, to wait until they are allowed. */
    String strike() {
        SimulatedNode node = any(cluster.nodes(), random);
        if (cluster.hasZones() && random.nextInt(6) == 0) {
            return strikeZoneOf(node);
        }
        Kind kind = any(kinds, random);
        switch (kind) {
            case CRASH -> stop(List.of(node), SimulatedNode::crash);
            case KILL -> stop(List.of(node), SimulatedNode::kill);
            case STOP -> stop(List.of(node), SimulatedNode::stop);
            case RESTART -> stop(List.of(node), SimulatedNode::restart);
            case POWER_CUT ->
                stop(random.nextBoolean() ? cluster.nodes() : cluster.nodes(node.role()), SimulatedNode::restart);
            case PAUSE -> node.pause();
            case STALLS -> stallInTurn();
            case LATE_SERVER -> makeLate(any(cluster.nodes(NodeRole.TABLET), random));
            case PAUSE_SAMPLES -> cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::pause);
            case ISOLATE -> network.isolate(node.name());
            case CUT_ONE_WAY ->
                cluster.nodes().stream()
                        .filter(_ -> random.nextBoolean())
                        .forEach(other -> network.cutOneWay(other.name(), node.name()));
            case BAD_NETWORK ->
                network.setConditions(new VirtualNetwork.Conditions(
                        Duration.ofMillis(random.nextInt(1, 20)),
                        random.nextDouble(0.1),
                        random.nextDouble(0.2),
                        random.nextDouble(0.1),
                        Duration.ofMillis(random.nextInt(8000))));
            case HOLD_MESSAGES ->
                network.hold(packet -> !packet.isAnswer()
                        && !packet.method().name().startsWith("replication.")
                        && random.nextInt(8) == 0);
            case STALE_RETRIES -> network.repeatOldRequests();
            case WRONG_DATE -> node.setDateError(Duration.ofSeconds(random.nextInt(-3600, 3600)));
            case SLOW_DISK ->
                (random.nextBoolean() ? List.of(node) : cluster.nodes(NodeRole.TABLET))
                        .forEach(slow -> slow.process().setMaxWorkTime(Duration.ofMillis(random.nextInt(400))));
            case SLOW_DISKS_EVERYWHERE ->
                cluster.nodes().stream()
                        .filter(_ -> random.nextInt(5) > 0)
                        .forEach(slow -> slow.process().setMaxWorkTime(Duration.ofMillis(random.nextInt(200, 2000))));
            case HUNG_DISK -> node.hangDisk(random.nextBoolean());
            case LITTLE_BANDWIDTH -> network.setBytesPerSecond(random.nextInt(2_000, 50_000));
            case FULL_DISK -> fillDisk(node);
            case FLUSH -> flushAndBackUp();
            case ROLL_BACK -> rollBack(node);
            case FORGET_A_QUORUM -> forgetAQuorum(random.nextInt(3) == 0 ? NodeRole.CONTROLLER : NodeRole.TABLET);
            case WIPE -> lose(node.role(), () -> Optional.of(node));
            case WIPE_DURING_A_MOVE -> lose(NodeRole.TABLET, instants::duringAMove);
            case WIPE_BESIDE_AN_ABSENT_FOUNDER -> lose(NodeRole.TABLET, instants::besideAnAbsentFounder);
            case KILL_ALL_AND_WIPE -> killAllAndWipe(node);
            case CORRUPT -> corrupt(node);
        }
        return kind.name().toLowerCase(Locale.ROOT) + " " + node.name();
    }

    /** Stalls about as long as it takes to replace a leader, so that the old one wakes at every stage of that. */
    private void stallInTurn() {
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            SimulatedNode node = any(cluster.nodes(NodeRole.TABLET), random);
            if (node.isRunning()) {
                node.process().pause();
                world.runFor(Duration.ofMillis(random.nextInt(50, random.nextBoolean() ? 200 : 600)));
                node.process().resume();
            }
            world.runFor(Duration.ofMillis(random.nextInt(100)));
        }
    }

    /** It goes on leading while its followers try to replace it, so its appends meet every stage of that. */
    private void makeLate(SimulatedNode server) {
        Duration delay = Duration.ofMillis(random.nextInt(30, 250));
        switch (random.nextInt(3)) {
            case 0 -> server.process().stutter(delay, Duration.ofNanos(random.nextInt(1, 5_000_000)));
            case 1 -> server.slowSyncs(delay.multipliedBy(2));
            default -> network.delayFrom(server.name(), random.nextDouble(), delay);
        }
    }

    private String strikeZoneOf(SimulatedNode node) {
        List<SimulatedNode> zone = cluster.zoneOf(node.name());
        String how = any(List.of("crash", "pause", "cut off"), random);
        switch (how) {
            case "crash" -> stop(zone, SimulatedNode::crash);
            case "pause" -> zone.forEach(SimulatedNode::pause);
            default -> cluster.cutOff(zone);
        }
        return how + " the zone of " + node.name();
    }

    /** Does nothing if the cluster could not survive it just now. */
    void stop(List<SimulatedNode> nodes, Consumer<SimulatedNode> how) {
        if (nodes.stream().noneMatch(node -> bereaved.contains(node.role())) || recover()) {
            nodes.forEach(how);
            nodes.forEach(node -> restarting.add(node.role()));
        }
    }

    private void fillDisk(SimulatedNode node) {
        long freeBytes = random.nextBoolean() ? 1 << 20 : 300 << 20;
        node.disks().log().setFreeBytes(freeBytes);
        node.disks().rows().setFreeBytes(freeBytes);
        node.disks().rows().setBacklogged(random.nextBoolean());
    }

    /** RocksDB flushes when it likes. */
    private void flushAndBackUp() {
        for (SimulatedNode node : cluster.nodes()) {
            if (node.isRunning() && random.nextBoolean()) {
                node.disks().rows().flush();
            }
            if (random.nextInt(3) == 0) {
                backups.put(node.name(), node.backUp());
            }
        }
    }

    private void rollBack(SimulatedNode node) {
        if (mayForget(node)) {
            node.restore(requireNonNull(backups.get(node.name())));
        }
    }

    /** One node misses some writes, a second forgets them, and the others are cut off: those two must not go on. */
    private void forgetAQuorum(NodeRole role) {
        List<SimulatedNode> nodes = new ArrayList<>(cluster.nodes(role));
        Collections.shuffle(nodes, random);
        SimulatedNode forgetful = nodes.get(1);
        if (!mayForget(forgetful)) {
            return;
        }
        SimulatedNode.Backup backup = forgetful.backUp();
        network.isolate(nodes.getFirst().name());
        world.runFor(Duration.ofSeconds(2));
        network.heal();
        nodes.subList(2, nodes.size()).forEach(witness -> network.isolate(witness.name()));
        forgetful.restore(backup);
        world.runFor(Duration.ofSeconds(3));
    }

    private void corrupt(SimulatedNode node) {
        if (!mayForget(node)) {
            return;
        }
        node.crash();
        node.disks().damage(node.role() == NodeRole.TABLET && random.nextBoolean(), random);
        node.revive();
    }

    /** A replica that has restarted, and waits to hear from a node that is lost, needs an operator. */
    private void lose(NodeRole role, Supplier<Optional<SimulatedNode>> victim) {
        if (!votes(role) || !(forgetting.contains(role) || restarting.contains(role)) || recover()) {
            victim.get().ifPresent(this::wipe);
        }
    }

    /** A tablet that is being made or split at that instant would need an operator, so the cluster is at rest. */
    private void killAllAndWipe(SimulatedNode node) {
        double decisions = decisions();
        if (recover() && decisions() == decisions) {
            cluster.nodes().forEach(SimulatedNode::kill);
            wipe(node);
            restarting.addAll(List.of(NodeRole.CONTROLLER, NodeRole.TABLET));
            cluster.heal();
        }
    }

    private double decisions() {
        return cluster.counts().entrySet().stream()
                .filter(count -> count.getKey().startsWith("minitable.control.decisions split"))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    private void wipe(SimulatedNode node) {
        node.wipe();
        backups.put(node.name(), node.backUp());
        if (votes(node.role())) {
            forgetting.add(node.role());
            bereaved.add(node.role());
        }
    }

    private boolean mayForget(SimulatedNode node) {
        if (!votes(node.role())) {
            return true;
        }
        return (!forgetting.contains(node.role()) || recover()) && forgetting.add(node.role());
    }

    static boolean votes(NodeRole role) {
        return role == NodeRole.TABLET || role == NodeRole.CONTROLLER;
    }

    /** Whether it waits for the cluster to come to rest, which that never does while tablets keep being made. */
    boolean isRecovering() {
        return isRecovering;
    }

    /** Heals, and waits for a while in which every group is whole. */
    boolean recover() {
        cluster.heal();
        isRecovering = true;
        boolean recovered = cluster.holdsWithin(RECOVERY, () -> Simulation.staysWhole(cluster));
        isRecovering = false;
        if (recovered) {
            forgetting.clear();
            bereaved.clear();
            restarting.clear();
        }
        return recovered;
    }
}
