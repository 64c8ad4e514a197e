package io.minitable.vector.standing;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.vector.pair.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Helps a gateway's large merges with virtual threads. All queries together get as many helpers as leave one core to the others. */
final class SpareCores implements Workers {
    static final SpareCores SHARED = new SpareCores();

    private static final int MAX_HELPERS = 7;

    private final Semaphore free = new Semaphore(Runtime.getRuntime().availableProcessors() - 2);

    private SpareCores() {}

    @Override
    public <U, W extends Consumer<U>> List<W> run(List<U> units, Supplier<W> maker) {
        var job = new Job<>(new ConcurrentLinkedQueue<>(units), maker);
        List<Thread> helpers = new ArrayList<>();
        while (helpers.size() < Math.min(MAX_HELPERS, units.size() / 4) && free.tryAcquire()) {
            helpers.add(Thread.startVirtualThread(() -> {
                job.work();
                free.release();
            }));
        }
        job.work();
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
        void work() {
            try {
                W worker = maker.get();
                workers.add(worker);
                for (U unit = units.poll(); unit != null; unit = units.poll()) {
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
