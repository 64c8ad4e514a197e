package io.minitable.control.state;

import com.google.common.primitives.Ints;
import com.google.protobuf.MessageLite;
import io.minitable.control.plugin.CatalogEditor;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.Dismissal;
import io.minitable.protocol.KeptTable;
import io.minitable.protocol.Owner;
import io.minitable.protocol.RecentChanges;
import io.minitable.protocol.ScheduleChange;
import io.minitable.protocol.Skipped;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.VersionState;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.cluster.Versions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The replicated catalog, and the counter that all ids come from. */
final class CatalogStore implements CatalogEditor {
    private static final int MAX_DROPPED_FORCED_TABLES = 256;

    /** The catalog travels whole to every node. */
    private static final int MAX_CATALOG_BYTES = 8 << 20;

    private static final int FREE_BYTES_FOR_A_TEMPORARY_ONE = 3;

    /** As many as the nodes are told of. The controllers go by their {@link Annals} for what is older. */
    private static final int RECENT_GAPS = 16;

    /** A node that was dismissed before so many others is taken to have stopped. */
    private static final int MAX_DISMISSALS = 1_024;

    private final Annals annals;
    private Catalog catalog =
            new Catalog(CatalogState.newBuilder().setVersion(1).setNextId(1).build());
    private long nextId = 1;
    private Release rules = Release.PRESENT;
    private long idGap;
    private long versionGap;

    CatalogStore(ChangeRecorder recorder) {
        annals = new Annals(recorder);
    }

    /** One on which changes can be tried, and then dropped. */
    static CatalogStore forTrial(Catalog catalog, long nextId) {
        var trial = new CatalogStore(new ChangeRecorder());
        trial.catalog = catalog;
        trial.nextId = nextId;
        return trial;
    }

