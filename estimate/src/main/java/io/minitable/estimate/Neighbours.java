package io.minitable.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Groups that are next to each other in a sample are so in the source only if no key can lie between theirs, as none does between two days in a row. */
final class Neighbours {
    /** Months and days differ in length, but two are always longer than this many of the usual. */
    private static final double LONGEST_STEP = 1.5;

    private static final Map<String, TemporalUnit> UNITS = Map.of(
            "second",
            ChronoUnit.SECONDS,
            "minute",
            ChronoUnit.MINUTES,
            "hour",
            ChronoUnit.HOURS,
            "day",
            ChronoUnit.DAYS,
            "week",
            ChronoUnit.WEEKS,
            "month",
            ChronoUnit.MONTHS,
            "quarter",
            IsoFields.QUARTER_YEARS,
            "year",
            ChronoUnit.YEARS);

    private Neighbours() {}

    /** Whether the window picks other groups by their positions. */
    static boolean areUsedBy(Window window) {
        return !window.order().isEmpty()
                && (Figures.PICKING.contains(window.function().name()) || !SumOfGroups.isByKeys(window.frame()));
    }

    /**
     * A test that no key fits between a group's and the one before it in the window's order. It is empty if one always may, or if the window
     * counts from an end, beyond which there may be any. The function makes a column of another window.
     */
    static Optional<Scalar> haveNoGap(Window window, Relation groups, Function<Window, Variable> columnOf) {
        if (window.order().size() != 1 || window.function().name().endsWith("_value")) {
            return Optional.empty();
        }
        Scalar key = window.order().getFirst().value();
        Map<Variable, Scalar> definitions = Definitions.in(groups).byColumn();
        return stepOf(key, definitions).map(step -> {
            Scalar position = numberOf(key);
            Variable before = columnOf.apply(new Window(
                    Aggregates.call("lag", null, SqlType.DOUBLE, position), window.partition(), window.order(), null));
            Scalar gap = Reals.call("abs", Reals.minus(position, before));
            return Logic.not(
                    Logic.test("is true", Reals.compare(gap, ">", Reals.times(step, Numbers.real(LONGEST_STEP)))));
        });
    }

    /** The same window, with the same offset if it has one, of another number. */
    static Window sameOf(Window window, Scalar number) {
        Aggregate function = window.function();
        Scalar[] arguments = Stream.concat(
                        Stream.of(number), function.arguments().stream().skip(1))
                .toArray(Scalar[]::new);
        return (Window) Aggregates.inPlaceOf(window, Aggregates.call(function.name(), null, SqlType.DOUBLE, arguments));
    }

    /**
     * A number that is above zero where the source may have other groups on the way to a neighbour, or in a frame of so many preceding ones. It
     * is empty for any other frame.
     *
     * @param isCalendar whether the rows are the source's, whichever groups they are joined to
     */
    static Optional<Scalar> lackOf(
            Window window, Relation groups, boolean isCalendar, Function<Window, Variable> columnOf) {
        boolean picksOne = Figures.PICKING.contains(window.function().name());
        if (window.order().size() != 1 || !(picksOne || trails(window))) {
            return Optional.empty();
        } else if (isCalendar) {
            return Optional.of(Reals.ZERO);
        }
        Scalar key = window.order().getFirst().value();
        Map<Variable, Scalar> definitions = Definitions.in(groups).byColumn();
        Function<Aggregate, Scalar> ofFrame =
                function -> columnOf.apply((Window) Aggregates.inPlaceOf(window, function));
        return stepOf(key, definitions).map(step -> {
            if (picksOne) {
                Scalar distance = Reals.minus(numberOf(key), columnOf.apply(sameOf(window, numberOf(key))));
                Scalar offset = Iterables.get(window.function().arguments(), 1, Reals.ONE);
                return Reals.minus(
                        Reals.call("abs", Reals.over(distance, step)),
                        Reals.plus(Reals.call("abs", offset), Numbers.real(LONGEST_STEP - 1)));
            }
            Scalar preceding =
                    requireNonNull(requireNonNull(window.frame()).start().offset());
            // A frame is short by right only where a condition lets no earlier key pass.
            Scalar steps = startOf(key, definitions, groups)
                    .map(start -> Reals.call(
                            "least", preceding, Reals.over(Reals.minus(numberOf(key), numberOf(start)), step)))
                    .orElse(preceding);
            Scalar spanned = Reals.over(
                    Reals.minus(numberOf(key), ofFrame.apply(Scalars.aggregate("min", numberOf(key)))), step);
            Scalar others = Reals.minus(ofFrame.apply(Aggregates.countRows(null)), Reals.ONE);
            return Reals.minus(
                    Reals.call(
                            "greatest",
                            Reals.call("abs", Reals.minus(spanned, steps)),
                            Reals.call("abs", Reals.minus(others, steps))),
                    Numbers.real(LONGEST_STEP - 1));
        });
    }

