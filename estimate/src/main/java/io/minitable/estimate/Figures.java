package io.minitable.estimate;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the <em>figures</em> in the expressions of one query: the estimates that they show, without what only formats them. The figure
 * of {@code round(100.0 * errors / total, 1) || '%'} is the quotient, and those of {@code json_build_array(errors, total)} are the two columns.
 */
final class Figures {
    /** These windows give their operand's value in another row. */
    static final Set<String> PICKING = Set.of("lag", "lead", "first_value", "last_value", "nth_value");

    static final Set<String> PLACES = Set.of("row_number", "rank", "dense_rank", "ntile", "percent_rank", "cume_dist");

    private static final Set<String> FILLING = Set.of("coalesce", "nullif");

    private static final Set<PgType> TIMES =
            Set.of(PgType.DATE, PgType.TIME, PgType.TIMESTAMP, PgType.TIMESTAMPTZ, PgType.INTERVAL);

    /** The interval that one of these gives is as precise as its operands are. */
    private static final Set<String> KEEPING_SPANS = Set.of(
            "*", "/", "case", "least", "greatest", "date_trunc", "justify_days", "justify_hours", "justify_interval");

    private final EstimatedColumns estimated;
    private final Map<Variable, Scalar> definitions = new HashMap<>();

    private final Map<Variable, Scalar> groupKeys = new HashMap<>();

    /** The columns of aggregations that have a single row, and the same for all outer rows. */
    private final Set<Scalar> wholes = new HashSet<>();

    /** One figure, and the branches of {@code CASE}s in which it stands, from the innermost out. */
    record Figure(Scalar value, List<Branch> branches) {
        /** The first expression in the rows that show the figure, and the second in the others, where the figure may not be computable. It is NULL where a filler is shown. */
        Scalar whereShown(Scalar shown, Scalar otherwise) {
            Scalar result = shown;
            for (Branch branch : branches) {
                result = branch.choose(result, otherwise);
            }
            return result;
        }
    }

    /**
     * The argument of a {@code CASE} at this position.
     *
     * @param hasFiller whether the other branches only stand in for it where it has no rows, which the source may have
     */
    record Branch(Call choice, int position, boolean hasFiller) {
        private Scalar choose(Scalar reached, Scalar notShown) {
            Scalar otherwise = hasFiller ? new Constant(null, reached.type()) : notShown;
            List<Scalar> arguments = new ArrayList<>();
            for (int i = 0; i < position; i += 2) {
                arguments.addAll(List.of(choice.arguments().get(i), i + 1 == position ? reached : otherwise));
            }
            arguments.add(position % 2 == 0 ? reached : otherwise);
            return new Call(choice.name(), arguments, reached.type());
        }
    }

    Figures(Relation query) {
        this.estimated = new EstimatedColumns(query);
        for (Relation operator : Trees.operators(query)) {
            List<Binding> made = switch (operator) {
                case Relation.Project project -> project.bindings();
                case Relation.Aggregation groups -> groups.aggregates();
                case Relation.Windowing windowing -> windowing.windows();
                default -> List.of();
            };
            made.stream()
                    .filter(column -> !column.value().equals(column.variable()))
                    .forEach(this::define);
            if (operator instanceof Relation.Aggregation groups) {
                groups.keys().stream()
                        .filter(key -> !key.value().equals(key.variable()))
                        .forEach(key -> groupKeys.put(key.variable(), key.value()));
            }
            if (Terms.isSingleRow(operator) && Trees.outerVariables(operator).isEmpty()) {
                wholes.addAll(operator.columns());
            }
        }
    }

    /** Makes known a column that the query has gained. */
    void define(Binding column) {
        definitions.put(column.variable(), column.value());
    }

    Optional<Scalar> definitionOf(Variable column) {
        return Optional.ofNullable(definitions.get(column));
    }

    /** Whether it is the column of an aggregate's bound. */
    boolean isBound(Scalar column) {
        return definitions.get(column) instanceof Aggregate aggregate && aggregate.side() != Scalar.Side.ESTIMATE;
    }

    /** Whether the aggregate gives the value of one of its rows. */
    static boolean picksFromGroup(String aggregate) {
        return RowAggregates.EXTREMES.contains(aggregate) || aggregate.equals("any_value");
    }

    boolean isEstimate(Scalar value) {
        return estimated.isEstimate(value);
    }

