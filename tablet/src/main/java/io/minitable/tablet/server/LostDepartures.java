package io.minitable.tablet.server;

import io.minitable.protocol.Empty;
import io.minitable.protocol.ExpectReplicaRequest;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.replication.ReplicationHost;
import io.minitable.rpc.Environment;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Removes a tombstone that a lost history of its tablet has left here, and that would keep the tablet from this server for ever.
 *
 * <p>The controllers' request may be late, so it proves nothing. The proof is a leader's answer to a question that was asked after
 * the tombstone was there: in the same history that leader would be frozen, or have applied the change that removed this server.
 */
final class LostDepartures {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final ReplicationHost<?> host;

    /** One question at a time, so that the tombstone is still the one that was asked about. */
    private final Set<Long> askingTabletIds = new HashSet<>();

    LostDepartures(Environment environment, ReplicationHost<?> host) {
        this.environment = environment;
        this.host = host;
    }

    CompletableFuture<Empty> expect(ExpectReplicaRequest request) {
        long tabletId = request.getTabletId();
        long leftAtIndex = host.leftAtIndex(tabletId);
        if (leftAtIndex == 0 || !askingTabletIds.add(tabletId)) {
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        }
        InspectReplicaRequest question =
                InspectReplicaRequest.newBuilder().setTabletId(tabletId).build();
        return environment
                .rpc()
                .call(request.getLeader().getAddress(), TabletAdminMethods.CONFIRM, question, TIMEOUT)
                .whenComplete((_, _) -> askingTabletIds.remove(tabletId))
                .thenApply(answer -> {
                    if (answer.hasTablet()
                            && neverSaw(answer.getTablet(), leftAtIndex)
                            && host.leftAtIndex(tabletId) == leftAtIndex) {
                        host.forgetDeparture(tabletId);
                    }
                    return Empty.getDefaultInstance();
                });
    }

    private boolean neverSaw(TabletDescriptor tablet, long leftAtIndex) {
        boolean isLearner = tablet.getLearnersList().stream()
                .anyMatch(node -> node.getId() == environment.self().getId());
        return leftAtIndex > tablet.getMembersIndex() || (isLearner && leftAtIndex == tablet.getMembersIndex());
    }
}
