package io.minitable.gateway.admin;

import static java.util.stream.Collectors.joining;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.engine.Sql;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Statement;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the keys which a table has give values to its new generated columns, if some key might not, as with a cast of text to
 * an integer. A column reads NULL for such a key, so the keys are checked before it is added. Tablets refuse them only
 * from then on, so a second check finds those that were written meanwhile.
 */
final class OldKeys {
    private final StatementContext context;
    private final Catalog.Table before;
    private final TableSchema after;
    private final List<Integer> doubtful;

    OldKeys(StatementContext context, Catalog.Table before, TableSchema after) {
        this.context = context;
        this.before = before;
        this.after = after;
        this.doubtful = after.generatedColumns().stream()
                .filter(position -> position >= before.schema().columns().size()
                        && GeneratedColumns.of(after).mayRefuse(position))
                .toList();
    }

    /** A statement's actions take effect together or not at all, and only new columns can be taken back. */
    void requireUndoable(Statement.AlterTable alter) {
        if (!doubtful.isEmpty() && !alter.alterations().stream().allMatch(Statement.AddColumn.class::isInstance)) {
            throw Errors.unsupported(
                    "adding a generated column that a key may not fit, together with other changes,",
                    "Add it in a statement of its own.");
        }
    }

    void checkOrUndo() {
        try {
            check();
        } catch (MinitableException failure) {
            undo(failure);
            throw failure;
        }
    }

    void check() {
        if (doubtful.isEmpty()) {
            return;
        }
        String sql = "SELECT %s FROM %s WHERE %s"
                .formatted(
                        after.keyNames().stream().map(Sql::identifier).collect(joining(", ")),
                        Sql.identifier(before.name()),
                        doubtful.stream()
                                .map(position -> Sql.identifier(
                                                after.columns().get(position).name()) + " IS NULL")
                                .collect(joining(" OR ")));
        var table =
                new LoneTable(after.ofTable(before.id()), context.namespace().now());
        try (Rows keys = context.scanWhole(Binder.bindQuery(Parser.parseQuery(sql), table, Parameters.NONE))) {
            for (@Nullable Object[] key = keys.next(); key != null; key = keys.next()) {
                GeneratedColumns.of(after).require(after.key(Arrays.asList(key)));
            }
        }
    }

    /** It is done for a cancelled statement too. */
    private void undo(MinitableException cause) {
        try {
            Catalog.Table current = context.definitionOf(before.id(), before.name());
            TableSchema schema = current.schema();
            for (int position = before.schema().columns().size();
                    position < after.columns().size();
                    position++) {
                schema = schema.withColumn(
                        position, schema.columns().get(position).asDropped(position));
            }
            Futures.await(context.services().controllers().commands().alterTable(current, schema, List.of()));
        } catch (MinitableException failure) {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    cause.getMessage() + ", and the new columns may have stayed: " + failure.getMessage(),
                    "Drop them.");
        }
    }
}
