package io.minitable.engine.query;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Worker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a few queries at a time, in order of arrival, so that a burst finishes sooner on average. A query that has
 * run for a while gives up its slot and runs on beside the others, so that it cannot make them wait for its end. Used
 * on the loop.
 */
final class QuerySlots {
    private static final int MAX_SLOW = 16;

    private final Loop loop;
    private final Worker worker;
    private final int slots;
    private final Duration slotTime;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int quick;
    private int slow;

    QuerySlots(Environment environment, String name, int slots, Duration slotTime) {
        this.loop = environment.loop();
        this.worker = environment.newWorker(name, slots + MAX_SLOW);
        this.slots = slots;
        this.slotTime = slotTime;
    }

    <T> CompletableFuture<T> run(Callable<T> task) {
        var turn = new CompletableFuture<Slot>();
        waiting.add(() -> turn.complete(new Slot()));
        CompletableFuture<T> result =
                turn.thenCompose(slot -> worker.call(task).whenComplete((_, _) -> slot.release()));
        startNext();
        return result;
    }

    private void startNext() {
        while (quick < slots && quick + slow < slots + MAX_SLOW && !waiting.isEmpty()) {
            waiting.remove().run();
        }
    }

    private final class Slot {
        private final Loop.Timer timer = loop.schedule(slotTime, this::giveUp);
        private boolean isSlow;
        private boolean released;

        Slot() {
            quick++;
        }

        private void giveUp() {
            if (!released) {
                isSlow = true;
                quick--;
                slow++;
                startNext();
            }
        }

        void release() {
            released = true;
            timer.cancel();
            if (isSlow) {
                slow--;
            } else {
                quick--;
            }
            startNext();
        }
    }
}
