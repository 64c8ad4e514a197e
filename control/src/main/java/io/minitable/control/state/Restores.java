package io.minitable.control.state;

import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.FinishRestoreOrBuilder;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The last step of a restore, which puts all that it brings into service, or nothing. */
public final class Restores {
    private Restores() {}

    /** Fails if the catalog has something in the way. A gateway also asks this before it loads any rows. */
    public static void requireRoom(Catalog catalog, FinishRestoreOrBuilder restore) {
        for (TableDescriptor saved : restore.getDefinitions().getTablesList()) {
            if (catalog.table(saved.getName()).isPresent()) {
                throw SqlState.DUPLICATE_TABLE.error(
                        "relation \"" + saved.getName() + "\" already exists", "A restore replaces nothing.");
            }
        }
        if (restore.getWhole()
                && catalog.tables().stream()
                        .anyMatch(table -> table.descriptor().getRestoringAs().isEmpty())) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "a whole backup is restored only into a cluster with no tables",
                    "Pass table_name to restore one table.");
        }
    }

    static void finish(FinishRestore restore, CatalogStore store, TabletDirectory directory) {
        CatalogState definitions = restore.getDefinitions();
        requireRoom(store.catalog(), restore);
        store.requireRoomFor(definitions);
        List<TableDescriptor> staged = new ArrayList<>();
        for (TableDescriptor saved : definitions.getTablesList()) {
            // A failure after the first change would not undo it.
            var _ = SampleBands.rebuilt(saved, () -> 0);
            staged.add(store.catalog()
                    .table(restore.getTableIds(staged.size()))
                    .map(Catalog.Table::descriptor)
                    .filter(table -> table.getRestoringAs().equals(saved.getName())
                            && table.getSchema().equals(saved.getSchema()))
                    .orElseThrow(() -> SqlState.NOT_IN_PREREQUISITE_STATE.error(
                            "table \"" + saved.getName() + "\" was dropped or changed while it was being restored")));
        }
        for (int i = 0; i < staged.size(); i++) {
            TableDescriptor table = inPlaceOf(staged.get(i), definitions.getTables(i));
            store.remove(staged.get(i));
            // A table's ordinal counts the ids given out, so each has to follow a new one.
            var _ = store.nextId();
            store.put(SampleBands.rebuilt(table, store::nextId));
            directory.rename(table.getId(), table.getName());
        }
        Map<String, SqlRole> roles = new TreeMap<>();
        Stream.concat(store.catalog().state().getRolesList().stream(), definitions.getRolesList().stream())
                .forEach(role -> roles.putIfAbsent(role.getName(), role));
        store.setRoles(roles.values());
    }

    private static TableDescriptor inPlaceOf(TableDescriptor staged, TableDescriptor saved) {
        return saved.toBuilder()
                .setId(staged.getId())
                .setOrdinal(staged.getOrdinal())
                .addAllShards(staged.getShardsList())
                .addAllAbandonedTabletIds(staged.getAbandonedTabletIdsList())
                .build();
    }
}
