package io.minitable.sql.bind;

import io.minitable.core.Collation;
import io.minitable.core.ColumnType;
import io.minitable.core.SqlState;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.syntax.TypeNames;
import io.minitable.sql.tree.Relation;
import io.minitable.types.SqlType;
import java.util.List;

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

    /** A query whose rows become a table, and the collation of each of its columns. */
    public record ToSave(BoundQuery query, List<Collation> collations) {}

    /** For {@code CREATE TABLE AS}. Binding it changes no setting. */
    public static ToSave bindToSave(Query query, Namespace namespace, Parameters parameters) {
        BindContext context = new BindContext(namespace, parameters);
        BoundQuery bound = bind(query, context);
        return new ToSave(
                bound,
                bound.relation().columns().stream()
                        .map(column -> context.collations().of(column).ctype().collation())
                        .toList());
    }

    /** The collation that a column is defined with. */
    public static Collation collationOf(Statement.ColumnDefinition column) {
        if (column.collation() == null) {
            return Collation.DEFAULT;
        }
        SqlType type = sqlType(column.type());
        if (Collations.Derived.of(type).equals(Collations.Derived.NONE)) {
            throw SqlState.DATATYPE_MISMATCH.error("collations are not supported by type " + type);
        }
        return column.collation();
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
