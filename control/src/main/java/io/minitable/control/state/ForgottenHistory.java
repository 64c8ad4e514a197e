package io.minitable.control.state;

import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.KeptTable;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes up for what controllers forgot by going back in time, from a catalog that a node remembers.
 *
 * <p>What can only be added to is taken over: columns, and the tablets that a force gave up. So are roles, views, sample rates, schedules and
 * the names and defaults of tables and columns, unless they have changed since. A table whose making or end was forgotten, or whose tablets may have forgotten
 * that a column was dropped, is kept out of service with all its data, until an operator
 * recovers or discards it, or its tablets show that they know of the drop.
 */
final class ForgottenHistory {
    private static final String MIXED = "a column was added in the place of one that the controllers had forgotten";
    private static final String NAME_LOST =
            "the controllers forgot that a column was dropped, and its name has been dropped or used again since";

    private final CatalogStore store;
    private final TabletDirectory directory;
    private final Forces forces;
    private final ForgottenChanges unmerged;

    ForgottenHistory(CatalogStore store, TabletDirectory directory, Forces forces) {
        this.store = store;
        this.directory = directory;
        this.forces = forces;
        this.unmerged = new ForgottenChanges(store);
    }

    void recall(ControlCommand.RecallCatalog command) {
        Reminder whole = Reminder.of(command);
        if (store.accountsFor(whole.catalog().version())) {
            return;
        }
        List<RivalColumns> overruled = whole.catalog().tables().stream()
                .filter(table -> command.getRivalTableIdsList().contains(table.id()))
                .flatMap(table -> store
                        .catalog()
                        .table(table.id())
                        .flatMap(present -> RivalColumns.of(table.descriptor(), present.descriptor()))
                        .stream())
                .toList();
        Reminder rest = whole;
        for (RivalColumns rivals : overruled) {
            rest = rest.without(rivals);
        }
        recall(rest);

        List<ViewDescriptor> leftOut = new ArrayList<>(whole.catalog().views().all());
        leftOut.removeAll(Set.copyOf(rest.catalog().views().all()));
        unmerged.listRivals(overruled, leftOut);
        // A sample server of that history may have stored the defaults of its columns.
        overruled.forEach(rivals -> store.catalog()
                .table(rivals.remembered().getId())
                .ifPresent(table -> store.put(SampleBands.rebuilt(table.descriptor(), store::nextId))));
    }

    void recall(Reminder reminder) {
        Catalog remembered = reminder.catalog();
        if (store.accountsFor(remembered.version())) {
            return;
        }
        Catalog own = store.catalog();
        Optional<Divergence> recent = Divergence.of(own.state(), remembered.state());
        Optional<LongDivergence> older = recent.isEmpty() && store.keepsLastChanges()
                ? Optional.of(new LongDivergence(own, remembered, store::isOwn))
                : Optional.empty();
        Optional<Reconciler> reconciler = recent.or(() -> older.map(LongDivergence::divergence))
                .map(divergence -> new Reconciler(own, remembered, divergence));
        boolean listsAllEnds = older.map(LongDivergence::listsAllEnds).orElse(recent.isPresent());
        store.skipTo(Math.max(remembered.version(), remembered.state().getNextId()) + 1);
        store.raiseClusterVersion(remembered.state().getClusterVersion());
        for (Catalog.Table table : store.catalog().tables()) {
            if (reminder.hasEnded(table.descriptor(), listsAllEnds)) {
                takeOutOfService(kept(table.descriptor(), ControlState.FORGOTTEN_END));
            }
        }
        recallNames(remembered);
        var histories = new HistoryRecall(store, own, remembered);
        remembered.tables().forEach(table -> recall(table.descriptor(), reminder, reconciler, histories));
        remembered
                .state()
                .getKeptTablesList()
                .forEach(kept -> recall(kept.getTable(), reminder, reconciler, histories));
        if (reminder.followsKeptTables()) {
            store.catalog().state().getKeptTablesList().stream()
                    .filter(kept -> reminder.hasEnded(kept.getTable(), listsAllEnds))
                    .forEach(kept -> store.keep(kept.toBuilder()
                            .setReason(ControlState.FORGOTTEN_END)
                            .build()));
        }
        reconciler.ifPresentOrElse(
                both -> reconcileRolesAndViews(
                        both, older.map(LongDivergence::doubts).orElse(List.of())),
                () -> recallAllRolesAndViews(reminder));
        store.listChanges(remembered.state().getChanges());
        DecidedCommits.recall(store, remembered);
        store.listScheduleChanges(remembered.state().getScheduleChangesList());
        store.listScheduledBackups(Stream.of(own, remembered)
                .flatMap(side -> side.state().getScheduledBackupsList().stream())
                .distinct()
                .toList());
    }

