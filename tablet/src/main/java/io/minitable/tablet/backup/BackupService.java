package io.minitable.tablet.backup;

import io.minitable.core.SqlState;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.BackupMethods;
import io.minitable.tablet.api.LocalTablets;
import io.minitable.tablet.api.TabletView;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the tasks that gateways give, for as long as they ask about them. On the loop only. */
public final class BackupService {
    private static final Duration HOLD = Duration.ofSeconds(1);
    private static final int MAX_TASKS = 256;
    private static final int THREADS = 4;

    private final Environment environment;
    private final LocalTablets tablets;
    private final Locations locations;
    private final PartWriter writer;
    private final PartLoader loader;
    private final Worker partWorker;

    /** The short tasks do not wait behind parts, which go at a pace. */
    private final Worker manifestWorker;

    private final Map<Long, Running> tasks = new HashMap<>();

    private final class Running {
        private final Cancellation cancellation = new Cancellation();
        private final CompletableFuture<BackupTaskResult.Builder> result;
        private long askedNanos;

        Running(BackupTask task) {
            result = begin(task, cancellation);
        }
    }

    private interface Work {
        BackupTaskResult.Builder on(BackupFiles files) throws IOException;
    }

    private BackupService(Environment environment, Cluster cluster, LocalTablets tablets) {
        this.environment = environment;
        this.tablets = tablets;
        this.locations = new Locations(environment.settings());
        this.writer = new PartWriter(environment);
        this.loader = new PartLoader(environment, cluster);
        this.partWorker = environment.newBackgroundWorker("backup-parts", THREADS);
        this.manifestWorker = environment.newWorker("backup-manifests", 2);
    }

    public static void start(Environment environment, Cluster cluster, LocalTablets tablets) {
        var service = new BackupService(environment, cluster, tablets);
        environment.rpc().serve(BackupMethods.RUN_TASK, service::answer);
        environment.loop().every(HOLD, service::giveUpForsaken);
    }

    private CompletableFuture<BackupTaskResult> answer(BackupTask request) {
        if (tasks.size() >= MAX_TASKS && !tasks.containsKey(request.getTaskId())) {
            throw SqlState.OVERLOADED.error(
                    "tablet server " + environment.self().getName() + " has too many backups and restores in hand");
        }
        Running task = tasks.computeIfAbsent(request.getTaskId(), _ -> new Running(request));
        task.askedNanos = environment.loop().nanoTime();
        return CompletableFuture.anyOf(task.result, environment.loop().after(HOLD))
                .handle((_, _) -> {
                    if (!task.result.isDone()) {
                        return BackupTaskResult.getDefaultInstance();
                    }
                    tasks.remove(request.getTaskId(), task);
                    return task.result.join().setDone(true).build();
                });
    }

    private void giveUpForsaken() {
        long cutoffNanos = environment.loop().nanoTime() - BackupMethods.TASK_PATIENCE.toNanos();
        tasks.values().stream()
                .filter(task -> task.askedNanos - cutoffNanos < 0)
                .forEach(task -> task.cancellation.cancel(
                        SqlState.UNAVAILABLE.error("the gateway stopped asking for a task of a backup or restore")));
        tasks.values().removeIf(task -> task.askedNanos - cutoffNanos < 0 && task.result.isDone());
    }

    private CompletableFuture<BackupTaskResult.Builder> begin(BackupTask task, Cancellation cancellation) {
        if (task.hasWritePart()) {
            TabletView view = tablets.pinnedView(task.getWritePart().getPin());
            long partId = environment.random().nextLong();
            return run(
                            task,
                            cancellation,
                            files -> writer.write(files, partId, task.getWritePart(), view, cancellation))
                    .whenComplete((_, _) -> view.close());
        }
        return run(task, cancellation, files -> {
            BackupTaskResult.Builder result = BackupTaskResult.newBuilder();
            switch (task.getTaskCase()) {
                case BEGIN -> files.begin();
                case FINISH -> files.finish(task.getFinish());
                case DISCARD -> files.discard();
                case READ_MANIFEST -> result.setManifest(files.readManifest());
                case LOAD_PART ->
                    loader.load(
                            files.read(task.getLoadPart().getPart()),
                            task.getLoadPart().getTable(),
                            cancellation);
                case WRITE_PART, TASK_NOT_SET -> throw SqlState.FEATURE_NOT_SUPPORTED.error("unknown task of a backup");
            }
            return result;
        });
    }

    private CompletableFuture<BackupTaskResult.Builder> run(BackupTask task, Cancellation cancellation, Work work) {
        Worker worker = task.hasWritePart() || task.hasLoadPart() ? partWorker : manifestWorker;
        return worker.call(() -> {
            cancellation.check();
            return work.on(new BackupFiles(locations.open(task.getLocation()), task.getLocation(), task.getBackupId()));
        });
    }
}
