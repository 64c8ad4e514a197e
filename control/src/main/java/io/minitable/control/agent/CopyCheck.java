package io.minitable.control.agent;

import com.google.common.collect.Comparators;
import io.minitable.protocol.CountCopiesRequest;
import io.minitable.protocol.CountCopiesResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks the controllers what a node cannot see in its own folder: whether replicas are missing from it, and
 * whether others could go on without it. No answer is never a yes.
 */
public final class CopyCheck {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(100);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    /** A pause is this fraction of the wait so far, so a rebuild that takes hours asks seldom. */
    private static final int PAUSES_PER_WAIT = 30;

    /** Long enough for two of the controllers' rounds in a cluster of 60,000 tablets. */
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(25);

    private static final String UNCOUNTED = "the controllers have not counted its replicas";

    private final NodeAgent agent;
    private final Loop loop;
    private final long nodeId;
    private final ControllerChannel controllers;
    private volatile Optional<String> missing = Optional.empty();

    public CopyCheck(Environment environment, NodeAgent agent) {
        this.agent = agent;
        this.loop = environment.loop();
        this.nodeId = environment.self().getId();
        this.controllers = new ControllerChannel(environment, agent);
    }

    /**
     * Completes once every replica that the node should have is sound. Call it once, as the process starts.
     *
     * @param isNewDisk whether the folder began empty, and this has never completed for it. It may then stand in for any disk,
     *     under any name, whose replicas may be rebuilt on any server. So it also waits until nothing is short of a replica.
     */
    public CompletableFuture<Void> awaitRebuilt(boolean isNewDisk) {
        missing = Optional.of(UNCOUNTED);
        CompletableFuture<Void> rebuilt = new CompletableFuture<>();
        loop.execute(() -> watch(isNewDisk, loop.nanoTime(), rebuilt));
        return rebuilt;
    }

    private void watch(boolean isNewDisk, long startNanos, CompletableFuture<Void> rebuilt) {
        countSince(startNanos, false).thenAccept(count -> {
            missing = count.getCounted()
                    ? say("it has no sound replica yet of %s", count.getUnsoundHereList())
                            .or(() -> say(
                                    "its disk is new, and a replica has yet to be rebuilt for %s",
                                    isNewDisk ? count.getShortOfReplicasList() : List.of()))
                    : Optional.of(UNCOUNTED);
            if (missing.isEmpty()) {
                Futures.complete(rebuilt);
            } else {
                loop.schedule(pause(startNanos), () -> watch(isNewDisk, startNanos, rebuilt));
            }
        });
    }

    /** What {@link #awaitRebuilt} still waits for. Any thread may ask. */
    public Optional<String> missing() {
        return missing;
    }

    /**
     * Why the node should not be stopped now, by what the others have said since this call. If there is no reason, the others stop
     * counting on it for a while. Any thread may ask.
     */
    public CompletableFuture<Optional<String>> objectionToStopping() {
        return loop.submit(() -> objectionSince(loop.nanoTime()));
    }

    private CompletableFuture<Optional<String>> objectionSince(long startNanos) {
        return countSince(startNanos, true).thenCompose(count -> {
            if (count.getCounted()) {
                return CompletableFuture.completedFuture(heed(count));
            }
            return since(startNanos).compareTo(STOP_PATIENCE) < 0
                    ? loop.after(pause(startNanos)).thenCompose(_ -> objectionSince(startNanos))
                    : CompletableFuture.completedFuture(Optional.of(UNCOUNTED));
        });
    }

    private Optional<String> heed(CountCopiesResponse count) {
        if (count.getDependentCount() == 0) {
            agent.fitness().noteLeaveToStop();
        }
        return say("%s cannot do without it", count.getDependentList())
                .map(say("%s, and ", count.getUnfitPeersList()).orElse("")::concat);
    }

    private CompletableFuture<CountCopiesResponse> countSince(long startNanos, boolean toStop) {
        CountCopiesRequest request = CountCopiesRequest.newBuilder()
                .setNodeId(nodeId)
                .setToStop(toStop)
                .setMaxAgeMicros(TimeUnit.MICROSECONDS.convert(since(startNanos)))
                .build();
        return controllers
                .call(ControlMethods.COUNT_COPIES, request, CALL_TIMEOUT)
                .exceptionally(_ -> CountCopiesResponse.getDefaultInstance());
    }

    private Duration pause(long startNanos) {
        return Comparators.min(
                LONGEST_PAUSE, Comparators.max(SHORTEST_PAUSE, since(startNanos).dividedBy(PAUSES_PER_WAIT)));
    }

    private Duration since(long startNanos) {
        return Duration.ofNanos(loop.nanoTime() - startNanos);
    }

    private static Optional<String> say(String sentence, List<String> groups) {
        return groups.isEmpty() ? Optional.empty() : Optional.of(sentence.replace("%s", String.join(" and ", groups)));
    }
}
