package io.minitable.control.group;

import io.minitable.control.clock.Timeline;
import io.minitable.control.leader.ControlLog;
import io.minitable.control.state.ControlState;
import io.minitable.core.Build;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ProbeControllerResponse;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A new leader's first act: it works out where the cluster's time stands, and commits a new epoch from there. */
final class ClockTakeover {
    private static final Logger LOG = LoggerFactory.getLogger(ClockTakeover.class);

    private final Environment environment;
    private final ControllerProbes probes;
    private final ControlState state;

    ClockTakeover(Environment environment, ControllerProbes probes, ControlState state) {
        this.environment = environment;
        this.probes = probes;
        this.state = state;
    }

    /** The members count as founders only while the cluster has no id. A force saves the id before it changes them. */
    CompletableFuture<Timeline> run(ControlLog log) {
        long askedNanos = environment.loop().nanoTime();
        int members = log.members().size();
        return continued(witnesses(List.of(probes.describeSelf().build()), askedNanos))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> probes.askAll()
                        .thenCombine(
                                probes.askServers(
                                        members < probes.addresses().size()
                                                ? state.nodes().addressesOf(NodeRole.TABLET)
                                                : List.of()),
                                (answers, servers) -> choose(witnesses(answers, askedNanos), members, servers)))
                .thenCompose(timeline -> commit(timeline, probes.clusterId(log.members()), log));
    }

    /** Asks for the date on which most controllers agree, if they do. */
    CompletableFuture<OptionalLong> agreedDate() {
        long askedNanos = environment.loop().nanoTime();
        return probes.askAll()
                .thenApply(answers -> Timeline.agreedDate(
                        witnesses(answers, askedNanos), probes.addresses().size()));
    }

    private Optional<Timeline> continued(List<Timeline.Witness> witnesses) {
        return Timeline.continued(state.clock(), witnesses, environment.loop().nanoTime());
    }

    private Timeline choose(List<Timeline.Witness> witnesses, int members, List<ReadCatalogResponse> servers) {
        return continued(witnesses).orElseGet(() -> {
            if (witnesses.isEmpty() || (witnesses.size() <= probes.addresses().size() / 2 && state.clusterId() == 0)) {
                throw SqlState.UNAVAILABLE.error("too few controllers told their date");
            }
            LOG.info("No controller knows the cluster's time, so it starts again from its ceiling or the date");
            // A lone date may be wrong, and the clock never goes back. It leaps once most controllers agree on one.
            List<Timeline.Witness> lone = members == 1 ? List.of(checked(witnesses.getFirst(), servers)) : List.of();
            return Timeline.afterBreak(
                    state.clock(),
                    witnesses.size() > 1 ? witnesses : lone,
                    environment.loop().nanoTime(),
                    environment.random().nextLong());
        });
    }

    /** A controller that was forced alone has the tablet servers to go by, if most of them agree. */
    private static Timeline.Witness checked(Timeline.Witness own, List<ReadCatalogResponse> servers) {
        List<Timeline.Witness> all = new ArrayList<>(List.of(own));
        servers.forEach(server ->
                all.add(new Timeline.Witness(own.askedNanos(), Optional.empty(), server.getWallClockMicros())));
        long agreed = Timeline.agreedDate(all, all.size()).orElse(own.wallClockMicros());
        return Math.abs(agreed - own.wallClockMicros()) > Timeline.AGREEMENT_MICROS
                ? new Timeline.Witness(own.askedNanos(), Optional.empty(), agreed)
                : own;
    }

    private CompletableFuture<Timeline> commit(Timeline timeline, long clusterId, ControlLog log) {
        ControlCommand.TakeOver.Builder command = ControlCommand.TakeOver.newBuilder()
                .setClusterId(clusterId)
                .setKeepsAnnals(true)
                .setListsChanges(true)
                .setClock(timeline.state(environment.loop().nanoTime()));
        if (state.clusterId() == 0) {
            // A cluster whose controllers have lost all may be at any version, which its nodes will tell.
            command.setFoundingVersion((probes.knowsCluster() ? Build.CURRENT.oldest() : Build.NEWEST).number());
        }
        if (state.clusterId() != 0
                && timeline.unbrokenSinceMicros() != state.clock().getUnbrokenSinceMicros()) {
            // No controller has run on from the last epoch, so all their disks may be old copies.
            command.setSkipTo(state.skipTarget(timeline.startMicros(), environment.random()));
        }
        return log.propose(ControlCommand.newBuilder().setTakeOver(command)).thenApply(_ -> timeline);
    }

    private static List<Timeline.Witness> witnesses(List<ProbeControllerResponse> answers, long askedNanos) {
        return answers.stream()
                .map(answer -> new Timeline.Witness(
                        askedNanos,
                        answer.hasClock() ? Optional.of(answer.getClock()) : Optional.empty(),
                        answer.getWallClockMicros()))
                .toList();
    }
}
