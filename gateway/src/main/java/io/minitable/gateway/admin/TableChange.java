package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.HeldDefinitions.Step;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.PlannedTables;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the steps of a block come to, if all are on one name: it creates, truncates or drops a table, or drops one and creates another. This
 * is how a {@link RowByRowCommit} makes them, with one ordinary command after another.
 *
 * @param former the table that has the name now. Commands are refused once it has changed.
 * @param leavesTable whether the name has a table afterwards
 * @param creation what makes that table, unless it is the former one, truncated
 */
record TableChange(String name, Optional<Catalog.Table> former, boolean leavesTable, Optional<CreateTable> creation) {
    /** Empty if the steps come to nothing. Fails if the catalog shows that the change would be refused. */
    static Optional<TableChange> of(List<Step> steps, Catalog now, StatementContext context) {
        if (steps.isEmpty()
                || (steps.getFirst().tableId() == 0 && steps.getLast().made().isEmpty())) {
            return Optional.empty();
        }
        String name = steps.getFirst().name();
        boolean leavesTable = steps.getLast().made().isPresent();
        var change = new TableChange(
                name,
                now.table(name),
                leavesTable,
                steps.reversed().stream()
                        .map(Step::change)
                        .filter(step -> leavesTable && step.hasCreateTable())
                        .map(CatalogChange::getCreateTable)
                        .findFirst());
        if (change.former.map(Catalog.Table::id).orElse(0L) != steps.getFirst().tableId()
                || now.views().named(name).isPresent()
                || (!change.truncates() && !now.views().readersOf(name).isEmpty())) {
            throw changedMeanwhile(name);
        }
        var rights = new Rights(context);
        change.former.ifPresent(_ -> rights.requireOwned(name));
        change.creation.ifPresent(_ -> rights.requireMayCreate(name));
        return Optional.of(change);
    }

    private boolean truncates() {
        return leavesTable && creation.isEmpty();
    }

    boolean replaces() {
        return former.isPresent() && leavesTable;
    }

    /** Meets the obstacles that the new table would, before the old one is erased. */
    void checkRoom(StatementContext context) {
        PlannedTables.Builder planned =
                PlannedTables.newBuilder().addReplacedIds(former.orElseThrow().id());
        creation.ifPresent(planned::addCreated);
        CompletableFuture<String> answer =
                context.services().controllers().commands().checkRoom(planned.build());
        try {
            var _ = context.cancellation().await(answer);
        } catch (MinitableException failure) {
            answer.cancel(false);
            throw failure.is(SqlState.OUTCOME_UNKNOWN)
                    ? SqlState.UNAVAILABLE.error(
                            "the controllers cannot be reached", "Nothing was done. Run the transaction again.")
                    : failure;
        }
    }

    /** Returns the id of the table that it has given the name to, if there is one. */
    long carryOut(StatementContext context) {
        var id = new AtomicLong();
        ControlClient controllers = new Rights(context).controllers().tellingIds(id::set);
        context.session().temporaries().change(Map.of(name, leavesTable), () -> {
            erase(context, controllers);
            try {
                creation.ifPresent(table -> context.awaitChange(controllers.createTable(table)));
            } catch (MinitableException failure) {
                throw failure.is(SqlState.DUPLICATE_TABLE) ? changedMeanwhile(name) : failure;
            }
        });
        return id.get();
    }

    /** Carries it out by giving the name to a table that has its new rows already. */
    void swapIn(long successorId, StatementContext context) {
        erase(context, new Rights(context).controllers().succeededBy(successorId));
    }

    private void erase(StatementContext context, ControlClient controllers) {
        former.ifPresent(table -> {
            ControlClient meant = controllers.meaning(table);
            context.awaitChange(truncates() ? meant.truncateTable(name) : meant.dropTable(name));
        });
    }

    /** Fails unless the name means a table with these columns. */
    static long idByName(Catalog catalog, String name, TableSchema schema) {
        return catalog.table(name)
                .filter(table -> Messages.of(table.schema()).equals(Messages.of(schema)))
                .orElseThrow(() -> changedMeanwhile(name))
                .id();
    }

    static MinitableException changedMeanwhile(String table) {
        return SqlState.SERIALIZATION_FAILURE.error(
                "\"" + table + "\" was created, altered, truncated, dropped or given a view while this block was open",
                "Run the transaction again.");
    }
}
