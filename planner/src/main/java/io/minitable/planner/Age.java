package io.minitable.planner;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;

/**
 * A value that rises with the time from a row to the present, such as {@code extract(epoch FROM now - ts) / 3600}. It changes in every row
 * at each refresh, but the rows keep their order. So a percentile counts the time to the last midnight, and the rest is added to its result.
 *
 * @param elapsed the {@code now - ts} inside the value
 */
record Age(Scalar value, Call elapsed) {
    static Optional<Age> of(Scalar value) {
        return elapsedIn(value).map(elapsed -> new Age(value, elapsed));
    }

    private static Optional<Call> elapsedIn(Scalar value) {
        if (value instanceof Cast cast) {
            return Numbers.isNumber(cast.type()) ? elapsedIn(cast.value()) : Optional.empty();
        } else if (!(value instanceof Call call) || call.arguments().size() != 2) {
            return Optional.empty();
        } else {
            Scalar first = call.arguments().getFirst();
            Scalar second = call.arguments().getLast();
            return switch (call.name()) {
                case "-" ->
                    Optional.of(call)
                            .filter(_ -> WholeUnits.canCount(call)
                                    && Trees.variables(first).isEmpty()
                                    && Trees.isMovable(first));
                case "extract" -> first.equals(Constant.text("epoch")) ? elapsedIn(second) : Optional.empty();
                case "*", "/" -> isPositive(second) ? elapsedIn(first) : Optional.empty();
                default -> Optional.empty();
            };
        }
    }

    private static boolean isPositive(Scalar factor) {
        return factor instanceof Cast cast
                ? isPositive(cast.value())
                : factor instanceof Constant(Number number, var _)
                        && number.doubleValue() > 0
                        && Double.isFinite(number.doubleValue());
    }

    private Scalar midnight() {
        Scalar now = elapsed.arguments().getFirst();
        return Scalars.call(
                "date_bin",
                new Constant(new Interval(0, 0, Interval.DAY_MICROS), SqlType.INTERVAL),
                now,
                TimeGrids.as(now.type(), new Constant(LocalDate.EPOCH.atStartOfDay(), SqlType.TIMESTAMP)));
    }

    private Scalar micros(Scalar end, Scalar start) {
        return WholeUnits.of(new Call("-", List.of(end, start), SqlType.INTERVAL));
    }

    /** What shards count. It is the same all day. */
    Scalar units() {
        return micros(midnight(), elapsed.arguments().getLast());
    }

    /** The value of a row that has so many {@link #units}. */
    Scalar valueOf(Scalar units) {
        Scalar whole = Scalars.call("+", units, micros(elapsed.arguments().getFirst(), midnight()));
        return Trees.replace(value, part -> part.equals(elapsed) ? WholeUnits.valueOf(whole, SqlType.INTERVAL) : part);
    }
}