    private static boolean trails(Window window) {
        Frame<Scalar> frame = window.frame();
        return frame != null
                && frame.unit() == Frame.Unit.ROWS
                && frame.exclusion() == Frame.Exclusion.NO_OTHERS
                && frame.end().position() == Frame.Position.CURRENT_ROW
                && frame.start().offset() != null
                && !window.order().getFirst().descending();
    }

    /** What a key is at the lower end of a condition on the one column that it rises with. */
    private static Optional<Scalar> startOf(Scalar key, Map<Variable, Scalar> definitions, Relation groups) {
        if (key instanceof Variable column) {
            return definitions.containsKey(column)
                    ? startOf(definitions.get(column), definitions, groups)
                    : lowerEndOf(column, groups);
        }
        List<Scalar> varying =
                key.children().stream().filter(operand -> !isFixed(operand)).toList();
        return varying.size() == 1
                        && Derivation.monotonicityIn(key, key.children().indexOf(varying.getFirst()))
                                == Monotonicity.INCREASING
                ? startOf(varying.getFirst(), definitions, groups)
                        .map(start -> key.map(operand -> isFixed(operand) ? operand : start))
                : Optional.empty();
    }

    private static Optional<Scalar> lowerEndOf(Variable column, Relation rows) {
        Stream<Scalar> own =
                rows instanceof Filter filter ? Scalars.conjuncts(filter.condition()).stream() : Stream.empty();
        return own.filter(test -> (Logic.isCall(test, ">") || Logic.isCall(test, ">="))
                        && test.children().getFirst().equals(column))
                .map(test -> test.children().getLast())
                .filter(end -> isFixed(end) && end.type().is(column.type().kind()))
                .findFirst()
                .or(() -> rows.inputs().stream()
                        .flatMap(input -> lowerEndOf(column, input).stream())
                        .findFirst());
    }

    /** A time is counted in seconds. */
    private static Scalar numberOf(Scalar value) {
        return Reals.of(
                Numbers.isNumber(value.type()) ? value : Scalars.call("extract", Constant.text("epoch"), value));
    }

    /** The least distance between two values of a key. */
    private static Optional<Scalar> stepOf(Scalar key, Map<Variable, Scalar> definitions) {
        List<Scalar> operands = key.children();
        IntFunction<Optional<Scalar>> ofOperand = position -> stepOf(operands.get(position), definitions);
        Optional<Scalar> ofType = key.type().is(PgType.DATE)
                ? secondsIn("day")
                : Optional.of(Reals.ONE).filter(_ -> key.type().isInteger());
        Optional<Scalar> ofFormula = switch (key) {
            case Variable column ->
                Optional.ofNullable(definitions.get(column)).flatMap(value -> stepOf(value, definitions));
            case Cast _ when Derivation.monotonicityIn(key, 0) == Monotonicity.INCREASING -> ofOperand.apply(0);
            case Call call ->
                switch (call.name()) {
                    case "to instant", "to local", "to_timestamp" -> ofOperand.apply(0);
                    case "date_trunc" -> secondsIn(TimeFields.field(operands.getFirst()));
                    case "date_bin" ->
                        Optional.of(operands.getFirst())
                                .filter(Neighbours::isFixed)
                                .map(Neighbours::numberOf);
                    case "extract" ->
                        switch (TimeFields.field(operands.getFirst())) {
                            case "epoch" -> ofOperand.apply(1);
                            case "second", "millisecond", "julian" -> Optional.empty();
                            default -> Optional.of(Reals.ONE);
                        };
                    case "*" ->
                        isFixed(operands.getLast()) && Numbers.isNumber(key.type())
                                ? ofOperand.apply(0).map(step -> Reals.times(step, operands.getLast()))
                                : Optional.empty();
                    case "+", "-" ->
                        isFixed(operands.getLast())
                                        && operands.getFirst().type().equals(key.type())
                                ? ofOperand.apply(0)
                                : Optional.empty();
                    case String name ->
                        Optional.of(Reals.ONE)
                                .filter(_ -> BoundArithmetic.ROUNDING.contains(name) && operands.size() == 1);
                };
            default -> Optional.empty();
        };
        return Stream.concat(ofType.stream(), ofFormula.stream())
                .reduce((one, other) -> Reals.call("greatest", one, other));
    }

    private static boolean isFixed(Scalar value) {
        return Trees.variables(value).isEmpty() && Trees.isMovable(value);
    }

    private static Optional<Scalar> secondsIn(String unit) {
        return Optional.ofNullable(UNITS.get(unit))
                .map(span -> Numbers.real((double) span.getDuration().toSeconds()));
    }
}
