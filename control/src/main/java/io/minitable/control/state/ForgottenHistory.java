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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Makes up for what controllers forgot by going back in time, from a catalog that a node remembers.
 *
 * <p>What can only be added to is taken over: columns, and the tablets that a force gave up. So are roles, unless they have
 * changed since. A table whose making or end was forgotten is kept out of service with all its data, until an operator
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

    void recall(Catalog remembered) {
        if (store.catalog().accountsFor(remembered.version())) {
            return;
        }
        store.skipTo(Math.max(remembered.version(), remembered.state().getNextId()) + 1);
        for (Catalog.Table table : store.catalog().tables()) {
            if (remembered.gaveOut(table.id())
                    && remembered.table(table.id()).isEmpty()
                    && remembered.keptTable(table.id()).isEmpty()) {
                takeOutOfService(table.descriptor(), "the controllers forgot that it was dropped or truncated");
            }
        }
        remembered.tables().forEach(table -> recall(table.descriptor()));
        remembered.state().getKeptTablesList().forEach(kept -> recall(kept.getTable()));
        store.edit(next -> {
            next.addRecalledVersions(remembered.version());
            if (remembered.accountsFor(next.getRolesVersion())
                    && remembered.state().getRolesVersion() > next.getRolesVersion()) {
                next.clearRoles()
                        .addAllRoles(remembered.state().getRolesList())
                        .setRolesVersion(remembered.state().getRolesVersion());
            }
        });
    }

    private void recall(TableDescriptor remembered) {
        long id = remembered.getId();
        Optional<KeptTable> kept = store.catalog().keptTable(id);
        if (kept.isPresent()) {
            store.keep(kept.get().toBuilder()
                    .setTable(merged(kept.get().getTable(), remembered))
                    .build());
        } else if (store.catalog().table(id).isPresent()) {
            forces.abandon(id, remembered.getAbandonedTabletIdsList());
            TableDescriptor present = store.catalog().table(id).orElseThrow().descriptor();
            TableDescriptor merged = merged(present, remembered);
            List<ColumnDescriptor> columns = present.getSchema().getColumnsList();
            if (merged.getSchema().getColumnsList().subList(0, columns.size()).equals(columns)) {
                store.put(merged);
            } else {
                takeOutOfService(merged, "a column was added in the place of one that the controllers had forgotten");
            }
        } else if (store.catalog().isForgotten(id)) {
            keep(remembered, "the controllers forgot that it was made");
        }
    }

    /** Rows know their columns by position. Where the histories differ, a cell may be either's, so it is left as bytes. */
    private static TableDescriptor merged(TableDescriptor present, TableDescriptor remembered) {
        SchemaDescriptor.Builder schema = present.getSchema().toBuilder();
        List<ColumnDescriptor> columns = remembered.getSchema().getColumnsList();
        for (int position = 0; position < columns.size(); position++) {
            if (position == schema.getColumnsCount()) {
                ColumnDescriptor column = columns.get(position);
                boolean nameIsTaken = schema.getColumnsList().stream()
                        .anyMatch(other -> other.getName().equals(column.getName()));
                schema.addColumns(
                        nameIsTaken
                                ? column.toBuilder()
                                        .setName("_column_" + (position + 1))
                                        .build()
                                : column);
            } else if (!schema.getColumns(position).equals(columns.get(position))
                    && !schema.getKeyColumnsList().contains(position)) {
                schema.setColumns(position, Messages.of(Column.of("_mixed_" + (position + 1), ColumnType.BYTEA)));
            }
        }
        Set<Long> abandoned = new LinkedHashSet<>(present.getAbandonedTabletIdsList());
        abandoned.addAll(remembered.getAbandonedTabletIdsList());
        return present.toBuilder()
                .setSchema(schema)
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
