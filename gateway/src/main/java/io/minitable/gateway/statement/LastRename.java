package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.TableDescriptor;
import io.minitable.query.execute.ReadSettings;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.Map;

/**
 * The latest time at which a table or a column that a query uses got its name. Rows from before then would show a state that
 * the name never had, such as a column that was still being filled.
 *
 * @param micros 0 if none has been renamed, or added in place of another
 */
record LastRename(long micros) {
    static LastRename of(Relation query, Catalog catalog) {
        long latest = 0;
        for (Relation.Scan scan : Trees.scans(query)) {
            if (scan.table() instanceof Table.Stored stored) {
                TableDescriptor table = catalog.table(stored.id())
                        .map(Catalog.Table::descriptor)
                        .orElse(TableDescriptor.getDefaultInstance());
                latest = Math.max(latest, table.getRenamedMicros());
                for (Map.Entry<Integer, Long> column :
                        table.getColumnsRenamedMicrosMap().entrySet()) {
                    if (column.getKey() < stored.schema().columns().size()
                            && Trees.containsScalar(query, scan.columns().get(column.getKey())::equals)) {
                        latest = Math.max(latest, column.getValue());
                    }
                }
            }
        }
        return new LastRename(latest);
    }

    /** Settings under which a sample is not read until its watermark has passed the rename. */
    ReadSettings restrict(ReadSettings reads) {
        if (reads.readAt().orElse(Long.MAX_VALUE) < micros) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "a table or a column of this query was renamed or replaced after minitable.read_at, at " + micros,
                    "Read at a later timestamp.");
        }
        return micros <= reads.minWatermark().orElse(0) ? reads : reads.withMinWatermark(micros);
    }

    /** Names the true cause of a failure to reach that watermark, which the session did not ask for. */
    MinitableException explain(MinitableException failure) {
        return failure.is(SqlState.TOO_STALE)
                        && micros != 0
                        && String.valueOf(failure.getMessage()).contains(Long.toString(micros))
                ? SqlState.TOO_STALE.error(
                        "the watermark is from before a table or a column of this query was renamed or replaced, at "
                                + micros,
                        "Try again, in a new transaction. minitable.samples shows each sample's watermark.")
                : failure;
    }
}
