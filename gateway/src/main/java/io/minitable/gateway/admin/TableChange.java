package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.HeldDefinitions.Definition;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a buffered block's commit does to one name: it creates, truncates or drops a table, or drops one and creates another.
 *
 * @param former the table that has the name now. Commands are refused once it has changed.
 */
record TableChange(Definition definition, Optional<Catalog.Table> former) {
    /** Fails if the catalog shows that the change would be refused, or would meet another table than its statements did. */
    static TableChange checked(Definition definition, Catalog now, StatementContext context) {
        String name = definition.name();
        var change = new TableChange(definition, now.table(name));
        if (change.former.map(Catalog.Table::id).orElse(0L) != definition.formerId()
                || now.views().named(name).isPresent()
                || (!change.truncates() && !now.views().readersOf(name).isEmpty())) {
            throw changedMeanwhile(name);
        }
        var rights = new Rights(context);
        change.former.ifPresent(_ -> rights.requireOwned(name));
        definition.creation().ifPresent(_ -> rights.requireMayCreate(name));
        return change;
    }

    private boolean truncates() {
        return definition.after().isPresent() && definition.creation().isEmpty();
    }

    boolean erases() {
        return former.isPresent();
    }

    boolean replaces() {
        return erases() && definition.after().isPresent();
    }

    /** Whether it makes the table that the block knows by this id. */
    boolean makes(long heldId) {
        return definition.after().filter(table -> table.getId() == heldId).isPresent();
    }

    /** Returns the id of the table that it has given the name to, or 0. */
    long carryOut(StatementContext context) {
        String name = definition.name();
        var id = new AtomicLong();
        ControlClient controllers = new Rights(context).controllers().tellingIds(id::set);
        erase(context, controllers);
        if (definition.after().isEmpty()) {
            context.session().temporaries().remove(name);
            return 0;
        }
        definition
                .creation()
                .ifPresent(table -> context.session()
                        .temporaries()
                        .add(name, () -> context.awaitChange(controllers.createTable(table))));
        return id.get() != 0
                ? id.get()
                : idByName(
                        context.services().cluster().catalog(),
                        name,
                        Messages.schema(definition.after().get().getSchema()));
    }

    /** Carries it out by giving the name to a table that has its new rows already. */
    void swapIn(long successorId, StatementContext context) {
        erase(context, new Rights(context).controllers().succeededBy(successorId));
    }

    private void erase(StatementContext context, ControlClient controllers) {
        String name = definition.name();
        former.ifPresent(table -> {
            // Controllers that know no ids yet do not check this.
            if (idByName(context.services().cluster().catalog(), name, table.schema()) != table.id()) {
                throw changedMeanwhile(name);
            }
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
