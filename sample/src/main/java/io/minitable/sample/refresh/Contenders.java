package io.minitable.sample.refresh;

import io.minitable.engine.EngineSession;
import io.minitable.engine.TableName;
import io.minitable.protocol.Leaders;
import java.util.Optional;

/**
 * Tells which of a table's merged cells can be among a query's leaders, so that the many others need not be joined with
 * the cells that came later. If the last leader had the total t, and later cells have moved no group by more than d, then
 * no group can lead that had less than t - 2d.
 *
 * <p>A sum that is NULL sorts first, and no such bound would keep it, so the first NULL value ends their use.
 */
final class Contenders {
    private final CellSql sql;
    private final TableName table;
    private final Leaders leaders;
    private final Totals.Stored stored;
    private long cellsSeen;

    /** The lowest total with which a merged cell may lead. It only falls, and at zero any group may. */
    private double least;

    /** Looks at the merged cells, with which the table begins. */
    Contenders(
            EngineSession session,
            CellSql sql,
            TableName table,
            long mergedCells,
            Leaders leaders,
            Totals.Stored stored) {
        this.sql = sql;
        this.table = table;
        this.leaders = leaders;
        this.stored = stored;
        this.cellsSeen = mergedCells;
        String last = "max(" + total() + ", " + leaders.getCount() + ")[" + leaders.getCount() + "]";
        this.least = measure(session, last, "(FROM " + table + " WHERE rowid < " + mergedCells + ")")
                .map(total -> total * (1 - 2 * HeapAnswer.TIE))
                .orElse(0.0);
    }

    boolean areFor(TableName cells, Leaders wanted) {
        return table.equals(cells) && leaders.equals(wanted);
    }

    /** A condition on a merged cell, now that the table has this many. It is empty if any group may lead, even a new one. */
    Optional<String> condition(EngineSession session, long cells) {
        if (least > 0 && cells > cellsSeen) {
            String unseen = sql.byGroup("(FROM " + table + " WHERE rowid >= " + cellsSeen + ")");
            least = measure(session, "coalesce(max(abs(" + total() + ")), 0)", unseen)
                    .map(moved -> least - 2 * moved)
                    .orElse(0.0);
            cellsSeen = cells;
        }
        return least > 0 ? Optional.of(total() + " >= '" + least + "'::DOUBLE") : Optional.empty();
    }

    private String total() {
        return Totals.name(stored.total());
    }

    /** An aggregate of some cells, unless it or a value that they sum is NULL. */
    private Optional<Double> measure(EngineSession session, String aggregate, String cells) {
        String select = "SELECT CASE WHEN bool_and(%s = %s) THEN %s::DOUBLE END FROM %s"
                .formatted(Totals.name(stored.present()), Totals.ROWS, aggregate, cells);
        return Optional.ofNullable((Double) session.queryAll(select).getFirst()[0]);
    }
}
