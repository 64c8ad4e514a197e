package io.minitable.control.state;

import com.google.protobuf.ByteString;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.Sample;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.Issuer;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.MeantTable;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Owner;
import io.minitable.protocol.PlannedTables;
import io.minitable.protocol.SampleOfTable;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Views;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** Applies users' changes to the catalog, and gives each table generation its tablets. */
final class CatalogChanges {
    /** Covers what a table's entry gains when it is stored, such as its owner, and the catalog's notes of the change. */
    private static final int SPARE_BYTES_A_TABLE = 256;

    private final CatalogStore store;
    private final TabletDirectory directory;
    private final ViewChanges views;
    private final Alterations alterations;
    private final Generations generations;
    private final RoleChanges roles;
    private final HistoryChanges histories;

    CatalogChanges(CatalogStore store, TabletDirectory directory) {
        this.store = store;
        this.directory = directory;
        this.views = new ViewChanges(store);
        this.alterations = new Alterations(store, directory, views);
        this.generations = new Generations(store, directory);
        this.roles = new RoleChanges(store);
        this.histories = new HistoryChanges(store);
    }

    /** Returns the table generation that was made or dropped, or 0. */
    long apply(ControlCommand.ChangeCatalog command) {
        return apply(command, false);
    }

    /** @param hasRows whether it is a step of a block that commits rows too */
    long apply(ControlCommand.ChangeCatalog command, boolean hasRows) {
        CatalogChange change = command.getChange();
        if (change.hasIssuer()) {
            roles.requireEntitled(change.getIssuer());
        }
        if (change.hasMeantTable()) {
            requireUnchanged(change.getMeantTable(), store.catalog());
        }
        ownerOf(change).ifPresent(user -> new Ownership(store.catalog(), user).require(change));
        histories.requireUnharmedBy(change);
        switch (change.getChangeCase()) {
            case CREATE_TABLE -> {
                return create(change.getCreateTable(), command);
            }
            case DROP_TABLE -> {
                TableDescriptor table = table(change.getDropTable());
                return change.getSuccessorId() == 0
                        ? drop(table, command.getSealFully())
                        : generations.replace(table, command);
            }
            case DROP_TABLE_AND_VIEWS -> {
                TableDescriptor table = table(change.getDropTableAndViews());
                views.dropWithReaders(List.of(table.getName()));
                return drop(table, command.getSealFully());
            }
            case TRUNCATE_TABLE -> {
                TableDescriptor table = table(change.getTruncateTable());
                return change.getSuccessorId() == 0
                        ? generations.truncate(table, command)
                        : generations.replace(table, command);
            }
            case CREATE_LIKE -> {
                return generations.createLike(
                        table(change.getCreateLike().getName()),
                        change.getCreateLike().getNewName(),
                        change.getMeantTable().getId());
            }
            case ADD_COLUMN -> alterations.addColumn(change.getAddColumn());
            case ALTER_TABLE -> alterations.alter(change.getAlterTable(), command.getProposedMicros(), hasRows);
            case END_KEY_CHECK -> alterations.endKeyCheck(change.getEndKeyCheck());
            case RENAME -> alterations.rename(change.getRename(), command.getProposedMicros());
            case CREATE_VIEW -> views.create(change.getCreateView(), ownerOf(change), command.getProposedMicros());
            case DROP_VIEWS -> views.drop(change.getDropViews());
            case CREATE_SAMPLE -> createSample(change.getCreateSample());
            case DROP_SAMPLE -> dropSample(change.getDropSample());
            case CHANGE_HISTORY -> histories.apply(change.getChangeHistory(), command.getProposedMicros());
            case CREATE_ROLE -> roles.create(change.getCreateRole());
            case ALTER_ROLE -> roles.replace(change.getAlterRole());
            case EDIT_ROLE -> roles.edit(change.getEditRole());
            case DROP_ROLE -> roles.drop(change.getDropRole());
            case ALTER_SETTINGS -> SettingChanges.apply(change.getAlterSettings(), store);
            case FINISH_RESTORE ->
                Restores.finish(change.getFinishRestore(), store, directory, command.getProposedMicros());
            case BLOCK, CHANGE_NOT_SET -> throw SqlState.FEATURE_NOT_SUPPORTED.error("unknown change to the catalog");
        }
        return 0;
    }

