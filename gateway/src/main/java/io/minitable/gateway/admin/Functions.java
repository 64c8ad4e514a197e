package io.minitable.gateway.admin;

import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.statement.Schema;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Views;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.bind.FunctionBinder;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Statement;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** CREATE FUNCTION and DROP FUNCTION. The catalog keeps a function among its views. */
final class Functions {
    private final StatementContext context;
    private final Rights rights;

    Functions(StatementContext context) {
        this.context = context;
        this.rights = new Rights(context);
    }

    void create(Statement.CreateFunction create) {
        rights.requireMayCreate(
                StatementContext.userTable(context.session().searchPath().toCreate(create.function())));
        ViewDescriptor function = FunctionBinder.bind(create, context.namespace());
        Catalog catalog = context.confirmedCatalog();
        catalog.views()
                .named(function.getName())
                .ifPresentOrElse(
                        old -> {
                            if (!create.replace()) {
                                throw new SqlState("42723").error("function " + function.getName() + " already exists");
                            } else if (old.getFunction().getResultTypeOid()
                                    != function.getFunction().getResultTypeOid()) {
                                throw new SqlState("42P13")
                                        .error("cannot change return type of existing function", "Drop it first.");
                            }
                        },
                        () -> requireSameDefaults(catalog, function));
        // No default was checked for a replacement, and what it replaces may be dropped first.
        Catalog checked = catalog.views().named(function.getName()).isEmpty() ? catalog : Catalog.EMPTY;
        context.awaitChange(rights.controllers().createFunction(function, create.replace(), checked));
    }

    private void requireSameDefaults(Catalog catalog, ViewDescriptor function) {
        var names = new SessionNamespace(context.services(), context.session(), catalog, context.cancellation());
        // To supply a default's function is to set that default.
        CallingDefault.awaiting(function.getFunction().getName(), catalog, names)
                .forEach(each -> rights.requireOwned(each.table().name()));
        for (CallingDefault each : CallingDefault.all(catalog, names)) {
            if (each.isChangedBy(function, names)) {
                throw Errors.unsupported(
                        "a function that would take a call in " + each, "Cast the arguments of that call.");
            }
        }
    }

    void drop(Statement.DropFunction drop) {
        String name = drop.function().name();
        Catalog catalog = context.confirmedCatalog();
        List<String> found = catalog.views().functionsNamed(name).stream()
                .filter(_ -> context.session()
                        .searchPath()
                        .schemasFor(drop.function())
                        .contains(Schema.PUBLIC))
                .map(ViewDescriptor::getName)
                .filter(each ->
                        drop.parameters() == null || each.equals(FunctionBinder.nameOf(name, drop.parameters())))
                .toList();
        if (found.size() > 1) {
            throw new SqlState("42725")
                    .error("function name \"" + name + "\" is not unique", "Give the types of its parameters.");
        } else if (!found.isEmpty()) {
            Views.requireUnread(
                    "function " + found.getFirst(),
                    drop.cascade() ? List.of() : catalog.views().readersOf(found.getFirst()));
            dropDefaults(catalog, catalog.views().withReaders(found), drop.cascade());
            context.awaitChange(rights.controllers().dropViews(found, drop.cascade()));
        } else if (drop.ifExists()) {
            context.session().notice("function " + name + " does not exist, skipping");
        } else {
            throw SqlState.UNDEFINED_FUNCTION.error("function " + name + " does not exist");
        }
    }

    private void dropDefaults(Catalog catalog, Set<String> functions, boolean cascade) {
        List<CallingDefault> defaults = CallingDefault.all(catalog, context.namespace()).stream()
                .filter(each -> !Collections.disjoint(each.functions(), functions))
                .toList();
        if (!cascade && !defaults.isEmpty()) {
            throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                    "cannot drop the function because " + defaults.getFirst() + " depends on it",
                    "Use DROP ... CASCADE to drop the dependent objects too.");
        }
        functions.forEach(rights::requireOwned);
        defaults.forEach(each -> rights.requireOwned(each.table().name()));
        Map<Catalog.Table, TableSchema> altered = new LinkedHashMap<>();
        for (CallingDefault each : defaults) {
            altered.put(
                    each.table(),
                    new ColumnChanges(context)
                            .apply(
                                    altered.getOrDefault(
                                            each.table(), each.table().schema()),
                                    new Statement.SetDefault(each.column().name(), Defaults.NONE)));
            context.session().notice("drop cascades to " + each);
        }
        altered.forEach(
                (table, schema) -> context.awaitChange(rights.controllers().alterTable(table, schema, List.of())));
    }
}
