package io.minitable.control.state;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Gives up tablets. Their table's bands get new ids in the same step, so no sample mixes two histories. */
final class Forces {
    private final CatalogStore store;
    private final TabletDirectory directory;

    Forces(CatalogStore store, TabletDirectory directory) {
        this.store = store;
        this.directory = directory;
    }

    /** Returns the tablet that holds the range from now on. */
    long apply(ControlCommand.ForceTablet command) {
        TabletEntry entry = directory.requireTablet(command.getTabletId());
        if (command.getOnlyIfUnstarted() && entry.getStarted()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error("tablet " + command.getTabletId() + " has started");
        }
        if (command.getFillsGap()) {
            entry = listGapAfter(entry.getTablet());
        }
        TabletDescriptor lost = entry.getTablet();
        Optional<TableDescriptor> rebuilt = withNewBands(lost.getTableId());
        long holderId = command.hasReclaimed() ? lost.getTabletId() : store.nextId();
        switch (command.getSourceCase()) {
            case RECLAIMED -> directory.reclaim(command.getReclaimed());
            case SURVIVOR -> succeed(entry, command, holderId);
            case EMPTY_ON, SOURCE_NOT_SET -> {
                TableTablets table = directory.table(lost.getTableId()).orElseThrow();
                command.getAbsorbedList().stream()
                        .filter(left -> TableTablets.hasAbsorbed(lost, left.getTablet()))
                        .forEach(left -> table.abandonIfNew(left.getTablet().getTabletId(), 0L));
                directory.replaceWithEmpty(lost, holderId, command.getEmptyOn().getNodesList());
            }
        }
        rebuilt.ifPresent(table -> publish(
                command.getOnlyIfUnstarted() && !store.replaysOldCommand()
                        ? table.toBuilder()
                                .addUnstartedTabletIds(lost.getTabletId())
                                .build()
                        : table));
        return holderId;
    }

    /**
     * A survivor from before a merge lacks the absorbed keys, which go on from what is left of the tablets that had them. Any other
     * keys that no tablet has now are listed as lost. Both hold for the keys of the children that are given up with the tablet too.
     */
    private void succeed(TabletEntry lost, ControlCommand.ForceTablet command, long holderId) {
        TabletDescriptor held = command.getSurvivor().getTablet();
        TableTablets table = directory.table(lost.getTablet().getTableId()).orElseThrow();
        List<TabletDescriptor> successors = new ArrayList<>();
        List<TabletDescriptor> givenUp = new ArrayList<>();
        for (TabletDescriptor part : table.partsBetween(held, command.getSparedTabletIdsList())) {
            givenUp.add(table.tabletAt(TableTablets.startOf(part)).getTablet());
            givenUp.addAll(table.coveredBy(part));
            boolean isForced = Messages.range(part.getKeys()).contains(TableTablets.startOf(lost.getTablet()));
            succeed(table, command.getSurvivor(), part, isForced ? holderId : store.nextId());
            successors.add(part);
        }
        // Each successor may give up more children.
        for (int i = 0; i < givenUp.size(); i++) {
            TabletDescriptor owner = givenUp.get(i);
            for (ControlCommand.Survivor absorbed : command.getAbsorbedList()) {
                KeyRange keys = Messages.range(absorbed.getTablet().getKeys());
                if (held.getGrownVersion() < owner.getGrownVersion()
                        && TableTablets.hasAbsorbed(/* tablet= */ owner, /* other= */ absorbed.getTablet())
                        && table.startingAt(keys.start()).isEmpty()
                        && successors.stream()
                                .noneMatch(
                                        other -> Messages.range(other.getKeys()).overlaps(keys))) {
                    directory.addLost(owner, keys.start(), store.nextId());
                    for (TabletDescriptor part :
                            table.partsBetween(absorbed.getTablet(), command.getSparedTabletIdsList())) {
                        givenUp.addAll(table.coveredBy(part));
                        succeed(table, absorbed, part, store.nextId());
                        successors.add(part);
                    }
                }
            }
        }
        successors.stream()
                .filter(table::isFollowedByGap)
                .map(successor -> Key.from(successor.getKeys().getEnd()))
                .forEach(start -> givenUp.stream()
                        .filter(owner -> Messages.range(owner.getKeys()).contains(start))
                        .findFirst()
                        .ifPresent(owner -> directory.addLost(owner, start, store.nextId())));
    }

    private void succeed(TableTablets table, ControlCommand.Survivor survivor, TabletDescriptor part, long newId) {
        directory.succeed(
                table.tabletAt(TableTablets.startOf(part)),
                survivor.toBuilder().setTablet(part).build(),
                newId);
        if (!part.equals(survivor.getTablet())) {
            directory.put(directory.requireTablet(newId).toBuilder()
                    .setPredecessorKeys(survivor.getTablet().getKeys()));
        }
    }

    private TabletEntry listGapAfter(TabletDescriptor tablet) {
        if (!directory.table(tablet.getTableId()).orElseThrow().isFollowedByGap(tablet)) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "the keys after tablet " + tablet.getTabletId() + " have a tablet again");
        }
        return directory.addLost(tablet, Key.from(tablet.getKeys().getEnd()), store.nextId());
    }

    /** Gives up tablets that a forgotten history made, or gave up. */
    void abandon(long tableId, List<Long> tabletIds) {
        TableTablets table = directory.table(tableId).orElseThrow();
        if (!table.abandonedIds().containsAll(tabletIds)) {
            tabletIds.forEach(id -> table.abandonIfNew(id, 0L));
            withNewBands(tableId).ifPresent(this::publish);
        }
    }

    private Optional<TableDescriptor> withNewBands(long tableId) {
        return store.catalog().table(tableId).map(table -> SampleBands.rebuilt(table.descriptor(), store::nextId));
    }

    private void publish(TableDescriptor table) {
        store.put(table.toBuilder()
                .clearAbandonedTabletIds()
                .addAllAbandonedTabletIds(
                        directory.table(table.getId()).orElseThrow().abandonedIds())
                .build());
    }
}
