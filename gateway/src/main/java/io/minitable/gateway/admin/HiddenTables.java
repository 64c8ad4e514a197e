package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.TemporaryTables;
import io.minitable.protocol.CreateTable;
import io.minitable.rpc.cluster.Catalog;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * The tables that one commit makes out of sight, and names only once they have their rows. Until then they are temporary tables of no
 * session, so they go when the commit ends, or when its gateway is missed.
 */
final class HiddenTables implements AutoCloseable {
    record Hidden(String name, long id) {}

    private final StatementContext context;
    private final TemporaryTables.OfSession tables;
    private int count;

    HiddenTables(StatementContext context) {
        this.context = context;
        this.tables = context.services().temporaries().new OfSession(_ -> {});
    }

    /** Makes the table, but under another name. */
    Hidden create(CreateTable table) {
        return create(table, UnaryOperator.identity());
    }

    /** The same, as the successor of one that is to be dropped. */
    Hidden create(CreateTable table, Catalog.Table former) {
        return create(table, controllers -> controllers.meaning(former));
    }

    private Hidden create(CreateTable table, UnaryOperator<ControlClient> conditions) {
        return make(
                table.getName(),
                (controllers, name) -> conditions
                        .apply(controllers)
                        .createTable(table.toBuilder().setName(name).build()));
    }

    /** Makes the empty table that truncating this one would, with the same samples. */
    Hidden successorOf(Catalog.Table former) {
        return make(
                former.name(),
                (controllers, name) -> controllers.meaning(former).createLike(former.name(), name));
    }

    private Hidden make(String shownName, BiFunction<ControlClient, String, CompletableFuture<String>> command) {
        context.cancellation().check();
        String name = tables.reserve(++count + "_" + shownName);
        var id = new AtomicLong();
        CompletableFuture<String> made =
                command.apply(new Rights(context).controllers().tellingIds(id::set), name);
        try {
            context.session().transaction().outOfSight(() -> context.awaitChange(made));
        } catch (MinitableException failure) {
            // Whether or not it was made, nobody will see it.
            context.cancellation().check();
            throw failure.is(SqlState.OUTCOME_UNKNOWN)
                    ? SqlState.UNAVAILABLE.error(
                            "\"" + shownName + "\" could not be made: " + failure.getMessage(),
                            "Nothing was done. Run the transaction again.")
                    : failure;
        }
        return new Hidden(name, id.get());
    }

    /** Gives up those that have not been named. A command that would name one is refused once it is gone. */
    @Override
    public void close() {
        tables.discard();
    }
}