    private void reconcileRolesAndViews(Reconciler reconciler, List<Subjects.Difference> doubts) {
        CatalogState remembered = reconciler.remembered().state();
        Collection<ViewDescriptor> views = reconciler.views(store.catalog(), store::nextOrdinal);
        store.edit(next -> next.addRecalledVersions(remembered.getVersion())
                .clearViews()
                .addAllViews(views)
                .setViewsVersion(Math.max(next.getViewsVersion(), remembered.getViewsVersion()))
                .clearSettings()
                .putAllSettings(reconciler.settings())
                .setSettingsVersion(Math.max(next.getSettingsVersion(), remembered.getSettingsVersion()))
                .clearRoles()
                .addAllRoles(reconciler.roles())
                .setRolesVersion(Math.max(next.getRolesVersion(), remembered.getRolesVersion())));
        if (store.keepsLastChanges()) {
            unmerged.list(reconciler.viewsBesides(views), doubts);
        }
    }

    /** Only for the commands of older releases: where the lists did not tell, all roles came from one history, and so did all views. */
    private void recallAllRolesAndViews(Reminder reminder) {
        Catalog remembered = reminder.catalog();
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

    private void recall(
            TableDescriptor remembered, Reminder reminder, Optional<Reconciler> reconciler, HistoryRecall histories) {
        long id = remembered.getId();
        boolean mayDrop = reminder.mayDropColumnsOf(id);
        Optional<KeptTable> kept = store.catalog().keptTable(id);
        if (kept.isPresent()) {
            store.keep(recalled(withLatestName(kept.get(), remembered), remembered, reminder, reconciler, histories));
        } else if (store.catalog().table(id).isPresent()) {
            forces.abandon(id, remembered.getAbandonedTabletIdsList());
            TableDescriptor present = store.catalog().table(id).orElseThrow().descriptor();
            KeptTable doubted = recalled(
                    KeptTable.newBuilder()
                            .setTable(present)
                            .setReason(ControlState.FORGOTTEN_DROP)
                            .build(),
                    remembered,
                    reminder,
                    reconciler,
                    histories);
            if (!mayDrop && Reminder.dropsColumn(remembered, present)) {
                takeOutOfService(doubted);
            } else if (keepsColumns(doubted.getTable(), present)) {
                store.put(doubted.getTable());
            } else {
                takeOutOfService(doubted.toBuilder().setReason(MIXED).build());
            }
        } else if (store.isForgottenTable(id)) {
            // A later catalog that still had the table would have made it a kept one.
            boolean hasEnded = reminder.followsKeptTables()
                    && store.catalog().state().getRecalledVersionsList().stream()
                            .anyMatch(version -> version > reminder.catalog().version());
            store.keep(kept(
                    remembered, hasEnded ? ControlState.FORGOTTEN_END : "the controllers forgot that it was made"));
        } else if (wasEndedUnawares(remembered)) {
            directory.table(id).ifPresent(_ -> directory.forget(id));
            store.keep(kept(remembered, ControlState.DROPPED_UNAWARES));
        }
    }

    /** One that is being dropped under the name that both histories gave it was meant to go, and its tablets must yet be sealed. */
    private boolean wasEndedUnawares(TableDescriptor remembered) {
        long altered = remembered.getAlteredVersion();
        return store.keepsLastChanges()
                && store.annals().hasEnded(remembered.getId())
                && !store.accountsFor(altered)
                && store.catalog().state().getRecalledVersionsList().stream().allMatch(recalled -> recalled < altered)
                && directory.table(remembered.getId()).stream()
                        .noneMatch(retired -> retired.name().equals(remembered.getName()));
    }

    /** Nodes remind the controllers in any order, and an operator chooses what to recover or discard by its name. */
    private static KeptTable withLatestName(KeptTable kept, TableDescriptor remembered) {
        KeptTable.Builder named = kept.toBuilder();
        if (remembered.getAlteredVersion() > kept.getTable().getAlteredVersion()) {
            named.getTableBuilder().setName(remembered.getName());
            if (kept.hasAfterDrops()) {
                named.getAfterDropsBuilder().setName(remembered.getName());
            }
        }
        return named.build();
    }

    /** The table loses no column, but is also worked out without the dropped ones. Its tablets will show which is right. */
    private KeptTable recalled(
            KeptTable kept,
            TableDescriptor theirs,
            Reminder reminder,
            Optional<Reconciler> reconciler,
            HistoryRecall histories) {
        TableDescriptor own = kept.getTable();
        TableDescriptor remembered = Reminder.withKeptColumns(theirs, own);
        boolean mayDrop = reminder.mayDropColumnsOf(own.getId());
        KeptTable.Builder next = kept.toBuilder()
                .setTable(merged(withRates(own, remembered, reconciler), remembered, mayDrop, histories));
        if (!reminder.followsKeptTables() || mayDrop) {
            return next.build();
        }
        TableDescriptor afterDrops = kept.hasAfterDrops() ? kept.getAfterDrops() : own;
        if (Reminder.dropsColumn(remembered, afterDrops)) {
            next.setDropsVersion(Reminder.dropsVersion(remembered, afterDrops));
        }
        if (next.getDropsVersion() != 0) {
            next.setAfterDrops(merged(withRates(afterDrops, remembered, reconciler), remembered, true, histories));
        }
        if (kept.getReason().equals(ControlState.FORGOTTEN_DROP) && !keepsColumns(next.getTable(), own)) {
            next.setReason(MIXED);
        }
        return next.build();
    }

    private TableDescriptor merged(
            TableDescriptor present, TableDescriptor remembered, boolean mayDrop, HistoryRecall histories) {
        return new TableRecall(present, remembered, mayDrop).merged(histories, !store.keepsLastChanges());
    }

    private static boolean keepsColumns(TableDescriptor merged, TableDescriptor own) {
        List<ColumnDescriptor> columns = own.getSchema().getColumnsList();
        return IntStream.range(0, columns.size())
                .allMatch(i -> Alterations.isSameColumn(
                        columns.get(i), merged.getSchema().getColumns(i)));
    }

    private TableDescriptor withRates(
            TableDescriptor own, TableDescriptor remembered, Optional<Reconciler> reconciler) {
        return reconciler
                .map(both -> both.withRates(own, remembered))
                .or(() -> Optional.of(remembered).filter(_ -> remembered.getSamplesVersion() > own.getSamplesVersion()))
                .map(wanted -> SampleBands.withSamplesOf(own, wanted, store::nextId))
                .orElse(own);
    }

    private void takeOutOfService(KeptTable kept) {
        long id = kept.getTable().getId();
        store.remove(store.catalog().table(id).orElseThrow().descriptor());
        directory.forget(id);
        store.keep(kept);
    }

    private static KeptTable kept(TableDescriptor table, String reason) {
        return KeptTable.newBuilder().setTable(table).setReason(reason).build();
    }

    /** The table as its tablets know it, with a note of what later reminders must not bring up again. */
    private TableDescriptor recovered(KeptTable kept, ControlCommand.RestoreTable command) {
        boolean knowsDrops = kept.hasAfterDrops() && command.getAlteredVersion() >= kept.getDropsVersion();
        if (command.getUnasked() && !(knowsDrops && kept.getReason().equals(ControlState.FORGOTTEN_DROP))) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error("only an operator can recover this table");
        }
        TableDescriptor.Builder table = (knowsDrops ? kept.getAfterDrops() : kept.getTable()).toBuilder();
        List<Integer> keptColumns = Reminder.droppedColumns(kept.getAfterDrops(), table.build());
        boolean hadEnded = kept.getReason().equals(ControlState.FORGOTTEN_END);
        if (hadEnded || !keptColumns.isEmpty()) {
            table.getRecoveryBuilder()
                    .setVersion(store.nextVersion())
                    .setHadEnded(hadEnded || table.getRecovery().getHadEnded())
                    .addAllKeptColumns(keptColumns);
        }
        return table.build();
    }

