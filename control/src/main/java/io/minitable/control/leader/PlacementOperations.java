package io.minitable.control.leader;

import io.minitable.control.placement.Move;
import io.minitable.control.placement.Server;
import io.minitable.control.state.NodeRegistry;
import io.minitable.control.state.TableTablets;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.MoveTablet;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.SplitAtKey;
import io.minitable.protocol.TabletDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The operators' commands that split tablets, move them and drain nodes. */
final class PlacementOperations {
    private final Term term;
    private final Survey survey;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletChanges changes;
    private final TabletMerges merges;
    private boolean drainProposed;

    PlacementOperations(
            Term term,
            Survey survey,
            NodeTracker nodes,
            TabletTracker tablets,
            TabletChanges changes,
            TabletMerges merges) {
        this.term = term;
        this.survey = survey;
        this.nodes = nodes;
        this.tablets = tablets;
        this.changes = changes;
        this.merges = merges;
    }

    /** Done once a tablet starts at the key and has a leader, and that boundary is pinned. */
    OperationResponse split(SplitAtKey request) {
        long tableId = term.state().catalog().requireTable(request.getTable()).id();
        TableTablets table = term.directory().table(tableId).orElseThrow();
        Key key = Key.from(request.getKey());
        merges.leaveUnfinished(tableId, key);
        TabletDescriptor tablet = table.tabletAt(key).getTablet();
        if (merges.isUnderWay(tablet)
                || !tablets.status(tablet.getTabletId()).wholeUntil.hasPassed(term.nowNanos())) {
            return Operation.waiting("tablet " + tablet.getTabletId() + " is merging");
        }
        Optional<NodeRef> leader = tablets.leader(tablet);
        if (leader.isEmpty()) {
            return waitingForLeader(tablet);
        }
        boolean startsThere = tablet.getKeys().getStart().equals(request.getKey());
        if (startsThere && table.isPinned(key)) {
            return Operation.done();
        }
        TabletStatus status = tablets.status(tablet.getTabletId());
        if (status.nextSplit.tryRenew(term.nowNanos(), TabletCommands.REPEAT_INTERVAL)) {
            if (startsThere) {
                changes.pinStart(tablet);
            } else {
                changes.split(tablet, leader.get(), request.getKey(), TabletChanges.Cause.OPERATOR);
            }
        }
        return Operation.waiting("tablet " + tablet.getTabletId() + " is splitting");
    }

