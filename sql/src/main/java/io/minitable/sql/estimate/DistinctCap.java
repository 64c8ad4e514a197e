package io.minitable.sql.estimate;

import com.google.common.collect.Sets;
import io.minitable.sql.compute.FieldBodies;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.Interval;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps an extrapolated distinct count within what the query itself shows: the values in a small table, a list, or a range of
 * whole numbers, days or other units of time.
 */
record DistinctCap(RowPath path, List<Binding> keys, Variables variables) {
    private static final Set<String> UNITS =
            Set.of("second", "minute", "hour", "day", "week", "month", "quarter", "year");

    /** Functions that never fall as their one varying argument rises, or never rise. */
    private static final Set<String> MONOTONE = Set.of("date_trunc", "to local", "to instant", "floor", "+", "-", "*");

    /** Each key doubles the work of counting in a small table. A cap that ignores some is only looser. */
    private static final int MAX_KEYS = 3;

    Scalar apply(Scalar estimate, Scalar counted) {
        Scalar capped = estimate;
        for (Scalar cap : capsOf(path.inline(counted)).toList()) {
            capped = FinalFunction.AT_MOST.call(estimate.type(), capped, Numbers.stored(cap, SqlType.BIGINT));
        }
        return capped;
    }

    /** A function of one value has no more results than that has values. */
    private Stream<Scalar> capsOf(Scalar value) {
        if (!Trees.isMovable(value)) {
            return Stream.empty();
        }
        List<Scalar> own = Stream.of(ofType(value), inSmallTable(value), inList(value), inRange(value))
                .flatMap(Optional::stream)
                .toList();
        return own.isEmpty()
                ? varyingPart(value).filter(_ -> isStrict(value)).stream().flatMap(this::capsOf)
                : own.stream();
    }

    private static Optional<Scalar> ofType(Scalar value) {
        return Optional.<Scalar>of(Scalars.integer(2)).filter(_ -> value.type().is(PgType.BOOL));
    }

    private static boolean isStrict(Scalar value) {
        return value instanceof Cast
                || (value instanceof Call call && call.function().isStrict());
    }

    private static Optional<Scalar> varyingPart(Scalar value) {
        List<Scalar> parts =
                value.children().stream().filter(part -> !isFixed(part)).toList();
        return parts.size() == 1 ? Optional.of(parts.getFirst()) : Optional.empty();
    }

    private static boolean isFixed(Scalar value) {
        return Trees.isMovable(value) && Trees.variables(value).isEmpty();
    }

    private Optional<Scalar> inSmallTable(Scalar value) {
        return path.sides().stream()
                .filter(side -> !side.readsSample()
                        && Trees.outerVariables(side.relation()).isEmpty())
                .flatMap(side -> columnOf(side, value).map(column -> distinctIn(side, column)).stream())
                .findFirst();
    }

    private Optional<Scalar> columnOf(Lineage side, Scalar value) {
        return path.equalTo(value).stream()
                .filter(side.relation().columns()::contains)
                .findFirst();
    }

    /**
     * Counts among the table's rows that belong to the group. A NULL key may be an outer join's, or a subtotal's, and so
     * stands for any. The counts for all groups are made at once, and depend on the table alone, so they can be kept.
     */
    private Scalar distinctIn(Lineage side, Scalar column) {
        List<Binding> groups = new ArrayList<>();
        List<Binding> aggregates = new ArrayList<>();
        List<Scalar> conditions = new ArrayList<>();
        for (Binding key : keys) {
            columnOf(side, key.value()).filter(_ -> groups.size() < MAX_KEYS).ifPresent(own -> {
                Binding group = variables.bind("key", own);
                Binding isAny =
                        variables.bind("any", Aggregates.call("grouping", null, SqlType.INTEGER, group.variable()));
                groups.add(group);
                aggregates.add(isAny);
                Scalar isSubtotal = Scalars.call(
                        "and", Scalars.call("is null", key.variable()), Reals.compare(isAny.variable(), "=", 1));
                // This follows from the next condition, and lets a hash table find the group.
                conditions.add(
                        Scalars.call("not", Scalars.compare("is distinct from", group.variable(), key.variable())));
                conditions.add(Scalars.call("or", isSubtotal, Scalars.compare("=", group.variable(), key.variable())));
            });
        }
        Binding count = variables.bind(
                "cap", new Aggregate("count", List.of(column), true, null, List.of(), Side.ESTIMATE, SqlType.BIGINT));
        List<List<Variable>> cube = groups.isEmpty()
                ? List.of()
                : Sets.powerSet(new LinkedHashSet<>(Binding.variables(groups))).stream()
                        .map(List::copyOf)
                        .toList();
        Relation counts = new Aggregation(side.relation(), groups, cube, Trees.append(aggregates, count));
        Relation counted =
                new Project(Conditions.filter(counts, conditions), Binding.passThrough(List.of(count.variable())));
        return new Subquery(SubqueryKind.SCALAR, List.of(), "", counted, SqlType.BIGINT);
    }

