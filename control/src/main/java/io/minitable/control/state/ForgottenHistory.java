package io.minitable.control.state;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.SqlState;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.KeptTable;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Makes up for what controllers forgot by going back in time, from a catalog that a node remembers.
 *
 * <p>What can only be added to is taken over: columns, and the tablets that a force gave up. So are roles, views, sample rates and
 * the names and defaults of tables and columns, unless they have changed since. A table whose making or end was forgotten, or whose tablets may have forgotten
 * that a column was dropped, is kept out of service with all its data, until an operator
 * recovers or discards it.
 */
final class ForgottenHistory {
    private final CatalogStore store;
    private final TabletDirectory directory;
    private final Forces forces;

    ForgottenHistory(CatalogStore store, TabletDirectory directory, Forces forces) {
        this.store = store;
        this.directory = directory;
        this.forces = forces;
    }

    void recall(Reminder reminder) {
        Catalog remembered = reminder.catalog();
        if (store.catalog().accountsFor(remembered.version())) {
            return;
        }
        store.skipTo(Math.max(remembered.version(), remembered.state().getNextId()) + 1);
        for (Catalog.Table table : store.catalog().tables()) {
            if (remembered.gaveOut(table.id())
                    && remembered.table(table.id()).isEmpty()
                    && remembered.keptTable(table.id()).isEmpty()) {
                takeOutOfService(table.descriptor(), ControlState.FORGOTTEN_END);
            }
        }
        recallNames(remembered);
        remembered.tables().forEach(table -> recall(table.descriptor(), reminder));
        remembered.state().getKeptTablesList().forEach(kept -> recall(kept.getTable(), reminder));
        recallViews(reminder);
        store.edit(next -> {
            next.addRecalledVersions(remembered.version());
            if (reminder.outdates(next.getRolesVersion(), remembered.state().getRolesVersion())) {
                next.clearRoles()
                        .addAllRoles(remembered.state().getRolesList())
                        .setRolesVersion(remembered.state().getRolesVersion());
            }
        });
    }

    /** Tables may have swapped names, so all are renamed at once; or none, if another table has one of the names. */
    private void recallNames(Catalog remembered) {
        Map<String, TableDescriptor> byName = new TreeMap<>();
        for (Catalog.Table present : store.catalog().tables()) {
            String name = remembered
                    .table(present.id())
                    .filter(table -> table.descriptor().getAlteredVersion()
                            > present.descriptor().getAlteredVersion())
                    .orElse(present)
                    .name();
            byName.put(name, present.descriptor().toBuilder().setName(name).build());
        }
        if (byName.size() == store.catalog().tables().size()) {
            byName.forEach((name, table) -> directory.rename(table.getId(), name));
            store.edit(next -> next.clearTables().addAllTables(byName.values()));
        }
    }

    /** A view knows its sources by name, so one is left out if a name of its has come to mean another table. */
    private void recallViews(Reminder reminder) {
        Catalog remembered = reminder.catalog();
        Catalog present = store.catalog();
        long version = remembered.state().getViewsVersion();
        if (reminder.outdates(present.state().getViewsVersion(), version)) {
            Set<String> misread = remembered
                    .views()
                    .withReaders(present.tables().stream()
                            .filter(table -> !remembered
                                    .table(table.name())
                                    .map(Catalog.Table::id)
                                    .equals(Optional.of(table.id())))
                            .map(Catalog.Table::name)
                            .toList());
            store.edit(next -> next.clearViews()
                    .addAllViews(remembered.views().all().stream()
                            .filter(view -> !misread.contains(view.getName()))
                            .toList())
                    .setViewsVersion(version));
        }
    }

    private void recall(TableDescriptor remembered, Reminder reminder) {
        long id = remembered.getId();
        boolean mayDrop = reminder.mayDropColumnsOf(id);
        Optional<KeptTable> kept = store.catalog().keptTable(id);
        if (kept.isPresent()) {
            store.keep(kept.get().toBuilder()
                    .setTable(merged(kept.get().getTable(), remembered, mayDrop))
                    .build());
        } else if (store.catalog().table(id).isPresent()) {
            forces.abandon(id, remembered.getAbandonedTabletIdsList());
            TableDescriptor present = store.catalog().table(id).orElseThrow().descriptor();
            TableDescriptor merged = merged(present, remembered, mayDrop);
            List<ColumnDescriptor> columns = present.getSchema().getColumnsList();
            if (!mayDrop && Reminder.dropsColumn(remembered, present)) {
                takeOutOfService(
                        merged,
                        "the controllers forgot that a column was dropped, and its tablets may have forgotten too, so it is kept");
            } else if (IntStream.range(0, columns.size())
                    .allMatch(i -> Alterations.isSameColumn(
                            columns.get(i), merged.getSchema().getColumns(i)))) {
                store.put(merged);
            } else {
                takeOutOfService(merged, "a column was added in the place of one that the controllers had forgotten");
            }
        } else if (store.catalog().isForgotten(id)) {
            keep(remembered, "the controllers forgot that it was made");
        }
    }

