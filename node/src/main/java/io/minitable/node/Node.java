package io.minitable.node;

import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.minitable.control.ControllerRole;
import io.minitable.control.agent.NodeAgent;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.GatewayRole;
import io.minitable.node.console.Console;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Role;
import io.minitable.rpc.net.ProcessEnvironment;
import io.minitable.sample.SampleRole;
import io.minitable.tablet.TabletRole;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node. There is one in a process, and it ends with the process. */
final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final int HALT_STATUS = 70;
    private static final long SECONDS_TO_SHUT_DOWN_A_ROLE = 10;

    private final DataFolder folder;
    private final List<Role> roles;
    private volatile boolean stopping;

    private Node(DataFolder folder, List<Role> roles) {
        this.folder = folder;
        this.roles = roles;
    }

    static Node start(NodeOptions options) throws IOException {
        // A new folder is bound to the node's address for good, so a port that is taken must be found first.
        requireFree(options, options.address().port(), "--port");
        requireFree(options, options.httpPort(), "--http-port");
        if (options.roles().contains(RoleName.GATEWAY)) {
            requireFree(options, options.sqlPort(), "--sql-port");
        }
        DataFolder folder = DataFolder.open(
                options.dataDir(), options.name(), options.address().toString());
        PrometheusMeterRegistry meters = newMeters();
        ProcessEnvironment environment =
                ProcessEnvironment.start(folder.self(), options.settings(), meters, Node::halt);
        environment.listen(options.listenOn(options.address().port()));

        // The busiest role shares the I/O thread, and each of the others has a loop of its own.
        RoleName busiest = options.roles().contains(RoleName.TABLET)
                ? RoleName.TABLET
                : options.roles().iterator().next();
        NodeAgent agent = NodeAgent.start(
                environment,
                options.controllers(),
                options.roles().stream().map(RoleName::toMessage).toList(),
                folder.path());
        List<Role> roles = new ArrayList<>(List.of(agent));
        for (RoleName role : options.roles()) {
            Environment own = role == busiest ? environment : environment.withNewLoop(role.toString());
            roles.add(startRole(role, own, agent, folder.of(role)));
        }
        refuseUnknownSettings(options);

        Node node = new Node(folder, roles);
        HttpServer http = HttpPort.open(options, meters, node::isHealthy);
        if (options.roles().contains(RoleName.GATEWAY)) {
            Console.serve(http, environment, agent, options.listenOn(options.sqlPort()));
        }
        LOG.info("Node {} started as {} at {}", options.name(), options.roles(), options.address());
        return node;
    }

    private static void requireFree(NodeOptions options, int port, String option) throws IOException {
        InetSocketAddress address = options.listenOn(port);
        try (ServerSocket trial = new ServerSocket()) {
            trial.bind(address);
        } catch (BindException taken) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "cannot listen on %s:%d: %s".formatted(address.getHostString(), port, taken.getMessage()),
                    "Stop what uses the port, or choose another " + option + " (for a local cluster, --base-port).");
        }
    }

    private static Role startRole(RoleName role, Environment environment, NodeAgent agent, Path dataDir) {
        return Futures.await(CompletableFuture.supplyAsync(
                () -> switch (role) {
                    case CONTROLLER -> ControllerRole.start(environment, agent, dataDir);
                    case TABLET -> TabletRole.start(environment, agent, dataDir);
                    case SAMPLE -> SampleRole.start(environment, agent, dataDir);
                    case GATEWAY -> GatewayRole.start(environment, agent, dataDir);
                },
                environment.loop()));
    }

    private static PrometheusMeterRegistry newMeters() {
        PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        // Prometheus's own linter rejects these two names.
        meters.config()
                .meterFilter(MeterFilter.deny(
                        id -> Set.of("process.cpu.time", "system.cpu.count").contains(id.getName())));
        new JvmMemoryMetrics().bindTo(meters);
        new JvmGcMetrics().bindTo(meters);
        new ProcessorMetrics().bindTo(meters);
        return meters;
    }

    /** One list of settings may be given to all nodes, so those of a role that this node lacks are let pass. */
    private static void refuseUnknownSettings(NodeOptions options) {
        List<String> prefixesOfOthers = new ArrayList<>(Arrays.stream(RoleName.values())
                .filter(role -> !options.roles().contains(role))
                .map(role -> role + ".")
                .toList());
        if (!options.roles().contains(RoleName.TABLET) && !options.roles().contains(RoleName.CONTROLLER)) {
            prefixesOfOthers.add("replication.");
        }
        for (String name : options.settings().unread()) {
            if (prefixesOfOthers.stream().noneMatch(name::startsWith)) {
                throw SqlState.CONFIGURATION_ERROR.error("there is no setting " + name, "See docs/settings.md.");
            }
        }
    }

    private static void halt(String reason, Throwable cause) {
        if (MinitableException.from(cause).is(SqlState.CONFIGURATION_ERROR)) {
            LOG.error("Halting: {} ({})", reason, cause.getMessage());
        } else {
            LOG.error("Halting: {}", reason, cause);
        }
        Runtime.getRuntime().halt(HALT_STATUS);
    }

    private boolean isHealthy() {
        return !stopping && roles.stream().allMatch(Role::isHealthy);
    }

    /** Stops the roles in the order in which they depend on each other: gateway first, agent last. */
    void shutDown() {
        stopping = true;
        for (Role role : roles.reversed()) {
            try {
                role.shutDown().get(SECONDS_TO_SHUT_DOWN_A_ROLE, TimeUnit.SECONDS);
            } catch (ExecutionException | TimeoutException | InterruptedException unfinished) {
                LOG.warn("{} did not shut down cleanly: {}", role.getClass().getSimpleName(), unfinished.toString());
            }
        }
        LOG.info("Stopped. The data is in {}", folder.path());
    }
}
