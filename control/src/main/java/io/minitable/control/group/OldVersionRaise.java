package io.minitable.control.group;

import io.minitable.control.state.ControlState;
import io.minitable.control.state.NodeRegistry;
import io.minitable.core.Build;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.VersionState;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.OlderNodes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a new leader does first in a cluster whose version is below {@link Build#oldest}, as when 0.7 opens the folders of 0.5. It raises
 * the version to that one, so no leader of this release ever works under an earlier one. If a node of an older release still runs, it
 * halts instead, having proposed nothing, so that an older controller can lead.
 */
final class OldVersionRaise {
    private static final Logger LOG = LoggerFactory.getLogger(OldVersionRaise.class);

    private OldVersionRaise() {}

    /** A state without a cluster id has no past, and gets its version with the id. */
    static CompletableFuture<?> runIfNeeded(Environment environment, ControlState state, TermLog log) {
        if (state.clusterId() == 0 || state.catalog().clusterVersion().isAtLeast(Build.CURRENT.oldest())) {
            return Futures.done();
        }
        List<String> addresses = state.nodes().all().stream()
                .filter(record -> !record.getReplaced())
                .map(record -> NodeRegistry.refOf(record).getAddress())
                .toList();
        return OlderNodes.refusal(
                        environment, addresses, build -> !build.newest().isAtLeast(Build.NEWEST))
                .thenCompose(refusal -> {
                    if (refusal.isPresent()) {
                        throw environment.halt("the cluster version cannot be raised", refusal.get());
                    }
                    LOG.info("No older node runs, so the cluster version is raised to {}", Build.CURRENT.oldest());
                    return log.propose(ControlCommand.newBuilder()
                            .setRaiseClusterVersion(VersionState.newBuilder()
                                    .setActive(Build.CURRENT.oldest().number())));
                });
    }
}
