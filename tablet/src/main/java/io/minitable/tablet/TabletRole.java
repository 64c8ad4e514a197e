package io.minitable.tablet;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.minitable.core.Locality;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletServerReport;
import io.minitable.replication.ReplicationHost;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.disk.FileDisk;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Role;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.api.LocalTablets;
import io.minitable.tablet.backup.BackupService;
import io.minitable.tablet.commit.CommitRecovery;
import io.minitable.tablet.forward.Forwarder;
import io.minitable.tablet.query.TabletQueryService;
import io.minitable.tablet.replica.Abandonments;
import io.minitable.tablet.replica.AsideFolder;
import io.minitable.tablet.replica.ChangeLogTrimmer;
import io.minitable.tablet.replica.LeaderChecks;
import io.minitable.tablet.replica.Merger;
import io.minitable.tablet.replica.Recollections;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.replica.StoreKeeper;
import io.minitable.tablet.replica.TabletSettings;
import io.minitable.tablet.server.AdminService;
import io.minitable.tablet.server.CommitService;
import io.minitable.tablet.server.CommittedTablets;
import io.minitable.tablet.server.DefaultEngine;
import io.minitable.tablet.server.FenceLifter;
import io.minitable.tablet.server.Loads;
import io.minitable.tablet.server.PartGauges;
import io.minitable.tablet.server.PinService;
import io.minitable.tablet.server.ReadService;
import io.minitable.tablet.server.Reporter;
import io.minitable.tablet.server.Takeovers;
import io.minitable.tablet.server.Ticker;
import io.minitable.tablet.server.WarmUp;
import io.minitable.tablet.server.WriteService;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Overrun;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.rocks.RocksStore;
import io.minitable.tablet.sweep.DeleteService;
import io.minitable.tablet.sweep.Expirer;
import io.minitable.tablet.sweep.Filters;
import io.minitable.tablet.sweep.Sweeper;
import io.minitable.tablet.tail.TailService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A tablet server, put together. */
public final class TabletRole implements Role {
    private static final Duration HAND_OVER_TIME = Duration.ofSeconds(3);
    private static final Duration HAND_OVER_POLL = Duration.ofMillis(50);

    private final Environment environment;
    private final ClusterClock clock;
    private final Cluster cluster;
    private final StoreKeeper keeper;
    private final Replicas replicas;
    private final Loads loads;
    private final ReplicationHost<List<WriteResult>> host;
    private final Abandonments abandonments;
    private final Recollections recollections;
    private final Merger merger;
    private final Ticker ticker;
    private final WarmUp warmUp;
    private final long bootId;
    private volatile boolean healthy;
    private volatile boolean healthyButForArrivals;
    private volatile String trouble = Role.super.trouble();
    private boolean stopping;
    private Runnable stopReporting = () -> {};

    private TabletRole(
            Environment environment,
            Cluster cluster,
            Disk log,
            Store store,
            AsideFolder aside,
            TabletSettings settings) {
        this.environment = environment;
        this.cluster = cluster;
        clock = cluster.clock();
        keeper = new StoreKeeper(environment, store, settings);
        replicas = new Replicas(environment, cluster, keeper, settings);
        loads = new Loads(environment, replicas, keeper.store(), settings.mergeBytes());
        host = ReplicationHost.start(environment, "tablet", log, replicas);
        ticker = new Ticker(environment.loop(), cluster, replicas, host, settings);
        host.watchForStalls();
        replicas.writeWindow().allowFor(host::unloadedCommitNanos);
        abandonments = new Abandonments(environment, replicas, keeper, host, aside);
        recollections = new Recollections(environment, cluster, replicas, keeper, abandonments);
        recollections.start();
        merger = new Merger(environment, cluster, replicas, host, abandonments, settings);
        merger.start();
        abandonments.start(cluster);
        host.useArbiters("control", () -> Maps.toMap(cluster.controllerAddresses(), Locality::ofAddress));
        warmUp = new WarmUp(environment.loop(), settings.tick(), !host.groups().isEmpty());
        bootId = environment.random().nextLong() | 1;
    }

