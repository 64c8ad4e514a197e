package io.minitable.scheduling;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Worker;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs the queries of one {@link Lane} in their turns, each on a thread of its own. Used on the loop. */
final class QuerySlots {
    private final Turns turns;
    private final Worker worker;

    QuerySlots(Environment environment, String role, Lane lane, int lightSeats) {
        Loop loop = environment.loop();
        this.turns = lane.newTurns(lightSeats, loop::nanoTime, loop::schedule);
        String name = role + "-query-" + lane.label();
        this.worker = lane.givesWay()
                ? environment.newBackgroundWorker(name, turns.room())
                : environment.newWorker(name, turns.room());
    }

    <T> CompletableFuture<T> run(Requester requester, Callable<T> task) {
        return request(requester).begun().thenCompose(turn -> runIn(turn, task));
    }

    Turns.Turn request(Requester requester) {
        return turns.request(requester);
    }

    /** Runs a task in a turn that has begun, and ends the turn. */
    <T> CompletableFuture<T> runIn(Turns.Turn turn, Callable<T> task) {
        return worker.call(task).whenComplete((_, _) -> turn.close());
    }
}
