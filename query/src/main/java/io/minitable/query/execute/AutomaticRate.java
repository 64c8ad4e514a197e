package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.estimate.Caveat;
import io.minitable.estimate.GaugedQuery;
import io.minitable.query.execute.RateChoices.Answerer;
import io.minitable.query.execute.RateChoices.Choice;
import io.minitable.query.fetch.ScanTooLarge;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Table;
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
 *   <li>each sample from the smallest up, if its answer has enough {@link Precision};
 *   <li>the source, if the user's limits allow it;
 *   <li>the largest sample as a <em>last resort</em>, if its answer's headline has enough.
 * </ol>
 *
 * <p>Samples are asked the {@link GaugedQuery}, so the rows that are judged are the rows that are sent. {@link RateChoices} only let a
 * query skip reads that were in vain before.
 */
final class AutomaticRate {
    private final Reads reads;
    private final RateChoices choices;
    private final RateChoices.Key key;
    private final Supplier<RateChoices.Key> kin;
    private final BoundQuery query;
    private final Supplier<GaugedQuery> gauged;
    private final QueryContext context;
    private final ReadSettings.Auto auto;
    private final double maxError;

    /** What is chosen at a fixed watermark says little of the present. */
    private final boolean isOfPresent;

    private boolean mayReadSource;
    private boolean hasTestedKeys;
    private boolean hasAskedSource;

    /** What a choice asks of its gateway. */
    interface Reads {
        /** Those of the rates that every sampled table of the query can be read at now. */
        List<Rate> ready(List<Rate> rates);

        /** The context has a fixed rate. */
        Answer sample(BoundQuery query, QueryContext context);

        /** Fails with {@link ScanTooLarge} if the source would be refused, before any tablet is troubled. */
        boolean isNarrow(QueryContext context);

        /** An exact answer. It has a watermark unless the samples are stuck. */
        Answer source();
    }

    /** What came of reading one sample. */
    private sealed interface Outcome {}

    private record Accepted(Answer answer) implements Outcome {}