    /** Each is a column, a subquery, or arithmetic. Where bounds cannot follow that, they are open. */
    Stream<Figure> in(Scalar value) {
        if (!isEstimate(value)) {
            return Stream.empty();
        }
        boolean isFigure = switch (value) {
            case Variable _ -> true;
            case Subquery rows -> rows.kind() == SubqueryKind.SCALAR || rows.kind() == SubqueryKind.ARRAY;
            default -> !onlyFormats(value) && (isArithmetic(value) || mayMagnifyError(value));
        };
        if (isFigure) {
            return Stream.of(new Figure(value, List.of()));
        }
        List<Scalar> parts = value.children();
        return IntStream.range(0, parts.size())
                .boxed()
                .flatMap(i -> in(parts.get(i))
                        .map(figure ->
                                value instanceof Call choice && choice.name().equals("case") && i > 0
                                        ? new Figure(
                                                figure.value,
                                                Trees.append(figure.branches, new Branch(choice, i, hasFiller(choice))))
                                        : figure));
    }

    private boolean hasFiller(Call choice) {
        Scalar test = choice.arguments().getFirst();
        return choice.arguments().size() == 3
                && operandsOf(choice).size() == 1
                && BoundArithmetic.testsForNothing(test)
                && (isEstimate(test) || Scalars.contains(test, part -> Logic.isCall(part, "is null")));
    }

    /** Whether it computes a number or a span from values that have a sampling error. Precise operands do not make a precise difference. */
    private boolean mayMagnifyError(Scalar value) {
        if (!(value instanceof Call call
                && (Numbers.isNumber(call.type()) || call.type().is(PgType.INTERVAL)))) {
            return false;
        }
        boolean isOfNumbers = Numbers.isNumber(call.type())
                && call.arguments().stream().allMatch(argument -> Numbers.isNumber(argument.type()));
        boolean isOfTimes = call.arguments().stream()
                .anyMatch(argument -> TIMES.contains(argument.type().kind()));
        return (isOfNumbers || (isOfTimes && !keepsErrorOfTime(call))) && hasSamplingError(call);
    }

    private static boolean keepsErrorOfTime(Call call) {
        return call.name().equals("extract")
                ? TimeFields.field(call.arguments().getFirst()).equals("epoch")
                : KEEPING_SPANS.contains(call.name());
    }

    /** A place has none, and a value that is picked from some rows has only what it had there. */
    private boolean hasSamplingError(Scalar value) {
        return isEstimate(value)
                && reaches(value, new HashSet<>(), _ -> true, part -> {
                    if (!(part instanceof Aggregate || part instanceof Window)) {
                        return false;
                    }
                    Aggregate function = Aggregates.functionOf(part);
                    return (PICKING.contains(function.name()) || picksFromGroup(function.name()))
                            ? function.arguments().stream().anyMatch(this::hasSamplingError)
                            : !PLACES.contains(function.name());
                });
    }

    /** Whether it shows one estimate in another type or unit, rounded, with a filler, or by a bound. */
    private boolean onlyFormats(Scalar value) {
        if (!(value instanceof Call call)) {
            return value instanceof Cast;
        }
        List<Scalar> arguments = call.arguments();
        return switch (call.name()) {
            case "*" -> arguments.stream().anyMatch(Figures::isConstant);
            case "/" -> isConstant(arguments.getLast());
            case String name ->
                FILLING.contains(name) || BoundArithmetic.ROUNDING.contains(name) || BoundExpressions.tellsError(call);
        };
    }

    private static boolean isConstant(Scalar value) {
        return value instanceof Constant || (value instanceof Cast cast && isConstant(cast.value()));
    }

    /** Whether it is a number that is computed from estimated numbers alone, so that its own bounds say more than theirs. */
    boolean isArithmetic(Scalar value) {
        return !reaches(value, new HashSet<>(), _ -> true, part -> switch (part) {
            case Scalar _ when !Numbers.isNumber(part.type()) -> true;
            case Aggregate _, Window _ -> {
                String name = Aggregates.functionOf(part).name();
                yield PICKING.contains(name) || PLACES.contains(name) || picksFromGroup(name);
            }
            case Call call ->
                call.name().equals("case")
                        && (operandsOf(call).isEmpty() || !BoundArithmetic.isGuard(call, this::isEstimate));
            default -> false;
        });
    }

    /** Whether the column is a rank, or another place in an order. */
    boolean isPlace(Variable column) {
        return switch (definitions.get(column)) {
            case Variable renamed -> isPlace(renamed);
            case Window window -> PLACES.contains(window.function().name());
            case null, default -> false;
        };
    }

    /** Whether the figure grows with its group: a count, a sum, a difference of those, or a share of a whole that all the rows have. */
    boolean isTotal(Scalar figure) {
        return isTotal(figure, new HashSet<>());
    }

