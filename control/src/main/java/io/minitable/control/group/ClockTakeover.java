package io.minitable.control.group;

import io.minitable.control.clock.Timeline;
import io.minitable.control.leader.ControlLog;
import io.minitable.control.state.ControlState;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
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

    CompletableFuture<Timeline> run(ControlLog log) {
        long askedNanos = environment.loop().nanoTime();
        return continued(witnesses(List.of(probes.describeSelf().build()), askedNanos))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> probes.askAll().thenApply(answers -> choose(witnesses(answers, askedNanos))))
                .thenCompose(timeline -> commit(timeline, log));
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

    private Timeline choose(List<Timeline.Witness> witnesses) {
        return continued(witnesses).orElseGet(() -> {
            if (witnesses.isEmpty() || (witnesses.size() <= probes.addresses().size() / 2 && state.clusterId() == 0)) {
                throw SqlState.UNAVAILABLE.error("too few controllers told their date");
            }
            LOG.info("No controller knows the cluster's time, so it starts again from its ceiling or the date");
            return Timeline.afterBreak(
                    state.clock(),
                    witnesses,
                    environment.loop().nanoTime(),
                    environment.random().nextLong());
        });
    }

    private CompletableFuture<Timeline> commit(Timeline timeline, ControlLog log) {
        ControlCommand.TakeOver.Builder command = ControlCommand.TakeOver.newBuilder()
                .setClusterId(environment.random().nextLong(1, Long.MAX_VALUE))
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
