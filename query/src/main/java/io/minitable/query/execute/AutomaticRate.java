package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.estimate.Caveat;
import io.minitable.estimate.Estimates;
import io.minitable.estimate.GaugedQuery;
import io.minitable.estimate.PartialAnswers;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.statistics.Counts;
import io.minitable.query.execute.RateMemory.Answerer;
import io.minitable.query.execute.RateMemory.Choice;
import io.minitable.query.fetch.ScanTooLarge;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what one query reads under {@code minitable.sample = 'auto'} or {@code 'best'}, and answers it. The first of these that will do is taken:
 *
 * <ol>
 *   <li>the source, if the query's own conditions narrow its keys to a few rows;
 *   <li>each sample from the smallest up, if its answer has enough {@link Precision};
 *   <li>the source, if the user's limits allow it;
 *   <li>the largest sample as a <em>last resort</em>, cell by cell: a figure that is too rough is left blank, and the rest is shown if it is
 *       worth showing. Only here does {@code best} judge otherwise. It keeps rougher figures, and lists of values that may lack the rare ones.
 * </ol>
 *
 * <p>Samples are asked the {@link GaugedQuery}, so the rows that are judged are the rows that are sent. The {@link RateMemory} only lets a
 * query skip reads that were in vain before. What is no estimate is {@linkplain PartialAnswers exact or refused}.
 */
final class AutomaticRate {
    private final Reads reads;
    private final PanelQuery query;
    private final List<Rate> rates;
    private final RateMemory memory;

    /** That of similar queries, for a panel that has none of its own yet. */
    private final Supplier<RateMemory> similar;

    /** That of the panel's family, if no similar query has been answered either. */
    private final Supplier<RateMemory> family;

    /** That of all panels which sample the same tables, if the family is new too. Only {@code best} uses it, since dashboards ask many new panels at once. */
    private final Supplier<RateMemory> ofTables;

    private final Supplier<GaugedQuery> gauged;
    private final QueryContext context;
    private final ReadSettings.Auto auto;
    private final double maxError;
    private final double roughest;

    /** What is chosen at a fixed watermark says little of the present. */
    private final boolean isOfPresent;

    /** Null until the source is found to be out of this query's reach. */
    private SourceBackoff.@Nullable Cause withoutSource;

    private boolean hasFewKeys;
    private boolean hasAskedSource;

    /** Whether a sample has shown that too few rows match to fill the query's {@code LIMIT}, so that no scan would stop early. */
    private boolean isLimitOutOfReach;

    /** What a choice asks of its gateway. */
    interface Reads {
        /** The query's tables that have a sample. */
        List<Long> sampledIds();

        /** Those of the rates that every sampled table of the query can be read at now. */
        List<Rate> ready(List<Rate> rates);

        /** The context has a fixed rate. */
        Answer sample(PanelQuery query, QueryContext context);

        /** See {@link ExactQuery#isNarrow}. */
        boolean isNarrow(boolean mayLookUp, QueryContext context);

        /** Fails with {@link ScanTooLarge} at once if the query would without its {@code LIMIT}. */
        void requireScannableToTheEnd();

        /** An exact answer. It has a watermark unless the samples are stuck. */
        Answer source();
    }

    /** What came of reading one sample. */
    private sealed interface Outcome {}

    private record Accepted(Answer answer) implements Outcome {}

    private record Rejected(MinitableException refusal, boolean wouldDoAsLastResort) implements Outcome {}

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

    AutomaticRate(Reads reads, PanelQuery query, List<Rate> rates, QueryContext context) {
        ReadSettings settings = context.settings();
        this.auto = requireNonNull(settings.auto());
        this.reads = reads;
        this.rates = rates;
        var terms = new RateMemory.Terms(
                rates,
                auto,
                settings.allowLargeScans(),
                settings.markStale() ? Duration.ZERO : settings.maxStaleness());
        this.memory = query.panel().rateUnder(terms);
        this.similar = Suppliers.memoize(() -> query.similar().rateUnder(terms));
        this.family = Suppliers.memoize(() -> query.family().rateUnder(terms));
        this.ofTables =
                Suppliers.memoize(() -> query.ofTables(reads.sampledIds()).rateUnder(terms));
        this.query = query;
        this.gauged = Suppliers.memoize(() -> GaugedQuery.of(query.bound()));
        this.context = context;
        this.maxError = auto.maxFraction();
        this.roughest = auto.roughest();
        this.isOfPresent = context.fixedWatermark().isEmpty();
        this.withoutSource = auto.ceiling() == null ? null : SourceBackoff.Cause.NOT_ALLOWED;
    }