    private boolean isTotal(Scalar figure, Set<Scalar> visited) {
        if (!visited.add(figure)) {
            return true;
        }
        List<Scalar> operands = operandsOf(figure);
        return switch (figure) {
            case Aggregate _, Window _ ->
                Sets.union(ScaleAggregates.TOTALS, Set.of(ScaleAggregates.SAMPLE_ROWS))
                        .contains(Aggregates.functionOf(figure).name());
            case Call call
            when call.name().equals("/") ->
                isTotal(call.arguments().getFirst(), visited)
                        && isWholeOf(
                                call.arguments().getFirst(), call.arguments().getLast(), new HashSet<>());
            case Call call when !onlyFormats(call) && !Set.of("+", "-", "case").contains(call.name()) -> false;
            default -> !operands.isEmpty() && operands.stream().allMatch(operand -> isTotal(operand, visited));
        };
    }

    /** Whether it may grow with its group. Any aggregate or window may, except in a ratio, unless it is known to stay among its operands' values. */
    boolean mayGrow(Scalar figure) {
        return Streams.stream(Traverser.<Scalar>forGraph(this::amountsIn).breadthFirst(figure))
                .anyMatch(part -> (part instanceof Aggregate || part instanceof Window)
                        && !isSteady(Aggregates.functionOf(part)));
    }

    private List<? extends Scalar> amountsIn(Scalar value) {
        return switch (value) {
            case Scalar _ when value.type().is(PgType.BOOL) -> List.of();
            case Variable column ->
                definitionOf(column).or(() -> Optional.ofNullable(groupKeys.get(column))).stream()
                        .toList();
            case Subquery rows -> rows.relation().columns();
            case Window window -> window.function().children();
            case Call ratio
            when ratio.name().equals("/") && mayGrow(ratio.arguments().getLast()) -> List.of();
            default -> value.children();
        };
    }

    /** Whether its value does not depend on how many rows it has, but for chance. */
    static boolean isSteady(Aggregate function) {
        String name = function.name();
        return name.equals("avg")
                || picksFromGroup(name)
                || PICKING.contains(name)
                || Aggregates.SPREADS.contains(name)
                || Aggregates.quantileOf(function).isPresent();
    }

    /**
     * Whether a divisor makes a share or another unit: it is the same in all rows, or adds up the dividend's own column over a whole partition.
     * Any other makes a ratio, such as a count for each inhabitant, or a day's count over the last.
     */
    private boolean isWholeOf(Scalar dividend, Scalar divisor, Set<Scalar> visited) {
        return !visited.add(divisor)
                || switch (divisor) {
                    case Variable column ->
                        wholes.contains(column)
                                || definitionOf(column)
                                        .or(() -> Optional.ofNullable(groupKeys.get(column)))
                                        .filter(definition -> isWholeOf(dividend, definition, visited))
                                        .isPresent();
                    case Subquery rows -> Trees.outerVariables(rows.relation()).isEmpty();
                    case Window window ->
                        ScaleWindows.aggregatesAll(window)
                                && (window.partition().isEmpty() || addsUp(window.function(), dividend));
                    case Aggregate _ -> false;
                    default -> divisor.children().stream().allMatch(part -> isWholeOf(dividend, part, visited));
                };
    }

    private boolean addsUp(Aggregate sum, Scalar dividend) {
        return sum.name().equals("sum")
                && sum.filter() == null
                && unformatted(sum.arguments().getFirst()).equals(unformatted(dividend));
    }

    private Scalar unformatted(Scalar figure) {
        List<Scalar> operands = operandsOf(figure);
        return operands.size() == 1 && (figure instanceof Variable || onlyFormats(figure))
                ? unformatted(operands.getFirst())
                : figure;
    }

    private boolean reaches(Scalar value, Set<Scalar> visited, Predicate<Scalar> mayEnter, Predicate<Scalar> test) {
        return visited.add(value)
                && mayEnter.test(value)
                && (test.test(value)
                        || operandsOf(value).stream().anyMatch(operand -> reaches(operand, visited, mayEnter, test)));
    }

    /** The estimates that give it its value, down to aggregates and windows. The conditions of a {@code CASE} only choose among them. */
    private List<Scalar> operandsOf(Scalar value) {
        List<Scalar> parts = value.children();
        return switch (value) {
            case Variable column -> Stream.ofNullable(definitions.get(column)).toList();
            case Subquery rows -> List.copyOf(rows.relation().columns());
            case Aggregate _, Window _ -> List.of();
            default ->
                IntStream.range(0, parts.size())
                        .filter(i -> i % 2 == 1
                                || i == parts.size() - 1
                                || !(value instanceof Call call && call.name().equals("case")))
                        .mapToObj(parts::get)
                        .filter(this::isEstimate)
                        .toList();
        };
    }
}
