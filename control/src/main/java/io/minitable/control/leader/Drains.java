package io.minitable.control.leader;

import io.minitable.control.placement.Server;
import io.minitable.control.shard.ShardPlanner;
import io.minitable.control.state.NodeRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The operators' commands that drain nodes. A drain succeeds only once nothing would be lost with the node. */
final class Drains {
    private static final Duration DISMISSAL_PATIENCE = Duration.ofSeconds(5);

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final Belongings belongings;
    private final ByRequest<Long> emptiedNanos = new ByRequest<>();
    private boolean drainProposed;

    Drains(Term term, NodeTracker nodes, TabletTracker tablets, TabletCommands commands) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.commands = commands;
        this.belongings = new Belongings(term, tablets);
    }

    /**
     * Draining a silent gateway is the operator's word that it has stopped. Forces and DDL wait for that, so it is recorded even if
     * the node's other roles then keep it from being drained.
     */
    CompletableFuture<Operation> drain(OperationRequest request) {
        String name = request.getDrainNode();
        Optional<NodeRef> replaced = term.state().nodes().all().stream()
                .filter(record -> record.getReplaced() && nodes.mayShareInLeases(record))
                .map(NodeTracker::uniqueRefOf)
                .filter(former -> former.getName().equals(name))
                .findFirst();
        if (replaced.isPresent()) {
            return markStopped(replaced.get()).thenApply(_ -> Operation::done);
        }
        NodeRef node = NodeRegistry.refOf(term.state().nodes().requireNamed(name));
        if (request.getBegun()
                || term.state().resultOf(request.getRequestId()).isPresent()
                || !nodes.unaccountedGateways().contains(node)) {
            return advance(request, request.getBegun());
        }
        return markStopped(node).thenCompose(_ -> advance(request, false));
    }

    private CompletableFuture<ControlResult> markStopped(NodeRef node) {
        return term.log().propose(ControlCommand.newBuilder().setMarkStoppedNodeId(node.getId()));
    }

    private CompletableFuture<Operation> advance(OperationRequest request, boolean begun) {
        long requestId = request.getRequestId();
        String name = request.getDrainNode();
        Census census = new Census(term, tablets);
        NodeRecord node = term.state().nodes().requireNamed(name);
        long nodeId = NodeRegistry.refOf(node).getId();
        if (node.getDraining()) {
            requireMajorities(node);
            int left = census.inServiceOn(nodeId);
            return left > 0 ? waiting(left + " replicas are still on " + name) : finish(requestId, node);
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
        requireOtherControllers(node);
        if (!request.getGiveUpZone() && census.inServiceOn(nodeId) > 0) {
            requireZones(node, NodeRole.TABLET, term.settings().tabletReplicas());
            requireZones(node, NodeRole.SAMPLE, ShardPlanner.REPLICAS);
        }
        drainProposed = true;
        return setDraining(requestId, nodeId, true)
                .whenComplete((_, _) -> drainProposed = false)
                .thenCompose(_ -> advance(request, true));
    }

    /** Only an operator can clear kept data. Replicas move first, since the node may be failing. */
    private CompletableFuture<Operation> finish(long requestId, NodeRecord node) {
        NodeRef leaving = NodeRegistry.refOf(node);
        String name = leaving.getName();
        if (belongings.mustYieldVote(node)) {
            return waiting(name + " still votes, until the controllers' --join names a new one in its place");
        }
        if (!nodes.isUp(leaving.getId())) {
            return conclude(node);
        }
        if (belongings.countFormerReplicas(node) > 0) {
            return waiting(name + " has yet to delete its former replicas, or set them aside");
        }
        if (awaitsDismissal(requestId, node)) {
            return waiting(name + " has yet to hear that it is dismissed");
        }
        return hasListedAll(node)
                .thenCompose(listed -> listed ? conclude(node) : waiting(name + " has yet to say what it keeps"));
    }

    /** A server that is stopped before it has saved its dismissal goes on counting as a silent one. A full disk may never save it. */
    private boolean awaitsDismissal(long requestId, NodeRecord node) {
        long nodeId = NodeRegistry.refOf(node).getId();
        return NodeRegistry.hasRole(node, NodeRole.TABLET)
                && term.state()
                        .catalog()
                        .dismissalOf(nodeId)
                        .filter(dismissal -> dismissal.getVersion() <= nodes.savedVersion(nodeId))
                        .isEmpty()
                && term.nowNanos() - emptiedNanos.of(requestId, term::nowNanos) < DISMISSAL_PATIENCE.toNanos();
    }

    /** Rows go from a replica to a file, so they are looked for in that order. */
    private CompletableFuture<Boolean> hasListedAll(NodeRecord node) {
        NodeRef leaving = NodeRegistry.refOf(node);
        Empty question = Empty.getDefaultInstance();
        CompletableFuture<Boolean> idle = NodeRegistry.hasRole(node, NodeRole.TABLET)
                ? commands.ask(leaving, TabletAdminMethods.SETTING_ASIDE, question)
                        .thenApply(answer -> !isUnreported(node)
                                && belongings.countFormerReplicas(node) == 0
                                && answer.filter(server -> !server.getBusy()).isPresent())
                : CompletableFuture.completedFuture(true);
        return idle.thenCompose(isIdle -> commands.ask(leaving, ControlMethods.LOOK_ASIDE, question)
                .thenApply(found -> isIdle
                        && found.filter(files -> files.getKeptList().equals(node.getSetAsideList()))
                                .isPresent()));
    }

    private boolean isUnreported(NodeRecord node) {
        return NodeRegistry.hasRole(node, NodeRole.TABLET)
                && !tablets.hasReported(NodeRegistry.refOf(node).getId());
    }

    private CompletableFuture<Operation> conclude(NodeRecord node) {
        NodeRef leaving = NodeRegistry.refOf(node);
        String name = leaving.getName();
        List<Long> tables = isUnreported(node)
                ? term.state().catalog().state().getKeptTablesList().stream()
                        .map(kept -> kept.getTable().getId())
                        .toList()
                : belongings.forgottenTables(node);
        if (!tables.isEmpty()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "node \"%s\" may have the last replicas of the forgotten tables %s".formatted(name, tables),
                    "Recover or discard them, as minitable.kept_data says, and drain it again.");
        }
        List<String> files = Belongings.filesSetAside(node);
        if (files.isEmpty()) {
            String notice = belongings.votes(node) ? name + " is still a controller, as there is no other" : "";
            return Operation.of(() -> Operation.done(notice));
        }
        if (nodes.liveness(leaving.getId()) != Server.Liveness.GONE) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "node \"%s\" keeps what may be the last copy of some rows: %s".formatted(name, files),
                    "Move those files off it, or delete them, and drain it again.");
        }
        return nodes.recordSetAside(leaving.getId(), List.of())
                .thenApply(_ -> () -> Operation.done(
                        "%s is gone, and what it had set aside is no longer listed: %s".formatted(name, files)));
    }

    private static CompletableFuture<Operation> waiting(String reason) {
        return Operation.of(() -> Operation.waiting(reason));
    }

    /** The force that such a tablet needs comes after this call, so waiting would never end. */
    private void requireMajorities(NodeRecord node) {
        if (!node.getStopped()) {
            return;
        }
        long nodeId = NodeRegistry.refOf(node).getId();
        List<TabletEntry> held = term.directory().tablets().stream()
                .filter(entry -> TableLifecycle.isMember(entry.getTablet(), nodeId))
                .toList();
        CatalogSpread.withMajorityAmong(held, id -> !nodes.isUp(id)).ifPresent(tablet -> {
            throw refusal(
                    node,
                    "most servers of its tablet " + tablet.getTabletId() + " are down",
                    "Bring them back, or force the tablet. The node stays draining.");
        });
    }

    private static MinitableException refusal(NodeRecord node, String reason, String hint) {
        String name = NodeRegistry.refOf(node).getName();
        return node.getStopped()
                ? SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        "node \"%s\" now counts as stopped, but cannot be drained: %s".formatted(name, reason),
                        "Its gateway holds up no force or DDL any more. To finish the drain: " + hint)
                : SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        "cannot drain node \"%s\": %s".formatted(name, reason), hint);
    }

    /** Its replicas need a place in its own zone, unless there are enough other zones for all replicas to be apart. */
    private void requireZones(NodeRecord node, NodeRole role, int replicas) {
        String zone = node.getDescription().getZone();
        Set<String> zonesLeft = nodes.servers(role).stream()
                .filter(server -> server.id() != NodeRegistry.refOf(node).getId() && server.takesReplicas())
                .map(server -> server.locality().zone())
                .collect(Collectors.toSet());
        if (!zone.isEmpty()
                && NodeRegistry.hasRole(node, role)
                && !zonesLeft.contains(zone)
                && zonesLeft.size() < replicas) {
            String kind = role.name().toLowerCase(Locale.ROOT);
            throw refusal(
                    node,
                    "no other %s server in zone \"%s\" can take its replicas, so they would not outlast the loss of a zone"
                            .formatted(kind, zone),
                    "Add a " + kind + " server to that zone first, or pass give_up_zone => true.");
        }
    }

    private void requireOtherControllers(NodeRecord node) {
        NodeRef leaving = NodeRegistry.refOf(node);
        long others = countOthers(leaving, NodeRole.CONTROLLER);
        if (belongings.mustYieldVote(node) && others < belongings.places()) {
            throw refusal(
                    node,
                    "no controller is there to take its place",
                    belongings.places() == 1
                            ? "Start one with three addresses in --join: this one's, its own, and one that need not be in use."
                            : "Add one, and restart every node with its address in --join in the place of this one's.");
        }
    }

    private long countOthers(NodeRef leaving, NodeRole role) {
        return nodes.servers(role).stream()
                .filter(server -> server.id() != leaving.getId() && !server.leaving())
                .count();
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
                .anyMatch(server -> census.inServiceOn(server.id()) > 0
                        && (server.id() == leaving.getId() || (server.draining() && nodes.isUp(leaving.getId()))));
        long others = countOthers(leaving, role);
        if (mustMove && NodeRegistry.hasRole(node, role) && others < needed) {
            String kind = role.name().toLowerCase(Locale.ROOT);
            throw refusal(
                    node,
                    "its replicas need %d other %s servers, and there are %d".formatted(needed, kind, others),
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
