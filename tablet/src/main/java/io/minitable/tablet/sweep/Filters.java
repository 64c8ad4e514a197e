package io.minitable.tablet.sweep;

import static java.util.Objects.requireNonNull;

import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.duckdb.RowLayout;
import io.minitable.duckdb.emit.FragmentSql;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.tree.Scalar;
import io.minitable.tablet.api.StoredRow;
import io.minitable.types.SqlType;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tests rows against the condition of a {@code DELETE}. */
public interface Filters {
    /** The sweeps of all tables wait behind a page. */
    Duration TIME_LIMIT = Duration.ofSeconds(20);

    /** For a server without an engine, which can only delete whole ranges of keys. */
    Filters NONE = (_, _, _) -> {
        throw SqlState.FEATURE_NOT_SUPPORTED.error("this server runs no SQL");
    };

    /** The rows for which all the conditions are true, in their order. It blocks. */
    List<StoredRow> passing(TableSchema schema, List<Scalar> conditions, List<StoredRow> rows);

    /** Users' SQL runs only in the worker process. That is given the rows with their numbers, and answers with the numbers. */
    static Filters in(EngineWorkers workers) {
        return (schema, conditions, rows) -> {
            Scalar.Variable number = Columns.added(0, SqlType.BIGINT);
            var fragment = new Fragment(conditions, List.of(), List.of(number), false, List.of(), List.of(), null);
            var layout = new RowLayout(
                    schema, fragment.positionsRead()::get, GeneratedColumns.of(schema), Columns.name(number));
            RowLayout.BatchBuilder builder = layout.new BatchBuilder();
            rows.forEach(row -> builder.add(row.key(), row.commitTimestamp(), row.value()));
            List<RowBatch> batches = List.of(builder.build());
            try (WorkerSession session = workers.session()) {
                CompletableFuture.delayedExecutor(TIME_LIMIT.toSeconds(), TimeUnit.SECONDS)
                        .execute(() ->
                                session.cancel(SqlState.LIMIT_EXCEEDED.error("the condition of a DELETE took over "
                                        + TIME_LIMIT.toSeconds() + " s for one page of rows")));
                return session.isolating(() -> {
                    String relation = session.scan(layout.scan(List.of(batches::iterator)));
                    var passed = new BitSet();
                    session.queryValues(FragmentSql.select(fragment, relation))
                            .forEachRemaining(row -> passed.set(((Long) requireNonNull(row[0])).intValue()));
                    return passed.stream().mapToObj(rows::get).toList();
                });
            }
        };
    }
}
