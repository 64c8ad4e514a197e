package io.minitable.gateway.admin;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Column;
import io.minitable.core.MinitableException;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.parse.Parser;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A column's default that calls users' functions. Only its text is stored, so no change to functions may give that another meaning. */
record CallingDefault(Catalog.Table table, Column column, List<String> functions) {
    static List<CallingDefault> all(Catalog catalog, Namespace namespace) {
        return computed(catalog, namespace)
                .filter(each -> !each.functions().isEmpty())
                .toList();
    }

    /** Those that call this name and find no function, as while a restore has yet to bring it, or after release 0.4 dropped it. */
    static List<CallingDefault> awaiting(String function, Catalog catalog, Namespace namespace) {
        return computed(catalog, namespace)
                .filter(each -> each.functions().isEmpty()
                        && Parser.calledNames(requireNonNull(each.column().defaultSql()))
                                .contains(function))
                .toList();
    }

    private static Stream<CallingDefault> computed(Catalog catalog, Namespace namespace) {
        return catalog.tables().stream()
                .flatMap(table -> table.schema().columns().stream()
                        .filter(column -> !column.dropped() && column.defaultSql() != null)
                        .map(column -> new CallingDefault(table, column, calls(column, namespace, Optional.empty()))));
    }

    /** The functions that the defaults of a table call, once this change has made or altered it. Other changes have none. */
    static List<String> callsOf(CatalogChange change, Namespace namespace) {
        SchemaDescriptor schema = change.hasCreateTable()
                ? change.getCreateTable().getSchema()
                : change.getAlterTable().getAfter();
        return schema.getColumnsList().stream()
                .map(Messages::column)
                .filter(column -> column.defaultSql() != null)
                .flatMap(column -> calls(column, namespace, Optional.empty()).stream())
                .toList();
    }

    boolean isChangedBy(ViewDescriptor newFunction, Namespace namespace) {
        return !calls(column, namespace, Optional.of(newFunction)).equals(functions);
    }

    /** None if it cannot be bound, as when a call is ambiguous. */
    private static List<String> calls(Column column, Namespace namespace, Optional<ViewDescriptor> supposed) {
        try {
            return Defaults.calls(column, namespace, supposed);
        } catch (MinitableException _) {
            return List.of();
        }
    }

    @Override
    public String toString() {
        return "the default of column \"" + column.name() + "\" of table \"" + table.name() + "\"";
    }
}
