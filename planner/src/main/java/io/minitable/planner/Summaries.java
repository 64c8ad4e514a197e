package io.minitable.planner;

import io.minitable.estimate.SampleAggregates;
import io.minitable.estimate.Variant;
import io.minitable.planner.Summary.Quantile.Kind;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expresses the distinct counts and percentiles of one aggregation on a sample as {@linkplain Summary summaries}. Any
 * number of them share one scan, and shards send a short code for a value instead of a row.
 */
final class Summaries {

    /** An aggregate of a value, how many times it is to occur, and the two parts of a {@link Summary.Edge}. */
    private static final String AT_EDGE = "minitable_values_at_edge";

    private final Variables variables;
    private final List<Variant> subsets;
    private final Map<State, Integer> states = new LinkedHashMap<>();
    private final Map<Summary, List<Variable>> columns = new LinkedHashMap<>();

    /** Quantiles are sent only some of the values, so they share no state with a distinct count. */
    private record State(PartialAggregate counts, boolean isRanked) {}

    Summaries(Variables variables, boolean isInParts) {
        this.variables = variables;
        this.subsets = isInParts ? Variant.subsets() : List.of(Variant.WHOLE);
    }

    /** By how much a distinct count moves at an edge. Only a summary can give it. */
    static Aggregate atEdge(Aggregate count, Summary.Edge edge) {
        return Aggregates.call(
                AT_EDGE,
                count.filter(),
                SqlType.BIGINT,
                count.arguments().getFirst(),
                Scalars.integer(timesOf(count)),
                new Constant(edge.windowMicros(), SqlType.BIGINT),
                new Constant(edge.leaves(), SqlType.BOOLEAN));
    }

    private static int timesOf(Aggregate count) {
        return count.distinct() ? 0 : (int) number(count.arguments().get(1));
    }

    private static Summary.@Nullable Edge edgeOf(Aggregate count) {
        return count.name().equals(AT_EDGE) && count.arguments().get(2) instanceof Constant(Long micros, var _)
                ? new Summary.Edge(micros, count.arguments().getLast().equals(Constant.TRUE))
                : null;
    }

    static boolean covers(Aggregate aggregate) {
        if (isDistinctCount(aggregate) || edgeOf(aggregate) != null) {
            SqlType type = aggregate.arguments().getFirst().type();
            return Numbers.isNumber(type) || ValueCounts.hasCodes(type) || type.is(PgType.TIME);
        }
        if (!isQuantile(aggregate)) {
            return false;
        }
        Scalar value = aggregate.order().getFirst().value();
        return (Numbers.isNumber(value.type()) && !value.type().isFixedNumeric()) || WholeUnits.canCount(value);
    }

    static boolean isDistinctCount(Aggregate aggregate) {
        return (aggregate.name().equals("count") && aggregate.distinct())
                || aggregate.name().equals(SampleAggregates.VALUES_SEEN);
    }

    static boolean isQuantile(Aggregate aggregate) {
        return aggregate.name().equals(SampleAggregates.QUANTILE_BOUND)
                || Aggregates.quantileOf(aggregate).isPresent();
    }

    /** The value of an aggregate that it {@link #covers}, in terms of merges. */
    Scalar merged(Aggregate aggregate, Aggregates merges) {
        if (!isQuantile(aggregate)) {
            return Numbers.stored(Numbers.orZero(merged(distinct(aggregate), merges)), aggregate.type());
        }
        Scalar value = aggregate.order().getFirst().value();
        Function<Kind, Scalar> found = kind -> {
            Scalar number = merged(quantile(aggregate, kind), merges);
            return kind == Kind.WEIGHT ? number : valueOf(number, value);
        };
        Kind kind = switch (aggregate.name()) {
            case "percentile_disc" -> Kind.DISCRETE;
            case "percentile_cont" -> Kind.CONTINUOUS;
            default -> aggregate.side() == Side.LOW ? Kind.LOW_BOUND : Kind.HIGH_BOUND;
        };
        boolean isInterval = value.type().is(PgType.INTERVAL);
        if (kind != Kind.CONTINUOUS || (!isInterval && Age.of(value).isEmpty())) {
            return isInterval ? found.apply(kind) : Numbers.stored(found.apply(kind), aggregate.type());
        }
        // The values are interpolated and not their units: days and hours apart, as in PostgreSQL.
        Scalar span = Scalars.call("-", found.apply(Kind.AFTER), found.apply(Kind.BEFORE));
        return Scalars.call("+", Scalars.call("*", span, found.apply(Kind.WEIGHT)), found.apply(Kind.BEFORE));
    }

