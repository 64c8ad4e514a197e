package io.minitable.sample.replica;

import com.google.common.collect.Comparators;
import io.minitable.core.Micros;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sample.replica.ShardReplica.Assignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps the replicas on this server the same as those that the catalog gives it, and frees all others. */
final class Replicas {
    /** A replica that is further behind its table's watermark cannot stand in for its twin. */
    private static final long MAX_LAG_MICROS = 2 * Micros.PER_SECOND;

    private static final int DISK_THREADS = 2;
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** A replica that has moved away stays this long, for the queries that were planned before. */
    private static final Duration LINGER = Duration.ofSeconds(10);

    /** Which replicas are behind their watermarks. Arrivals are those that were assigned here later, and have yet to catch up once. */
    enum Lag {
        NONE,
        ARRIVALS,
        IN_SERVICE
    }

    private final Environment environment;
    private final ShardStorage storage;
    private final Worker worker;
    private final SampleMeters meters;
    private final HistoryCheck check;
    private final Imports imports;
    private final SortedMap<Long, ShardReplica> replicas = new TreeMap<>();
    private final Map<Long, Long> leftAtNanos = new HashMap<>();
    private final Set<Long> onceCurrentIds = new HashSet<>();
    private boolean wereAllCurrent;
    private final Set<Long> keptIds = new HashSet<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private @Nullable Catalog catalog;
    private boolean hasListedFiles;
    private boolean stopped;

    Replicas(Environment environment, ShardStorage storage, SampleMeters meters, HistoryCheck check) {
        this.environment = environment;
        this.storage = storage;
        this.meters = meters;
        this.check = check;
        this.imports = new Imports(environment, storage, meters);
        this.worker = environment.newBackgroundWorker("sample-disk", DISK_THREADS);
    }

    void start() {
        environment.loop().every(RETRY, this::reconcile);
        worker.call(storage.files()::shards).thenAccept(onDisk -> {
            onDisk.forEach(this::replica);
            hasListedFiles = true;
        });
    }

    void follow(Catalog newer) {
        catalog = newer;
        reconcile();
    }

    /** Runs the listener whenever a floor or a frontier may have moved. */
    void onChange(Runnable listener) {
        listeners.add(listener);
    }

    void changed() {
        listeners.forEach(Runnable::run);
    }

    @Nullable
    ShardReplica find(long shardId) {
        return replicas.get(shardId);
    }

    Collection<ShardReplica> all() {
        return replicas.values();
    }

    /** There is none once it knows what it should hold, and holds all of that in every ready band, nearly up to the watermarks. */
    Lag lag(LongFunction<OptionalLong> watermarks) {
        onceCurrentIds.retainAll(replicas.keySet());
        Lag worst = catalog == null ? Lag.IN_SERVICE : Lag.NONE;
        for (ShardReplica replica : replicas.values()) {
            Assignment assignment = replica.assignment();
            if (assignment == null || leftAtNanos.containsKey(replica.shardId())) {
                // One that lingers is sent no changes.
                onceCurrentIds.remove(replica.shardId());
            } else if (replica.reaches(
                    watermarks.apply(assignment.table().id()).orElse(Long.MAX_VALUE) - MAX_LAG_MICROS)) {
                onceCurrentIds.add(replica.shardId());
            } else {
                worst = Comparators.max(
                        worst,
                        wereAllCurrent && !onceCurrentIds.contains(replica.shardId()) ? Lag.ARRIVALS : Lag.IN_SERVICE);
            }
        }
        wereAllCurrent |= worst == Lag.NONE;
        return worst;
    }

    /** Whether some store may yet be set aside for a lost history. A damaged one does not count, since a failing disk may never move it. */
    boolean mayHoldLastCopies() {
        return !hasListedFiles
                || replicas.values().stream()
                        .map(ShardReplica::history)
                        .anyMatch(history -> history == null
                                || (history.defect() == Defect.NONE
                                        ? !history.isHandedOver()
                                        : history.defect() != Defect.DAMAGED));
    }

    CompletableFuture<Void> shutDown() {
        stopped = true;
        return Futures.all(
                        replicas.values().stream().map(ShardReplica::shutDown).toList())
                .thenCompose(_ -> worker.run(storage::close));
    }

    private void reconcile() {
        if (catalog == null || stopped) {
            return;
        }
        SortedMap<Long, Assignment> wanted = assignments(catalog);
        wanted.keySet().forEach(this::replica);
        for (ShardReplica replica : replicas.values()) {
            Assignment assignment = wanted.get(replica.shardId());
            if (assignment != null || !lingers(replica, catalog)) {
                leftAtNanos.remove(replica.shardId());
                if (assignment == null && catalog.keepsShard(replica.shardId()) && keptIds.add(replica.shardId())) {
                    replica.condemn(Defect.LOST_HISTORY);
                }
                replica.assign(assignment);
            }
        }
        replicas.values().removeIf(ShardReplica::isGone);
    }

    private SortedMap<Long, Assignment> assignments(Catalog from) {
        SortedMap<Long, Assignment> assignments = new TreeMap<>();
        long self = environment.self().getId();
        for (Catalog.Table table : from.tables()) {
            for (ShardDescriptor shard : table.descriptor().getShardsList()) {
                if (table.descriptor().getBandsCount() > 0
                        && shard.getReplicasList().stream().anyMatch(node -> node.getId() == self)) {
                    assignments.put(shard.getId(), Assignment.of(table, shard, from.version()));
                }
            }
        }
        return assignments;
    }

    private boolean lingers(ShardReplica replica, Catalog now) {
        Assignment former = replica.assignment();
        if (former == null
                || now.table(former.table().id())
                        .filter(table -> table.descriptor().getBandsCount() > 0)
                        .isEmpty()) {
            return false;
        }
        long nowNanos = environment.loop().nanoTime();
        return nowNanos - leftAtNanos.computeIfAbsent(replica.shardId(), _ -> nowNanos) < LINGER.toNanos();
    }

    private ShardReplica replica(long shardId) {
        return replicas.computeIfAbsent(
                shardId, id -> new ShardReplica(id, storage, worker, meters, check, imports, this::changed));
    }
}
