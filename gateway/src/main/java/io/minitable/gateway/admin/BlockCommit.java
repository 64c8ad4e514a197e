package io.minitable.gateway.admin;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.statement.CommitOrder;
import io.minitable.gateway.statement.Controllers;
import io.minitable.gateway.statement.HeldBlock;
import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.HeldDefinitions.Definition;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.PlannedTables;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The commit of a buffered block. It is not atomic, so it goes in an order in which a failure does the least harm:
 *
 * <ol>
 *   <li>It checks all that can be checked, and fills the {@link Successors} of the tables that it reloads. A failure up to here changes
 *       nothing, and one after the next change is 40003.
 *   <li>It makes the new tables that stay empty.
 *   <li>It writes and erases in the block's {@link CommitOrder}. Any other new table is made just before its rows.
 * </ol>
 */
public final class BlockCommit {
    private final HeldBlock block;
    private final Controllers controllers;
    private final Map<Long, Written> due;

    /** Those that have yet to be carried out. */
    private final List<TableChange> changes = new ArrayList<>();

    private StatementContext context;
    private long chargedBytes;

    private BlockCommit(HeldBlock block, StatementContext context) {
        this.block = block;
        this.context = context;
        this.controllers = context.services().controllers();
        this.due = block.due();
    }

    /** The context must be outside any block. */
    public static void run(HeldBlock block, StatementContext context) {
        context.markUnrepeatable();
        var commit = new BlockCommit(block, context);
        try (Successors successors = new Successors(context)) {
            commit.prepare(successors);
            commit.write(successors);
        }
    }

    private void prepare(Successors successors) {
        context.session().require(block.needed(), "COMMIT");
        List<Definition> definitions = block.definitions().net();
        Catalog before =
                definitions.isEmpty() ? controllers.currentCatalog(context.cancellation()) : context.confirmedCatalog();
        checkDefinitions(definitions, before);
        List<CreateTable> created =
                definitions.stream().flatMap(each -> each.creation().stream()).toList();
        context.session()
                .temporaries()
                .requireRoomFor(created.stream().map(CreateTable::getName).toList());
        checkRoom(created);
        // Filling can take long, so the conditions on other tables' rows are tested after it.
        for (Written written : due.values()) {
            if (HeldDefinitions.isHeld(written.table().id()) && successors.canServe(makerOf(written.table()))) {
                checkRows(written);
                onTable(written, () -> successors.fill(makerOf(written.table()), written));
            }
        }
        due.values().stream()
                .filter(written -> successors.holding(written).isEmpty())
                .forEach(written -> onTable(written, () -> checkRows(written)));
        Catalog after = context.services().cluster().catalog();
        if (after.version() != before.version()) {
            checkDefinitions(definitions, after);
        }
    }

    private void checkRows(Written written) {
        long bytes = block.prepare(context, written);
        if (context.session().isChargedFor(written.table().name())) {
            chargedBytes += bytes;
            context.session().temporaries().requireRoomForBytes(chargedBytes);
        }
    }

    private void checkDefinitions(List<Definition> definitions, Catalog now) {
        changes.clear();
        definitions.forEach(definition -> changes.add(TableChange.checked(definition, now, context)));
        definitions.forEach(definition -> definition.creation().ifPresent(creation -> requireSameCalls(creation, now)));
        for (Written written : due.values()) {
            Table.Stored table = written.table();
            controllers.requireOutcomesIn(now, table.name(), context.cancellation());
            if (!HeldDefinitions.isHeld(table.id())) {
                requireUnchanged(table, table.id(), now);
            } else if (makerOf(table).definition().creation().isEmpty()) {
                requireUnchanged(table, makerOf(table).definition().formerId(), now);
            }
        }
    }

