package io.minitable.tablet.server;

import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.AbsorbTabletRequest;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CreateTabletRequest;
import io.minitable.protocol.DeleteReplicaRequest;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FenceTabletRequest;
import io.minitable.protocol.FreezeTabletRequest;
import io.minitable.protocol.FreezeTabletResponse;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.InspectReplicaResponse;
import io.minitable.protocol.SealTabletRequest;
import io.minitable.protocol.SetReplicasRequest;
import io.minitable.protocol.SettingAsideResponse;
import io.minitable.protocol.SplitTabletRequest;
import io.minitable.protocol.TabletAdminResponse;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TransferLeaderRequest;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.ReplicationHost;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.tablet.replica.Abandonments;
import io.minitable.tablet.replica.Merger;
import io.minitable.tablet.replica.Recollections;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.replica.StoreKeeper;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.state.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Carries out the controllers' commands. Each may come twice, or late. */
public final class AdminService {
    private static final Duration COMMIT_POLL = Duration.ofMillis(5);
    private static final int COMMIT_POLLS = 200;

    private final Environment environment;
    private final Replicas replicas;
    private final ReplicationHost<List<WriteResult>> host;
    private final WarmUp warmUp;
    private final Abandonments abandonments;
    private final Recollections recollections;
    private final Merger merger;
    private final StoreKeeper keeper;

    public AdminService(
            Environment environment,
            Replicas replicas,
            ReplicationHost<List<WriteResult>> host,
            WarmUp warmUp,
            Abandonments abandonments,
            Recollections recollections,
            Merger merger,
            StoreKeeper keeper) {
        this.merger = merger;
        this.keeper = keeper;
        this.abandonments = abandonments;
        this.recollections = recollections;
        this.environment = environment;
        this.replicas = replicas;
        this.host = host;
        this.warmUp = warmUp;
    }

    public void serve() {
        Rpc rpc = environment.rpc();
        rpc.serve(TabletAdminMethods.CREATE, this::create);
        rpc.serve(TabletAdminMethods.SPLIT, this::split);
        rpc.serve(TabletAdminMethods.FREEZE, this::freeze);
        rpc.serve(TabletAdminMethods.ABSORB, this::absorb);
        rpc.serve(TabletAdminMethods.SET_REPLICAS, this::setReplicas);
        rpc.serve(TabletAdminMethods.TRANSFER_LEADER, this::transferLeader);
        rpc.serve(TabletAdminMethods.EXPECT, new LostDepartures(environment, host)::expect);
        rpc.serve(TabletAdminMethods.CONFIRM, this::confirm);
        rpc.serve(TabletAdminMethods.FENCE, this::fence);
        rpc.serve(TabletAdminMethods.SEAL, this::seal);
        rpc.serve(TabletAdminMethods.DELETE_REPLICA, this::deleteReplica);
        rpc.serve(TabletAdminMethods.INSPECT, this::inspect);
        rpc.serve(TabletAdminMethods.ABANDON, this::abandon);
        rpc.serve(
                TabletAdminMethods.SETTING_ASIDE,
                _ -> CompletableFuture.completedFuture(SettingAsideResponse.newBuilder()
                        .setBusy(abandonments.isBusy() || recollections.holdsRows())
                        .build()));
    }

