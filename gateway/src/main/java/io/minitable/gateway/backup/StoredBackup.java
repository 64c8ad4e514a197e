package io.minitable.gateway.backup;

import io.minitable.control.backup.Jobs;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupRecords;
import io.minitable.protocol.BackupRef;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** The finished backup at a job's location, which the job verifies, restores or drops. */
final class StoredBackup {
    private static final int SHARES_A_SERVER = 4;

    private final Run run;
    private final TabletServers servers;

    StoredBackup(Run run, TabletServers servers) {
        this.run = run;
        this.servers = servers;
    }

    /** Reads the manifest. The job is about that backup from then on, and fails if another takes its location. */
    BackupManifest identify() {
        BackupManifest manifest = servers.runOnAny(
                        BackupTask.newBuilder().setReadManifest(Empty.getDefaultInstance()), run.cancellation())
                .getManifest();
        if (run.job().getIdentified() && run.job().getBackupId() != manifest.getId()) {
            throw SqlState.UNDEFINED_FILE.error(
                    "the backup at \"" + run.job().getLocation() + "\" has been replaced by another");
        }
        run.save(job -> job.setIdentified(true)
                .setBackupId(manifest.getId())
                .setTimestamp(manifest.getTimestamp())
                .setTables(manifest.getTablesCount()));
        return manifest;
    }

    /** Reads all that a restore would, a whole range at a time, so that each is checked against its tablet's checksum. */
    void verify() {
        BackupManifest manifest = identify();
        read(
                manifest,
                manifest.getTablesList().stream()
                        .flatMap(table -> table.getRangesList().stream())
                        .map(range -> BackupTask.ReadRange.newBuilder()
                                .setRange(range)
                                .setKeys(range.getKeys())
                                .build())
                        .toList());
        sumUp(manifest.getTablesList());
    }

    void drop(Supplier<CompletableFuture<BackupRecords>> records) {
        List<BackupJob> jobs = new Retries(run.cancellation())
                .get(() -> run.cancellation().await(records.get()))
                .getJobsList();
        List<BackupRef> bases = List.of();
        // Even if the backup is known, this finds a server that sees it, which then gets the next tasks.
        try {
            var _ = identify();
        } catch (MinitableException failure) {
            // The controllers may remember the id and the bases of a backup that has lost its manifest.
            if (run.job().getBackupId() == 0 || !isUnusable(failure)) {
                throw failure;
            }
            run.save(job -> job.setIdentified(true));
            bases = Jobs.basesOf(run.job().getBackupId(), jobs);
        }
        run.cancellation().check();
        run.job().getAbandonedBackupIdsList().forEach(id -> servers.discard(id, run.tenure()));
        BackupTask.Builder task = BackupTask.newBuilder()
                .setBackupId(run.job().getBackupId())
                .addAllBases(bases)
                .setDelete(Empty.getDefaultInstance())
                .setIncrements(Jobs.incrementsIn(jobs));
        var _ = servers.runOnAny(task, run.tenure());
    }

    /** Whether the failure shows that a backup is gone or damaged, and not just out of reach. */
    static boolean isUnusable(MinitableException failure) {
        return failure.is(SqlState.UNDEFINED_FILE) || failure.is(SqlState.DATA_CORRUPTED);
    }

    /** Has the tablet servers read the shares, but for those that an earlier run has. Any server may read any, and twice. */
    void read(BackupManifest manifest, List<BackupTask.ReadRange> inOrder) {
        List<BackupTask.ReadRange> shares = new ArrayList<>(inOrder);
        // Neighbours go to one tablet, and would queue for it. Every run draws the same order.
        Collections.shuffle(shares, new Random(run.job().getId()));
        var next = new AtomicInteger(run.job().getStepsDone());
        var steps = new Steps(run, shares.size(), next.get());
        steps.runAll(
                Math.min(shares.size(), SHARES_A_SERVER * servers.count(run.cancellation())), (cancellation, lane) -> {
                    while (true) {
                        int step = next.getAndIncrement();
                        if (step >= shares.size()) {
                            return;
                        }
                        BackupTask.Builder task = BackupTask.newBuilder()
                                .setBackupId(manifest.getId())
                                .addAllBases(manifest.getBasesList())
                                .setReadRange(shares.get(step));
                        var _ = servers.runFrom(lane, task, cancellation, soFar -> steps.count(step, soFar));
                    }
                });
    }

    void sumUp(List<BackupTable> tables) {
        run.edit(job -> job.setTables(tables.size()).setProgress(Steps.total(tables, BackupRange::getFileBytes)));
    }
}
