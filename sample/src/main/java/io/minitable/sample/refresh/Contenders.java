package io.minitable.sample.refresh;

import io.minitable.engine.EngineSession;
import io.minitable.protocol.Leaders;
import io.minitable.protocol.PartialQuery;
import java.util.Optional;

/**
 * Tells which of a table's merged cells can be among a query's leaders, so that the many others need not be joined with
 * the cells that came later. If those have moved no group by more than d, and the last leader had the total t, then no
 * group can lead that had less than t - 2d.
 */
final class Contenders {
    private Contenders() {}

    /**
     * A condition on a merged cell. It is empty if any group may lead, even one that has no merged cell.
     *
     * @param merged a relation with at most one cell for each group
     * @param later the same for the later cells
     */
    static Optional<String> among(
            EngineSession session, PartialQuery query, Totals totals, String merged, String later) {
        Leaders leaders = query.hasLeaders() ? query.getLeaders() : query.getFinishNeeds();
        if (leaders.getCount() == 0) {
            return Optional.empty();
        }
        Optional<Totals.Stored> stored = totals.stored(leaders.getColumn() - query.getOutputsCount());
        if (stored.isEmpty()) {
            return Optional.empty();
        }
        String total = Totals.name(stored.get().total());
        // A sum that is NULL sorts first, and no threshold would keep it.
        String noNulls = stored.get().present() == 0
                ? ""
                : " WHERE NOT EXISTS (FROM (FROM %s UNION ALL FROM %s) WHERE %s <> %s)"
                        .formatted(merged, later, Totals.name(stored.get().present()), Totals.ROWS);
        var found = session.queryAll(
                ("SELECT (SELECT %1$s FROM %2$s ORDER BY 1 DESC NULLS LAST LIMIT 1 OFFSET %3$d)::DOUBLE,"
                                + " (SELECT coalesce(max(abs(%1$s::DOUBLE)), 0) FROM %4$s)%5$s")
                        .formatted(total, merged, leaders.getCount() - 1, later, noNulls));
        if (found.isEmpty()
                || !(found.getFirst()[0] instanceof Double last)
                || !(found.getFirst()[1] instanceof Double moved)) {
            return Optional.empty();
        }
        double least = last - 2 * moved - Math.abs(last) * 2 * HeapAnswer.TIE;
        return least > 0 ? Optional.of(total + " >= '" + least + "'::DOUBLE") : Optional.empty();
    }
}
