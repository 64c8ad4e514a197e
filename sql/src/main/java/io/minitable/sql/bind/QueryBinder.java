package io.minitable.sql.bind;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Streams;
import io.minitable.core.SqlState;
import io.minitable.sql.bind.Collations.Derived;
import io.minitable.sql.bind.SelectBinder.Ordered;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Query.CommonTable;
import io.minitable.sql.syntax.Query.Item;
import io.minitable.sql.syntax.Query.Nested;
import io.minitable.sql.syntax.Query.Select;
import io.minitable.sql.syntax.Query.SetOperation;
import io.minitable.sql.syntax.Query.Values;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a whole query: its common tables, its body, and its order and limit. */
final class QueryBinder {
    private static final Select SELECT_ALL =
            (Select) Query.select(List.of(new Item(new Expression.Star(null), null)), List.of(), null)
                    .body();

    private final BindContext context;

    QueryBinder(BindContext context) {
        this.context = context;
    }

    /** Parentheses make no subquery in PostgreSQL, so {@code (… LIMIT 1) ORDER BY k} sorts first. It refuses a clause that both have. */
    private static Query withoutParentheses(Query outer) {
        if (!(outer.body() instanceof Nested nested)) {
            return outer;
        }
        Query inner = withoutParentheses(nested.query());
        if ((!inner.with().isEmpty() && !outer.with().isEmpty())
                || (!inner.order().isEmpty() && !outer.order().isEmpty())
                || (inner.limit() != null && outer.limit() != null)
                || (inner.offset() != null && outer.offset() != null)) {
            return outer;
        }
        return new Query(
                inner.with().isEmpty() ? outer.with() : inner.with(),
                inner.body(),
                inner.order().isEmpty() ? outer.order() : inner.order(),
                inner.limit() == null ? outer.limit() : inner.limit(),
                inner.offset() == null ? outer.offset() : inner.offset(),
                inner.withTies() || outer.withTies());
    }

    Output bind(Query written, Scope outer) {
        Query query = context.relations().isLenient() ? written : withoutParentheses(written);
        return context.budget().enter(() -> {
            Scope scope = withCommonTables(query.with(), outer);
            Ordered rows = switch (query.body()) {
                case Select select ->
                    new SelectBinder(context, select, new FromBinder(context, scope).bind(select.from()), scope)
                            .bind(query.order());
                case Values values -> ordered(values(values, scope), query, scope);
                case SetOperation set -> ordered(setOperation(set, scope), query, scope);
                case Nested nested -> ordered(bind(nested.query(), scope).project(context), query, scope);
            };
            return new Output(
                    limited(rows, query, new ExpressionBinder(context, scope.enterEmpty())),
                    rows.output().columns());
        });
    }

    private Scope withCommonTables(List<CommonTable> tables, Scope outer) {
        Scope scope = outer;
        Map<String, CommonTableBinder> binders = new HashMap<>();
        for (CommonTable table : tables) {
            context.budget().countSource();
            if (binders.containsKey(table.name())) {
                throw new SqlState("42712").error("WITH query name \"" + table.name() + "\" specified more than once");
            }
            Scope visible = scope;
            if (table.recursive() && !context.relations().isLenient()) {
                visible = scope.with(tables.subList(binders.size() + 1, tables.size()).stream()
                        .collect(toMap(
                                CommonTable::name,
                                later -> () -> requireNonNull(binders.get(later.name()))
                                        .use(),
                                (first, _) -> first)));
            }
            var binder = new CommonTableBinder(context, table, visible);
            binders.put(table.name(), binder);
            scope = scope.with(table.name(), binder);
        }
        for (CommonTable table : tables) {
            // A parameter gets its type where it is first written, and not where that table is first used.
            if (table.parameters().stream().anyMatch(context::lacksTypeOf)) {
                context.budget().forgettingSources(requireNonNull(binders.get(table.name()))::use);
            }
        }
        return scope;
    }

    private Ordered ordered(Relation relation, Query query, Scope scope) {
        Output output = Output.of(relation);
        return query.order().isEmpty()
                ? new Ordered(output, List.of())
                : new SelectBinder(context, SELECT_ALL, new FromBinder.Source(output, Map.of()), scope)
                        .bind(query.order());
    }

