package io.minitable.control.group;

import com.google.protobuf.MessageLite;
import io.minitable.control.agent.NodeAgent;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControllerLog;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ProbeControllerResponse;
import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Asks the controllers about themselves, and answers such questions. It works without a leader. */
public final class ControllerProbes {
    private static final Method<Empty, ProbeControllerResponse> PROBE =
            Method.live("control.probe", Empty.parser(), ProbeControllerResponse.parser());
    public static final Duration TIMEOUT = Duration.ofMillis(500);

    private final Environment environment;
    private final List<String> addresses;
    private final NodeAgent agent;

    public ControllerProbes(Environment environment, NodeAgent agent) {
        this.environment = environment;
        this.addresses =
                agent.controllerAddresses().stream().sorted().distinct().toList();
        this.agent = agent;
        if (addresses.size() != 1 && addresses.size() != 3) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "--join must list three controllers, or one, and lists " + addresses);
        }
        if (!addresses.contains(environment.self().getAddress())) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "this controller's address, " + environment.self().getAddress() + ", is not in --join " + addresses,
                    "Write it the same way in both.");
        }
    }

    /** Sorted. */
    List<String> addresses() {
        return addresses;
    }

    /** Starts answering, once the disk has been read. A folder that has lost only its log still has a history. */
    void serve(BooleanSupplier hasHistory, Supplier<Optional<ControllerLog>> log) {
        environment.rpc().serve(PROBE, _ -> {
            ProbeControllerResponse.Builder self =
                    describeSelf().setHasHistory(hasHistory.getAsBoolean() || agent.belongsToCluster());
            log.get().ifPresent(self::setLog);
            return CompletableFuture.completedFuture(self.build());
        });
    }

    ProbeControllerResponse.Builder describeSelf() {
        ProbeControllerResponse.Builder self = ProbeControllerResponse.newBuilder()
                .setNode(environment.self())
                .addAllAddresses(addresses)
                .setWallClockMicros(environment.wallClockMicros());
        agent.clock().upperBound().ifPresent(self::setClock);
        return self;
    }

    /** The answers that came in time, this controller's among them, in the order of the addresses. */
    CompletableFuture<List<ProbeControllerResponse>> askAll() {
        return ask(environment.rpc(), addresses);
    }

    CompletableFuture<List<ProbeControllerResponse>> askOthers() {
        String own = environment.self().getAddress();
        return ask(
                environment.rpc(),
                addresses.stream().filter(address -> !address.equals(own)).toList());
    }

    /** The answers of these tablet servers that came in time, without their catalogs. */
    CompletableFuture<List<ReadCatalogResponse>> askServers(List<String> tabletServers) {
        ReadCatalogRequest request =
                ReadCatalogRequest.newBuilder().setKnownVersion(Long.MAX_VALUE).build();
        return askEach(environment.rpc(), tabletServers, ControlMethods.WITNESS_CATALOG, request)
                .thenApply(answers -> answers.stream()
                        .filter(answer -> answer.getClusterId() == agent.id())
                        .toList());
    }

    boolean knowsCluster() {
        return agent.belongsToCluster();
    }

    /** The folder's, if it has one. Otherwise a log that was copied before its first command has to come to the same id again. */
    long clusterId(List<NodeRef> founders) {
        long sum = founders.stream().mapToLong(NodeRef::getId).sum();
        return knowsCluster() ? agent.id() : Math.max(1, sum & Long.MAX_VALUE);
    }

    CompletableFuture<Void> saveClusterId(long clusterId) {
        return agent.join(clusterId);
    }

    /** The answers of these controllers that came in time. */
    public static CompletableFuture<List<ProbeControllerResponse>> ask(Rpc rpc, List<String> addresses) {
        return askEach(rpc, addresses, PROBE, Empty.getDefaultInstance());
    }

    private static <Q extends MessageLite, R extends MessageLite> CompletableFuture<List<R>> askEach(
            Rpc rpc, List<String> addresses, Method<Q, R> method, Q request) {
        List<CompletableFuture<Optional<R>>> calls = addresses.stream()
                .map(address ->
                        rpc.call(address, method, request, TIMEOUT).handle((answer, _) -> Optional.ofNullable(answer)))
                .toList();
        return Futures.all(calls)
                .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
    }
}
