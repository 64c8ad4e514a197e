package io.minitable.lab.writes;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.client.Table;
import io.minitable.client.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Gives single writes at random instants, whatever has become of the earlier ones, and a point read for every ten. Each is timed
 * from when it was due.
 */
final class OpenLoad implements AutoCloseable {
    private static final int WRITES_A_READ = 10;
    private static final int MAX_UNFINISHED = 1_000_000;
    private static final long NAP_NANOS = 450_000;

    /** The rate rises for so long, since code that is not compiled yet would fall behind. */
    private static final double RAMP_NANOS = 10e9;

    private final List<Source> sources;
    private final double writesASecond;
    private final Consumer<Write> onGiven;
    private final Recorder writeMicros = new Recorder(2);
    private final Recorder readMicros = new Recorder(2);
    private final Semaphore room = new Semaphore(MAX_UNFINISHED);
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    private final Thread thread;
    private volatile boolean closed;

    /** A client's table, and the edits that it makes. */
    record Source(Table table, EditStream edits) {}

    OpenLoad(List<Source> sources, double writesASecond, long seed, Consumer<Write> onGiven) {
        this.sources = sources;
        this.writesASecond = writesASecond;
        this.onGiven = onGiven;
        thread = Thread.ofPlatform().name("load").daemon().start(() -> run(new SplittableRandom(seed)));
    }

    private void run(RandomGenerator random) {
        long startNanos = System.nanoTime();
        long dueNanos = startNanos;
        for (long count = 1; !closed; count++) {
            while (dueNanos > System.nanoTime()) {
                LockSupport.parkNanos(NAP_NANOS);
            }
            Source source = sources.get(random.nextInt(sources.size()));
            Write write =
                    MinitableContender.encode(source.table, source.edits.next(1).getFirst());
            onGiven.accept(write);
            time(source.table.write(write), dueNanos, writeMicros);
            if (count % WRITES_A_READ == 0) {
                time(source.table.get(source.table.key(source.edits.anyUrl())), dueNanos, readMicros);
            }
            double share = Math.clamp((dueNanos - startNanos) / RAMP_NANOS, 0.02, 1);
            dueNanos += (long) (random.nextExponential() * 1e9 / (share * writesASecond));
        }
    }

    private void time(CompletableFuture<?> call, long dueNanos, Recorder micros) {
        room.acquireUninterruptibly();
        call.whenComplete((_, failure) -> {
            micros.recordValue((System.nanoTime() - dueNanos) / 1_000);
            if (failure != null) {
                firstFailure.compareAndSet(null, failure);
            }
            room.release();
        });
    }

    /** Watches the load and the processes for a while, and says in a line what it saw. */
    String measure(Duration window, List<ProcessHandle> processes) throws IOException, InterruptedException {
        ThreadCpu before = ThreadCpu.of(processes);
        long packetsBefore = packetsOnLoopback();
        long startNanos = System.nanoTime();
        writeMicros.reset();
        readMicros.reset();
        Thread.sleep(window);
        Histogram writes = writeMicros.getIntervalHistogram();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long count = writes.getTotalCount();
        return "%s; %.2f packets; %.0f a second; writes %s; reads %s"
                .formatted(
                        ThreadCpu.of(processes).describeSince(before, count),
                        (double) (packetsOnLoopback() - packetsBefore) / count,
                        count / seconds,
                        describe(writes),
                        describe(readMicros.getIntervalHistogram()));
    }

    static String describe(Histogram micros) {
        return "p50 %.1f p99 %.1f ms"
                .formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
    }

    private static long packetsOnLoopback() throws IOException {
        return Files.readAllLines(Path.of("/proc/net/dev")).stream()
                .filter(line -> line.strip().startsWith("lo:"))
                .mapToLong(line -> Long.parseLong(line.strip().split("[:\\s]+", -1)[2]))
                .sum();
    }

    /** Waits for all that was given, and throws if any of it failed. */
    @Override
    public void close() {
        closed = true;
        Uninterruptibles.joinUninterruptibly(thread);
        room.acquireUninterruptibly(MAX_UNFINISHED);
        Throwable failure = firstFailure.get();
        if (failure != null) {
            throw new IllegalStateException("a write or a read failed", failure);
        }
    }
}
