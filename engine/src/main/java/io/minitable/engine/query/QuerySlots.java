package io.minitable.engine.query;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Worker;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs queries in their {@link Turns}, each on a thread of its own. Used on the loop. */
final class QuerySlots {
    private static final Duration SEAT_TIME = Duration.ofMillis(50);

    private final Turns turns;
    private final Worker worker;

    /** One user may have {@code slow} queries running beside those that fill the seats. */
    QuerySlots(Environment environment, String name, int seats, int slow) {
        Loop loop = environment.loop();
        int room = 2 * (seats + slow);
        this.turns = new Turns(seats, SEAT_TIME, room, loop::nanoTime, loop::schedule);
        this.worker = environment.newWorker(name, room);
    }

    <T> CompletableFuture<T> run(Requester requester, Callable<T> task) {
        return turns.request(requester, 1)
                .begun()
                .thenCompose(turn -> worker.call(task).whenComplete((_, _) -> turn.close()));
    }
}
