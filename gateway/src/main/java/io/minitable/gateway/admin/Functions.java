package io.minitable.gateway.admin;

import io.minitable.core.SqlState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Views;
import io.minitable.sql.bind.FunctionBinder;
import io.minitable.sql.syntax.Statement;
import java.util.List;

/** CREATE FUNCTION and DROP FUNCTION. The catalog keeps a function among its views. */
final class Functions {
    private final StatementContext context;
    private final Rights rights;

    Functions(StatementContext context) {
        this.context = context;
        this.rights = new Rights(context);
    }

    void create(Statement.CreateFunction create) {
        rights.requireMayCreate(StatementContext.userTable(create.function()));
        ViewDescriptor function = FunctionBinder.bind(create, context.namespace());
        context.confirmedCatalog().views().named(function.getName()).ifPresent(old -> {
            if (!create.replace()) {
                throw new SqlState("42723").error("function " + function.getName() + " already exists");
            } else if (old.getFunction().getResultTypeOid()
                    != function.getFunction().getResultTypeOid()) {
                throw new SqlState("42P13").error("cannot change return type of existing function", "Drop it first.");
            }
        });
        context.awaitChange(rights.controllers().createView(function, create.replace()));
    }

    void drop(Statement.DropFunction drop) {
        String name = StatementContext.userTable(drop.function());
        Views views = context.confirmedCatalog().views();
        List<String> found = views.functionsNamed(name).stream()
                .map(ViewDescriptor::getName)
                .filter(each ->
                        drop.parameters() == null || each.equals(FunctionBinder.nameOf(name, drop.parameters())))
                .toList();
        if (found.size() > 1) {
            throw new SqlState("42725")
                    .error("function name \"" + name + "\" is not unique", "Give the types of its parameters.");
        } else if (!found.isEmpty()) {
            Views.requireUnread(
                    "function " + found.getFirst(), drop.cascade() ? List.of() : views.readersOf(found.getFirst()));
            context.awaitChange(rights.controllers().dropViews(found, drop.cascade()));
        } else if (drop.ifExists()) {
            context.session().notice("function " + name + " does not exist, skipping");
        } else {
            throw SqlState.UNDEFINED_FUNCTION.error("function " + name + " does not exist");
        }
    }
}
