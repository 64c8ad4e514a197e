package io.minitable.gateway.backup;

import io.minitable.client.MinitableClient;
import io.minitable.control.ControlClient;
import io.minitable.control.state.Restores;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupPart;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.TableDescriptor;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Snapshot;
import io.minitable.query.fetch.Snapshots;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.TemporaryName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One backup. Each tablet's parts are written in key order, by any replica that has its pin. */
final class Backup {
    private static final int PARTS_A_SERVER = 2;
    private static final int MAX_SNAPSHOT_ATTEMPTS = 100;

    /** Parts grow with their number, so that the manifest of a large cluster still fits in a message. */
    private static final long PARTS_A_DOUBLING = 50_000;

    private static final long MAX_PART_BYTES = 256L << 20;

    private final Job job;
    private final Cluster cluster;
    private final ControlClient controllers;
    private final MinitableClient client;
    private final Snapshots snapshots;
    private final long firstPartBytes;
    private final long id = TabletServers.randomId();
    private final Map<String, Semaphore> turnsByServer = new ConcurrentHashMap<>();
    private final AtomicLong partCount = new AtomicLong();

    /** The tables that were out of service at the backup's timestamp. */
    private List<KeptData> leftOut = List.of();

    Backup(
            Job job,
            Cluster cluster,
            ControlClient controllers,
            MinitableClient client,
            Snapshots snapshots,
            long firstPartBytes) {
        this.job = job;
        this.cluster = cluster;
        this.controllers = controllers;
        this.client = client;
        this.snapshots = snapshots;
        this.firstPartBytes = firstPartBytes;
    }

    Backups.Summary run() {
        // Cancelled at once, it could make its folder after the cleaning up.
        var _ = job.servers().runOnAny(task().setBegin(Empty.getDefaultInstance()), job.laterCancellation());
        BackupManifest manifest;
        try {
            manifest = writeOneMoment();
            job.cancellation().check();
        } catch (MinitableException failure) {
            discard();
            throw failure;
        }
        finish(manifest);
        leftOut.forEach(kept -> job.notice(
                "the backup lacks the forgotten table %s, which minitable.kept_data lists; recover it, and back up again"
                        .formatted(kept.getName().isEmpty() ? kept.getTableId() : '"' + kept.getName() + '"')));
        return job.summary(manifest.getTablesCount());
    }

    /** Definitions that are the same before and after the snapshot are those of its timestamp. */
    private BackupManifest writeOneMoment() {
        for (int attempt = 0; attempt < MAX_SNAPSHOT_ATTEMPTS; attempt++) {
            long reachedMicros = cluster.clock().lowerBoundMicros();
            Catalog catalog = newestCatalog();
            CatalogState definitions = definitionsOf(catalog);
            leftOut = job.cancellation().await(controllers.listKeptData()).stream()
                    .filter(kept -> kept.getTableId() != 0)
                    .toList();
            List<Catalog.Table> tables =
                    catalog.tables().stream().filter(Backup::isWhole).toList();
            BackupManifest.Builder manifest =
                    BackupManifest.newBuilder().setId(id).setCatalog(definitions);
            if (tables.isEmpty()) {
                job.start(reachedMicros, 0);
                return manifest.setTimestamp(reachedMicros).build();
            }
            Optional<Snapshot> taken = snapshotOf(tables);
            if (taken.isPresent()) {
                try (Snapshot snapshot = taken.get()) {
                    if (definitionsOf(newestCatalog()).equals(definitions)) {
                        return manifest.setTimestamp(snapshot.timestamp())
                                .addAllTables(write(tables, snapshot))
                                .build();
                    }
                }
            }
        }
        throw SqlState.OVERLOADED.error("the catalog changed too often to be backed up", "Try again.");
    }

    private Catalog newestCatalog() {
        return job.cancellation().await(cluster.refreshCatalog());
    }

    /** Empty if one of the tables has just been dropped or truncated. */
    private Optional<Snapshot> snapshotOf(List<Catalog.Table> tables) {
        try {
            return Optional.of(snapshots.take(
                    tables.stream()
                            .map(table -> Snapshots.Wanted.whole(client.table(table)))
                            .toList(),
                    job.cancellation()));
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.UNDEFINED_TABLE)) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private static boolean isWhole(Catalog.Table table) {
        return !Restores.isUnfinished(table) && !TemporaryName.is(table.name());
    }

