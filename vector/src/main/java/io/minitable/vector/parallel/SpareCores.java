package io.minitable.vector.parallel;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.vector.heap.Claimant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Helps a gateway's large merges with virtual threads. All queries together get as many helpers as leave one core to the others. */
public final class SpareCores implements Workers {
    private static final SpareCores SHARED = new SpareCores(Runtime.getRuntime().availableProcessors() - 2);
    /** Fewer are done in about the time that helpers take to start. */
    private static final int MIN_ROWS = 1 << 15;

    /** Of one job, with the caller's. */
    public static final int MAX_THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 16);

    private final Semaphore free;

    SpareCores(int helpers) {
        this.free = new Semaphore(helpers);
    }

    /** The threads for work on so many rows. */
    public static Workers forRows(long rowCount) {
        return rowCount < MIN_ROWS ? ALONE : SHARED;
    }

    @Override
    public <U, W extends Consumer<U>> List<W> run(List<U> units, Supplier<W> maker) {
        var job = new Job<>(new LinkedBlockingQueue<>(units), maker);
        List<Thread> helpers = new ArrayList<>();
        // Helpers that were busy when the job began join it as they come free.
        job.work(() -> {
            while (helpers.size() < Math.min(MAX_THREADS - 1, job.units.size()) && free.tryAcquire()) {
                helpers.add(Thread.startVirtualThread(Claimant.shared(() -> {
                    job.work(() -> {});
                    free.release();
                })));
            }
        });
        helpers.forEach(Uninterruptibles::joinUninterruptibly);
        job.failures.forEach(Throwables::throwIfUnchecked);
        return List.copyOf(job.workers);
    }

    private static final class Job<U, W extends Consumer<U>> {
        final Queue<W> workers = new ConcurrentLinkedQueue<>();
        final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        private final Queue<U> units;
        private final Supplier<W> maker;

        Job(Queue<U> units, Supplier<W> maker) {
            this.units = units;
            this.maker = maker;
        }

        /** It yields after each unit, since nothing else takes a virtual thread off its core. */
        @SuppressWarnings("ThreadPriorityCheck")
        void work(Runnable beforeEachUnit) {
            try {
                W worker = null;
                for (U unit = units.poll(); unit != null; unit = units.poll()) {
                    beforeEachUnit.run();
                    if (worker == null) {
                        worker = maker.get();
                        workers.add(worker);
                    }
                    worker.accept(unit);
                    Thread.yield();
                }
            } catch (RuntimeException | Error failure) {
                failures.add(failure);
                units.clear();
            }
        }
    }
}
