package io.minitable.control.agent;

import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a node's copy of the catalog current by long polling. Its version only ever rises. */
final class CatalogFollower {
    /** Longer than the leader holds a poll. */
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(200);

    private final Loop loop;
    private final ControllerChannel controllers;
    private final List<Consumer<Catalog>> subscribers = new ArrayList<>();
    private volatile Catalog current = Catalog.EMPTY;
    private long clusterId = ClusterIdStore.NONE;
    private int pollGeneration;
    private boolean reading;
    private @Nullable CompletableFuture<Catalog> nextRead;

    CatalogFollower(Loop loop, ControllerChannel controllers) {
        this.loop = loop;
        this.controllers = controllers;
    }

    Catalog current() {
        return current;
    }

    void subscribe(Loop listenerLoop, Consumer<Catalog> listener) {
        Consumer<Catalog> subscriber = catalog -> listenerLoop.execute(() -> listener.accept(catalog));
        loop.execute(() -> {
            subscribers.add(subscriber);
            if (current.version() > 0) {
                subscriber.accept(current);
            }
        });
    }

    /** Takes a heartbeat's news. A newer version means that the poll is stuck at a paused leader, or has not begun. */
    void follow(long joinedClusterId, long leaderVersion) {
        clusterId = joinedClusterId;
        if (leaderVersion > current.version()) {
            poll(++pollGeneration);
        }
    }

    /** Callers that come while a read is in flight share the next one, which starts after all of them. */
    CompletableFuture<Catalog> refresh() {
        if (nextRead == null) {
            nextRead = new CompletableFuture<>();
        }
        CompletableFuture<Catalog> shared = nextRead;
        startRead();
        return shared;
    }

    private void startRead() {
        CompletableFuture<Catalog> result = nextRead;
        if (reading || result == null) {
            return;
        }
        reading = true;
        nextRead = null;
        controllers
                .call(ControlMethods.READ_CATALOG, request(false), READ_TIMEOUT)
                .thenApply(this::accept)
                .whenComplete((catalog, failure) -> {
                    reading = false;
                    startRead();
                    Futures.settle(result, catalog, failure);
                });
    }

    private void poll(int generation) {
        if (generation != pollGeneration) {
            return;
        }
        controllers
                .call(ControlMethods.READ_CATALOG, request(true), POLL_TIMEOUT, POLL_TIMEOUT)
                .thenApply(this::accept)
                .whenComplete((_, failure) ->
                        loop.schedule(failure == null ? Duration.ZERO : PAUSE_AFTER_FAILURE, () -> poll(generation)));
    }

    private ReadCatalogRequest request(boolean wait) {
        return ReadCatalogRequest.newBuilder()
                .setKnownVersion(current.version())
                .setWait(wait)
                .build();
    }

    private Catalog accept(ReadCatalogResponse response) {
        if (response.getClusterId() != clusterId) {
            throw new NoAnswerException("the controllers", "they have not accepted this node", false);
        }
        if (response.getCatalog().getVersion() > current.version()) {
            Catalog newer = new Catalog(response.getCatalog());
            current = newer;
            subscribers.forEach(subscriber -> subscriber.accept(newer));
        }
        return current;
    }
}
