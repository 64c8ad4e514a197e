package io.minitable.tablet.commit;

import io.micrometer.core.instrument.Counter;
import io.minitable.client.CommitCourier;
import io.minitable.core.Key;
import io.minitable.protocol.AbortCommitRequest;
import io.minitable.protocol.AllTold;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Hold;
import io.minitable.protocol.OutcomeRecord;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.CommitPart;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finishes the commits that their coordinators have left, for the tablets that are led here. Each held part and each outcome with parts
 * to tell gets a timer, which as a rule finds that the coordinator has done the work. Otherwise the part asks the home to abort, and logs
 * whichever outcome stands, and the home tells the parts.
 *
 * <p>No result depends on the timers. One that fires early aborts a commit that then tries again, or repeats a step. On the loop only.
 */
public final class CommitRecovery {
    /** For a part that holds up no watermark, and for a home. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration CONTROLLERS_TIMEOUT = Duration.ofSeconds(5);

    private final Loop loop;
    private final Cluster cluster;
    private final Replicas replicas;
    private final CommitCourier courier;
    private final ControllerChannel controllers;
    private final Counter overdueParts;
    private final Set<Watch> watchedParts = new HashSet<>();
    private final Set<Watch> watchedOutcomes = new HashSet<>();
    private boolean willReviewAll;

    private record Watch(long tabletId, CommitId commit) {}

    private interface Task {
        /** Empty if there is nothing to do. */
        Optional<CompletableFuture<?>> start(Replica replica, CommitId commit);
    }

    public CommitRecovery(Environment environment, Cluster cluster, Replicas replicas) {
        this.loop = environment.loop();
        this.cluster = cluster;
        this.replicas = replicas;
        this.courier = new CommitCourier(environment, cluster);
        this.controllers = new ControllerChannel(environment, cluster);
        this.overdueParts = Counter.builder("minitable.tablet.commit.overdue.parts")
                .description("Held parts that had to ask their commit's home for its outcome")
                .register(environment.meters());
    }

    public void start() {
        replicas.onCommitsChange(this::review);
        replicas.onChange(this::reviewAllSoon);
        reviewAllSoon();
    }

    private void reviewAllSoon() {
        if (!willReviewAll) {
            willReviewAll = true;
            loop.execute(() -> {
                willReviewAll = false;
                replicas.elected().forEach(this::review);
            });
        }
    }

    private void review(Replica replica) {
        if (!replica.isServing() || !replica.group().isLeader()) {
            return;
        }
        for (CommitPart part : replica.tablet().parts().all()) {
            if (part.state() == CommitPart.State.HELD) {
                watch(watchedParts, new Watch(replica.id(), part.id()), patienceOf(part), this::askHome);
            }
        }
        for (OutcomeRecord outcome : replica.tablet().outcomes().untold()) {
            watch(watchedOutcomes, new Watch(replica.id(), outcome.getCommit()), PATIENCE, this::tellParts);
        }
    }

    /**
     * A part with sampled rows leaves the last third of its lead for asking, so that it has its outcome before a frontier needs it. It
     * waits for a third whatever the clocks say, so that a coordinator which keeps doubling the lead gets through.
     */
    private Duration patienceOf(CommitPart part) {
        long leadMicros = part.hold().getLeadMicros();
        ClusterClock.Bounds now = cluster.clock().bounds();
        boolean clockRuns = now.lowerMicros() != 0 && now.lowerMicros() == now.reachedMicros();
        if (!part.hasCapturedRows() || !clockRuns) {
            return PATIENCE.plus(leadMicros, ChronoUnit.MICROS);
        }
        long micros = Math.clamp(part.heldAt() - leadMicros / 3 - now.lowerMicros(), leadMicros / 3, leadMicros);
        return Duration.of(micros, ChronoUnit.MICROS);
    }

    /** Runs the task after the wait, and again after each time that it has found work, for as long as the tablet is led here. */
    private void watch(Set<Watch> watched, Watch watch, Duration wait, Task task) {
        if (!watched.add(watch)) {
            return;
        }
        loop.schedule(wait, () -> {
            Replica replica = replicas.serving(watch.tabletId);
            Optional<CompletableFuture<?>> work =
                    replica != null && replica.group().isLeader()
                            ? task.start(replica, watch.commit)
                            : Optional.empty();
            work.ifPresentOrElse(
                    started -> started.whenComplete((_, _) -> {
                        watched.remove(watch);
                        watch(watched, watch, RETRY_PAUSE, task);
                    }),
                    () -> watched.remove(watch));
        });
    }

    private Optional<CompletableFuture<?>> askHome(Replica replica, CommitId commit) {
        CommitPart part = replica.tablet().parts().get(commit);
        if (part == null || part.state() != CommitPart.State.HELD) {
            return Optional.empty();
        }
        overdueParts.increment();
        return Optional.of(abort(commit, part.hold())
                .thenCompose(outcome -> replica.step(
                        replica.range().start(),
                        CommitStep.newBuilder()
                                .setCommit(commit)
                                .setTell(outcome)
                                .build())));
    }

    private CompletableFuture<CommitOutcome> abort(CommitId commit, Hold hold) {
        if (hold.getHome().getTableId() != 0) {
            return courier.abort(commit, hold);
        }
        AbortCommitRequest request = AbortCommitRequest.newBuilder()
                .setCommit(commit)
                .setDeadline(hold.getDeadline())
                .setCatalogVersion(cluster.catalog().version())
                .build();
        return controllers
                .call(ControlMethods.ABORT_COMMIT, request, CONTROLLERS_TIMEOUT)
                .thenApply(CommitRecovery::doubted);
    }

    /** Controllers that have gone back may yet be reminded that they had committed. */
    private static CommitOutcome doubted(CommitOutcome outcome) {
        return outcome.getKind() == CommitOutcome.Kind.COMMITTED
                ? outcome
                : outcome.toBuilder()
                        .setDoubt(CommitOutcome.Doubt.getDefaultInstance())
                        .build();
    }

    private Optional<CompletableFuture<?>> tellParts(Replica replica, CommitId commit) {
        OutcomeRecord record = replica.tablet().outcomes().get(commit);
        if (record == null || record.getUntoldCount() == 0) {
            return Optional.empty();
        }
        CommitStep allTold = CommitStep.newBuilder()
                .setCommit(commit)
                .setAllTold(AllTold.getDefaultInstance())
                .build();
        return Optional.of(CompletableFuture.allOf(record.getUntoldList().stream()
                        .map(parts -> courier.tell(commit, record.getOutcome(), parts))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> replica.step(Key.from(record.getHomeKey()), allTold)));
    }
}
