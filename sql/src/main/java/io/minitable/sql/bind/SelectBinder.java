package io.minitable.sql.bind;

import io.minitable.sql.bind.Output.Named;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.ColumnName;
import io.minitable.sql.syntax.Expression.Grouping;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.Expression.LiteralKind;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.sql.syntax.Expression.Ordering;
import io.minitable.sql.syntax.Expression.Row;
import io.minitable.sql.syntax.Expression.Star;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Binds one {@code SELECT} with its {@code ORDER BY}, stacking operators in the order in which SQL applies the clauses. */
final class SelectBinder {
    /** A select before its limit: the rows are not yet sorted by {@code order}. */
    record Ordered(Output output, List<SortKey> order) {}

    private final BindContext context;
    private final Query.Select select;
    private final Scope scope;
    private final ExpressionBinder expressions;
    private final List<Named> items = new ArrayList<>();

    /** The first item or key that each expression was, by its text and by its {@linkplain LikeSubqueries#identityOf identity}. */
    private final Map<Object, Scalar> firstAlike = new LinkedHashMap<>();

    private Relation relation;
    private List<SortKey> order = List.of();
    private List<Scalar> distinctOn = List.of();

    SelectBinder(BindContext context, Query.Select select, FromBinder.Source source, Scope outer) {
        this.context = context;
        this.select = select;
        this.scope = source.enter(outer);
        this.expressions = new ExpressionBinder(
                context,
                scope,
                select.windows(),
                hasGroupingSets() && !context.describing() ? new TwinExpressions(context) : null);
        this.relation = source.output().relation();
    }

    Ordered bind(List<Ordering> orderBy) {
        boolean hasKeys = !(orderBy.isEmpty()
                && select.groupBy().isEmpty()
                && select.distinctOn().isEmpty());
        for (Query.Item item : select.items()) {
            items.addAll(expressions.item(item));
            Budget.checkColumns(items.size());
            if (hasKeys && !(item.value() instanceof Star)) {
                Scalar _ = firstLike(item.value(), items.getLast().value());
            }
        }
        if (hasGroupingSets()) {
            separateGroupedTwins();
        }
        filter(new ExpressionBinder(context, scope, select.windows()).condition("WHERE", select.where()));
        Budget.checkColumns(orderBy.size() + select.distinctOn().size());
        order = orderBy.stream()
                .map(key -> new SortKey(reference("ORDER BY", key.value()), key.descending(), key.nullsFirst()))
                .toList();
        distinctOn = select.distinctOn().stream()
                .map(key -> reference("DISTINCT ON", key))
                .toList();
        group();
        lift(Scalar.Window.class::isInstance, Relation.Windowing::new);
        if (unnestsLast()) {
            keepFirstOfEach();
            distinctOn = List.of();
        }
        lift(ArrayFunctions::returnsSet, Relation.Unnest::new);
        if (select.distinct()) {
            distinct();
        } else if (!order.isEmpty() || !distinctOn.isEmpty()) {
            computeOnce();
        }
        if (!distinctOn.isEmpty()) {
            keepFirstOfEach();
        }
        return new Ordered(new Output(relation, items), order);
    }

    private boolean hasGroupingSets() {
        return select.groupBy().stream().anyMatch(Grouping.class::isInstance);
    }

    /** PostgreSQL makes the rows of a set after it has sorted, unless it sorts by them, and so after {@code DISTINCT ON}. */
    private boolean unnestsLast() {
        Predicate<Scalar> hasSet = value -> Scalars.contains(value, ArrayFunctions::returnsSet);
        return !distinctOn.isEmpty()
                && !order.isEmpty()
                && results().anyMatch(hasSet)
                && Stream.concat(distinctOn.stream(), order.stream().map(SortKey::value))
                        .noneMatch(hasSet);
    }

    /** Equal items that a grouping set names by their places or aliases are separate keys, and so must differ. */
    private void separateGroupedTwins() {
        List<Scalar> named = new ArrayList<>();
        select.groupBy().stream()
                .flatMap(SelectBinder::leaves)
                .map(this::placeOf)
                .filter(place -> place >= 0)
                .distinct()
                .sorted()
                .forEach(place -> {
                    Scalar value = items.get(place).value();
                    while (named.contains(value)) {
                        value = context.typing().call("coalesce", value);
                    }
                    named.add(value);
                    items.set(place, items.get(place).withValue(value));
                });
    }

    private static Stream<Expression> leaves(Expression key) {
        return switch (key) {
            case Row row -> row.fields().stream().flatMap(SelectBinder::leaves);
            case Grouping grouping -> grouping.items().stream().flatMap(SelectBinder::leaves);
            default -> Stream.of(key);
        };
    }

    /** The index of the item that a key of {@code GROUP BY} names, or -1. */
    private int placeOf(Expression key) {
        return switch (key) {
            case Operator collate
            when collate.isCollate() -> placeOf(collate.operands().getFirst());
            case Literal literal -> index("GROUP BY", literal);
            case ColumnName(List<String> parts)
            when parts.size() == 1
                    && Scope.find(scope.columns(), parts.getFirst()).isEmpty() ->
                items.stream().map(Named::name).toList().indexOf(parts.getFirst());
            default -> -1;
        };
    }

    private void filter(Scalar condition) {
        relation = Draws.filtered(context, relation, condition);
    }