    /** The command's first id, and its first version, come after a gap of this size. */
    void beginCommand(Release release, long gap) {
        rules = release;
        idGap = gap;
        versionGap = gap;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public long nextId() {
        if (idGap > 0) {
            // Nodes learn of the gap with the next version, which is the first to count these ids as given out.
            CatalogState.Builder next = catalog.state().toBuilder();
            next.addRecentIdGapsBuilder().setFrom(nextId).setTo(nextId + idGap);
            if (next.getRecentIdGapsCount() > RECENT_GAPS) {
                next.setIdsInOlderGaps(next.getIdsInOlderGaps() + size(List.of(next.getRecentIdGaps(0))))
                        .removeRecentIdGaps(0);
            }
            catalog = new Catalog(next.build());
            nextId += idGap;
            idGap = 0;
        }
        return nextId++;
    }

    Annals annals() {
        return annals;
    }

    /** Whether the version is of a forgotten history and has not been recalled, though the catalog alone would pass it. */
    boolean isInOlderGap(long version) {
        return annals.leftOut(version)
                && !catalog.state().getRecalledVersionsList().contains(version);
    }

    boolean accountsFor(long version) {
        return catalog.accountsFor(version) && !isInOlderGap(version);
    }

    /** Whether this history made the version itself. */
    boolean isOwn(long version) {
        return accountsFor(version)
                && !catalog.state().getRecalledVersionsList().contains(version);
    }

    /** Whether a table of this id is out of service, and nothing shows that it was meant to go. */
    boolean isForgottenTable(long id) {
        boolean isUnrecorded =
                annals.covers(id) && id < nextId && catalog.table(id).isEmpty();
        return (catalog.isForgotten(id) || isUnrecorded) && !annals.hasEnded(id);
    }

    long peekNextId() {
        return nextId;
    }

    @Override
    public void put(TableDescriptor table) {
        List<TableDescriptor> tables = new ArrayList<>(catalog.state().getTablesList());
        tables.removeIf(other -> other.getName().equals(table.getName()) || other.getId() == table.getId());
        boolean needsOrdinal = catalog.table(table.getId()).isEmpty() && idsLeftOut() > 0;
        tables.add(
                needsOrdinal
                        ? table.toBuilder()
                                .setOrdinal(nextId - 1 - idsLeftOut())
                                .build()
                        : table);
        tables.sort(Comparator.comparing(TableDescriptor::getName));
        publish(catalog.state().toBuilder().clearTables().addAllTables(tables));
    }

    @Override
    public void touch() {
        edit(next -> next.setTouches(next.getTouches() + 1));
    }

    @Override
    public void listScheduleChanges(List<ScheduleChange> changes) {
        edit(next -> next.clearScheduleChanges()
                .addAllScheduleChanges(ScheduleChanges.joined(catalog.state().getScheduleChangesList(), changes)));
    }

    @Override
    public void listScheduledBackups(List<BackupJob> backups) {
        edit(next -> next.clearScheduledBackups().addAllScheduledBackups(backups));
    }

    /** Whether the command comes from a log of before 0.4, and so has to do just what it did for its writer. */
    boolean replaysOldCommand() {
        return rules != Release.PRESENT;
    }

    /** Lowers nothing, since a command may come late, or be a forgotten catalog's. */
    void raiseClusterVersion(VersionState wanted) {
        VersionState present = catalog.state().getClusterVersion();
        int active = Math.max(Versions.active(present).number(), wanted.getActive());
        int required = Ints.max(Versions.required(present).number(), wanted.getRequired(), active);
        if (active > Versions.active(present).number()
                || required > Versions.required(present).number()) {
            edit(next -> next.getClusterVersionBuilder()
                    .setActive(active)
                    .setRequired(required)
                    .setChangedAt(nextVersion()));
        }
    }

    void dismiss(long nodeId, boolean drained) {
        if (catalog.dismissalOf(nodeId).isEmpty()) {
            CatalogState.Builder next = catalog.state().toBuilder();
            next.addDismissalsBuilder()
                    .setNodeId(nodeId)
                    .setVersion(nextVersion())
                    .setDrained(drained);
            publish(next.getDismissalsCount() > MAX_DISMISSALS ? next.removeDismissals(0) : next);
        }
    }

    /** The gateway of a drained server has served so far, but now nobody will wait for it. */
    void dismissWholly(long nodeId) {
        catalog.dismissalOf(nodeId)
                .filter(Dismissal::getDrained)
                .map(catalog.state().getDismissalsList()::indexOf)
                .ifPresent(position ->
                        edit(next -> next.getDismissalsBuilder(position).clearDrained()));
    }

    void readmit(long nodeId) {
        catalog.dismissalOf(nodeId)
                .map(catalog.state().getDismissalsList()::indexOf)
                .ifPresent(position -> edit(next -> next.removeDismissals(position)));
    }

    /** Uses up an id, for a number that no table has as its ordinal or in the place of one. */
    long nextOrdinal() {
        long id = nextId();
        return id - idsLeftOut();
    }

    private long idsLeftOut() {
        CatalogState state = catalog.state();
        return size(state.getSkippedIdsList()) + size(state.getRecentIdGapsList()) + state.getIdsInOlderGaps();
    }

    private static long size(List<Skipped> gaps) {
        return gaps.stream().mapToLong(gap -> gap.getTo() - gap.getFrom()).sum();
    }

    void remove(TableDescriptor table) {
        CatalogState.Builder next = catalog.state().toBuilder()
                .removeTables(catalog.state().getTablesList().indexOf(table))
                .setRemovedVersion(nextVersion());
        if (table.getAbandonedTabletIdsCount() > 0 && !replaysOldCommand()) {
            List<Long> earlier = catalog.state().getDroppedForcedTableIdsList();
            next.clearDroppedForcedTableIds()
                    .addAllDroppedForcedTableIds(earlier.subList(
                            Math.max(0, earlier.size() + 1 - MAX_DROPPED_FORCED_TABLES), earlier.size()))
                    .addDroppedForcedTableIds(table.getId());
        }
        publish(next);
    }

    void setRoles(Collection<SqlRole> roles) {
        CatalogState.Builder next = catalog.state().toBuilder().clearRoles().addAllRoles(roles);
        if (!next.getRolesList().equals(catalog.state().getRolesList())) {
            publish(next.setRolesVersion(nextVersion()));
        }
    }

    void setViews(Collection<ViewDescriptor> views) {
        List<ViewDescriptor> sorted = views.stream()
                .sorted(Comparator.comparing(ViewDescriptor::getName))
                .toList();
        if (!sorted.equals(catalog.state().getViewsList())) {
            publish(catalog.state().toBuilder().clearViews().addAllViews(sorted).setViewsVersion(nextVersion()));
        }
    }

    /** Fails if a table or a view has the name. */
    void requireNoRelation(String name) {
        if (catalog.table(name).isPresent() || catalog.views().named(name).isPresent()) {
            throw SqlState.DUPLICATE_TABLE.error("relation \"" + name + "\" already exists");
        }
    }

    /** Fails also if views still read a table of this name that is out of service, since they would misread another. */
    void requireFreeName(String name) {
        requireNoRelation(name);
        List<String> readers = catalog.views().readersOf(name);
        if (!readers.isEmpty()) {
            throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                    "view " + readers.getFirst() + " reads a table \"" + name + "\" that is out of service",
                    "Recover that table, or drop the view.");
        }
    }

