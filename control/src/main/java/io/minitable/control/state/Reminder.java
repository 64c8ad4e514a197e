package io.minitable.control.state;

import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A catalog of a forgotten history, and how far it may be trusted.
 *
 * @param alteredTableIds the tables whose tablets have been through its columns; empty for the commands of older logs, which
 *     keep their old effect
 * @param followsKeptTables false for the commands of older logs
 */
public record Reminder(Catalog catalog, Optional<List<Long>> alteredTableIds, boolean followsKeptTables) {
    Reminder without(RivalColumns rivals) {
        return new Reminder(rivals.removeFrom(catalog), alteredTableIds, followsKeptTables);
    }

    static Reminder of(ControlCommand.RecallCatalog command) {
        return new Reminder(
                new Catalog(command.getCatalog()),
                Optional.of(command.getAlteredTableIdsList()),
                command.getFollowsKeptTables());
    }

    /** Whether the remembered table has dropped a column that the present one has. */
    public static boolean dropsColumn(TableDescriptor remembered, TableDescriptor present) {
        return !droppedColumns(withKeptColumns(remembered, present), present).isEmpty();
    }

    /** The positions of the columns that only the first has dropped. */
    static List<Integer> droppedColumns(TableDescriptor after, TableDescriptor before) {
        List<ColumnDescriptor> theirs = after.getSchema().getColumnsList();
        List<ColumnDescriptor> own = before.getSchema().getColumnsList();
        return IntStream.range(0, Math.min(theirs.size(), own.size()))
                .filter(i -> theirs.get(i).getDropped() && !own.get(i).getDropped())
                .boxed()
                .toList();
    }

    /** The remembered table, but for the drops that a later recovery of the present one has overruled. */
    static TableDescriptor withKeptColumns(TableDescriptor remembered, TableDescriptor present) {
        TableDescriptor.Builder table = remembered.toBuilder();
        if (remembered.getRecovery().getVersion() < present.getRecovery().getVersion()) {
            present.getRecovery().getKeptColumnsList().stream()
                    .filter(position -> position < remembered.getSchema().getColumnsCount())
                    .filter(position ->
                            remembered.getSchema().getColumns(position).getDropped())
                    .forEach(position -> table.getSchemaBuilder()
                            .setColumns(position, present.getSchema().getColumns(position)));
        }
        return table.build();
    }

    /** The altered version by which a tablet shows that it has been through the remembered table's drops. */
    public static long dropsVersion(TableDescriptor remembered, TableDescriptor present) {
        return Math.max(remembered.getAlteredVersion(), present.getAlteredVersion() + 1);
    }

    /**
     * Whether the table was dropped or truncated in its history, and has not been recovered since in spite of that.
     *
     * @param listsAllEnds whether its list of changes reaches back to where the histories parted. If not, an id from a gap that it
     *     no longer lists passes for one that it gave out.
     */
    boolean hasEnded(TableDescriptor table, boolean listsAllEnds) {
        long id = table.getId();
        boolean isOverruled = followsKeptTables
                && table.getRecovery().getHadEnded()
                && !catalog.accountsFor(table.getRecovery().getVersion());
        return !isOverruled
                && catalog.table(id).isEmpty()
                && catalog.keptTable(id)
                        .map(kept -> followsKeptTables && kept.getReason().equals(ControlState.FORGOTTEN_END))
                        .orElseGet(() -> catalog.gaveOut(id) && (!listsAllEnds || lists(Subjects.end(id))));
    }

    private boolean lists(long subject) {
        return new ChangeList(catalog.state()).lastChange(subject).isPresent();
    }

    /** No command brings a dropped column back, and tablets that went back too may have been using it since. */
    boolean mayDropColumnsOf(long tableId) {
        return alteredTableIds.map(ids -> ids.contains(tableId)).orElse(true);
    }

    /** Whether its roles or views are later than those of this version, which it may have taken over in a recall of its own. */
    boolean outdates(long presentVersion, long ownVersion) {
        boolean wasRecalled = alteredTableIds.isPresent()
                && catalog.state().getRecalledVersionsList().stream().anyMatch(version -> version >= presentVersion);
        return ownVersion > presentVersion && (wasRecalled || catalog.accountsFor(presentVersion));
    }
}
