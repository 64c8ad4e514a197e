package io.minitable.tablet.replica;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.AbsorbTabletRequest;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FrozenState;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.replication.ReplicationHost;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Patience;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.tablet.state.Absorption;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.LiveSize;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in merges. The right tablet freezes, for good. The left one's leader then fetches it from any replica and
 * commits all of it in one entry, so the two need share no server and neither ever waits for the other's log.
 */
public final class Merger {
    private static final Logger LOG = LoggerFactory.getLogger(Merger.class);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(5);

    /** The controllers have this long to remove a replica that is in the way, and that nothing here can explain. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Environment environment;
    private final Cluster cluster;
    private final Replicas replicas;
    private final ReplicationHost<List<WriteResult>> host;
    private final Abandonments abandonments;
    private final Worker reader;
    private final long maxBytes;
    private final Counter merges;

    /** The longest that each half waits for the samples to get the changes that the merged log will lack. A catch-up takes two ticks. */
    private final Duration forwarding;

    private final Patience fetches;
    private final Set<Long> absorbingIds = new HashSet<>();
    private final Map<Long, Long> blockedSinceNanos = new HashMap<>();
    private BiPredicate<Long, Long> owesChangesBefore = (_, _) -> false;

    public Merger(
            Environment environment,
            Cluster cluster,
            Replicas replicas,
            ReplicationHost<List<WriteResult>> host,
            Abandonments abandonments,
            TabletSettings settings) {
        this.environment = environment;
        this.cluster = cluster;
        this.replicas = replicas;
        this.host = host;
        this.abandonments = abandonments;
        this.reader = environment.newWorker("tablet-merge", 1);
        this.maxBytes = settings.mergeBytes();
        this.forwarding = settings.tick().multipliedBy(3).plusSeconds(3);
        this.fetches = new Patience(environment.loop(), FETCH_TIMEOUT.plus(forwarding));
        this.merges = Counter.builder("minitable.tablet.merges")
                .description("Tablets that a leader on this node has absorbed")
                .register(environment.meters());
    }

    /** Call it before any group has had a turn. */
    public void start() {
        replicas.makeRoomWith(this::makeRoom);
        environment.rpc().serve(TabletAdminMethods.FETCH_FROZEN, this::readFrozen);
    }

    /** Names who says, given a tablet's id and a time, whether a sample still lacks its changes from before then. */
    public void waitForSamplesWith(BiPredicate<Long, Long> test) {
        owesChangesBefore = test;
    }

    /** Freezes the tablet, or gives the key at which it must first be split. Writes wait while it is measured. */
    public CompletableFuture<Optional<Key>> freeze(Replica leader, TabletDescriptor left) {
        Proposer proposer = leader.proposer();
        long term = leader.group().term();
        return proposer.holdingWrites(() -> proposer.command(TabletCommand.newBuilder())
                .thenCompose(
                        _ -> read(leader, view -> LiveSize.of(view, maxBytes).cut()))
                .thenCompose(cut -> {
                    if (cut.isPresent()) {
                        return CompletableFuture.completedFuture(cut);
                    }
                    if (!leader.leading() || leader.group().term() != term) {
                        throw leader.notLeader();
                    }
                    if (leader.tablet().retryBytes() > TabletSettings.MAX_MERGE_BYTES) {
                        throw SqlState.OVERLOADED.error(
                                "tablet " + leader.id() + " has too many recent requests to merge");
                    }
                    return proposer.command(TabletCommand.newBuilder().setFreeze(Empty.getDefaultInstance()))
                            .thenRun(() -> requireFrozen(leader))
                            .thenRun(new AbsorptionRequest(environment, leader, left)::start)
                            .thenApply(_ -> cut);
                }));
    }

    /** A tablet that has a part does not freeze, since its time would stop before that part could be drained. */
    private static void requireFrozen(Replica leader) {
        if (!leader.isFrozen()) {
            throw SqlState.OVERLOADED.error("tablet " + leader.id() + " has a commit under way");
        }
    }

