package io.minitable.gateway.admin;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Gate;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.statement.Controllers;
import io.minitable.gateway.statement.HeldBlock;
import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.HeldDefinitions.Step;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.HeldCommit;
import io.minitable.protocol.AlterTable;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Table;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The commit of a transaction. It checks that its tables and rights are still what its statements saw, and then commits its definitions and rows atomically. */
public final class BlockCommit {
    private final StatementContext context;
    private final HeldBlock block;
    private final HeldDefinitions definitions;
    private final List<Step> steps;
    private final Collection<Written> due;

    /** By id, the stored tables that the block uses, each with the name that it had before the block. */
    private final Map<Long, String> formerNames = new HashMap<>();

    private BlockCommit(HeldBlock block, StatementContext context) {
        this.context = context;
        this.block = block;
        this.definitions = block.definitions();
        this.steps = definitions.steps();
        this.due = block.due().values();
        steps.forEach(step -> formerNames.putIfAbsent(step.tableId(), step.name()));
        due.forEach(written ->
                formerNames.putIfAbsent(written.table().id(), written.table().name()));
        formerNames.keySet().removeIf(id -> id == 0 || HeldDefinitions.isHeld(id));
    }

    /** Returns the timestamp of its rows, or 0 if they have no single one. The context must be outside any block. */
    public static long run(HeldBlock block, StatementContext context) {
        context.markUnrepeatable();
        context.session().require(block.needed(), "COMMIT");
        var commit = new BlockCommit(block, context);
        try {
            return commit.write(commit.checkedCatalog());
        } catch (MinitableException failure) {
            // The tablets may know of another gateway's TRUNCATE or DROP before this gateway's catalog does.
            throw failure.is(SqlState.UNDEFINED_TABLE) ? block.changedMeanwhile(commit.lostTable()) : failure;
        }
    }

    /** The same for a query string or a pipeline. */
    public static long runImplicit(HeldBlock block, StatementContext context) {
        return HeldCommit.commitImplicit(() -> run(block, context));
    }

    private Catalog checkedCatalog() {
        Controllers controllers = context.services().controllers();
        Catalog now = steps.isEmpty() ? controllers.currentCatalog(context.cancellation()) : context.confirmedCatalog();
        formerNames.forEach((id, name) -> {
            controllers.requireOutcomesIn(now, name, context.cancellation());
            if (now.table(name).filter(table -> table.id() == id).isEmpty()) {
                throw block.changedMeanwhile(name);
            }
        });
        for (Written written : due) {
            Table.Stored table = written.table();
            now.table(definitions.storedIdOf(table.id()))
                    .filter(stored -> !Messages.of(stored.schema()).equals(Messages.of(table.schema())))
                    .ifPresent(altered -> {
                        throw block.changedMeanwhile(altered.name());
                    });
        }
        requireSameCalls(now);
        return now;
    }

    private void requireSameCalls(Catalog now) {
        var names = new SessionNamespace(context.services(), context.session(), now, context.cancellation());
        for (Step step : steps) {
            if (!CallingDefault.callsOf(step.change(), names).equals(definitions.callsOf(step.change()))) {
                throw SqlState.SERIALIZATION_FAILURE.error(
                        "a function that a default of \"" + step.name()
                                + "\" calls was dropped or overloaded while this block was open",
                        "Run the transaction again.");
            }
        }
    }

    private long write(Catalog now) {
        if (steps.isEmpty()) {
            return HeldCommit.commit(
                    context,
                    block.locks(),
                    due.stream().map(HeldCommit.Target::of).toList(),
                    null);
        } else if (due.isEmpty()
                && steps.size() == 1
                && steps.getFirst().change().hasAlterTable()) {
            alterAlone(steps.getFirst().change().getAlterTable(), now);
            return 0;
        }
        if (!Gate.NAME_INTERVALS.isOpenAt(now.clusterVersion())) {
            requireNoRowsBesideSwap(now);
        }
        requireAlterable(now);
        try (var hidden = new HiddenTables(context)) {
            var commit = new DefinitionsCommit(context, block, due, hidden);
            commit.prepare(now);
            // From here on the hidden tables keep those functions from being changed.
            requireSameCalls(context.services().cluster().catalog());
            return commit.commit();
        }
    }