    private Relation limited(Ordered rows, Query query, ExpressionBinder expressions) {
        Relation relation = rows.output().relation();
        long count = rowCount("LIMIT", query.limit(), expressions).orElse(Long.MAX_VALUE);
        long offset = rowCount("OFFSET", query.offset(), expressions).orElse(0L);
        if (query.withTies()) {
            if (rows.order().isEmpty()) {
                throw Errors.syntax("WITH TIES cannot be specified without ORDER BY clause");
            }
            long last = count == 0 ? 0 : Math.min(count, Long.MAX_VALUE - offset) + offset;
            relation = keepLeading(
                    context,
                    relation,
                    new Scalar.Window(Scalars.aggregate("rank"), List.of(), rows.order(), null),
                    last);
            count = Long.MAX_VALUE;
        }
        relation = rows.order().isEmpty() ? relation : new Relation.Sort(relation, rows.order());
        return count == Long.MAX_VALUE && offset == 0 ? relation : new Relation.Limit(relation, count, offset);
    }

    /** The rows whose number in the window is at most {@code last}. */
    static Relation keepLeading(BindContext context, Relation relation, Scalar.Window numbering, long last) {
        Binding number = context.variables().bind(numbering.function().name(), numbering);
        return new Relation.Filter(
                new Relation.Windowing(relation, List.of(number)),
                Scalars.call("<=", number.variable(), new Constant(last, SqlType.BIGINT)));
    }

    private static Optional<Long> rowCount(String clause, @Nullable Expression written, ExpressionBinder expressions) {
        Optional<Long> count = written == null
                ? Optional.empty()
                : expressions.constant(clause, written, PgType.INT8).map(Long.class::cast);
        if (count.orElse(0L) < 0) {
            throw new SqlState(clause.equals("LIMIT") ? "2201W" : "2201X").error(clause + " must not be negative");
        }
        return count;
    }

    private Relation values(Values values, Scope scope) {
        ExpressionBinder expressions = new ExpressionBinder(context, scope.enterEmpty());
        int width = rowWidth(values);
        List<Derived> collations = new ArrayList<>(Collections.nCopies(width, Derived.DEFAULT));
        List<List<Scalar>> rows = new ArrayList<>();
        for (List<Expression> written : values.rows()) {
            List<Scalar> row = new ArrayList<>();
            for (int column = 0; column < width; column++) {
                row.add(expressions.plain("VALUES", written.get(column)));
                collations.set(
                        column, collations.get(column).and(context.collations().ofLatest()));
            }
            rows.add(row);
        }
        List<Variable> columns = IntStream.range(0, width)
                .mapToObj(column -> context.variables()
                        .create(
                                "column" + (column + 1),
                                context.typing()
                                        .commonType(
                                                "VALUES",
                                                rows.stream()
                                                        .map(row -> row.get(column))
                                                        .toList())))
                .toList();
        Streams.forEachPair(columns.stream(), collations.stream(), context.collations()::passTo);
        return new Relation.Values(
                columns,
                rows.stream()
                        .map(row -> IntStream.range(0, width)
                                .mapToObj(column -> context.typing()
                                        .widen(
                                                row.get(column),
                                                columns.get(column).type()))
                                .toList())
                        .toList());
    }

    static int rowWidth(Values values) {
        int width = values.rows().getFirst().size();
        Budget.checkColumns(width);
        if (values.rows().stream().anyMatch(row -> row.size() != width)) {
            throw Errors.syntax("VALUES lists must all be the same length");
        }
        return width;
    }

    private Relation setOperation(SetOperation set, Scope scope) {
        Output left = bind(set.left(), scope);
        Output right = bind(set.right(), scope);
        List<SqlType> types = commonTypes(set.operator().name(), left, right);
        List<Variable> columns = IntStream.range(0, types.size())
                .mapToObj(index ->
                        context.variables().create(left.columns().get(index).name(), types.get(index)))
                .toList();
        left.passCollationsTo(columns, context);
        right.passCollationsTo(columns, context);
        return CountedSetOperation.rewrite(
                new Relation.SetOperation(
                        set.operator(),
                        set.all(),
                        left.convert(context, types).project(context),
                        right.convert(context, types).project(context),
                        columns),
                context.variables());
    }

    List<SqlType> commonTypes(String construct, Output left, Output right) {
        if (left.columns().size() != right.columns().size()) {
            throw Errors.syntax("each " + construct + " query must have the same number of columns");
        }
        return IntStream.range(0, left.columns().size())
                .mapToObj(index -> context.typing()
                        .commonType(
                                construct,
                                List.of(
                                        left.columns().get(index).value(),
                                        right.columns().get(index).value())))
                .toList();
    }
}