    private CompletableFuture<FrozenState> readFrozen(InspectReplicaRequest request) {
        Replica replica = replicas.serving(request.getTabletId());
        if (replica == null || !replica.isFrozen()) {
            throw SqlState.UNAVAILABLE.error("tablet " + request.getTabletId() + " is not frozen on this node");
        }
        return read(replica, view -> Absorption.read(view, maxBytes))
                .thenCompose(state -> onceForwarded(replica, state));
    }

    /** A snapshot would take the place of a sample's recent history, on both its replicas at once. */
    private CompletableFuture<FrozenState> onceForwarded(Replica half, FrozenState state) {
        long deadlineNanos = environment.loop().nanoTime() + forwarding.toNanos();
        return awaitForwarded(half.id(), new Absorption(state).changesFrom(), deadlineNanos)
                .thenApply(_ -> state);
    }

    private CompletableFuture<Void> awaitForwarded(long tabletId, long time, long deadlineNanos) {
        return owesChangesBefore.test(tabletId, time) && environment.loop().nanoTime() - deadlineNanos < 0
                ? environment.loop().after(POLL).thenCompose(_ -> awaitForwarded(tabletId, time, deadlineNanos))
                : Futures.done();
    }

    private <T> CompletableFuture<T> read(Replica replica, Function<FrozenTablet, T> reading) {
        FrozenTablet view = replica.view();
        return reader.call(() -> {
            try (view) {
                return reading.apply(view);
            } catch (StoreException failure) {
                throw failure.forReader();
            }
        });
    }

    /** Writes wait for the entry, since one to the new keys would be proposed with the wrong idea of their rows. */
    public CompletableFuture<Void> absorb(Replica leader, AbsorbTabletRequest request) {
        if (!absorbingIds.add(leader.id())) {
            throw SqlState.OVERLOADED.error("tablet " + leader.id() + " is already merging");
        }
        InspectReplicaRequest fetch = InspectReplicaRequest.newBuilder()
                .setTabletId(request.getFrozenTabletId())
                .build();
        return fetches.call(timeout -> environment
                        .rpc()
                        .call(request.getSource().getAddress(), TabletAdminMethods.FETCH_FROZEN, fetch, timeout))
                .thenCompose(state -> onceForwarded(leader, state))
                .thenCompose(state -> new Absorption(state).fits(leader.tablet().record())
                                && !replicas.isFenced(request.getFrozenTabletId())
                        ? leader.proposer()
                                .holdingWrites(() -> leader.proposer().command(new Absorption(state).command()))
                                .thenRun(merges::increment)
                        : Futures.done())
                .whenComplete((_, _) -> absorbingIds.remove(leader.id()));
    }

    /** Rows are stored by key, so whatever else has the keys on this node must go before they are written. */
    private CompletableFuture<Void> makeRoom(Replica left, Absorption right) {
        List<Replica> others =
                replicas.overlapping(left.tableId(), right.keys()).toList();
        blockedSinceNanos.keySet().retainAll(replicas.ids());
        if (others.isEmpty()) {
            return Futures.done();
        }
        // The group is in the middle of applying, and must not be called back.
        environment.loop().execute(() -> others.forEach(other -> clear(other, left, right)));
        return environment.loop().after(POLL);
    }

    private void clear(Replica other, Replica left, Absorption right) {
        if (!replicas.holds(other) || !left.isServing()) {
            return;
        }
        long now = environment.loop().nanoTime();
        if (right.precedes(other.tablet().record())) {
            if (!replicas.isFenced(left.id()) && replicas.mayRemove(left)) {
                LOG.info(
                        "Tablet {} has merged and split again since this replica's state, so it is fetched", left.id());
                left.group().rebuild();
            }
        } else if (other.id() == right.tabletId() || other.isFrozen()) {
            host.end(other.id());
        } else if (now - blockedSinceNanos.computeIfAbsent(other.id(), _ -> now) > PATIENCE.toNanos()) {
            if (replicas.isFenced(other.id())) {
                abandonments.begin(other, cluster.catalog());
            } else {
                // It may only have missed a merge. The controllers judge its rows, as those of any replica that leaves.
                host.leave(other.id());
            }
        }
    }
}
