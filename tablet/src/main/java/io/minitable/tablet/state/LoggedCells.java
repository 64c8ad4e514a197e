package io.minitable.tablet.state;

import io.minitable.core.CellSet;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableCells;
import io.minitable.protocol.TabletRecord;
import java.util.BitSet;

/**
 * The cells of a tablet's rows, by the columns in its log. A drop is logged before any write that clears its cell, so the record of any
 * moment names every column that the rows of that moment may have lost.
 */
public final class LoggedCells {
    private LoggedCells() {}

    public static TableCells of(TabletRecord tablet) {
        SchemaDescriptor schema = tablet.getColumns().getSchema();
        var dropped = new BitSet();
        int count = 0;
        for (int position = 0; position < schema.getColumnsCount(); position++) {
            if (!schema.getKeyColumnsList().contains(position)) {
                dropped.set(count++, schema.getColumns(position).getDropped());
            }
        }
        return TableCells.newBuilder()
                .setCount(count)
                .setDropped(CellSet.of(dropped).bits())
                .build();
    }
}
