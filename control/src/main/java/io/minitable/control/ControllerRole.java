package io.minitable.control;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.control.agent.NodeAgent;
import io.minitable.control.group.Callers;
import io.minitable.control.group.ControlGroup;
import io.minitable.control.group.ControllerProbes;
import io.minitable.control.group.Leadership;
import io.minitable.control.leader.AtRisk;
import io.minitable.control.leader.Leader;
import io.minitable.control.state.ControlState;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.disk.FileDisk;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Role;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A controller: one replica of the catalog, the placement, the clock's ceiling and the watermarks. */
public final class ControllerRole implements Role {
    private static final List<String> TABLET_STATES =
            List.of("ready", "starting", "moving", "merging", "degraded", "unavailable", "sealing");
    private static final List<String> NODE_STATES =
            List.of("up", "slow", "full", "draining", "drained", "down", "gone");

    private final Environment environment;
    private final ControlGroup group;

    private ControllerRole(Environment environment, ControlGroup group) {
        this.environment = environment;
        this.group = group;
    }

    /** Call it on the loop. The node's address has to be one of the agent's controller addresses. */
    public static ControllerRole start(Environment environment, NodeAgent agent, Path dataDir) {
        return start(environment, agent, new FileDisk(dataDir));
    }

    public static ControllerRole start(Environment environment, NodeAgent agent, Disk disk) {
        ControlState state = new ControlState();
        ControllerProbes probes = new ControllerProbes(environment, agent);
        Leadership leadership = new Leadership(environment, state, probes, agent.clock());
        Plugins.create(leadership).forEach(state::add);
        Callers callers = new Callers(environment.loop());
        serve(leadership, callers);
        registerGauges(environment.meters(), leadership);
        ControlGroup group = new ControlGroup(environment, disk, state, leadership, probes, callers);
        agent.reportVotingBy(group::votes);
        return new ControllerRole(environment, group);
    }

    private static void serve(Leadership leadership, Callers callers) {
        Supplier<Leader> leader = leadership::requireLeader;
        leadership.serve(ControlMethods.HEARTBEAT, request -> leader.get().heartbeat(request), callers::note);
        leadership.serve(ControlMethods.READ_CATALOG, request -> leader.get().readCatalog(request));
        leadership.serve(ControlMethods.OPERATE, request -> leader.get().operate(request));
        leadership.serve(ControlMethods.ABORT_COMMIT, request -> leader.get().abortCommit(request));
        leadership.serve(ControlMethods.LIST_TABLETS, request -> leader.get().listTablets(request));
        leadership.serve(ControlMethods.LIST_NODES, _ -> leader.get().listNodes());
        leadership.serve(ControlMethods.LIST_KEPT_DATA, _ -> leader.get().listKeptData());
        leadership.serve(ControlMethods.COUNT_COPIES, request -> leader.get().countCopies(request));
        leadership.serve(ControlMethods.REMIND, catalog -> leader.get().remind(catalog));
        leadership.serve(RoutingMethods.DESCRIBE_TABLE, request -> leader.get().describeTable(request));
        leadership.serve(RoutingMethods.ATTEND, request -> leader.get().attend(request));
        leadership.serve(RoutingMethods.NEWS, request -> leader.get().routeNewsAfter(request));
        leadership.serve(RoutingMethods.LOCATE, request -> leader.get().locate(request));
        leadership.serve(TabletAdminMethods.REPORT, report -> leader.get().report(report));
        leadership.serve(
                TabletAdminMethods.CHECK_LEADERS, request -> leader.get().checkLeaders(request));
        leadership.serve(TabletAdminMethods.CHECK_FENCES, asked -> leader.get().checkFences(asked));
    }

    /** The counts are the leader's. The other controllers show zeros, so that a sum over all of them is right. */
    private static void registerGauges(MeterRegistry meters, Leadership leadership) {
        Gauge.builder("minitable.control.leader", () -> leadership.leader().isPresent() ? 1 : 0)
                .description("1 on the controllers' leader")
                .register(meters);
        Gauge.builder(
                        "minitable.control.kept.data",
                        () -> leadership.leader().map(Leader::countKeptData).orElse(0))
                .description(
                        "Forgotten tables and files set aside that wait for an operator, on the controllers' leader")
                .register(meters);
        Gauge.builder(
                        "minitable.control.outage.servers",
                        () -> leadership
                                .leader()
                                .map(Leader::countServersInOutage)
                                .orElse(0))
                .description(
                        "Servers that vanished together, and whose repair is held back, on the controllers' leader")
                .register(meters);
        Gauge.builder(
                        "minitable.control.expiry.held.tables",
                        () -> leadership
                                .leader()
                                .map(Leader::countTablesHeldByDate)
                                .orElse(0))
                .description(
                        "Tables whose expiry is behind until an operator accepts the date, on the controllers' leader")
                .register(meters);
        for (AtRisk part : AtRisk.values()) {
            Gauge.builder(
                            "minitable.control.zone.risks",
                            () -> leadership
                                    .leader()
                                    .map(leader -> leader.countAtRisk(part))
                                    .orElse(0))
                    .description("What may not outlast the loss of one zone, on the controllers' leader")
                    .tag("part", part.name().toLowerCase(Locale.ROOT))
                    .register(meters);
        }
        for (String state : TABLET_STATES) {
            Gauge.builder(
                            "minitable.control.tablets",
                            () -> leadership
                                    .leader()
                                    .map(leader -> leader.countTablets(state))
                                    .orElse(0))
                    .description("Tablets by state, on the controllers' leader")
                    .tag("state", state)
                    .register(meters);
        }
        for (String state : NODE_STATES) {
            Gauge.builder(
                            "minitable.control.nodes",
                            () -> leadership
                                    .leader()
                                    .map(leader -> leader.countNodes(state))
                                    .orElse(0))
                    .description("Nodes by state, on the controllers' leader")
                    .tag("state", state)
                    .register(meters);
        }
    }

    /** The value of {@code controller.force_recovery} that would force this controller, if it has a log. */
    public Optional<String> forceToken() {
        return group.forceToken();
    }

    /** Whether a command has changed something that its outcome left out. The simulator asks; it takes as long as a snapshot. */
    public CompletableFuture<Boolean> hasDraftDrifted() {
        return group.hasDraftDrifted();
    }

    @Override
    public boolean isHealthy() {
        return group.isCaughtUp();
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        return environment.loop().submit(group::shutDown);
    }
}
