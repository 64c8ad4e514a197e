package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.ScanTooLarge;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.estimate.Unsettled;
import io.minitable.sql.tree.Table;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what one query reads under {@code minitable.sample = 'auto'}, and answers it. The first of these that will do is taken:
 *
 * <ol>
 *   <li>the source, if the query's keys narrow it to a few rows;
 *   <li>each sample from the smallest up, if it settles the query with enough {@link Precision};
 *   <li>the source, if the user's limits allow it;
 *   <li>the largest sample, if the answer lacks nothing but what no interval measures, as a listing does.
 * </ol>
 *
 * <p>A {@link QueryShape} keeps its choice, and then runs as at a fixed rate. Each answer shows how many sampled rows it rests on, so it costs
 * nothing to notice when the error has passed its limit. A smaller sample is tried again only once the rows have quadrupled.
 */
final class AutomaticRate {
    /** A sample is taken without a trial of its own if a smaller one predicts this share of the allowed error. */
    private static final double SURE = 0.8;

    private static final long GROWTH_TO_STEP_DOWN = 4;

    /** Then a choice is tried again, since values can spread and tables grow while no count of sampled rows shows it. */
    private static final long REVIEW_NANOS = Duration.ofMinutes(30).toNanos();

    private static final int MAX_CHOICES = 50_000;

    private final Reads reads;
    private final Cache<Key, Choice> choices;
    private final Key key;
    private final BoundQuery query;
    private final QueryContext context;
    private final double maxError;
    private final boolean isOfPresent;
    private boolean mayReadSource;

    /** Whether every sample that the choice could fall on was ready. */
    private boolean isLasting = true;

    /** What a choice asks of its gateway. */
    interface Reads {
        /** Those of the rates that every sampled table of the query can be read at now. */
        List<Rate> ready(List<Rate> rates);

        /** The context has a fixed rate. */
        Answer sample(BoundQuery query, QueryContext context);

        boolean isNarrow();

        /** An exact answer that has a watermark. */
        Answer source();
    }

    /** @param rates to choose among, smallest first */
    record Key(
            int shapeHash,
            long shapeSize,
            List<Rate> rates,
            ReadSettings.Auto auto,
            boolean allowLargeScans,
            Duration timeForSource) {}

    /**
     * @param rate null for the source
     * @param error as of when the answer rested on {@code support} sampled rows; infinite if the query was refused
     * @param mayReadSource false once the source has been refused
     */
    record Choice(@Nullable Rate rate, double error, long support, boolean mayReadSource, long madeNanos) {}

    static Cache<Key, Choice> newChoices() {
        return CacheBuilder.newBuilder().maximumSize(MAX_CHOICES).build();
    }

    /** The rates that were declared for these tables and that all of them have, smallest first. A ceiling stands in for those above it. */
    static List<Rate> ratesOf(List<Table.Stored> sampled, Catalog catalog, @Nullable Rate ceiling) {
        List<List<Rate>> declared = sampled.stream()
                .map(table -> catalog.table(table.id()).orElseThrow().sampleRates(table.by()))
                .toList();
        if (declared.contains(List.of())) {
            return List.of();
        }
        Rate most = declared.stream()
                .map(Collections::max)
                .reduce(requireNonNullElse(ceiling, Rate.WHOLE), Comparators::min);
        return declared.stream()
                .flatMap(List::stream)
                .map(rate -> Comparators.min(rate, most))
                .distinct()
                .sorted()
                .toList();
    }

    AutomaticRate(
            Reads reads,
            Cache<Key, Choice> choices,
            BoundQuery query,
            QueryShape shape,
            List<Rate> rates,
            QueryContext context) {
        ReadSettings settings = context.settings();
        ReadSettings.Auto auto = requireNonNull(settings.auto());
        this.reads = reads;
        this.choices = choices;
        this.key = new Key(
                shape.hashCode(),
                shape.size(),
                rates,
                auto,
                settings.allowLargeScans(),
                settings.markStale() ? Duration.ZERO : settings.maxStaleness());
        this.query = query;
        this.context = context;
        this.maxError = auto.maxError().fraction().doubleValue();
        this.isOfPresent = context.fixedWatermark().isEmpty();
        this.mayReadSource = auto.ceiling() == null;
    }