    OperationResponse move(MoveTablet request) {
        TabletDescriptor tablet =
                term.directory().requireTablet(request.getTabletId()).getTablet();
        NodeRecord target = term.state().nodes().requireNamed(request.getToNode());
        long targetId = NodeRegistry.refOf(target).getId();
        List<Long> wanted = new ArrayList<>(NodeTracker.ids(tablet.getVotersList()));
        // By name, since the source may be an identity that an empty disk has replaced.
        int source = TabletChanges.names(tablet.getVotersList()).indexOf(request.getFromNode());
        if (source < 0) {
            return afterSourceLeft(tablet, request, targetId);
        }
        if (wanted.contains(targetId) && TabletChanges.hasSpareVoter(tablet, term.settings())) {
            return Operation.waiting(request.getFromNode() + " still votes");
        }
        if (wanted.contains(targetId)) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "node \"" + request.getToNode() + "\" already holds tablet " + tablet.getTabletId());
        }
        requireTakesReplicas(target);
        wanted.set(source, targetId);
        Move move = new Move(tablet.getTabletId(), wanted, Move.Reason.OPERATOR);
        Move underWay = tablets.status(tablet.getTabletId()).move;
        boolean replaceable = underWay == null || underWay.reason() == Move.Reason.BALANCE;
        boolean stayersUp = wanted.stream().allMatch(nodes::isUp);
        if (replaceable
                && stayersUp
                && wanted.size() == term.settings().tabletReplicas()
                && !tablets.isChanging(tablet.getTabletId())) {
            changes.move(tablet, move);
        }
        return Operation.waiting("tablet " + tablet.getTabletId() + " is moving " + tablets.troubles(tablet));
    }

    private OperationResponse afterSourceLeft(TabletDescriptor tablet, MoveTablet request, long targetId) {
        if (!TableLifecycle.isMember(tablet, targetId)) {
            var _ = term.state().nodes().requireNamed(request.getFromNode());
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "node \"" + request.getFromNode() + "\" does not hold tablet " + tablet.getTabletId(),
                    "Its replicas are on " + String.join(", ", TabletChanges.names(tablet.getVotersList())) + ".");
        }
        if (!NodeTracker.ids(tablet.getVotersList()).contains(targetId)) {
            return Operation.waiting(request.getToNode() + " does not vote yet");
        }
        return tablets.leader(tablet).isPresent() ? Operation.done() : waitingForLeader(tablet);
    }

    private void requireTakesReplicas(NodeRecord target) {
        String name = NodeRegistry.refOf(target).getName();
        if (!NodeRegistry.hasRole(target, NodeRole.TABLET)) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("node \"" + name + "\" is not a tablet server");
        }
        Server server = nodes.server(target);
        if (!server.takesReplicas()) {
            String why = server.draining() ? "drained" : "short of disk space";
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error("node \"" + name + "\" is " + (server.up() ? why : "down"));
        }
    }

    private OperationResponse waitingForLeader(TabletDescriptor tablet) {
        return Operation.waiting("tablet " + tablet.getTabletId() + " has no leader " + tablets.troubles(tablet));
    }

    /** Counts once a call, as a count visits every tablet and a drain takes many calls anyway. */
    CompletableFuture<Operation> drain(long requestId, String name, boolean begun) {
        return Census.take(term, survey, tablets).thenCompose(census -> {
            NodeRecord node = term.state().nodes().requireNamed(name);
            long nodeId = NodeRegistry.refOf(node).getId();
            int left = census.replicasOn(nodeId);
            if (node.getDraining()) {
                return Operation.of(() ->
                        left == 0 ? Operation.done() : Operation.waiting(left + " replicas are still on " + name));
            }
            if (begun || term.state().resultOf(requestId).isPresent()) {
                throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        "node \"" + name + "\" is no longer being drained",
                        "It was undrained meanwhile, or came back with an empty disk.");
            }
            // Two drains at once would each count on the other's node.
            if (drainProposed) {
                throw term.tryAgain();
            }
            requireOthers(node, NodeRole.TABLET, term.settings().tabletReplicas(), census);
            requireOthers(node, NodeRole.SAMPLE, 1, census);
            drainProposed = true;
            return setDraining(requestId, nodeId, true)
                    .whenComplete((_, _) -> drainProposed = false)
                    .thenCompose(_ -> drain(requestId, name, true));
        });
    }

    CompletableFuture<Operation> undrain(long requestId, String name) {
        return setDraining(
                        requestId,
                        NodeRegistry.refOf(term.state().nodes().requireNamed(name))
                                .getId(),
                        false)
                .thenApply(_ -> Operation::done);
    }

    /** A node that holds nothing is needed too, while another drain has replicas to move. */
    private void requireOthers(NodeRecord node, NodeRole role, int needed, Census census) {
        NodeRef leaving = NodeRegistry.refOf(node);
        boolean mustMove = nodes.servers(role).stream()
                .anyMatch(server -> census.replicasOn(server.id()) > 0
                        && (server.id() == leaving.getId() || (server.draining() && nodes.isUp(leaving.getId()))));
        long others = nodes.servers(role).stream()
                .filter(server -> server.id() != leaving.getId() && !server.leaving())
                .count();
        if (mustMove && NodeRegistry.hasRole(node, role) && others < needed) {
            String kind = role.name().toLowerCase(Locale.ROOT);
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "cannot drain node \"%s\": its replicas need %d other %s servers, and there are %d"
                            .formatted(leaving.getName(), needed, kind, others),
                    "Add a " + kind + " server first.");
        }
    }

    private CompletableFuture<ControlResult> setDraining(long requestId, long nodeId, boolean draining) {
        return term.log()
                .propose(ControlCommand.newBuilder()
                        .setSetDraining(ControlCommand.SetDraining.newBuilder()
                                .setRequestId(requestId)
                                .setNodeId(nodeId)
                                .setDraining(draining)));
    }
}
