package io.minitable.node;

import com.google.common.base.Throwables;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.minitable.control.ControllerRole;
import io.minitable.control.agent.CopyCheck;
import io.minitable.control.agent.Fitness;
import io.minitable.control.agent.NodeAgent;
import io.minitable.control.agent.NodeMemory;
import io.minitable.core.Build;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.GatewayRole;
import io.minitable.node.console.Console;
import io.minitable.protocol.CatalogState;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.RestartNeeded;
import io.minitable.rpc.Role;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.OlderNodes;
import io.minitable.rpc.cluster.Versions;
import io.minitable.rpc.net.ProcessEnvironment;
import io.minitable.sample.SampleRole;
import io.minitable.tablet.TabletRole;
import io.minitable.tablet.storage.StoreException;
import io.minitable.vector.heap.Heap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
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
    private static final Duration SPACE_INTERVAL = Duration.ofSeconds(1);

    private final DataFolder folder;
    private final SequencedMap<String, Role> roles;
    private final Health health;
    private final NodeAgent agent;

    private Node(DataFolder folder, SequencedMap<String, Role> roles, Health health, NodeAgent agent) {
        this.folder = folder;
        this.roles = roles;
        this.health = health;
        this.agent = agent;
    }

    static Node start(NodeOptions options) throws IOException {
        options.requireFreePorts();
        // Before anything in the folder is touched.
        CatalogState remembered = NodeMemory.in(options.dataDir()).catalog();
        boolean remembersOldVersion = remembered.getVersion() != 0 && Versions.isTooOld(remembered.getClusterVersion());
        if (remembered.getVersion() != 0 && !remembersOldVersion) {
            Versions.requireAdmitted(remembered.getClusterVersion());
        }
        DataFolder folder = DataFolder.open(
                options.dataDir(), options.name(), options.address().toString());
        NativeLibraries.chooseFolder(folder.path());
        PrometheusMeterRegistry meters = newMeters(folder.path());
        ProcessEnvironment environment =
                ProcessEnvironment.start(folder.self(), options.settings(), meters, Node::halt);
        Heap.reclaimFrom(environment.memory().caches());
        boolean awaitsRaise = remembersOldVersion || folder.hadFirstFormat();
        if (awaitsRaise) {
            requireNoOldController(environment, options.controllers());
        }
        folder.markFormat();
        environment.listen(options.listenOn(options.address().port()));
        Health health = new Health();
        HttpServer http = HttpPort.open(options, environment.certificates(), health);

        // The busiest role shares the I/O thread, and each of the others has a loop of its own.
        RoleName busiest = options.roles().contains(RoleName.TABLET)
                ? RoleName.TABLET
                : options.roles().iterator().next();
        NodeAgent agent = NodeAgent.start(
                environment,
                options.controllers(),
                options.roles().stream().map(RoleName::toMessage).toList(),
                folder.path());
        CopyCheck copies = new CopyCheck(environment, agent);
        if (!options.roles().equals(Set.of(RoleName.GATEWAY))) {
            watchData(environment, copies, agent.fitness(), folder);
        }
        SequencedMap<String, Role> roles = new LinkedHashMap<>(Map.of("link to the controllers", agent));
        for (RoleName role : EnumSet.copyOf(options.roles())) {
            if (awaitsRaise && role != RoleName.CONTROLLER) {
                awaitRaise(environment.loop(), agent);
            }
            ProcessEnvironment own = role == busiest ? environment : environment.withNewLoop(role.toString());
            own.reportLoopDelays(role.toString());
            roles.put(role + " role", startRole(role, own, agent, folder.of(role)));
        }
        options.refuseUnknownSettings();

        HttpPort.serveMetrics(http, meters);
        if (options.roles().contains(RoleName.GATEWAY)) {
            Console.serve(http, environment, agent, options.listenOn(options.sqlPort()));
        }
        health.noteStarted(roles, copies, agent.fitness());
        LOG.info("Node {} started as {} at {}", options.name(), options.roles(), options.address());
        return new Node(folder, roles, health, agent);
    }

    /** One that this release can talk to says itself whether the cluster version is still too old, in its answer to a heartbeat. */
    private static void requireNoOldController(Environment environment, List<String> controllers) {
        Futures.await(OlderNodes.refusal(environment, controllers, build -> !Build.CURRENT.canTalkTo(build)))
                .ifPresent(refusal -> {
                    throw refusal;
                });
    }

    /** Only a controller opens data of too old a cluster version. The other roles wait for a catalog, since none of such a version is taken. */
    private static void awaitRaise(Loop loop, NodeAgent agent) {
        if (agent.catalog().version() == 0) {
            LOG.info("Waiting for the controllers to raise the cluster version to {}", Build.CURRENT.oldest());
            CompletableFuture<Catalog> first = new CompletableFuture<>();
            agent.onCatalog(loop, first::complete);
            var _ = Futures.await(first);
        }
    }

    private static void watchData(Environment environment, CopyCheck copies, Fitness fitness, DataFolder folder) {
        Worker disk = environment.newWorker("data-folder", 1);
        var _ = copies.awaitRebuilt(folder.isNewDisk()).thenCompose(_ -> disk.run(folder::noteRebuilt));
        watchFreeSpace(environment.loop(), disk, fitness, folder.path());
    }

    private static void watchFreeSpace(Loop loop, Worker disk, Fitness fitness, Path folder) {
        disk.run(() -> fitness.noteFreeBytes(folder.toFile().getUsableSpace()))
                .whenComplete(
                        (_, _) -> loop.schedule(SPACE_INTERVAL, () -> watchFreeSpace(loop, disk, fitness, folder)));
    }

    private static Role startRole(RoleName role, ProcessEnvironment environment, NodeAgent agent, Path dataDir) {
        return Futures.await(CompletableFuture.supplyAsync(
                () -> switch (role) {
                    case CONTROLLER -> ControllerRole.start(environment, agent, dataDir);
                    case TABLET -> TabletRole.start(environment, agent, dataDir);
                    case SAMPLE -> SampleRole.start(environment, agent, dataDir);
                    case GATEWAY -> GatewayRole.start(environment, agent, dataDir, environment.certificates());
                },
                environment.loop()));
    }

    private static PrometheusMeterRegistry newMeters(Path dataDir) {
        PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        // Prometheus's own linter rejects these two names.
        meters.config()
                .meterFilter(MeterFilter.deny(
                        id -> Set.of("process.cpu.time", "system.cpu.count").contains(id.getName())));
        new JvmMemoryMetrics().bindTo(meters);
        new JvmGcMetrics().bindTo(meters);
        new ProcessorMetrics().bindTo(meters);
        new DiskSpaceMetrics(dataDir.toFile()).bindTo(meters);
        return meters;
    }

    private static void halt(String reason, Throwable cause) {
        if (Throwables.getCausalChain(cause).stream().anyMatch(Node::endsWithARestart)) {
            LOG.error("Starting again, to recover from the log: {}", reason);
            Restart.inPlace();
        } else if (MinitableException.comesFromFullDisk(cause)) {
            LOG.error("Halting: {}, because the disk is full. Free some space, and start the node again", reason);
        } else if (MinitableException.from(cause).is(SqlState.CONFIGURATION_ERROR)) {
            LOG.error("Halting: {} ({})", reason, cause.getMessage());
        } else {
            LOG.error("Halting: {}", reason, cause);
        }
        Runtime.getRuntime().halt(HALT_STATUS);
    }

    /** A store that is being opened waits for its read errors to pass. */
    private static boolean endsWithARestart(Throwable cause) {
        return cause instanceof RestartNeeded
                || (cause instanceof StoreException failure && failure.kind() == StoreException.Kind.UNREADABLE);
    }

    /** Stops the roles in the order in which they depend on each other: gateway first, agent last. Says whether all stopped cleanly. */
    boolean shutDown() {
        health.noteStopping();
        LOG.info("Stopping, and handing over what it leads");
        boolean clean = true;
        for (Map.Entry<String, Role> role : roles.reversed().entrySet()) {
            clean &= succeeds(role.getValue().shutDown(), "The " + role.getKey() + " did not shut down cleanly");
        }
        if (clean) {
            var _ = succeeds(agent.sayFarewell(), "The controllers were not told that this gateway has stopped");
        }
        LOG.info("Stopped. The data is in {}", folder.path());
        return clean;
    }

    private static boolean succeeds(CompletableFuture<Void> step, String complaint) {
        try {
            step.get(SECONDS_TO_SHUT_DOWN_A_ROLE, TimeUnit.SECONDS);
            return true;
        } catch (ExecutionException | TimeoutException | InterruptedException unfinished) {
            LOG.warn("{}: {}", complaint, unfinished.toString());
            return false;
        }
    }
}
