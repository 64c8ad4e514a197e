package io.minitable.query.execute;

import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Relation;
import java.util.List;
import java.util.Map;

/** The way in for every query, and for the reads and computations that a write needs. Any thread may call it. */
public interface QueryRunner extends AutoCloseable {
    /** Starts a query that was bound with its parameters' values. Returns once its notices are known. */
    QueryResult open(BoundQuery query, QueryContext context);

    /** Fixes the source as it is now for the queries that are made of parts of this one. The caller closes the result. */
    BlockSnapshot pin(Relation query, QueryContext context);

    /** The lines of {@code EXPLAIN}: what would be read, from where, and how it would be scaled. Reads no rows. */
    List<String> explain(BoundQuery query, QueryContext context);

    /** For each time of a history that is not whole, by its {@code as_of}, how many rows it has lost or gained since it was kept. */
    Map<Long, Long> miscountedRows(long historyId, QueryContext context);

    @Override
    void close();
}
