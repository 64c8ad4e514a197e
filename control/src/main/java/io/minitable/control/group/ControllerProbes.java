package io.minitable.control.group;

import io.minitable.control.agent.NodeAgent;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControllerLog;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ProbeControllerResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.Rpc;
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
    private static final Duration TIMEOUT = Duration.ofMillis(500);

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

    /** The cluster that has accepted this data folder, or 0. */
    long folderClusterId() {
        return agent.id();
    }

    /** The answers of these controllers that came in time. */
    public static CompletableFuture<List<ProbeControllerResponse>> ask(Rpc rpc, List<String> addresses) {
        List<CompletableFuture<Optional<ProbeControllerResponse>>> calls = addresses.stream()
                .map(address -> rpc.call(address, PROBE, Empty.getDefaultInstance(), TIMEOUT)
                        .handle((answer, _) -> Optional.ofNullable(answer)))
                .toList();
        return Futures.all(calls)
                .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
    }
}
