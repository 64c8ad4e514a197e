package io.minitable.control.leader;

import io.minitable.control.state.NodeRegistry;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;

/** What a node holds beside the replicas of tables in service, and would take with it if it were retired. */
final class Belongings {
    static final int CONTROLLERS = 3;

    private final Term term;
    private final TabletTracker tablets;

    Belongings(Term term, TabletTracker tablets) {
        this.term = term;
        this.tablets = tablets;
    }

    int count(NodeRecord node) {
        return forgottenTables(node).size()
                + countFormerReplicas(node)
                + node.getSetAsideCount()
                + (mustYieldVote(node) ? 1 : 0);
    }

    /** Those that their tablet has left or that a force has given up. Either may be the last copy of some rows. */
    int countFormerReplicas(NodeRecord node) {
        if (!NodeRegistry.hasRole(node, NodeRole.TABLET)) {
            // What it last reported stays on its disk, as on a node that is down.
            return 0;
        }
        long nodeId = NodeRegistry.refOf(node).getId();
        return (int) tablets.replicasIfUp(nodeId).stream()
                .filter(replica -> term.directory()
                        .table(replica.getTableId())
                        .filter(table -> !table.isRetired())
                        .isPresent())
                .filter(replica -> term.directory()
                        .tablet(replica.getTabletId())
                        .filter(entry -> TableLifecycle.isMember(entry.getTablet(), nodeId))
                        .isEmpty())
                .count();
    }

    List<Long> forgottenTables(NodeRecord node) {
        Catalog catalog = term.state().catalog();
        return tablets.heldTableIds().stream()
                .filter(id -> tablets.holds(NodeRegistry.refOf(node).getId(), id))
                .filter(id -> catalog.keptTable(id).isPresent() || term.state().isForgottenTable(id))
                .sorted()
                .toList();
    }

    static List<String> filesSetAside(NodeRecord node) {
        return node.getSetAsideList().stream().map(KeptData::getName).toList();
    }

    boolean votes(NodeRecord node) {
        return NodeTracker.ids(term.log().members())
                .contains(NodeRegistry.refOf(node).getId());
    }

    /** A node with other roles too can be drained of those, and stay a controller for want of another. */
    boolean mustYieldVote(NodeRecord node) {
        return votes(node)
                && (node.getDescription().getRolesCount() == 1
                        || term.state().nodes().withRole(NodeRole.CONTROLLER).stream()
                                        .filter(other -> !other.equals(node))
                                        .filter(other -> !other.getReplaced() && !other.getDraining())
                                        .count()
                                >= places());
    }

    /** How many controllers the group has outside a change of members. */
    int places() {
        return term.log().members().size() < CONTROLLERS ? 1 : CONTROLLERS;
    }
}
