package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** Notes the tables and views that one attempt at a statement has named, so that it reads them only while those names mean them. */
final class UsedNames extends ForwardingNamespace {
    private final SessionState session;

    /** Without those that the session's block has made, renamed or replaced, which its commit checks. */
    private final CopyOnWriteArrayList<Table.Stored> tables = new CopyOnWriteArrayList<>();

    private final CopyOnWriteArrayList<ViewDescriptor> views = new CopyOnWriteArrayList<>();

    UsedNames(Namespace names, SessionState session) {
        super(names);
        this.session = session;
    }

    @Override
    public Optional<Table> table(Name name) {
        Optional<Table> table = super.table(name);
        if (table.orElse(null) instanceof Table.Stored stored && isShared(stored.name())) {
            tables.addIfAbsent(stored);
        }
        return table;
    }

    @Override
    public Optional<ViewDescriptor> view(Name name) {
        Optional<ViewDescriptor> view = super.view(name);
        view.filter(found -> isShared(found.getName())).ifPresent(views::addIfAbsent);
        return view;
    }

    private boolean isShared(String name) {
        return !TemporaryName.is(name)
                && !session.transaction().held().definitions().hasNamed(name);
    }

    long startOfViews() {
        return views.stream().mapToLong(ViewDescriptor::getStartMicros).max().orElse(0);
    }

    /**
     * Fails with 55000, after which the statement is bound anew, if one of the names has ended by now. Any thread may call.
     */
    void requireUnended(Catalog bound, Catalog now) {
        for (Table.Stored table : tables) {
            if (hasEnded(table, bound, now)
                    || now.table(table.id())
                            .filter(later -> hasRenamedColumn(table.schema(), later.schema()))
                            .isPresent()) {
                refuse(table.name());
            }
        }
        views.stream().filter(now::hasEnded).forEach(view -> refuse(view.getName()));
    }

    /** @param bound the catalog that the statement was bound in, or a slightly later one */
    static boolean hasEnded(Table.Stored table, Catalog bound, Catalog now) {
        return bound.table(table.id())
                .filter(then -> !hasName(then, table.name()) || now.hasEnded(then))
                .isPresent();
    }

    /** No other session can rename a temporary table, which statements know by a shorter name. */
    static boolean hasName(Catalog.Table table, String name) {
        return table.name().equals(name) || TemporaryName.is(table.name());
    }

    static MinitableException ended(String name) {
        return SqlState.UNDEFINED_TABLE.error("relation \"" + name + "\" was dropped, truncated or renamed");
    }

    private static boolean hasRenamedColumn(TableSchema before, TableSchema now) {
        return IntStream.range(
                        0, Math.min(before.columns().size(), now.columns().size()))
                .anyMatch(position -> !now.columns().get(position).dropped()
                        && !now.columns()
                                .get(position)
                                .name()
                                .equals(before.columns().get(position).name()));
    }

    private static void refuse(String relation) {
        throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                "\"" + relation + "\" was changed meanwhile", "Run the statement again.");
    }
}