    /** What the query would be run on first. Empty for the source. */
    Optional<Rate> first() {
        Choice kept = choices.getIfPresent(key);
        return kept == null ? key.rates.stream().findFirst() : Optional.ofNullable(kept.rate);
    }

    Answer answer() {
        if (key.rates.isEmpty()) {
            return reads.source();
        }
        Choice kept = choices.getIfPresent(key);
        if (kept == null) {
            return fromSource(true).orElseGet(() -> climb(key.rates.getFirst(), maxError));
        }
        boolean isDue = System.nanoTime() - kept.madeNanos > REVIEW_NANOS;
        mayReadSource &= isDue || kept.mayReadSource;
        if (kept.rate == null) {
            return (isDue ? fromSource(true) : unlessRefused(() -> Optional.of(reads.source())))
                    .orElseGet(() -> climb(key.rates.getFirst(), mayReadSource ? SURE * maxError : maxError));
        } else if (isDue || kept.error > maxError) {
            return climb(kept.rate, maxError);
        }

        Tentative repeated;
        try {
            repeated = run(query, kept.rate);
        } catch (Unsettled refusal) {
            return climb(
                    key.rates.stream()
                            .filter(rate -> rate.compareTo(kept.rate) > 0)
                            .toList(),
                    maxError,
                    refusal);
        }
        long support = repeated.support(query);
        boolean hasGrown = support / GROWTH_TO_STEP_DOWN > kept.support && !kept.rate.equals(key.rates.getFirst());
        boolean hasThinned = support < kept.support
                && (support == 0 || kept.error * Math.sqrt((double) kept.support / (double) support) > maxError);
        if (!hasGrown && !hasThinned) {
            return repeated.accept(context);
        }
        repeated.answer.close();
        return climb(hasGrown ? key.rates.getFirst() : kept.rate, maxError);
    }

    private Answer climb(Rate from, double bar) {
        return climb(key.rates.subList(key.rates.indexOf(from), key.rates.size()), bar, null);
    }

