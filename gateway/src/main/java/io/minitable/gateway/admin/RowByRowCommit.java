package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.TemporaryTables;
import io.minitable.gateway.write.HeldCommit;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.tree.Table;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The commit of a block without atomic commits: before an upgrade from 0.5 is finished, or under {@code minitable.atomic = off}. It may
 * stop halfway, with 40003. So it takes only blocks that then lose no row: those that change one table, and delete none of its rows.
 *
 * <p>A table that is emptied and filled again still changes at once. Its rows go to a successor out of sight, and one command swaps the two.
 * Until then that is a temporary table of no session, and goes if the gateway dies.
 */
final class RowByRowCommit {
    private RowByRowCommit() {}

    static boolean takes(List<TableChange> changes, Collection<Written> due) {
        return Stream.concat(
                                        changes.stream()
                                                .map(change ->
                                                        change.definition().name()),
                                        due.stream()
                                                .map(written -> written.table().name()))
                                .distinct()
                                .count()
                        <= 1
                && (!changes.isEmpty()
                        || due.stream().noneMatch(written -> written.rows().hasDeletes()));
    }

    /** Makes the change to the table, if there is one, and writes its rows, if there are any. */
    static void run(StatementContext context, Optional<TableChange> definition, Optional<Written> rows) {
        if (rows.isEmpty()) {
            definition.ifPresent(change -> change.carryOut(context));
            return;
        }
        Written written = rows.get();
        if (definition.isEmpty()) {
            HeldCommit.check(context, written);
            HeldCommit.sendRowByRow(context, HeldCommit.Target.of(written));
        } else if (definition.get().replaces()
                && !TemporaryName.is(written.table().name())) {
            reload(context, definition.get(), written);
        } else {
            HeldCommit.sendRowByRow(context, target(written, definition.get().carryOut(context)));
        }
    }

    private static void reload(StatementContext context, TableChange change, Written written) {
        TemporaryTables.OfSession hidden = context.services().temporaries().new OfSession();
        try {
            String name = hidden.reserve(change.definition().name());
            var id = new AtomicLong();
            ControlClient controllers = new Rights(context)
                    .controllers()
                    .meaning(change.former().orElseThrow())
                    .tellingIds(id::set);
            context.session()
                    .transaction()
                    .outOfSight(() -> context.awaitChange(change.definition()
                            .creation()
                            .map(table -> controllers.createTable(
                                    table.toBuilder().setName(name).build()))
                            .orElseGet(() ->
                                    controllers.createLike(change.definition().name(), name))));
            HeldCommit.fillAndSwap(context, target(written, id.get()), () -> {
                // After the swap, the controllers let nobody in until the old rows can no longer be read.
                context.services().client().forgetRoutes(id.get());
                context.cancellation().check();
                change.swapIn(id.get(), context);
            });
        } finally {
            hidden.discard();
        }
    }

    private static HeldCommit.Target target(Written written, long tableId) {
        return new HeldCommit.Target(
                written,
                new Table.Stored(
                        written.table().name(), tableId, written.table().schema()));
    }
}
