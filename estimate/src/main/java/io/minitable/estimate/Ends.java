package io.minitable.estimate;

import static io.minitable.estimate.Logic.all;
import static io.minitable.estimate.Logic.any;
import static io.minitable.estimate.Logic.choose;
import static io.minitable.estimate.Logic.compare;
import static io.minitable.estimate.Logic.holds;
import static io.minitable.estimate.Logic.isCall;
import static io.minitable.estimate.Logic.isNull;
import static io.minitable.estimate.Logic.not;
import static io.minitable.estimate.Logic.nothing;
import static io.minitable.estimate.Logic.onlyIf;
import static io.minitable.estimate.Logic.orElse;
import static io.minitable.estimate.Logic.test;
import static io.minitable.estimate.Logic.truth;

import io.minitable.estimate.ValueKind.Bound;
import io.minitable.estimate.ValueKind.Estimate;
import io.minitable.estimate.ValueKind.Exact;
import io.minitable.estimate.ValueKind.Standing;
import io.minitable.estimate.ValueKind.Unknown;
import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Interval arithmetic: writes expressions for the least and the greatest that a formula can be on the source, given the ends of
 * its bounds. An end is NULL where it is open. Estimates count as points here, and {@link OneMoreRow} judges their ties.
 *
 * <p>A test has ends too. Its low end says that it certainly holds, and its high end that it may.
 *
 * <pre>
 * max - 499 &gt; 0   →   low: max - 499 &gt; 0   high: (the column's limit) - 499 &gt; 0
 * </pre>
 */
final class Ends {
    /** Products use both ends of their operands, so nested ones grow fast. Beyond so many steps, ends are open. */
    private static final int MAX_STEPS = 400;

    private static final Scalar LONGEST_CLOCK_CHANGE =
            new Constant(new Interval(0, 0, TimeUnit.HOURS.toMicros(2)), SqlType.INTERVAL);

    private final Derivation derivation;
    private final boolean isRowsBar;
    private int steps;

    /** @param isRowsBar whether single rows are compared with the inputs, so that ties and thin quantiles are ordinary error */
    Ends(Derivation derivation, boolean isRowsBar) {
        this.derivation = derivation;
        this.isRowsBar = isRowsBar;
    }

    static Side opposite(Side side) {
        return side == Side.LOW ? Side.HIGH : Side.LOW;
    }

    /** The ends of a value whose sample gives one of them, and whose other end is given. */
    static Bound from(Scalar value, Side certain, Supplier<Scalar> other) {
        return new Bound(side -> side == certain ? value : other.get(), false);
    }

    private boolean isPoint(Scalar part) {
        Derivation own = derivation.with(part);
        return switch (own.kind()) {
            case Bound _ -> isRowsBar && !own.uses(input -> input instanceof Bound bound && !bound.isQuantile());
            case Unknown _ -> false;
            default -> true;
        };
    }

    Scalar ofValue(Scalar value, Side side) {
        ValueKind input = derivation.inputs().get(value);
        if (isPoint(value)) {
            return value;
        } else if (input instanceof Bound bound) {
            return bound.ends().apply(side);
        } else if (input != null
                || ++steps > MAX_STEPS
                || derivation.with(value).losesEstimate()) {
            return nothing(value.type());
        }
        List<Scalar> parts = value.children();
        return switch (value instanceof Call call ? call.name() : "") {
            case "case" -> ofChoice(parts, side, value.type());
            case "coalesce" -> ofFirstPresent(parts, side, value.type());
            case "nullif" -> ofValue(parts.getFirst(), side);
            case "least", "greatest" -> {
                List<Scalar> ends =
                        parts.stream().map(part -> ofValue(part, side)).toList();
                // On its other side, any one operand that is not open limits it.
                yield isCall(value, "least") == (side == Side.LOW)
                        ? hull(ends, side, value.type())
                        : withOperands(value, ends);
            }
            default -> monotonic(value, side).orElseGet(() -> orElse(whereEndsMeet(value), inStretches(value, side)));
        };
    }

    /** The lowest of some low ends, or the highest of some high ones. */
    static Scalar hull(List<Scalar> ends, Side side, SqlType type) {
        List<Scalar> typed =
                ends.stream().map(end -> Scalars.cast(end, type)).distinct().toList();
        return typed.size() == 1
                ? typed.getFirst()
                : onlyIf(
                        not(any(typed.stream().map(Logic::isNull))),
                        new Call(side == Side.LOW ? "least" : "greatest", typed, type));
    }

    /** A test that only guards a division has not been settled, so either of its branches may be the source's. */
    private Scalar ofChoice(List<Scalar> parts, Side side, SqlType type) {
        if (parts.size() == 1) {
            return ofValue(parts.getFirst(), side);
        }
        Scalar chosen = ofValue(parts.get(1), side);
        Scalar otherwise = ofChoice(parts.subList(2, parts.size()), side, type);
        Scalar certain = ofTest(parts.getFirst(), Side.LOW);
        Scalar possible = ofTest(parts.getFirst(), Side.HIGH);
        return choose(
                certain,
                chosen,
                certain.equals(possible)
                        ? otherwise
                        : choose(possible, hull(List.of(chosen, otherwise), side, type), otherwise));
    }

    /** A value that is NULL on the sample need not be on the source. */
    private Scalar ofFirstPresent(List<Scalar> parts, Side side, SqlType type) {
        Scalar first = parts.getFirst();
        Scalar end = ofValue(first, side);
        if (parts.size() == 1) {
            return end;
        }
        Scalar rest = ofFirstPresent(parts.subList(1, parts.size()), side, type);
        return choose(
                isNull(first),
                derivation.with(first).used().isEmpty() ? rest : hull(List.of(end, rest), side, type),
                end);
    }

    /** The function of its operands' ends, if it is monotonic in all those that are no points. */
    private Optional<Scalar> monotonic(Scalar value, Side side) {
        List<Scalar> ends = new ArrayList<>();
        for (Scalar operand : value.children()) {
            Monotonicity slope =
                    isPoint(operand) ? Monotonicity.CONSTANT : Derivation.monotonicityIn(value, ends.size());
            if (slope == Monotonicity.NONE) {
                return Optional.empty();
            }
            ends.add(ofValue(operand, slope == Monotonicity.DECREASING ? opposite(side) : side));
        }
        return Optional.of(strictly(value, ends));
    }

    /** Any function of a bound is known where the bound's ends are equal, and a time's month where they lie in one month. */
    private Scalar whereEndsMeet(Scalar value) {
        List<Scalar> lows = new ArrayList<>();
        List<Scalar> meet = new ArrayList<>();
        for (Scalar operand : value.children()) {
            lows.add(ofValue(operand, Side.LOW));
            if (!isPoint(operand)) {
                List<Scalar> ends = Stream.of(lows.getLast(), ofValue(operand, Side.HIGH))
                        .map(end -> TimeSpans.spanThatFixes(value, end))
                        .toList();
                meet.add(
                        ends.stream().anyMatch(Scalars::isNull)
                                ? Logic.FALSE
                                : test("=", ends.getFirst(), ends.getLast()));
            }
        }
        return onlyIf(all(meet.stream()), withOperands(value, lows));
    }

    /** The operators that are monotonic only in stretches, such as where the signs of their operands are known. */
    private Scalar inStretches(Scalar value, Side side) {
        List<Scalar> operands = value.children();
        Scalar first = operands.getFirst();
        Scalar last = operands.getLast();
        boolean isQuotient = isCall(value, "/") || isCall(value, "div");
        if (isCall(value, "abs")) {
            Scalar near = strictly(value, List.of(ofValue(first, side)));
            Scalar far = strictly(value, List.of(ofValue(first, opposite(side))));
            return side == Side.HIGH
                    ? hull(List.of(near, far), side, value.type())
                    : choose(
                            compare(ofValue(first, side), ">=", 0),
                            near,
                            onlyIf(compare(ofValue(first, Side.HIGH), "<=", 0), far));
        } else if ((isCall(value, "to local") || isCall(value, "to instant")) && isPoint(last)) {
            return inZone(value, ofValue(first, side), side);
        } else if (isCall(value, "width_bucket") && operands.size() == 4 && isPoint(last)) {
            List<Scalar> ends = List.of(
                    ofValue(first, side),
                    ofValue(operands.get(1), opposite(side)),
                    ofValue(operands.get(2), opposite(side)),
                    last);
            return onlyIf(
                    test("<", ofValue(operands.get(1), Side.HIGH), ofValue(operands.get(2), Side.LOW)),
                    strictly(value, ends));
        } else if (isCall(value, "%") && value.type().isInteger() && last instanceof Constant(Number divisor, var _)) {
            long most = Math.max(0, Math.abs(divisor.longValue()) - 1);
            LongFunction<Scalar> number = whole -> Scalars.cast(new Constant(whole, SqlType.BIGINT), value.type());
            return side == Side.HIGH
                    ? number.apply(most)
                    : choose(compare(ofValue(first, side), ">=", 0), number.apply(0), number.apply(-most));
        } else if (!isQuotient && !isCall(value, "*")) {
            return nothing(value.type());
        } else if (isPoint(last) || (isPoint(first) && !isQuotient)) {
            Function<Side, Scalar> at = end -> strictly(value, List.of(ofValue(first, end), ofValue(last, end)));
            return choose(compare(isPoint(last) ? last : first, ">=", 0), at.apply(side), at.apply(opposite(side)));
        }
        // A positive factor stretches an end most by its own same end if that is positive too, and else by its other.
        Scalar end = ofValue(first, side);
        Function<Side, Scalar> with = other -> strictly(value, List.of(end, ofValue(last, other)));
        Side alike = isQuotient ? opposite(side) : side;
        return onlyIf(
                compare(ofValue(last, Side.LOW), isQuotient ? ">" : ">=", 0),
                choose(compare(end, ">=", 0), with.apply(alike), with.apply(opposite(alike))));
    }

    /** A change of zone keeps the order of times, but for those just inside an end where the clocks were changed. */
    private static Scalar inZone(Scalar change, Scalar end, Side side) {
        if (Scalars.isNull(end)) {
            return nothing(change.type());
        }
        Scalar zone = change.children().getLast();
        Scalar inside = withOperands(
                change, List.of(Scalars.call(side == Side.LOW ? "+" : "-", end, LONGEST_CLOCK_CHANGE), zone));
        return hull(
                List.of(
                        withOperands(change, List.of(end, zone)),
                        Scalars.call(side == Side.LOW ? "-" : "+", inside, LONGEST_CLOCK_CHANGE)),
                side,
                change.type());
    }

    private static Scalar strictly(Scalar value, List<Scalar> operands) {
        return operands.stream().anyMatch(Scalars::isNull) ? nothing(value.type()) : withOperands(value, operands);
    }

    private static Scalar withOperands(Scalar value, List<Scalar> operands) {
        Iterator<Scalar> next = operands.iterator();
        return value.map(_ -> next.next());
    }

    /** It is NULL only where the test is NULL on the source too. */
    Scalar ofTest(Scalar test, Side side) {
        Scalar open = truth(side == Side.HIGH);
        ValueKind input = derivation.inputs().get(test);
        List<Scalar> operands = test.children();
        if (derivation.with(test).used().isEmpty() || input instanceof Exact) {
            return test;
        } else if (input != null || ++steps > MAX_STEPS) {
            return input instanceof Bound bound ? orElse(bound.ends().apply(side), open) : open;
        } else if (Logic.isConnective(test)) {
            Side inner = Derivation.monotonicityIn(test, 0) == Monotonicity.DECREASING ? opposite(side) : side;
            return test.map(operand -> ofTest(operand, inner));
        } else if (isCall(test, "is null")) {
            return side == Side.LOW && mayBeNullForWantOfRows(operands.getFirst()) ? Logic.FALSE : test;
        } else if (operands.stream()
                .allMatch(operand -> derivation.with(operand).kind() instanceof Exact)) {
            return test;
        }
        Optional<Scalar> plainer = inPlainerTests(test);
        if (plainer.isPresent()) {
            return ofTest(plainer.get(), side);
        }
        Scalar end = operands.stream().allMatch(this::isPoint) ? test : ofTestOfBounds(test, side);
        Scalar isTurned = new OneMoreRow(derivation.with(test)).mayTurn(side == Side.LOW, isRowsBar);
        end = side == Side.LOW ? all(end, not(isTurned)) : any(end, isTurned);
        Scalar hasNull = any(operands.stream()
                .filter(operand -> derivation.with(operand).used().isEmpty())
                .map(Logic::isNull));
        return choose(hasNull, test, end);
    }

    private boolean mayBeNullForWantOfRows(Scalar value) {
        return derivation
                .with(value)
                .uses(input -> !(input instanceof Estimate estimate && estimate.standing() == Standing.OF_NEIGHBOUR));
    }

    private static Optional<Scalar> inPlainerTests(Scalar test) {
        List<Scalar> operands = test.children();
        Scalar first = operands.getFirst();
        Scalar last = operands.getLast();
        return Optional.ofNullable(
                switch (test instanceof Call call ? call.name() : "") {
                    case "" -> Numbers.isNumber(first.type()) ? compare(first, "<>", 0) : null;
                    case "<>" -> not(test("=", first, last));
                    case "in" -> any(operands.stream().skip(1).map(candidate -> test("=", first, candidate)));
                    case "is distinct from" ->
                        any(
                                holds(test("<>", first, last)),
                                all(isNull(first), not(isNull(last))),
                                all(isNull(last), not(isNull(first))));
                    default -> null;
                });
    }

    /** A list's ends are ordered by what they contain, which is not how lists compare. */
    private Scalar ofTestOfBounds(Scalar test, Side side) {
        Scalar open = truth(side == Side.HIGH);
        Scalar first = test.children().getFirst();
        Scalar last = test.children().getLast();
        if (test instanceof Call call
                && Conditions.mirrored(call.name()).isPresent()
                && first.type().kind().isArray()) {
            return open;
        } else if (isCall(test, "=")) {
            return all(ofTestOfBounds(test(">=", first, last), side), ofTestOfBounds(test("<=", first, last), side));
        }
        return orElse(monotonic(test, side).orElseGet(() -> whereEndsMeet(test)), open);
    }
}
