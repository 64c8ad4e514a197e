package io.minitable.query.execute;

import static io.minitable.query.execute.RateChoice.SURE;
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
 *   <li>the largest sample, if the answer's headline has enough precision, or has no interval, as in a listing.
 * </ol>
 *
 * <p>A {@link QueryShape} keeps its {@link RateChoice}, and then runs as at a fixed rate. Each answer shows how many sampled rows it rests on, so it
 * costs nothing to follow its error, and a trial is made again only where that leaves a doubt. A new shape starts from the choice of its
 * {@linkplain QueryShape#kin kin}.
 */
final class AutomaticRate {
    /** So a panel whose rows come and go does not flap. One that has never been answered has nothing to flap from. */
    private static final double GROWTH_TO_STEP_DOWN = 4;

    private static final double GROWTH_BEYOND_KIN = 1.1;

    private static final int MAX_CHOICES = 50_000;

    private final Reads reads;
    private final Cache<Key, RateChoice> choices;
    private final Key key;
    private final QueryShape shape;
    private final BoundQuery query;
    private final QueryContext context;
    private final double maxError;
    private final boolean isOfPresent;
    private boolean mayReadSource;

    /** Whether it was allowed and took too long, as it would for the query's kin. */
    private boolean wasSourceSlow;

    /** Whether every sample that the choice could fall on was ready. */
    private boolean isLasting = true;

    /** What a choice asks of its gateway. */
    interface Reads {
        /** Those of the rates that every sampled table of the query can be read at now. */
        List<Rate> ready(List<Rate> rates);

        /** The context has a fixed rate. */
        Answer sample(BoundQuery query, QueryContext context);

        /** The same for an answer that nobody will see, and whose age does not matter. */
        Answer trial(BoundQuery query, QueryContext context);

        /** Fails with {@link ScanTooLarge} if the source would be refused, before any tablet is troubled. */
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
            Duration timeForSource) {
        /** Kin share no choice unless they may all read the source, or none may. No shape has these sizes. */
        Key ofKin(int kin, boolean mayReadSource) {
            return new Key(kin, mayReadSource ? -1 : -2, rates, auto, allowLargeScans, timeForSource);
        }
    }

    static Cache<Key, RateChoice> newChoices() {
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
            Cache<Key, RateChoice> choices,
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
        this.shape = shape;
        this.query = query;
        this.context = context;
        this.maxError = auto.maxError().fraction().doubleValue();
        this.isOfPresent = context.fixedWatermark().isEmpty();
        this.mayReadSource = auto.ceiling() == null;
    }

    /** What the query would be run on first. Empty for the source. */
    Optional<Rate> first() {
        RateChoice kept = choices.getIfPresent(key);
        return kept == null ? key.rates.stream().findFirst() : Optional.ofNullable(kept.rate());
    }

    Answer answer() {
        if (key.rates.isEmpty()) {
            return reads.source();
        }
        RateChoice kept = choices.getIfPresent(key);
        if (kept == null) {
            return fromSource(true).orElseGet(this::asItsKin);
        }
        Rate rate = kept.rate();
        Supplier<Answer> anew = () -> rate == null
                ? climb(key.rates.getFirst(), mayReadSource ? SURE * maxError : maxError)
                : climb(rate, maxError);
        if (kept.isDue(maxError)) {
            return fromSource(true).orElseGet(anew);
        }
        mayReadSource &= kept.mayReadSource();
        return rate == null
                ? unlessRefused(() -> Optional.of(reads.source())).orElseGet(anew)
                : follow(kept, rate, GROWTH_TO_STEP_DOWN);
    }

    private Answer asItsKin() {
        RateChoice kins = choices.getIfPresent(key.ofKin(shape.kin(), mayReadSource));
        Rate rate = kins == null ? null : kins.rate();
        if (kins == null || rate == null || kins.isDue(maxError) || !isOfPresent) {
            return climb(key.rates.getFirst(), maxError);
        }
        choices.put(key, kins);
        mayReadSource &= kins.mayReadSource();
        return follow(kins, rate, GROWTH_BEYOND_KIN);
    }

    /** Runs the query at the chosen rate, and chooses again if its rows call for that. */
    private Answer follow(RateChoice kept, Rate rate, double growthToStepDown) {
        int place = key.rates.indexOf(rate);
        List<Rate> larger = key.rates.subList(place + 1, key.rates.size());
        Tentative repeated;
        try {
            repeated = run(query, rate);
        } catch (Unsettled refusal) {
            return climb(larger, maxError, refusal, Optional.empty());
        }
        long support = repeated.support(query);
        Precision predicted = kept.precision().at(support);
        boolean mayStepDown = place > 0
                && (double) support
                        > growthToStepDown * (double) kept.precision().support()
                && predicted
                                .extrapolated(rate, key.rates.get(place - 1))
                                .orElse(predicted)
                                .error()
                        <= maxError;
        boolean isLastResort = larger.isEmpty() && !mayReadSource;
        RateChoice.Verdict verdict = kept.judge(support, maxError, isLastResort);
        if (verdict == RateChoice.Verdict.ENOUGH && !mayStepDown) {
            return accept(repeated, predicted);
        }
        repeated.answer.close();
        if (mayStepDown || verdict == RateChoice.Verdict.IN_DOUBT || (larger.isEmpty() && !isLastResort)) {
            return climb(mayStepDown ? key.rates.getFirst() : rate, maxError);
        }
        return climb(
                larger,
                maxError,
                tooRough(rate, (predicted.headlineError() > maxError ? predicted : kept.precision()).headlineError()),
                larger.stream().findFirst().flatMap(next -> predicted.extrapolated(rate, next)));
    }

    private Answer climb(Rate from, double bar) {
        return climb(key.rates.subList(key.rates.indexOf(from), key.rates.size()), bar, null, Optional.empty());
    }

    /** {@code earlier} is why the sample before these would not do, and {@code expected} what it predicts for the first. */
    private Answer climb(
            List<Rate> declared, double bar, @Nullable MinitableException earlier, Optional<Precision> expected) {
        List<Rate> rates = declared.isEmpty() ? declared : reads.ready(declared);
        isLasting = rates.equals(declared);
        MinitableException refusal = earlier;
        Optional<Precision> predicted = expected;
        Precision best = Precision.UNSETTLED;
        for (int i = 0; i < rates.size(); i++) {
            Rate rate = rates.get(i);
            boolean isLargest = i == rates.size() - 1;
            try {
                Precision precision = rate.isWhole()
                        ? Precision.EXACT
                        : predicted
                                .filter(guess -> guess.errorThatCounts(isLargest && !mayReadSource) <= SURE * bar)
                                .orElseGet(() -> trial(rate));
                Optional<Answer> answer = answerIfEnough(rate, precision, bar, isLargest);
                if (answer.isPresent()) {
                    return answer.get();
                }
                refusal = tooRough(rate, precision.headlineError());
                best = precision;
                predicted = isLargest ? Optional.empty() : precision.extrapolated(rate, rates.get(i + 1));
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                    throw failure;
                }
                refusal = failure;
                best = Precision.UNSETTLED;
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
        if (!rates.isEmpty()) {
            keep(rates.getLast(), best);
        }
        throw refusal;
    }

    private Optional<Answer> answerIfEnough(Rate rate, Precision precision, double bar, boolean isLargest) {
        boolean isLacking = precision.kind() == Precision.Kind.PARTIAL || precision.kind() == Precision.Kind.SHORT;
        // A sample of 100% has all that the source has.
        boolean needsSource = isLargest
                ? isLacking || precision.error() > bar
                : precision.kind() == Precision.Kind.PARTIAL
                        && !key.rates.getLast().isWhole();
        Optional<Answer> exact = needsSource ? fromSource(false) : Optional.empty();
        if (exact.isPresent()
                || precision.errorThatCounts(isLargest) > (isLargest ? maxError : bar)
                || (isLacking && !isLargest)) {
            return exact;
        }
        Tentative chosen = run(query, rate);
        if (precision.kind() != Precision.Kind.FILLED) {
            keep(rate, precision.withSupport(chosen.support(query)));
        }
        return Optional.of(accept(chosen, precision));
    }

    private Answer accept(Tentative chosen, Precision precision) {
        if (precision.error() > maxError) {
            chosen.answer.note(
                    "only the leading figures meet minitable.max_error, and no larger sample can be read; see minitable_low() and minitable_high() for the others");
        }
        return chosen.accept(context);
    }

    private Precision trial(Rate rate) {
        try (Answer bounded =
                reads.trial(Precision.trialOf(query), context.at(rate).withoutOpenPin())) {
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
        answer.ifPresent(_ -> keep(null, Precision.EXACT));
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
            wasSourceSlow = failure instanceof Freshness.Outlasted;
            if (isOfPresent) {
                choices.asMap().computeIfPresent(key, (_, kept) -> kept.withoutSource());
            }
            return Optional.empty();
        }
    }

    /** What was chosen at a fixed watermark says little of the present. */
    private void keep(@Nullable Rate rate, Precision precision) {
        if (isLasting && isOfPresent) {
            var choice = new RateChoice(rate, precision, mayReadSource, System.nanoTime());
            choices.put(key, choice);
            if (rate != null && precision.kind() != Precision.Kind.SHORT) {
                choices.put(key.ofKin(shape.kin(), mayReadSource || wasSourceSlow), choice);
            }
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
