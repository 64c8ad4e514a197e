package io.minitable.query.execute;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import io.minitable.core.Rate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a gateway's {@link AutomaticRate} has learnt from earlier queries: which read to try first. It holds no precision, so no answer can
 * pass on the strength of another. Any thread may call.
 */
final class RateChoices {
    private static final int MAX_SHAPES = 50_000;

    /** A smaller sample is tried again only if its error should be this far within the limit, so that a panel does not flap. */
    private static final double ROOM_TO_STEP_DOWN = 0.75;

    private final Map<Key, Choice> choices = CacheBuilder.newBuilder()
            .maximumSize(MAX_SHAPES)
            .expireAfterWrite(Duration.ofMinutes(30))
            .<Key, Choice>build()
            .asMap();
    private final SourceBackoff source;

    /**
     * A {@link QueryShape} or its {@linkplain QueryShape#kin kin}, by hash, and the settings that bear on a choice.
     *
     * @param rates to choose among, smallest first
     */
    record Key(
            int hash,
            boolean isKin,
            List<Rate> rates,
            ReadSettings.Auto auto,
            boolean allowLargeScans,
            Duration timeForSource) {
        Key ofKin(int kin) {
            return new Key(kin, true, rates, auto, allowLargeScans, timeForSource);
        }
    }

    /** What has answered a query last. */
    enum Answerer {
        /** Also for a query that was refused. */
        SAMPLES,
        /** The source, since no sample was good enough. */
        SOURCE,
        /** The source, since the query's keys narrow it to a few rows. */
        FEW_KEYS
    }

    /** @param rate the sample to try first */
    record Choice(Rate rate, Answerer answerer) {}

    RateChoices(Ticker ticker) {
        this.source = new SourceBackoff(ticker);
    }

    Optional<Choice> of(Key key) {
        return Optional.ofNullable(choices.get(key));
    }

    /** A choice that stays the same is not renewed, so that the smaller samples are tried again in time. */
    void keep(Key key, Choice choice) {
        if (!choice.equals(choices.get(key))) {
            choices.put(key, choice);
        }
    }

    SourceBackoff source() {
        return source;
    }

    /** The smallest of the rates that is worth a try, after one of them has given this error. */
    static Rate worthTrying(List<Rate> rates, Rate read, double error, double maxError) {
        return rates.stream()
                .filter(rate -> rate.equals(read)
                        || (error > 0
                                && error * Math.sqrt(varianceAt(rate) / varianceAt(read))
                                        <= ROOM_TO_STEP_DOWN * maxError))
                .findFirst()
                .orElseThrow();
    }

    private static double varianceAt(Rate rate) {
        return 1 / rate.fraction().doubleValue() - 1;
    }
}
