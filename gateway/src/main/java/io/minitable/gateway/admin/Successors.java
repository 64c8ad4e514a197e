package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.TemporaryTables;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.tree.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The tables that a commit fills out of sight, each to take the place of one that its block has emptied or dropped. One command then swaps
 * them, so the name has all the old rows or all the new. Until then they are temporary tables of no session, and go if the gateway dies.
 */
final class Successors implements AutoCloseable {
    private final StatementContext context;
    private final TemporaryTables.OfSession tables;
    private final Map<Long, Long> idsByHeldId = new HashMap<>();

    Successors(StatementContext context) {
        this.context = context;
        this.tables = context.services().temporaries().new OfSession();
    }

    /** A temporary table needs none, since it ends with its gateway. */
    boolean canServe(TableChange change) {
        return change.replaces() && !TemporaryName.is(change.definition().name());
    }

    void fill(TableChange change, Written written) {
        String name = tables.reserve(change.definition().name());
        var id = new AtomicLong();
        ControlClient controllers = new Rights(context)
                .controllers()
                .meaning(change.former().orElseThrow())
                .tellingIds(id::set);
        context.session().transaction().outOfSight(() -> {
            context.awaitChange(change.definition()
                    .creation()
                    .map(table -> controllers.createTable(
                            table.toBuilder().setName(name).build()))
                    .orElseGet(() -> controllers.createLike(change.definition().name(), name)));
            var table = new Table.Stored(
                    written.table().name(), id.get(), written.table().schema());
            written.rows().sendAhead(context, table);
        });
        // After the swap, the controllers let nobody in until the old rows can no longer be read.
        context.services().client().forgetRoutes(id.get());
        idsByHeldId.put(written.table().id(), id.get());
    }

    /** The id of the one that has these rows. */
    Optional<Long> holding(Written written) {
        return Optional.ofNullable(idsByHeldId.get(written.table().id()));
    }

    /** Gives up those that have not taken their places. */
    @Override
    public void close() {
        tables.discard();
    }
}