    /** What has answered the query last, or else the sample that it would try first. Empty for the source. */
    Optional<Rate> first() {
        return rates.isEmpty() || lastAnswerer() != Answerer.SAMPLES ? Optional.empty() : Optional.of(firstRate());
    }

    private Answerer lastAnswerer() {
        return memory.choice().map(Choice::answerer).orElse(Answerer.SAMPLES);
    }

    private Rate firstRate() {
        return memory.choice()
                .or(() -> similar.get().choice())
                .map(Choice::rate)
                .or(() -> family.get().leastOfFirstChoices())
                .or(() -> auto.isBest() ? ofTables.get().leastUsualFirstChoice() : Optional.empty())
                .orElse(rates.getFirst());
    }

    Answer answer() {
        if (rates.isEmpty()) {
            return reads.source();
        }
        boolean isNarrow =
                lastAnswerer() == Answerer.FEW_KEYS || (memory.choice().isEmpty() && isNarrow());
        try {
            return (isNarrow ? fromSource(Answerer.FEW_KEYS) : Optional.<Answer>empty()).orElseGet(this::climb);
        } catch (MinitableException failure) {
            boolean areSamplesOut = failure.is(SqlState.TOO_STALE) || failure.is(SqlState.UNAVAILABLE);
            if (!areSamplesOut || hasAskedSource) {
                throw failure;
            }
            // Nothing is learnt, so the panel goes back to its sample as soon as that can be read.
            return readSource().orElseThrow(() -> failure);
        }
    }

    /** Nearly always every sample is ready, and asking would cost a round trip. A read fails if its own is not. */
    private Answer climb() {
        if (memory.choice().isEmpty()) {
            return climb(reads.ready(rates));
        }
        try {
            return climb(rates);
        } catch (MinitableException failure) {
            List<Rate> ready = failure.is(SqlState.NOT_IN_PREREQUISITE_STATE) ? reads.ready(rates) : rates;
            if (ready.equals(rates)) {
                throw failure;
            }
            return climb(ready);
        }
    }

    private Answer climb(List<Rate> ready) {
        Rate first = firstRate();
        // If no sample is ready, a read of one says so in the usual way.
        Rate largest = ready.isEmpty() ? first : ready.getLast();
        boolean needsAllRows = gauged.get().gauges().isEmpty()
                && PartialAnswers.anyRowsWanted(query.bound().relation()).isEmpty();
        for (Rate rate : ready) {
            if (!needsAllRows
                    && rate.compareTo(first) >= 0
                    && !rate.equals(largest)
                    && read(rate, false) instanceof Accepted(Answer answer)) {
                return answer;
            }
        }
        boolean isSourceFirst = ready.isEmpty() || (needsAllRows && !largest.isWhole());
        return (isSourceFirst ? fromSource(Answerer.SOURCE) : Optional.<Answer>empty())
                .orElseGet(() -> fromLargest(largest));
    }

    private Answer fromLargest(Rate rate) {
        return switch (read(rate, !isSourceWorthAsking())) {
            case Accepted(Answer answer) -> answer;
            case Rejected rejected ->
                fromSource(Answerer.SOURCE).orElseGet(() -> {
                    if (rejected.wouldDoAsLastResort) {
                        // The source may have taken long to fail, so the sample is read anew.
                        return fromLargest(rate);
                    }
                    keep(memory, new Choice(rate, Answerer.SAMPLES));
                    throw withoutSource == SourceBackoff.Cause.TOO_SLOW
                            ? RateRefusals.sourceTooSlow(rejected.refusal)
                            : rejected.refusal;
                });
        };
    }

    private Outcome read(Rate rate, boolean isLastResort) {
        Outcome outcome = readAndJudge(rate, isLastResort);
        context.trace()
                .tried(
                        "the " + rate + " sample",
                        outcome instanceof Rejected rejected
                                ? "rejected: " + rejected.refusal.getMessage()
                                : "accepted");
        return outcome;
    }