    void requireRoomFor(TableDescriptor table) {
        TableDescriptor.Builder stored = table.toBuilder();
        rules.clearLaterFields(stored);
        requireRoomIn(table, stored.build());
    }

    void requireRoomIn(TableDescriptor table, MessageLite addition) {
        requireRoomIn(table.getName(), table.getOwner(), addition);
    }

    /** Any user may make temporary tables and views, so those of each must leave most of the free room to others. */
    void requireRoomIn(String relation, Owner owner, MessageLite addition) {
        requireRoomFor(addition, 0);
        if (!TemporaryName.is(relation) || replaysOldCommand()) {
            return;
        }
        int ownBytes = Stream.<MessageLite>concat(
                        catalog.state().getTablesList().stream()
                                .filter(table -> TemporaryName.is(table.getName())
                                        && table.getOwner().equals(owner)),
                        catalog.state().getViewsList().stream()
                                .filter(view -> TemporaryName.is(view.getName())
                                        && view.getOwner().equals(owner)))
                .mapToInt(MessageLite::getSerializedSize)
                .sum();
        long freeBytes = (long) MAX_CATALOG_BYTES - rules.sizeOf(catalog.state()) - addition.getSerializedSize();
        if (ownBytes + addition.getSerializedSize() > freeBytes / FREE_BYTES_FOR_A_TEMPORARY_ONE) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "the definitions of this user's temporary tables and views would exceed their share of the catalog",
                    "Drop some, in any session, or give them fewer columns and shorter texts.");
        }
    }

    void requireRoomFor(MessageLite addition) {
        requireRoomFor(addition, 0);
    }

    void requireRoomFor(MessageLite addition, int replacedBytes) {
        if (rules.sizeOf(catalog.state()) - replacedBytes + addition.getSerializedSize() > MAX_CATALOG_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "the catalog would exceed its limit of " + (MAX_CATALOG_BYTES >> 20) + " MiB",
                    "Drop the tables, views and roles that are no longer needed.");
        }
    }

    /** Moves the id counter and the version past any that a forgotten history may have given out, and notes the gaps. */
    void skipTo(long target) {
        CatalogState.Builder next = catalog.state().toBuilder()
                .addAllSkippedIds(catalog.state().getRecentIdGapsList())
                .clearRecentIdGaps()
                .addAllSkippedVersions(catalog.state().getRecentVersionGapsList())
                .clearRecentVersionGaps();
        if (target > nextId) {
            next.addSkippedIdsBuilder().setFrom(nextId).setTo(target);
            nextId = target;
        }
        if (target > catalog.version() + 1) {
            next.addSkippedVersionsBuilder().setFrom(catalog.version() + 1).setTo(target);
        }
        catalog = new Catalog(next.setVersion(Math.max(target, catalog.version() + 1))
                .setNextId(nextId)
                .build());
    }

    /** Takes a table off the kept ones. Its id is this history's from now on, so its data goes once it is dropped. */
    void release(long tableId) {
        edit(next -> {
            next.clearKeptTables().clearSkippedIds();
            catalog.state().getKeptTablesList().stream()
                    .filter(kept -> kept.getTable().getId() != tableId)
                    .forEach(next::addKeptTables);
            for (Skipped span : catalog.state().getSkippedIdsList()) {
                if (span.getFrom() <= tableId && tableId < span.getTo()) {
                    next.addSkippedIds(span.toBuilder().setTo(tableId));
                    next.addSkippedIds(span.toBuilder().setFrom(tableId + 1));
                } else {
                    next.addSkippedIds(span);
                }
            }
        });
        annals.noteEnd(tableId);
    }

    /** Adds a kept table, or replaces the one with its id. */
    void keep(KeptTable table) {
        edit(next -> {
            next.clearKeptTables();
            catalog.state().getKeptTablesList().stream()
                    .filter(kept -> kept.getTable().getId() != table.getTable().getId())
                    .forEach(next::addKeptTables);
            next.addKeptTables(table);
        });
    }

    void edit(Consumer<CatalogState.Builder> change) {
        CatalogState.Builder next = catalog.state().toBuilder();
        change.accept(next);
        publish(next);
    }

    /** Nodes learn of the list with the next version. */
    void beginListingChanges() {
        if (!catalog.state().hasChanges()) {
            catalog = new Catalog(catalog.state().toBuilder()
                    .setChanges(RecentChanges.newBuilder().setSinceVersion(catalog.version()))
                    .build());
        }
    }

    void listChange(Collection<Long> subjects) {
        if (!subjects.isEmpty()) {
            listChanges(RecentChanges.newBuilder()
                    .addChanges(RecentChanges.Change.newBuilder()
                            .setVersion(nextVersion())
                            .addAllSubjects(subjects))
                    .build());
        }
    }

    void listChanges(RecentChanges changes) {
        if (keepsLastChanges()) {
            edit(next -> next.setChanges(ChangeList.joined(next.getChanges(), changes, Subjects.in(catalog))));
        } else if (catalog.state().hasChanges()) {
            edit(next -> next.setChanges(ChangeList.recentOf(next.getChanges(), changes)));
        }
    }

    /** False while the commands are those of a release that listed only recent changes, or none. */
    boolean keepsLastChanges() {
        return rules.compareTo(Release.THIRD) > 0 && catalog.state().hasChanges();
    }

    /** As forced controllers did in format 1. */
    void skip(long count) {
        nextId += count;
        catalog = new Catalog(catalog.state().toBuilder()
                .setVersion(catalog.version() + count)
                .build());
    }

    void restore(CatalogState state, long restoredNextId) {
        // In format 1 the catalog does not say.
        CatalogState restored = state.getNextId() == 0
                ? state.toBuilder().setNextId(restoredNextId).build()
                : state;
        if (!restored.equals(catalog.state())) {
            catalog = new Catalog(restored);
        }
        nextId = restoredNextId;
    }

    @Override
    public long nextVersion() {
        return catalog.version() + 1 + versionGap;
    }

    private void publish(CatalogState.Builder next) {
        rules.clearLaterFields(next);
        if (!next.build().equals(catalog.state())) {
            long version = nextVersion();
            if (versionGap > 0) {
                next.addRecentVersionGapsBuilder()
                        .setFrom(catalog.version() + 1)
                        .setTo(version);
            }
            if (next.getRecentVersionGapsCount() > RECENT_GAPS) {
                annals.noteVersionGap(next.getRecentVersionGaps(0));
                next.removeRecentVersionGaps(0);
            }
            versionGap = 0;
            CatalogState before = catalog.state();
            catalog = catalog.followedBy(
                    next.setVersion(version).setNextId(nextId).build());
            annals.noteChange(before, catalog.state());
        }
    }
}
