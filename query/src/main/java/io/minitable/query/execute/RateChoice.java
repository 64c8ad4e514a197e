package io.minitable.query.execute;

import io.minitable.core.Rate;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link AutomaticRate} has last measured of a shape. It predicts the error of later answers from their rows alone: 4% on 900
 * sampled rows is 6% on 400. A refused query keeps the measure of the largest sample.
 *
 * @param rate null for the source
 * @param mayReadSource false once the source has been refused
 */
record RateChoice(@Nullable Rate rate, Precision precision, boolean mayReadSource, long madeNanos) {
    /** A prediction overturns a choice without a trial if it is beyond the limit by this factor, in either direction. */
    static final double SURE = 0.8;

    /** A refused query is measured again once its rows have grown by this factor and more than by chance, if that might be enough. */
    private static final double GROWTH_FOR_A_TRIAL = 1.25;

    /** Wide intervals narrow faster than with the root of the rows, so they predict nothing for this many times as many. */
    private static final long FARTHEST_GROWTH = 3;

    /** Then a choice is measured again, since values can spread and tables grow while no count of sampled rows shows it. */
    private static final Duration REVIEW = Duration.ofMinutes(30);

    /** For a refusal, and for a choice that was made before the outliers were known. */
    private static final Duration EARLY_REVIEW = Duration.ofMinutes(5);

    enum Verdict {
        ENOUGH,
        TOO_ROUGH,
        IN_DOUBT
    }

    RateChoice withoutSource() {
        return new RateChoice(rate, precision, false, madeNanos);
    }

    boolean isDue(double maxError) {
        return System.nanoTime() - madeNanos
                > ((precision.headlineError() > maxError || precision.lacksTail()) ? EARLY_REVIEW : REVIEW).toNanos();
    }

    /** Judges an answer that rests on so many sampled rows. */
    Verdict judge(long rows, double maxError, boolean isLastResort) {
        long support = precision.support();
        double error = precision.errorThatCounts(isLastResort);
        if (rows == 0 || support == 0) {
            return (rows == support && error == 0) ? Verdict.ENOUGH : Verdict.IN_DOUBT;
        }
        double predicted = precision.at(rows).errorThatCounts(isLastResort);
        boolean wasEnough = error <= maxError;
        if (predicted <= (wasEnough ? maxError : SURE * maxError)) {
            return Verdict.ENOUGH;
        }
        boolean isFarOff = Double.isFinite(predicted)
                && SURE * predicted > maxError
                && (wasEnough || rows / FARTHEST_GROWTH < support);
        boolean isAsRefused =
                !wasEnough && (double) rows < GROWTH_FOR_A_TRIAL * (double) support + Math.sqrt((double) support);
        return (isFarOff || isAsRefused) ? Verdict.TOO_ROUGH : Verdict.IN_DOUBT;
    }
}
