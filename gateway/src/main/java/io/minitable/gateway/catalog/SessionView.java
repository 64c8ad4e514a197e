package io.minitable.gateway.catalog;

import io.minitable.gateway.statement.Schema;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one statement's system tables and functions are made from. They all see one version of the catalog. */
final class SessionView {
    private final Services services;
    private final SessionState session;
    private final Cancellation cancellation;
    private @Nullable Catalog catalog;
    private @Nullable List<Listed> listed;

    SessionView(Services services, SessionState session, Cancellation cancellation) {
        this.services = services;
        this.session = session;
        this.cancellation = cancellation;
    }

    Services services() {
        return services;
    }

    SessionState session() {
        return session;
    }

    Cancellation cancellation() {
        return cancellation;
    }

    <T> T await(CompletableFuture<T> future) {
        return cancellation.await(future);
    }

    /** The newest, so that a table is listed as soon as any gateway has made it. */
    Catalog catalog() {
        if (catalog == null) {
            catalog = asSeen(services.controllers().newestCatalog(cancellation));
        }
        return catalog;
    }

    /** With the tables that the session's block has yet to create or drop. */
    Catalog asSeen(Catalog shared) {
        return session.transaction().held().definitions().applyTo(shared);
    }

    List<Listed> listed() {
        if (listed == null) {
            listed = Listed.all(catalog(), session.temporaries());
        }
        return listed;
    }

    List<Listed> stored() {
        return listed().stream().filter(Listed::isStored).toList();
    }

    /** The tables that have a primary key, and so its index and its constraint. */
    List<Listed> keyed() {
        return listed().stream().filter(Listed::hasKey).toList();
    }

    List<Schema> schemas() {
        return Stream.of(Schema.values())
                .filter(schema ->
                        schema != Schema.PG_TEMP || !session.temporaries().isEmpty())
                .toList();
    }

    /** The rows that the function adds for each table. */
    static List<@Nullable Object[]> rowsFor(List<Listed> tables, BiConsumer<Listed, List<@Nullable Object[]>> addRows) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        tables.forEach(table -> addRows.accept(table, rows));
        return rows;
    }
}
