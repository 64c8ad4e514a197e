package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.TableDescriptor;
import io.minitable.query.execute.ReadSettings;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.Map;

/**
 * The latest start of the tables, columns and views that a query uses. Rows from before then would show a state that a name never had,
 * such as a table that was still being filled.
 */
record QueryStart(long micros) {
    /** @param ofViews the latest start of its views, which the tree does not show */
    static QueryStart of(Relation query, Catalog catalog, long ofViews) {
        long latest = ofViews;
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
        return new QueryStart(latest);
    }

    /** Settings under which a sample is not read until its watermark has reached it. */
    ReadSettings restrict(ReadSettings reads) {
        return reads.readAt().isPresent() || micros <= reads.minWatermark().orElse(0)
                ? reads
                : reads.withMinWatermark(micros);
    }

    /** Fails with 55000 if {@code read_at} is before it. */
    void requireReachedBy(ReadSettings reads) {
        if (reads.readAt().orElse(Long.MAX_VALUE) < micros) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "a table, view or column of this query was renamed, replaced or made after minitable.read_at, at "
                            + micros,
                    "Read at a later timestamp.");
        }
    }

    /** Fails with 40001 if the snapshot is from before it. */
    void requireIn(BlockSnapshot snapshot) {
        if (snapshot.hasBegun() && snapshot.timestamp() < micros) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "a table, view or column of this query is not in this transaction's snapshot: it was renamed, replaced or made since",
                    "Start the transaction again.");
        }
    }

    /** Names the true cause of a failure to reach that watermark, which the session did not ask for. */
    MinitableException explain(MinitableException failure) {
        return failure.is(SqlState.TOO_STALE)
                        && micros != 0
                        && String.valueOf(failure.getMessage()).contains(Long.toString(micros))
                ? SqlState.TOO_STALE.error(
                        "the watermark is from before a table, view or column of this query was renamed, replaced or made, at "
                                + micros,
                        "Try again, in a new transaction. minitable.samples shows each sample's watermark.")
                : failure;
    }
}
