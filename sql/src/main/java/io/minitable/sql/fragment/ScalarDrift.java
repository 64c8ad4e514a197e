package io.minitable.sql.fragment;

import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.rewrite.Affine.Span;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares two expressions that differ only in constants. It finds their <i>shift</i>: the number that the second exceeds the
 * first by, on every row but those of the {@link #crossings}. Outside those, both are NULL on the same rows.
 *
 * <p>A shift starts at a constant, passes through sums and multiples, and ends at a comparison or a rounding, which changes
 * only where its operand passes a boundary. If {@code now} moves by a minute, {@code now - ts} shifts by a minute, and
 * {@code now - ts > '1 day'} by nothing, except for the minute of {@code ts} that lies a day back.
 *
 * <p>Each method gives null if there is no such number.
 */
final class ScalarDrift {
    private static final Span ZERO = Span.of(BigDecimal.ZERO, BigDecimal.ZERO);
    private static final List<Span> NOT_FINITE =
            List.of(Span.of(Span.ENDLESS, Span.ENDLESS), Span.of(Span.ENDLESS.negate(), Span.ENDLESS.negate()));
    private static final BigDecimal HALF = new BigDecimal("0.5");

    private final Set<Crossing> crossings = new LinkedHashSet<>();

    Set<Crossing> crossings() {
        return crossings;
    }

    boolean staysPut(Scalar from, Scalar to) {
        BigDecimal shift = shift(from, to);
        return shift != null && shift.signum() == 0;
    }

    boolean stayPut(List<Scalar> from, List<Scalar> to) {
        return IntStream.range(0, from.size()).allMatch(i -> staysPut(from.get(i), to.get(i)));
    }

    private static @Nullable BigDecimal zeroIf(boolean holds) {
        return holds ? BigDecimal.ZERO : null;
    }

    @Nullable
    BigDecimal shift(Scalar from, Scalar to) {
        if (from.equals(to)) {
            return BigDecimal.ZERO;
        }
        if (from instanceof Constant) {
            BigDecimal before = Affine.valueOf(from);
            BigDecimal after = Affine.valueOf(to);
            return before == null || after == null || before.compareTo(after) == 0 ? null : after.subtract(before);
        }
        List<BigDecimal> weights = Affine.weights(from);
        if (!weights.isEmpty()) {
            return weights.equals(Affine.weights(to)) ? ofSum(weights, from.children(), to.children()) : null;
        }
        if (from instanceof Call call) {
            return ofCall(call, call.arguments(), to.children());
        }
        return zeroIf(
                Numbers.isExact(from.type())
                        ? rounded(
                                from, from.children().getFirst(), to.children().getFirst(), HALF)
                        : stayPut(from.children(), to.children()));
    }

    /** Two shifts that cancel on paper need not do so in floats, so only one term may have one. */
    private @Nullable BigDecimal ofSum(List<BigDecimal> weights, List<Scalar> from, List<Scalar> to) {
        BigDecimal total = BigDecimal.ZERO;
        for (int i = 0; i < weights.size(); i++) {
            BigDecimal shift = shift(from.get(i), to.get(i));
            if (shift == null || (shift.signum() != 0 && total.signum() != 0)) {
                return null;
            }
            total = total.add(shift.multiply(weights.get(i)));
        }
        return total;
    }

    private @Nullable BigDecimal ofCall(Call call, List<Scalar> from, List<Scalar> to) {
        if (Comparisons.isComparison(call.name()) || PlanFunction.COMPARE_DOUBLES.is(call)) {
            return zeroIf(compared(from, to, ZERO));
        }
        Scalar first = from.getFirst();
        return switch (call.name()) {
            case "is distinct from" -> zeroIf(compared(from, to, ZERO));
            case "is null" -> zeroIf(shift(first, to.getFirst()) != null);
            case "nullif" -> compared(from, to, ZERO) ? shift(first, to.getFirst()) : null;
            case "case" -> isCarefulForm(first) ? shift(from.getLast(), to.getLast()) : ofChoice(from, to);
            case "coalesce" -> ofChoice(asChoice(from), asChoice(to));
            case "abs" ->
                ofClamp(List.of(first, Scalars.integer(0)), List.of(to.getFirst(), Scalars.integer(0)), false);
            case "least", "greatest" -> ofClamp(from, to, call.name().equals("least"));
            case "floor", "ceil", "trunc", "round" ->
                from.size() == 1
                                || (Numbers.isExact(call.type())
                                        && from.getLast()
                                                .equals(Scalars.integer(
                                                        call.type().scale())))
                        ? zeroIf(rounded(
                                call, first, to.getFirst(), call.name().equals("round") ? HALF : BigDecimal.ZERO))
                        : zeroIf(stayPut(from, to));
            case "/" ->
                call.type().isInteger() && from.getLast().equals(to.getLast())
                        ? zeroIf(stepped(first, to.getFirst(), Affine.valueOf(from.getLast()), BigDecimal.ZERO))
                        : zeroIf(stayPut(from, to));
            case "extract" -> zeroIf(field(TimeFields.field(first), from.getLast(), to.getLast()));
            case "months part", "days part" -> zeroIf(field("day", first, to.getFirst()));
            case "micros part" -> field("day", first, to.getFirst()) ? shift(first, to.getFirst()) : null;
            default -> zeroIf(stayPut(from, to));
        };
    }

    /** Whether a {@code CASE} with this condition only works out its last result with more digits, near a boundary. */
    private static boolean isCarefulForm(Scalar condition) {
        return condition.children().stream()
                .anyMatch(gap -> PlanFunction.DISTANCE.is(gap) || PlanFunction.ROUNDING_GAP.is(gap));
    }

    /** Notes the rows for which the first of two operands less the second reaches a span, on its way or at either end. */
    private boolean compared(List<Scalar> from, List<Scalar> to, Span boundary) {
        Affine before = Affine.difference(from.get(0), from.get(1));
        Affine after = Affine.difference(to.get(0), to.get(1));
        if (before == null || after == null || before.offset().compareTo(after.offset()) == 0) {
            return stayPut(from, to);
        }
        Scalar base = sharedBase(before, after);
        if (base == null) {
            return false;
        }
        crossings.add(new Crossing.Between(base, before.baseWhere(boundary).with(after.baseWhere(boundary))));
        if (Numbers.isNumber(base.type()) && !Numbers.isExact(base.type())) {
            // The reasoning is about real numbers. NaN is above every number, and so is its negative.
            NOT_FINITE.forEach(end -> crossings.add(new Crossing.Between(base, end)));
        }
        return true;
    }

    private @Nullable Scalar sharedBase(Affine before, Affine after) {
        Scalar base = before.base();
        Scalar later = after.base();
        return base != null && later != null && before.slope().compareTo(after.slope()) == 0 && staysPut(base, later)
                ? base
                : null;
    }

    /** A value that is held to one side of a constant. It is taken to lie on that side in most rows. */
    private @Nullable BigDecimal ofClamp(List<Scalar> from, List<Scalar> to, boolean fromAbove) {
        if (from.size() != 2 || from.stream().filter(Constant.class::isInstance).count() != 1) {
            return zeroIf(stayPut(from, to));
        }
        if (from.getFirst() instanceof Constant) {
            return ofClamp(from.reversed(), to.reversed(), fromAbove);
        }
        Span beyond = Span.of(BigDecimal.ZERO, fromAbove ? Span.ENDLESS : Span.ENDLESS.negate());
        if (!compared(from, to, beyond)) {
            return null;
        }
        BigDecimal shift = shift(from.getFirst(), to.getFirst());
        if (shift != null && (shift.signum() != 0 || !from.getLast().equals(to.getLast()))) {
            crossings.add(new Crossing.Where(isNull(from.getFirst())));
        }
        return shift;
    }

    private static Scalar isNull(Scalar value) {
        Scalar base = Objects.requireNonNullElse(Affine.of(value).base(), value);
        return base instanceof Constant constant
                ? new Constant(constant.value() == null, SqlType.BOOLEAN)
                : new Call("is null", List.of(base), SqlType.BOOLEAN);
    }

    private static List<Scalar> asChoice(List<Scalar> alternatives) {
        List<Scalar> parts = new ArrayList<>();
        for (Scalar value : alternatives.subList(0, alternatives.size() - 1)) {
            parts.add(new Call("not", List.of(isNull(value)), SqlType.BOOLEAN));
            parts.add(value);
        }
        return Trees.append(parts, alternatives.getLast());
    }

    /** If the results of a {@code CASE} shift differently, the rows that reach one which shifts at all are crossing. */
    private @Nullable BigDecimal ofChoice(List<Scalar> from, List<Scalar> to) {
        List<Scalar> reaching = new ArrayList<>(from);
        Set<BigDecimal> shifts = new HashSet<>();
        for (int i = 0; i < from.size(); i++) {
            BigDecimal shift = shift(from.get(i), to.get(i));
            if (shift == null) {
                return null;
            }
            if (i % 2 == 1 || i == from.size() - 1) {
                reaching.set(i, new Constant(shift.signum() != 0, SqlType.BOOLEAN));
                if (!Scalars.isNull(from.get(i))) {
                    shifts.add(shift.stripTrailingZeros());
                }
            }
        }
        if (shifts.size() > 1) {
            crossings.add(new Crossing.Where(new Call("case", reaching, SqlType.BOOLEAN)));
        }
        return shifts.size() == 1 ? shifts.iterator().next() : BigDecimal.ZERO;
    }

    /** Of a rounding to the last digit of its type. */
    private boolean rounded(Scalar rounding, Scalar from, Scalar to, BigDecimal phase) {
        return stepped(
                from,
                to,
                BigDecimal.ONE.movePointLeft(
                        Numbers.isExact(rounding.type()) ? rounding.type().scale() : 0),
                phase);
    }

    /** Of a whole field of an interval. */
    private boolean field(String name, Scalar from, Scalar to) {
        if (!(from instanceof Call call)
                || !call.arguments().stream().allMatch(Affine::isTimestamp)
                || !Set.of("year", "month", "day", "hour", "minute").contains(name)) {
            return staysPut(from, to);
        }
        // While both its dates stay, age() has the times of day of a plain difference.
        boolean isDifference = call.name().equals("-") || (call.name().equals("age") && keepsDates(from, to));
        return isDifference
                ? stepped(
                        new Call("-", from.children(), from.type()),
                        new Call("-", to.children(), to.type()),
                        Affine.DAY_MICROS.min(Objects.requireNonNull(Affine.microsOf(name))),
                        BigDecimal.ZERO)
                : staysPut(from, to);
    }

    private static boolean keepsDates(Scalar from, Scalar to) {
        UnaryOperator<Scalar> toMidnight = end -> end instanceof Constant(LocalDateTime time, SqlType type)
                ? new Constant(time.toLocalDate().atStartOfDay(), type)
                : end;
        return from.map(toMidnight).equals(to.map(toMidnight));
    }

    /** Of a function that changes only where its operand is a whole number of units, plus a share of one. */
    private boolean stepped(Scalar from, Scalar to, @Nullable BigDecimal unit, BigDecimal phase) {
        Affine before = Affine.of(from);
        Affine after = Affine.of(to);
        if (unit == null || unit.signum() == 0 || before.offset().compareTo(after.offset()) == 0) {
            return staysPut(from, to);
        }
        Scalar base = sharedBase(before, after);
        if (base == null) {
            return false;
        }
        Span step = Span.of(unit.multiply(phase), unit.multiply(phase));
        Span passed = before.baseWhere(step).with(after.baseWhere(step));
        BigDecimal period = unit.divide(before.slope(), new MathContext(25)).abs();
        // Floats blur the far steps more than the near ones, so the rows beyond a thousand times this far all cross.
        BigDecimal far = passed.high().abs().add(period).movePointRight(3);
        crossings.add(new Crossing.Periodic(base, passed.widened(far.movePointLeft(14)), period));
        crossings.add(new Crossing.Between(base, Span.of(far, Span.ENDLESS)));
        crossings.add(new Crossing.Between(base, Span.of(far.negate(), Span.ENDLESS.negate())));
        return true;
    }
}
