package io.minitable.lab.sim;

import io.minitable.core.Key;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitStep.StepCase;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Stops commits at one of their steps, which lasts for milliseconds otherwise, and has something happen meanwhile. It keeps back the
 * requests of that step, and then delivers or loses those.
 */
final class CommitInstants {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Longer than a part waits before it lapses, and than the clock runs without controllers. */
    private static final int LONG_MILLIS = 7_000;

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Workload workload;
    private final Operator operator;

    private enum Event {
        SPLIT,
        COMMAND,
        RESERVES_CHANGE,
        FAULT,
        SENDER_DIES,
        SENDER_STALLS,
        RECEIVER_DIES,
        CLOCK_STOPS
    }

    CommitInstants(SimulatedCluster cluster, Workload workload, Operator operator) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.random = world.random();
        this.workload = workload;
        this.operator = operator;
    }

    /** Says what it did. It takes virtual time. */
    String strike(Faults faults) {
        StepCase step = Faults.any(
                List.of(StepCase.STEP_NOT_SET, StepCase.HOLD, StepCase.DECIDE, StepCase.DECIDE, StepCase.TELL), random);
        String before = random.nextInt(3) == 0 ? workload.changeReserves() + ", " : "";
        Predicate<Packet> isOfStep = packet -> step == StepCase.STEP_NOT_SET
                ? packet.message() instanceof WriteRequest write && write.hasStage()
                : packet.message() instanceof CommitRequest request
                        && request.getStep().getStepCase() == step;
        // Some commits get a part of their requests through.
        int oneIn = random.nextInt(1, 3);
        List<Packet> held = new ArrayList<>();
        world.network().hold(packet -> isOfStep.test(packet) && random.nextInt(oneIn) == 0 && held.add(packet));
        String what = world.runUntil(() -> !held.isEmpty(), PATIENCE)
                ? cause(Faults.any(List.of(Event.values()), random), held.getFirst(), step, faults)
                : "nothing";
        world.runFor(Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? LONG_MILLIS : 300)));
        if (random.nextBoolean()) {
            world.network().loseHeld();
        }
        world.network().release();
        return before + what + " at " + (step == StepCase.STEP_NOT_SET ? "STAGE" : step);
    }

    /**
     * From now on until the network releases them, some parts neither hear their outcome nor can ask for it. So the home alone knows that
     * those commits, which their callers see succeed, are not aborted.
     */
    void keepOutcomesFromParts() {
        world.network()
                .hold(packet -> packet.message() instanceof CommitRequest request
                        && (request.getStep().hasTell()
                                ? request.getTabletId() % 2 == 0
                                : request.getStep().hasDecide()
                                        && nodeAt(packet.from()).role() == NodeRole.TABLET));
    }

    private String cause(Event event, Packet packet, StepCase step, Faults faults) {
        SimulatedNode sender = nodeAt(packet.from());
        String name = event.name().toLowerCase(Locale.ROOT) + " " + packet.from() + " " + packet.to();
        switch (event) {
            case SPLIT -> split(packet, step);
            case COMMAND -> name = operator.act();
            case RESERVES_CHANGE -> name = workload.changeReserves();
            case FAULT -> name = faults.strike();
            case SENDER_DIES -> faults.stop(List.of(sender), SimulatedNode::restart);
            case SENDER_STALLS -> stall(List.of(sender));
            case RECEIVER_DIES -> faults.stop(List.of(nodeAt(packet.to())), SimulatedNode::crash);
            case CLOCK_STOPS -> stall(cluster.nodes(NodeRole.CONTROLLER));
        }
        return name;
    }

    private SimulatedNode nodeAt(String address) {
        return cluster.nodes().stream()
                .filter(node -> node.name().equals(address))
                .findFirst()
                .orElseGet(() -> cluster.node("g1"));
    }

    /** Just above the key of the request, so within its part if that has more keys. */
    private void split(Packet packet, StepCase step) {
        boolean isStep = packet.message() instanceof CommitRequest;
        long tableId = isStep
                ? ((CommitRequest) packet.message()).getTableId()
                : ((WriteRequest) packet.message()).getTableId();
        Key key = Key.from(
                isStep
                        ? ((CommitRequest) packet.message()).getKey()
                        : ((WriteRequest) packet.message()).getMutations(0).getKey());
        Key at = Workload.keys()
                .filter(other -> other.compareTo(key) > 0)
                .skip(random.nextInt(4))
                .findFirst()
                .orElse(Key.of(Workload.KEYS - 1L));
        cluster.operator()
                .agent()
                .catalog()
                .table(tableId)
                .map(Catalog.Table::name)
                .ifPresent(table -> {
                    CompletableFuture<?> split = operator.split(table, at);
                    if (world.runUntil(split::isDone, PATIENCE)
                            && !split.isCompletedExceptionally()
                            && step == StepCase.DECIDE) {
                        workload.history().count("splits under a hold");
                    }
                });
    }

    private void stall(List<SimulatedNode> nodes) {
        List<SimulatedNode> running =
                nodes.stream().filter(SimulatedNode::isRunning).toList();
        running.forEach(SimulatedNode::pause);
        world.runFor(Duration.ofMillis(random.nextInt(LONG_MILLIS)));
        running.forEach(SimulatedNode::revive);
    }
}
