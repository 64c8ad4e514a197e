package io.minitable.sample.store;

import com.sun.management.OperatingSystemMXBean;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.engine.Engine;
import io.minitable.engine.Folders;
import io.minitable.engine.Sql;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.sample.files.ShardFolders;
import io.minitable.sample.replica.ShardStorage;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A sample server's engine, with a folder for each shard and a background task that drains their queues. */
public final class DuckDbStorage implements ShardStorage {
    private static final Duration DRAIN_INTERVAL = Duration.ofMillis(250);

    private final Environment environment;
    private final Worker background;
    private final Workshop workshop;
    private final ShardFolders folders;
    private final long memoryBytes;
    private final int threads;
    private final Set<DuckDbShard> open = ConcurrentHashMap.newKeySet();
    private final AtomicLong attachments = new AtomicLong();
    private volatile boolean closed;

    /** Opens the engine in a folder of its own. It blocks. */
    public DuckDbStorage(Environment environment, Path folder) {
        Settings settings = environment.settings();
        this.environment = environment;
        this.memoryBytes = settings.bytes("sample.memory", defaultMemoryBytes());
        this.threads = settings.count(
                "sample.query_threads", Math.min(Runtime.getRuntime().availableProcessors(), 16));
        // One thread spends a third less on a refresh than two, and a fold or a scan should leave cores for others.
        int scanThreads = settings.count("sample.scan_threads", Math.ceilDiv(threads, 2));
        this.workshop = new Workshop(
                Engine.open(folder, memoryBytes, scanThreads),
                memoryBytes,
                settings.orZero().bytes("sample.change_memory", memoryBytes / 4),
                environment.meters());
        this.folders = new ShardFolders(engine().directory());
        this.background = environment.newWorker("sample-drain", threads);
        Generations.gauge(
                "queue", () -> open.stream().mapToLong(DuckDbShard::queuedBytes).sum(), environment.meters());
        environment.loop().schedule(DRAIN_INTERVAL, this::tidyInBackground);
    }

    private static long defaultMemoryBytes() {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.max(machineBytes / 3, 256L << 20);
    }

    public Engine engine() {
        return workshop.engine();
    }

    /** The engine's memory limit. */
    public long memoryBytes() {
        return memoryBytes;
    }

    /** How many quick queries should run at once. */
    public int threads() {
        return threads;
    }

    private void tidyInBackground() {
        tidy().whenComplete((more, failure) -> {
            if (closed) {
                return;
            }
            if (failure != null) {
                // Each shard keeps its own failures, so this one is the engine's, which only a restart mends.
                throw environment.halt("the sample engine failed", failure);
            }
            environment.loop().schedule(more ? Duration.ZERO : DRAIN_INTERVAL, this::tidyInBackground);
        });
    }

    /** Shards drain side by side, since draining is what bounds a catch-up. Gives whether much more is waiting. */
    private CompletableFuture<Boolean> tidy() {
        open.removeIf(DuckDbShard::isClosed);
        return Futures.all(open.stream()
                        .map(shard -> background.call(shard::drainSome))
                        .toList())
                .thenCompose(more -> background.call(() -> {
                    workshop.tidy();
                    return more.contains(true);
                }));
    }

    @Override
    public ShardFolders files() {
        return folders;
    }

    @Override
    public DuckDbShard open(long shardId, TableSchema schema) {
        requireWorkingEngine();
        // A new name each time, so that SQL written for an earlier store of this shard cannot read this one.
        var file = new ShardFile("shard_" + attachments.incrementAndGet());
        Path path = Folders.create(folders.store(shardId)).resolve("rows.db");
        workshop.run(session -> session.execute("ATTACH " + Sql.text(path.toString()) + " AS " + file.database()));
        try {
            var shard = new DuckDbShard(workshop, file, schema);
            open.add(shard);
            return shard;
        } catch (RuntimeException failure) {
            DuckDbShard.detach(workshop, file);
            throw failure;
        }
    }

    /** A fatal error stops all of DuckDB. That must not be taken for a corrupt shard, whose files would be deleted. */
    private void requireWorkingEngine() {
        try {
            workshop.run(session -> session.queryAll("SELECT 1"));
        } catch (MinitableException failure) {
            throw environment.halt("the sample engine failed", failure);
        }
    }

    @Override
    public void close() {
        closed = true;
        open.forEach(DuckDbShard::close);
        engine().close();
    }
}
