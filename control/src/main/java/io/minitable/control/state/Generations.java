package io.minitable.control.state;

import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Views;
import java.util.List;

/** Passes a table's name to its next generation: an empty one, or one that was filled beside it. Each call returns that one's id. */
final class Generations {
    private final CatalogStore store;
    private final TabletDirectory directory;

    Generations(CatalogStore store, TabletDirectory directory) {
        this.store = store;
        this.directory = directory;
    }

    long truncate(TableDescriptor old, ControlCommand.ChangeCatalog command) {
        TableDescriptor table = placeLike(old, old.getName(), old.getId(), command.getProposedMicros());
        directory.retire(old.getId(), command.getSealFully());
        store.put(SampleBands.rebuilt(table, store::nextId));
        return table.getId();
    }

    long createLike(TableDescriptor model, String name, long succeedsId) {
        store.requireFreeName(name);
        store.requireRoomFor(model);
        TableDescriptor table =
                placeLike(model.toBuilder().setSucceedsId(succeedsId).build(), name, 0, 0);
        store.put(SampleBands.rebuilt(table, store::nextId));
        return table.getId();
    }

    /** The new generation keeps the old one's boundaries and servers, since it will probably be filled alike. */
    private TableDescriptor placeLike(TableDescriptor old, String name, long predecessorId, long startMicros) {
        TableDescriptor table = SampleBands.withNewShards(
                new NameStarts(store)
                        .started(old.toBuilder().setName(name), startMicros)
                        .setId(store.nextId())
                        .clearRenamedVersion()
                        .clearAbandonedTabletIds()
                        .clearUnstartedTabletIds()
                        .build(),
                store::nextId);
        TableTablets oldTablets = directory.table(old.getId()).orElseThrow();
        TableTablets tablets = directory.add(table.getId(), name, predecessorId);
        oldTablets.pinnedKeys().forEach(tablets::pin);
        for (TabletEntry oldTablet : oldTablets.tablets()) {
            TabletDescriptor tablet = oldTablet.getTablet();
            directory.addUnstarted(tablets, store.nextId(), oldTablets.rangeOf(tablet), tablet.getVotersList(), 1);
        }
        return table;
    }

    /** A successor that has a primary key in its place lacks that column. */
    private void requireNoViewOfHiddenKey(TableDescriptor old, TableDescriptor successor) {
        List<Integer> key = old.getSchema().getKeyColumnsList();
        List<String> readers = store.catalog().views().readersOf(old.getName(), key.getFirst());
        if (!key.equals(successor.getSchema().getKeyColumnsList()) && !readers.isEmpty()) {
            throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                    "view " + readers.getFirst() + " reads the hidden key of table " + old.getName(),
                    "Drop that view first.");
        }
    }

    /**
     * The old table's watermark has not passed the time of the proposal, and no read of the successor's samples is from before that. So the
     * name's watermark does not go back.
     */
    long replace(TableDescriptor old, ControlCommand.ChangeCatalog command) {
        TableDescriptor successor = store.catalog()
                .table(command.getChange().getSuccessorId())
                .filter(table -> table.descriptor().getSucceedsId() == old.getId())
                .map(Catalog.Table::descriptor)
                .filter(table -> table.getAbandonedTabletIdsCount() == 0)
                .orElseThrow(() -> SqlState.SERIALIZATION_FAILURE.error(
                        "the new rows of \"" + old.getName() + "\" were dropped, or one of their tablets was forced",
                        "Try again."));
        if (command.getChange().hasTruncateTable()) {
            requireNoViewOfHiddenKey(old, successor);
            successor = SampleBands.withSamplesOf(successor, old, store::nextId);
            successor = old.hasOwner()
                    ? successor.toBuilder().setOwner(old.getOwner()).build()
                    : successor;
        } else {
            Views.requireUnread(
                    "table " + old.getName(), store.catalog().views().readersOf(old.getName()));
        }
        new HistoryChanges(store)
                .following(successor.toBuilder().setName(old.getName()).build(), List.of(), command.getProposedMicros())
                .ifPresent(store::put);
        directory.succeed(successor.getId(), old.getId());
        directory.retire(old.getId(), command.getSealFully());
        store.put(successor.toBuilder()
                .setName(old.getName())
                .clearSucceedsId()
                .setRenamedMicros(command.getProposedMicros())
                .setAlteredVersion(store.nextVersion())
                .build());
        return successor.getId();
    }
}
