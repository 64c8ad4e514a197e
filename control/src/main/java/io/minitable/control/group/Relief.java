package io.minitable.control.group;

import static java.util.stream.Collectors.toSet;

import io.minitable.control.state.ControlState;
import io.minitable.control.state.NodeRegistry;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Method;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relieves a leader that its followers hear, but that most other nodes wait for in vain. Those nodes try a follower next, which
 * so learns that they live and reach it. Nodes that are down ask nobody, and move no leadership.
 *
 * <p>It also relieves one that half the nodes of some role find far slower than its followers. One role is enough, since a slow link
 * may hold up only those that send most.
 */
final class Relief {
    private static final Logger LOG = LoggerFactory.getLogger(Relief.class);
    private static final Method<NodeRef, Empty> STEP_ASIDE =
            Method.live("control.step_aside", NodeRef.parser(), Empty.parser());

    /** For how long nodes have to go unanswered under one leader. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** If the fault lies with the nodes, no leader does better, and the leadership must not keep going round. */
    private static final Duration REST = Duration.ofMinutes(2);

    private final Environment environment;
    private final ControlState state;
    private final Callers callers;
    private final Map<Long, Long> complaintNanos = new HashMap<>();

    /** With those of nodes that find the third controller slow too. */
    private final Map<Long, Long> anyComplaintNanos = new HashMap<>();

    private boolean isThirdSilent;
    private boolean probing;
    private long term;
    private long nextNanos;
    private long restedNanos;
    private boolean asked;

    Relief(Environment environment, ControlState state, Callers callers) {
        this.environment = environment;
        this.state = state;
        this.callers = callers;
        this.restedNanos = environment.loop().nanoTime();
    }

    void serve(Supplier<Optional<? extends ReplicatedGroup<?>>> replica) {
        environment
                .rpc()
                .receive(
                        ControlMethods.OTHERS_ARE_SLOW,
                        node -> anyComplaintNanos.put(
                                node.getId(), environment.loop().nanoTime()));
        environment.rpc().receive(ControlMethods.LEADER_IS_SLOW, node -> {
            complaintNanos.put(node.getId(), environment.loop().nanoTime());
            anyComplaintNanos.put(node.getId(), environment.loop().nanoTime());
        });
        environment.rpc().serve(STEP_ASIDE, successor -> {
            replica.get()
                    .filter(group ->
                            group.isLeader() && group.members().getVotersList().contains(successor))
                    .ifPresent(group -> group.transferLeadership(successor));
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    }

    /** Call it often. */
    void review(ReplicatedGroup<?> group) {
        long nowNanos = environment.loop().nanoTime();
        complaintNanos.values().removeIf(nanos -> nowNanos - nanos > PATIENCE.toNanos());
        anyComplaintNanos.values().removeIf(nanos -> nowNanos - nanos > PATIENCE.toNanos());
        if (asked && group.isLeader()) {
            asked = false;
            restedNanos = nowNanos + REST.toNanos();
        }
        Optional<NodeRef> leader = group.leader().filter(_ -> !group.isLeader());
        leader.ifPresent(leading -> probeThird(group, leading));
        if (leader.isEmpty() || group.term() != term) {
            term = group.term();
            // Heartbeats from before this leadership have been forgotten by then.
            nextNanos = nowNanos + 2 * PATIENCE.toNanos();
        } else if (nowNanos - nextNanos >= 0 && nowNanos - restedNanos >= 0) {
            asked = mostGoUnanswered()
                    || halfOfARoleAreAmong((isThirdSilent ? anyComplaintNanos : complaintNanos).keySet());
            if (asked) {
                nextNanos = nowNanos + PATIENCE.toNanos();
                LOG.warn(
                        "Many nodes get late answers or none from {}, so this controller asks to lead",
                        leader.get().getName());
                var _ = environment.rpc().call(leader.get().getAddress(), STEP_ASIDE, environment.self(), PATIENCE);
            }
        }
    }

    private void probeThird(ReplicatedGroup<?> group, NodeRef leader) {
        if (anyComplaintNanos.isEmpty()) {
            isThirdSilent = false;
        } else if (!probing) {
            probing = true;
            List<String> third = group.members().getVotersList().stream()
                    .filter(voter -> voter.getId() != leader.getId()
                            && voter.getId() != environment.self().getId())
                    .map(NodeRef::getAddress)
                    .toList();
            ControllerProbes.ask(environment.rpc(), third).thenAccept(answers -> isThirdSilent = answers.isEmpty());
            environment.loop().schedule(ControllerProbes.TIMEOUT, () -> probing = false);
        }
    }

    private boolean halfOfARoleAreAmong(Set<Long> nodeIds) {
        return !nodeIds.isEmpty()
                && Stream.of(NodeRole.GATEWAY, NodeRole.SAMPLE, NodeRole.TABLET)
                        .anyMatch(role -> halfAreAmong(role, nodeIds));
    }

    private boolean halfAreAmong(NodeRole role, Set<Long> nodeIds) {
        List<Long> ids = state.nodes().withRole(role).stream()
                .filter(record -> !record.getReplaced() && !record.getStopped())
                .map(record -> NodeRegistry.refOf(record).getId())
                .toList();
        return !ids.isEmpty() && 2 * ids.stream().filter(nodeIds::contains).count() >= ids.size();
    }

    private boolean mostGoUnanswered() {
        Set<Long> unansweredIds = callers.heartbeats().stream()
                .filter(heartbeat -> heartbeat.getUnansweredMicros() >= TimeUnit.MICROSECONDS.convert(PATIENCE))
                .map(heartbeat -> heartbeat.getNode().getNode().getId())
                .collect(toSet());
        return !unansweredIds.isEmpty()
                && state.nodes().all().stream()
                                .filter(record -> !record.getReplaced()
                                        && record.getDescription().getRolesList().stream()
                                                .anyMatch(role -> role != NodeRole.CONTROLLER))
                                .mapToInt(record -> unansweredIds.contains(
                                                NodeRegistry.refOf(record).getId())
                                        ? 1
                                        : -1)
                                .sum()
                        > 0;
    }
}
