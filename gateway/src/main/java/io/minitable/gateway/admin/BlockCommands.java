package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.syntax.Errors;
import java.util.List;
import java.util.Optional;

/** One CREATE TABLE, DROP TABLE, TRUNCATE or ADD COLUMN in a buffered block. It is checked now, and goes to the controllers at the commit. */
final class BlockCommands {
    private final StatementContext context;
    private final HeldDefinitions held;
    private final Catalog catalog;

    BlockCommands(StatementContext context) {
        this.context = context;
        this.held = context.held().definitions();
        this.catalog = context.confirmedCatalog();
        context.markWritten();
    }

    void create(CreateTable creation, boolean ifNotExists) {
        String name = creation.getName();
        if (!catalog.hasRelation(name)) {
            TableDescriptor table = TableDescriptor.newBuilder()
                    .setName(name)
                    .setSchema(creation.getSchema())
                    .setOwner(context.session().asOwner())
                    .build();
            held.putEmpty(catalog, table, Optional.of(creation));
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
        held.putEmpty(catalog, catalog.requireTable(name).descriptor(), Optional.empty());
    }

    void drop(String name, boolean ifExists) {
        if (ifExists && !catalog.hasRelation(name)) {
            context.session().notice("relation \"" + name + "\" does not exist, skipping");
            return;
        }
        if (!catalog.views().readersOf(catalog.requireTable(name).name()).isEmpty()) {
            throw Errors.unsupported(
                    "dropping a table that has views inside a transaction block", "Use autocommit, and CASCADE.");
        }
        held.remove(catalog, name);
    }
}
