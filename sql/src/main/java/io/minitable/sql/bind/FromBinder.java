package io.minitable.sql.bind;

import io.minitable.core.SqlState;
import io.minitable.sql.bind.Output.Named;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.FromItem;
import io.minitable.sql.syntax.FromItem.Aliased;
import io.minitable.sql.syntax.FromItem.Derived;
import io.minitable.sql.syntax.FromItem.FunctionRows;
import io.minitable.sql.syntax.FromItem.Join;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.FromItem.TableName;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Binds {@code FROM}: finds tables, joins them, and gathers the names that the rest of the select sees. */
final class FromBinder {
    /** Rows with their unqualified columns, and those columns again under the name of each table. */
    record Source(Output output, Map<String, List<Named>> tables) {
        static Source named(String name, Output output) {
            return new Source(output, Map.of(name, output.columns()));
        }

        /** A table or view under its own name. */
        static Source stored(String name, Output output) {
            return new Source(output, Map.of(name, output.columns(), Scope.qualified(name), output.columns()));
        }

        Scope enter(Scope outer) {
            return outer.enter(tables, output.columns());
        }
    }

    private static final BigDecimal WHOLE_PERCENT = BigDecimal.valueOf(100);

    private final BindContext context;
    private final Scope outer;

    FromBinder(BindContext context, Scope outer) {
        this.context = context;
        this.outer = outer;
    }

    Source bind(List<FromItem> items) {
        if (items.isEmpty()) {
            return new Source(new Output(Relation.Values.ONE_ROW, List.of()), Map.of());
        }
        Source all = item(items.getFirst(), outer);
        for (FromItem item : items.subList(1, items.size())) {
            all = crossed(all, item(item, all.enter(outer)));
        }
        return all;
    }

    /** Only functions and {@code LATERAL} subqueries see {@code lateral}, the items to their left. */
    private Source item(FromItem item, Scope lateral) {
        context.budget().countSource();
        if (item instanceof Aliased aliased) {
            context.spelling().add(List.of(aliased.alias(), aliased.columns()));
        } else if (item instanceof TableName table) {
            context.spelling().add(table.name().name());
        }
        return context.budget().enter(() -> switch (item) {
            case TableName table -> table(table);
            case Derived derived -> new Source(derived(derived.query(), derived.lateral() ? lateral : outer), Map.of());
            case FunctionRows function ->
                function(function, function.call().name().name(), List.of(), lateral);
            case Aliased aliased
            when aliased.item() instanceof FunctionRows function ->
                function(function, aliased.alias(), aliased.columns(), lateral);
            case Aliased aliased -> {
                Output rows = item(aliased.item(), lateral).output;
                Output renamed = rows.renamed(aliased.alias(), aliased.columns());
                if (aliased.item() instanceof TableName) {
                    context.relations().noteAlias(rows, renamed);
                }
                yield Source.named(aliased.alias(), renamed);
            }
            case Join join -> join(join, lateral);
        });
    }

    private Output derived(Query query, Scope scope) {
        return Output.of(new QueryBinder(context).bind(query, scope).project(context));
    }

    private Source table(TableName item) {
        Name name = item.name();
        CommonTableUse common = name.schema() == null ? outer.commonTables().get(name.name()) : null;
        if (common == null) {
            return Source.stored(
                    name.name(),
                    context.relations()
                            .open(
                                    name,
                                    item.samplePercent() == null ? null : percent(item.samplePercent()),
                                    item.sampleBy()));
        } else if (item.samplePercent() != null) {
            throw Errors.unsupported("TABLESAMPLE of anything but a table");
        }
        return Source.named(name.name(), common.use());
    }

    private BigDecimal percent(Expression argument) {
        Optional<Object> value = new ExpressionBinder(context, outer).constant("TABLESAMPLE", argument, PgType.NUMERIC);
        if (context.describing() && value.isEmpty()) {
            return WHOLE_PERCENT;
        }
        return value.map(BigDecimal.class::cast)
                .filter(percent -> percent.signum() >= 0 && percent.compareTo(WHOLE_PERCENT) <= 0)
                .orElseThrow(() -> new SqlState("2202H").error("sample percentage must be between 0 and 100"));
    }

    /** The name of a function with one column means that column's value, and not a row. */
    private Source function(FunctionRows item, String alias, List<String> columnAliases, Scope lateral) {
        Output output = rowsOf(item, alias, lateral).renamed(alias, columnAliases);
        Output qualified = output.columns().size() == 1
                ? output.withHidden(Scope.LONE_VALUE, output.values().getFirst())
                : output;
        return new Source(output, Map.of(alias, qualified.columns()));
    }

