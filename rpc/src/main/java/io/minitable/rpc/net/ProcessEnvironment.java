package io.minitable.rpc.net;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.minitable.core.Build;
import io.minitable.core.Micros;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.AbstractEnvironment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.Worker;
import io.minitable.rpc.memory.MemoryAccount;
import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** The environment of a real process. Closing it, or any of its siblings with another loop, ends them all. */
public final class ProcessEnvironment extends AbstractEnvironment implements AutoCloseable {
    /** DuckDB's deepest expression overflows the default of 1 MB, which ends the process. Only what is used is resident. */
    private static final long STACK_BYTES = 16 << 20;

    /** The setting that names the folder of the {@link Credentials}. Without it, nothing is encrypted. */
    public static final String CERTIFICATES_SETTING = "node.certs";

    private final Shared shared;
    private final ThreadLoop loop;
    private final Rpc rpc;

    private record Shared(
            NodeRef self,
            Settings settings,
            MeterRegistry meters,
            MemoryAccount memory,
            BiConsumer<String, Throwable> onHalt,
            Optional<Certificates> certificates,
            Switchboard switchboard,
            List<ExecutorService> threads) {}

    private ProcessEnvironment(Shared shared, ThreadLoop loop) {
        super(shared.self, shared.settings, shared.meters, new SplittableRandom(new SecureRandom().nextLong()));
        this.shared = shared;
        this.loop = loop;
        this.rpc = shared.switchboard.rpcOn(loop);
    }

    /**
     * Starts the I/O thread, which is this environment's loop. It can make calls at once, and takes them after
     * {@link #listen}.
     *
     * @param onHalt what to do when a task throws or a role gives up
     */
    public static ProcessEnvironment start(
            NodeRef self, Settings settings, MeterRegistry meters, BiConsumer<String, Throwable> onHalt) {
        return start(self, settings, meters, onHalt, List.of(newIoThread("io"), newIoThread("bulk")));
    }

    /** The last of the threads makes the bulk lane's calls. */
    private static ProcessEnvironment start(
            NodeRef self,
            Settings settings,
            MeterRegistry meters,
            BiConsumer<String, Throwable> onHalt,
            List<IoThread> ioThreads) {
        List<ExecutorService> threads = new CopyOnWriteArrayList<>(ioThreads);
        MemoryAccount memory = new MemoryAccount(Runtime.getRuntime().maxMemory()).reportingTo(meters);
        Optional<Certificates> certificates = Optional.of(settings.text(CERTIFICATES_SETTING, ""))
                .filter(directory -> !directory.isEmpty())
                .map(directory -> new Certificates(new Credentials(Path.of(directory))));
        Certificates.report(certificates, meters);
        certificates.map(ProcessEnvironment::keepReloading).ifPresent(threads::add);
        Switchboard switchboard = new Switchboard(
                self.getAddress(),
                ioThreads.getFirst(),
                ioThreads.getLast(),
                () -> {
                    IoThread thread = newIoThread("calls");
                    threads.add(thread);
                    return thread;
                },
                thread -> loopOn(thread, onHalt),
                certificates.orElse(null),
                meters);
        Shared shared = new Shared(self, settings, meters, memory, onHalt, certificates, switchboard, threads);
        return new ProcessEnvironment(shared, loopOn(ioThreads.getFirst(), onHalt));
    }

    private static IoThread newIoThread(String name) {
        return new IoThread(threads(name));
    }

    /** The environment of a program that calls nodes and is not one. */
    public static ProcessEnvironment startClient(Optional<Path> certificates) {
        return start(
                NodeRef.getDefaultInstance(),
                new Settings(Map.of(
                        CERTIFICATES_SETTING, certificates.map(Path::toString).orElse(""))),
                new CompositeMeterRegistry(),
                (reason, cause) ->
                        System.getLogger(ProcessEnvironment.class.getName()).log(Level.ERROR, reason, cause),
                List.of(newIoThread("io")));
    }

