package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Rate;
import io.minitable.core.Sampling;
import io.minitable.estimate.Survey;
import io.minitable.estimate.statistics.Histogram;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The read that answers a {@link Survey}. It has only a count and a sum, and is the same for every query that bounds the
 * same expression.
 */
public final class SurveyRead {
    /** Leaves out NaN and the infinities, and whatever could overflow a sum. */
    private static final double ORDINARY_BELOW = 1e100;

    private SurveyRead() {}

    /** Each shard answers with a row for each of its {@link #bin bins}. */
    public static Read.Partial of(Survey survey, Rate rate, Variables variables) {
        Scalar value = Numbers.asDouble(survey.value());
        Scalar isOrdinary = Scalars.call("<", Scalars.call("abs", value), Numbers.real(ORDINARY_BELOW));
        Scalar edge = PlanFunction.OUTER_EDGE.call(SqlType.DOUBLE, value, Scalars.integer(Histogram.BINS_PER_OCTAVE));
        var reads = new Reads(variables, _ -> new Origin.Sample(rate));
        return reads.partialOf(reads.aggregation(
                        Pipeline.of(new Filter(survey.scan().sampledBy(Sampling.ROWS), isOrdinary))
                                .orElseThrow(),
                        List.of(variables.bind("edge", edge)),
                        List.of(
                                variables.bind("count", Aggregates.countRows(null)),
                                variables.bind("sum", Aggregates.call("sum", null, SqlType.DOUBLE, value)))))
                .orElseThrow();
    }

    /** Each shard answers with its values, each with the number of its rows. */
    public static Read.Partial ofValues(Survey survey, Rate rate, Variables variables) {
        Scalar hasValue = Scalars.call("not", Scalars.call("is null", survey.value()));
        var reads = new Reads(variables, _ -> new Origin.Sample(rate));
        return reads.partialOf(reads.aggregation(
                        Pipeline.of(new Filter(survey.scan(), hasValue)).orElseThrow(),
                        List.of(variables.bind("value", survey.value())),
                        List.of(variables.bind("count", Aggregates.countRows(null)))))
                .orElseThrow();
    }

    public static Histogram.Bin bin(@Nullable Object[] row) {
        return new Histogram.Bin(number(row[0]), number(row[1]), number(row[2]));
    }

    private static double number(@Nullable Object value) {
        return ((Number) requireNonNull(value)).doubleValue();
    }
}
