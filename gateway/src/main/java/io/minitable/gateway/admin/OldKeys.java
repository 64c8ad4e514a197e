package io.minitable.gateway.admin;

import static java.util.stream.Collectors.joining;

import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.KeyChecks;
import io.minitable.gateway.statement.Locks;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.KeyCheck;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.function.Sql;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.parse.Parser;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the keys which a table has give values to its new generated columns, if some key might not, as with a cast of text to
 * an integer. A column reads NULL for such a key.
 *
 * <p>Nothing of the alteration is in the table's definition until all keys have passed, so there is never anything to take back. A
 * {@link KeyCheck} makes tablets refuse bad keys from before the deciding scan until the one command that alters the table.
 */
final class OldKeys {
    /** For how long a statement that has failed waits until tablets take all keys again. */
    private static final Duration RELEASE_PATIENCE = Duration.ofSeconds(5);

    private final StatementContext context;
    private final Catalog.Table before;
    private final TableSchema after;
    private final List<Integer> doubtful;

    OldKeys(StatementContext context, Catalog.Table before, TableSchema after) {
        this.context = context;
        this.before = before;
        this.after = after;
        this.doubtful = doubtful(before.schema(), after);
    }

    /** The positions of the new generated columns that some key might give no value. */
    static List<Integer> doubtful(TableSchema before, TableSchema after) {
        return after.generatedColumns().stream()
                .filter(position -> position >= before.columns().size()
                        && GeneratedColumns.of(after).mayRefuse(position))
                .toList();
    }

    /** Alters the table if its keys allow it. The views that read the cascading columns go with them. */
    void checkAndAlter(ControlClient controllers, Locks locks, List<Integer> cascading) {
        if (doubtful.isEmpty()) {
            context.awaitChange(controllers.alterTable(before, after, cascading));
            return;
        }
        // The scans may take long, and the check does not need the table's lock.
        locks.keepFirstTables(0);
        // So that a mistaken expression, which may fit no key at all, stops no writes.
        scan();
        KeyChecks checks = context.services().keyChecks();
        KeyCheck check = checks.reserve(keyWithDoubtfulColumns());
        try {
            await(controllers.beginKeyCheck(before, check));
            scan();
            context.awaitChange(controllers.alterTable(before, after, cascading, check));
        } finally {
            boolean _ = new Cancellation().awaitAny(List.of(checks.release(check)), RELEASE_PATIENCE);
        }
    }

    private TableSchema keyWithDoubtfulColumns() {
        return TableSchema.of(
                Stream.concat(after.keyColumns().stream(), doubtful.stream())
                        .map(after.columns()::get)
                        .toList(),
                after.keyNames().toArray(String[]::new));
    }

    /** Whatever becomes of the check, it is certain that the table has not been altered. */
    private void await(CompletableFuture<String> begun) {
        try {
            var _ = context.cancellation().await(begun);
        } catch (MinitableException failure) {
            begun.cancel(false);
            throw failure.is(SqlState.OUTCOME_UNKNOWN)
                    ? SqlState.UNAVAILABLE.error(
                            "the keys of \"" + before.name()
                                    + "\" cannot be checked, since a tablet or a node does not answer",
                            "The table was not altered. Check minitable.nodes, and run the statement again.")
                    : failure;
        }
    }

    private void scan() {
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
}
