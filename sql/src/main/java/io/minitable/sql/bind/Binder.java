package io.minitable.sql.bind;

import io.minitable.core.ColumnType;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.syntax.TypeNames;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;

/** The entry to the binder. */
public final class Binder {
    private Binder() {}

    public static BoundQuery bindQuery(Query query, Namespace namespace, Parameters parameters) {
        BindContext context = new BindContext(namespace, parameters);
        context.effects().allowIn(query, namespace);
        return bind(query, context);
    }

    /** Binding it changes no setting. */
    public static BoundQuery bindToExplain(Query query, Namespace namespace, Parameters parameters) {
        return bind(query, new BindContext(namespace, parameters));
    }

    /** For {@code CREATE TABLE AS}. Binding it changes no setting. */
    public static BoundQuery bindToSave(Query query, Namespace namespace, Parameters parameters) {
        BindContext context = new BindContext(namespace, parameters);
        BoundQuery bound = bind(query, context);
        for (Variable column : bound.relation().columns()) {
            if (context.collations().isCollated(column)) {
                throw Errors.unsupported(
                        "saving column \"" + column.name() + "\" with a collation",
                        "Add COLLATE \"default\" to it, and repeat its collation in queries.");
            }
        }
        return bound;
    }

    private static BoundQuery bind(Query query, BindContext context) {
        Output output = new QueryBinder(context).bind(query, Scope.EMPTY);
        Relation relation = output.mapValues(context::forClient).project(context);
        return new BoundQuery(relation, context.parameterTypes(), context.variables());
    }

    public static BoundWrite bindWrite(Statement.Write write, Namespace namespace, Parameters parameters) {
        return new WriteBinder(new BindContext(namespace, parameters), write).bind();
    }

    public static ColumnType columnType(TypeName name) {
        return TypeNames.columnType(name);
    }

    public static SqlType sqlType(TypeName name) {
        return TypeNames.resolve(name);
    }
}