    private Optional<Scalar> inList(Scalar value) {
        return path.conditions().stream()
                .filter(condition -> condition instanceof Call call
                        && Set.of("in", "=").contains(call.name())
                        && varyingPart(call).map(Conditions::unwidened).equals(Optional.of(value))
                        && !isFixed(call.arguments().getFirst()))
                .<Scalar>map(list -> Scalars.integer(list.children().size() - 1))
                .findFirst();
    }

    private Optional<Scalar> inRange(Scalar value) {
        return stepsOf(value)
                .flatMap(steps ->
                        edge(value, ">").flatMap(low -> edge(value, "<").map(high -> steps.apply(low, high))))
                .map(steps -> FinalFunction.STORED_OR_NULL.call(
                        SqlType.BIGINT, Reals.plus(Reals.call("abs", steps), Reals.ONE)));
    }

    /** The number of steps from one value to another, if there is nothing between the steps. */
    private static Optional<BinaryOperator<Scalar>> stepsOf(Scalar value) {
        if (value.type().isInteger()
                || (value instanceof Call call && call.name().equals("floor"))) {
            return Optional.of(Reals::minus);
        }
        String unit = value instanceof Call call
                        && call.name().equals("date_trunc")
                        && call.arguments().getFirst() instanceof Constant(String field, var _)
                ? field
                : value.type().is(PgType.DATE) ? "day" : "";
        if (!UNITS.contains(unit) || value.type().is(PgType.INTERVAL)) {
            return Optional.empty();
        }
        return Optional.of(
                unit.equals("week")
                        ? (low, high) -> Reals.call(
                                "trunc",
                                Reals.over(Reals.minus(numberOf("day", high), numberOf("day", low)), Numbers.real(7)))
                        : (low, high) -> Reals.minus(numberOf(unit, high), numberOf(unit, low)));
    }

    /** Which second, hour, month and so on a time lies in, counted in UTC. */
    private static Scalar numberOf(String unit, Scalar time) {
        Function<String, Scalar> field =
                name -> Scalars.call("extract", Constant.text(name), new Cast(time, SqlType.TIMESTAMP));
        if (FieldBodies.lengthOf(unit) > 0) {
            Scalar second = Scalars.call("floor", field.apply("epoch"));
            return Reals.call("floor", Reals.over(second, Numbers.real(FieldBodies.lengthOf(unit) / 1e6)));
        }
        return unit.equals("year")
                ? field.apply(unit)
                : Reals.plus(
                        Reals.times(field.apply("year"), Numbers.real(unit.equals("month") ? 12 : 4)),
                        field.apply(unit));
    }

    /** What the value is at the first or last point that the conditions allow. */
    private Optional<Scalar> edge(Scalar value, String direction) {
        for (Scalar condition : path.conditions()) {
            if (condition instanceof Call call && call.arguments().size() == 2) {
                boolean isFirst = !isFixed(call.arguments().getFirst());
                String operator =
                        isFirst ? call.name() : Conditions.mirrored(call.name()).orElse("");
                if (Set.of(direction, direction + "=").contains(operator)
                        && varyingPart(call)
                                .map(Conditions::unwidened)
                                .equals(Optional.of(Conditions.unwidened(value)))) {
                    return Optional.of(inside(call.arguments().get(isFirst ? 1 : 0), operator));
                }
            }
        }
        return varyingPart(value)
                .filter(_ -> isMonotone(value))
                .flatMap(part -> edge(part, direction)
                        .filter(edge -> edge.type().equals(part.type()))
                        .map(edge -> value.map(child -> child.equals(part) ? edge : child)));
    }

    private static Scalar inside(Scalar edge, String operator) {
        SqlType type = edge.type();
        Scalar step = type.isInteger() || type.is(PgType.DATE)
                ? Scalars.integer(1)
                : type.is(PgType.TIMESTAMP) || type.is(PgType.TIMESTAMPTZ)
                        ? new Constant(new Interval(0, 0, 1), SqlType.INTERVAL)
                        : null;
        return step == null || operator.endsWith("=")
                ? edge
                : Numbers.stored(Scalars.call(operator.equals(">") ? "+" : "-", edge, step), type);
    }

    private static boolean isMonotone(Scalar value) {
        return switch (value) {
            case Cast cast -> isOnALine(cast.type()) && isOnALine(cast.value().type());
            case Call call ->
                isOnALine(call.type())
                        && (MONOTONE.contains(call.name())
                                || (call.name().equals("/")
                                        && isFixed(call.arguments().getLast()))
                                || (call.name().equals("extract")
                                        && call.arguments().getFirst().equals(Constant.text("epoch"))));
            default -> false;
        };
    }

    private static boolean isOnALine(SqlType type) {
        return Numbers.isNumber(type)
                || Stream.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ).anyMatch(type::is);
    }
}
