package io.minitable.gateway.backup;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupPlan;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.protocol.Empty;
import io.minitable.query.fetch.Snapshot;
import io.minitable.query.fetch.Snapshots;
import java.time.Duration;
import java.util.Optional;

/**
 * A backup, in three stages, of which each leaves a file from which the next run can go on: the plan with the pins, the plan
 * with every range written, and the manifest.
 *
 * <p>Pins are in the tablet servers' memory. If all those of some tablet are lost, the backup starts over at a new timestamp,
 * under a new id.
 */
final class Backup implements Work {
    private static final int MAX_FRESH_STARTS = 4;
    private static final Duration BEFORE_A_FRESH_START = Duration.ofSeconds(1);

    private final Run run;
    private final TabletServers servers;
    private final BackupPlanner planner;
    private final Snapshots snapshots;
    private final long partBytes;

    Backup(Run run, TabletServers servers, BackupPlanner planner, Snapshots snapshots, long partBytes) {
        this.run = run;
        this.servers = servers;
        this.planner = planner;
        this.snapshots = snapshots;
        this.partBytes = partBytes;
    }

    @Override
    public void carryOut() {
        BackupPlan plan = writeOrStartOver();
        BackupManifest manifest = plan.getManifest();
        if (!run.job().getCommitting()) {
            servers.requireShared(run.job().getBackupId(), run.cancellation());
            run.cancellation().check();
            run.save(job -> job.setCommitting(true)
                    .setTimestamp(manifest.getTimestamp())
                    .setTables(manifest.getTablesCount())
                    .setProgress(Steps.total(manifest.getTablesList(), BackupRange::getNewFileBytes)));
        }
        finish(manifest);
    }

    private BackupPlan writeOrStartOver() {
        while (true) {
            try {
                return write();
            } catch (MinitableException failure) {
                boolean mayPass = failure.is(SqlState.SERIALIZATION_FAILURE) || TabletServers.mayPass(failure);
                if (run.job().getCommitting()) {
                    throw inDoubt(failure);
                } else if (!mayPass || run.job().getFreshStarts() == MAX_FRESH_STARTS) {
                    throw failure;
                }
                run.notice("the backup started over: " + failure.getMessage());
                run.save(job -> job.setFreshStarts(job.getFreshStarts() + 1)
                        .addAbandonedBackupIds(job.getBackupId())
                        .clearBackupId()
                        .clearProgress());
                run.cancellation().pause(BEFORE_A_FRESH_START);
            }
        }
    }

    /** Gives the plan with every range written. */
    private BackupPlan write() {
        discardAbandoned();
        Optional<BackupPlan> stored = Optional.empty();
        if (run.job().getBackupId() != 0) {
            stored = Optional.of(servers.runOnAny(task().setReadPlan(Empty.getDefaultInstance()), run.tenure()))
                    .filter(BackupTaskResult::hasPlan)
                    .map(BackupTaskResult::getPlan);
        }
        if (stored.isEmpty()) {
            begin();
        } else if (!stored.get().hasPins()) {
            return stored.get();
        }
        BackupManifest base = claimBase();
        BackupPlan plan = stored.orElseGet(() -> planner.plan(run.job().getBackupId(), run.cancellation()));
        plan.getNoticesList().forEach(run::notice);
        BackupPlan complete = plan.hasPins() ? writeRanges(plan, stored.isPresent(), base) : plan;
        var _ = servers.runOnAny(task().setWritePlan(complete), run.cancellation());
        return complete;
    }

    /** Each run that finds no plan takes an id of its own, so no id ever has plans of two timestamps. */
    private void begin() {
        run.cancellation().check();
        run.save(job -> job.addAbandonedBackupIds(job.getBackupId()).setBackupId(TabletServers.randomId()));
        discardAbandoned();
        // Cancelled at once, it could make its folder after the cleaning up.
        var _ = servers.runOnAny(task().setBegin(Empty.getDefaultInstance()), run.tenure());
    }

    /** A schedule must not stall on a base that is gone, and takes a full backup. A user who named the base gets the error. */
    private BackupManifest claimBase() {
        if (!run.job().getBase().isEmpty()) {
            try {
                return servers.runOnAny(task().setClaimBase(run.job().getBase()), run.cancellation())
                        .getManifest();
            } catch (MinitableException failure) {
                if (run.job().getSchedule().isEmpty() || !StoredBackup.isUnusable(failure)) {
                    throw failure;
                }
                // It starts over, since an earlier run may have written ranges that use the base.
                run.edit(BackupJob.Builder::clearBase);
                throw SqlState.SERIALIZATION_FAILURE.error("it has to be a full one, as " + failure.getMessage());
            }
        }
        return BackupManifest.getDefaultInstance();
    }

    private BackupPlan writeRanges(BackupPlan plan, boolean isStored, BackupManifest base) {
        Snapshot snapshot = snapshots.takeOver(plan.getPins());
        try {
            if (!isStored) {
                var _ = servers.runOnAny(task().setWritePlan(plan), run.cancellation());
            }
            run.save(job -> job.setTimestamp(snapshot.timestamp()));
            BackupManifest manifest =
                    new RangeCopies(run, servers, plan.getManifest(), base, partBytes).write(snapshot);
            return plan.toBuilder().setManifest(manifest).clearPins().build();
        } finally {
            if (run.isDeposed()) {
                var _ = snapshot.handOver();
            } else {
                snapshot.close();
            }
        }
    }

    private void finish(BackupManifest manifest) {
        try {
            var _ = servers.runOnAny(task().setFinish(manifest), run.tenure());
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.DUPLICATE_FILE)) {
                throw inDoubt(failure);
            }
            run.edit(BackupJob.Builder::clearCommitting);
            throw failure;
        }
    }

    private static MinitableException inDoubt(MinitableException failure) {
        return SqlState.OUTCOME_UNKNOWN.error(
                "the backup may or may not have been finished: " + failure.getMessage(),
                "It is whole if its location has a file named manifest.");
    }

    @Override
    public void cleanUp() {
        discardAbandoned();
        if (!run.job().getCommitting()) {
            servers.discard(run.job().getBackupId(), run.tenure());
            run.edit(BackupJob.Builder::clearBackupId);
        }
    }

    private void discardAbandoned() {
        run.job().getAbandonedBackupIdsList().forEach(id -> servers.discard(id, run.tenure()));
        run.edit(BackupJob.Builder::clearAbandonedBackupIds);
    }

    private BackupTask.Builder task() {
        return BackupTask.newBuilder().setBackupId(run.job().getBackupId());
    }
}
