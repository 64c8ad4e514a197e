package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CreateTable;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;

/** One change to a table or a view in a block. It is checked now, and goes to the controllers at the commit. */
final class BlockCommands {
    private final StatementContext context;
    private final HeldDefinitions held;
    private final Catalog catalog;

    BlockCommands(StatementContext context) {
        this.context = context;
        this.held = context.held().definitions();
        this.catalog = context.confirmedCatalog();
        context.markHeld();
    }

    void create(CreateTable creation, boolean ifNotExists) {
        String name = creation.getName();
        if (!catalog.hasRelation(name)) {
            hold(CatalogChange.newBuilder().setCreateTable(creation));
            held.noteCalls(creation, CallingDefault.callsOf(creation, context.namespace()));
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
    void addColumns(Catalog.Table table, TableSchema after) {
        CreateTable like = ControlClient.creation(table.name(), after, List.of(), List.of());
        List<String> calls = CallingDefault.callsOf(like, context.namespace());
        context.session().transaction().holdAlteration(commit -> {
            Catalog now = commit.confirmedCatalog();
            var names = new SessionNamespace(commit.services(), commit.session(), now, commit.cancellation());
            if (TableChange.idByName(now, table.name(), table.schema()) != table.id()
                    || !CallingDefault.callsOf(like, names).equals(calls)) {
                throw TableChange.changedMeanwhile(table.name());
            }
            var rights = new Rights(commit);
            try {
                new OldKeys(commit, now.requireTable(rights.requireOwned(table.name())), after)
                        .checkAndAlter(rights.controllers(), List.of());
            } catch (MinitableException refusal) {
                boolean hasLostRace = refusal.is(SqlState.NOT_IN_PREREQUISITE_STATE)
                        && TableChange.idByName(commit.newestCatalog(), table.name(), table.schema()) != table.id();
                throw hasLostRace ? TableChange.changedMeanwhile(table.name()) : refusal;
            }
        });
    }

    void truncate(String name) {
        hold(CatalogChange.newBuilder()
                .setTruncateTable(catalog.requireTable(name).requireNoHistory().name()));
    }

    /** Views that are made over the table later fail the commit, unless some were dropped with it. */
    void drop(String name, boolean ifExists, boolean cascade) {
        if (ifExists && !catalog.hasRelation(name)) {
            context.session().notice("relation \"" + name + "\" does not exist, skipping");
        } else if (cascade
                && (!catalog.views().readersOf(name).isEmpty()
                        || catalog.table(name).filter(Catalog.Table::isHistory).isPresent())) {
            hold(CatalogChange.newBuilder().setDropTableAndViews(name));
        } else {
            hold(CatalogChange.newBuilder().setDropTable(name));
        }
    }

    void hold(CatalogChange.Builder change) {
        held.add(change.build(), catalog, context.session().asOwner());
    }
}
