package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.syntax.Errors;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One CREATE TABLE, DROP TABLE or TRUNCATE in a buffered block. It is checked now, and goes to the controllers at the commit. */
final class BlockCommands {
    private final StatementContext context;
    private final ControlClient controllers;
    private final HeldDefinitions held;
    private final Catalog catalog;

    BlockCommands(StatementContext context) {
        this.context = context;
        this.controllers = new Rights(context).controllers();
        this.held = context.held().definitions();
        this.catalog = context.confirmedCatalog();
        context.markWritten();
    }

    void create(String name, TableSchema schema, boolean ifNotExists, Supplier<CompletableFuture<String>> creation) {
        if (!isInUse(catalog, name)) {
            TableDescriptor table = TableDescriptor.newBuilder()
                    .setName(name)
                    .setSchema(Messages.of(schema))
                    .setOwner(context.session().asOwner())
                    .build();
            held.putEmpty(
                    catalog,
                    table,
                    commit -> commit.session().temporaries().add(name, () -> commit.awaitChange(creation.get())));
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

    void truncate(String name) {
        held.putEmpty(
                catalog,
                catalog.requireTable(name).descriptor(),
                commit -> commit.awaitChange(controllers.truncateTable(name)));
    }

    void drop(String name, boolean ifExists) {
        if (ifExists && !isInUse(catalog, name)) {
            context.session().notice("relation \"" + name + "\" does not exist, skipping");
            return;
        }
        if (!catalog.views().readersOf(catalog.requireTable(name).name()).isEmpty()) {
            throw Errors.unsupported(
                    "dropping a table that has views inside a transaction block", "Use autocommit, and CASCADE.");
        }
        held.remove(catalog, name, commit -> {
            commit.awaitChange(controllers.dropTable(name));
            commit.session().temporaries().remove(name);
        });
    }

    static boolean isInUse(Catalog catalog, String name) {
        return catalog.table(name).isPresent() || catalog.views().named(name).isPresent();
    }
}
