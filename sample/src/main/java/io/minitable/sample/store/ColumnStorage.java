package io.minitable.sample.store;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Gauge;
import io.minitable.core.DurableFiles;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.duckdb.Folders;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.sample.files.ShardFolders;
import io.minitable.sample.replica.ShardStorage;
import io.minitable.sample.replica.StoreImport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** A sample server's stores, with a folder for each, and the background work on them. */
public final class ColumnStorage implements ShardStorage {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final int THREADS = 2;
    private static final int MAX_HELPERS = 7;

    private final Environment environment;
    private final ShardFolders folders;
    private final Path probeFile;
    private final Leases leases = new Leases();
    private final NativeMemory memory;
    private final Helpers helpers;
    private final Set<ColumnShard> open = ConcurrentHashMap.newKeySet();
    private final QueueBudget budget;
    private volatile boolean closed;

    /** It blocks. */
    public ColumnStorage(Environment environment, Path folder) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        this.environment = environment;
        this.folders = new ShardFolders(folder);
        this.probeFile = folder.resolve("probe");
        this.memory =
                new NativeMemory(leases, environment.settings().bytes("sample.dictionary_memory", machineBytes / 8));
        this.budget = new QueueBudget(
                environment
                        .settings()
                        .bytes("sample.queue_bytes", Runtime.getRuntime().maxMemory() / 8),
                open);
        int helperThreads = Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 4 - 1, 1, MAX_HELPERS);
        Worker encoder = environment.newBackgroundWorker("sample-encode", helperThreads);
        Worker catcher = environment.newWorker("sample-catch-up", helperThreads);
        this.helpers = new Helpers(task -> catcher.run(task::run), task -> encoder.run(task::run), helperThreads);
        Worker applier = environment.newWorker("sample-apply", THREADS);
        Worker merger = environment.newWorker("sample-merge", THREADS);
        Worker compactor = environment.newBackgroundWorker("sample-compact", THREADS);
        repeat(() -> onEachShard(applier, ColumnShard::applySome));
        repeat(() -> onEachShard(merger, ColumnShard::mergeSome));
        repeat(() -> onEachShard(compactor, ColumnShard::compactSome));
        repeat(() -> onEachShard(compactor, ColumnShard::followDeaths));
        repeat(() -> applier.run(this::reclaim).thenApply(_ -> false));
        registerGauges();
    }

    /** Runs a step again and again: at once if it gives true, and otherwise after a pause. */
    private void repeat(Supplier<CompletableFuture<Boolean>> step) {
        repeat(step, PAUSE);
    }

    private void repeat(Supplier<CompletableFuture<Boolean>> step, Duration delay) {
        environment
                .loop()
                .schedule(
                        delay,
                        () -> step.get().whenComplete((more, failure) -> {
                            if (closed) {
                                return;
                            }
                            if (failure != null) {
                                // Each shard keeps its own failures, so this one is of the process.
                                throw environment.halt("the sample store's upkeep failed", failure);
                            }
                            repeat(step, more ? Duration.ZERO : PAUSE);
                        }));
    }

    private CompletableFuture<Boolean> onEachShard(Worker worker, Predicate<ColumnShard> step) {
        open.removeIf(ColumnShard::isClosed);
        return Futures.all(open.stream()
                        .map(shard -> worker.call(() -> step.test(shard)))
                        .toList())
                .thenApply(more -> more.contains(true));
    }

    /** The rows of all its open stores. */
    public long rowCount() {
        return sum(ColumnShard::rowCount);
    }

    public boolean isClosed() {
        return closed;
    }

    private void registerGauges() {
        gauge("queue.bytes", "Changes that wait to be put in blocks", () -> sum(ColumnShard::queuedBytes));
        gauge("copied.rows", "Rows that compaction has copied in the open stores", () -> sum(ColumnShard::copiedRows));
        gauge("memory.bytes", "Dictionaries, and blocks that are not mapped files", memory::usedBytes);
        gauge(
                "blocks",
                "Blocks in all stores",
                () -> sum(shard -> shard.blocks().size()));
        gauge(
                "blocks.bytes",
                "The size of those blocks",
                () -> sum(shard -> shard.blocks().stream()
                        .mapToLong(stored -> stored.block.bytes().byteSize())
                        .sum()));
    }

    private void gauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("minitable.sample.store." + name, value)
                .description(description)
                .register(environment.meters());
    }

    private long sum(ToLongFunction<ColumnShard> measure) {
        return open.stream().mapToLong(measure).sum();
    }

    @Override
    public ShardFolders files() {
        return folders;
    }

    @Override
    public ColumnShard open(long shardId, TableSchema schema) {
        Folders.delete(folders.draft(shardId));
        var shard = new ColumnShard(
                Folders.create(folders.store(shardId)), saved -> saved.orElse(schema), leases, memory, helpers, budget);
        try {
            shard.deleteUnsavedFiles();
            shard.setSchema(schema);
        } catch (RuntimeException failure) {
            shard.close();
            throw failure;
        }
        open.add(shard);
        return shard;
    }

    @Override
    public StoreImport beginImport(long shardId) {
        return new ImportedFiles(folders.draft(shardId), folders.store(shardId));
    }

    @Override
    public void probe() throws IOException {
        DurableFiles.sync(Files.write(probeFile, new byte[1], StandardOpenOption.CREATE));
    }

    /** Reads all of a closed store, and fails if a file is missing or fails a checksum. */
    static void verify(Path folder) {
        var leases = new Leases();
        try (ColumnShard shard = inspect(folder, leases)) {
            shard.blocks().forEach(stored -> stored.block.verify());
        } finally {
            reclaim(leases);
        }
    }

    /** Opens a store that no server has open, such as one that was set aside. Reading it writes nothing. */
    public static ColumnShard inspect(Path folder) {
        return inspect(folder, new Leases());
    }

    private static ColumnShard inspect(Path folder, Leases leases) {
        return new ColumnShard(
                folder,
                saved -> saved.orElseThrow(
                        () -> SqlState.INVALID_PARAMETER_VALUE.error(folder + " has no sample store")),
                leases,
                new NativeMemory(leases, Long.MAX_VALUE),
                Helpers.NONE,
                QueueBudget.UNLIMITED);
    }

    @Override
    public void close() {
        closed = true;
        open.forEach(ColumnShard::close);
        reclaim();
    }

    /** Frees the memory that no reader has any more. It goes round twice, as freeing a block may retire a dictionary. */
    void reclaim() {
        reclaim(leases);
    }

    private static void reclaim(Leases leases) {
        leases.reclaim();
        leases.reclaim();
    }
}