    /** Rows know their columns by position. Where the histories differ, a cell may be either's, so it is left as bytes. */
    private TableDescriptor merged(TableDescriptor own, TableDescriptor remembered, boolean mayDrop) {
        TableDescriptor present = remembered.getSamplesVersion() > own.getSamplesVersion()
                ? SampleBands.withRatesOf(own, remembered, store::nextId)
                : own;
        SchemaDescriptor.Builder schema = present.getSchema().toBuilder();
        List<ColumnDescriptor> columns = remembered.getSchema().getColumnsList();
        boolean isNewer = remembered.getAlteredVersion() > present.getAlteredVersion();
        for (int position = 0; position < columns.size(); position++) {
            ColumnDescriptor column = columns.get(position);
            if (position == schema.getColumnsCount()) {
                schema.addColumns(column);
            } else if (Alterations.isSameColumn(schema.getColumns(position), column)) {
                // Rows that were written after a drop, or after NOT NULL was dropped, hold NULL.
                ColumnDescriptor known = schema.getColumns(position);
                schema.setColumns(
                        position,
                        ((column.getDropped() ? mayDrop : isNewer && !known.getDropped()) ? column : known)
                                .toBuilder().setNotNull(column.getNotNull() && known.getNotNull()));
            } else if (!schema.getKeyColumnsList().contains(position)) {
                schema.setColumns(position, Messages.of(Column.of("_mixed_" + (position + 1), ColumnType.BYTEA)));
            }
        }
        Set<String> names = new HashSet<>();
        for (int position = 0; position < schema.getColumnsCount(); position++) {
            ColumnDescriptor.Builder column = schema.getColumnsBuilder(position);
            for (String name = "_column_" + (position + 1); !names.add(column.getName()); name += "_") {
                column.setFirstName(Alterations.firstName(column.build())).setName(name);
            }
        }
        Set<Long> abandoned = new LinkedHashSet<>(present.getAbandonedTabletIdsList());
        abandoned.addAll(remembered.getAbandonedTabletIdsList());
        return present.toBuilder()
                .setSchema(schema)
                .setAlteredVersion(Math.max(present.getAlteredVersion(), remembered.getAlteredVersion()))
                .clearAbandonedTabletIds()
                .addAllAbandonedTabletIds(abandoned)
                .build();
    }

    private void takeOutOfService(TableDescriptor table, String reason) {
        store.remove(store.catalog().table(table.getId()).orElseThrow().descriptor());
        directory.forget(table.getId());
        keep(table, reason);
    }

    private void keep(TableDescriptor table, String reason) {
        store.keep(KeptTable.newBuilder().setTable(table).setReason(reason).build());
    }

    /** Puts a kept table back in service, on the tablets that were found. Its samples are built again. */
    long restore(ControlCommand.RestoreTable command) {
        long id = command.getTable().getTableId();
        String name = command.getTable().getName();
        TableDescriptor kept = store.catalog().requireKeptTable(id).getTable();
        if (store.catalog().table(name).isPresent()) {
            throw SqlState.DUPLICATE_TABLE.error(
                    "relation \"" + name + "\" already exists", "Recover it under another name.");
        }
        if (name.equals(kept.getName())) {
            store.requireNoRelation(name);
        } else {
            store.requireFreeName(name);
        }
        store.release(id);
        TableTablets tablets = directory.add(id, name, 0);
        kept.getAbandonedTabletIdsList().forEach(tabletId -> tablets.abandoned.put(tabletId, 0L));
        command.getTabletsList()
                .forEach(tablet ->
                        directory.put(TabletEntry.newBuilder().setTablet(tablet).setStarted(true)));
        store.put(SampleBands.rebuilt(
                SampleBands.withNewShards(kept.toBuilder().setName(name).build(), store::nextId), store::nextId));
        return id;
    }

    /** Lets the replicas of a table that is out of service be deleted. */
    void discard(long tableId) {
        if (!store.catalog().isForgotten(tableId)) {
            var _ = store.catalog().requireKeptTable(tableId);
        }
        store.release(tableId);
    }
}