    private CompletableFuture<TabletAdminResponse> create(CreateTabletRequest request) {
        long id = request.getTablet().getTabletId();
        if (isKnown(id)) {
            return answer(id, Futures.done());
        }
        if (request.getTablet().getVotersList().stream()
                .noneMatch(voter -> voter.getId() == environment.self().getId())) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("this node is not a voter of tablet " + id);
        }
        return answer(id, host.create(id, replicas.create(request.getTablet())));
    }

    private boolean isKnown(long tabletId) {
        return host.group(tabletId).isPresent() || host.wasRemoved(tabletId);
    }

    private CompletableFuture<TabletAdminResponse> split(SplitTabletRequest request) {
        Replica leader = leader(request.getTabletId());
        Key key = Key.from(request.getKey());
        if (leader.isSealed()) {
            throw Tablet.sealedError();
        }
        if (key.compareTo(leader.range().start()) <= 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("(" + key + ") is not inside tablet " + leader.id());
        }
        if (!leader.tablet().canSplitAt(key)) {
            return answer(leader.id(), Futures.done());
        }
        if (isKnown(request.getChildId())) {
            throw SqlState.DUPLICATE_OBJECT.error("tablet " + request.getChildId() + " already exists");
        }
        return command(
                leader,
                TabletCommand.newBuilder()
                        .setSplit(TabletCommand.Split.newBuilder()
                                .setChildId(request.getChildId())
                                .setKey(request.getKey())
                                .setVersion(request.getVersion())));
    }

    private CompletableFuture<FreezeTabletResponse> freeze(FreezeTabletRequest request) {
        Replica leader = leader(request.getTabletId());
        if (leader.range().start().isEmpty()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("tablet " + leader.id() + " has no left neighbour");
        }
        boolean wanted =
                !leader.isFrozen() && !leader.isSealed() && leader.range().equals(Messages.range(request.getKeys()));
        return (wanted
                        ? merger.freeze(leader, request.getLeft())
                        : CompletableFuture.completedFuture(Optional.<Key>empty()))
                .thenApply(cut -> FreezeTabletResponse.newBuilder()
                        .setTablet(leader(leader.id()).descriptor())
                        .setCutKey(cut.orElse(Key.EMPTY).toByteString())
                        .build());
    }

    private CompletableFuture<TabletAdminResponse> absorb(AbsorbTabletRequest request) {
        return answer(request.getTabletId(), merger.absorb(leader(request.getTabletId()), request));
    }

    private CompletableFuture<TabletAdminResponse> setReplicas(SetReplicasRequest request) {
        leader(request.getTabletId()).group().setVoters(request.getVotersList());
        return answer(request.getTabletId(), Futures.done());
    }

    private CompletableFuture<TabletAdminResponse> confirm(InspectReplicaRequest request) {
        Replica leader = leader(request.getTabletId());
        return answer(leader.id(), leader.group().readBarrier().thenRun(() -> requireUnfrozen(leader)));
    }

    private CompletableFuture<TabletAdminResponse> transferLeader(TransferLeaderRequest request) {
        leader(request.getTabletId()).group().transferLeadership(request.getTo());
        return answer(request.getTabletId(), Futures.done());
    }

    /** A frozen tablet's keys may be another's by now, which would not have the fence. */
    private CompletableFuture<TabletAdminResponse> fence(FenceTabletRequest request) {
        Replica leader = leader(request.getTabletId());
        TabletCommand.Builder raise = TabletCommand.newBuilder()
                .addRaisedFences(request.getFenceId())
                .setFencesReads(request.getStopsReads());
        if (request.hasSparedCommit()) {
            raise.setSparedCommit(request.getSparedCommit());
        }
        return answer(
                        leader.id(),
                        leader.proposer()
                                .command(raise)
                                .thenCompose(_ -> afterCommits(leader, request.getSparedCommit(), COMMIT_POLLS))
                                .thenRun(() -> requireUnfrozen(leader)))
                .thenApply(answer -> answer.toBuilder()
                        .setFencedAt(leader.last())
                        .setChangedAt(changedAt(leader.tablet()))
                        .build());
    }

    /**
     * A fence lets no other commit's part be held, and stands once those before it have taken effect or are dropped, and all know the outcomes that were decided here.
     * Otherwise the command behind it could erase one table's share of a commit, or the only record of a commit in other tables.
     */
    private CompletableFuture<Void> afterCommits(Replica leader, CommitId spared, int polls) {
        Tablet tablet = leader.tablet();
        if (!hasOpenParts(tablet, spared) && tablet.outcomes().untold().isEmpty()) {
            return Futures.done();
        }
        if (polls == 0) {
            throw SqlState.OVERLOADED.error("tablet " + leader.id() + " has a commit under way");
        }
        return environment.loop().after(COMMIT_POLL).thenCompose(_ -> afterCommits(leader, spared, polls - 1));
    }

    /** A drain is not waited for, since on a full disk it may itself be waiting for the room that a drop will free. */
    private static boolean hasOpenParts(Tablet tablet, CommitId spared) {
        return tablet.parts().all().stream()
                .filter(part -> !part.id().equals(spared))
                .anyMatch(part -> part.state() == CommitPart.State.HELD
                        || part.isInDoubt()
                        || part.commitTimestamp() > tablet.last());
    }

    private static long changedAt(Tablet tablet) {
        return tablet.parts().all().stream()
                .mapToLong(CommitPart::commitTimestamp)
                .reduce(tablet.unchangedSince(), Math::max);
    }

    private static void requireUnfrozen(Replica leader) {
        if (leader.isFrozen()) {
            throw leader.notLeader();
        }
    }

    private CompletableFuture<TabletAdminResponse> seal(SealTabletRequest request) {
        Replica leader = leader(request.getTabletId());
        return leader.isSealed()
                ? answer(leader.id(), Futures.done())
                : command(leader, TabletCommand.newBuilder().setSeal(Empty.getDefaultInstance()));
    }

    private CompletableFuture<TabletAdminResponse> deleteReplica(DeleteReplicaRequest request) {
        if (request.getTableDropped()) {
            host.dissolve(request.getTabletId());
            return answer(request.getTabletId(), Futures.done());
        }
        Replica replica = replicas.serving(request.getTabletId());
        if (replica != null && replica.group().isApplying()) {
            throw SqlState.OVERLOADED.error("the replica of tablet " + replica.id() + " is still applying its log");
        }
        TabletDescriptor current = request.getCurrent();
        GroupMembers members = GroupMembers.newBuilder()
                .setIndex(current.getMembersIndex())
                .addAllVoters(current.getVotersList())
                .addAllLearners(current.getLearnersList())
                .build();
        return answer(
                request.getTabletId(),
                recollections
                        .keepIfLost(replica == null ? List.of() : List.of(replica))
                        .thenRun(() -> {
                            if (request.getAbsorbed()) {
                                host.end(request.getTabletId());
                            } else if (replica != null && recollections.isKeptAsLost(replica)) {
                                host.supplant(request.getTabletId(), members);
                            } else {
                                host.evict(request.getTabletId(), members);
                            }
                        }));
    }

    private CompletableFuture<InspectReplicaResponse> inspect(InspectReplicaRequest request) {
        InspectReplicaResponse.Builder response =
                InspectReplicaResponse.newBuilder().setWarmingUp(!warmUp.isOver() || !host.isFitForMoreLeaders());
        host.group(request.getTabletId())
                .map(ReplicatedGroup::status)
                .ifPresent(status -> response.setTerm(status.term())
                        .setLastLogTerm(status.lastTerm())
                        .setLastLogIndex(status.furthestIndex())
                        .setHasUnapplied(status.appliedIndex() < status.lastIndex()));
        Replica replica = replicas.serving(request.getTabletId());
        if (replica != null) {
            response.setTablet(replica.descriptor())
                    .setHasData(true)
                    .setLastTimestamp(replica.last())
                    .setLineage(replica.lineage())
                    .setUnchangedSince(replica.tablet().unchangedSince())
                    .setHeldFrom(replica.tablet().parts().heldFrom())
                    .setAlteredVersion(replica.tablet().record().getColumns().getAlteredVersion())
                    .setWritten(replica.tablet().record().getWritten());
        }
        return (request.getDurable() ? keeper.flush() : Futures.done()).thenApply(_ -> response.build());
    }

    private CompletableFuture<TabletAdminResponse> abandon(AbandonReplicaRequest request) {
        abandonments.begin(request);
        return answer(request.getTabletId(), Futures.done());
    }

    private Replica leader(long tabletId) {
        Replica replica = replicas.serving(tabletId);
        if (replica == null || !replica.leading()) {
            throw replica == null ? new NotLeaderException(null) : replica.notLeader();
        }
        return replica;
    }

    private CompletableFuture<TabletAdminResponse> command(Replica leader, TabletCommand.Builder command) {
        return answer(leader.id(), leader.proposer().command(command));
    }

    private CompletableFuture<TabletAdminResponse> answer(long tabletId, CompletableFuture<Void> done) {
        return done.thenApply(_ -> {
            Replica replica = replicas.serving(tabletId);
            return replica == null
                    ? TabletAdminResponse.getDefaultInstance()
                    : TabletAdminResponse.newBuilder()
                            .setTablet(replica.descriptor())
                            .build();
        });
    }
}
