package io.minitable.gateway.backup;

import io.minitable.client.MinitableClient;
import io.minitable.control.ControlClient;
import io.minitable.control.backup.Jobs;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupCommand;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupProgress;
import io.minitable.protocol.BackupRecords;
import io.minitable.protocol.BackupSchedule;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.Empty;
import io.minitable.query.execute.QueryRunner;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Snapshots;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.BackupMethods;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What sessions ask about backups. Any thread may use it, and is blocked until its call has ended. */
public final class Backups {
    /** A backup's snapshot lasts as long as the backup does. */
    private static final Duration SNAPSHOT_LIFETIME = Duration.ofDays(365);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration BETWEEN_NOTICES = Duration.ofSeconds(5);
    private static final Duration CLEANING_PATIENCE = Duration.ofSeconds(30);

    private final Environment environment;
    private final ControlClient commands;
    private final ControllerChannel controllers;
    private final JobRunner runner;

    public Backups(
            Environment environment,
            Cluster cluster,
            ControlClient commands,
            MinitableClient client,
            QueryRunner queries) {
        this.environment = environment;
        this.commands = commands;
        this.controllers = new ControllerChannel(environment, cluster);
        var snapshots = new Snapshots(environment, SNAPSHOT_LIFETIME);
        var planner = new BackupPlanner(cluster, commands, client, snapshots);
        long partBytes = environment.settings().bytes("gateway.backup_part_bytes", 16L << 20);
        this.runner = new JobRunner(environment, cluster, controllers, run -> {
            TabletServers servers = serversAt(run.job().getLocation());
            return switch (run.job().getKind()) {
                case BACKUP -> new Backup(run, servers, planner, snapshots, partBytes);
                case RESTORE -> new Restore(run, servers, cluster, commands, new RowCounter(queries, client));
                case VERIFY -> new StoredBackup(run, servers)::verify;
                case DROP -> () -> new StoredBackup(run, servers).drop(this::list);
                case UNRECOGNIZED ->
                    () -> {
                        throw SqlState.FEATURE_NOT_SUPPORTED.error("unknown kind of backup job");
                    };
            };
        });
    }

    private TabletServers serversAt(String location) {
        return new TabletServers(environment.rpc(), commands, location);
    }

    /** The location's one spelling, if it is allowed. No other is stored or shown, as a malformed one may hold a password. */
    public String locate(String location, Cancellation cancellation) {
        return serversAt(location)
                .runOnAny(BackupTask.newBuilder().setLocate(Empty.getDefaultInstance()), cancellation)
                .getLocation();
    }

    /** From its return on the job is the cluster's. */
    public BackupJob start(BackupJob.Builder job) {
        BackupJob asked = job.setId(TabletServers.randomId()).build();
        return awaitOutcome(environment.loop().submit(() -> runner.take(asked)));
    }

    /**
     * Gives the job once it has succeeded, and throws its error if it fails. Cancelling the statement cancels the job. If the
     * session merely ends, the job goes on.
     */
    public BackupJob await(BackupJob started, Cancellation cancellation, Consumer<String> notices) {
        BackupJob job;
        try {
            job = awaitEnd(started, cancellation, notices);
        } catch (MinitableException stopped) {
            if (!stopped.is(SqlState.QUERY_CANCELED)) {
                throw stopped;
            }
            job = cancel(started, notices).orElseThrow(() -> stopped);
        }
        job.getNoticesList().forEach(notices);
        if (job.hasFailure()) {
            MinitableException error = Messages.error(job.getFailure());
            if (error.is(SqlState.QUERY_CANCELED)) {
                cancellation.check();
            }
            throw error;
        }
        return job;
    }