    /** Starts on real files. Call it on the loop, which it blocks while it recovers them. */
    public static TabletRole start(Environment environment, Cluster cluster, Path dataDir) {
        Store store = new RocksStore(
                dataDir.resolve("store"),
                TabletSettings.read(environment.settings()).store());
        EngineWorkers workers = TabletQueryService.workers(environment, dataDir.resolve("query"));
        TabletRole role = start(
                environment,
                cluster,
                new FileDisk(dataDir.resolve("log")),
                store,
                AsideFolder.at(dataDir.resolve("aside")),
                DefaultEngine.in(workers, environment),
                Filters.in(workers));
        BackupService.start(environment, cluster, role.tablets());
        cluster.holdDrainWhile(role.replicas.pins()::holdsDrain);
        role.serveTails();
        TabletQueryService.start(
                environment,
                role.tablets(),
                workers,
                role.keeper::readsHang,
                tabletId -> role.loads.recordReads(tabletId, 1));
        return role;
    }

    void serveTails() {
        TailService.start(environment, cluster, replicas, keeper.store());
    }

    /** Starts on any disk and store, such as their twins in memory, and without exact queries. */
    public static TabletRole start(Environment environment, Cluster cluster, Disk log, Store store, AsideFolder aside) {
        return start(environment, cluster, log, store, aside, DefaultEngine.NONE, Filters.NONE);
    }

    private static TabletRole start(
            Environment environment,
            Cluster cluster,
            Disk log,
            Store store,
            AsideFolder aside,
            DefaultEngine engine,
            Filters filters) {
        TabletSettings settings = TabletSettings.read(environment.settings());
        TabletRole role = new TabletRole(environment, cluster, log, store, aside, settings);
        role.serve(cluster, settings, engine, filters);
        return role;
    }

    private void serve(Cluster cluster, TabletSettings settings, DefaultEngine engine, Filters filters) {
        new WriteService(environment, cluster, replicas, loads, engine, this::isDiskFull, settings).serve();
        new ReadService(environment, cluster, replicas, loads).serve();
        var sweeper = new Sweeper(environment);
        new DeleteService(environment, cluster, replicas, sweeper, filters).serve();
        ticker.afterTick(new Expirer(environment, cluster, replicas, sweeper)::check);
        new PinService(environment, cluster.clock(), replicas).serve();
        new CommitService(environment, cluster.clock(), replicas).serve();
        new AdminService(environment, replicas, host, warmUp, abandonments, recollections, merger, keeper).serve();
        Forwarder forwarder = Forwarder.start(environment, cluster, tablets());
        merger.waitForSamplesWith(forwarder::owesChangesBefore);
        Reporter reporter = new Reporter(environment, cluster, replicas, host, loads, () -> vitals(forwarder));
        reporter.start();
        stopReporting = reporter::stop;
        var takeovers = new Takeovers(environment.loop(), replicas, ticker);
        new LeaderChecks(environment, cluster, replicas, takeovers::forwardSoon).start();
        new CommitRecovery(environment, cluster, replicas).start();
        new FenceLifter(environment, cluster, replicas).start();
        ChangeLogTrimmer.start(environment, replicas, keeper, settings);
        keeper.watch(() -> replicas.rebuildAll(host), host::flush);
        loads.start();

        ticker.afterTick(new PartGauges(environment.meters(), replicas)::tick);
        ticker.afterTick(this::checkHealth);
        ticker.start();
    }

    /** The tablets as the forwarder sees them. Use it on the loop. */
    public LocalTablets tablets() {
        return new CommittedTablets(replicas, ticker);
    }

    /** The parts of commits that its replicas have. On the tablets' loop only. */
    public Stream<CommitPart> parts() {
        return replicas.parts();
    }

