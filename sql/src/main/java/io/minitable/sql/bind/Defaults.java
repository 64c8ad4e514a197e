package io.minitable.sql.bind;

import com.google.common.base.CharMatcher;
import io.minitable.core.Column;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.FromItem;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The values that columns take where a write gives none. */
public final class Defaults {
    /** The expression of a column that has no default. */
    public static final String NONE = "NULL";

    private Defaults() {}

    static Scalar bind(BindContext context, Column column) {
        return context.relations().withinDefault(() -> bindOnPath(context, column));
    }

    /** As the session that declares it sees functions. */
    static Scalar bindOnPath(BindContext context, Column column) {
        if (column.defaultSql() == null) {
            return new Scalar.Constant(column.dropped() ? null : column.defaultValue(), SqlType.of(column.type()));
        }
        return context.relations()
                .bindStored(
                        column.defaultSql(),
                        sql -> WriteBinder.assigned(
                                context,
                                column,
                                new ExpressionBinder(context, Scope.EMPTY)
                                        .plain("DEFAULT", Parser.parseExpression(sql))));
    }

    /** The catalog's names of the functions that the default calls, or would call if one more were made. */
    public static List<String> calls(Column column, Namespace namespace, Optional<ViewDescriptor> supposed) {
        var context = new BindContext(namespace, Parameters.toDescribe(List.of()));
        supposed.ifPresent(context.relations()::suppose);
        context.relations().startRecording();
        var _ = bind(context, column);
        return context.relations().recorded().stream()
                .map(ViewDescriptor.Source::getName)
                .toList();
    }

    /** Checks a new default, and tells whether it can differ among the rows of one statement, as {@code random()} does. */
    public static boolean isVolatile(Column column, Namespace namespace) {
        BindContext context = new BindContext(namespace, Parameters.NONE);
        try {
            Scalar value = bind(context, column);
            if (Scalars.contains(value, Scalar.Subquery.class::isInstance)) {
                throw Errors.unsupported("a subquery in a DEFAULT expression");
            }
            return Scalars.isVolatile(value);
        } catch (MinitableException failure) {
            throw failure.is(SqlState.UNDEFINED_COLUMN)
                    ? Errors.unsupported("a column in a DEFAULT expression")
                    : failure;
        }
    }

    /** A query with one column, whose rows are the defaults of so many new rows. */
    public static BoundQuery query(Column column, Namespace namespace, int rowCount) {
        BindContext context = new BindContext(namespace, Parameters.NONE);
        var series = Expression.Call.of(
                "generate_series", Expression.Literal.number(1), Expression.Literal.number(rowCount));
        Relation rows = new FromBinder(context, Scope.EMPTY)
                .bind(rowCount == 1 ? List.of() : List.of(new FromItem.FunctionRows(series, false)))
                .output()
                .relation();
        return new BoundQuery(
                new Relation.Project(rows, List.of(context.variables().bind(column.name(), bind(context, column)))),
                List.of(),
                context.variables());
    }

    /** The default as an expression, if there is one. */
    public static @Nullable String sqlOf(Column column) {
        String sql = column.defaultSql() == null ? literal(column, column.defaultValue()) : column.defaultSql();
        return sql.equals(NONE) ? null : sql;
    }

    /** An expression that gives the column this value in any session. */
    public static String literal(Column column, @Nullable Object value) {
        if (value == null || value instanceof Boolean) {
            return value == null ? NONE : value.toString();
        }
        PgType type = PgType.of(column.type());
        String written = TextValues.format(type, value, ZoneOffset.UTC);
        String text = type == PgType.BPCHAR ? CharMatcher.is(' ').trimTrailingFrom(written) : written;
        // A cast to "character" would keep only one.
        return value instanceof Number && text.matches("[0-9.]+")
                ? text
                : "'" + text.replace("'", "''") + "'::" + (type == PgType.BPCHAR ? type.catalogName() : type.sqlName());
    }
}