    static void requireUnchanged(MeantTable meant, Catalog catalog) {
        if (catalog.table(meant.getName()).stream()
                .noneMatch(table -> table.id() == meant.getId()
                        && table.descriptor().getAlteredVersion() == meant.getAlteredVersion())) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "\"" + meant.getName() + "\" was renamed, altered, truncated or dropped meanwhile", "Try again.");
        }
    }

    /** Fails unless the catalog can take the tables, with each shard on servers like these. */
    void requireRoomFor(PlannedTables planned, List<NodeRef> replicas) {
        CatalogState.Builder added = CatalogState.newBuilder();
        for (CreateTable request : planned.getCreatedList()) {
            added.addTables(describe(request, () -> Long.MAX_VALUE, _ -> replicas));
        }
        store.requireRoomFor(
                added.build(),
                planned.getReplacedIdsList().stream()
                                .flatMap(id -> store.catalog().table(id).stream())
                                .filter(old -> added.getTablesList().stream()
                                        .anyMatch(table -> table.getName().equals(old.name())))
                                .mapToInt(old -> old.descriptor().getSerializedSize())
                                .sum()
                        - SPARE_BYTES_A_TABLE * planned.getCreatedCount());
    }

    private static Optional<Owner> ownerOf(CatalogChange change) {
        return Optional.of(change.getIssuer()).filter(Issuer::getAsOwner).map(Ownership::ownerFor);
    }

    private TableDescriptor table(String name) {
        return store.catalog().requireTable(name).descriptor();
    }

    private static TableDescriptor.Builder describe(
            CreateTable request, LongSupplier ids, IntFunction<List<NodeRef>> replicasOfShard) {
        TableDescriptor.Builder table = TableDescriptor.newBuilder()
                .setId(ids.getAsLong())
                .setName(request.getName())
                .setRestoringAs(request.getRestoringAs())
                .setSchema(request.getSchema());
        CellSet unsampled = Messages.schema(request.getSchema()).unsampledCells();
        List<KeySpan> shardRanges = SplitKeys.ranges(request.getShardSplitKeysList());
        Set<ByteString> pinned = Set.copyOf(request.getPinnedShardKeysList());
        for (int shard = 0; shard < shardRanges.size(); shard++) {
            table.addShardsBuilder()
                    .setId(ids.getAsLong())
                    .setKeys(shardRanges.get(shard))
                    .setUnsampledCells(unsampled.bits())
                    .setPinned(shard > 0
                            && (!isRestore(request)
                                    || pinned.contains(shardRanges.get(shard).getStart())))
                    .addAllReplicas(replicasOfShard.apply(shard));
        }
        return table;
    }

    /** Its boundaries are those that the table had come to have, so it says which were chosen. */
    private static boolean isRestore(CreateTable request) {
        return !request.getRestoringAs().isEmpty();
    }

    private long create(CreateTable request, ControlCommand.ChangeCatalog placement) {
        store.requireFreeName(request.getName());
        if (request.hasHistory()) {
            histories.requireMayStart(request.getHistory());
        }
        TableDescriptor.Builder table = describe(
                request, store::nextId, shard -> placement.getShards(shard).getNodesList());
        ownerOf(placement.getChange()).ifPresent(table::setOwner);
        table.setSucceedsId(placement.getChange().getMeantTable().getId());
        if (request.hasHistory()) {
            table = histories.started(table.build(), request.getHistory(), placement.getProposedMicros());
        }
        if (!isRestore(request)
                && !Messages.schema(table.getSchema()).generatedColumns().isEmpty()) {
            // Tablets log the columns of an altered table, and so can refuse keys that do not fit while they have no
            // catalog.
            table.setAlteredVersion(store.nextVersion());
        }
        table = new NameStarts(store).started(table, placement.getProposedMicros());
        store.requireRoomFor(table.build());

        TableTablets tablets = directory.add(table.getId(), table.getName(), 0);
        Set<ByteString> pinned = Set.copyOf(request.getPinnedTabletKeysList());
        request.getTabletSplitKeysList().stream()
                .filter(key -> !isRestore(request) || pinned.contains(key))
                .forEach(key -> tablets.pin(Key.from(key)));
        List<KeySpan> tabletRanges = SplitKeys.ranges(request.getTabletSplitKeysList());
        for (int tablet = 0; tablet < tabletRanges.size(); tablet++) {
            List<NodeRef> voters = placement.getTablets(tablet).getNodesList();
            directory.addUnstarted(tablets, store.nextId(), tabletRanges.get(tablet), voters, 1);
        }
        store.put(table.build());
        return table.getId();
    }

    private long drop(TableDescriptor table, boolean sealFully) {
        Views.requireUnread("table " + table.getName(), store.catalog().views().readersOf(table.getName()));
        store.remove(table);
        directory.retire(table.getId(), sealFully);
        return table.getId();
    }

    private void createSample(SampleOfTable sample) {
        Sample named = SampleBands.named(sample, store.catalog());
        SampleBands.requireHashedColumnsSampled(
                named, store.catalog().requireTable(sample.getTable()).schema());
        if (!named.by().isRows()) {
            store.requireRoomFor(Messages.of(named.by()));
        }
        putSamples(SampleBands.with(table(sample.getTable()), named, store::nextId));
    }

    private void dropSample(SampleOfTable sample) {
        putSamples(SampleBands.without(table(sample.getTable()), SampleBands.named(sample, store.catalog())));
    }

    private void putSamples(TableDescriptor changed) {
        if (!changed.equals(table(changed.getName()))) {
            store.put(changed.toBuilder().setSamplesVersion(store.nextVersion()).build());
        }
    }
}
