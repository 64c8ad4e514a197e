package io.minitable.control.agent;

import static io.minitable.control.agent.Moment.isYoungerThan;

import io.minitable.core.MinitableException;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Worker;
import io.minitable.rpc.methods.ControlMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A tablet server's assurance that it knows of every force that has been reported done. It comes from a heartbeat or, since writes
 * must do without the controllers, from the catalogs of a quorum of tablet servers. A force is reported done only once all
 * servers in reach have heard of it, and this lease has run out. So fewer than a quorum that are cut off have stopped by then.
 */
public final class ServingLease {
    private static final Logger LOG = LoggerFactory.getLogger(ServingLease.class);

    /** Counted from before the question. */
    public static final Duration LENGTH = Duration.ofSeconds(6);

    /** By then the controllers are late, and the other servers are asked. */
    private static final Duration WITNESS_AGE = Duration.ofSeconds(2);

    /** In a large cluster a majority would be dear to ask. */
    private static final int MAX_QUORUM = 5;

    /** With fewer, a tablet's majority is the cluster's too. */
    private static final int LEAST_SERVERS = 4;

    /** An accepted heartbeat, which counts once this node has the catalog that the leader had. */
    private record Heard(Moment asked, long catalogVersion) {}

    private final Environment environment;
    private final CatalogFollower catalog;
    private final NodeMemory memory;
    private final Worker disk;
    private final LongSupplier clusterId;
    private final Canvass canvass;
    private final Set<Long> abandonedTabletIds = ConcurrentHashMap.newKeySet();
    private long knownVersion;
    private List<String> savedServers;
    private @Nullable Heard heard;
    private volatile List<String> otherServers = List.of();
    private volatile int quorum;
    private volatile @Nullable Moment start;

    ServingLease(
            Environment environment, CatalogFollower catalog, NodeMemory memory, Worker disk, LongSupplier clusterId)
            throws IOException {
        this.environment = environment;
        this.catalog = catalog;
        this.memory = memory;
        this.disk = disk;
        this.clusterId = clusterId;
        this.canvass = new Canvass(
                environment, ControlMethods.WITNESS_FORCES, (_, response) -> hear(response), this::extendByQuorum);
        this.savedServers = memory.tabletServers();
        setServers(savedServers);
        learn(catalog.remembered());
    }

    /** How many of so many tablet servers have to reach each other, or 0 if they need no lease. */
    public static int quorumOf(int servers) {
        return servers < LEAST_SERVERS ? 0 : Math.min(servers / 2 + 1, MAX_QUORUM);
    }

    static ReadCatalogResponse onlyForces(ReadCatalogResponse whole) {
        CatalogState.Builder forces =
                CatalogState.newBuilder().setVersion(whole.getCatalog().getVersion());
        whole.getCatalog().getTablesList().stream()
                .filter(table -> table.getAbandonedTabletIdsCount() > 0)
                .forEach(
                        table -> forces.addTablesBuilder().addAllAbandonedTabletIds(table.getAbandonedTabletIdsList()));
        return whole.toBuilder().setCatalog(forces).build();
    }

    void keepRenewing() {
        environment.loop().every(Canvass.TICK, this::renew);
        catalog.subscribe(environment.loop(), _ -> extendByControllers());
    }

    /** They are saved, since the node may restart without the controllers. */
    void setServers(List<String> addresses) {
        quorum = quorumOf(addresses.size());
        otherServers = addresses.stream()
                .filter(address -> !address.equals(environment.self().getAddress()))
                .toList();
        canvass.setWitnesses(otherServers);
        if (!addresses.equals(savedServers)) {
            savedServers = addresses;
            disk.run(() -> memory.saveTabletServers(addresses)).whenComplete((_, failure) -> {
                if (failure != null) {
                    LOG.warn(
                            "The list of tablet servers cannot be saved: {}",
                            MinitableException.from(failure).getMessage());
                }
            });
        }
    }

    List<String> otherServers() {
        return otherServers;
    }

    void hearControllers(Moment asked, long catalogVersion) {
        heard = new Heard(asked, catalogVersion);
        extendByControllers();
    }

    /** Any thread may ask. */
    boolean covers(long tabletId) {
        return (quorum == 0 || isYoungerThan(start, LENGTH))
                && (abandonedTabletIds.isEmpty() || !abandonedTabletIds.contains(tabletId));
    }

    private void renew() {
        if (quorum == 0 || isYoungerThan(start, WITNESS_AGE)) {
            canvass.rest();
        } else {
            canvass.ask(ReadCatalogRequest.newBuilder()
                    .setKnownVersion(knownVersion)
                    .build());
        }
    }

    private boolean hear(ReadCatalogResponse response) {
        boolean isOwn = response.getClusterId() == clusterId.getAsLong();
        if (isOwn) {
            learn(response.getCatalog());
        }
        return isOwn;
    }

    private void learn(CatalogState state) {
        if (state.getVersion() > knownVersion) {
            knownVersion = state.getVersion();
            state.getTablesList().forEach(table -> abandonedTabletIds.addAll(table.getAbandonedTabletIdsList()));
        }
    }

    private void extendByControllers() {
        learn(catalog.remembered());
        if (heard != null && catalog.remembered().getVersion() >= heard.catalogVersion) {
            start = heard.asked.orLater(start);
        }
    }

    private void extendByQuorum() {
        canvass.answeredBy(quorum - 1).ifPresent(from -> start = from.orLater(start));
    }
}