    private static ExecutorService keepReloading(Certificates certificates) {
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(threads("certificates"));
        long millis = Certificates.RELOAD_INTERVAL.toMillis();
        var _ = thread.scheduleWithFixedDelay(certificates::reload, millis, millis, TimeUnit.MILLISECONDS);
        return thread;
    }

    public Optional<Certificates> certificates() {
        return shared.certificates;
    }

    private static ThreadLoop loopOn(SingleThreadEventExecutor thread, BiConsumer<String, Throwable> onHalt) {
        return new ThreadLoop(thread, thrown -> onHalt.accept("a task threw", thrown));
    }

    private static DefaultThreadFactory threads(String name) {
        return new DefaultThreadFactory("minitable-" + name, true) {
            @Override
            protected Thread newThread(Runnable task, String threadName) {
                return new FastThreadLocalThread(threadGroup, task, threadName, STACK_BYTES);
            }
        };
    }

    @Override
    public CompletableFuture<Optional<Build>> buildAt(String address, Duration patience) {
        return shared.switchboard
                .buildAt(address)
                .completeOnTimeout(Optional.empty(), patience.toNanos(), TimeUnit.NANOSECONDS)
                .thenApplyAsync(build -> build, loop);
    }

    public void listen(InetSocketAddress address) {
        shared.switchboard.listen(address, shared.memory);
    }

    /** Has the node's metrics show the stalls of this environment's loop. */
    public void reportLoopDelays(String name) {
        loop.reportDelays(shared.meters, name);
    }

    @Override
    public ProcessEnvironment withNewLoop(String name) {
        DefaultEventLoop thread = new DefaultEventLoop(threads(name));
        shared.threads.add(thread);
        return new ProcessEnvironment(shared, loopOn(thread, shared.onHalt));
    }

    @Override
    public Worker newWorker(String name, int threads) {
        return workerOn(Executors.newFixedThreadPool(threads, threads(name)));
    }

    @Override
    public Worker newBackgroundWorker(String name, int threads) {
        ThreadFactory named = threads(name);
        return workerOn(Executors.newFixedThreadPool(
                threads,
                tasks -> named.newThread(() -> {
                    ThreadPriority.lower();
                    tasks.run();
                })));
    }

    private Worker workerOn(ExecutorService pool) {
        shared.threads.add(pool);
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> call(Callable<T> task) {
                CompletableFuture<T> result = new CompletableFuture<>();
                pool.execute(() -> perform(task, result));
                return result;
            }
        };
    }

    private <T> void perform(Callable<T> task, CompletableFuture<T> result) {
        try {
            T value = task.call();
            loop.execute(() -> result.complete(value));
        } catch (Exception thrown) {
            loop.execute(() -> result.completeExceptionally(thrown));
        } catch (Error fatal) {
            throw halt("a worker failed", fatal);
        }
    }

    @Override
    public Error halt(String reason, Throwable cause) {
        shared.onHalt.accept(reason, cause);
        return new AssertionError(reason, cause);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public MemoryAccount memory() {
        return shared.memory;
    }

    @Override
    public Rpc rpc() {
        return rpc;
    }

    @Override
    public long wallClockMicros() {
        return Micros.of(Instant.now());
    }

    /** A seed comes from the kernel past all buffers. The time is for a kernel that did not notice its own restore. */
    @Override
    public long entropy() {
        try {
            return ByteBuffer.wrap(SecureRandom.getInstance("NativePRNGNonBlocking")
                                    .generateSeed(Long.BYTES))
                            .getLong()
                    ^ System.nanoTime();
        } catch (NoSuchAlgorithmException missing) {
            throw halt("this system has no /dev/urandom", missing);
        }
    }

    /** Closes the sockets and ends the threads. Never call it on a loop. */
    @Override
    public void close() {
        shared.switchboard.hangUp();
        for (ExecutorService threads : shared.threads.reversed()) {
            if (threads instanceof EventExecutor loopThread) {
                loopThread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
            } else {
                threads.shutdown();
            }
        }
    }
}
