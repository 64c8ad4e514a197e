package io.minitable.estimate;

import static io.minitable.estimate.Edges.isFixed;
import static io.minitable.estimate.Edges.varyingPart;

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
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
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

    /** A double holds every whole number below this, and a floating numeric is compared by all its digits. */
    private static final double EXACT_IN_DOUBLES = 1e14;

    /** Each key doubles the work of counting in a small table. A cap that ignores some is only looser. */
    private static final int MAX_KEYS = 3;

    /** A cap is ignored where the sample has {@code seen} more values than it allows. */
    Scalar apply(Scalar estimate, Scalar counted, Scalar seen) {
        Scalar capped = estimate;
        for (Scalar cap : capsOf(path.inline(counted)).toList()) {
            capped = FinalFunction.AT_MOST.call(estimate.type(), capped, Numbers.stored(cap, SqlType.BIGINT), seen);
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
                ? varyingPart(value).filter(part -> isStrict(value) && hasOneForm(part.type())).stream()
                        .flatMap(this::capsOf)
                : own.stream();
    }

    /** Whether no function can tell equal values apart. A text tells 0 from -0, and a month from 30 days. */
    private static boolean hasOneForm(SqlType type) {
        return Numbers.isExact(type)
                || Stream.of(
                                PgType.BOOL,
                                PgType.TEXT,
                                PgType.VARCHAR,
                                PgType.UUID,
                                PgType.DATE,
                                PgType.TIMESTAMP,
                                PgType.TIMESTAMPTZ)
                        .anyMatch(type::is);
    }

    private static Optional<Scalar> ofType(Scalar value) {
        return Optional.<Scalar>of(Scalars.integer(2)).filter(_ -> value.type().is(PgType.BOOL));
    }

    private static boolean isStrict(Scalar value) {
        return value instanceof Cast
                || (value instanceof Call call && call.function().isStrict());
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
        var edges = new Edges(path.conditions());
        return stepsOf(value)
                .flatMap(steps -> edges.of(value, Side.LOW)
                        .flatMap(low -> edges.of(value, Side.HIGH).map(high -> steps.apply(low, high))))
                .map(steps -> FinalFunction.STORED_OR_NULL.call(SqlType.BIGINT, Reals.plus(steps, Reals.ONE)));
    }

    /** NULL if the double might be another whole number. */
    private static Scalar asExactDouble(Scalar number) {
        return Numbers.onlyIf(Reals.compare(Reals.call("abs", number), "<", EXACT_IN_DOUBLES), Reals.of(number));
    }

    /** The number of steps from one value to another, if there is nothing between the steps. */
    private static Optional<BinaryOperator<Scalar>> stepsOf(Scalar value) {
        if (value.type().isInteger()
                || (value instanceof Call call && call.name().equals("floor"))) {
            return Optional.of((low, high) -> Reals.minus(asExactDouble(high), asExactDouble(low)));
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
}
