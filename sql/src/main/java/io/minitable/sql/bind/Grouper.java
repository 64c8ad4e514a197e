package io.minitable.sql.bind;

import io.minitable.core.SqlState;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.Grouping;
import io.minitable.sql.syntax.Expression.Row;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the aggregation of one select, and rewrites the expressions above it to use its keys and aggregates. */
final class Grouper {
    private static final int MAX_GROUPING_SETS = 4096;

    private final BindContext context;
    private final Relation input;
    private final Set<Variable> inputColumns;
    private final Function<Expression, Scalar> bindKey;
    private final UnaryOperator<Scalar> identityOf;
    private final Lifter keys;
    private final Lifter aggregates;
    private final List<List<Variable>> sets;

    Grouper(
            BindContext context,
            Relation input,
            List<Expression> groupBy,
            Function<Expression, Scalar> bindKey,
            UnaryOperator<Scalar> identityOf) {
        this.context = context;
        this.input = input;
        this.inputColumns = Set.copyOf(input.columns());
        this.bindKey = bindKey;
        this.identityOf = identityOf;
        this.keys = new Lifter(context, _ -> false);
        this.aggregates = new Lifter(context, _ -> false);
        this.sets = product(groupBy.stream().map(this::expand).toList());
    }

    /** The groupings that one item of {@code GROUP BY} stands for. */
    private List<List<Variable>> expand(Expression item) {
        if (item instanceof Row row) {
            return product(row.fields().stream().map(this::expand).toList());
        } else if (!(item instanceof Grouping grouping)) {
            return List.of(List.of(keys.variableFor(bindKey.apply(item))));
        } else {
            List<List<List<Variable>>> parts =
                    grouping.items().stream().map(this::expand).toList();
            return switch (grouping.kind()) {
                case SETS -> limited(parts.stream().flatMap(List::stream));
                case CUBE ->
                    product(parts.stream()
                            .map(part -> List.of(part.getFirst(), List.<Variable>of()))
                            .toList());
                case ROLLUP ->
                    limited(IntStream.rangeClosed(0, parts.size())
                            .mapToObj(dropped -> product(parts.subList(0, parts.size() - dropped))
                                    .getFirst()));
            };
        }
    }

    private List<List<Variable>> product(List<List<List<Variable>>> factors) {
        Budget.checkColumns(factors.size());
        List<List<Variable>> result = List.of(List.of());
        for (List<List<Variable>> factor : factors) {
            result = limited(result.stream()
                    .flatMap(left -> factor.stream()
                            .map(right -> Stream.concat(left.stream(), right.stream())
                                    .distinct()
                                    .toList())));
        }
        return result;
    }

    private List<List<Variable>> limited(Stream<List<Variable>> groupings) {
        List<List<Variable>> list = groupings.limit(MAX_GROUPING_SETS + 1).toList();
        if (list.size() > MAX_GROUPING_SETS) {
            throw new SqlState("54001").error("too many grouping sets present (maximum " + MAX_GROUPING_SETS + ")");
        }
        list.forEach(grouping -> context.budget().spend(grouping.size()));
        return list;
    }

    Scalar rewrite(Scalar scalar) {
        Optional<Variable> key = isComputedOnce(scalar) ? keys.find(scalar) : keyFor(scalar);
        if (key.isPresent() && !(scalar instanceof Constant)) {
            return key.get();
        }
        return switch (scalar) {
            case Aggregate aggregate -> aggregates.variableFor(checked(aggregate));
            case Variable variable -> ungrouped(variable);
            case Scalar.Subquery subquery -> subquery.map(this::rewrite).withRelation(correlated(subquery.relation()));
            default -> scalar.map(this::rewrite);
        };
    }

    /** PostgreSQL runs a subquery that uses no column before the rows are grouped, so a repeat of such a key keeps its value in subtotals. */
    private static boolean isComputedOnce(Scalar scalar) {
        return !Scalars.isVolatile(scalar) && Trees.variables(scalar).isEmpty();
    }

    /** An expression stands for a key that is the same, even if that has a subquery or calls {@code random()}. */
    private Optional<Variable> keyFor(Scalar scalar) {
        return keys.find(scalar)
                .or(() -> keys.lifted().stream()
                        .filter(key -> !Trees.isMovable(key.value()))
                        .filter(key -> identityOf.apply(key.value()).equals(identityOf.apply(scalar)))
                        .map(Binding::variable)
                        .findFirst());
    }

