package io.minitable.node;

import io.minitable.control.agent.CopyCheck;
import io.minitable.control.agent.Fitness;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Role;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a node says of itself to a load balancer, and to whatever restarts nodes in turn. Any thread may ask. */
final class Health {
    private static final Optional<String> STARTING = Optional.of("it is starting");

    private record Parts(Map<String, Role> roles, CopyCheck copies, Fitness fitness) {}

    private volatile @Nullable Parts parts;
    private volatile boolean stopping;

    void noteStarted(Map<String, Role> roles, CopyCheck copies, Fitness fitness) {
        parts = new Parts(roles, copies, fitness);
    }

    void noteStopping() {
        stopping = true;
        Optional.ofNullable(parts).map(Parts::fitness).ifPresent(Fitness::noteStopping);
    }

    /**
     * Why the node is not healthy, if it is not. A move or a split must not take it, and a gateway that it may have, out of a load
     * balancer. So it waits for copies only after its start, as far as the controllers say that it must.
     */
    Optional<String> trouble() {
        Parts started = parts;
        if (started == null) {
            return STARTING;
        }
        if (stopping) {
            return Optional.of("it is stopping");
        }
        return started.roles.entrySet().stream()
                .filter(role -> !role.getValue().isHealthyButForArrivals())
                .map(role -> "its " + role.getKey() + " " + role.getValue().trouble())
                .findFirst()
                .or(started.copies::missing);
    }

    /** Why some data would be out of service without the node, if it may be. It blocks for some seconds. */
    Optional<String> objectionToStopping() {
        Parts started = parts;
        return started == null ? STARTING : Futures.await(started.copies.objectionToStopping());
    }
}
