package io.minitable.control.agent;

import io.minitable.core.MinitableException;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.cluster.Versions;
import io.minitable.rpc.methods.ControlMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's copy of the catalog current by long polling, and on its disk. Its version only ever rises, and it takes
 * none from controllers that have forgotten the one before.
 */
final class CatalogFollower {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFollower.class);

    /** Longer than the leader holds a poll. */
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SAVE_PATIENCE = Duration.ofSeconds(2);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(200);

    private final long nodeId;
    private final Loop loop;
    private final ControllerChannel controllers;
    private final List<Consumer<Catalog>> subscribers = new ArrayList<>();
    private volatile Catalog current = Catalog.EMPTY;
    private final NodeMemory memory;
    private final Worker disk;
    private final SettingsFollower settings;
    private volatile CatalogState remembered;
    private CompletableFuture<Void> saved = Futures.done();
    private long savedVersion;
    private long unsavedVersion;
    private long clusterId = NodeMemory.NO_CLUSTER;
    private final CompletableFuture<Void> joined = new CompletableFuture<>();
    private int pollGeneration;
    private boolean reading;
    private @Nullable CompletableFuture<Catalog> nextRead;

    CatalogFollower(
            long nodeId,
            Loop loop,
            ControllerChannel controllers,
            NodeMemory memory,
            Worker disk,
            SettingsFollower settings)
            throws IOException {
        this.nodeId = nodeId;
        this.memory = memory;
        this.disk = disk;
        this.remembered = memory.catalog();
        this.savedVersion = remembered.getVersion();
        this.loop = loop;
        this.controllers = controllers;
        this.settings = settings;
        settings.follow(remembered);
    }

    Catalog current() {
        return current;
    }

    /** The last catalog that this node had. Of one from before a restart only the settings are used, since it may be any age. */
    CatalogState remembered() {
        return remembered;
    }

    boolean isSaved() {
        return savedVersion == remembered.getVersion();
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
        Futures.complete(joined);
        if (saved.isDone() && !isSaved()) {
            remember(remembered);
        }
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
                .thenCompose(response -> within(joined, READ_TIMEOUT).thenApply(_ -> accept(response)))
                .thenCompose(catalog -> within(saved, SAVE_PATIENCE).thenApply(_ -> catalog))
                .whenComplete((catalog, failure) -> {
                    reading = false;
                    startRead();
                    Futures.settle(result, catalog, failure);
                });
    }

    /** The controllers may answer a command of this node before its first heartbeat, and its disk may hang. */
    private CompletableFuture<?> within(CompletableFuture<?> awaited, Duration patience) {
        return awaited.isDone() ? awaited : CompletableFuture.anyOf(awaited, loop.after(patience));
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

    ReadCatalogRequest request(boolean wait) {
        return ReadCatalogRequest.newBuilder()
                .setKnownVersion(current.version())
                .setWait(wait)
                .setNodeId(nodeId)
                .setSavedVersion(wait ? 0 : savedVersion)
                .build();
    }

    Catalog accept(ReadCatalogResponse response) {
        if (response.getClusterId() != clusterId) {
            throw new NoAnswerException("the controllers", "they have not accepted this node", false);
        }
        if (response.getCatalog().getVersion() > current.version()) {
            Versions.requireAdmitted(response.getCatalog().getClusterVersion());
            Catalog newer = current.followedBy(response.getCatalog());
            if (!newer.accountsFor(remembered.getVersion())) {
                throw new NoAnswerException("the controllers", "they have forgotten this node's catalog", false);
            }
            // Before the version, which tells the controllers that this node uses them.
            settings.follow(newer.state());
            current = newer;
            remember(newer.state());
            subscribers.forEach(subscriber -> subscriber.accept(newer));
        }
        return current;
    }

    /** A full disk must not keep the node from following the catalog, and the other nodes remember it too. */
    private void remember(CatalogState newer) {
        remembered = newer;
        saved = saved.thenCompose(_ -> newer.getVersion() < remembered.getVersion()
                        ? Futures.done()
                        : disk.run(() -> memory.saveCatalog(newer)).thenRun(() -> confirmSaved(newer)))
                .exceptionallyCompose(failure -> {
                    if (unsavedVersion != newer.getVersion()) {
                        unsavedVersion = newer.getVersion();
                        LOG.warn(
                                "The catalog cannot be saved, and will be tried again: {}",
                                MinitableException.from(failure).getMessage());
                    }
                    return Futures.done();
                });
    }

    /** A change may be waiting for that, and the read tells the controllers sooner than the next heartbeat. */
    private void confirmSaved(CatalogState state) {
        savedVersion = state.getVersion();
        var _ = refresh();
    }
}
