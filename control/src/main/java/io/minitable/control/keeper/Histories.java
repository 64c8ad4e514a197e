package io.minitable.control.keeper;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.control.plugin.CatalogEditor;
import io.minitable.control.plugin.PluginState;
import io.minitable.control.state.Patches;
import io.minitable.protocol.HistoryChanges;
import io.minitable.protocol.HistoryKeeperState;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.LostWritesList;
import io.minitable.protocol.Recollection;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated state of the {@link HistoryKeeper}: a witness for each table, and the losses that were found. */
final class Histories implements PluginState {
    private final NavigableMap<Long, TableWitness> witnessByTable = new TreeMap<>();
    private final Losses losses = new Losses();
    private final Consumer<LostWrites> onNewLoss;
    private final HistoryChanges.Builder changes = HistoryChanges.newBuilder();
    private final SortedSet<Long> changedTableIds = new TreeSet<>();

    Histories(Consumer<LostWrites> onNewLoss) {
        this.onNewLoss = onNewLoss;
    }

    /** Oldest first. */
    List<LostWrites> losses() {
        return losses.all();
    }

    @Nullable
    TableWitness witnessOf(long tableId) {
        return witnessByTable.get(tableId);
    }

    @Override
    public ByteString apply(ByteString command, CatalogEditor editor) throws InvalidProtocolBufferException {
        HistoryReport report = HistoryReport.parseFrom(command);
        Catalog catalog = editor.catalog();
        List<LostWrites> found = new ArrayList<>();
        for (HistoryReport.Tablet tablet : report.getTabletsList()) {
            judge(catalog, tablet.getTableId(), tablet.getTabletId(), (witness, gone) -> witness.hear(tablet, gone))
                    .forEach(loss -> found.add(loss.addNotes("the controllers had seen a later history")
                            .build()));
        }
        HistoryReportReply.Builder reply = HistoryReportReply.newBuilder();
        for (int position = 0; position < report.getRecollectionsCount(); position++) {
            Recollection memory = report.getRecollections(position);
            List<LostWrites.Builder> lost = judge(
                    catalog,
                    memory.getTableId(),
                    memory.getTabletId(),
                    (witness, gone) -> witness.recall(memory, gone));
            lost.forEach(loss -> found.add(loss.addNotes(memory.getNote()).build()));
            if (!lost.isEmpty()) {
                reply.addForked(position);
            }
        }
        found.addAll(report.getLossesList());
        if (!found.isEmpty()) {
            record(found, report.getReceivedAt(), catalog);
        }
        return reply.build().toByteString();
    }

    /** Puts a lineage to the table's witness, with the ids of its abandoned tablets, unless it comes from one of those. */
    private List<LostWrites.Builder> judge(
            Catalog catalog,
            long tableId,
            long tabletId,
            BiFunction<TableWitness, List<Long>, List<LostWrites>> question) {
        return catalog
                .liveOrKept(tableId)
                .map(TableDescriptor::getAbandonedTabletIdsList)
                .filter(abandonedIds -> !abandonedIds.contains(tabletId))
                .map(abandonedIds -> question.apply(witnessToChange(tableId), abandonedIds))
                .orElse(List.of())
                .stream()
                .map(loss -> loss.toBuilder().setTableId(tableId))
                .toList();
    }

    private TableWitness witnessToChange(long tableId) {
        changedTableIds.add(tableId);
        return witnessOrNew(tableId);
    }

    private TableWitness witnessOrNew(long tableId) {
        return witnessByTable.computeIfAbsent(tableId, _ -> new TableWitness());
    }

    private void record(List<LostWrites> found, long noticedAt, Catalog catalog) {
        LostWritesList before = lossList().build();
        for (LostWrites reported : found) {
            LostWrites.Builder loss = reported.toBuilder();
            catalog.liveOrKept(loss.getTableId()).ifPresent(table -> loss.setTableName(table.getName()));
            if (losses.add(loss.setNoticedAt(noticedAt).build())) {
                changes.addNewLosses(loss);
            }
        }
        changes.setLosses(Patches.between(before, lossList().build()));
    }

    private LostWritesList.Builder lossList() {
        return LostWritesList.newBuilder().addAllLosses(losses.all());
    }

    @Override
    public void catalogChanged(Catalog catalog) {
        for (long tableId : List.copyOf(witnessByTable.keySet())) {
            if (catalog.liveOrKept(tableId).isEmpty()) {
                witnessByTable.remove(tableId);
                changes.addRemovedTableIds(tableId);
            }
        }
    }

    @Override
    public ByteString takeChanges() {
        changedTableIds.forEach(
                id -> changes.addTables(witnessOrNew(id).takeChanges().setTableId(id)));
        ByteString taken = changes.build().toByteString();
        changedTableIds.clear();
        changes.clear();
        return taken;
    }

    @Override
    public void store(ByteString bytes) throws InvalidProtocolBufferException {
        HistoryChanges changed = KnownFields.parse(HistoryChanges.parser(), bytes);
        changed.getTablesList()
                .forEach(table -> witnessOrNew(table.getTableId()).store(table));
        changed.getRemovedTableIdsList().forEach(witnessByTable::remove);
        if (changed.hasLosses()) {
            losses.restore(Patches.apply(changed.getLosses(), lossList()).getLossesList());
        }
        changed.getNewLossesList().forEach(onNewLoss);
    }

    @Override
    public Supplier<ByteString> snapshot() {
        HistoryKeeperState.Builder state = HistoryKeeperState.newBuilder().addAllLosses(losses.all());
        Map<Long, Supplier<HistoryKeeperState.Table.Builder>> tables = new TreeMap<>();
        witnessByTable.forEach((tableId, witness) -> tables.put(tableId, witness.capture()));
        return () -> {
            tables.forEach((tableId, table) -> state.addTables(table.get().setTableId(tableId)));
            return state.build().toByteString();
        };
    }

    @Override
    public void restore(ByteString snapshot) throws InvalidProtocolBufferException {
        HistoryKeeperState state = KnownFields.parse(HistoryKeeperState.parser(), snapshot);
        losses.restore(state.getLossesList());
        witnessByTable.clear();
        state.getTablesList().forEach(table -> witnessOrNew(table.getTableId()).store(table));
    }
}
