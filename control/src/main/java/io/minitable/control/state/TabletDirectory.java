package io.minitable.control.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.StateChange;
import io.minitable.protocol.TablePlacement;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Where the tablets are, as their leaders last reported. It outlives the controllers' leader, so that tablets without a
 * leader of their own can still be located, listed and forced.
 */
public final class TabletDirectory {
    /** The version of a forced tablet's successor is this much higher, to outrank the records that it replaces. */
    public static final long FORCED_VERSION_STEP = 1_000;

    private static final int MAX_PLANNED_SPLITS = 64;

    private final Map<Long, TableTablets> tables = new LinkedHashMap<>();
    private final Map<Long, TabletEntry> byId = new LinkedHashMap<>();
    private final NavigableSet<Long> tableIds = new TreeSet<>();

    /** A node's id, once for each tablet of a table in service that it is a member of. */
    private final Multiset<Long> replicasInService = HashMultiset.create();

    private final ChangeRecorder recorder;

    TabletDirectory(ChangeRecorder recorder) {
        this.recorder = recorder;
    }

    /** A place in the order of all tablets, which is by table id and then by key. */
    public record Place(long tableId, Key start) {
        public static final Place FIRST = new Place(0, Key.EMPTY);

        public static Place of(TabletDescriptor tablet) {
            return new Place(tablet.getTableId(), TableTablets.startOf(tablet));
        }
    }

    /** At most this many tablets, from the first that starts at the place or after it. */
    public List<TabletEntry> slice(Place from, int count) {
        List<TabletEntry> slice = new ArrayList<>();
        for (Long id = tableIds.ceiling(from.tableId()); id != null && slice.size() < count; id = tableIds.higher(id)) {
            table(id)
                    .orElseThrow()
                    .startingFrom(id == from.tableId() ? from.start() : Key.EMPTY)
                    .limit(count - slice.size())
                    .forEach(slice::add);
        }
        return slice;
    }

    /** The node's voters and learners, leaving out those of retired tables. */
    public int replicasOn(long nodeId) {
        return replicasInService.count(nodeId);
    }

    public Collection<TableTablets> tables() {
        return Collections.unmodifiableCollection(tables.values());
    }

    public Optional<TableTablets> table(long tableId) {
        return Optional.ofNullable(tables.get(tableId));
    }

    public Collection<TabletEntry> tablets() {
        return Collections.unmodifiableCollection(byId.values());
    }

    public Optional<TabletEntry> tablet(long tabletId) {
        return Optional.ofNullable(byId.get(tabletId));
    }