    private void requireSameCalls(CreateTable creation, Catalog now) {
        var names = new SessionNamespace(context.services(), context.session(), now, context.cancellation());
        if (!CallingDefault.callsOf(creation, names).equals(block.definitions().callsOf(creation))) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "a function that a default of \"" + creation.getName()
                            + "\" calls was dropped or overloaded while this block was open",
                    "Run the transaction again.");
        }
    }

    private static void requireUnchanged(Table.Stored table, long id, Catalog now) {
        if (TableChange.idByName(now, table.name(), table.schema()) != id) {
            throw TableChange.changedMeanwhile(table.name());
        }
    }

    private TableChange makerOf(Table.Stored table) {
        return changes.stream()
                .filter(change -> change.makes(table.id()))
                .findFirst()
                .orElseThrow();
    }

    private void checkRoom(List<CreateTable> created) {
        PlannedTables planned = PlannedTables.newBuilder()
                .addAllCreated(created)
                .addAllReplacedIds(changes.stream()
                        .filter(TableChange::replaces)
                        .map(change -> change.definition().formerId())
                        .toList())
                .build();
        if (planned.equals(PlannedTables.getDefaultInstance())) {
            return;
        }
        CompletableFuture<String> answer = controllers.commands().checkRoom(planned);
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

    private void write(Successors successors) {
        List<CommitOrder.Action> actions = block.actions(context);
        carryOutAll(change -> !change.erases() && due.keySet().stream().noneMatch(change::makes));
        context.cancellation().check();
        if (changes.stream().anyMatch(TableChange::erases)
                || due.values().stream()
                        .anyMatch(written ->
                                written.rows().removesRows() || written.rows().replacesRows())) {
            // No cancel or time limit may part an erasure from the writes that replace its rows, or vouch for it.
            context = new StatementContext(
                    context.services(), context.session(), context.namespace(), new Cancellation());
        }
        for (CommitOrder.Action action : actions) {
            switch (action) {
                case CommitOrder.Send(long tableId, long round) -> {
                    Written written = requireNonNull(due.get(tableId));
                    successors
                            .holding(written)
                            .ifPresentOrElse(
                                    id -> swapIn(written, id), () -> onTable(written, () -> write(written, round)));
                }
                case CommitOrder.Remove(long tableId, long round) -> {
                    Written written = requireNonNull(due.get(tableId));
                    onTable(written, () -> written.rows().sendRemovals(context, written.table(), round));
                }
                case CommitOrder.Erase(String table) ->
                    carryOutAll(change ->
                            change.erases() && change.definition().name().equals(table));
            }
        }
    }

    /** The name's watermark has passed the times of the filling without its rows, so they get later ones. */
    private void swapIn(Written written, long successorId) {
        TableChange maker = makerOf(written.table());
        changes.remove(maker);
        maker.swapIn(successorId, context);
        Table.Stored table = written.table();
        try {
            written.rows().restamp(context, new Table.Stored(table.name(), successorId, table.schema()));
        } catch (MinitableException failure) {
            // Another session may erase the table as soon as it has the name.
            if (!failure.is(SqlState.UNDEFINED_TABLE)) {
                throw failure;
            }
        }
    }

    private void write(Written written, long round) {
        Table.Stored table = written.table();
        if (!HeldDefinitions.isHeld(table.id())) {
            requireUnchanged(table, table.id(), context.services().cluster().catalog());
            written.rows().send(context, table, round);
            return;
        }
        TableChange maker = makerOf(table);
        changes.remove(maker);
        long id = carryOut(maker);
        written.rows().send(context, new Table.Stored(table.name(), id, table.schema()), round);
    }

    private void carryOutAll(Predicate<TableChange> which) {
        for (TableChange change : changes) {
            if (which.test(change)) {
                long _ = carryOut(change);
            }
        }
    }

    private long carryOut(TableChange change) {
        context.cancellation().check();
        return change.carryOut(context);
    }

    /** The tablets may know of another gateway's TRUNCATE or DROP before this gateway's catalog does. */
    private static void onTable(Written written, Runnable work) {
        try {
            work.run();
        } catch (MinitableException failure) {
            throw failure.is(SqlState.UNDEFINED_TABLE)
                    ? TableChange.changedMeanwhile(written.table().name())
                    : failure;
        }
    }
}
