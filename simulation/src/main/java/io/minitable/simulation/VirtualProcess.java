package io.minitable.simulation;

import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Micros;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.AbstractEnvironment;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.Worker;
import io.minitable.rpc.detour.Detours;
import io.minitable.rpc.memory.MemoryAccount;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One life of a node, from its start to its crash. All its loops and workers share the world's thread. */
public final class VirtualProcess extends AbstractEnvironment implements Loop {
    /** Not the real one, which would make a seed's run depend on the machine. */
    private static final long HEAP_BYTES = 512 << 20;

    /** The true date when every world begins. */
    public static final long EPOCH_MICROS = Micros.of(Instant.parse("2027-01-01T00:00:00Z"));

    private static final Duration USUAL_WORK_TIME = Duration.ofMillis(1);

    private final World world;
    private final VirtualRpc rpc;
    private final Rpc routedRpc;
    private long monotonicOffsetNanos;
    private final Queue<Runnable> heldByPause = new ArrayDeque<>();
    private final Queue<Runnable> heldByStutter = new ArrayDeque<>();
    private final Queue<Runnable> heldByHang = new ArrayDeque<>();
    private Predicate<String> hungWorkers = _ -> false;
    private BiConsumer<String, Throwable> onHalt;
    private long wallClockErrorMicros;
    private Function<String, Duration> maxWorkTime = _ -> USUAL_WORK_TIME;
    private @Nullable Consumer<TaskCost> taskObserver;
    private final MemoryAccount memory = new MemoryAccount(HEAP_BYTES);
    private long stutterStoppedNanos;
    private long stutterPeriodNanos = 1;
    private long entropyDraws;
    private boolean running;
    private boolean onWorker;
    private boolean paused;
    private boolean alive = true;

    VirtualProcess(World world, NodeRef self, Settings settings, RandomGenerator random) {
        super(self, settings, new SimpleMeterRegistry(), random);
        this.world = world;
        this.rpc = new VirtualRpc(this, world.network());
        this.monotonicOffsetNanos = random.nextLong(-(1L << 50), 1L << 50);
        this.onHalt = (reason, cause) -> world.fail(self.getName() + " halted: " + reason, cause);
        this.routedRpc = world.network().hasRelays()
                ? new Detours(self.getAddress(), this, rpc, rpc::hangUp, random, meters()).rpcOn(this, rpc)
                : rpc;
    }

    /** Nothing of this process runs again. What its disks keep is for the test to decide. */
    public void crash() {
        alive = false;
        heldByPause.clear();
    }

    public boolean isAlive() {
        return alive;
    }

    public void pause() {
        paused = true;
    }

    /** From now on it stands still and runs in turn, as on a crowded core. Standing still for no time ends that. */
    public void stutter(Duration stopped, Duration running) {
        stutterStoppedNanos = stopped.toNanos();
        stutterPeriodNanos = stopped.plus(running).toNanos();
        wakeFromStutter();
    }

    private long stillStoppedNanos() {
        return stutterStoppedNanos == 0 ? 0 : stutterStoppedNanos - Math.floorMod(nanoTime(), stutterPeriodNanos);
    }

    private void wakeFromStutter() {
        List<Runnable> tasks = List.copyOf(heldByStutter);
        heldByStutter.clear();
        tasks.forEach(this::run);
    }

    /** Resumes as a machine wakes from sleep: its monotonic clock has missed this much time. */
    public void wake(Duration slept) {
        monotonicOffsetNanos -= slept.toNanos();
        resume();
    }

    public void resume() {
        paused = false;
        while (!paused && !heldByPause.isEmpty()) {
            run(heldByPause.remove());
        }
    }

    /** Pauses the process and frees its address, as a snapshot of a machine's memory that is kept for later. */
    public void freeze() {
        pause();
        world.network().detach(this);
    }

    /** Resumes a frozen process, which knows nothing of what has used its address meanwhile. */
    public void thaw() {
        world.network().attach(this);
        resume();
    }

    public void setWallClockError(Duration error) {
        wallClockErrorMicros = error.toNanos() / 1_000;
    }

    /** Each task of a worker takes a random time up to this. */
    public void setMaxWorkTime(Duration limit) {
        setMaxWorkTime(_ -> true, limit);
    }

    /** The same for the workers with such names, while the others are as quick as usual. */
    public void setMaxWorkTime(Predicate<String> names, Duration limit) {
        maxWorkTime = name -> names.test(name) ? limit : USUAL_WORK_TIME;
    }

    /** The workers with such names begin and end no task until {@link #endHang}, as on a disk that does not answer. */
    public void hangWorkers(Predicate<String> names) {
        hungWorkers = hungWorkers.or(names);
    }

    public void endHang() {
        hungWorkers = _ -> false;
        while (!heldByHang.isEmpty()) {
            run(heldByHang.remove());
        }
    }

    /** Tells the consumer what each task of the loop really cost, which has no effect on virtual time. */
    public void observeTasks(Consumer<TaskCost> consumer) {
        taskObserver = consumer;
    }

