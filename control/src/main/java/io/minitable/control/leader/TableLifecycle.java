package io.minitable.control.leader;

import io.minitable.control.state.TableTablets;
import io.minitable.protocol.CreateTabletRequest;
import io.minitable.protocol.DeleteReplicaRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.SealTabletRequest;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletReplicaReport;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Starts the tablets of new tables, seals those of retired ones, and deletes the replicas that nothing needs. */
final class TableLifecycle {
    private static final Duration CREATE_INTERVAL = Duration.ofMillis(500);

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletCommands commands;

    TableLifecycle(Term term, NodeTracker nodes, TabletTracker tablets, TabletCommands commands) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.commands = commands;
    }

    void startOrSeal(TableTablets table, TabletEntry entry) {
        if (!entry.getStarted()) {
            // A write to the new generation must not be followed by a read of the old one.
            if (!table.isRetired()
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
        for (NodeRef voter : tablet.getVotersList()) {
            if (nodes.isUp(voter.getId())
                    && tablets.replica(voter.getId(), tabletId).isEmpty()) {
                CreateTabletRequest request =
                        CreateTabletRequest.newBuilder().setTablet(tablet).build();

                commands.send(voter, TabletAdminMethods.CREATE, request);
            }
        }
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
        if (nodes.isUp(node.getId())) {
            for (TabletReplicaReport replica : inventory.replicas().values()) {
                deletion(node.getId(), replica)
                        .ifPresent(request -> commands.send(node, TabletAdminMethods.DELETE_REPLICA, request));
            }
        }
    }

    /**
     * Rests only on facts that stay true, so that even a deposed leader deletes nothing in use. An unknown tablet of a
     * living table is left alone: it is a split's child that has not been reported yet.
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
        return known.filter(tablet -> !isMember(tablet, nodeId) && tablets.status(tabletId).move == null)
                .map(tablet -> DeleteReplicaRequest.newBuilder()
                        .setTabletId(tabletId)
                        .setCurrent(tablet)
                        .build());
    }

    private boolean isDiscarded(TabletReplicaReport replica) {
        long tableId = replica.getTableId();
        return term.directory()
                .table(tableId)
                .map(table -> table.hasAbandoned(replica.getTabletId()))
                .orElse(tableId != 0 && tableId < term.state().nextId());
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