    /** As outside a block, so that it may check the table's keys. */
    private void alterAlone(AlterTable alter, Catalog now) {
        String name = alter.getTable();
        TableSchema before = Messages.schema(alter.getBefore());
        long id = block.idByName(now, name, before);
        var rights = new Rights(context);
        try {
            new OldKeys(context, now.requireTable(rights.requireOwned(name)), Messages.schema(alter.getAfter()))
                    .checkAndAlter(rights.controllers(), block.locks(), alter.getCascadingColumnsList());
        } catch (MinitableException refusal) {
            boolean hasLostRace = refusal.is(SqlState.NOT_IN_PREREQUISITE_STATE)
                    && block.idByName(context.newestCatalog(), name, before) != id;
            throw hasLostRace ? block.changedMeanwhile(name) : refusal;
        }
    }

    /** The controllers compare a stored table with what the commit has seen of it, and this compares that with what the block has. */
    private void requireAlterable(Catalog now) {
        Set<Long> compared = new HashSet<>();
        for (Step step : steps) {
            if (step.change().hasAlterTable()) {
                AlterTable alter = step.change().getAlterTable();
                TableSchema before = Messages.schema(alter.getBefore());
                long storedId = definitions.storedIdOf(step.tableId());
                if (storedId != 0 && compared.add(storedId)) {
                    long _ = block.idByName(now, requireNonNull(formerNames.get(storedId)), before);
                }
                if (!OldKeys.doubtful(before, Messages.schema(alter.getAfter())).isEmpty()) {
                    throw Errors.unsupported(
                            "adding a generated column that needs a scan of \"" + step.name()
                                    + "\", beside other changes in its block",
                            "Nothing was written. Commit it by itself.");
                }
            }
        }
    }

    /**
     * Until an upgrade from 0.6 is finished, a table that has only lost its name, and a view that is replaced, go on serving the statements
     * that were bound before. If the name has a new meaning, those would read the old one beside the block's rows in another table.
     */
    private void requireNoRowsBesideSwap(Catalog now) {
        Catalog after = definitions.applyTo(now);
        Stream<String> ofTables = formerNames.entrySet().stream()
                .filter(former -> after.table(former.getKey())
                        .filter(table -> !table.name().equals(former.getValue()))
                        .isPresent())
                .map(Map.Entry::getValue);
        Stream<String> ofViews = now.views().all().stream()
                .filter(view -> after.views()
                        .named(view.getName())
                        .filter(kept -> kept.getOrdinal() == view.getOrdinal()
                                && kept.getSql().equals(view.getSql()))
                        .isEmpty())
                .map(ViewDescriptor::getName);
        boolean writesStoredTable = due.stream()
                .anyMatch(written -> !HeldDefinitions.isHeld(written.table().id()));
        if (writesStoredTable
                && Stream.concat(ofTables, ofViews)
                        .anyMatch(name -> !TemporaryName.is(name) && after.hasRelation(name))) {
            throw Errors.unsupported(
                    "a block that replaces a view, or a table by renames, and also writes to a table that it has not made or emptied",
                    "Nothing was written. CALL minitable.finish_upgrade(), or commit the rows separately.");
        }
    }

    /** The name of a table that has gone during the commit. */
    private String lostTable() {
        Catalog now = context.confirmedCatalog();
        return Stream.concat(
                        formerNames.entrySet().stream()
                                .sorted(Comparator.comparing(
                                        former -> now.table(former.getKey()).isPresent()))
                                .map(Map.Entry::getValue),
                        steps.stream().map(Step::name))
                .findFirst()
                .orElseThrow();
    }
}
