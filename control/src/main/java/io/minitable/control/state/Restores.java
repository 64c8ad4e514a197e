package io.minitable.control.state;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.FinishRestoreOrBuilder;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The last step of a restore, which puts all that it brings into service, or nothing. */
public final class Restores {
    /** Starts the name of a table that is being filled. */
    public static final String STAGING_PREFIX = "unfinished_restore_";

    private Restores() {}

    /** One that has another name is in service: an admin renamed it, or controllers that went back have recalled its name. */
    public static boolean isUnfinished(Catalog.Table table) {
        return !table.descriptor().getRestoringAs().isEmpty() && table.name().startsWith(STAGING_PREFIX);
    }

    /** Fails if the catalog has something in the way. A gateway also asks this before it loads any rows. */
    public static void requireRoom(Catalog catalog, FinishRestoreOrBuilder restore) {
        for (String name : relationNames(restore.getDefinitions())) {
            if (catalog.table(name).isPresent() || catalog.views().named(name).isPresent()) {
                throw SqlState.DUPLICATE_TABLE.error(
                        "relation \"" + name + "\" already exists", "A restore replaces nothing.");
            }
        }
        if (restore.getWhole()
                && !catalog.tables().stream()
                        .allMatch(table -> isUnfinished(table) || TemporaryName.is(table.name()))) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "a whole backup is restored only into a cluster with no tables",
                    "Pass table_name to restore one table.");
        }

        restore.getDefinitions().getViewsList().stream()
                .filter(saved -> saved.hasFunction() && saved.hasOwner())
                .forEach(function -> requireOverloadsOnlyItsOwners(function, catalog));
    }

    /** Its owner could not have made it either. */
    private static void requireOverloadsOnlyItsOwners(ViewDescriptor function, Catalog catalog) {
        for (ViewDescriptor present : catalog.views().overloadedBy(function)) {
            if (!present.getOwner().equals(function.getOwner())) {
                throw new SqlState("42723")
                        .error(
                                "function %s of role \"%s\" cannot be restored, as it could take calls from %s"
                                        .formatted(
                                                function.getName(),
                                                function.getOwner().getName(),
                                                present.getName()),
                                "Drop " + present.getName() + " first.");
            }
        }
    }

    public static MinitableException disturbed(String table) {
        return SqlState.NOT_IN_PREREQUISITE_STATE.error(
                "table \"" + table + "\" was dropped or changed while it was being restored");
    }

    public static List<String> relationNames(CatalogState definitions) {
        return Stream.concat(
                        definitions.getTablesList().stream().map(TableDescriptor::getName),
                        definitions.getViewsList().stream().map(ViewDescriptor::getName))
                .toList();
    }

    /** All that can fail comes before the first change, which a failure would not undo. */
    static void finish(FinishRestore restore, CatalogStore store, TabletDirectory directory, long nowMicros) {
        var starts = new NameStarts(store);
        CatalogState definitions = restore.getDefinitions();
        requireRoom(store.catalog(), restore);
        relationNames(definitions).forEach(store::requireFreeName);
        store.requireRoomFor(definitions, restore.getCountsOnce() ? stagedBytes(restore, store.catalog()) : 0);
        List<TableDescriptor> tables = new ArrayList<>();
        for (TableDescriptor saved : definitions.getTablesList()) {
            var _ = SampleBands.rebuilt(saved, () -> 0);
            tables.add(inPlaceOf(restore.getTableIds(tables.size()), saved, store));
        }
        for (TableDescriptor table : tables) {
            store.put(starts.started(SampleBands.rebuilt(table, store::nextId).toBuilder(), nowMicros)
                    .setAlteredVersion(store.nextVersion())
                    .build());
            directory.rename(table.getId(), table.getName());
        }
        List<ViewDescriptor> views = new ArrayList<>(store.catalog().views().all());
        for (ViewDescriptor saved : definitions.getViewsList()) {
            views.add(starts.started(saved.toBuilder(), nowMicros)
                    .setOrdinal(store.nextOrdinal())
                    .build());
        }
        store.setViews(views);
        Map<String, SqlRole> roles = new TreeMap<>();
        Stream.concat(store.catalog().state().getRolesList().stream(), definitions.getRolesList().stream())
                .forEach(role -> roles.putIfAbsent(role.getName(), role));
        store.setRoles(roles.values());
    }

    /** The staged tables give way to the definitions, all but their shards. */
    private static int stagedBytes(FinishRestore restore, Catalog catalog) {
        return restore.getTableIdsList().stream()
                .flatMap(id -> catalog.table(id).stream())
                .mapToInt(staged ->
                        staged.descriptor().toBuilder().clearShards().build().getSerializedSize())
                .sum();
    }

    private static TableDescriptor inPlaceOf(long stagedId, TableDescriptor saved, CatalogStore store) {
        TableDescriptor staged = store.catalog()
                .table(stagedId)
                .filter(Restores::isUnfinished)
                .map(Catalog.Table::descriptor)
                .filter(table -> table.getSchema().equals(saved.getSchema()))
                .orElseThrow(() -> disturbed(saved.getName()));
        // The definition lists the tablets that its staged table had given up when its rows were counted.
        if (!store.replaysOldCommand()
                && !saved.getAbandonedTabletIdsList().containsAll(staged.getAbandonedTabletIdsList())) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "a tablet of \"" + saved.getName() + "\" was forced while it was being restored",
                    "Restore it again.");
        }
        return saved.toBuilder()
                .setId(staged.getId())
                .setOrdinal(staged.getOrdinal())
                .addAllShards(staged.getShardsList())
                .clearAbandonedTabletIds()
                .addAllAbandonedTabletIds(staged.getAbandonedTabletIdsList())
                .build();
    }
}