    /** It names what to leave out, so that a field which the catalog gains is backed up. */
    private static CatalogState definitionsOf(Catalog catalog) {
        List<TableDescriptor> tables = catalog.tables().stream()
                .filter(Backup::isWhole)
                .map(table -> table.descriptor().toBuilder()
                        .clearBands()
                        .clearShards()
                        .clearAbandonedTabletIds()
                        .clearOrdinal()
                        .clearAlteredVersion()
                        .clearRenamedMicros()
                        .clearColumnsRenamedMicros()
                        .clearSamplesVersion()
                        .clearRecovery()
                        .clearRestoringAs()
                        .build())
                .toList();
        return catalog.state().toBuilder()
                .clearVersion()
                .clearNextId()
                .clearDismissals()
                .clearSkippedIds()
                .clearSkippedVersions()
                .clearRecentIdGaps()
                .clearRecentVersionGaps()
                .clearIdsInOlderGaps()
                .clearRecalledVersions()
                .clearKeptTables()
                .clearRolesVersion()
                .clearViewsVersion()
                .clearRemovedVersion()
                .clearForcedAt()
                .clearChanges()
                .clearTables()
                .addAllTables(tables)
                .build();
    }

    private List<BackupTable> write(List<Catalog.Table> tables, Snapshot snapshot) {
        List<List<TabletCopy>> copies = tables.stream()
                .map(table -> snapshot.pieces(table.id(), List.of(KeyRange.ALL)).stream()
                        .map(TabletCopy::new)
                        .toList())
                .toList();
        List<Consumer<Cancellation>> lanes = new ArrayList<>();
        copies.forEach(lanes::addAll);
        job.start(snapshot.timestamp(), lanes.size());
        job.runAll(lanes, "tablets");
        List<BackupTable> written = new ArrayList<>();
        for (Catalog.Table table : tables) {
            BackupTable.Builder entry = BackupTable.newBuilder();
            for (TabletCopy copy : copies.get(written.size())) {
                entry.addTabletStartKeys(copy.piece.keys().start().toByteString())
                        .addAllParts(copy.parts);
            }
            table.descriptor().getShardsList().stream()
                    .filter(shard -> !shard.getBuilding())
                    .forEach(shard -> entry.addShardStartKeys(shard.getKeys().getStart()));
            written.add(entry.build());
        }
        return written;
    }

    private final class TabletCopy implements Consumer<Cancellation> {
        private final Snapshot.Piece piece;
        private final List<BackupPart> parts = new ArrayList<>();

        TabletCopy(Snapshot.Piece piece) {
            this.piece = piece;
        }

        @Override
        public void accept(Cancellation cancellation) {
            BackupTask.WritePart.Builder request = BackupTask.WritePart.newBuilder()
                    .setPin(piece.tablet().pin())
                    .setKeys(Messages.of(piece.keys()));
            BackupTaskResult result;
            do {
                result = piece.tablet().read(cancellation, server -> writePart(server, request, cancellation));
                if (result.hasPart()) {
                    parts.add(result.getPart());
                    partCount.incrementAndGet();
                    job.count(result.getPart());
                }
                request.getKeysBuilder().setStart(result.getResumeKey());
            } while (result.hasResumeKey());
            job.countStep();
        }
    }

    private BackupTaskResult writePart(String server, BackupTask.WritePart.Builder request, Cancellation cancellation) {
        Semaphore turns = turnsByServer.computeIfAbsent(server, _ -> new Semaphore(PARTS_A_SERVER, true));
        // Those who have a turn give it up as soon as they are cancelled.
        turns.acquireUninterruptibly();
        try {
            double grown = Math.scalb((double) firstPartBytes, (int) (partCount.get() / PARTS_A_DOUBLING));
            request.setRowBytes((long) Math.min(grown, (double) MAX_PART_BYTES));
            return job.servers().runOn(server, task().setWritePart(request), cancellation);
        } finally {
            turns.release();
        }
    }

    private void finish(BackupManifest manifest) {
        try {
            var _ = job.servers().runOnAny(task().setFinish(manifest), job.cancellation());
        } catch (MinitableException failure) {
            if (failure.is(SqlState.DUPLICATE_FILE)) {
                discard();
                throw failure;
            }
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "the backup may or may not have been finished: " + failure.getMessage(),
                    "It is whole if its location has a file named manifest.");
        }
    }

    private void discard() {
        job.tidy(
                "the backup's files may be left at its location",
                briefly -> job.servers().runOnAny(task().setDiscard(Empty.getDefaultInstance()), briefly));
    }

    private BackupTask.Builder task() {
        return BackupTask.newBuilder().setBackupId(id);
    }
}
