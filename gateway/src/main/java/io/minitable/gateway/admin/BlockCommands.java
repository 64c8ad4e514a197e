package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.control.state.BlockChanges;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CreateTable;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.syntax.Errors;
import java.util.List;
import java.util.Optional;

/** One change to a table or a view in a block. It is checked now, and goes to the controllers at the commit. */
final class BlockCommands {
    private final StatementContext context;
    private final HeldDefinitions held;
    private final Catalog stored;

    BlockCommands(StatementContext context) {
        this.context = context;
        this.held = context.held().definitions();
        this.stored = context.services().controllers().confirmedCatalog(context.cancellation());
        context.markHeld();
    }

    /** With the changes that have been held so far. */
    private Catalog catalog() {
        return held.applyTo(stored);
    }

    void create(CreateTable creation, boolean ifNotExists) {
        String name = creation.getName();
        if (!catalog().hasRelation(name)) {
            hold(CatalogChange.newBuilder().setCreateTable(creation));
        } else {
            refuseOrSkip(context, name, ifNotExists);
        }
    }

    static void refuseOrSkip(StatementContext context, String name, boolean ifNotExists) {
        if (ifNotExists) {
            context.session().notice("relation \"" + name + "\" already exists, skipping");
        } else {
            throw SqlState.DUPLICATE_TABLE.error("relation \"" + name + "\" already exists");
        }
    }

    /** The commit fails if the table has changed meanwhile, or a function that one of its defaults calls. */
    void alter(Catalog.Table table, TableSchema after, List<Integer> cascading) {
        if (remake(table, after)) {
            return;
        }

        boolean isStored = !HeldDefinitions.isHeld(table.id());
        CatalogChange.Builder change = CatalogChange.newBuilder()
                .setAlterTable(ControlClient.alteration(table, after)
                        .setTableId(isStored ? table.id() : 0)
                        .addAllCascadingColumns(cascading));
        if (BlockChanges.dropsStoredColumn(change) && context.held().hasRowsOf(table.id())) {
            throw Errors.unsupported(
                    "dropping a column of a table to which the transaction block has written", "Commit first.");
        }
        hold(change);
    }

    /** Makes a table anew with other columns, if it is the block's own and has neither rows nor views yet. Says whether it did. */
    boolean remake(Catalog.Table table, TableSchema after) {
        Optional<CreateTable> creation = held.creationOf(table.id())
                .filter(_ -> !context.held().hasRowsOf(table.id())
                        && catalog().views().readersOf(table.name()).isEmpty());
        creation.ifPresent(first -> {
            hold(CatalogChange.newBuilder().setDropTable(table.name()));
            hold(CatalogChange.newBuilder()
                    .setCreateTable(first.toBuilder().setName(table.name()).setSchema(Messages.of(after))));
        });
        return creation.isPresent();
    }

    void truncate(String name) {
        hold(CatalogChange.newBuilder()
                .setTruncateTable(
                        catalog().requireTable(name).requireNoHistory().name()));
    }

    /** Views that are made over the table later fail the commit. */
    void drop(String name, boolean ifExists, boolean cascade) {
        if (ifExists && !catalog().hasRelation(name)) {
            context.session().notice("relation \"" + name + "\" does not exist, skipping");
        } else if (cascade
                && (!catalog().views().readersOf(name).isEmpty()
                        || catalog()
                                .table(name)
                                .filter(Catalog.Table::isHistory)
                                .isPresent())) {
            hold(CatalogChange.newBuilder().setDropTableAndViews(name));
        } else {
            hold(CatalogChange.newBuilder().setDropTable(name));
        }
    }

    void hold(CatalogChange.Builder change) {
        CatalogChange step = change.build();
        held.add(step, catalog(), context.session().asOwner());
        context.held().claimDefinitions(context.services().memory());
        context.session().temporaries().requireRoomFor(held.relationNames());
        held.noteCalls(step, CallingDefault.callsOf(step, context.namespace()));
    }
}
