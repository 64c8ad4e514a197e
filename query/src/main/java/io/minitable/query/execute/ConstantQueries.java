package io.minitable.query.execute;

import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Rows;
import io.minitable.query.fetch.Spools;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.tree.Relation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs queries that read no table, on a node that has an engine and no {@link QueryRunner}. */
public final class ConstantQueries {
    private ConstantQueries() {}

    /** The values of the first column, until they fill so many bytes. Blocks, and closes the session. */
    public static List<@Nullable Object> values(
            BoundQuery query, long maxBytes, WorkerSession session, Spools spools, Cancellation cancellation) {
        try (session) {
            Relation exact = ExactDigits.of(query.relation(), query.variables()).relation();
            return session.isolating(() -> {
                var execution = new Execution(session, spools, Dataflows.none(), cancellation);
                try {
                    return firstValues(execution.start(exact), query, maxBytes);
                } finally {
                    execution.closeFeeds();
                }
            });
        }
    }

    private static List<@Nullable Object> firstValues(Rows rows, BoundQuery query, long maxBytes) {
        List<@Nullable Object> values = new ArrayList<>();
        long bytes = 0;
        for (var row = rows.next(); row != null && bytes < maxBytes; row = rows.next()) {
            values.add(EngineValues.toSql(
                    row[0], query.relation().columns().getFirst().type()));
            bytes += Rows.bytesOf(row);
        }
        return values;
    }
}
