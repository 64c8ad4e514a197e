package io.minitable.query.execute;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Comparators;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.estimate.Caveat;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.value.TextValues;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the {@link AutomaticRate} says when its largest sample will not do, and the source cannot be read. */
final class RateRefusals {
    private static final int MOST_LABELS = 3;

    private RateRefusals() {}

    /** A viewer of a chart sees only the message, so that names the figure. The hint has the remedies that need no {@code SET} first. */
    static MinitableException tooRough(ReadSettings.Auto auto, Rate rate, Precision precision, Answer answer) {
        double error = precision.headlineError();
        if (Double.isInfinite(error) && answer.estimates().caveats().contains(Caveat.NO_TAIL)) {
            return SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a sum or an average has no bound until the table has been scanned for its outliers; ask again shortly",
                    "That scan is under way, and serves only the current watermark. SET minitable.sample = '%s' to get the estimate anyway."
                            .formatted(rate));
        }
        String limit = auto.isBest()
                ? "too few of any sample's figures are within "
                        + Comparators.max(ReadSettings.Auto.ROUGHEST, auto.maxError())
                : "no sample meets minitable.max_error, " + auto.maxError();
        String reason = Double.isInfinite(error)
                ? "even at %s the error has no bound%s"
                        .formatted(rate, precision.obstacle() == null ? "" : ", as " + precision.obstacle())
                : auto.isBest()
                        ? "the largest is " + rate
                        : "the least error is %s, at %s".formatted(percentOf(error), rate);
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                limit + ": " + reason
                        + precision
                                .culprit(auto.maxFraction(), auto.roughest())
                                .map(errors -> "; " + placeOf(errors, auto, precision, answer))
                                .orElse(""),
                "Use wider filters, coarser groups or a HAVING that drops the rare ones, %s%s%sor SET minitable.sample = '%s' to get the estimate anyway."
                        .formatted(
                                auto.isBest() || auto.isSaved()
                                        ? ""
                                        : "connect to minitable@best for rougher figures, ",
                                error <= 1 ? "SET minitable.max_error = '" + percentOf(error) + "', " : "",
                                waysToSource(auto),
                                rate));
    }

    private static String percentOf(double error) {
        return new BigDecimal(100 * error, new MathContext(2, RoundingMode.UP))
                        .setScale(3, RoundingMode.UP)
                        .stripTrailingZeros()
                        .toPlainString()
                + "%";
    }

    /** Such as {@code column "mean" misses most where lang = "fi"}. Times are in UTC. */
    private static String placeOf(FigureErrors errors, ReadSettings.Auto auto, Precision precision, Answer answer) {
        List<Variable> columns = answer.columns();
        String figure = errors.gauge().shownIn().stream()
                .findFirst()
                .map(column ->
                        "column " + MinitableException.quote(columns.get(column).name()))
                .orElse(
                        errors.gauge().isHidden()
                                ? "an estimate that orders or picks the rows"
                                : "the estimate behind a bound");
        String group = errors.worstMiss(auto.maxFraction(), auto.roughest()).stream()
                .map(FigureErrors.Figure::row)
                .flatMap(row -> answer.estimates().labelColumns().stream()
                        .filter(column -> column < columns.size()
                                && precision.gauges().stream()
                                        .noneMatch(
                                                other -> other.gauge().shownIn().contains(column)))
                        .limit(MOST_LABELS)
                        .map(column -> labelOf(
                                columns.get(column), answer.columnAhead(column).get(row))))
                .collect(joining(" and "));
        return figure + (group.isEmpty() ? " misses" : " misses most where " + group);
    }

    private static String labelOf(Variable column, @Nullable Object value) {
        return column.name()
                + (value == null
                        ? " is NULL"
                        : " = "
                                + MinitableException.quote(
                                        TextValues.format(column.type().kind(), value, ZoneOffset.UTC)));
    }

    /** The samples' refusal comes second, since the source would have answered. */
    static MinitableException sourceTooSlow(MinitableException ofSamples) {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "the source has not answered within minitable.max_staleness, and " + ofSamples.getMessage(),
                "Ask again, raise minitable.max_staleness, or SET minitable.sample = 'off'.");
    }

    static MinitableException tooFewRows(ReadSettings.Auto auto, Rate rate, int rows) {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "the largest sample, %s, gives %d rows, fewer than the LIMIT, and the source may have more"
                        .formatted(rate, rows),
                "Lower the LIMIT, %sor SET minitable.sample = '%s' to get that sample's rows."
                        .formatted(waysToSource(auto), rate));
    }

    static MinitableException failed(ReadSettings.Auto auto, Rate rate, MinitableException failure) {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "the query fails on the largest sample, %s, though it may not on the source: %s"
                        .formatted(rate, failure.getMessage()),
                "Guard divisors with nullif(), %sor create a larger sample.".formatted(waysToSource(auto)));
    }

    private static String waysToSource(ReadSettings.Auto auto) {
        return auto.ceiling() == null ? "restrict the primary key, SET minitable.allow_large_scans = on, " : "";
    }
}
