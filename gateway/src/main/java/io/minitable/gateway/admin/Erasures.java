package io.minitable.gateway.admin;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CatalogChange;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.function.Function;

/** A DROP TABLE or TRUNCATE of several tables outside a block. One command erases them all, or none. */
record Erasures(StatementContext context, List<String> names) {
    /** Others may truncate or drop one of the tables again each time. */
    private static final int MAX_ATTEMPTS = 100;

    void truncate() {
        erase(false, CatalogChange.newBuilder()::setTruncateTable);
    }

    void drop(boolean ifExists, boolean cascade) {
        CatalogChange.Builder step = CatalogChange.newBuilder();
        erase(ifExists, cascade ? step::setDropTableAndViews : step::setDropTable);
        names.forEach(context.session().temporaries()::remove);
    }

    private void erase(boolean ifExists, Function<String, CatalogChange.Builder> stepFor) {
        for (int attempt = 1; ; attempt++) {
            Catalog catalog = context.confirmedCatalog();
            List<String> missing = names.stream()
                    .filter(name -> ifExists && !catalog.hasRelation(name))
                    .toList();
            BlockChange.Builder change = BlockChange.newBuilder();
            names.stream()
                    .filter(name -> !missing.contains(name))
                    .forEach(name -> change.addErasedIds(
                                    catalog.requireTable(name).id())
                            .addSteps(stepFor.apply(name).build()));
            try {
                context.awaitChange(new Rights(context).controllers().changeBlock(change.build()));
                missing.forEach(name -> context.session().notice("relation \"" + name + "\" does not exist, skipping"));
                return;
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.SERIALIZATION_FAILURE) && !failure.is(SqlState.UNDEFINED_TABLE)) {
                    throw failure;
                } else if (attempt == MAX_ATTEMPTS) {
                    throw SqlState.OVERLOADED.error(failure.getMessage(), "Nothing was done. Try again.");
                }
            }
        }
    }
}