    /** A whole item of the select list, where a constant that is a key is NULL in the groupings that leave it out. */
    Scalar rewriteItem(Scalar scalar) {
        return keys.find(
                        scalar.type().is(PgType.UNKNOWN) && scalar instanceof Constant
                                ? context.typing().resolved(scalar)
                                : scalar)
                .map(Scalar.class::cast)
                .orElseGet(() -> rewrite(scalar));
    }

    private Relation correlated(Relation relation) {
        return relation.map(this::correlated, this::correlated);
    }

    private Scalar correlated(Scalar scalar) {
        return switch (scalar) {
            case Variable variable -> rewrite(variable);
            case Scalar.Subquery subquery ->
                subquery.map(this::correlated).withRelation(correlated(subquery.relation()));
            default -> scalar.map(this::correlated);
        };
    }

    private Aggregate checked(Aggregate aggregate) {
        if (aggregate.name().equals("grouping")) {
            return aggregate.map(argument -> keyFor(argument)
                    .orElseThrow(() -> Failures.grouping("arguments to GROUPING must be grouping expressions")));
        } else if (Scalars.contains(aggregate, Variable.class::isInstance)
                && !Scalars.contains(
                        aggregate, each -> each instanceof Variable variable && inputColumns.contains(variable))) {
            throw Failures.outerAggregate();
        }
        Scalar fraction = PercentileTables.fractionOf(aggregate).orElse(null);
        if (fraction == null) {
            return aggregate;
        }
        // Rewriting it fails unless it has one value in each group.
        Set<Variable> used = Trees.variables(rewrite(fraction));
        if (sets.size() > 1 && !sets.stream().allMatch(set -> set.containsAll(used))) {
            throw Errors.unsupported("a percentile whose fraction some grouping set leaves out");
        }
        return PercentileTables.withFraction(aggregate, fraction);
    }

    /** A column whose table's primary key is grouped by has one value in each group, so it can be one more key. */
    private Scalar ungrouped(Variable variable) {
        if (!inputColumns.contains(variable)) {
            return variable;
        }
        List<Variable> primaryKey = context.primaryKeyOf(variable);
        if (sets.size() > 1
                || primaryKey.isEmpty()
                || !primaryKey.stream().allMatch(column -> keys.find(column).isPresent())) {
            return inArrayKey(variable)
                    .orElseThrow(() -> Failures.grouping("column \"" + variable.name()
                            + "\" must appear in the GROUP BY clause or be used in an aggregate function"));
        }
        return keys.variableFor(variable);
    }

    /** An {@code ARRAY[a, b]} after {@code ANY} or as a JSON path is taken apart when it is bound, and may yet be a key. */
    private Optional<Scalar> inArrayKey(Variable element) {
        return keys.lifted().stream()
                .filter(key -> sets.size() == 1
                        && key.value() instanceof Scalar.Call array
                        && array.name().equals("array")
                        && array.arguments().contains(element))
                .findFirst()
                .map(key -> Scalars.call(
                        "[]",
                        key.variable(),
                        Scalars.integer(key.value().children().indexOf(element) + 1)));
    }

    /** Call this after every expression has been rewritten. */
    Relation aggregation() {
        Relation rows = input;
        List<Binding> calls = aggregates.lifted();
        if (isSorted(input) && calls.stream().anyMatch(Grouper::takesRowsAsTheyCome)) {
            Binding place = context.variables()
                    .bind("place", new Scalar.Window(Scalars.aggregate("row_number"), List.of(), List.of(), null));
            rows = new Relation.Windowing(input, List.of(place));
            calls = calls.stream()
                    .map(call -> takesRowsAsTheyCome(call) ? orderedBy(call, place.variable()) : call)
                    .toList();
        }
        return new PercentileTables(context.variables())
                .apply(new Relation.Aggregation(rows, keys.lifted(), sets.size() == 1 ? List.of() : sets, calls));
    }

    /** PostgreSQL feeds an aggregate in the order of a sorted subquery. DuckDB's threads do so only when told. */
    private static boolean isSorted(Relation relation) {
        return switch (relation) {
            case Relation.Sort _ -> true;
            case Relation.Project _, Relation.Filter _, Relation.Limit _ ->
                isSorted(relation.inputs().getFirst());
            default -> false;
        };
    }

    private static boolean takesRowsAsTheyCome(Binding call) {
        return call.value() instanceof Aggregate aggregate && aggregate.takesRowsAsTheyCome();
    }

    private static Binding orderedBy(Binding call, Variable place) {
        return new Binding(
                call.variable(), ((Aggregate) call.value()).orderedBy(List.of(new SortKey(place, false, false))));
    }
}