    /** Replaces the usual answer to a halt, which is to fail the run. */
    public void onHalt(BiConsumer<String, Throwable> handler) {
        onHalt = handler;
    }

    /** Fails the run if this is called by a task of the loop, which must not block. A test's own calls pass. */
    public void requireOffLoop(String blockingWork) {
        if (running && !onWorker) {
            String reason = self().getName() + " blocked its loop: " + blockingWork;
            world.fail(reason, new IllegalStateException(reason));
        }
    }

    VirtualRpc virtualRpc() {
        return rpc;
    }

    /** Runs the task now, unless the process is stopped, paused or dead. */
    void run(Runnable task) {
        if (alive && (stillStoppedNanos() > 0 || !heldByStutter.isEmpty())) {
            if (heldByStutter.isEmpty()) {
                world.schedule(stillStoppedNanos(), this::wakeFromStutter);
            }
            heldByStutter.add(task);
        } else if (alive && paused) {
            heldByPause.add(task);
        } else if (alive) {
            TaskCost before = taskObserver == null ? null : TaskCost.ofThisThread();
            onWorker = false;
            running = true;
            try {
                task.run();
            } catch (RuntimeException | Error thrown) {
                stop("a task threw", thrown);
            }
            running = false;
            if (taskObserver != null && before != null && !onWorker) {
                taskObserver.accept(TaskCost.ofThisThread().since(before));
            }
        }
    }

    private void stop(String reason, Throwable cause) {
        if (alive) {
            crash();
            onHalt.accept(reason, cause);
        }
    }

    @Override
    public Error halt(String reason, Throwable cause) {
        stop(reason, cause);
        return new AssertionError(reason, cause);
    }

    @Override
    public void execute(Runnable task) {
        world.schedule(0, () -> run(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        VirtualTimer timer = new VirtualTimer(task);
        world.schedule(delay.toNanos(), () -> run(timer));
        return timer;
    }

    @Override
    public long nanoTime() {
        return world.nowNanos() + monotonicOffsetNanos;
    }

    /** Two worlds of one seed differ in it once their timing does, and so do two draws of one instant. */
    @Override
    public long entropy() {
        return new SplittableRandom(self().getId() ^ nanoTime()).nextLong() + entropyDraws++;
    }

    @Override
    public long wallClockMicros() {
        return EPOCH_MICROS + world.nowNanos() / 1_000 + wallClockErrorMicros;
    }

    @Override
    public Worker newWorker(String name, int threads) {
        return new VirtualWorker(name, threads == 1);
    }

    @Override
    public Environment withNewLoop(String name) {
        return this;
    }

    @Override
    public Executor newSideThread(String name) {
        return task -> execute(() -> {
            onWorker = true;
            task.run();
        });
    }

    @Override
    public Loop loop() {
        return this;
    }

    @Override
    public MemoryAccount memory() {
        return memory;
    }

    @Override
    public Rpc rpc() {
        return routedRpc;
    }

    private static final class VirtualTimer implements Timer, Runnable {
        private @Nullable Runnable task;

        VirtualTimer(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }

    /** A task runs at one instant and its result arrives at a later one, so a crash can fall between the two. */
    private final class VirtualWorker implements Worker {
        private final String name;
        private final boolean ordered;

        /** An ordered worker's tasks, of which the first has begun. Each gets its length then, so none stays slow after a fault. */
        private final Queue<Runnable> line = new ArrayDeque<>();

        VirtualWorker(String name, boolean ordered) {
            this.name = name;
            this.ordered = ordered;
        }

        @Override
        public <T> CompletableFuture<T> call(Callable<T> task) {
            CompletableFuture<T> result = new CompletableFuture<>();
            if (ordered) {
                line.add(() -> begin(task, result));
            }
            if (line.size() <= 1) {
                begin(task, result);
            }
            return result;
        }

        private <T> void begin(Callable<T> task, CompletableFuture<T> result) {
            long maxWorkNanos = maxWorkTime.apply(name).toNanos();
            long startNanos = random().nextLong(maxWorkNanos / 2 + 1);
            long endNanos = startNanos + random().nextLong(maxWorkNanos / 2 + 1);
            CompletableFuture<T> outcome = new CompletableFuture<>();
            unlessHung(startNanos, () -> {
                onWorker = true;
                try {
                    outcome.complete(task.call());
                } catch (Exception thrown) {
                    outcome.completeExceptionally(thrown);
                }
            });
            unlessHung(endNanos, () -> {
                line.poll();
                if (!line.isEmpty()) {
                    line.element().run();
                }
                outcome.whenComplete((value, thrown) -> Futures.settle(result, value, thrown));
            });
        }

        private void unlessHung(long delayNanos, Runnable step) {
            schedule(Duration.ofNanos(delayNanos), () -> {
                if (hungWorkers.test(name)) {
                    heldByHang.add(step);
                } else {
                    step.run();
                }
            });
        }
    }
}