    /** Puts a kept table back in service, on the tablets that were found. Its samples are built again. */
    long restore(ControlCommand.RestoreTable command) {
        long id = command.getTable().getTableId();
        String name = command.getTable().getName();
        TableDescriptor kept = recovered(store.catalog().requireKeptTable(id), command);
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
        kept.getAbandonedTabletIdsList().forEach(tabletId -> tablets.abandon(tabletId, 0L));
        command.getTabletsList()
                .forEach(tablet ->
                        directory.put(TabletEntry.newBuilder().setTablet(tablet).setStarted(true)));
        store.put(SampleBands.rebuilt(
                SampleBands.withNewShards(
                        new HistoryChanges(store)
                                .withoutRival(kept).toBuilder()
                                        .setName(name)
                                        .clearSucceedsId()
                                        .build(),
                        store::nextId),
                store::nextId));
        return id;
    }

    /** A table does not return by itself under a name that has been dropped or given to another since. */
    void holdBack(Predicate<String> isNameLost) {
        if (store.annals().covers(store.peekNextId())) {
            store.catalog().state().getKeptTablesList().stream()
                    .filter(kept -> kept.getReason().equals(ControlState.FORGOTTEN_DROP)
                            && isNameLost.test(kept.getTable().getName()))
                    .forEach(kept ->
                            store.keep(kept.toBuilder().setReason(NAME_LOST).build()));
        }
    }

    /** Lets the replicas of a table that is out of service be deleted, or ends a listing of forgotten changes. */
    void discard(long tableId) {
        if (unmerged.discard(tableId)) {
            return;
        }
        if (!store.isForgottenTable(tableId)) {
            var _ = store.catalog().requireKeptTable(tableId);
        }
        store.release(tableId);
    }
}
