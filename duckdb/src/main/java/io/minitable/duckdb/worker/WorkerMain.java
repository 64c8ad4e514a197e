package io.minitable.duckdb.worker;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.MoreExecutors;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.RowScans;
import io.minitable.duckdb.VectorScans;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Failure;
import io.minitable.protocol.FromWorker;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.ToWorker;
import io.minitable.protocol.WorkerPage;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The worker process. It serves its standard input, and ends when that does, as it must when the node ends in any way. */
public final class WorkerMain {
    /** DuckDB's deepest expression needs more than the default. */
    private static final long STACK_BYTES = 8 << 20;

    /** With as much again as DuckDB's limit, for what that leaves out: plans, strings in flight and the Java heap. */
    private static final long SLACK_BYTES = 256 << 20;

    private final Pipe<ToWorker> node;
    private final Engine engine;
    private final RowScans scans;
    private final Supplier<VectorScans> vectors;
    private final long maxPageBytes;
    private final MemoryCap cap;
    private final ThreadPoolExecutor threads;
    private final Map<Long, ServedSession> sessions = new HashMap<>();
    private final Map<Long, CompletableFuture<ToWorker>> pulls = new ConcurrentHashMap<>();
    private final AtomicLong lastReader = new AtomicLong();
    private int stacks;

    private WorkerMain(Pipe<ToWorker> node, Path folder, long memoryBytes, int queryThreads, List<String> setups)
            throws IOException {
        this.node = node;
        this.engine = open(folder, memoryBytes, queryThreads, setups);
        this.scans = new RowScans(engine);
        this.maxPageBytes = WorkerOptions.maxPageBytes(memoryBytes);
        // In an engine with threads of its own, a short call costs five times as much, in waking and waiting for them.
        this.vectors = Suppliers.memoize(
                () -> new VectorScans(open(folder.resolve("vectors"), memoryBytes, 1, setups), maxPageBytes));
        this.threads = new ThreadPoolExecutor(
                0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), this::newThread);
        this.cap = new MemoryCap(2 * memoryBytes + SLACK_BYTES);
    }

    /** The arguments are a folder, DuckDB's memory limit, its threads, and the classes of any {@link EngineSetup}s. */
    public static void main(String[] arguments) {
        var node = new Pipe<>(
                new FileInputStream(FileDescriptor.in), new FileOutputStream(FileDescriptor.out), ToWorker.parser());
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
        try {
            List<String> setups = List.of(arguments).subList(3, arguments.length);
            new WorkerMain(
                            node,
                            Path.of(arguments[0]),
                            Long.parseLong(arguments[1]),
                            Integer.parseInt(arguments[2]),
                            setups)
                    .serve();
        } catch (EOFException nodeIsGone) {
            Runtime.getRuntime().halt(0);
        } catch (IOException failure) {
            halt(failure);
        }
    }

    private static Engine open(Path folder, long memoryBytes, int queryThreads, List<String> setups) {
        Engine opened = Engine.open(folder, memoryBytes, queryThreads);
        try {
            for (String setup : setups) {
                Class.forName(setup)
                        .asSubclass(EngineSetup.class)
                        .getConstructor()
                        .newInstance()
                        .defineIn(opened);
            }
        } catch (ReflectiveOperationException failure) {
            halt(failure);
        }
        return opened;
    }

    private static void halt(Throwable failure) {
        try {
            System.err.println("An engine worker ends: " + failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** A thread for each busy session, which the node bounds. Their stacks are not taken from the queries' memory. */
    private synchronized Thread newThread(Runnable work) {
        if (threads.getLargestPoolSize() >= stacks) {
            stacks++;
            cap.raise(STACK_BYTES);
        }
        return Thread.ofPlatform().name("session").stackSize(STACK_BYTES).unstarted(work);
    }

    private void serve() throws IOException {
        node.send(FromWorker.newBuilder().setReady(Empty.getDefaultInstance()).build());
        while (true) {
            ToWorker message = node.receive(Integer.MAX_VALUE);
            long id = message.getId();
            switch (message.getKindCase()) {
                case CALL -> {
                    ServedSession session = sessions.computeIfAbsent(
                            id,
                            _ -> new ServedSession(
                                    engine, scans, vectors, MoreExecutors.newSequentialExecutor(threads)));
                    session.inTurn(() -> send(answer(session, message.getCall()).setId(id)));
                }
                case CLOSE -> Optional.ofNullable(sessions.remove(id)).ifPresent(ServedSession::close);
                case PULLED, PULL_FAILED ->
                    Objects.requireNonNull(pulls.remove(id)).complete(message);
                case KIND_NOT_SET -> throw new IOException("the node sent an empty message");
            }
        }
    }

    private FromWorker.Builder answer(ServedSession session, ToWorker.Call call) {
        try {
            WorkerPage page = session.answer(call, this::pulled);
            if (page.getSerializedSize() > maxPageBytes) {
                throw SqlState.LIMIT_EXCEEDED.error("a row of the result is larger than " + maxPageBytes + " bytes");
            }
            return FromWorker.newBuilder().setPage(page);
        } catch (RuntimeException thrown) {
            MinitableException error = MinitableException.from(thrown);
            var failure = Failure.newBuilder().setSqlState(error.state().code()).setMessage(error.getMessage());
            Optional.ofNullable(error.hint()).ifPresent(failure::setHint);
            return FromWorker.newBuilder().setFailure(failure);
        }
    }

    private void send(FromWorker.Builder message) {
        try {
            node.send(message.build());
        } catch (IOException failure) {
            halt(failure);
        }
    }

    /** The batches of a piece, which the node reads as they are asked for. */
    private Iterator<RowBatch> pulled(FromWorker.Pull piece) {
        long reader = lastReader.incrementAndGet();
        return new Iterator<>() {
            private boolean more = true;

            @Override
            public boolean hasNext() {
                return more;
            }

            @Override
            public RowBatch next() {
                var answer = new CompletableFuture<ToWorker>();
                pulls.put(reader, answer);
                send(FromWorker.newBuilder().setId(reader).setPull(piece));
                ToWorker given = answer.join();
                Preconditions.checkState(given.hasPulled(), "the node could not read its rows");
                more = given.getPulled().getMore();
                return given.getPulled().getRows();
            }
        };
    }
}
