package io.minitable.tablet.replica;

import io.minitable.protocol.AbsorbTabletRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.Environment;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;

/**
 * Has a frozen tablet absorbed without the controllers, and learns the route of the merged one for its clients. Only the
 * leader that froze it asks, in that term. A replica that comes back later may be of a tablet that a force has replaced.
 */
final class AbsorptionRequest {
    /** The controllers have nearly always ended the merge by then. */
    private static final Duration FIRST_WAIT = Duration.ofSeconds(1);

    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Environment environment;
    private final Replica frozen;
    private final TabletDescriptor left;
    private final long term;
    private int attempts;

    AbsorptionRequest(Environment environment, Replica frozen, TabletDescriptor left) {
        this.environment = environment;
        this.frozen = frozen;
        this.left = left;
        this.term = frozen.group().term();
    }

    void start() {
        environment.loop().schedule(FIRST_WAIT, this::ask);
    }

    private void ask() {
        if (!frozen.leading() || frozen.group().term() != term || frozen.isSealed() || left.getVotersCount() == 0) {
            return;
        }
        NodeRef voter = left.getVoters(attempts++ % left.getVotersCount());
        AbsorbTabletRequest request = AbsorbTabletRequest.newBuilder()
                .setTabletId(left.getTabletId())
                .setFrozenTabletId(frozen.id())
                .setSource(environment.self())
                .build();
        environment
                .rpc()
                .call(voter.getAddress(), TabletAdminMethods.ABSORB, request, TIMEOUT)
                .whenComplete((answer, failure) -> {
                    if (failure == null && answer.hasTablet()) {
                        frozen.noteNeighbour(Replica.route(answer.getTablet(), voter.getId()));
                    } else {
                        environment.loop().schedule(PAUSE, this::ask);
                    }
                });
    }
}