    public TabletEntry requireTablet(long tabletId) {
        return tablet(tabletId)
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.error(
                        "tablet " + tabletId + " does not exist",
                        "minitable.tablets lists the tablets that there are."));
    }

    /** The earlier generation that has to be sealed before this one's tablets may start. */
    public Optional<TableTablets> unsealedPredecessor(TableTablets table) {
        return table(table.header().getPredecessorId());
    }

    /** The first of this generation and those before it that is retired, and so has yet to be sealed. */
    public Optional<TableTablets> oldestUnsealed(TableTablets table) {
        TableTablets oldest = table;
        while (tables.containsKey(oldest.header().getPredecessorId())) {
            oldest = unsealedPredecessor(oldest).orElseThrow();
        }
        return Optional.of(oldest).filter(TableTablets::isRetired);
    }

    /** A generation that was dropped or truncated under this name, and may still take writes. */
    public Optional<TableTablets> retiredAs(String name) {
        return tables.values().stream()
                .filter(table -> table.isRetired() && table.name().equals(name))
                .max(Comparator.comparingLong(TableTablets::id));
    }

    /** Whether recording this report would change anything. */
    public boolean isNews(TabletDescriptor reported) {
        TableTablets table = tables.get(reported.getTableId());
        if (table == null || table.hasAbandoned(reported.getTabletId())) {
            return false;
        }
        TabletEntry known = byId.get(reported.getTabletId());
        if (known == null) {
            return !isChildOfLostHistory(reported, table);
        }
        return !known.getStarted()
                || (reported.getVersion() >= known.getTablet().getVersion() && !reported.equals(known.getTablet()));
    }

    /** A real child is newer than any record that still claims its keys. */
    private static boolean isChildOfLostHistory(TabletDescriptor child, TableTablets table) {
        Key start = TableTablets.startOf(child);
        TabletDescriptor owner = table.tabletAt(start).getTablet();
        return !table.hasAbandoned(owner.getTabletId())
                && !TableTablets.hasAbsorbed(child, owner)
                && (TableTablets.startOf(owner).equals(start)
                        || (Messages.range(owner.getKeys()).contains(start)
                                && owner.getVersion() > child.getVersion()));
    }

    /** Whether the directory does not know the tablet, and has given its first key to one that was made later. */
    public boolean isSuperseded(TabletDescriptor reported) {
        TableTablets table = tables.get(reported.getTableId());
        return table != null
                && !byId.containsKey(reported.getTabletId())
                && !table.hasAbandoned(reported.getTabletId())
                && isChildOfLostHistory(reported, table)
                && table.tabletAt(TableTablets.startOf(reported)).getTablet().getTabletId() > reported.getTabletId();
    }

    void record(List<TabletDescriptor> reports, Release rules) {
        for (TabletDescriptor reported : reports) {
            if (isNews(reported)) {
                TabletEntry before = byId.getOrDefault(reported.getTabletId(), TabletEntry.getDefaultInstance());
                dropAbandonedWithin(reported);
                dropAbsorbedBy(reported);
                TabletEntry.Builder after = before.toBuilder()
                        .setTablet(reported)
                        .setStarted(true)
                        .clearPredecessorId()
                        .clearPredecessorKeys();
                // A plan from before a merge would revive the id of the tablet that was absorbed.
                put(
                        reported.getGrownVersion() == before.getTablet().getGrownVersion()
                                ? after
                                : after.clearPlannedSplits());
                if (rules == Release.FIRST) {
                    recordPlannedChild(before, reported.getKeys().getEnd());
                } else {
                    recordChild(before, reported);
                }
            }
        }
        forgetSealedTables();
    }

    /** Controllers that forgot a force still list the tablets that it gave up, until the successor reports. */
    private void dropAbandonedWithin(TabletDescriptor reported) {
        TableTablets table = table(reported.getTableId()).orElseThrow();
        TabletDescriptor owner = table.tabletAt(TableTablets.startOf(reported)).getTablet();
        Stream.concat(Stream.of(owner), table.coveredBy(reported).stream())
                .filter(old -> table.hasAbandoned(old.getTabletId()))
                .filter(old -> Messages.range(reported.getKeys()).contains(TableTablets.startOf(old)))
                .forEach(old -> remove(table, old));
    }

    private void dropAbsorbedBy(TabletDescriptor reported) {
        TableTablets table = table(reported.getTableId()).orElseThrow();
        Stream<TabletDescriptor> sameStart =
                table.startingAt(TableTablets.startOf(reported)).stream().map(TabletEntry::getTablet);
        Stream.concat(sameStart, table.coveredBy(reported).stream())
                .filter(old -> TableTablets.hasAbsorbed(reported, old))
                .forEach(old -> {
                    remove(table, old);
                    table.unpin(TableTablets.startOf(old));
                });
    }

    /** Closes the gap that a split leaves until the child has a leader to report it, which may be never. */
    private void recordChild(TabletEntry before, TabletDescriptor parent) {
        TableTablets table = table(parent.getTableId()).orElseThrow();
        ByteString end = parent.getKeys().getEnd();
        TabletDescriptor whole = before.getTablet();
        if (!before.hasTablet()
                || whole.getKeys().getEnd().equals(end)
                || table.startingAt(Key.from(end)).isPresent()) {
            return;
        }
        // The parent's index means nothing in the child's log, and its members are only a guess: 0 evicts no replica.
        TabletDescriptor child = whole.toBuilder()
                .clearMembersIndex()
                .clearLastChildId()
                .setKeys(KeySpan.newBuilder().setStart(end))
                .build();
        Optional.of(parent.getLastChildId())
                .filter(childId -> childId != 0)
                .or(() -> plannedChildId(before, end, _ -> parent.getGrownVersion() == whole.getGrownVersion()))
                .filter(childId -> !byId.containsKey(childId) && !table.hasAbandoned(childId))
                .ifPresent(childId -> put(TabletEntry.newBuilder()
                        .setStarted(true)
                        .setTablet(child.toBuilder().setTabletId(childId).setKeys(table.rangeOf(child)))));
    }

    /** As the first release did: the child gets all that its parent gave up, whatever else is listed there. */
    private void recordPlannedChild(TabletEntry before, ByteString start) {
        TabletDescriptor whole = before.getTablet();
        plannedChildId(before, start, _ -> true)
                .filter(childId -> !whole.getKeys().getEnd().equals(start) && !byId.containsKey(childId))
                .ifPresent(childId -> put(TabletEntry.newBuilder()
                        .setStarted(true)
                        .setTablet(whole.toBuilder()
                                .setTabletId(childId)
                                .clearMembersIndex()
                                .setKeys(whole.getKeys().toBuilder().setStart(start)))));
    }

    /** Returns the child's id. Earlier plans for the key are kept, because a command that was given up may yet arrive. */
    long planSplit(ControlCommand.PlanSplit plan, Release rules, LongSupplier ids) {
        TabletEntry entry = requireTablet(plan.getTabletId());
        ByteString key = plan.getKey();
        if (plan.getPinned()) {
            table(entry.getTablet().getTableId()).orElseThrow().pin(Key.from(key));
        }
        if (rules != Release.FIRST && key.equals(entry.getTablet().getKeys().getStart())) {
            return plan.getTabletId();
        }
        return plannedChildId(entry, key, id -> id >= plan.getFirstNewId()).orElseGet(() -> {
            long childId = ids.getAsLong();
            KeyRange range = Messages.range(entry.getTablet().getKeys());
            List<TabletEntry.PlannedSplit> open = entry.getPlannedSplitsList().stream()
                    .filter(split -> range.contains(Key.from(split.getKey())))
                    .toList();
            put(entry.toBuilder()
                    .clearPlannedSplits()
                    .addAllPlannedSplits(open.subList(Math.max(0, open.size() - MAX_PLANNED_SPLITS + 1), open.size()))
                    .addPlannedSplits(
                            TabletEntry.PlannedSplit.newBuilder().setKey(key).setChildId(childId)));
            return childId;
        });
    }

    private static Optional<Long> plannedChildId(TabletEntry entry, ByteString key, LongPredicate fits) {
        return entry.getPlannedSplitsList().stream()
                .filter(split -> split.getKey().equals(key) && fits.test(split.getChildId()))
                .map(TabletEntry.PlannedSplit::getChildId)
                .findAny();
    }

    TableTablets add(long tableId, String name, long predecessorId) {
        return putTable(
                TablePlacement.newBuilder().setTableId(tableId).setName(name).setPredecessorId(predecessorId));
    }

    /** Adds a table or replaces its header. None comes back from retirement. */
    private TableTablets putTable(TablePlacement.Builder changed) {
        TablePlacement header = changed.build();
        TableTablets table = tables.computeIfAbsent(header.getTableId(), _ -> new TableTablets(header, recorder));
        tableIds.add(table.id());
        if (header.getRetired()) {
            table.tablets().forEach(entry -> uncount(table, entry));
        }
        table.setHeader(header);
        recorder.note(change -> change.setPutTable(header));
        return table;
    }

    void addUnstarted(TableTablets table, long tabletId, KeySpan keys, List<NodeRef> voters, long version) {
        put(TabletEntry.newBuilder()
                .setTablet(TabletDescriptor.newBuilder()
                        .setTabletId(tabletId)
                        .setTableId(table.id())
                        .setKeys(keys)
                        .addAllVoters(voters)
                        .setVersion(version)));
    }

    void rename(long tableId, String name) {
        putTable(table(tableId).orElseThrow().header().toBuilder().setName(name));
    }

    /** Gives a table another's name, and keeps clients from it until that one is sealed. */
    void succeed(long tableId, long predecessorId) {
        putTable(table(tableId).orElseThrow().header().toBuilder()
                .setName(table(predecessorId).orElseThrow().name())
                .setPredecessorId(predecessorId));
    }

    void retire(long tableId, boolean sealFully) {
        putTable(table(tableId).orElseThrow().header().toBuilder()
                .setRetired(true)
                .setSealFully(sealFully));
        forgetSealedTables();
    }

    /** Forgets a table, whose tablets go on running. */
    void forget(long tableId) {
        TableTablets table = table(tableId).orElseThrow();
        for (TabletEntry entry : table.tablets()) {
            byId.remove(entry.getTablet().getTabletId());
            uncount(table, entry);
        }
        tables.remove(tableId);
        tableIds.remove(tableId);
        recorder.note(change -> change.setRemoveTableId(tableId));
    }

    /** Gives the keys that a survivor holds to the tablet that it is to become, with any children that it never heard of. */
    void succeed(TabletEntry lost, ControlCommand.Survivor survivor, long newId) {
        TableTablets table = table(lost.getTablet().getTableId()).orElseThrow();
        TabletDescriptor held = survivor.getTablet();
        if (held.getGrownVersion() >= lost.getTablet().getGrownVersion()) {
            // It may be ahead of the directory, by a split or a merge.
            recordChild(lost, held);
        }
        long version = Math.max(held.getVersion(), lost.getTablet().getVersion());
        for (TabletDescriptor child : table.coveredBy(held)) {
            version = Math.max(version, child.getVersion());
            abandon(table, child, child.getKeys(), survivor.getLastTimestamp());
        }
        table.abandonIfNew(held.getTabletId(), survivor.getLastTimestamp());
        abandon(table, lost.getTablet(), held.getKeys(), survivor.getLastTimestamp());
        put(TabletEntry.newBuilder()
                .setPredecessorId(held.getTabletId())
                .setTablet(TabletDescriptor.newBuilder()
                        .setTabletId(newId)
                        .setTableId(table.id())
                        .setKeys(held.getKeys())
                        .addVoters(survivor.getNode())
                        .setFrozen(lost.getTablet().getFrozen())
                        .setGrownVersion(held.getGrownVersion())
                        .setVersion(version + FORCED_VERSION_STEP)));
    }

    /** Lists the keys from here to the next tablet as one that has no replica, and so has to be forced. */
    TabletEntry addLost(TabletDescriptor formerOwner, Key start, long newId) {
        TabletDescriptor.Builder tablet = formerOwner.toBuilder()
                .setTabletId(newId)
                .clearMembersIndex()
                .clearLastChildId()
                .clearFrozen()
                .setKeys(KeySpan.newBuilder().setStart(start.toByteString()));
        tablet.setKeys(table(formerOwner.getTableId()).orElseThrow().rangeOf(tablet.build()));
        put(TabletEntry.newBuilder().setStarted(true).setTablet(tablet));
        return requireTablet(newId);
    }

    /** As a force did in format 1, where the survivor kept its id. */
    void reclaim(TabletDescriptor survivor) {
        TableTablets table = table(survivor.getTableId()).orElseThrow();
        for (TabletDescriptor child : table.coveredBy(survivor)) {
            table.abandon(child.getTabletId(), 0L);
            remove(table, child);
        }
        put(requireTablet(survivor.getTabletId()).toBuilder().clearPlannedSplits());
    }

    /** Gives the keys of a tablet that has no replica left to a new, empty one. */
    void replaceWithEmpty(TabletDescriptor lost, long newId, List<NodeRef> voters) {
        TableTablets table = table(lost.getTableId()).orElseThrow();
        KeySpan keys = table.rangeOf(lost);
        abandon(table, lost, KeySpan.getDefaultInstance(), 0);
        addUnstarted(table, newId, keys, voters, lost.getVersion() + FORCED_VERSION_STEP);
        TabletEntry.Builder successor = requireTablet(newId).toBuilder();
        put(successor.setTablet(successor.getTablet().toBuilder().setFrozen(lost.getFrozen())));
        forgetSealedTables();
    }

    /** It may have split without our hearing of it, so the children that were planned among these keys go with it. */
    private void abandon(TableTablets table, TabletDescriptor tablet, KeySpan keys, long inheritedUntil) {
        requireTablet(tablet.getTabletId()).getPlannedSplitsList().stream()
                .filter(split -> Messages.range(keys).contains(Key.from(split.getKey())))
                .map(TabletEntry.PlannedSplit::getChildId)
                .filter(childId -> !byId.containsKey(childId))
                .forEach(childId -> table.abandon(childId, inheritedUntil));
        table.abandon(tablet.getTabletId(), inheritedUntil);
        remove(table, tablet);
    }

    private void remove(TableTablets table, TabletDescriptor tablet) {
        table.remove(TableTablets.startOf(tablet)).ifPresent(removed -> uncount(table, removed));
        byId.remove(tablet.getTabletId());
        recorder.note(change -> change.setRemoveTablet(tablet));
    }

    void put(TabletEntry.Builder changed) {
        TabletEntry entry = changed.build();
        TabletDescriptor tablet = entry.getTablet();
        TableTablets table = table(tablet.getTableId()).orElseThrow();
        table.put(entry).ifPresent(replaced -> uncount(table, replaced));
        byId.put(tablet.getTabletId(), entry);
        membersInService(table, entry).forEach(replicasInService::add);
        recorder.note(change -> change.setPutTablet(entry));
    }

    void store(StateChange change) {
        switch (change.getChangeCase()) {
            case PUT_TABLE -> putTable(change.getPutTable().toBuilder());
            case REMOVE_TABLE_ID -> forget(change.getRemoveTableId());
            case PUT_TABLET -> put(change.getPutTablet().toBuilder());
            case REMOVE_TABLET ->
                remove(table(change.getRemoveTablet().getTableId()).orElseThrow(), change.getRemoveTablet());
            case PIN ->
                table(change.getPin().getTableId())
                        .orElseThrow()
                        .pin(Key.from(change.getPin().getKey()));
            case UNPIN ->
                table(change.getUnpin().getTableId())
                        .orElseThrow()
                        .unpin(Key.from(change.getUnpin().getKey()));
            case PUT_ABANDONED -> {
                StateChange.AbandonedTablet tablet = change.getPutAbandoned();
                table(tablet.getTableId()).orElseThrow().abandon(tablet.getTabletId(), tablet.getInheritedUntil());
            }
            default -> throw new IllegalArgumentException(change.getChangeCase() + " is no change to the directory");
        }
    }

    private void uncount(TableTablets table, TabletEntry entry) {
        membersInService(table, entry).forEach(replicasInService::remove);
    }

    private static Stream<Long> membersInService(TableTablets table, TabletEntry entry) {
        TabletDescriptor tablet = entry.getTablet();
        return table.isRetired()
                ? Stream.empty()
                : Stream.concat(tablet.getVotersList().stream(), tablet.getLearnersList().stream())
                        .map(NodeRef::getId);
    }

    private void forgetSealedTables() {
        for (TableTablets table : List.copyOf(tables.values())) {
            if (table.isRetired()
                    && table.isSealed()
                    && !(table.header().getSealFully()
                            && unsealedPredecessor(table).isPresent())) {
                forget(table.id());
                // In an older log it may have been waiting for a predecessor, for which its successor has to wait.
                tables.values().stream()
                        .filter(successor -> successor.header().getPredecessorId() == table.id())
                        .forEach(successor -> putTable(successor.header().toBuilder()
                                .setPredecessorId(table.header().getPredecessorId())));
            }
        }
    }

    List<Supplier<TablePlacement>> capture() {
        return tables.values().stream().map(TableTablets::capture).toList();
    }

    void restore(List<TablePlacement> saved) {
        tables.clear();
        byId.clear();
        tableIds.clear();
        replicasInService.clear();
        for (TablePlacement placement : saved) {
            TableTablets table = putTable(placement.toBuilder()
                    .clearTablets()
                    .clearAbandonedTabletIds()
                    .clearInheritedUntil()
                    .clearPinnedKeys());
            for (int i = 0; i < placement.getAbandonedTabletIdsCount(); i++) {
                table.abandon(
                        placement.getAbandonedTabletIds(i),
                        i < placement.getInheritedUntilCount() ? placement.getInheritedUntil(i) : 0);
            }
            placement.getPinnedKeysList().forEach(key -> table.pin(Key.from(key)));
            placement.getTabletsList().forEach(entry -> put(entry.toBuilder()));
        }
    }
}