    /** A position, the name of a result column, or else an expression. In {@code GROUP BY} an input column comes first. */
    private Scalar reference(String clause, Expression expression) {
        return context.typing()
                .resolved(
                        switch (expression) {
                            case Operator collate
                            when collate.isCollate() && !namesInput(collate) ->
                                reference(clause, collate.operands().getFirst());
                            case Literal literal ->
                                items.get(index(clause, literal)).value();
                            case ColumnName(List<String> parts)
                            when parts.size() == 1
                                    && !(clause.equals("GROUP BY")
                                            && Scope.find(scope.columns(), parts.getFirst())
                                                    .isPresent()) ->
                                Scope.find(
                                                items.stream()
                                                        .filter(item ->
                                                                item.name().equals(parts.getFirst()))
                                                        .distinct()
                                                        .toList(),
                                                parts.getFirst())
                                        .orElseGet(() -> expressions.bind(expression));
                            default -> firstLike(expression, expressions.whole(expression));
                        });
    }

    /** A key is the first item that is the same expression, or else the first such key. */
    private Scalar firstLike(Expression written, Scalar bound) {
        Scalar first = firstAlike.computeIfAbsent(expressions.identityOf(bound), _ -> bound);
        return firstAlike.computeIfAbsent(withoutCollate(written), _ -> first);
    }

    /** {@code COLLATE} makes a name an expression, in which it means an input column and not a result of that name. */
    private boolean namesInput(Operator collate) {
        return withoutCollate(collate) instanceof ColumnName(List<String> parts)
                && scope.hasColumn(parts.getLast())
                && !context.relations().isLenient();
    }

    private static Expression withoutCollate(Expression expression) {
        return expression instanceof Operator collate && collate.isCollate()
                ? withoutCollate(collate.operands().getFirst())
                : expression;
    }

    private int index(String clause, Literal literal) {
        if (literal.kind() != LiteralKind.NUMBER || !literal.text().matches("-?[0-9]{1,9}")) {
            throw Errors.syntax("non-integer constant in " + clause);
        }
        int position = Integer.parseInt(literal.text());
        if (position < 1 || position > items.size()) {
            throw Failures.invalidReference(clause + " position " + position + " is not in select list");
        }
        return position - 1;
    }

    private Stream<Scalar> results() {
        return Stream.of(items.stream().map(Named::value), order.stream().map(SortKey::value), distinctOn.stream())
                .flatMap(Function.identity());
    }

    private void rewriteResults(UnaryOperator<Scalar> rewrite) {
        items.replaceAll(item -> item.withValue(rewrite.apply(item.value())));
        order = SortKey.mapAll(order, rewrite);
        distinctOn = distinctOn.stream().map(rewrite).toList();
        firstAlike.replaceAll((_, value) -> rewrite.apply(value));
    }

    private void group() {
        if (select.groupBy().isEmpty() && select.having() == null && !expressions.sawAggregate()) {
            return;
        }
        unnestGroupedSets();
        Grouper grouper = new Grouper(
                context,
                relation,
                select.groupBy(),
                key -> expressions.requirePlain("GROUP BY", reference("GROUP BY", key)),
                expressions::identityOf);
        firstAlike.clear();
        Scalar having = select.having() == null
                ? Constant.TRUE
                : grouper.rewrite(context.typing()
                        .require(
                                "argument of HAVING",
                                ExpressionBinder.requireNoWindow("HAVING", expressions.bind(select.having())),
                                PgType.BOOL));
        rewriteResults(grouper::rewriteItem);
        relation = grouper.aggregation();
        filter(having);
    }

    /** A set that is grouped by makes its rows before the grouping, and any other after it. */
    private void unnestGroupedSets() {
        if (results().noneMatch(result -> Scalars.contains(result, ArrayFunctions::returnsSet))) {
            return;
        }
        List<Scalar> keys = select.groupBy().stream()
                .filter(key -> !(key instanceof Row || key instanceof Grouping))
                .map(key -> reference("GROUP BY", key))
                .toList();
        lift(
                call -> ArrayFunctions.returnsSet(call)
                        && keys.stream().anyMatch(key -> Scalars.contains(key, call::equals)),
                Relation.Unnest::new);
    }

    private void lift(Predicate<Scalar> wanted, BiFunction<Relation, List<Binding>, Relation> operator) {
        Lifter lifter = new Lifter(context, wanted);
        rewriteResults(lifter::lift);
        relation = lifter.lifted().isEmpty() ? relation : operator.apply(relation, lifter.lifted());
    }

    /** Projects the results, so that what is shown is the very value that was sorted by. */
    private void computeOnce() {
        if (results().allMatch(result -> result instanceof Variable || result instanceof Constant)) {
            return;
        }
        Lifter projection = new Lifter(context, _ -> false);
        rewriteResults(result -> result.type().is(PgType.UNKNOWN) ? result : projection.variableFor(result));
        relation = new Relation.Project(relation, projection.lifted());
    }

    private void distinct() {
        Lifter keys = new Lifter(context, _ -> false);
        items.replaceAll(
                item -> item.withValue(keys.variableFor(context.typing().resolved(item.value()))));
        order = SortKey.mapAll(
                order,
                key -> keys.find(key)
                        .orElseThrow(() -> Failures.invalidReference(
                                "for SELECT DISTINCT, ORDER BY expressions must appear in select list")));
        relation = new Relation.Aggregation(relation, keys.lifted(), List.of(), List.of());
    }

    private void keepFirstOfEach() {
        if (!order.stream()
                .limit(distinctOn.stream().distinct().count())
                .allMatch(key -> distinctOn.contains(key.value()))) {
            throw Failures.invalidReference("SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        relation = QueryBinder.keepLeading(
                context, relation, new Scalar.Window(Scalars.aggregate("row_number"), distinctOn, order, null), 1);
    }
}
