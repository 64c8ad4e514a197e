package io.minitable.rpc.cluster;

import io.minitable.core.ClusterVersion;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a node knows of its cluster. Any thread may ask. */
public interface Cluster {
    /** Random, fixed when the cluster was founded, and never shown to SQL clients. Known once there is a catalog. */
    long id();

    /** The newest catalog that has reached this node; {@link Catalog#EMPTY} before the first. */
    Catalog catalog();

    /** What this node may send and store. It never falls, and it is known from the node's start if the node has had a catalog before. */
    default ClusterVersion version() {
        return catalog().clusterVersion();
    }

    /** Tells the listener, on its loop, of the present catalog if there is one and then of newer ones, in order. */
    void onCatalog(Loop loop, Consumer<Catalog> listener);

    /** A catalog that holds every change made before this call. Afterwards {@link #catalog} is at least as new. */
    CompletableFuture<Catalog> refreshCatalog();

    /**
     * On a gateway, completes once {@link #catalog} is sure to hold every change of a name's or a role's meaning that has
     * been reported done. It is complete at once as a rule, and never while the node is cut off from nearly all others.
     */
    CompletableFuture<Void> catalogVouchedFor();

    /** On a gateway, the tablets that it has promised to keep off, since they are being forced. Any thread may ask. */
    default List<Long> shunnedTabletIds() {
        return List.of();
    }

    /** On a tablet server, whether it is sure that no force of the tablet has been reported done. */
    default boolean mayServe(long tabletId) {
        return true;
    }

    /** On a tablet server, the addresses of the others as it last heard them, even before a restart. */
    default List<String> otherTabletServers() {
        return List.of();
    }

    /** False from a heartbeat that no controller answered until one is answered. Any thread may ask. */
    boolean hearsControllers();

    /** Whether the controllers last said that the operator has drained this node, or is draining it. */
    boolean isDraining();

    /** Has the controllers treat this node as silent for as long as its disk has hung. Any thread must be able to ask that. */
    void countAsSilentFor(Supplier<Duration> hungFor);

    /** Has the controllers remember what this server has mounted at each folder for backups. */
    default void describeBackupDisks(Map<String, String> disksByFolder) {}

    /** Keeps a drain of this node from ending while the condition holds. Any thread must be able to ask it. */
    void holdDrainWhile(BooleanSupplier maySetMoreAside);

    ClusterClock clock();

    /** The time by which to end a life of this length: the given one, unless it is too far past the {@link MeasuredDate}. */
    default long believedMicros(long nowMicros, long lifeMicros) {
        return nowMicros - MeasuredDate.doubtedMicros(nowMicros - clock().measuredDateMicros(), lifeMicros);
    }

    /** On a gateway that has a zone, the sample servers of that zone. */
    default Set<Long> nearNodeIds() {
        return Set.of();
    }

    /** Where to find the controllers, for a {@link ControllerChannel}. */
    List<String> controllerAddresses();
}
