package io.minitable.lab.sim;

import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.SqlRole;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Gives up commands that are held up on their way. Once its caller may go on, a command has been carried out or never will
 * be. Each creates a role of its own, which nothing else touches, so the catalog shows whether it was.
 */
final class GivenUpCommands {
    private final SimulatedCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final ControlClient control;
    private Map<String, Boolean> carriedOut = new TreeMap<>();
    private int given;

    GivenUpCommands(SimulatedCluster cluster, ControlClient control) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.random = world.random();
        this.control = control;
    }

    /** Gives one, and says which. */
    String give() {
        String role = "role_" + ++given;
        String how = Faults.any(List.of("held", "held", "before paused controllers", "as it is"), random);
        if (how.equals("held")) {
            world.network().hold(packet -> carries(packet, role));
        }
        CompletableFuture<String> command =
                control.createRole(SqlRole.newBuilder().setName(role).build());
        cluster.operator()
                .process()
                .schedule(
                        Duration.ofMillis(random.nextInt(random.nextBoolean() ? 10 : 4_000)),
                        () -> command.cancel(false));
        Map<String, Boolean> outcomes = carriedOut;
        var _ = command.handle((_, failure) -> failure == null
                        ? CompletableFuture.completedFuture(true)
                        : command.isCancelled()
                                        || MinitableException.from(failure).is(SqlState.OUTCOME_UNKNOWN)
                                ? learnOutcome(role)
                                : CompletableFuture.completedFuture(false))
                .thenCompose(outcome -> outcome)
                .thenAccept(outcome -> outcomes.put(role, outcome));
        if (how.equals("before paused controllers")) {
            world.runFor(Duration.ofNanos(random.nextLong(Duration.ofMillis(6).toNanos())));
            cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::pause);
        }
        return "create " + role + " " + how + ", and give it up";
    }

    /** A gateway's next statement waits for the same. */
    private CompletableFuture<Boolean> learnOutcome(String role) {
        return cluster.operator()
                .process()
                .after(Duration.ZERO)
                .thenCompose(_ -> cluster.operator().process().after(Duration.ZERO))
                .thenCompose(_ -> control.outcomes())
                .thenApply(_ -> has(cluster.operator().agent().catalog(), role));
    }

    void check() {
        Catalog catalog = cluster.catalog();
        carriedOut.forEach((role, expected) -> {
            if (has(catalog, role) != expected) {
                throw new AssertionError(
                        role + (expected ? " was created, and is gone" : " was created after its caller had gone on"));
            }
        });
    }

    /** Controllers that go back in time may lose commands, so nothing is demanded of those given so far. */
    void forget() {
        carriedOut = new TreeMap<>();
    }

    private static boolean carries(Packet packet, String role) {
        return packet.message() instanceof OperationRequest request
                && request.getChangeCatalog().getCreateRole().getName().equals(role);
    }

    private static boolean has(Catalog catalog, String role) {
        return catalog.state().getRolesList().stream()
                .anyMatch(each -> each.getName().equals(role));
    }
}
