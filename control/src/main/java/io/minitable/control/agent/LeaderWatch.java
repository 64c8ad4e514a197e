package io.minitable.control.agent;

import io.minitable.control.group.ControllerProbes;
import io.minitable.core.ClusterVersion;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the controllers' followers when all of them answer this node far sooner than their leader does. It compares one call that
 * needs no disk and no majority, so only a fault that another leader would be free of counts. It sends nothing while all is well.
 */
final class LeaderWatch {
    static final ClusterVersion SINCE = new ClusterVersion(5);

    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final long SLOW_NANOS = Duration.ofMillis(200).toNanos();
    private static final int TIMES_AS_SLOW = 4;
    private static final int STRIKES_TO_COMPLAIN = 5;

    private final Environment environment;
    private final ControllerChannel controllers;
    private boolean watching;

    LeaderWatch(Environment environment, ControllerChannel controllers) {
        this.environment = environment;
        this.controllers = controllers;
    }

    void afterHeartbeat(long tookNanos) {
        boolean isSuspect = controllers.takeWentUnanswered() || tookNanos > SLOW_NANOS;
        if (isSuspect && !watching) {
            compare(controllers.lastAnswerer(), 0);
        }
    }

    /** A comparison that the leader loses is a strike, and any other takes one back. */
    private void compare(String leader, int strikes) {
        List<String> followers = environment.rpc().controllers().stream()
                .filter(address -> !address.equals(leader))
                .toList();
        watching = !followers.isEmpty() && leader.equals(controllers.lastAnswerer());
        if (!watching) {
            return;
        }
        CompletableFuture<?> pause = environment.loop().after(INTERVAL);
        isFarSlower(leader, followers).thenAccept(lost -> {
            int total = Math.min(strikes + (lost ? 1 : -1), 2 * STRIKES_TO_COMPLAIN);
            if (lost && total >= STRIKES_TO_COMPLAIN) {
                followers.forEach(
                        address -> environment.rpc().send(address, ControlMethods.LEADER_IS_SLOW, environment.self()));
            }
            watching = total > 0;
            if (watching) {
                pause.thenRun(() -> compare(leader, total));
            }
        });
    }

    private CompletableFuture<Boolean> isFarSlower(String leader, List<String> followers) {
        return roundTripNanos(leader)
                .thenCombine(
                        Futures.all(followers.stream().map(this::roundTripNanos).toList()),
                        (its, theirs) -> its > Math.max(SLOW_NANOS, TIMES_AS_SLOW * Collections.max(theirs)));
    }

    private CompletableFuture<Long> roundTripNanos(String controller) {
        long sentNanos = environment.loop().nanoTime();
        return ControllerProbes.ask(environment.rpc(), List.of(controller))
                .thenApply(answers -> answers.isEmpty()
                        ? ControllerProbes.TIMEOUT.toNanos()
                        : environment.loop().nanoTime() - sentNanos);
    }
}
