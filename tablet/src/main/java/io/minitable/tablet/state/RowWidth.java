package io.minitable.tablet.state;

import io.minitable.core.RowValue;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.WriteRequest;

/**
 * A bound on the cells of a tablet's rows. An upsert that sets so many leaves nothing of the old row, which therefore need not be read.
 *
 * <p>The catalog cannot give that bound: a gateway may hear of {@code ADD COLUMN} and fill the column before the tablet does, and a
 * slower gateway's upsert of all the columns that it knows must then keep that value. So the tablet goes by the widest mutation in its
 * own log. Rows from before it counted are no wider than any present writer's, since all writers restart at an upgrade.
 */
public final class RowWidth {
    /** For the entries of earlier releases. */
    static final int UNKNOWN = Integer.MAX_VALUE;

    private RowWidth() {}

    public static int of(TabletRecord record) {
        SchemaDescriptor logged = record.getColumns().getSchema();
        return Math.max(record.getMostCells(), logged.getColumnsCount() - logged.getKeyColumnsCount());
    }

    /** The bound during and after the entry. */
    static int with(TabletRecord record, TabletCommand entry) {
        if (!entry.getCountsCells()) {
            return UNKNOWN;
        }
        int cells = of(record);
        for (WriteRequest write : entry.getWritesList()) {
            for (int i = 0; i < write.getMutationsCount(); i++) {
                cells = Math.max(cells, RowValue.cellCount(write.getMutations(i).getValue()));
            }
        }
        return cells;
    }
}
