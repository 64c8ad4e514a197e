package io.minitable.gateway.backup;

import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupOrders;
import io.minitable.protocol.BackupRuns;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.BackupMethods;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** This gateway's runs. Each second it reports them to the controllers, and takes a job that has none. On the loop only. */
final class JobRunner {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final Environment environment;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Function<Run, Work> works;
    private final Map<Long, Run> runs = new LinkedHashMap<>();

    JobRunner(Environment environment, Cluster cluster, ControllerChannel controllers, Function<Run, Work> works) {
        this.environment = environment;
        this.cluster = cluster;
        this.controllers = controllers;
        this.works = works;
        environment.loop().schedule(INTERVAL, this::keepReporting);
    }

    /** Saves the job as this gateway's and runs it, unless another gateway is first. Gives the job as it is stored. */
    CompletableFuture<BackupJob> take(BackupJob job) {
        BackupJob claim = job.toBuilder()
                .setRevision(job.getRevision() + 1)
                .setRun(TabletServers.randomId())
                .setRuns(job.getRuns() + 1)
                .setGateway(environment.self().getName())
                .build();
        return controllers.call(BackupMethods.SAVE_JOB, claim, TIMEOUT).thenApply(stored -> {
            if (stored.getRun() == claim.getRun()) {
                start(stored);
            }
            return stored;
        });
    }

    private void start(BackupJob job) {
        var run = new Run(job, controllers);
        runs.put(job.getRun(), run);
        Thread.ofVirtual().name("backup-job").start(() -> {
            try {
                run.execute(works.apply(run));
            } finally {
                environment.loop().execute(() -> {
                    runs.remove(job.getRun());
                    var _ = report();
                });
            }
        });
    }

    private void keepReporting() {
        report().whenComplete((_, _) -> environment.loop().schedule(INTERVAL, this::keepReporting));
    }

    CompletableFuture<Void> report() {
        BackupRuns.Builder report = BackupRuns.newBuilder();
        runs.values().stream()
                .map(Run::job)
                .forEach(job -> report.addRunsBuilder()
                        .setJobId(job.getId())
                        .setRun(job.getRun())
                        .setProgress(job.getProgress()));
        return controllers
                .call(BackupMethods.REPORT_RUNS, report.build(), INTERVAL.multipliedBy(3))
                .thenAccept(this::follow);
    }

    private void follow(BackupOrders orders) {
        runs.forEach((id, run) -> {
            if (orders.getDeposedRunsList().contains(id)) {
                run.depose();
            } else if (orders.getCancelledRunsList().contains(id)) {
                run.cancel();
            }
        });
        if (!cluster.isDraining()) {
            orders.getUnattendedList().forEach(job -> {
                var _ = take(job);
            });
        }
    }
}
