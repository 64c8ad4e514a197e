package io.minitable.query.fetch;

import io.minitable.core.CellSet;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import io.minitable.rpc.cluster.Catalog;
import java.util.BitSet;
import java.util.List;

/** Refuses a read of a sample that needs a column which the shards leave out, and so would find NULL in every row. */
public final class UnsampledColumns {

    private UnsampledColumns() {}

    /** Fails with 0A000, as for any query that only the source can answer. */
    public static void requireUnread(Read.Partial read, Catalog catalog) {
        Catalog.Table table = catalog.table(read.table().id()).orElse(null);
        CellSet missing = table == null || read.rate() == null ? CellSet.NONE : table.cellsNotInSamples();
        if (table == null || missing.isEmpty()) {
            return;
        }

        BitSet positions = read.fragment().positionsRead();
        List<Integer> planned = read.table().schema().valueColumns();
        for (int cell = 0; cell < planned.size(); cell++) {
            if (missing.contains(cell) && positions.get(planned.get(cell))) {
                throw refusal(
                        read.table().schema().columns().get(planned.get(cell)).name(), table, cell);
            }
        }
    }

    private static MinitableException refusal(String name, Catalog.Table table, int cell) {
        String column = "column \"" + name + "\" of table \"" + table.name() + "\"";
        if (table.isHistory()) {
            return SqlState.FEATURE_NOT_SUPPORTED.error(
                    column + " is unsampled, or was when one of its times was kept",
                    "Name the other columns, also in place of *.");
        }
        return table.schema().unsampledCells().contains(cell)
                ? SqlState.FEATURE_NOT_SUPPORTED.error(
                        column + " is unsampled, so only the source has it",
                        "Name the other columns, also in place of *, or SET minitable.sample = 'off' to read the source.")
                : SqlState.FEATURE_NOT_SUPPORTED.error(
                        column + " was unsampled, and is still being backfilled",
                        "Wait until minitable.shards shows no shard of the table as building.");
    }
}