    /** What shards count for a percentile. */
    private static Scalar unitsOf(Scalar value) {
        return Age.of(value).map(Age::units).orElseGet(() -> WholeUnits.canCount(value) ? WholeUnits.of(value) : value);
    }

    private static Scalar valueOf(Scalar units, Scalar value) {
        return Age.of(value)
                .map(age -> age.valueOf(units))
                .orElseGet(() -> WholeUnits.canCount(value) ? WholeUnits.valueOf(units, value.type()) : units);
    }

    private Scalar merged(Summary summary, Aggregates merges) {
        List<Variable> merged = columns
                .computeIfAbsent(
                        summary,
                        _ -> Stream.generate(() -> variables.create("summary", summary.type()))
                                .limit(subsets.size())
                                .toList())
                .stream()
                .map(column -> merges.add(Merge.MAX.of(column)))
                .toList();
        return merged.size() > 1 ? Variant.ofSubset(merged) : merged.getFirst();
    }

    private Summary distinct(Aggregate count) {
        Scalar value = count.arguments().getFirst();
        SqlType type = value.type();
        Scalar code = ValueCounts.hasCodes(type)
                ? value
                : Numbers.isNumber(type) && !type.isFixedNumeric()
                        ? Numbers.asDouble(value)
                        : new Cast(value, SqlType.TEXT);
        return new Summary.Distinct(state(code, count, false), timesOf(count), edgeOf(count));
    }

    private Summary quantile(Aggregate percentile, Kind kind) {
        SortKey order = percentile.order().getFirst();
        Scalar value = unitsOf(order.value());
        SqlType type = kind != Kind.WEIGHT && value.type().isInteger() ? SqlType.BIGINT : SqlType.DOUBLE;
        if (value instanceof Cast cast
                && cast.type().is(PgType.FLOAT8)
                && cast.value().type().isInteger()) {
            value = cast.value();
        }

        List<Scalar> arguments = percentile.arguments();
        return new Summary.Quantile(
                state(value.type().isInteger() ? value : Numbers.asDouble(value), percentile, true),
                kind,
                number(arguments.getFirst()),
                order.descending(),
                arguments.size() == 1 ? 1 : number(arguments.getLast()),
                type);
    }

    /** A constant, perhaps inside a marker. */
    private static double number(Scalar scalar) {
        return scalar instanceof Constant(Number value, var _)
                ? value.doubleValue()
                : number(scalar.children().getFirst());
    }

    private int state(Scalar value, Aggregate aggregate, boolean isRanked) {
        var counts = new PartialAggregate(PartialAggregate.Function.VALUE_COUNTS, List.of(value), aggregate.filter());
        return states.computeIfAbsent(new State(counts, isRanked), _ -> states.size());
    }

    List<PartialAggregate> states() {
        return states.keySet().stream().map(State::counts).toList();
    }

    /** The columns that take the place of the states. */
    List<Variable> columns() {
        return columns.values().stream().flatMap(List::stream).toList();
    }

    @Nullable
    Gathering gathering() {
        return states.isEmpty()
                ? null
                : new Gathering.Summarized(states.size(), List.copyOf(columns.keySet()), subsets, null);
    }
}
