package io.minitable.control.leader;

import io.minitable.control.state.NodeRegistry;
import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.VersionState;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Versions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Raises the cluster version, in two steps. First it becomes required, and every node saves that. Only then does it become active.
 * So no data folder holds anything of the new version before it would turn an older build away.
 *
 * <p>Each step is read from the catalog, so any leader can go on with it, as can a later call.
 */
final class Upgrade implements Operation {
    private static final int MAX_NAMED = 10;

    private final Term term;
    private final NodeTracker nodes;
    private final ClusterVersion target;
    private CompletableFuture<?> proposal = Futures.done();

    Upgrade(Term term, NodeTracker nodes, ClusterVersion target) {
        this.term = term;
        this.nodes = nodes;
        this.target = target;
    }

    @Override
    public OperationResponse advance() {
        VersionState state = term.state().catalog().state().getClusterVersion();
        ClusterVersion active = Versions.active(state);
        if (!target.isAtLeast(active)) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "the cluster is at version " + active + ", and cannot go back to " + target);
        }
        if (active.equals(target)) {
            return isSavedEverywhere(state)
                    ? Operation.done("the cluster is at version " + target)
                    : Operation.waiting("the nodes have yet to hear of it");
        }
        if (!nodes.hasHeardEveryone()) {
            return Operation.waiting("not every node has been heard yet");
        }
        requireReady(state);
        if (!Versions.required(state).isAtLeast(target)) {
            propose(VersionState.newBuilder().setRequired(target.number()));
        } else if (isSavedEverywhere(state)) {
            propose(VersionState.newBuilder().setActive(target.number()));
        }
        return Operation.waiting("every node has to save the new version");
    }

    private void propose(VersionState.Builder raised) {
        if (proposal.isDone()) {
            proposal = term.log().propose(ControlCommand.newBuilder().setRaiseClusterVersion(raised));
        }
    }

    /** Whether the nodes that are up have a catalog with this state on their disks. */
    private boolean isSavedEverywhere(VersionState state) {
        return term.state().nodes().all().stream()
                .mapToLong(record -> NodeRegistry.refOf(record).getId())
                .filter(nodes::isUp)
                .map(nodes::savedVersion)
                .allMatch(version -> version >= state.getChangedAt());
    }

    private void requireReady(VersionState state) {
        List<String> obstacles = term.state().nodes().all().stream()
                .flatMap(record -> obstacle(record).stream())
                .toList();
        if (!obstacles.isEmpty()) {
            throw refusal(state, target, obstacles);
        }
    }

    /** A node that has just stopped still counts as up, so an obstacle may show only after the first step. */
    static MinitableException refusal(VersionState state, ClusterVersion target, List<String> obstacles) {
        boolean hasBegun = Versions.required(state).isAtLeast(target);
        return (hasBegun ? SqlState.OUTCOME_UNKNOWN : SqlState.NOT_IN_PREREQUISITE_STATE)
                .error(
                        (hasBegun ? "the upgrade has begun and no node can go back, but " : "")
                                + "the cluster is not ready for version " + target + ": "
                                + obstacles.stream().limit(MAX_NAMED).collect(Collectors.joining(", "))
                                + (obstacles.size() > MAX_NAMED ? ", and more" : ""),
                        "Start each of them with that version, or drain it. minitable.nodes shows what they run.");
    }

    /** A node that is down may have gone back to its old build since it was last heard. */
    private Optional<String> obstacle(NodeRecord record) {
        String name = NodeRegistry.refOf(record).getName();
        if (!nodes.isUp(NodeRegistry.refOf(record).getId())) {
            return record.getReplaced() || record.getDraining() ? Optional.empty() : Optional.of(name + " is down");
        }
        Build build = Versions.build(record.getDescription().getBuild());
        return build.newest().isAtLeast(target) ? Optional.empty() : Optional.of(name + " runs " + build.version());
    }
}
