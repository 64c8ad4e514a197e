package io.minitable.duckdb.worker;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.Folders;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FromWorker;
import io.minitable.protocol.ToWorker;
import io.minitable.protocol.WorkerPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's end of one worker, from its start to its end. Any thread may use it. */
final class WorkerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);
    private static final long HEAP_SLACK_BYTES = 128 << 20;

    private static final List<String> JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseSerialGC",
            "-Xms48m",
            "-Xmn32m",
            "-XX:MinHeapFreeRatio=20",
            "-XX:MaxHeapFreeRatio=40",
            "-XX:-ShrinkHeapInSteps",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            // Standard output is for messages, and a death leaves no files.
            "-Xlog:disable",
            "-XX:+DisplayVMOutputToStderr",
            "-XX:+SuppressFatalErrorMessage",
            "-XX:-CreateCoredumpOnCrash");

    private final Process process;
    private final Pipe<FromWorker> pipe;
    private final Executor readers;
    private final Map<Long, CompletableFuture<FromWorker>> calls = new ConcurrentHashMap<>();
    private final Map<Long, ServedScan> scans = new ConcurrentHashMap<>();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
    private volatile boolean isKilled;
    private volatile boolean ranOut;

    private WorkerProcess(Process process, Executor readers) {
        this.process = process;
        this.pipe = new Pipe<>(process.getInputStream(), process.getOutputStream(), FromWorker.parser());
        this.readers = readers;
    }

    /** Returns at once; messages wait in the pipe. The worker takes the calling thread's priority, and owns the folder. */
    static WorkerProcess start(Path folder, WorkerOptions options, Executor readers) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.add("-Xmx" + (options.memoryBytes() + HEAP_SLACK_BYTES) / 1024 + "k");
        command.add("-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"));
        command.add(WorkerMain.class.getName());
        command.addAll(
                List.of(folder.toString(), Long.toString(options.memoryBytes()), Integer.toString(options.threads())));
        options.setups().forEach(setup -> command.add(setup.getName()));
        var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        // The cap counts what is mapped. Each arena keeps free memory, and DuckDB's allocator would never unmap any.
        builder.environment().put("DUCKDB_JE_MALLOC_CONF", "retain:false,narenas:2");
        builder.environment().put("MALLOC_ARENA_MAX", "4");
        try {
            Files.createDirectories(folder);
            var worker = new WorkerProcess(builder.start(), readers);
            Thread.ofPlatform()
                    .name("minitable-engine-worker")
                    .daemon()
                    .start(() -> worker.listen(folder, 2 * WorkerOptions.maxPageBytes(options.memoryBytes())));
            return worker;
        } catch (IOException e) {
            throw MinitableException.ofDisk("could not start a query engine", e);
        }
    }

    private void listen(Path folder, int maxMessageBytes) {
        try {
            while (true) {
                FromWorker message = pipe.receive(maxMessageBytes);
                switch (message.getKindCase()) {
                    case READY -> ready.complete(true);
                    case PAGE, FAILURE -> answer(message);
                    case PULL -> readers.execute(() -> serve(message.getId(), message.getPull()));
                    case KIND_NOT_SET -> throw new IOException("the worker sent an empty message");
                }
            }
        } catch (IOException | RuntimeException gone) {
            // Not the process's own method, which would wait for a blocked sender.
            process.toHandle().destroyForcibly();
            int status = process.onExit().join().exitValue();
            if (!isKilled) {
                LOG.warn("Engine worker {} ended with status {}", process.pid(), status);
            }
            try {
                Folders.delete(folder);
            } finally {
                ended.complete(ready.isDone());
                calls.values().forEach(call -> call.complete(FromWorker.getDefaultInstance()));
            }
        }
    }

    /** DuckDB may harm other queries' memory when it finds no room, so nothing that follows such a failure is read. */
    private void answer(FromWorker message) throws IOException {
        if (isShortage(message)) {
            ranOut = true;
            kill();
        }
        Objects.requireNonNull(calls.remove(message.getId())).complete(message);
        if (ranOut) {
            throw new IOException("the worker ran out of memory");
        }
    }

    /** A spill that finds no room fails the allocation that needed it. */
    static boolean isShortage(FromWorker answer) {
        return List.of(SqlState.OUT_OF_MEMORY.code(), SqlState.DISK_FULL.code())
                .contains(answer.getFailure().getSqlState());
    }

    private void serve(long reader, FromWorker.Pull pull) {
        ServedScan scan = scans.get(pull.getScan());
        WorkerPage page = scan == null ? null : scan.next(reader, pull.getPiece());
        var answer = ToWorker.newBuilder().setId(reader);
        send(page == null ? answer.setPullFailed(Empty.getDefaultInstance()) : answer.setPulled(page));
    }

    /** The scans that the worker may pull from, by number. */
    Map<Long, ServedScan> scans() {
        return scans;
    }

    /** The answer is empty if the worker ends first. */
    CompletableFuture<FromWorker> call(long session, ToWorker.Call call) {
        var answer = new CompletableFuture<FromWorker>();
        calls.put(session, answer);
        if (ended.isDone()) {
            answer.complete(FromWorker.getDefaultInstance());
        }
        send(ToWorker.newBuilder().setId(session).setCall(call));
        return answer;
    }

    /** It may block. A worker that cannot be reached is ending, which its callers learn from their answers. */
    void send(ToWorker.Builder message) {
        try {
            pipe.send(message.build());
        } catch (IOException gone) {
            process.toHandle().destroyForcibly();
        }
    }

    /** Runs the action, which must not block, once the worker has started. */
    void whenReady(Runnable action) {
        ready.thenRun(action);
    }

    boolean isWorkingFor(long session) {
        return calls.containsKey(session) && !isOver();
    }

    void kill() {
        isKilled = true;
        process.toHandle().destroyForcibly();
    }

    boolean isOver() {
        return isKilled || ended.isDone();
    }

    /** Whether it was ended because one of its queries found no room. */
    boolean ranOut() {
        return ranOut;
    }

    /** Whether it ended by itself before it could serve. */
    boolean failedToStart() {
        return ended.isDone() && !ready.isDone() && !isKilled;
    }

    /** Completes once the process and its files are gone, with whether it had got ready. */
    CompletableFuture<Boolean> ended() {
        return ended;
    }
}
