package io.minitable.gateway.admin;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.Controllers;
import io.minitable.gateway.statement.HeldBlock;
import io.minitable.gateway.statement.HeldBlock.Step;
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
 *   <li>It checks all that can be checked. A failure up to here changes nothing, and one after the next change is 40003.
 *   <li>It makes the tables that stay empty, and writes the rows, {@linkplain HeldBlock round by round}. A table that is new, or takes the
 *       place of another, is made just before its rows.
 *   <li>It erases: first rows, and then the tables that get no new ones.
 * </ol>
 */
public final class BlockCommit {
    private final HeldBlock block;
    private final StatementContext context;
    private final Controllers controllers;
    private final Map<Long, Written> due;

    /** Those that have yet to be carried out. */
    private final List<TableChange> changes = new ArrayList<>();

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
        commit.check();
        commit.write();
    }

    private void check() {
        context.session().require(block.needed(), "COMMIT");
        List<Definition> definitions = block.definitions().net();
        Catalog before =
                definitions.isEmpty() ? controllers.currentCatalog(context.cancellation()) : context.confirmedCatalog();
        checkDefinitions(definitions, before);
        due.values().forEach(written -> onTable(written, () -> checkRows(written)));
        List<CreateTable> created =
                definitions.stream().flatMap(each -> each.creation().stream()).toList();
        context.session()
                .temporaries()
                .requireRoomFor(created.stream().map(CreateTable::getName).toList());
        checkRoom(created);
        // Reading the rows can take long.
        Catalog after = context.services().cluster().catalog();
        if (after.version() != before.version()) {
            checkDefinitions(definitions, after);
        }
    }

    private void checkRows(Written written) {
        long bytes = written.rows().prepare(context, written.table());
        if (context.session().isChargedFor(written.table().name())) {
            chargedBytes += bytes;
            context.session().temporaries().requireRoomForBytes(chargedBytes);
        }
    }

    private void checkDefinitions(List<Definition> definitions, Catalog now) {
        changes.clear();
        definitions.forEach(definition -> changes.add(TableChange.checked(definition, now, context)));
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

    private void write() {
        carryOut(change -> !change.erases() && due.keySet().stream().noneMatch(change::makes));
        List<Step> steps = block.steps();
        int early = steps.size() - (!steps.isEmpty() && onlyUpdates(steps.getLast()) ? 1 : 0);
        write(steps.subList(0, early));
        due.values().forEach(written -> onTable(written, () -> written.rows().sendRemovals(context, written.table())));
        write(steps.subList(early, steps.size()));
        carryOut(TableChange::erases);
    }

    /** Such a last step holds no copy of a deleted row, and may be a loader's checkpoint, so it follows the deletes. */
    private boolean onlyUpdates(Step step) {
        Written written = due.get(step.tableId());
        return written != null
                && !HeldDefinitions.isHeld(step.tableId())
                && written.rows().onlyUpdates(step.round());
    }

    private void write(List<Step> steps) {
        for (Step step : steps) {
            Written written = due.get(step.tableId());
            if (written != null) {
                onTable(written, () -> write(written, step.round()));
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
        StatementContext filling = contextFor(maker);
        long id = maker.carryOut(filling);
        written.rows().send(filling, new Table.Stored(table.name(), id, table.schema()), round);
        // Tablets take these rows whatever has been dropped since, so the loss of a column's values is told here.
        controllers
                .currentCatalog(filling.cancellation())
                .table(id)
                .ifPresent(now -> table.schema().requireUndropped(_ -> true, now.schema()));
    }

    private void carryOut(Predicate<TableChange> which) {
        for (TableChange change : changes) {
            if (which.test(change)) {
                long _ = change.carryOut(contextFor(change));
            }
        }
    }

    /** Once a table may be gone, no cancel or time limit keeps out the one that replaces it, or its rows. */
    private StatementContext contextFor(TableChange change) {
        context.cancellation().check();
        return change.replaces()
                ? new StatementContext(context.services(), context.session(), context.namespace(), new Cancellation())
                : context;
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
