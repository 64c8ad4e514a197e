package io.minitable.gateway.backup;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.Sql;
import io.minitable.engine.query.Requester;
import io.minitable.query.execute.QueryContext;
import io.minitable.query.execute.QueryResult;
import io.minitable.query.execute.QueryRunner;
import io.minitable.query.execute.ReadSettings;
import io.minitable.query.execute.SeenWatermark;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import java.time.Duration;
import java.time.Instant;

/** Counts the rows that a table has now. Any thread may use it, and is blocked meanwhile. */
record RowCounter(QueryRunner queries) {
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    long count(Catalog.Table table, Cancellation cancellation) {
        long firstFailureNanos = 0;
        for (int attempt = 0; ; attempt++) {
            try {
                return countOnce(table, cancellation);
            } catch (MinitableException failure) {
                firstFailureNanos = attempt == 0 ? System.nanoTime() : firstFailureNanos;
                boolean mayPass = TabletServers.mayPass(failure)
                        || failure.is(SqlState.SERIALIZATION_FAILURE)
                        || failure.is(SqlState.OUT_OF_MEMORY);
                if (!mayPass || System.nanoTime() - firstFailureNanos > Retries.LIMIT.toNanos()) {
                    throw failure;
                }
                cancellation.pause(RETRY_PAUSE);
            }
        }
    }

    private long countOnce(Catalog.Table table, Cancellation cancellation) {
        var namespace = new LoneTable(table.schema().ofTable(table.id()), Instant.EPOCH);
        var context = new QueryContext(
                ReadSettings.DEFAULTS.allowingLargeScans(),
                null,
                null,
                new SeenWatermark(),
                Requester.UNKNOWN,
                cancellation);
        String sql = "SELECT count(*) FROM " + Sql.identifier(table.name());
        try (QueryResult result =
                queries.open(Binder.bindQuery(Parser.parseQuery(sql), namespace, Parameters.NONE), context)) {
            return (Long) requireNonNull(requireNonNull(result.next())[0]);
        }
    }
}