    /** {@code earlier} is why the sample before these would not do. */
    private Answer climb(List<Rate> declared, double bar, @Nullable MinitableException earlier) {
        List<Rate> rates = declared.isEmpty() ? declared : reads.ready(declared);
        isLasting = rates.equals(declared);
        MinitableException refusal = earlier;
        Optional<Precision> predicted = Optional.empty();
        for (int i = 0; i < rates.size(); i++) {
            Rate rate = rates.get(i);
            boolean isLargest = i == rates.size() - 1;
            try {
                Precision precision = rate.isWhole()
                        ? Precision.EXACT
                        : predicted.filter(guess -> guess.error() <= SURE * bar).orElseGet(() -> trial(rate));
                Optional<Answer> answer = answerIfEnough(rate, precision, bar, isLargest);
                if (answer.isPresent()) {
                    return answer.get();
                }
                refusal = tooRough(rate, precision.error());
                predicted = isLargest ? Optional.empty() : precision.extrapolated(rate, rates.get(i + 1));
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                    throw failure;
                }
                refusal = failure;
                predicted = Optional.empty();
            }
        }
        Optional<Answer> exact = fromSource(false);
        if (exact.isPresent()) {
            return exact.get();
        } else if (refusal == null) {
            // No sample was ready, which this says in the usual way.
            return run(query, declared.getFirst()).accept(context);
        }
        keep(key.rates.getLast(), Double.POSITIVE_INFINITY, 0);
        throw refusal;
    }

    private Optional<Answer> answerIfEnough(Rate rate, Precision precision, double bar, boolean isLargest) {
        boolean isLacking = precision.kind() == Precision.Kind.PARTIAL || precision.kind() == Precision.Kind.SHORT;
        // A sample of 100% has all that the source has.
        if (isLacking
                && (isLargest
                        || (precision.kind() == Precision.Kind.PARTIAL
                                && !key.rates.getLast().isWhole()))) {
            Optional<Answer> exact = fromSource(false);
            if (exact.isPresent()) {
                return exact;
            }
        }
        if (precision.error() > bar || (isLacking && !isLargest)) {
            return Optional.empty();
        }
        Tentative chosen = run(query, rate);
        if (precision.kind() != Precision.Kind.FILLED) {
            keep(rate, precision.error(), chosen.support(query));
        }
        return Optional.of(chosen.accept(context));
    }

    private Precision trial(Rate rate) {
        try (Answer bounded = run(Precision.trialOf(query), rate).answer) {
            return Precision.of(query.relation(), bounded, rate);
        } catch (MinitableException failure) {
            if (failure instanceof Unsettled
                    || !(failure.is(SqlState.FEATURE_NOT_SUPPORTED)
                            || failure.state().isDataException())) {
                throw failure;
            }
        }
        // The bounds have failed, and the query itself may not.
        try (Answer plain = run(query, rate).answer) {
            return Precision.of(query.relation(), plain, rate);
        }
    }

    /** An answer that may yet be dropped, and so has not fixed the watermark of its block. */
    private record Tentative(Answer answer) {
        long support(BoundQuery query) {
            return Precision.supportOf(query.relation(), answer.supports());
        }

        Answer accept(QueryContext context) {
            answer.watermark().ifPresent(context::pinAt);
            return answer;
        }
    }

    private Tentative run(BoundQuery asked, Rate rate) {
        return new Tentative(reads.sample(asked, context.at(rate).withoutOpenPin()));
    }

    private Optional<Answer> fromSource(boolean onlyIfNarrow) {
        Optional<Answer> answer =
                unlessRefused(() -> onlyIfNarrow && !reads.isNarrow() ? Optional.empty() : Optional.of(reads.source()));
        answer.ifPresent(_ -> keep(null, 0, 0));
        return answer;
    }

    /** The source is refused if it is too large for the user, too slow for the staleness limit, or has changed since a fixed watermark. */
    private Optional<Answer> unlessRefused(Supplier<Optional<Answer>> source) {
        try {
            return mayReadSource ? source.get() : Optional.empty();
        } catch (MinitableException failure) {
            boolean hasChanged = failure.is(SqlState.NOT_IN_PREREQUISITE_STATE) && !isOfPresent;
            if (!hasChanged && !(failure instanceof ScanTooLarge) && !(failure instanceof Freshness.Outlasted)) {
                throw failure;
            }
            mayReadSource = false;
            return Optional.empty();
        }
    }

    /** What was chosen at a fixed watermark says little of the present. */
    private void keep(@Nullable Rate rate, double error, long support) {
        if (isLasting && isOfPresent) {
            choices.put(key, new Choice(rate, error, support, mayReadSource, System.nanoTime()));
        }
    }

    private MinitableException tooRough(Rate rate, double error) {
        String source =
                key.auto.ceiling() == null ? "restrict the primary key, SET minitable.allow_large_scans = on, " : "";
        String hint =
                "coarser groups, %sor SET minitable.sample = '%s' to get the estimate anyway.".formatted(source, rate);
        if (Double.isInfinite(error)) {
            return SqlState.FEATURE_NOT_SUPPORTED.error(
                    "no sample meets minitable.max_error, %s: even at %s the error has no bound"
                            .formatted(key.auto.maxError(), rate),
                    "Use " + hint);
        }
        String percent = new BigDecimal(100 * error, new MathContext(2, RoundingMode.UP))
                        .setScale(3, RoundingMode.UP)
                        .stripTrailingZeros()
                        .toPlainString()
                + "%";
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "no sample meets minitable.max_error, %s: the least error is %s, at %s"
                        .formatted(key.auto.maxError(), percent, rate),
                (error <= 1 ? "SET minitable.max_error = '" + percent + "', use " : "Use ") + hint);
    }
}
