package io.minitable.rpc;

import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Build;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.memory.MemoryAccount;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** All that a role may take from outside. A process gives it real threads and sockets, the simulator virtual ones. */
public interface Environment {
    NodeRef self();

    Loop loop();

    Rpc rpc();

    /** Makes threads for blocking work. They end with the node. */
    Worker newWorker(String name, int threads);

    /** As {@link #newWorker}, for long work that should give way to the other threads when cores are short. */
    default Worker newBackgroundWorker(String name, int threads) {
        return newWorker(name, threads);
    }

    /** The release that runs at the address, even one that this cannot talk to, if it says so in time. It completes on the loop. */
    default CompletableFuture<Optional<Build>> buildAt(String address, Duration patience) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** The same node with another loop, for work that must not wait behind this one's. */
    Environment withNewLoop(String name);

    /** One more thread, for computing that does not block. As on a loop, tasks run in order, and one that throws halts the node. */
    default Executor newSideThread(String name) {
        return withNewLoop(name).loop();
    }

    /** For use on the loop only. */
    RandomGenerator random();

    /** Bits that a copy of this process's memory cannot predict, as it can those of {@link #random}. It costs a system call. */
    long entropy();

    MeterRegistry meters();

    Settings settings();

    /** The same for all the node's roles and loops. */
    MemoryAccount memory();

    /** This machine's date, which may be wrong by any amount and may jump. Use the {@link ClusterClock} instead. */
    long wallClockMicros();

    /**
     * Stops the node at once, as a crash would, because it can no longer be trusted to answer. The result is for
     * {@code throw environment.halt(...)}, which tells the compiler that nothing follows.
     */
    Error halt(String reason, Throwable cause);
}
