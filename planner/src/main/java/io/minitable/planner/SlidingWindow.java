package io.minitable.planner;

import com.google.common.math.LongMath;
import io.minitable.sql.rewrite.Distinctions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Conditions that keep a time of a sample's rows within fixed distances of a time of a calendar, such as
 * {@code step > day - 7 AND step <= day}.
 *
 * @param bounds at least one of them is an upper one
 */
record SlidingWindow(Scalar step, List<Bound> bounds) {
    /** A condition that says {@code step < day + micros} if it is an upper bound, and otherwise {@code step >= day + micros}. */
    record Bound(Call condition, boolean isUpper, Scalar step, Scalar day, long micros) {
        static Optional<Bound> of(Scalar condition, Matching inputs) {
            if (!(condition instanceof Call call && Set.of("<", "<=", ">", ">=").contains(call.name()))) {
                return Optional.empty();
            }
            int side = inputs.isOfRows(call.arguments().getFirst()) ? 0 : 1;
            Shifted step = Shifted.of(call.arguments().get(side));
            Shifted day = Shifted.of(call.arguments().get(1 - side));
            boolean isUpper = call.name().startsWith("<") == (side == 0);
            long micros = day.micros - step.micros + (call.name().endsWith("=") == isUpper ? 1 : 0);
            return Optional.of(new Bound(call, isUpper, step.time, day.time, micros))
                    .filter(_ -> Distinctions.isTime(step.time.type())
                            && inputs.isOfRows(step.time)
                            && inputs.isOfOther(day.time));
        }
    }

    /** A time plus a span whose length is always the same. That is at most some centuries, so no sum of a few overflows. */
    private record Shifted(Scalar time, long micros) {
        private static final long MAX_MICROS = 100_000 * Interval.DAY_MICROS;

        static Shifted of(Scalar value) {
            if (value instanceof Cast cast && Distinctions.keepsTime(cast)) {
                return of(cast.value());
            } else if (value instanceof Call call
                    && Set.of("+", "-").contains(call.name())
                    && (call.type().is(PgType.DATE) || call.type().is(PgType.TIMESTAMP))) {
                Shifted inner = of(call.arguments().getFirst());
                return microsOf(call.arguments().getLast())
                        .filter(span -> span > -MAX_MICROS && span < MAX_MICROS && Math.abs(inner.micros) < MAX_MICROS)
                        .map(span -> new Shifted(
                                inner.time, inner.micros + (call.name().equals("+") ? span : -span)))
                        .orElse(new Shifted(value, 0));
            }
            return new Shifted(value, 0);
        }
    }

    /** Empty unless each condition is a bound of the same step by the same time of the calendar, and the window has a length. */
    static Optional<SlidingWindow> of(List<Scalar> conditions, Matching inputs) {
        List<Bound> bounds = new ArrayList<>();
        conditions.forEach(condition -> Bound.of(condition, inputs).ifPresent(bounds::add));
        return bounds.stream()
                .filter(Bound::isUpper)
                .findFirst()
                .filter(first -> bounds.size() == conditions.size()
                        && conditions.stream().allMatch(Trees::isMovable)
                        && bounds.stream().allMatch(each -> each.step.equals(first.step) && each.day.equals(first.day)))
                .map(first -> new SlidingWindow(first.step, bounds))
                .filter(window -> window.lengthMicros() > 0);
    }

    /** It is the greatest {@code long} if the window has no start, as for the users so far. */
    long lengthMicros() {
        return LongMath.saturatedSubtract(
                bounds.stream()
                        .filter(Bound::isUpper)
                        .mapToLong(Bound::micros)
                        .min()
                        .orElseThrow(),
                bounds.stream()
                        .filter(bound -> !bound.isUpper)
                        .mapToLong(Bound::micros)
                        .max()
                        .orElse(Long.MIN_VALUE));
    }

    List<Scalar> conditions(boolean areUpper) {
        return bounds.stream()
                .filter(bound -> bound.isUpper == areUpper)
                .<Scalar>map(Bound::condition)
                .toList();
    }

    /** Of a constant number of days, or an interval without months. */
    private static Optional<Long> microsOf(Scalar span) {
        return switch (span) {
            case Constant(Integer days, var _) -> Optional.of(LongMath.saturatedMultiply(days, Interval.DAY_MICROS));
            case Constant(Interval(int months, int days, long micros), var _)
            when months == 0 && Math.abs((long) days) < 1_000_000 ->
                Optional.of(LongMath.saturatedAdd(days * Interval.DAY_MICROS, micros));
            default -> Optional.empty();
        };
    }
}
