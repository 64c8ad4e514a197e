package io.minitable.gateway.admin;

import io.minitable.core.Gate;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.statement.Controllers;
import io.minitable.gateway.statement.HeldBlock;
import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.HeldDefinitions.Definition;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.HeldCommit;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.PlannedTables;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The commit of a block. It checks the block's definitions and rights, and then commits its rows atomically. Until an upgrade from 0.5 is
 * finished there are no atomic commits, and only a block that {@link RowByRowCommit} takes can be committed.
 */
public final class BlockCommit {
    private final HeldBlock block;
    private final StatementContext context;
    private final Controllers controllers;
    private final Map<Long, Written> due;
    private final List<TableChange> changes = new ArrayList<>();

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
        try {
            commit.write();
        } catch (MinitableException failure) {
            // The tablets may know of another gateway's TRUNCATE or DROP before this gateway's catalog does.
            throw failure.is(SqlState.UNDEFINED_TABLE) ? TableChange.changedMeanwhile(commit.lostTable()) : failure;
        }
    }

    private void check() {
        context.session().require(block.needed(), "COMMIT");
        List<Definition> definitions = block.definitions().net();
        checkDefinitions(
                definitions,
                definitions.isEmpty()
                        ? controllers.currentCatalog(context.cancellation())
                        : context.confirmedCatalog());
        List<CreateTable> created =
                definitions.stream().flatMap(each -> each.creation().stream()).toList();
        context.session()
                .temporaries()
                .requireRoomFor(created.stream().map(CreateTable::getName).toList());
        checkRoom(created);
    }

    private void write() {
        if (!context.session().transaction().commitsAtomically() && RowByRowCommit.takes(changes, due.values())) {
            RowByRowCommit.run(
                    context, changes.stream().findFirst(), due.values().stream().findFirst());
            return;
        }
        if (!Gate.ATOMIC_COMMITS.isOpenAt(context.services().cluster().version())) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "until the upgrade is finished, a block can change only one table, and delete none of its rows",
                    "Nothing was written. CALL minitable.finish_upgrade(), or use autocommit.");
        }
        changes.stream().filter(change -> !change.erases()).forEach(this::carryOut);
        long _ = HeldCommit.commit(
                context,
                due.values().stream()
                        .filter(written ->
                                !HeldDefinitions.isHeld(written.table().id()))
                        .map(HeldCommit.Target::of)
                        .toList(),
                null);
        changes.stream().filter(TableChange::erases).forEach(this::carryOut);
    }

    private void carryOut(TableChange change) {
        RowByRowCommit.run(
                context,
                Optional.of(change),
                due.values().stream()
                        .filter(written -> change.makes(written.table().id()))
                        .findFirst());
    }

    /** The name of a table that has gone during the commit. */
    private String lostTable() {
        Catalog now = context.confirmedCatalog();
        return Stream.concat(
                        due.values().stream()
                                .map(Written::table)
                                .sorted(Comparator.comparing(
                                        table -> now.table(table.id()).isPresent()))
                                .map(Table.Stored::name),
                        changes.stream().map(change -> change.definition().name()))
                .findFirst()
                .orElseThrow();
    }

    private void checkDefinitions(List<Definition> definitions, Catalog now) {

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
}
