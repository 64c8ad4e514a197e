package io.minitable.gateway.admin;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.Locks;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.syntax.Name;
import java.util.List;
import java.util.Optional;

/** The locks that DDL takes on the tables that it erases, alters or renames. Those of held DDL last until its transaction ends. */
final class TableLocks {
    /** Others may replace a table again each time that its lock comes free. */
    private static final int MAX_CATALOGS_TRIED = 100;

    private TableLocks() {}

    /** Runs the statement with the locks of the tables that have these names by then. */
    static void runLocked(StatementContext context, List<Name> relations, Runnable statement) {
        Locks locks = context.held().locks();
        int before = locks.tableCount();
        int stepsBefore = context.held().definitions().steps().size();
        try {
            relations.stream()
                    .flatMap(relation -> context.findInCatalog(relation).stream())
                    .sorted()
                    .forEach(name -> lock(context, name));
            statement.run();
        } finally {
            if (context.held().definitions().steps().size() == stepsBefore) {
                locks.keepFirstTables(before);
            }
        }
    }

    private static void lock(StatementContext context, String name) {
        Locks locks = context.held().locks();
        int before = locks.tableCount();
        Optional<Catalog.Table> table = lockable(context.confirmedCatalog(), name);
        for (int attempt = 1; table.isPresent(); attempt++) {
            long id = table.get().id();
            var _ = new Rights(context).requireOwned(name);
            try {
                locks.lockTable(context, table.get());
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.UNDEFINED_TABLE)) {
                    throw failure;
                }
            }
            table = lockable(context.newestCatalog(), name);
            if (table.filter(same -> same.id() == id).isPresent()) {
                return;
            }
            locks.keepFirstTables(before);
            if (attempt == MAX_CATALOGS_TRIED) {
                throw SqlState.OVERLOADED.error(
                        "others kept replacing \"" + name + "\"", "Nothing was done. Try again.");
            }
        }
    }

    /** Empty if no other session can write to it. */
    private static Optional<Catalog.Table> lockable(Catalog catalog, String name) {
        return catalog.table(name)
                .filter(table -> !HeldDefinitions.isHeld(table.id()) && !TemporaryName.is(name) && !table.isHistory());
    }
}