    private BackupJob awaitEnd(BackupJob started, Cancellation cancellation, Consumer<String> notices) {
        BackupJob named = BackupJob.newBuilder().setId(started.getId()).build();
        long toldNanos = System.nanoTime();
        while (true) {
            BackupJob job = cancellation.await(
                    inDoubtIfUnanswered(controllers.call(BackupMethods.AWAIT_JOB, named, WAIT_TIMEOUT)));
            if (job.getEnded()) {
                return job;
            } else if (System.nanoTime() - toldNanos >= BETWEEN_NOTICES.toNanos()) {
                toldNanos = System.nanoTime();
                BackupProgress progress = job.getProgress();
                notices.accept("%s: %d rows and %d bytes so far, %d%% done"
                        .formatted(Jobs.kindOf(job), progress.getRows(), progress.getFileBytes(), (int)
                                (100 * progress.getFraction())));
            }
        }
    }

    /** Gives the job once it has cleaned up, or has succeeded after all. Empty if it is sure to fail, but takes long to clean up. */
    private Optional<BackupJob> cancel(BackupJob job, Consumer<String> notices) {
        command(BackupCommand.newBuilder().setCancelJobId(job.getId()));
        var _ = environment.loop().submit(runner::report);
        long startNanos = System.nanoTime();
        BackupJob latest;
        do {
            latest = awaitOutcome(controllers.call(BackupMethods.AWAIT_JOB, job, TIMEOUT));
        } while (!latest.getEnded() && System.nanoTime() - startNanos < CLEANING_PATIENCE.toNanos());
        if (latest.getEnded()) {
            return Optional.of(latest);
        } else if (!latest.hasFailure()) {
            throw inDoubt("it was cancelled, perhaps in its last step");
        }
        notices.accept("the job is cancelled, and is still cleaning up");
        return Optional.empty();
    }

    /** Cancels the jobs at the location. Fails with 42704 if none is running. */
    public void cancelAt(String location, Cancellation cancellation, Consumer<String> notices) {
        List<BackupJob> running = cancellation.await(list()).getJobsList().stream()
                .filter(job -> !job.getEnded() && job.getLocation().equals(location))
                .toList();
        if (running.isEmpty()) {
            throw SqlState.UNDEFINED_OBJECT.error(
                    "no job is running at \"" + location + "\"", "minitable.backup_jobs lists those that are.");
        }
        for (BackupJob job : running) {
            cancel(job, notices)
                    .filter(ended -> !ended.hasFailure())
                    .ifPresent(_ -> notices.accept("the job was finished before it could be cancelled"));
        }
    }

    public void schedule(BackupSchedule.Builder schedule) {
        command(BackupCommand.newBuilder().setSchedule(schedule));
    }

    /** Fails with 42704 if there is no such schedule. */
    public void unschedule(String location, Cancellation cancellation) {
        List<String> known = cancellation.await(list()).getSchedulesList().stream()
                .map(BackupSchedule::getLocation)
                .toList();
        // A schedule's location may have left backup.locations since.
        String scheduled = known.contains(location) ? location : locate(location, cancellation);
        if (!known.contains(scheduled)) {
            throw SqlState.UNDEFINED_OBJECT.error(
                    "no backups are scheduled at \"" + scheduled + "\"",
                    "minitable.backup_schedules lists those that are.");
        }
        command(BackupCommand.newBuilder().setUnschedule(scheduled));
    }

    /** The jobs, running or remembered, and the schedules. It does not block. */
    public CompletableFuture<BackupRecords> list() {
        return controllers.call(BackupMethods.LIST, Empty.getDefaultInstance(), TIMEOUT);
    }

    private void command(BackupCommand.Builder command) {
        var _ = awaitOutcome(controllers.call(BackupMethods.COMMAND, command.build(), TIMEOUT));
    }

    private static <T> T awaitOutcome(CompletableFuture<T> call) {
        return Futures.await(inDoubtIfUnanswered(call));
    }

    private static <T> CompletableFuture<T> inDoubtIfUnanswered(CompletableFuture<T> call) {
        return call.exceptionally(failure -> {
            MinitableException error = MinitableException.from(failure);
            throw error.is(SqlState.UNAVAILABLE) ? inDoubt(error.getMessage()) : error;
        });
    }

    private static MinitableException inDoubt(String why) {
        return SqlState.OUTCOME_UNKNOWN.error(
                "the call may or may not take effect: " + why,
                "Look in minitable.backup_jobs, backup_history and backup_schedules.");
    }
}