    private boolean isDiskFull() {
        return keeper.isDiskFull() || host.isDiskFull();
    }

    private TabletServerReport.Builder vitals(Forwarder forwarder) {
        Ticker.Delays delays = ticker.takeDelays();
        return TabletServerReport.newBuilder()
                .setBootId(bootId)
                .setOverrunTo(replicas.leading().stream()
                        .mapToLong(replica -> Overrun.leapTo(replica.tablet(), clock))
                        .max()
                        .orElse(0))
                .addAllUnreachableSampleServerIds(forwarder.unreachableServerIds())
                .setFreeDiskBytes(keeper.freeBytes())
                .setDiskId(keeper.diskId())
                .setCapacityBytes(keeper.capacityBytes())
                .setDiskFull(isDiskFull())
                .setHungMicros(TimeUnit.MICROSECONDS.convert(hungFor()))
                .setCommitLatencyMicros(delays.meanCommitMicros())
                .setLoopDelayMicros(delays.worstTimerMicros());
    }

    private void checkHealth() {
        Optional<String> fault = diskFault();
        trouble = fault.orElse(Role.super.trouble());
        boolean caughtUp =
                !stopping && fault.isEmpty() && host.laggingGroupIds().allMatch(this::isOutOfService);
        warmUp.note(caughtUp);
        healthy = caughtUp && warmUp.hasKeptPace();
        healthyButForArrivals = healthy
                || (!stopping
                        && fault.isEmpty()
                        && warmUp.hasKeptPace()
                        && host.laggingGroupIds().filter(this::isVoter).allMatch(this::isOutOfService));
    }

    private boolean isVoter(long tabletId) {
        return host.group(tabletId)
                .filter(group -> group.members().getVotersList().contains(environment.self()))
                .isPresent();
    }

    private Optional<String> diskFault() {
        if (!hungFor().isZero()) {
            return Optional.of("has a disk that hangs");
        }
        if (host.hasNoRoom()) {
            return Optional.of("has no room on its disk");
        }
        return keeper.isStuck() ? Optional.of("has a store that takes no writes") : Optional.empty();
    }

    private Duration hungFor() {
        return Comparators.max(host.hungFor(), keeper.hungFor());
    }

    /** A frozen replica loses its leader once it is absorbed, and nobody repairs those of a table that was forgotten. */
    private boolean isOutOfService(long tabletId) {
        Replica replica = replicas.serving(tabletId);
        Catalog catalog = cluster.catalog();
        return replica != null
                && (replica.isFrozen()
                        || catalog.keptTable(replica.tableId()).isPresent()
                        || catalog.isForgotten(replica.tableId()));
    }

    @Override
    public boolean isHealthy() {
        return healthy;
    }

    @Override
    public boolean isHealthyButForArrivals() {
        return healthyButForArrivals;
    }

    @Override
    public String trouble() {
        return trouble;
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        return environment.loop().submit(() -> {
            stopping = true;
            host.declineLeadership();
            return handOver(0)
                    .thenRun(stopReporting)
                    .thenCompose(_ -> host.shutDown())
                    .thenCompose(_ -> recollections.stop())
                    .thenCompose(_ -> keeper.close());
        });
    }

    /** Offers each leadership to the other voters in turn, until none is left or the time is up. */
    private CompletableFuture<Void> handOver(int attempt) {
        boolean leads = false;
        for (Replica replica : replicas.leading()) {
            List<NodeRef> others = replica.group().successors();
            if (!others.isEmpty()) {
                leads = true;
                long turn = HAND_OVER_POLL.multipliedBy(attempt).toSeconds();
                replica.group().transferLeadership(others.get(Math.floorMod(turn, others.size())));
            }
        }
        return leads && attempt < HAND_OVER_TIME.dividedBy(HAND_OVER_POLL)
                ? environment.loop().after(HAND_OVER_POLL).thenCompose(_ -> handOver(attempt + 1))
                : Futures.done();
    }
}
