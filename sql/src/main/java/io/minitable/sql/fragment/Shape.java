package io.minitable.sql.fragment;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A fragment, taken apart into what stays the same from one refresh of a panel to the next, its <i>form</i>, and what
 * moves, its <i>parameters</i>. Those are its times wherever they stand, the numbers that a clock or a subquery has
 * computed, and the sides of its joins.
 *
 * <p>{@code count(*) FILTER (WHERE ts > '12:00')} and the same with {@code '12:01'} have one form. What was computed for
 * one can be turned into the other's result by moving the rows that their {@link Drift} names.
 */
public final class Shape {
    private static final double HOUR_MICROS = 3600e6;

    /** A window is like another if its ends differ by no more than this share of its length. */
    private static final double MAX_WINDOW_SHARE = 0.25;

    /** Times may always move by this much, which is a few refreshes. */
    private static final double FREE_MICROS = 300e6;

    private static final double MAX_NUMBER_SHARE = 0.05;

    /** A fraction with this many significant digits was computed, not typed. */
    private static final int COMPUTED_DIGITS = 7;

    private final Fragment fragment;
    private final Form form;
    private final List<Constant> constants = new ArrayList<>();
    private final List<SideRows> sides;

    /** The key of a cache. */
    public record Form(int hash, Fragment blanked) {
        @Override
        public int hashCode() {
            return hash;
        }
    }

    private Shape(Fragment whole) {
        this.fragment =
                (whole.aggregated() ? whole.withHaving(List.of()).withTop(null) : whole).map(Shape::withSortedLists);
        Fragment blanked = fragment.map(scalar -> blanked(scalar, false))
                .mapJoins(join -> join.withSide(new Broadcast("", List.of())));
        this.form = new Form(blanked.hashCode(), blanked);
        this.sides =
                fragment.joins().stream().map(join -> new SideRows(join.side())).toList();
    }

    public static Shape of(Fragment fragment) {
        return new Shape(fragment);
    }

    /** With its parameters. Groups have lost their {@code HAVING} and their top, which only choose among them. */
    public Fragment fragment() {
        return fragment;
    }

    public Form form() {
        return form;
    }

    List<SideRows> sides() {
        return sides;
    }

    /** A later round names the leading groups in the order of their ranks, which changes more often than the groups do. */
    private static Scalar withSortedLists(Scalar scalar) {
        if (!isList(scalar)) {
            return scalar.map(Shape::withSortedLists);
        }
        List<Scalar> operands = new ArrayList<>(scalar.children());
        operands.subList(1, operands.size()).sort(Comparator.comparingInt(Scalar::hashCode));
        return new Call("in", operands, scalar.type());
    }

    private static boolean isList(Scalar scalar) {
        return scalar instanceof Call call
                && call.name().equals("in")
                && call.arguments().stream().skip(1).allMatch(Constant.class::isInstance);
    }

    /** A number that is tested for equality names something, however long it is. */
    private Scalar blanked(Scalar scalar, boolean isName) {
        if (scalar instanceof Constant constant) {
            boolean moves = !Double.isNaN(microsOf(constant)) || isComputed(constant);
            if (!moves || (isName && constant.value() instanceof Number)) {
                return constant;
            }
            constants.add(constant);
            return new Scalar.Parameter(0, constant.type());
        }
        if (isList(scalar)) {
            return scalar.map(operand -> operand instanceof Constant ? operand : blanked(operand, false));
        }
        boolean isEquality = scalar instanceof Call call
                && (call.name().equals("=") || call.name().equals("<>"));
        return scalar.map(operand -> blanked(operand, isEquality));
    }

    /** NaN unless it is a time, or could be one of this century in seconds, milliseconds and so on since 1970. */
    private static double microsOf(Constant constant) {
        return switch (constant.value()) {
            case Instant time -> time.getEpochSecond() * 1e6;
            case LocalDateTime time -> time.toEpochSecond(ZoneOffset.UTC) * 1e6;
            case LocalDate date -> date.toEpochDay() * 24 * HOUR_MICROS;
            case Number number -> {
                double seconds = number.doubleValue();
                for (int i = 0; i < 3 && seconds >= 1e12; i++) {
                    seconds /= 1000;
                }
                yield seconds > 1e9 && seconds < 4.2e9 ? seconds * 1e6 : Double.NaN;
            }
            case null, default -> Double.NaN;
        };
    }

    private static boolean isComputed(Constant constant) {
        BigDecimal number = constant.value() instanceof Double real && Double.isFinite(real)
                ? BigDecimal.valueOf(real)
                : constant.value() instanceof BigDecimal decimal ? decimal : BigDecimal.ZERO;
        return number.stripTrailingZeros().precision() >= COMPUTED_DIGITS;
    }

    /**
     * Of some results of this form, the one that is best moved here. It is null if each is better left to those who ask for
     * it: the last hour is not made from the last day.
     */
    public <T> @Nullable T nearest(Iterable<T> candidates, Function<T, Shape> shapes) {
        List<T> near = new ArrayList<>();
        for (T candidate : candidates) {
            if (distanceTo(shapes.apply(candidate)) <= 1) {
                near.add(candidate);
            }
        }
        near.sort(Comparator.comparing(
                shapes, Comparator.comparingLong(this::otherSideRows).thenComparingDouble(this::distanceTo)));
        // Comparing sides reads their rows, so only the likeliest are tried.
        return near.stream()
                .limit(3)
                .filter(candidate -> IntStream.range(0, sides.size())
                        .allMatch(side -> sides.get(side)
                                .isLike(shapes.apply(candidate).sides.get(side))))
                .findFirst()
                .orElse(null);
    }

    /** The least number of rows by which the sides can differ. */
    private long otherSideRows(Shape other) {
        return IntStream.range(0, sides.size())
                .mapToLong(side -> sides.get(side).leastDifference(other.sides.get(side)))
                .sum();
    }

    /** The largest move of a constant, as a share of what is allowed. */
    private double distanceTo(Shape other) {
        var all = new DoubleSummaryStatistics();
        var moved = new DoubleSummaryStatistics();
        double farthestMicros = 0;
        double distance = 0;
        for (int i = 0; i < constants.size(); i++) {
            Constant here = constants.get(i);
            Constant there = other.constants.get(i);
            double micros = Math.abs(microsOf(here) - microsOf(there));
            if (Double.isNaN(micros)) {
                if (!here.equals(there) && here.value() instanceof Number one && there.value() instanceof Number two) {
                    distance =
                            Math.max(distance, Math.abs(one.doubleValue() / two.doubleValue() - 1) / MAX_NUMBER_SHARE);
                }
                continue;
            }
            all.accept(microsOf(here));
            if (micros > 0) {
                moved.accept(microsOf(here));
                // A date cannot move by less than a day.
                boolean isNextDay = here.value() instanceof LocalDate && micros <= 24 * HOUR_MICROS;
                farthestMicros = Math.max(farthestMicros, isNextDay ? HOUR_MICROS : micros);
            }
        }
        double allowed = Math.max(HOUR_MICROS, MAX_WINDOW_SHARE * (moved.getMax() - moved.getMin()));
        if (all.getMax() > all.getMin()) {
            allowed = Math.clamp(MAX_WINDOW_SHARE * (all.getMax() - all.getMin()), FREE_MICROS, allowed);
        }
        return Math.max(distance, farthestMicros / allowed);
    }
}
