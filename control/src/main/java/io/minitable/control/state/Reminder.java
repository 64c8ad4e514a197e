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
 */
public record Reminder(Catalog catalog, Optional<List<Long>> alteredTableIds) {
    static Reminder of(ControlCommand.RecallCatalog command) {
        return new Reminder(new Catalog(command.getCatalog()), Optional.of(command.getAlteredTableIdsList()));
    }

    /** Whether the remembered table has dropped a column that the present one has. */
    public static boolean dropsColumn(TableDescriptor remembered, TableDescriptor present) {
        List<ColumnDescriptor> theirs = remembered.getSchema().getColumnsList();
        List<ColumnDescriptor> own = present.getSchema().getColumnsList();
        return IntStream.range(0, Math.min(theirs.size(), own.size()))
                .anyMatch(i -> theirs.get(i).getDropped() && !own.get(i).getDropped());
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
