package io.minitable.gateway.statement;

import io.minitable.client.Row;
import io.minitable.query.execute.RowExpressions;
import io.minitable.query.fetch.ReplySizes;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A query for some columns of the source's row with one key, which can be run with any values for its parameters. */
public final class KeyRead {
    private final Table.Stored table;
    private final KeyMatch match;
    private final RowExpressions outputs;

    private KeyRead(Table.Stored table, KeyMatch match, RowExpressions outputs) {
        this.table = table;
        this.match = match;
        this.outputs = outputs;
    }

    public static Optional<KeyRead> of(BoundQuery query) {
        if (!(query.relation() instanceof Relation.Project project
                && project.input() instanceof Relation.Filter filter
                && filter.input() instanceof Relation.Scan scan
                && scan.table() instanceof Table.Stored table
                && scan.samplePercent() == null
                && !table.isHistory()
                && project.scalars().stream().allMatch(Scalar.Variable.class::isInstance))) {
            return Optional.empty();
        }
        return KeyMatch.of(table.schema(), scan.columns(), filter.condition())
                .filter(match -> match.residual().isEmpty())
                .flatMap(match -> RowExpressions.of(
                                scan.columns(), Scalar.Constant.TRUE, project.scalars(), query.variables())
                        .map(outputs -> new KeyRead(table, match, outputs)));
    }

    /** Starts to read the row, unless no row can have the key. That fails with 54000 if the row is not small, and with 42P01 if its name ends first. */
    public Optional<CompletableFuture<Optional<Row>>> start(StatementContext context, List<@Nullable Object> values) {
        context.session().require(Privilege.ANALYST, "any statement");
        return match.key(values)
                .map(key -> context.source(table)
                        .get(key, ReplySizes.SMALL_BYTES)
                        .thenApply(row -> {
                            context.requireUnended(table);
                            return row;
                        }));
    }

    /** The query's result, or null if it has to be run in the ordinary way. Fails with 42703 if the table has lost a column since it was bound. */
    public @Nullable List<@Nullable Object[]> rows(Optional<Row> stored) {
        stored.ifPresent(row -> table.schema().requireUndropped(_ -> true, row.dropped()));
        return outputs.over(stored.stream()
                        .<@Nullable Object[]>map(
                                row -> Rows.ofScan(table.schema(), row.key(), row.bytes(), row.commitTimestamp()))
                        .toList())
                .orElse(null);
    }
}
