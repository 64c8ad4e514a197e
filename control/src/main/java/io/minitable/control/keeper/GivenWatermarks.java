package io.minitable.control.keeper;

import io.minitable.core.Micros;
import io.minitable.rpc.cluster.Catalog;
import java.util.HashMap;
import java.util.Map;

/**
 * For each table, a watermark that no client has been given a higher one than. It trails the committed watermark, so a query that has
 * begun at the offer before the latest can still be confirmed.
 *
 * <p>It begins at the committed watermark, which covers all that earlier leaders gave out, and rises with each answer of this one. So it
 * holds for one leadership, and only while its {@link Doubts.Basis} does.
 */
final class GivenWatermarks {
    /** An offer that is further behind was held up on its way, and a second attempt would give a much younger answer. */
    private static final long MOST_BEHIND_MICROS = Micros.PER_SECOND / 10;

    private final Ledger ledger;
    private final Doubts.Basis basis;
    private final Map<Long, Long> highest = new HashMap<>();

    GivenWatermarks(Ledger ledger, Doubts.Basis basis) {
        this.ledger = ledger;
        this.basis = basis;
    }

    boolean restsOn(Doubts.Basis present) {
        return basis.equals(present);
    }

    /** Whether a query that has begun by now may read the table at this timestamp. The table's watermark must be beyond doubt. */
    boolean allows(long tableId, long timestamp) {
        return timestamp >= highest.computeIfAbsent(tableId, ledger::watermark)
                && timestamp >= ledger.watermark(tableId) - MOST_BEHIND_MICROS;
    }

    /** Call it before a committed watermark is sent to anyone who may show it. */
    void note(long tableId, long watermark) {
        highest.computeIfPresent(tableId, (_, earlier) -> Math.max(earlier, watermark));
    }

    void forgetDropped(Catalog catalog) {
        highest.keySet().removeIf(id -> catalog.table(id).isEmpty());
    }
}
