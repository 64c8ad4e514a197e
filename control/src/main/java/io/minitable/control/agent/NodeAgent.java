package io.minitable.control.agent;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.minitable.control.clock.NodeClock;
import io.minitable.control.state.NodeRegistry;
import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Locality;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ClockReading;
import io.minitable.protocol.Empty;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.HeartbeatResponse;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.ListKeptDataResponse;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.protocol.Roster;
import io.minitable.protocol.VersionState;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Role;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.cluster.Versions;
import io.minitable.rpc.methods.ControlMethods;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers a node with the controllers, tells them that it lives, and keeps its clock and its catalog current. */
public final class NodeAgent implements Cluster, Role {
    private static final Logger LOG = LoggerFactory.getLogger(NodeAgent.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration BETWEEN_COMPLAINTS = Duration.ofSeconds(10);

    /** Until the bounds are this close, as they are not after a search for the leader, heartbeats come faster. */
    private static final double SHARP_CLOCK_SECONDS = 0.01;

    private static final Duration QUICK_INTERVAL = Duration.ofMillis(100);
    private static final Duration ASIDE_INTERVAL = Duration.ofSeconds(2);
    private static final Duration REMINDER_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_QUICK_HEARTBEATS = 3;

    private final Environment environment;
    private final List<String> controllerAddresses;
    private final NodeMemory memory;
    private final Worker disk;
    private final ControllerChannel controllers;
    private final NodeClock clock;
    private final SettingsFollower settings;
    private final CatalogFollower catalog;
    private final CatalogLease lease;
    private final Fitness fitness;
    private final LeaderWatch leaderWatch;
    private final ServingLease servingLease;
    private final long run;
    private final Counter failedHeartbeats;
    private final List<BooleanSupplier> drainHolders = new CopyOnWriteArrayList<>();
    private volatile BooleanSupplier votes = () -> false;
    private volatile Supplier<Duration> hungFor = () -> Duration.ZERO;
    private volatile boolean draining;
    private NodeDescription description;

    /** The clock of the last leader that was told this build. Each needs it only once. */
    private ClockReading toldBuildTo = ClockReading.getDefaultInstance();

    private volatile List<Long> shunnedTabletIds = List.of();
    private volatile Set<Long> nearNodeIds = Set.of();
    private volatile long clusterId;
    private List<KeptData> setAside = List.of();
    private boolean lookedAside;
    private long rosterFingerprint;
    private boolean namesRoster = true;
    private int quickHeartbeatsLeft = MAX_QUICK_HEARTBEATS;
    private volatile String lastComplaint = "";
    private long lastComplaintNanos;
    private long lastAnswerNanos;
    private long lastAnswerMicros;
    private CompletableFuture<Void> heartbeat = Futures.done();
    private boolean saysFarewell;
    private volatile boolean stopped;

    private NodeAgent(
            Environment environment, List<String> controllerAddresses, Collection<NodeRole> roles, NodeMemory memory)
            throws IOException {
        this.environment = environment;
        this.controllerAddresses = List.copyOf(controllerAddresses);
        this.description = describe(environment, roles);
        this.memory = memory;
        this.disk = environment.newWorker("node-memory", 1);
        this.clusterId = memory.clusterId();
        this.controllers = new ControllerChannel(environment.loop(), environment.rpc(), controllerAddresses);
        this.settings = new SettingsFollower(environment.settings(), roles);
        this.catalog = new CatalogFollower(
                environment.self().getId(), environment.loop(), controllers, memory, disk, settings);
        this.run = environment.random().nextLong() | 1;
        this.lease = new CatalogLease(environment, catalog, description.getZone());
        this.servingLease = new ServingLease(environment, catalog, memory, disk, this::id);
        this.clock = new NodeClock(environment);
        this.leaderWatch = new LeaderWatch(environment, controllers);
        this.fitness = new Fitness(environment.loop());
        this.lastAnswerNanos = environment.loop().nanoTime();
        this.failedHeartbeats = Counter.builder("minitable.node.heartbeats.failed")
                .description("Heartbeats that no leader of the controllers accepted")
                .register(environment.meters());
        Gauge.builder("minitable.clock.error.seconds", clock::errorSeconds)
                .description("Width of this node's bounds on the cluster's time; NaN without a clock")
                .register(environment.meters());
        Gauge.builder("minitable.build", () -> 1)
                .description("Always 1, with the version of Minitable that this node runs")
                .tag("version", Build.CURRENT.version())
                .register(environment.meters());
        Gauge.builder("minitable.cluster.version", () -> version().number())
                .description("The cluster version that this node works under: 6 for 0.6")
                .register(environment.meters());
        Gauge.builder("minitable.catalog.version", () -> catalog.current().version())
                .description("Version of the catalog that this node has")
                .register(environment.meters());
    }

    /** Returns at once; the catalog and the clock come when a controller answers. */
    public static NodeAgent start(
            Environment environment, List<String> controllerAddresses, Collection<NodeRole> roles, Path dataDir) {
        return start(environment, controllerAddresses, roles, new FolderMemory(dataDir));
    }

    public static NodeAgent start(
            Environment environment, List<String> controllerAddresses, Collection<NodeRole> roles, NodeMemory memory) {
        try {
            NodeAgent agent = new NodeAgent(environment, controllerAddresses, roles, memory);
            agent.adopt(Roster.getDefaultInstance());
            environment.loop().execute(agent::sendHeartbeat);
            environment.loop().execute(agent::lookAside);
            environment.rpc().serve(ControlMethods.LOOK_ASIDE, _ -> agent.lookForTheLastTime());
            environment
                    .rpc()
                    .serve(ControlMethods.LIST_SETTINGS, _ -> CompletableFuture.completedFuture(agent.settings.list()));
            if (roles.contains(NodeRole.GATEWAY)) {
                environment.loop().execute(agent.lease::keepRenewing);
            }
            if (roles.contains(NodeRole.TABLET)) {
                environment.loop().execute(agent.servingLease::keepRenewing);
                environment
                        .rpc()
                        .serve(
                                ControlMethods.WITNESS_FORCES,
                                request -> agent.testify(request).thenApply(ServingLease::onlyForces));
            }
            if (roles.stream().anyMatch(role -> role != NodeRole.GATEWAY)) {
                environment.rpc().serve(ControlMethods.WITNESS_CATALOG, agent::testify);
            }
            return agent;
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    /** A catalog from before a restart will do: the controllers count only on what this node has saved. */
    private CompletableFuture<ReadCatalogResponse> testify(ReadCatalogRequest request) {
        CatalogState last = catalog.remembered();
        if (last.getVersion() == 0) {
            throw SqlState.UNAVAILABLE.error("this server has had no catalog yet");
        }
        ReadCatalogResponse.Builder response = ReadCatalogResponse.newBuilder()
                .setClusterId(clusterId)
                .setWitnessId(description.getNode().getId())
                .setWitnessZone(description.getZone())
                .setForcedAt(last.getForcedAt())
                .setWallClockMicros(environment.wallClockMicros())
                .setUncheckedRun(catalog.current().version() == 0 ? run : 0);
        return CompletableFuture.completedFuture(
                (last.getVersion() > request.getKnownVersion() ? response.setCatalog(last) : response).build());
    }

    private void lookAside() {
        if (!stopped) {
            look().whenComplete((_, _) -> environment.loop().schedule(ASIDE_INTERVAL, this::lookAside));
        }
    }

    private CompletableFuture<ListKeptDataResponse> lookForTheLastTime() {
        if (drainHolders.stream().anyMatch(BooleanSupplier::getAsBoolean)) {
            throw SqlState.UNAVAILABLE.error("this node may yet set more aside");
        }
        return look();
    }

    private CompletableFuture<ListKeptDataResponse> look() {
        return disk.call(memory::setAside).thenApply(found -> {
            setAside = found;
            lookedAside = true;
            return ListKeptDataResponse.newBuilder().addAllKept(found).build();
        });
    }

    private static NodeDescription describe(Environment environment, Collection<NodeRole> roles) {
        Locality locality = Locality.of(environment.self().getAddress(), environment.settings());
        return NodeDescription.newBuilder()
                .setNode(environment.self())
                .addAllRoles(roles.stream().sorted().toList())
                .setHost(locality.host())
                .setZone(locality.zone())
                .setBuild(Versions.OWN_BUILD)
                .build();
    }

    private void sendHeartbeat() {
        if (stopped) {
            return;
        }
        heartbeat = beat(0).whenComplete((_, failure) -> {
            if (failure != null) {
                complain(MinitableException.from(failure));
            }
            environment.loop().schedule(failure == null ? nextInterval() : QUICK_INTERVAL, this::sendHeartbeat);
        });
    }

    /** A leader that does not know this node asks for a second heartbeat, which shows that the first was not a late one. */
    private CompletableFuture<Void> beat(long askedAtMicros) {
        Moment sent = Moment.now(environment);
        boolean tellsBuild = askedAtMicros != 0 || !isOfToldLeader(clock.latest());
        HeartbeatRequest.Builder request = HeartbeatRequest.newBuilder()
                .setNode(
                        tellsBuild
                                ? description
                                : description.toBuilder().clearBuild().build())
                .setClusterId(clusterId)
                .setAskedAtMicros(askedAtMicros)
                .setClock(clock.latest())
                .setCatalogVersion(catalog.current().version())
                .setRememberedVersion(catalog.remembered().getVersion())
                .setUnsaved(!catalog.isSaved())
                .addAllSetAside(setAside)
                .addAllShunnedTabletIds(shunnedTabletIds)
                .setYetToLook(!lookedAside)
                .setHungMicros(TimeUnit.MICROSECONDS.convert(hungFor.get()))
                .setVotes(votes.getAsBoolean())
                .setStoppedAfterMicros(saysFarewell ? lastAnswerMicros : 0)
                .setUnfit(fitness.flaw())
                .setUnansweredMicros(hearsControllers() ? 0 : (sent.nanos() - lastAnswerNanos) / 1_000)
                .putAllDetours(environment.rpc().detours());
        if (hearsControllers() && !description.getRolesList().contains(NodeRole.CONTROLLER)) {
            // The controllers measure a quick change of leader themselves.
            request.getClockBuilder().clearUnmeasuredMicros();
        }
        if (namesRoster) {
            request.setRosterFingerprint(rosterFingerprint);
        }
        return controllers
                .call(ControlMethods.HEARTBEAT, request.build(), HEARTBEAT_TIMEOUT)
                .thenCompose(response -> {
                    lastAnswerNanos = environment.loop().nanoTime();
                    if (response.hasRefusedUnder()) {
                        throw environment.halt(
                                "the controllers refuse this node",
                                Versions.refusal(Build.CURRENT, response.getRefusedUnder())
                                        .orElseThrow());
                    }
                    if (response.getWantsReminder()) {
                        return remind().thenCompose(_ -> beat(0));
                    }
                    if (tellsBuild) {
                        toldBuildTo = response.getClock();
                    }
                    return response.getAskedAtMicros() != 0
                            ? beat(response.getAskedAtMicros())
                            : join(response.getClusterId()).thenRun(() -> accept(response, sent));
                });
    }

    private boolean isOfToldLeader(ClockReading reading) {
        return toldBuildTo.getEpoch() != 0
                && reading.getEpoch() == toldBuildTo.getEpoch()
                && reading.getRun() == toldBuildTo.getRun();
    }

    private CompletableFuture<Empty> remind() {
        LOG.warn(
                "The controllers know nothing of catalog version {}, which this node had",
                catalog.remembered().getVersion());
        return controllers.call(ControlMethods.REMIND, catalog.remembered(), REMINDER_TIMEOUT, REMINDER_TIMEOUT);
    }

    /** Completes once the data folder is that cluster's. Halts the node if it is another's. */
    public CompletableFuture<Void> join(long answeringClusterId) {
        if (clusterId == answeringClusterId) {
            return Futures.done();
        }
        if (belongsToCluster()) {
            String reason = ("this data folder belongs to cluster %016x, but the controllers at %s lead cluster %016x. "
                            + "Join the folder's own controllers, or start with an empty folder")
                    .formatted(clusterId, controllerAddresses, answeringClusterId);
            throw environment.halt(reason, SqlState.CONFIGURATION_ERROR.error("wrong cluster"));
        }
        clusterId = answeringClusterId;
        return disk.run(() -> memory.saveClusterId(answeringClusterId)).exceptionally(failure -> {
            throw environment.halt("the cluster's id cannot be saved", failure);
        });
    }

    private void accept(HeartbeatResponse response, Moment sent) {
        clock.observe(response.getClock(), sent.nanos());
        servingLease.hearControllers(sent, response.getCatalogVersion());
        catalog.follow(clusterId, response.getCatalogVersion());
        lastAnswerMicros = response.getClock().getNowMicros();
        draining = response.getDraining();
        shun(response);
        lease.setWitnesses(response.getWitnesses(), description);
        description = description.toBuilder()
                .setLeasesAcrossZones(response.getWitnesses().getAcrossZones())
                .build();
        nearNodeIds = Set.copyOf(response.getNearNodeIdsList());
        namesRoster = response.getAsksForRoster();
        if (response.hasRoster()) {
            Roster roster = response.getRoster();
            adopt(roster);
            if (description.getRolesList().contains(NodeRole.TABLET)) {
                servingLease.setServers(roster.getTabletServersList().stream()
                        .map(roster::getServers)
                        .toList());
            }
        }
        leaderWatch.afterHeartbeat(lastAnswerNanos - sent.nanos());
        if (!lastComplaint.isEmpty()) {
            LOG.info("The controllers answer");
            lastComplaint = "";
        }
    }

    /** A tablet that the answer no longer names may have been forced, which only that answer's catalog tells. */
    private void shun(HeartbeatResponse response) {
        shunnedTabletIds = catalog.current().version() >= response.getCatalogVersion()
                ? response.getShunnedTabletIdsList()
                : Stream.concat(shunnedTabletIds.stream(), response.getShunnedTabletIdsList().stream())
                        .distinct()
                        .toList();
    }

    private void adopt(Roster roster) {
        rosterFingerprint = roster.getFingerprint();
        environment.rpc().nameNodes(roster, NodeRegistry.isServer(description));
    }

    private void complain(MinitableException error) {
        failedHeartbeats.increment();
        long nowNanos = environment.loop().nanoTime();
        if (!lastComplaint.equals(error.state().code())
                || nowNanos - lastComplaintNanos > BETWEEN_COMPLAINTS.toNanos()) {
            lastComplaintNanos = nowNanos;
            LOG.warn("Heartbeat failed, and will be repeated: {}", error.getMessage());
            lastComplaint = error.state().code();
        }
    }

    private Duration nextInterval() {
        if (clock.errorSeconds() <= SHARP_CLOCK_SECONDS) {
            quickHeartbeatsLeft = MAX_QUICK_HEARTBEATS;
        } else if (quickHeartbeatsLeft > 0) {
            quickHeartbeatsLeft--;
            return QUICK_INTERVAL;
        }
        return HEARTBEAT_INTERVAL;
    }

    /** Whether a cluster has ever accepted this data folder. */
    public boolean belongsToCluster() {
        return clusterId != NodeMemory.NO_CLUSTER;
    }

    @Override
    public long id() {
        return clusterId;
    }

    @Override
    public Catalog catalog() {
        return catalog.current();
    }

    @Override
    public ClusterVersion version() {
        VersionState remembered = catalog.remembered().getClusterVersion();
        return Versions.isTooOld(remembered) ? Build.CURRENT.oldest() : Versions.active(remembered);
    }

    @Override
    public void onCatalog(Loop loop, Consumer<Catalog> listener) {
        catalog.subscribe(loop, listener);
    }

    @Override
    public CompletableFuture<Catalog> refreshCatalog() {
        return environment.loop().submit(catalog::refresh);
    }

    @Override
    public CompletableFuture<Void> catalogVouchedFor() {
        return lease.held();
    }

    @Override
    public List<Long> shunnedTabletIds() {
        return shunnedTabletIds;
    }

    @Override
    public boolean mayServe(long tabletId) {
        return servingLease.covers(tabletId);
    }

    @Override
    public List<String> otherTabletServers() {
        return servingLease.otherServers();
    }

    @Override
    public void holdDrainWhile(BooleanSupplier maySetMoreAside) {
        drainHolders.add(maySetMoreAside);
    }

    public Fitness fitness() {
        return fitness;
    }

    /** Has each heartbeat say whether this node's controller votes. Any thread must be able to ask it. */
    public void reportVotingBy(BooleanSupplier controllerVotes) {
        votes = controllerVotes;
    }

    @Override
    public void countAsSilentFor(Supplier<Duration> diskHungFor) {
        hungFor = diskHungFor;
    }

    @Override
    public void describeBackupDisks(Map<String, String> disksByFolder) {
        environment
                .loop()
                .execute(() -> description = description.toBuilder()
                        .clearBackupDisks()
                        .putAllBackupDisks(disksByFolder)
                        .build());
    }

    @Override
    public boolean isDraining() {
        return draining;
    }

    @Override
    public boolean hearsControllers() {
        return lastComplaint.isEmpty();
    }

    @Override
    public Set<Long> nearNodeIds() {
        return nearNodeIds;
    }

    @Override
    public NodeClock clock() {
        return clock;
    }

    @Override
    public List<String> controllerAddresses() {
        return controllerAddresses;
    }

    /** True once the node has been accepted. It stays so while the controllers are down, since writes go on. */
    @Override
    public boolean isHealthy() {
        return catalog.current().version() > 0;
    }

    /**
     * Tells the controllers that this node's gateway has stopped and is not merely cut off, so that no DDL waits for it. Call it only
     * once the gateway's last statement has ended. A first heartbeat finds the leader.
     */
    public CompletableFuture<Void> sayFarewell() {
        stopped = true;
        return environment
                .loop()
                .submit(() -> description.getRolesList().contains(NodeRole.GATEWAY) && hearsControllers()
                        ? heartbeat.thenCompose(_ -> beat(0)).thenCompose(_ -> {
                            saysFarewell = true;
                            return beat(0);
                        })
                        : Futures.done());
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        stopped = true;
        return Futures.done();
    }
}
