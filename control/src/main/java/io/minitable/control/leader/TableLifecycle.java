package io.minitable.control.leader;

import io.minitable.control.placement.Server.Liveness;
import io.minitable.control.state.TableTablets;
import io.minitable.core.Key;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.CreateTabletRequest;
import io.minitable.protocol.DeleteReplicaRequest;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.InspectReplicaResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReplicaCondition;
import io.minitable.protocol.SealTabletRequest;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletReplicaReport;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the tablets of new tables, seals those of retired ones, and removes the replicas that nothing needs. */
final class TableLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(TableLifecycle.class);
    private static final Duration CREATE_INTERVAL = Duration.ofMillis(500);

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final PlacementDriver placement;
    private final Abandoner abandoner;

    TableLifecycle(
            Term term, NodeTracker nodes, TabletTracker tablets, TabletCommands commands, PlacementDriver placement) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.commands = commands;
        this.placement = placement;
        this.abandoner = new Abandoner(term, nodes, tablets, commands);
    }

    void startOrSeal(TableTablets table, TabletEntry entry) {
        if (entry.getPredecessorId() != 0) {
            if (tablets.status(entry.getTablet().getTabletId())
                    .nextCommand
                    .tryRenew(term.nowNanos(), CREATE_INTERVAL)) {
                abandoner.succeed(table, entry);
            }
        } else if (!entry.getStarted()) {
            // A write to the new generation must not be followed by a read of the old one.
            if ((!table.isRetired() || table.mayHaveClients())
                    && term.directory().unsealedPredecessor(table).isEmpty()) {
                create(entry.getTablet());
            }
        } else if (table.isRetired() && !entry.getTablet().getSealed()) {
            seal(entry.getTablet());
        }
    }

    /** Does not wait for the next round, if the table is small enough for one task. */
    void hurry(TableTablets table) {
        if (table.tablets().size() <= Survey.TABLETS_PER_TASK) {
            List.copyOf(table.tablets()).forEach(entry -> startOrSeal(table, entry));
        }
    }

    private void create(TabletDescriptor tablet) {
        long tabletId = tablet.getTabletId();
        if (tablets.isChanging(tabletId)
                || !tablets.status(tabletId).nextCommand.tryRenew(term.nowNanos(), CREATE_INTERVAL)) {
            return;
        }
        // Otherwise it may have started, and taken writes, in a history that is forgotten.
        if (waitsForALostFounder(tablet) && !term.state().catalog().mayHaveGoneBackSince(tabletId)) {
            remake(tabletId);
            return;
        }
        for (NodeRef voter : tablet.getVotersList()) {
            if (nodes.isUp(voter.getId())
                    && tablets.replica(voter.getId(), tabletId).isEmpty()) {
                CreateTabletRequest request =
                        CreateTabletRequest.newBuilder().setTablet(tablet).build();

                commands.send(voter, TabletAdminMethods.CREATE, request);
            }
        }
    }

    /** Whether too few founders are left to elect a leader, or one that is left may not vote without a lost one. A new tablet has nothing to copy, so it waits for no outage to end. */
    private boolean waitsForALostFounder(TabletDescriptor tablet) {
        List<Long> founders = NodeTracker.ids(tablet.getVotersList());
        long lost = founders.stream().filter(nodes::isOverdue).count();
        boolean anyRejoining = founders.stream()
                .filter(nodes::isUp)
                .flatMap(id -> tablets.replica(id, tablet.getTabletId()).stream())
                .anyMatch(replica -> replica.getCondition() == ReplicaCondition.REPLICA_REJOINING);
        return 2 * lost >= founders.size() || (lost > 0 && anyRejoining);
    }

    /** No client learns of a tablet before it has started, so an empty one with a new id can take its place. */
    private void remake(long tabletId) {
        var _ = placement.placeNew(1).thenAccept(placed -> {
            if (placed.getFirst().size() == term.settings().tabletReplicas()) {
                LOG.info("Making tablet {} again, since it waits for a server that is lost", tabletId);
                var _ = term.log()
                        .propose(ControlCommand.newBuilder()
                                .setForceTablet(ControlCommand.ForceTablet.newBuilder()
                                        .setTabletId(tabletId)
                                        .setOnlyIfUnstarted(true)
                                        .setEmptyOn(ControlCommand.NodeSet.newBuilder()
                                                .addAllNodes(placed.getFirst()))));
            }
        });
    }

    private void seal(TabletDescriptor tablet) {
        Optional<NodeRef> leader = tablets.leader(tablet);
        if (leader.isEmpty()
                || !tablets.status(tablet.getTabletId())
                        .nextCommand
                        .tryRenew(term.nowNanos(), TabletCommands.REPEAT_INTERVAL)) {
            return;
        }
        SealTabletRequest request =
                SealTabletRequest.newBuilder().setTabletId(tablet.getTabletId()).build();
        commands.send(leader.get(), TabletAdminMethods.SEAL, request)
                .thenAccept(answer -> answer.ifPresent(tablets::learn));
    }

    void deleteOrphans(TabletTracker.Inventory inventory) {
        NodeRef node = inventory.node();
        if (nodes.isUp(node.getId()) && term.witnesses().hasConfirmed(node.getId())) {
            for (TabletReplicaReport replica : inventory.replicas().values()) {
                Optional<TableTablets> table = term.directory().table(replica.getTableId());
                if (replica.getTableId() == 0 && hasEnded(replica.getTabletId())) {
                    commands.send(
                            node,
                            TabletAdminMethods.ABANDON,
                            AbandonReplicaRequest.newBuilder()
                                    .setTabletId(replica.getTabletId())
                                    .setOnlyIfEmpty(true)
                                    .build());
                } else if (table.isPresent() && isUnlisted(table.get(), replica.getTabletId())) {
                    listIfInGap(node, table.get(), replica);
                    deleteIfAbsorbed(node, replica);
                } else if (table.isEmpty() || !table.get().hasAbandoned(replica.getTabletId())) {
                    deletion(node.getId(), replica).ifPresent(request -> delete(node, request));
                } else if (!table.get().awaitsSuccessorOf(replica.getTabletId())) {
                    abandoner.setAside(node, table.get(), replica.getTabletId());
                }
            }
        }
    }

    private boolean isUnlisted(TableTablets table, long tabletId) {
        return term.directory().tablet(tabletId).isEmpty() && !table.hasAbandoned(tabletId);
    }

    /** A child that has no leader to report it has to be listed all the same, or it could not be forced. */
    private void listIfInGap(NodeRef node, TableTablets table, TabletReplicaReport replica) {
        if (replica.getCondition() != ReplicaCondition.REPLICA_HEALTHY) {
            commands.inspect(node, replica.getTabletId())
                    .thenAccept(answer -> answer.map(InspectReplicaResponse::getTablet)
                            .filter(table::isInGap)
                            .ifPresent(tablets::learn));
        }
    }

    /** A tablet that the directory lacks may also be a split's child that has not been reported yet. */
    private void deleteIfAbsorbed(NodeRef node, TabletReplicaReport replica) {
        long tabletId = replica.getTabletId();
        boolean isStuck = replica.getCondition() != ReplicaCondition.REPLICA_HEALTHY;
        InspectReplicaRequest inspection =
                InspectReplicaRequest.newBuilder().setTabletId(tabletId).build();
        commands.ask(node, TabletAdminMethods.INSPECT, inspection)
                .thenAccept(answer -> answer.filter(InspectReplicaResponse::getHasData)
                        .ifPresent(held -> ownerOf(held.getTablet())
                                .filter(owner -> isMember(owner, node.getId()) || hasReachedAllVoters(owner))
                                .filter(owner -> isStuck
                                        || owner.getVersion() > held.getTablet().getVersion())
                                .ifPresent(owner -> deleteOnceShown(
                                        node,
                                        DeleteReplicaRequest.newBuilder()
                                                .setTabletId(tabletId)
                                                .setCurrent(owner)
                                                .setAbsorbed(true)
                                                .build(),
                                        shown -> outlives(shown, held)))));
    }

    /** The listed tablet that has the first key of an unlisted one. */
    private Optional<TabletDescriptor> ownerOf(TabletDescriptor held) {
        Key start = TableTablets.startOf(held);
        return term.directory()
                .table(held.getTableId())
                .filter(table -> isUnlisted(table, held.getTabletId()))
                .map(table -> table.tabletAt(start).getTablet())
                .filter(owner -> Messages.range(owner.getKeys()).contains(start));
    }

    /**
     * Whether one replica has the other's first key at a later version or time. The other has then been absorbed, or is the
     * child of a split in a history that is lost, and its server keeps its rows.
     */
    private static boolean outlives(InspectReplicaResponse one, InspectReplicaResponse other) {
        return Messages.range(one.getTablet().getKeys()).contains(TableTablets.startOf(other.getTablet()))
                && (one.getTablet().getVersion() > other.getTablet().getVersion()
                        || one.getLastTimestamp() > other.getLastTimestamp());
    }

    /** Until then a force may find only a replica from before the merge, and need the absorbed one. */
    private boolean hasReachedAllVoters(TabletDescriptor tablet) {
        return tablet.getVotersList().stream()
                .allMatch(voter -> nodes.liveness(voter.getId()) == Liveness.GONE
                        || tablets.replica(voter.getId(), tablet.getTabletId())
                                .filter(replica -> replica.getVersion() >= tablet.getGrownVersion())
                                .isPresent());
    }

    /** A former member has the last copy if the tablet has gone back in time, so a present one has to show its own first. */
    private void delete(NodeRef node, DeleteReplicaRequest request) {
        if (request.getTableDropped()) {
            commands.send(node, TabletAdminMethods.DELETE_REPLICA, request);
        } else {
            deleteOnceShown(node, request, _ -> true);
        }
    }

    private void deleteOnceShown(NodeRef node, DeleteReplicaRequest request, Predicate<InspectReplicaResponse> proof) {
        TabletDescriptor current = request.getCurrent();
        InspectReplicaRequest inspection = InspectReplicaRequest.newBuilder()
                .setTabletId(current.getTabletId())
                .build();
        current.getVotersList().stream()
                .filter(voter -> nodes.isUp(voter.getId()))
                .filter(voter -> tablets.replica(voter.getId(), current.getTabletId())
                        .filter(replica -> replica.getVersion() >= current.getVersion())
                        .isPresent())
                .findFirst()
                .ifPresent(voter -> commands.ask(voter, TabletAdminMethods.INSPECT, inspection)
                        .thenAccept(answer -> answer.filter(held ->
                                        held.getTablet().getVersion() >= current.getVersion() && proof.test(held))
                                .ifPresent(_ -> commands.send(node, TabletAdminMethods.DELETE_REPLICA, request))));
    }

    /**
     * Rests only on facts that stay true, so that even a deposed leader deletes nothing in use.
     */
    private Optional<DeleteReplicaRequest> deletion(long nodeId, TabletReplicaReport replica) {
        long tabletId = replica.getTabletId();
        Optional<TabletDescriptor> known = term.directory().tablet(tabletId).map(TabletEntry::getTablet);
        boolean finished = known.map(TabletDescriptor::getSealed).orElseGet(() -> isDiscarded(replica));
        if (finished) {
            return Optional.of(DeleteReplicaRequest.newBuilder()
                    .setTabletId(tabletId)
                    .setTableDropped(true)
                    .build());
        }
        // A move's target may be a member before the directory knows. But a move waits for the end of an old replica
        // there.
        boolean isStranded = replica.getTableId() != 0 && replica.getCondition() != ReplicaCondition.REPLICA_HEALTHY;
        return known.filter(
                        tablet -> !isMember(tablet, nodeId) && (isStranded || tablets.status(tabletId).move == null))
                .map(tablet -> DeleteReplicaRequest.newBuilder()
                        .setTabletId(tabletId)
                        .setCurrent(tablet)
                        .build());
    }

    /** For a replica without data, which cannot say whose it is: whether no table has the tablet, or may yet get it. */
    private boolean hasEnded(long tabletId) {
        if (term.directory().tablet(tabletId).isPresent()) {
            return false;
        }
        Catalog catalog = term.state().catalog();
        return term.directory().tables().stream().anyMatch(table -> table.hasAbandoned(tabletId))
                || (tabletId < term.state().nextId()
                        && !catalog.isForgotten(tabletId)
                        && catalog.state().getKeptTablesCount() == 0
                        && term.directory().tables().stream().noneMatch(table -> table.mayHaveUnreported(tabletId)));
    }

    private boolean isDiscarded(TabletReplicaReport replica) {
        long tableId = replica.getTableId();
        return tableId != 0
                && term.directory().table(tableId).isEmpty()
                && term.state().hasEnded(tableId);
    }

    static boolean isMember(TabletDescriptor tablet, long nodeId) {
        for (NodeRef voter : tablet.getVotersList()) {
            if (voter.getId() == nodeId) {
                return true;
            }
        }
        return NodeTracker.ids(tablet.getLearnersList()).contains(nodeId);
    }
}
