package io.minitable.sql.plan;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Rate;
import io.minitable.sql.estimate.Survey;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.statistics.Histogram;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The read that answers a {@link Survey}. It has only a count and a sum, and the same shape for every query that bounds
 * the same expression, so shards refresh it from their changes.
 */
public final class SurveyRead {
    /** Leaves out NaN and the infinities, and whatever could overflow a sum. */
    private static final String IS_ORDINARY = "(abs({0}) < 1e100)";

    private static final String OUTER_EDGE =
            "CASE WHEN {0} = 0 THEN 0 ELSE sign({0}) * pow(2, ceil(%1$d * log2(abs({0}))) / %1$d) END"
                    .formatted(Histogram.BINS_PER_OCTAVE);

    private SurveyRead() {}

    /** Each shard answers with a row for each of its {@link #bin bins}. */
    public static Read.Partial of(Survey survey, Rate rate, Variables variables) {
        List<Scalar> value = List.of(new Scalar.Raw("CAST({0} AS DOUBLE)", List.of(survey.value()), SqlType.DOUBLE));
        var reads = new Reads(variables, _ -> new Origin.Sample(rate), (_, _) -> false);
        return reads.partialOf(reads.aggregation(
                        Pipeline.of(new Filter(survey.scan(), new Scalar.Raw(IS_ORDINARY, value, SqlType.BOOLEAN)))
                                .orElseThrow(),
                        List.of(variables.bind("edge", new Scalar.Raw(OUTER_EDGE, value, SqlType.DOUBLE))),
                        List.of(
                                variables.bind("count", Aggregates.countRows(null)),
                                variables.bind("sum", Aggregates.call("sum", null, SqlType.DOUBLE, value.getFirst())))))
                .orElseThrow();
    }

    public static Histogram.Bin bin(@Nullable Object[] row) {
        return new Histogram.Bin(number(row[0]), number(row[1]), number(row[2]));
    }

    private static double number(@Nullable Object value) {
        return ((Number) requireNonNull(value)).doubleValue();
    }
}