    private Output rowsOf(FunctionRows item, String columnName, Scope lateral) {
        Expression.Call call = item.call();
        ExpressionBinder expressions = new ExpressionBinder(context, lateral.enterEmpty());
        RoutineBinder routines = new RoutineBinder(context);
        if (CallBinder.builtinKind(call.name()).isEmpty() && routines.returnsRows(call.name())) {
            if (item.withOrdinality()) {
                throw Errors.unsupported("WITH ORDINALITY on " + call.name());
            }
            return Output.of(routines.rows(
                    call.name(),
                    call.arguments().stream()
                            .map(argument -> expressions.plain("FROM", argument))
                            .toList()));
        }
        Lifter sets = new Lifter(context, ArrayFunctions::returnsSet);
        List<Named> columns = new ArrayList<>();
        for (Named column : columnsOf(call, columnName, expressions)) {
            expressions.requireNoAggregate("FROM", column.value());
            columns.add(column.withValue(expressions.requirePlain("FROM", sets.lift(column.value()))));
        }
        boolean hasOwnName = columns.size() == 1 && !columns.getFirst().name().equals(columnName);
        List<Binding> arrays = new ArrayList<>(sets.lifted());
        if (item.withOrdinality()) {
            Binding positions = positions(arrays);
            arrays.add(positions);
            columns.add(new Named("ordinality", positions.variable()));
        }
        Output output = Output.of(new Output(
                        arrays.isEmpty()
                                ? Relation.Values.ONE_ROW
                                : new Relation.Unnest(Relation.Values.ONE_ROW, arrays),
                        columns)
                .project(context));
        return hasOwnName && context.relations().isLenient()
                ? output.withHidden(columnName, output.values().getFirst())
                : output;
    }

    /** The column is named by the alias, unless the function has names of its own. */
    private List<Named> columnsOf(Expression.Call call, String alias, ExpressionBinder expressions) {
        String name = call.name().name();
        if (name.equals("unnest") && call.arguments().size() > 1) {
            return call.arguments().stream()
                    .map(array -> new Named(name, expressions.bind(Expression.Call.of(name, array)))
                            .withCollation(context.collations().ofLatest()))
                    .toList();
        } else if (name.matches("jsonb?_each(_text)?")) {
            List<Scalar> object = expressions.bindAll(call.arguments());
            return List.of(
                    new Named("key", context.typing().call(name.replaceFirst("each.*", "object_keys"), object)),
                    new Named("value", context.typing().call(name + " value", object)));
        }
        return List.of(
                new Named(name.matches("jsonb?_array_elements(_text)?") ? "value" : alias, expressions.bind(call))
                        .withCollation(context.collations().ofLatest()));
    }

    private Binding positions(List<Binding> arrays) {
        Scalar count = arrays.isEmpty()
                ? Scalars.integer(1)
                : context.typing()
                        .call(
                                "greatest",
                                arrays.stream()
                                        .map(array -> context.typing().call("set size", array.value()))
                                        .toList());
        return context.variables()
                .bind("ordinality", context.typing().call("generate_series", new Constant(1L, SqlType.BIGINT), count));
    }

    private Source crossed(Source left, Source right) {
        Map<String, List<Named>> tables = new HashMap<>(left.tables);
        right.tables.forEach((name, columns) -> {
            if (tables.put(name, columns) != null && !name.startsWith(Scope.qualified(""))) {
                throw new SqlState("42712").error("table name \"" + name + "\" specified more than once");
            }
        });
        Relation product =
                new Relation.Join(JoinKind.INNER, left.output.relation(), right.output.relation(), Constant.TRUE);
        return new Source(
                new Output(
                        product,
                        Stream.concat(left.output.columns().stream(), right.output.columns().stream())
                                .toList()),
                tables);
    }

    private Source join(Join join, Scope lateral) {
        Source left = item(join.left(), lateral);
        Source right = item(join.right(), left.enter(lateral));
        Source both = crossed(left, right);
        List<String> shared = join.natural() ? commonNames(left.output, right.output) : join.using();
        List<Scalar> conditions = new ArrayList<>(
                List.of(new ExpressionBinder(context, both.enter(outer)).condition("JOIN/ON", join.on())));
        List<Named> columns = new ArrayList<>();
        for (String name : shared) {
            List<Scalar> pair = Stream.of(left, right)
                    .map(side -> Scope.find(side.output.columns(), name).orElseThrow(() -> Failures.noColumn(name)))
                    .map(context.relations()::noteRead)
                    .toList();
            conditions.add(Comparisons.compare(context.typing(), "=", pair));
            columns.add(new Named(name, merged(join.kind(), context.typing().unify("JOIN/USING", pair))));
        }
        both.output.columns().stream()
                .filter(column -> !shared.contains(column.name()))
                .forEach(columns::add);
        Relation joined = Draws.joined(
                context, join.kind(), left.output.relation(), right.output.relation(), Scalars.and(conditions));
        return new Source(new Output(joined, columns), both.tables);
    }

    private Scalar merged(JoinKind kind, List<Scalar> pair) {
        return switch (kind) {
            case INNER, LEFT -> pair.getFirst();
            case RIGHT -> pair.getLast();
            case FULL -> context.typing().call("coalesce", pair);
        };
    }

    private static List<String> commonNames(Output left, Output right) {
        return left.columns().stream()
                .filter(column -> !column.hidden())
                .map(Named::name)
                .filter(name -> Scope.find(right.columns(), name).isPresent())
                .toList();
    }
}
