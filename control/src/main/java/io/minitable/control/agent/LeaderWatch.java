package io.minitable.control.agent;

import io.minitable.control.group.ControllerProbes;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Tells the controllers' followers when they answer this node far sooner than their leader does. It compares one call that
 * needs no disk and no majority, so only a fault that another leader would be free of counts. It sends nothing while all is well.
 */
final class LeaderWatch {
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
        farQuicker(leader, followers).thenAccept(quick -> {
            boolean lost = !quick.isEmpty();
            int total = Math.min(strikes + (lost ? 1 : -1), 2 * STRIKES_TO_COMPLAIN);
            if (lost && total >= STRIKES_TO_COMPLAIN) {
                var complaint =
                        quick.equals(followers) ? ControlMethods.LEADER_IS_SLOW : ControlMethods.OTHERS_ARE_SLOW;
                quick.forEach(address -> environment.rpc().send(address, complaint, environment.self()));
            }
            watching = total > 0;
            if (watching) {
                pause.thenRun(() -> compare(leader, total));
            }
        });
    }

    private CompletableFuture<List<String>> farQuicker(String leader, List<String> followers) {
        return roundTripNanos(leader)
                .thenCombine(
                        Futures.all(followers.stream().map(this::roundTripNanos).toList()),
                        (its, theirs) -> IntStream.range(0, followers.size())
                                .filter(i -> its > Math.max(SLOW_NANOS, TIMES_AS_SLOW * theirs.get(i)))
                                .mapToObj(followers::get)
                                .toList());
    }

    private CompletableFuture<Long> roundTripNanos(String controller) {
        long sentNanos = environment.loop().nanoTime();
        return ControllerProbes.ask(environment.rpc(), List.of(controller))
                .thenApply(answers -> answers.isEmpty()
                        ? ControllerProbes.TIMEOUT.toNanos()
                        : environment.loop().nanoTime() - sentNanos);
    }
}
