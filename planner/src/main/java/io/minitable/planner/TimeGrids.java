package io.minitable.planner;

import com.google.common.math.LongMath;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The times of a query that come from {@code generate_series} or {@code date_trunc}, and so lie on a <i>grid</i>: a whole number of steps from an origin. A time
 * compares with all of them as the start of its own step does, so a range join needs only that.
 *
 * <pre>
 * ts &lt; hour + '1 hour'  →  date_bin('1 hour', ts, start) &lt; hour + '1 hour'
 * </pre>
 */
final class TimeGrids {

    private static final Scalar EPOCH = new Constant(LocalDate.EPOCH.atStartOfDay(), SqlType.TIMESTAMP);

    /** For each unit of {@code date_trunc}, a step that all its results are whole numbers of. */
    private static final Map<String, Long> UNITS = Map.of(
            "minute",
            TimeUnit.MINUTES.toMicros(1),
            "hour",
            TimeUnit.HOURS.toMicros(1),
            "day",
            Interval.DAY_MICROS,
            "week",
            Interval.DAY_MICROS,
            "month",
            Interval.DAY_MICROS);

    private final Map<Variable, Scalar> definitions = new HashMap<>();

    private record Grid(Scalar origin, long stepMicros) {
        /** A month is a whole number of days. */
        Optional<Grid> shiftedBy(Scalar interval) {
            if (!(interval instanceof Constant(Interval(int months, int days, long micros), var _))
                    || micros == Long.MIN_VALUE) {
                return Optional.empty();
            }
            long step = LongMath.gcd(Math.abs(micros), months == 0 && days == 0 ? 0 : Interval.DAY_MICROS);
            return Optional.of(new Grid(origin, LongMath.gcd(stepMicros, step)));
        }
    }

    TimeGrids(Relation query) {
        for (Relation operator : Trees.operators(query)) {
            List<Binding> bindings = operator instanceof Project project
                    ? project.bindings()
                    : operator instanceof Unnest unnest
                            ? unnest.arrays()
                            : operator instanceof Relation.Aggregation groups ? groups.keys() : List.of();
            bindings.stream()
                    .filter(each -> !each.value().equals(each.variable()))
                    .forEach(each -> definitions.put(each.variable(), each.value()));
        }
    }

    /** The condition, with every comparison in it {@link #coarsened}. */
    Scalar allCoarsened(Scalar condition) {
        return Trees.replace(condition, this::coarsened);
    }

    /** If it compares a time with one on a grid, or a fraction with an integer, the same comparison of that value's step. */
    Scalar coarsened(Scalar scalar) {
        if (!(scalar instanceof Call call) || !Set.of("<", "<=", ">", ">=").contains(call.name())) {
            return scalar;
        }
        List<Scalar> operands = new ArrayList<>(call.arguments());
        for (int side = 0; side < 2; side++) {
            Scalar time = operands.get(side);
            Scalar bound = operands.get(1 - side);
            boolean startsAtGrid = Set.of(">=", "<").contains(call.name()) == (side == 0);
            Optional<Scalar> step = isTimestamp(time.type())
                    ? gridOf(bound)
                            .filter(grid -> grid.stepMicros
                                    > gridOf(time).map(Grid::stepMicros).orElse(1L))
                            .map(grid -> stepOf(time, grid, startsAtGrid))
                    : wholeStepOf(time, bound, startsAtGrid);
            if (step.isPresent()
                    && operands.stream().noneMatch(each -> Trees.variables(each).isEmpty())) {
                operands.set(side, step.get());
                return new Call(call.name(), operands, call.type());
            }
        }
        return scalar;
    }

    /** Integers are a grid too: {@code x >= n} just where {@code floor(x) >= n}. */
    private static Optional<Scalar> wholeStepOf(Scalar value, Scalar bound, boolean startsAtGrid) {
        return value.type().is(PgType.FLOAT8)
                        && bound instanceof Cast(Scalar whole, var _)
                        && whole.type().isInteger()
                        && Collections.disjoint(Trees.variables(value), Trees.variables(bound))
                ? Optional.of(Scalars.call(startsAtGrid ? "floor" : "ceil", value))
                : Optional.empty();
    }

    /** For {@code >} and {@code <=}, a step starts a microsecond after a time of the grid. */
    private static Scalar stepOf(Scalar time, Grid grid, boolean startsAtGrid) {
        Scalar origin = startsAtGrid ? grid.origin : Scalars.call("+", grid.origin, interval(1));
        return as(
                time.type(), Scalars.call("date_bin", interval(grid.stepMicros), as(SqlType.TIMESTAMP, time), origin));
    }

    static Scalar as(SqlType type, Scalar time) {
        return time.type().kind() == type.kind() ? time : new Cast(time, type);
    }

    private static Scalar interval(long micros) {
        return new Constant(new Interval(0, 0, micros), SqlType.INTERVAL);
    }

    private static boolean isTimestamp(SqlType type) {
        return type.is(PgType.TIMESTAMP) || type.is(PgType.TIMESTAMPTZ);
    }

    /** A rewrite may rename a column and then give it its name back, so a definition can lead to itself. */
    private Optional<Grid> gridOfColumn(Variable column) {
        Scalar definition = definitions.remove(column);
        if (definition == null) {
            return Optional.empty();
        }
        Optional<Grid> grid = gridOf(definition);
        definitions.put(column, definition);
        return grid;
    }

    /** Every date lies on the grid of days. */
    private Optional<Grid> gridOf(Scalar time) {
        if (time.type().is(PgType.DATE)) {
            return Optional.of(new Grid(EPOCH, Interval.DAY_MICROS));
        }
        return switch (time) {
            case Variable variable -> gridOfColumn(variable);
            case Cast(Scalar value, SqlType type)
            when isTimestamp(type) && type.equals(SqlType.of(type.kind())) -> gridOf(value);
            case Call call when !call.type().is(PgType.TIMESTAMP) -> Optional.empty();
            case Call call
            when call.name().equals("date_trunc")
                    && call.arguments().getFirst() instanceof Constant(String unit, var _) ->
                Optional.ofNullable(UNITS.get(unit)).map(step -> new Grid(EPOCH, step));
            case Call call
            when call.name().equals("generate_series") ->
                Optional.of(call.arguments().getFirst())
                        .filter(start ->
                                Trees.isMovable(start) && Trees.variables(start).isEmpty())
                        .flatMap(start ->
                                new Grid(start, 0).shiftedBy(call.arguments().getLast()));
            case Call call
            when Set.of("+", "-").contains(call.name()) ->
                gridOf(call.arguments().getFirst())
                        .flatMap(grid -> grid.shiftedBy(call.arguments().getLast()));
            default -> Optional.empty();
        };
    }
}
