package io.minitable.gateway.admin;

import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.HeldDefinitions.Step;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.HeldCommit;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.tree.Table;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The commit of a block without atomic commits: before an upgrade from 0.5 is finished, or under {@code minitable.atomic = off}. It may
 * stop halfway, with 40003. So it takes only blocks that then lose no row: those that change one table, and delete none of its rows.
 *
 * <p>A reload comes here only before the upgrade is finished, and its table still changes at once. Its rows go to a {@linkplain HiddenTables hidden} successor, and one command swaps the two.
 */
final class RowByRowCommit {
    private RowByRowCommit() {}

    static boolean takes(List<Step> steps, Collection<Written> due) {
        Stream<String> names = Stream.concat(
                steps.stream().map(Step::name),
                due.stream().map(written -> written.table().name()));
        return steps.stream().allMatch(Step::isOfOneTable)
                && names.distinct().count() <= 1
                && (!steps.isEmpty()
                        || due.stream().noneMatch(written -> written.rows().hasDeletes()));
    }

    /** Makes the change to the table, if there is one, and writes its rows, if there are any. */
    static void run(StatementContext context, Optional<TableChange> definition, Optional<Written> rows) {
        definition.filter(TableChange::replaces).ifPresent(change -> change.checkRoom(context));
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
        Catalog.Table former = change.former().orElseThrow();
        try (var hidden = new HiddenTables(context)) {
            long id = change.creation()
                    .map(table -> hidden.create(table, former))
                    .orElseGet(() -> hidden.successorOf(former))
                    .id();
            HeldCommit.fillAndSwap(context, target(written, id), () -> {
                // After the swap, the controllers let nobody in until the old rows can no longer be read.
                context.services().client().forgetRoutes(id);
                context.cancellation().check();
                change.swapIn(id, context);
            });
        }
    }

    private static HeldCommit.Target target(Written written, long tableId) {
        return new HeldCommit.Target(
                written,
                new Table.Stored(
                        written.table().name(), tableId, written.table().schema()));
    }
}
