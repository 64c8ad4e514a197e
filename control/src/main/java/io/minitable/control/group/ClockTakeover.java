package io.minitable.control.group;

import io.minitable.control.clock.Timeline;
import io.minitable.control.leader.ControlLog;
import io.minitable.control.state.ControlState;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ProbeControllerResponse;
import io.minitable.rpc.Environment;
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

    /** The founders count only while the cluster has no id. Until then the members do not change, but by a force. */
    CompletableFuture<Timeline> run(ControlLog log, List<NodeRef> founders) {
        long askedNanos = environment.loop().nanoTime();
        return continued(witnesses(List.of(probes.describeSelf().build()), askedNanos))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> probes.askAll()
                        .thenApply(answers -> choose(
                                witnesses(answers, askedNanos), log.members().size())))
                .thenCompose(timeline -> commit(timeline, clusterId(founders), log));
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

    private Timeline choose(List<Timeline.Witness> witnesses, int members) {
        return continued(witnesses).orElseGet(() -> {
            if (witnesses.isEmpty() || (witnesses.size() <= probes.addresses().size() / 2 && state.clusterId() == 0)) {
                throw SqlState.UNAVAILABLE.error("too few controllers told their date");
            }
            LOG.info("No controller knows the cluster's time, so it starts again from its ceiling or the date");
            // A lone date may be wrong, and the clock never goes back. It leaps once most controllers agree on one.
            return Timeline.afterBreak(
                    state.clock(),
                    witnesses.size() > 1 || members == 1 ? witnesses : List.of(),
                    environment.loop().nanoTime(),
                    environment.random().nextLong());
        });
    }

    /** A log that was copied before its first command has to come to the same id again. The founders' own are random. */
    private long clusterId(List<NodeRef> founders) {
        long sum = founders.stream().mapToLong(NodeRef::getId).sum();
        return probes.folderClusterId() != 0 ? probes.folderClusterId() : Math.max(1, sum & Long.MAX_VALUE);
    }

    private CompletableFuture<Timeline> commit(Timeline timeline, long clusterId, ControlLog log) {
        ControlCommand.TakeOver.Builder command = ControlCommand.TakeOver.newBuilder()
                .setClusterId(clusterId)
                .setKeepsAnnals(true)
                .setListsChanges(true)
                .setClock(timeline.state(environment.loop().nanoTime()));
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