    private Outcome readAndJudge(Rate rate, boolean isLastResort) {
        Answer answer = null;
        try {
            answer = reads.sample(
                    rate.isWhole() ? query : query.inForm(gauged.get().query()),
                    context.trying(rate).withoutOpenPin());
            Outcome outcome = judge(answer, rate, isLastResort);
            if (outcome instanceof Rejected) {
                answer.close();
            }
            return outcome;
        } catch (MinitableException failure) {
            if (answer != null) {
                answer.close();
            }
            // A divisor may be zero on a sample alone.
            if (failure.state().isDataException() && !rate.isWhole()) {
                return new Rejected(RateRefusals.failed(auto, rate, failure), false);
            } else if (failure.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                return new Rejected(failure, false);
            }
            throw failure;
        }
    }

    private Outcome judge(Answer answer, Rate rate, boolean isLastResort) {
        answer.showOnly(query.bound().relation().columns().size());
        Estimates estimates = answer.estimates();
        OptionalLong wanted = estimates.anyRowsWanted();
        if (wanted.isPresent()) {
            answer.computeAtLeast(wanted.getAsLong());
            if (answer.rowsAhead() >= wanted.getAsLong() || rate.isWhole() || !estimates.mayLackRows()) {
                return accept(answer);
            }
        }
        if (!rate.isWhole() && lacksOnlyRareValues(answer)) {
            answer.markRough(0);
            return isLastResort ? accept(answer) : new Rejected(Refusal.PARTIAL_LIST.error(), true);
        } else if (wanted.isPresent()) {
            isLimitOutOfReach =
                    Counts.bounds(answer.rowsAhead(), rate.fraction().doubleValue())
                                    .high()
                            < wanted.getAsLong();
            return new Rejected(RateRefusals.tooFewRows(auto, rate, answer.rowsAhead()), false);
        }
        Precision precision = rate.isWhole() ? Precision.EXACT : Precision.of(gauged.get(), answer, rate);
        double error = precision.error();
        boolean meetsHeadline = precision.headlineError() <= maxError && !precision.restsOnHalves();
        if (isLastResort ? !meetsHeadline : error > maxError) {
            Optional<Map<Integer, BitSet>> blanks = meetsHeadline
                    ? Optional.of(Map.of())
                    : precision.blanks(maxError, roughest).filter(_ -> !auto.isSaved());
            if (!isLastResort || blanks.isEmpty()) {
                return new Rejected(RateRefusals.tooRough(auto, rate, precision, answer), blanks.isPresent());
            }
            showRough(answer, blanks.get(), precision);
        }
        noteLimits(answer, rate, precision);
        var choice = new Choice(RateMemory.worthTrying(rates, rate, error, maxError), Answerer.SAMPLES);
        keep(memory, choice);
        keep(similar.get(), choice);
        return accept(answer);
    }

    /** Whether it is a list of values that {@code best} may show, as that of a chart's filter. */
    private boolean lacksOnlyRareValues(Answer answer) {
        return auto.isBest()
                && gauged.get().gauges().isEmpty()
                && answer.estimates().hasSupport()
                && answer.estimates().mayLackRows()
                && answer.rowsAhead() > 0
                && !Precision.showsLoneGroups(answer);
    }

    private void showRough(Answer answer, Map<Integer, BitSet> blanks, Precision precision) {
        blanks.forEach((column, rows) -> answer.replaceAhead(column, rows, _ -> null));
        answer.markRough(precision.medianError());
        answer.note(
                "no sample meets minitable.max_error: the figures are within %s, or if they are small counts and sums within %s of the large ones, and %d others are NULL; see minitable_error()"
                        .formatted(
                                roughest > maxError ? ReadSettings.Auto.ROUGHEST : auto.maxError(),
                                auto.maxError(),
                                blanks.values().stream()
                                        .mapToInt(BitSet::cardinality)
                                        .sum()));
    }

    private void noteLimits(Answer answer, Rate rate, Precision precision) {
        if (precision.errorOfAll() > maxError && answer.roughness().isEmpty()) {
            answer.note(
                    "only the leading figures meet minitable.max_error by their own size, and smaller counts and sums by the size of those; see minitable_low() and minitable_high()");
        }
        if (!rate.isWhole()
                && answer.estimates().mayLackRows()
                && !gauged.get().gauges().stream().allMatch(GaugedQuery.PlacedGauge::isTotal)) {
            answer.note(
                    "groups that are too rare to be sampled are missing, however large their means, ratios or percentiles may be");
        }
    }

