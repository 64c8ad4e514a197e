package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** What the {@link AutomaticRate} says when its largest sample will not do, and the source cannot be read. */
final class RateRefusals {
    private RateRefusals() {}

    static MinitableException tooRough(ReadSettings.Auto auto, Rate rate, Precision precision) {
        String hint =
                "coarser groups or a HAVING that drops the rare ones, %sor SET minitable.sample = '%s' to get the estimate anyway."
                        .formatted(waysToSource(auto), rate);
        double error = precision.headlineError();
        if (Double.isInfinite(error)) {
            return SqlState.FEATURE_NOT_SUPPORTED.error(
                    "no sample meets minitable.max_error, %s: even at %s the error has no bound%s"
                            .formatted(
                                    auto.maxError(),
                                    rate,
                                    precision.obstacle() == null ? "" : ", as " + precision.obstacle()),
                    "Use " + hint);
        }
        String percent = new BigDecimal(100 * error, new MathContext(2, RoundingMode.UP))
                        .setScale(3, RoundingMode.UP)
                        .stripTrailingZeros()
                        .toPlainString()
                + "%";
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "no sample meets minitable.max_error, %s: the least error is %s, at %s"
                        .formatted(auto.maxError(), percent, rate),
                (error <= 1 ? "SET minitable.max_error = '" + percent + "', use " : "Use ") + hint);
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
