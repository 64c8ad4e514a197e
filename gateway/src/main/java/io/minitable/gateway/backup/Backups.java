package io.minitable.gateway.backup;

import io.minitable.client.MinitableClient;
import io.minitable.control.ControlClient;
import io.minitable.gateway.peers.Gateways;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupJobs;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRole;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Snapshots;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.BackupMethods;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** A gateway's backups and restores. Any thread may use it, and is blocked until its call has ended. */
public final class Backups {
    /** A backup's snapshot lasts as long as the backup does. */
    private static final Duration SNAPSHOT_LIFETIME = Duration.ofDays(365);

    private final Environment environment;
    private final Cluster cluster;
    private final ControlClient controllers;
    private final MinitableClient client;
    private final Gateways gateways;
    private final Snapshots snapshots;
    private final long partBytes;
    private final Set<Job> jobs = ConcurrentHashMap.newKeySet();

    /** What was backed up or restored. */
    public record Summary(long timestamp, long tables, long rows, long fileBytes) {}

    public Backups(
            Environment environment,
            Cluster cluster,
            ControlClient controllers,
            MinitableClient client,
            Gateways gateways) {
        this.gateways = gateways;
        this.environment = environment;
        this.cluster = cluster;
        this.controllers = controllers;
        this.client = client;
        this.snapshots = new Snapshots(environment, SNAPSHOT_LIFETIME);
        this.partBytes = environment.settings().bytes("gateway.backup_part_bytes", 16L << 20);
        environment
                .rpc()
                .serve(
                        BackupMethods.LIST_JOBS,
                        _ -> CompletableFuture.completedFuture(BackupJobs.newBuilder()
                                .addAllJobs(jobs.stream()
                                        .flatMap(job -> job.describe().stream())
                                        .toList())
                                .build()));
    }

    public Summary backUp(String location, Cancellation cancellation, Consumer<String> notices) {
        return run(
                "backup",
                location,
                cancellation,
                notices,
                job -> new Backup(job, cluster, controllers, client, snapshots, partBytes).run());
    }

    /**
     * Restores one table, or everything.
     *
     * @param keptRoles roles that stay as they are, beside those in the cluster's catalog
     */
    public Summary restore(
            String location,
            Optional<String> table,
            Set<String> keptRoles,
            Cancellation cancellation,
            Consumer<String> notices) {
        return run(
                "restore",
                location,
                cancellation,
                notices,
                job -> new Restore(job, cluster, controllers).run(table, keptRoles));
    }

    private Summary run(
            String kind,
            String location,
            Cancellation cancellation,
            Consumer<String> notices,
            Function<Job, Summary> work) {
        var servers = new TabletServers(environment.rpc(), cancellation.await(tabletServers()), location);
        var job = new Job(
                BackupJob.newBuilder()
                        .setKind(kind)
                        .setLocation(location)
                        .setGateway(environment.self().getName())
                        .build(),
                servers,
                cancellation,
                notices);
        jobs.add(job);
        try {
            return work.apply(job);
        } finally {
            jobs.remove(job);
        }
    }

    /** Those of all the gateways that answer. It does not block. */
    public CompletableFuture<List<BackupJob>> listJobs() {
        return gateways.askAll(BackupMethods.LIST_JOBS, Empty.getDefaultInstance())
                .thenApply(gathered -> gathered.replies().stream()
                        .flatMap(answer -> answer.getJobsList().stream())
                        .toList());
    }

    private CompletableFuture<List<String>> tabletServers() {
        return controllers
                .listNodes()
                .thenApply(nodes -> nodes.stream()
                        .filter(node -> !node.getState().equals("gone"))
                        .map(NodeListing::getNode)
                        .filter(node -> node.getRolesList().contains(NodeRole.TABLET))
                        .map(node -> node.getNode().getAddress())
                        .toList());
    }
}
