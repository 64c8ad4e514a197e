package io.minitable.sql.bind;

import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.time.Regions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Binds {@code CREATE VIEW}. {@link Relations} binds the uses of a view. */
public final class ViewBinder {
    private ViewBinder() {}

    /** Checks a view's query without running any of it, and notes what it reads. */
    public static ViewDescriptor bind(Statement.CreateView create, Namespace namespace) {
        BindContext context = new BindContext(namespace, Parameters.toDescribe(List.of()));
        context.relations().startRecording();
        Output output = new QueryBinder(context).bind(Parser.parseQuery(create.sql()), Scope.EMPTY);
        if (!context.parameterTypes().isEmpty()) {
            throw new SqlState("42P02").error("a view cannot have parameters");
        } else if (create.columns().size() > output.columns().size()) {
            throw Errors.syntax("CREATE VIEW specifies more column names than columns");
        }
        if (create.replace()) {
            namespace.view(create.view()).ifPresent(old -> requireSameModifiers(old, create));
        }
        ViewDescriptor.Builder view = ViewDescriptor.newBuilder()
                .setName(create.view().name())
                .setSql(create.sql())
                .setVersion(context.clusterVersion().number())
                .addAllSources(context.relations().recorded())
                .setTimeZone(Regions.nameOf(namespace.timeZone()))
                .setCreatedMicros(Micros.of(namespace.now()));
        Set<String> names = new HashSet<>();
        for (Scalar.Variable column : output.renamed(view.getName(), create.columns())
                .project(context)
                .columns()) {
            if (!names.add(column.name())) {
                throw SqlState.DUPLICATE_COLUMN.error("column \"" + column.name() + "\" specified more than once");
            }
            view.addColumnsBuilder()
                    .setName(column.name())
                    .setTypeOid(column.type().kind().oid());
        }
        return view.build();
    }

    /** The sources that a view or a function of release 0.4 lacks for its {@code regclass} literals. One that fails has those that come before the failure. */
    public static List<ViewDescriptor.Source> unrecordedLiterals(ViewDescriptor stored, Namespace namespace) {
        BindContext context = new BindContext(namespace, Parameters.toDescribe(List.of()));
        try {
            if (stored.hasFunction()) {
                var function = new Routine.Defined(stored);
                var _ = FunctionBinder.call(
                        context,
                        function,
                        function.parameters().stream()
                                .<Scalar>map(type -> context.variables().create("argument", type))
                                .toList());
            } else {
                var _ = context.relations().open(new Name("public", stored.getName()), null, List.of());
            }
        } catch (MinitableException _) {
            // It must not hold up a change to another relation.
        }
        return context.relations().unrecordedLiteralsOf(stored);
    }

    /** The catalog compares the types, but keeps no modifiers. A column has those only if it is cast to them. */
    private static void requireSameModifiers(ViewDescriptor old, Statement.CreateView create) {
        List<List<Integer>> before = modifiers(old.getSql());
        List<List<Integer>> after = modifiers(create.sql());
        for (int i = 0; i < Math.min(before.size(), after.size()); i++) {
            if (!before.get(i).isEmpty()
                    && !after.get(i).isEmpty()
                    && !before.get(i).equals(after.get(i))) {
                throw SqlState.INVALID_TABLE_DEFINITION.error("cannot change data type of view column \""
                        + old.getColumns(i).getName() + "\"");
            }
        }
    }

    /** Those of the first columns. A scale of 0 is as good as none. */
    private static List<List<Integer>> modifiers(String sql) {
        return Parser.parseQuery(sql).body() instanceof Query.Select select
                ? select.items().stream()
                        .map(Query.Item::value)
                        .takeWhile(value -> !(value instanceof Expression.Star))
                        .map(value -> value instanceof Expression.Cast cast
                                ? cast.type().modifiers().stream()
                                        .filter(each -> each != 0)
                                        .toList()
                                : List.<Integer>of())
                        .toList()
                : List.of();
    }
}