    /** @param needsAllRows whether no larger sample would do either, short of 100% */
    private record Rejected(MinitableException refusal, boolean needsAllRows, boolean wouldDoAsLastResort)
            implements Outcome {}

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
            RateChoices choices,
            BoundQuery query,
            QueryShape shape,
            List<Rate> rates,
            QueryContext context) {
        ReadSettings settings = context.settings();
        this.auto = requireNonNull(settings.auto());
        this.reads = reads;
        this.choices = choices;
        this.key = new RateChoices.Key(
                shape.hashCode(),
                false,
                rates,
                auto,
                settings.allowLargeScans(),
                settings.markStale() ? Duration.ZERO : settings.maxStaleness());
        this.kin = Suppliers.memoize(() -> key.ofKin(shape.kin()));
        this.query = query;
        this.gauged = Suppliers.memoize(() -> GaugedQuery.of(query));
        this.context = context;
        this.maxError = auto.maxError().fraction().doubleValue();
        this.isOfPresent = context.fixedWatermark().isEmpty();
        this.mayReadSource = auto.ceiling() == null;
    }

    /** What has answered the query last, or else the sample that it would try first. Empty for the source. */
    Optional<Rate> first() {
        return key.rates().isEmpty() || lastAnswerer() != Answerer.SAMPLES
                ? Optional.empty()
                : Optional.of(firstRate());
    }

    private Answerer lastAnswerer() {
        return choices.of(key).map(Choice::answerer).orElse(Answerer.SAMPLES);
    }

    private Rate firstRate() {
        return choices.of(key)
                .or(() -> choices.of(kin.get()))
                .map(Choice::rate)
                .orElse(key.rates().getFirst());
    }

    Answer answer() {
        if (key.rates().isEmpty()) {
            return reads.source();
        }
        boolean isNarrow =
                lastAnswerer() == Answerer.FEW_KEYS || (choices.of(key).isEmpty() && isNarrow());
        try {
            return (isNarrow ? fromSource(Answerer.FEW_KEYS) : Optional.<Answer>empty()).orElseGet(this::climb);
        } catch (MinitableException failure) {
            boolean areSamplesOut = failure.is(SqlState.TOO_STALE) || failure.is(SqlState.UNAVAILABLE);
            if (!areSamplesOut || hasAskedSource) {
                throw failure;
            }
            // Nothing is learnt, so the panel goes back to its sample as soon as that can be read.
            return unlessRefused(this::readSource).orElseThrow(() -> failure);
        }
    }

    private Answer climb() {
        Rate first = firstRate();
        List<Rate> ready = reads.ready(key.rates());
        // If no sample is ready, a read of one says so in the usual way.
        Rate largest = ready.isEmpty() ? first : ready.getLast();
        boolean needsAllRows = gauged.get().gauges().isEmpty() && !Precision.wantsAnyRows(query.relation());
        for (Rate rate : ready) {
            if (!needsAllRows && rate.compareTo(first) >= 0 && !rate.equals(largest)) {
                switch (read(rate, false)) {
                    case Accepted(Answer answer) -> {
                        return answer;
                    }
                    case Rejected rejected -> needsAllRows = rejected.needsAllRows;
                }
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
                    keep(key, new Choice(rate, Answerer.SAMPLES));
                    throw rejected.refusal;
                });
        };
    }

    private Outcome read(Rate rate, boolean isLastResort) {
        Answer answer = null;
        try {
            answer = reads.sample(
                    rate.isWhole() ? query : gauged.get().query(),
                    context.trying(rate).withoutOpenPin());
            Precision precision =
                    rate.isWhole() ? Precision.EXACT : Precision.of(query.relation(), gauged.get(), answer);
            boolean omitsRows = precision.isLacking() && answer.estimates().listsSampledRows();
            boolean wouldSavePart = auto.isSaved() && omitsRows;
            boolean wouldDo = precision.headlineError() <= maxError && !wouldSavePart;
            if (isLastResort ? wouldDo : (precision.error() <= maxError && !precision.isLacking())) {
                return new Accepted(accept(answer, rate, precision, omitsRows));
            }
            answer.close();
            return new Rejected(
                    wouldSavePart ? RateRefusals.partOfRows(auto, rate) : RateRefusals.tooRough(auto, rate, precision),
                    precision.kind() == Precision.Kind.PARTIAL,
                    wouldDo);
        } catch (MinitableException failure) {
            if (answer != null) {
                answer.close();
            }
            // A divisor may be zero on a sample alone.
            if (failure.state().isDataException() && !rate.isWhole()) {
                return new Rejected(RateRefusals.failed(auto, rate, failure), false, false);
            } else if (failure.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                return new Rejected(failure, false, false);
            }
            throw failure;
        }
    }

    /** Only an answer that is accepted fixes the watermark of its block. */
    private Answer accept(Answer answer, Rate rate, Precision precision, boolean omitsRows) {
        answer.showOnly(query.relation().columns().size());
        if (!gauged.get().showsBounds()) {
            answer.withhold(Caveat.OUTLIERS);
        }
        if (!precision.isLacking()) {
            answer.withhold(Caveat.FIRST_GROUPS);
        }
        if (precision.errorOfAll() > maxError) {
            answer.note(
                    "only the leading figures meet minitable.max_error by their own size, and smaller counts and sums by the size of those; see minitable_low() and minitable_high()");
        }
        if (precision.kind() == Precision.Kind.MEASURED
                && !rate.isWhole()
                && answer.estimates().mayLackRows()
                && !gauged.get().gauges().stream().allMatch(GaugedQuery.Gauge::isTotal)) {
            answer.note(
                    "groups that are too rare to be sampled are missing, however large their means, ratios or percentiles may be");
        }
        if (omitsRows) {
            answer.warn("these are only the rows of the %s sample, since the source is too large or too slow to read"
                    .formatted(rate));
        }
        if (precision.kind() != Precision.Kind.FILLED) {
            var choice = new Choice(
                    precision.isLacking()
                            ? rate
                            : RateChoices.worthTrying(key.rates(), rate, precision.error(), maxError),
                    Answerer.SAMPLES);
            keep(key, choice);
            if (!precision.isLacking()) {
                keep(kin.get(), choice);
            }
        }
        answer.watermark().ifPresent(context::pinAt);
        return answer;
    }

    private boolean isNarrow() {
        hasTestedKeys = true;
        return unlessRefused(this::areKeysFew).orElse(false);
    }

    /** The test may have to ask the tablet servers. If they are busy, a panel that a sample could answer does not wait for them. */
    private boolean areKeysFew() {
        MinitableException late = SqlState.OVERLOADED.error("the source has not counted the query's keys in time");
        try {
            return auto.isSaved()
                    ? reads.isNarrow(context)
                    : context.cancellation()
                            .within(
                                    WatermarkChoice.patienceOf(context.settings())
                                            .dividedBy(2),
                                    late,
                                    hurried -> reads.isNarrow(context.cancelledBy(hurried)));
        } catch (MinitableException failure) {
            if (!failure.equals(late)) {
                throw failure;
            }
            return false;
        }
    }

    private Answer readSource() {
        if (!hasTestedKeys && lastAnswerer() == Answerer.SAMPLES) {
            boolean _ = areKeysFew();
        }
        hasAskedSource = true;
        return reads.source();
    }

    private Optional<Answer> fromSource(Answerer answerer) {
        Optional<Answer> answer = unlessRefused(this::readSource);
        Rate next = answerer == Answerer.FEW_KEYS
                ? key.rates().getFirst()
                : key.rates().getLast();
        answer.ifPresent(_ -> keep(key, new Choice(next, answerer)));
        return answer;
    }

    /** A sample can stand in for the source's figures, but not for its rows, so a query without figures asks each time. */
    private boolean isSourceWorthAsking() {
        mayReadSource &= !choices.isWithoutSource(key) || gauged.get().gauges().isEmpty();
        return mayReadSource;
    }

    /**
     * The source is refused if it is too large for the user, too slow for the staleness limit, or has changed since a fixed watermark. What is
     * saved must not depend on how busy the servers are, so there a slow source is an error.
     */
    private <T> Optional<T> unlessRefused(Supplier<T> source) {
        try {
            return isSourceWorthAsking() ? Optional.of(source.get()) : Optional.empty();
        } catch (MinitableException failure) {
            boolean hasChanged = failure.is(SqlState.NOT_IN_PREREQUISITE_STATE) && !isOfPresent;
            boolean isSlow = failure instanceof Freshness.Outlasted && !auto.isSaved();
            if (!hasChanged && !isSlow && !(failure instanceof ScanTooLarge)) {
                throw failure;
            }
            mayReadSource = false;
            if (mayLearn()) {
                choices.noteWithoutSource(key);
            }
            return Optional.empty();
        }
    }

    /** A query whose rows are saved always starts afresh, so they do not depend on earlier queries. */
    private boolean mayLearn() {
        return isOfPresent && !auto.isSaved();
    }

    private void keep(RateChoices.Key of, Choice choice) {
        if (mayLearn()) {
            choices.keep(of, choice);
        }
    }
}
