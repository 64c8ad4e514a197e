package io.minitable.gateway.backup;

import static java.util.Objects.requireNonNull;

import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.query.execute.QueryContext;
import io.minitable.query.execute.QueryResult;
import io.minitable.query.execute.QueryRunner;
import io.minitable.query.execute.ReadSettings;
import io.minitable.query.execute.SeenWatermark;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.scheduling.Requester;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.function.Sql;
import io.minitable.sql.parse.Parser;
import java.time.Instant;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the rows that a table has now. Any thread may use it, and is blocked meanwhile. */
record RowCounter(QueryRunner queries, MinitableClient client) {
    private static final Logger LOG = LoggerFactory.getLogger(RowCounter.class);
    private static final int ROWS_A_PAGE = 10_000;

    /** A query is far quicker, but a restore must not fail for want of a worker, or over a limit that was set for analysts. */
    long count(Catalog.Table table, Cancellation cancellation) {
        try {
            return new Retries(cancellation).get(() -> countByQuery(table, cancellation));
        } catch (MinitableException failure) {
            cancellation.check();
            LOG.warn("Counting {} a page at a time, as its query failed: {}", table.name(), failure.getMessage());
            return countByPages(client.table(table), cancellation);
        }
    }

    private static long countByPages(Table table, Cancellation cancellation) {
        long rows = 0;
        for (Optional<KeyRange> rest = Optional.of(KeyRange.ALL); rest.isPresent(); ) {
            KeyRange keys = rest.get();
            Table.Page page =
                    new Retries(cancellation).get(() -> cancellation.await(table.scanPage(keys, ROWS_A_PAGE)));
            rows += page.rows().size();
            rest = page.rest();
        }
        return rows;
    }

    private long countByQuery(Catalog.Table table, Cancellation cancellation) {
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
