package io.minitable.gateway.peers;

import com.google.protobuf.MessageLite;
import io.minitable.control.ControlClient;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.cluster.Cluster;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster's gateways, as the controllers list them or, while those cannot be reached, last did. Any thread may ask. */
public final class Gateways {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Rpc rpc;
    private final Cluster cluster;
    private final ControlClient controllers;
    private final String self;
    private volatile List<String> known;

    /** The replies that came, and the addresses from which none did. */
    public record Replies<R>(List<R> replies, List<String> silent) {}

    public Gateways(Environment environment, Cluster cluster) {
        this.rpc = environment.rpc();
        this.cluster = cluster;
        this.controllers = new ControlClient(environment, cluster);
        this.self = environment.self().getAddress();
        this.known = List.of(self);
    }

    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> ask(
            String address, Method<Q, R> method, Q request) {
        return rpc.call(address, method, request, TIMEOUT);
    }

    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Replies<R>> askAll(
            Method<Q, R> method, Q request) {
        return askEach(addresses(), method, request);
    }

    /** The same, but for this one. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Replies<R>> askOthers(
            Method<Q, R> method, Q request) {
        return askEach(
                addresses()
                        .thenApply(all -> all.stream()
                                .filter(address -> !address.equals(self))
                                .toList()),
                method,
                request);
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<Replies<R>> askEach(
            CompletableFuture<List<String>> asked, Method<Q, R> method, Q request) {
        return asked.thenCompose(addresses -> Futures.all(addresses.stream()
                        .map(address -> ask(address, method, request).handle((reply, _) -> Optional.ofNullable(reply)))
                        .toList())
                .thenApply(replies -> new Replies<>(
                        replies.stream().flatMap(Optional::stream).toList(),
                        IntStream.range(0, replies.size())
                                .filter(index -> replies.get(index).isEmpty())
                                .mapToObj(addresses::get)
                                .toList())));
    }

    private CompletableFuture<List<String>> addresses() {
        if (!cluster.hearsControllers()) {
            return CompletableFuture.completedFuture(known);
        }
        return controllers
                .listNodes()
                .thenApply(this::remember)
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> known);
    }

    private List<String> remember(List<NodeListing> nodes) {
        Stream<String> listed = nodes.stream()
                .filter(node -> !node.getState().equals("gone"))
                .map(NodeListing::getNode)
                .filter(node -> node.getRolesList().contains(NodeRole.GATEWAY))
                .map(node -> node.getNode().getAddress());
        known = Stream.concat(Stream.of(self), listed).distinct().toList();
        return known;
    }
}