    /** Only an answer that is accepted fixes the watermark of its block. Its extremes are the source's. */
    private Accepted accept(Answer answer) {
        answer.withhold(Caveat.EXTREMES);
        answer.withhold(Caveat.EVERY);
        if (!gauged.get().showsBounds()) {
            answer.withhold(Caveat.OUTLIERS);
        }
        answer.watermark().ifPresent(context::pinAt);
        return new Accepted(answer);
    }

    /** The keys that a join names are looked up only once no sample will do, since that is an exact query of its own. */
    private boolean isNarrow() {
        hasFewKeys = unlessRefused(_ -> areKeysFew(auto.isSaved())).orElse(false);
        return hasFewKeys;
    }

    /** The test may have to ask the tablet servers. If they are busy, a panel that a sample could answer does not wait for them. */
    private boolean areKeysFew(boolean mayLookUp) {
        MinitableException late = SqlState.OVERLOADED.error("the source has not counted the query's keys in time");
        try {
            return auto.isSaved()
                    ? reads.isNarrow(mayLookUp, context)
                    : context.cancellation()
                            .within(
                                    WatermarkChoice.patienceOf(context.settings())
                                            .dividedBy(2),
                                    late,
                                    hurried -> reads.isNarrow(mayLookUp, context.cancelledBy(hurried)));
        } catch (MinitableException failure) {
            if (!failure.equals(late)) {
                throw failure;
            }
            return false;
        }
    }

    private Optional<Answer> readSource() {
        return unlessRefused(attempt -> {
            if (!hasFewKeys && lastAnswerer() == Answerer.SAMPLES) {
                hasFewKeys = areKeysFew(true);
            }
            if (isLimitOutOfReach && !hasFewKeys) {
                reads.requireScannableToTheEnd();
            }
            hasAskedSource = true;
            attempt.beginsToScan();
            Answer answer = reads.source();
            attempt.succeeded();
            context.trace().tried("the source", "accepted");
            return answer;
        });
    }

    private Optional<Answer> fromSource(Answerer expected) {
        Optional<Answer> answer = readSource();
        Answerer answerer = hasFewKeys ? Answerer.FEW_KEYS : expected;
        Rate next = answerer == Answerer.FEW_KEYS ? rates.getFirst() : rates.getLast();
        answer.ifPresent(_ -> keep(memory, new Choice(next, answerer)));
        return answer;
    }

    private boolean isSourceWorthAsking() {
        if (withoutSource == null) {
            withoutSource = memory.source().pause().orElse(null);
        }
        return withoutSource == null;
    }

    /**
     * The source is refused if it is too large for the user, too slow for the staleness limit, or has changed since a fixed watermark. What is
     * saved must not depend on how busy the servers are, so there a slow source is an error.
     */
    private <T> Optional<T> unlessRefused(Function<SourceBackoff.Attempt, T> source) {
        SourceBackoff.Attempt attempt = memory.source().new Attempt();
        try {
            return isSourceWorthAsking() ? Optional.of(source.apply(attempt)) : Optional.empty();
        } catch (MinitableException failure) {
            boolean hasChanged = failure.is(SqlState.NOT_IN_PREREQUISITE_STATE) && !isOfPresent;
            boolean isSlow = failure instanceof Freshness.Outlasted && !auto.isSaved();
            if (!hasChanged && !isSlow && !(failure instanceof ScanTooLarge)) {
                throw failure;
            }
            SourceBackoff.Cause cause = isSlow ? SourceBackoff.Cause.TOO_SLOW : SourceBackoff.Cause.NOT_ALLOWED;
            withoutSource = cause;
            context.trace().tried("the source", "rejected: " + failure.getMessage());
            if (mayLearn()) {
                // A table does not shrink soon, and a sample may well stand in for its figures meanwhile.
                boolean isLasting = !isSlow && !gauged.get().gauges().isEmpty();
                attempt.failed(cause, isLasting ? SourceBackoff.LONGEST_PAUSE : Duration.ZERO);
            }
            return Optional.empty();
        }
    }

    /** A query whose rows are saved always starts afresh, so they do not depend on earlier queries. */
    private boolean mayLearn() {
        return isOfPresent && !auto.isSaved();
    }

    private void keep(RateMemory of, Choice choice) {
        if (mayLearn()) {
            if (of.equals(memory) && memory.choice().isEmpty()) {
                family.get().noteFirstChoice(choice.rate());
                if (auto.isBest() && choice.answerer() != Answerer.FEW_KEYS) {
                    ofTables.get().noteFirstChoice(choice.rate());
                }
            }
            of.keep(choice);
        }
    }
}
