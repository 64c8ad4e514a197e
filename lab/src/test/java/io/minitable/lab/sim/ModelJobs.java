package io.minitable.lab.sim;

import com.google.protobuf.MessageLite;
import io.minitable.control.state.Restores;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupCommand;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupRuns;
import io.minitable.protocol.BackupSchedule;
import io.minitable.protocol.Empty;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.BackupMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A gateway's part in backup jobs, with a map for a store. Any restore that it takes over fails, and so is cleaned up. */
final class ModelJobs {
    /** The id of the backup at each location. */
    final Map<String, Long> stored = new TreeMap<>();

    private final SimulatedCluster cluster;
    private long lastId;

    ModelJobs(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    BackupJob begin(BackupJob.Kind kind, String location) {
        return take(BackupJob.newBuilder()
                .setId(++lastId)
                .setKind(kind)
                .setLocation(location)
                .build());
    }

    BackupJob take(BackupJob job) {
        return save(job.toBuilder().setRun(++lastId).setRuns(job.getRuns() + 1));
    }

    BackupJob save(BackupJob.Builder job) {
        return call(
                BackupMethods.SAVE_JOB, job.setRevision(job.getRevision() + 1).build());
    }

    List<BackupJob> unattended() {
        return call(BackupMethods.REPORT_RUNS, BackupRuns.getDefaultInstance()).getUnattendedList();
    }

    void serveSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            unattended().forEach(job -> carryOut(take(job)));
            cluster.world().runFor(Duration.ofSeconds(1));
        }
    }

    /** Carries out the other jobs until one of this kind is due. */
    void serveUntil(BackupJob.Kind kind) {
        cluster.await("a job to " + kind, () -> {
            List<BackupJob> due = unattended();
            due.stream().filter(job -> job.getKind() != kind).forEach(job -> carryOut(take(job)));
            return due.stream().anyMatch(job -> job.getKind() == kind);
        });
    }

    void carryOut(BackupJob job) {
        BackupJob.Builder ended = job.toBuilder().setEnded(true);
        if (job.getKind() == BackupJob.Kind.RESTORE) {
            ended.setFailure(Messages.of(SqlState.IO_ERROR.error("the store is down")));
            dropStagedTables();
        } else if (job.hasFailure() || job.getMarks().getCancelled()) {
            ended.setFailure(Messages.of(SqlState.QUERY_CANCELED.error("it was given up")));
        } else if (job.getKind() == BackupJob.Kind.BACKUP) {
            ended.setBackupId(stored.computeIfAbsent(job.getLocation(), _ -> ++lastId));
        } else if (job.getKind() == BackupJob.Kind.DROP) {
            stored.computeIfPresent(
                    job.getLocation(), (_, id) -> job.getIdentified() && id != job.getBackupId() ? id : null);
        }
        save(ended);
    }

    void dropStagedTables() {
        cluster.catalog().tables().stream()
                .filter(table -> table.name().startsWith(Restores.STAGING_PREFIX))
                .forEach(table -> cluster.world()
                        .await(cluster.control().dropTable(table.name()).exceptionally(_ -> "")));
    }

    void command(BackupCommand.Builder command) {
        call(BackupMethods.COMMAND, command.build());
    }

    List<Long> keeps() {
        return call(BackupMethods.LIST, Empty.getDefaultInstance()).getSchedulesList().stream()
                .map(BackupSchedule::getKeepMicros)
                .toList();
    }

    private <Q extends MessageLite, R extends MessageLite> R call(Method<Q, R> method, Q request) {
        SimulatedNode gateway = cluster.operator();
        return cluster.world()
                .await(new ControllerChannel(gateway.process(), gateway.agent())
                        .call(method, request, Duration.ofSeconds(30)));
    }
}
