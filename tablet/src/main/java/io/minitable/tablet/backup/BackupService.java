package io.minitable.tablet.backup;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.BackupMethods;
import io.minitable.tablet.api.LocalTablets;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.backup.TaskMemory.Lane;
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
    private static final Duration BETWEEN_LOOKS_AT_DISKS = Duration.ofMillis(500);

    private final Environment environment;
    private final Cluster cluster;
    private final LocalTablets tablets;
    private final Locations locations;
    private final Pace pace;
    private final PartLoader loader;

    /** A bucket that hangs takes no threads or memory from a folder, nor a folder from a bucket. */
    private final Workers forFolders;

    private final Workers forBuckets;

    /** Spelling a location asks its bucket nothing, and a cancel begins with that. */
    private final Worker locatingWorker;

    private final Map<Long, Running> tasks = new HashMap<>();

    /** Neither restores nor the short tasks wait behind those that go at a pace. */
    private record Workers(Worker brief, Worker paced, Worker restoring, Lane pacedLane, Lane restoringLane) {
        Workers(Environment environment, String stores) {
            this(
                    environment.newWorker("backup-" + stores, THREADS),
                    environment.newBackgroundWorker("backup-parts-" + stores, THREADS),
                    environment.newBackgroundWorker("restore-parts-" + stores, THREADS),
                    new Lane(),
                    new Lane());
        }
    }

    private final class Running {
        private final Cancellation cancellation = new Cancellation();
        private final BackupTask task;
        private final Tally tally;
        private final CompletableFuture<BackupTaskResult.Builder> result;
        private long askedNanos;

        Running(BackupTask task) {
            this.task = task;
            boolean restores = task.getReadRange().hasTable();
            Lane lane = restores ? workers().restoringLane() : workers().pacedLane();
            tally = new Tally(
                    restores ? _ -> {} : bytes -> pace.await(bytes, cancellation),
                    new TaskMemory(environment.memory(), lane, cancellation),
                    cancellation);
            if (task.hasWriteRange()) {
                result = writeRange(task.getWriteRange());
            } else if (task.hasReadRange()) {
                result = run(restores ? workers().restoring() : workers().paced(), this::readRange);
            } else if (task.hasLocate() && isInBucket()) {
                result = run(locatingWorker, chain -> runShort(task, chain));
            } else {
                result = run(workers().brief(), chain -> runShort(task, chain));
            }
        }

        private boolean isInBucket() {
            return S3Path.parse(task.getLocation()).isPresent();
        }

        private Workers workers() {
            return isInBucket() ? forBuckets : forFolders;
        }

        /** A range that is written already, as for a gateway that has died since, needs no pin. */
        private CompletableFuture<BackupTaskResult.Builder> writeRange(BackupTask.WriteRange request) {
            return run(workers().brief(), chain -> chain.own().findIndex(request.getRange()))
                    .thenCompose(index -> {
                        if (index.isPresent()) {
                            return CompletableFuture.completedFuture(RangeWriter.resultOf(index.get()));
                        }
                        KeyRange keys = Messages.range(request.getRange().getKeys());
                        TabletView view = tablets.pinnedView(request.getPin());
                        return run(
                                        workers().paced(),
                                        chain -> new RangeWriter(
                                                        chain, request, () -> view.rows(keys, HashBand.ALL), tally)
                                                .write())
                                .whenComplete((_, _) -> view.close());
                    });
        }

        private BackupTaskResult.Builder readRange(Chain chain) throws IOException {
            try (var rows = new CheckedRows(chain, task.getReadRange(), tally)) {
                if (task.getReadRange().hasTable()) {
                    loader.load(rows, task.getReadRange().getTable(), cancellation);
                } else {
                    rows.skipAll();
                }
            }
            return tally.soFar();
        }

        private <T> CompletableFuture<T> run(Worker worker, Work<T> work) {
            return worker.call(() -> {
                cancellation.check();
                try (TaskMemory _ = tally.memory()) {
                    return work.on(
                            new Chain(locations::open, task.getLocation(), task.getBackupId(), task.getBasesList()));
                }
            });
        }
    }

    private interface Work<T> {
        T on(Chain chain) throws IOException;
    }

    private BackupService(Environment environment, Cluster cluster, LocalTablets tablets) {
        this.environment = environment;
        this.cluster = cluster;
        this.tablets = tablets;
        this.locations = new Locations(environment.settings());
        this.pace = new Pace(environment.settings(), environment.meters());
        this.loader = new PartLoader(environment, cluster);
        this.forFolders = new Workers(environment, "folders");
        this.forBuckets = new Workers(environment, "buckets");
        this.locatingWorker = environment.newWorker("backup-locations", 1);
    }

    public static void start(Environment environment, Cluster cluster, LocalTablets tablets) {
        var service = new BackupService(environment, cluster, tablets);
        environment.rpc().serve(BackupMethods.RUN_TASK, service::answer);
        environment.loop().every(HOLD, service::giveUpForsaken);
        if (service.locations.hasFolders()) {
            service.watchDisks(environment.newWorker("backup-disks", 1));
        }
    }

    /** Once this server is silent, its description speaks for it. */
    private void watchDisks(Worker worker) {
        worker.run(() -> cluster.describeBackupDisks(locations.disks()))
                .whenComplete((_, _) -> environment.loop().schedule(BETWEEN_LOOKS_AT_DISKS, () -> watchDisks(worker)));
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
                        return task.tally.soFar().build();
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

    private BackupTaskResult.Builder runShort(BackupTask task, Chain chain) throws IOException {
        BackupTaskResult.Builder result = BackupTaskResult.newBuilder();
        BackupFiles files = chain.own();
        switch (task.getTaskCase()) {
            case LOCATE -> {
                result.setLocation(locations.canonical(task.getLocation()));
                result.putAllBackupDisks(locations.disksAbove(result.getLocation()));
            }
            case BEGIN -> files.begin();
            case CLAIM_BASE -> result.setManifest(chain.claimBase(task.getClaimBase()));
            case WRITE_PLAN -> files.writePlan(task.getWritePlan());
            case READ_PLAN -> files.findPlan().ifPresent(result::setPlan);
            case FINISH -> files.finish(task.getFinish());
            case DISCARD -> chain.discard();
            case DELETE -> chain.delete(task.getIncrements());
            case READ_MANIFEST -> result.setManifest(files.readManifest());
            case WRITE_RANGE, READ_RANGE, TASK_NOT_SET ->
                throw SqlState.FEATURE_NOT_SUPPORTED.error("unknown task of a backup");
        }
        return result;
    }
}
