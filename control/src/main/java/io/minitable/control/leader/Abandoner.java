package io.minitable.control.leader;

import io.minitable.control.state.TableTablets;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the replicas of tablets that a force has given up. Each is told the lineages that its keys have now, whatever forces and
 * rollbacks lie between, so that it can work out which of its writes the table lacks.
 */
record Abandoner(Term term, NodeTracker nodes, TabletTracker tablets, TabletCommands commands) {
    /** Has a forced tablet's survivor become this tablet, and any others that are to be made from it. */
    void succeed(TableTablets table, TabletEntry entry) {
        TabletDescriptor successor = entry.getTablet();
        NodeRef node = successor.getVoters(0);
        AbandonReplicaRequest.Builder request =
                request(table, entry.getPredecessorId()).setSuccessor(successor);
        if (!entry.hasPredecessorKeys()) {
            commands.send(node, TabletAdminMethods.ABANDON, request.build());
            return;
        }
        List<TabletEntry> spared = new ArrayList<>();
        for (TabletEntry other : table.overlapping(Messages.range(entry.getPredecessorKeys()))) {
            if (other.getPredecessorId() != entry.getPredecessorId()
                    || !TableLifecycle.isMember(other.getTablet(), node.getId())) {
                spared.add(other);
            } else if (!other.equals(entry)) {
                request.addFurtherSuccessors(other.getTablet());
            }
        }
        send(node, table, spared, request.setHeldKeys(entry.getPredecessorKeys()));
    }

    /** A replica stays while no other tablet has taken its keys, since they may yet have to go on from it. */
    void setAside(NodeRef node, TableTablets table, long tabletId) {
        commands.inspect(node, tabletId)
                .thenAccept(answer -> answer.ifPresent(held -> {
                    List<TabletEntry> heirs =
                            table.overlapping(Messages.range(held.getTablet().getKeys()));
                    if (heirs.stream()
                            .noneMatch(heir -> isAboutToStart(heir, node) || tablets.isGivenUp(heir.getTablet()))) {
                        send(node, table, heirs, request(table, tabletId));
                    }
                }));
    }

    private boolean isAboutToStart(TabletEntry heir, NodeRef node) {
        return heir.getPredecessorId() != 0
                && !TableLifecycle.isMember(heir.getTablet(), node.getId())
                && nodes.isUp(heir.getTablet().getVoters(0).getId());
    }

    private void send(
            NodeRef node, TableTablets table, List<TabletEntry> heirs, AbandonReplicaRequest.Builder request) {
        Futures.all(heirs.stream().map(heir -> lineageOf(table, heir)).toList())
                .thenAccept(present -> commands.send(
                        node,
                        TabletAdminMethods.ABANDON,
                        request.addAllPresent(present).build()));
    }

    private CompletableFuture<WitnessedKeys> lineageOf(TableTablets table, TabletEntry heir) {
        TabletDescriptor tablet = heir.getTablet();
        WitnessedKeys.Builder keys = WitnessedKeys.newBuilder().setKeys(table.rangeOf(tablet));
        if (!heir.getStarted() && heir.getPredecessorId() == 0) {
            return CompletableFuture.completedFuture(
                    keys.setLineage(Lineages.of(List.of(), 0)).build());
        }
        return tablets.leader(tablet)
                .or(() -> holder(tablet))
                .map(voter -> commands.inspect(voter, tablet.getTabletId()))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                .thenApply(answer -> answer.map(held -> keys.setLineage(held.getLineage()))
                        .orElse(keys)
                        .build());
    }

    private Optional<NodeRef> holder(TabletDescriptor tablet) {
        return tablet.getVotersList().stream()
                .filter(voter -> nodes.isUp(voter.getId())
                        && tablets.replica(voter.getId(), tablet.getTabletId())
                                .filter(replica -> replica.getTableId() != 0)
                                .isPresent())
                .findFirst();
    }

    private AbandonReplicaRequest.Builder request(TableTablets table, long tabletId) {
        AbandonReplicaRequest.Builder request = AbandonReplicaRequest.newBuilder()
                .setTabletId(tabletId)
                .setInheritedUntil(table.inheritedUntil(tabletId));
        term.state().catalog().table(table.id()).ifPresent(found -> request.setTable(found.descriptor()));
        return request;
    }
}
