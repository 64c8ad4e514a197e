package io.minitable.gateway.backup;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.minitable.client.MinitableClient;
import io.minitable.control.ControlClient;
import io.minitable.control.state.Restores;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupPlan;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PinnedTablets;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Snapshot;
import io.minitable.query.fetch.Snapshots;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.TemporaryName;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Fixes the moment of a backup: it pins every tablet, and notes the definitions of that timestamp. Any thread may use it. */
final class BackupPlanner {
    private static final int MAX_SNAPSHOT_ATTEMPTS = 100;

    private final Cluster cluster;
    private final ControlClient controllers;
    private final MinitableClient client;
    private final Snapshots snapshots;

    BackupPlanner(Cluster cluster, ControlClient controllers, MinitableClient client, Snapshots snapshots) {
        this.cluster = cluster;
        this.controllers = controllers;
        this.client = client;
        this.snapshots = snapshots;
    }

    /** The caller takes the pins over. Definitions that are the same before and after the snapshot are those of its timestamp. */
    BackupPlan plan(long backupId, Cancellation cancellation) {
        for (int attempt = 0; attempt < MAX_SNAPSHOT_ATTEMPTS; attempt++) {
            long reachedMicros = cluster.clock().lowerBoundMicros();
            Catalog catalog = cancellation.await(cluster.refreshCatalog());
            cancellation.await(
                    client.awaitStart(catalog.startMicros(), cluster.clock()).thenApply(_ -> true));
            CatalogState definitions = definitionsOf(catalog);
            BackupPlan.Builder plan = BackupPlan.newBuilder().addAllNotices(leftOut(cancellation));
            plan.getManifestBuilder().setId(backupId).setCatalog(definitions).setTimestamp(reachedMicros);
            List<Catalog.Table> tables =
                    catalog.tables().stream().filter(BackupPlanner::isWhole).toList();
            if (tables.isEmpty()) {
                return plan.build();
            }
            ListMultimap<Long, ByteString> pinnedKeys = pinnedKeysByTable(cancellation);
            Optional<Snapshot> taken = snapshotOf(tables, cancellation);
            if (taken.isPresent()) {
                try (Snapshot snapshot = taken.get()) {
                    Catalog later = cancellation.await(cluster.refreshCatalog());
                    // Two swaps of names leave the definitions as they were.
                    if (definitionsOf(later).equals(definitions)
                            && tables.stream().noneMatch(later::hasEnded)) {
                        addRanges(plan.getManifestBuilder().setTimestamp(snapshot.timestamp()), tables, snapshot);
                        addPinnedKeys(plan.getManifestBuilder(), tables, pinnedKeys);
                        return plan.setPins(spread(snapshot.handOver())).build();
                    }
                }
            }
        }
        throw SqlState.OVERLOADED.error("the catalog changed too often to be backed up", "Try again.");
    }

    private List<String> leftOut(Cancellation cancellation) {
        return cancellation.await(controllers.listKeptData()).stream()
                .filter(kept -> kept.getTableId() != 0)
                .map(kept ->
                        "the backup lacks the forgotten table %s, which minitable.kept_data lists; recover it, and back up again"
                                .formatted(kept.getName().isEmpty() ? kept.getTableId() : '"' + kept.getName() + '"'))
                .toList();
    }

    /** Empty if one of the tables has just been dropped or truncated. */
    private Optional<Snapshot> snapshotOf(List<Catalog.Table> tables, Cancellation cancellation) {
        try {
            return Optional.of(snapshots.take(
                    tables.stream()
                            .map(table -> Snapshots.Wanted.whole(client.table(table)))
                            .toList(),
                    cancellation));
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
                .filter(BackupPlanner::isWhole)
                .map(table -> withoutHistorysVersion(table)
                        .clearBands()
                        .clearShards()
                        .clearAbandonedTabletIds()
                        .clearUnstartedTabletIds()
                        .clearOrdinal()
                        .clearAlteredVersion()
                        .clearRenamedMicros()
                        .clearRenamedVersion()
                        .clearColumnsRenamedMicros()
                        .clearColumnsAddedVersion()
                        .clearUnsampledChangedMicros()
                        .clearSamplesVersion()
                        .clearRecovery()
                        .clearKeyChecks()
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
                .clearSettings()
                .clearSettingsVersion()
                .clearScheduleChanges()
                .clearScheduledBackups()
                .clearTables()
                .addAllTables(tables)
                .clearViews()
                .addAllViews(catalog.views().all().stream()
                        .filter(view -> !TemporaryName.is(view.getName()))
                        .map(view -> view.toBuilder().clearStartMicros().build())
                        .toList())
                .build();
    }

    private static TableDescriptor.Builder withoutHistorysVersion(Catalog.Table table) {
        TableDescriptor.Builder definition = table.descriptor().toBuilder();
        if (table.isHistory()) {
            definition.getHistoryBuilder().clearVersion().clearScheduledVersion();
        }
        return definition;
    }

    private static void addRanges(BackupManifest.Builder manifest, List<Catalog.Table> tables, Snapshot snapshot) {
        int number = 0;
        for (Catalog.Table table : tables) {
            BackupTable.Builder entry = manifest.addTablesBuilder();
            for (Snapshot.Piece piece : snapshot.pieces(table.id(), List.of(KeyRange.ALL))) {
                entry.addRangesBuilder().setNumber(++number).setKeys(Messages.of(piece.keys()));
            }
            table.descriptor().getShardsList().stream()
                    .filter(shard -> !shard.getBuilding())
                    .forEach(shard -> entry.addShardStartKeys(shard.getKeys().getStart()));
        }
    }

    private ListMultimap<Long, ByteString> pinnedKeysByTable(Cancellation cancellation) {
        return cancellation.await(controllers.listTablets()).stream()
                .filter(TabletListing::getPinned)
                .map(TabletListing::getRoute)
                .collect(ImmutableListMultimap.toImmutableListMultimap(
                        TabletRoute::getTableId, route -> route.getKeys().getStart()));
    }

    private static void addPinnedKeys(
            BackupManifest.Builder manifest, List<Catalog.Table> tables, ListMultimap<Long, ByteString> tabletKeys) {
        for (int i = 0; i < tables.size(); i++) {
            manifest.getTablesBuilder(i)
                    .addAllPinnedTabletKeys(tabletKeys.get(tables.get(i).id()))
                    .addAllPinnedShardKeys(tables.get(i).descriptor().getShardsList().stream()
                            .filter(shard -> shard.getPinned() && !shard.getBuilding())
                            .map(shard -> shard.getKeys().getStart())
                            .toList());
        }
    }

    /** Each server has its own pace, so the busiest sets a backup's time. Each tablet goes to its replica with the fewest so far. */
    private static PinnedTablets spread(PinnedTablets pins) {
        Multiset<Long> tabletsByServer = HashMultiset.create();
        PinnedTablets.Builder spread = pins.toBuilder();
        for (TabletRoute.Builder tablet : spread.getTabletsBuilderList()) {
            long leaderId = tablet.getLeaderId();
            tablet.getReplicasList().stream()
                    .map(NodeRef::getId)
                    .min(Comparator.<Long>comparingInt(tabletsByServer::count).thenComparing(id -> id != leaderId))
                    .ifPresent(tablet::setLeaderId);
            tabletsByServer.add(tablet.getLeaderId());
        }
        return spread.build();
    }
}
