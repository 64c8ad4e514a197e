package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Inquiry;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.Read;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ShardWork;
import io.minitable.query.fetch.SourceChanged;
import io.minitable.query.fetch.SourceReader;
import io.minitable.query.fetch.TailFetcher;
import io.minitable.query.fetch.UnsampledColumns;
import io.minitable.rpc.Histogram;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One query at one rate, from its first attempt to its answer. {@link #readSamples} has the steps of an attempt, in order. An attempt ends
 * with an {@link Outcome}. Each {@link RetryCause} has a remedy, which changes one thing about the next attempt.
 */
final class QueryRun implements AutoCloseable {
    private final QueryServices services;
    private final PanelQuery asked;
    private final ExactQuery exact;

    /** Whether an exact answer is to have a watermark. */
    private final boolean isDated;

    private final Meters meters;
    private final QueryContext context;
    private final Multiset<RetryCause> retries = EnumMultiset.create(RetryCause.class);
    private PreparedQuery query;
    private @Nullable Samples samples;
    private boolean hasRoom = true;
    private boolean hasAwaitedAgain;
    private long allowanceMillis = AnswerAge.FIRST_ALLOWANCE_MILLIS;

    /** Keeps the source unchanged for the attempts at one watermark. */
    private @Nullable BlockSnapshot heldSource;

    /** An answer that is good enough, while a younger one is tried for. */
    private @Nullable Answered older;

    private record Samples(TailFetcher.Scans tails, SampleAttempts attempts) {}

    private sealed interface Outcome {}

    private record Exact(Answer answer) implements Outcome {}

    private record Answered(Answer answer, Freshness freshness) implements Outcome {}

    private record Failed(MinitableException failure) implements Outcome {}

    record Meters(Timer answerAge, Timer panelTime, Counter retries, Counter refreshes) {
        static Meters in(MeterRegistry registry) {
            return new Meters(
                    Histogram.ANSWER_AGE.in(registry),
                    Histogram.PANEL_TIME.in(registry),
                    Counter.builder("minitable.gateway.sample.retries")
                            .description(
                                    "Sample queries started again because no replica of a shard answered, or they took too long")
                            .register(registry),
                    Counter.builder("minitable.gateway.sample.refreshes")
                            .description("Slow answers that were computed again at a later watermark")
                            .register(registry));
        }
    }

    static Answer answer(QueryServices services, PanelQuery query, QueryContext context) {
        try (var run = new QueryRun(services, query, context, false)) {
            return run.answer();
        }
    }

    /** For an exact query that stands in for a sample's. See {@link DatedSourceRead}. */
    static Answer datedAnswer(QueryServices services, PanelQuery query, QueryContext context) {
        try (var run = new QueryRun(services, query, context, true)) {
            return run.answer();
        }
    }

    private QueryRun(QueryServices services, PanelQuery asked, QueryContext context, boolean isDated) {
        this.services = services;
        this.asked = asked;
        this.exact = new ExactQuery(services, asked.bound());
        this.isDated = isDated;
        this.meters = services.meters();
        this.context = context;
        this.query = services.preparer().prepare(asked, context);
    }

    private Answer answer() {
        return query.origins().rates().isEmpty()
                ? attemptUntilAnswered()
                : requireNonNull(meters.panelTime.record(this::attemptUntilAnswered));
    }

    private Answer attemptUntilAnswered() {
        while (true) {
            switch (attempt()) {
                case Exact(Answer answer) -> {
                    return answer;
                }
                case Answered answered
                when missedTails() -> {
                    answered.answer.close();
                    hasAwaitedAgain = true;
                    prepareAgain();
                }
                case Answered answered -> {
                    dropOlder();
                    releaseSource();
                    older = answered;
                    if (!attempts().refreshesAfter(answered.freshness.ageMillis())) {
                        return deliver(answered);
                    }
                    meters.refreshes.increment();
                }
                case Failed(MinitableException failure) -> {
                    if (failure.is(SqlState.QUERY_CANCELED) && samples != null) {
                        attempts().cancelled();
                    } else if (failure instanceof Unsettled && samples != null) {
                        attempts().refused();
                    }
                    context.cancellation().check();
                    if (older != null && !isWorthAnotherAttempt(failure)) {
                        return deliver(older);
                    }
                    RetryCause cause = RetryCause.of(failure).orElseThrow(() -> failure);
                    if (retries.add(cause, 1) == cause.maxRetries() || !remedy(cause, failure)) {
                        throw failure;
                    }
                }
            }
        }
    }

    /** Whether the try for a younger answer goes on after a failure. */
    private boolean isWorthAnotherAttempt(MinitableException failure) {
        return failure instanceof ShardWork.Aged
                || failure instanceof QueryOffers.Unconfirmed
                || (failure.is(QueryMethods.DECLINED) && attempts().isWorthARebuild());
    }

    private boolean missedTails() {
        return requireNonNull(samples).tails.isOutdated()
                && !hasAwaitedAgain
                && context.fixedWatermark().isEmpty();
    }

    private Outcome attempt() {
        try {
            if (!query.origins().rates().isEmpty()) {
                return readSamples();
            }
            return new Exact(isDated ? exact.readDated(query, allowanceMillis, context) : exact.read(query, context));
        } catch (MinitableException failure) {
            return new Failed(onceConfirmed(failure));
        }
    }

    /** An error in the rows, or a refusal by them, shows the sample at its watermark as an answer does. */
    private MinitableException onceConfirmed(MinitableException failure) {
        try {
            if (samples != null
                    && RetryCause.of(failure).filter(RetryCause::isOfServers).isEmpty()) {
                var _ = attempts().confirmedView();
            }
            return failure;
        } catch (MinitableException unconfirmed) {
            return unconfirmed;
        }
    }

    private Answered readSamples() {
        // 1. Wait for whatever must come before a watermark starts to age.
        if (samples == null) {
            samples = awaitSamples();
        }
        TailFetcher.Scans tails = samples.tails;
        // 2. Wait for a turn in the lane of the panel's cost, and only then take the watermark.
        SampleView view = attempts().view();
        QueryContext reading = heldSource == null ? context : context.readingFrom(heldSource);
        PlanRunner plans = services.plans();
        return attempts()
                .run(() -> services.engines().start(context.cancellation(), execution -> {
                    // 3. Learn what the bounds need to know of outliers and of few values.
                    PreparedQuery surveyed = plans.survey(query, tails.at(view.watermark()), view, context);
                    PreparedQuery planned = hasRoom ? surveyed : surveyed.withoutRoom();
                    // 4. Compute the sides of joins, and have every shard answer at the watermark.
                    Relation finalQuery = plans.read(planned, view, execution, reading);
                    // 5. Wait for the keeper's word, if the watermark was only offered.
                    SampleView confirmed = attempts().confirmedView().orElseThrow();
                    // 6. Check for bias, compute the first rows, and judge their age.
                    PlanRunner.Answered done =
                            plans.finish(planned, finalQuery, confirmed, allowanceMillis, execution, reading);
                    return new Answered(done.answer(), done.freshness());
                }));
    }

    /** The reads would refuse it too, but only after the tablets had scanned the column for its outliers. */
    private void refuseUnsampledColumns() {
        Catalog catalog = services.cluster().catalog();
        boolean mayLackColumns = query.origins().rates().keySet().stream()
                .anyMatch(table -> !table.schema().unsampledCells().isEmpty());
        if (mayLackColumns) {
            for (Read read : query.plan(services.expectedWatermark()).reads()) {
                if (read instanceof Read.Partial partial) {
                    UnsampledColumns.requireUnread(partial, catalog);
                }
            }
        }
    }

    private Samples awaitSamples() {
        refuseUnsampledColumns();
        var choice = new WatermarkChoice(
                services.watermarks(), services.offers(), query.origins().rates(), context);
        Inquiry inquiry = query.estimates().inquiry();
        boolean wantsTails =
                !inquiry.columns().isEmpty() || !inquiry.limitedColumns().isEmpty();
        TailFetcher.Scans tails = choice.readingAheadOf(
                wantsTails,
                () -> services.tails()
                        .awaitScans(
                                inquiry,
                                context.fixedWatermark(),
                                context.settings().maxStaleness(),
                                context.cancellation()));
        tails.awaitedWatermark().ifPresent(choice::awaitBriefly);
        PanelCost cost = asked.costAt(query.origins().largestRate());
        return new Samples(tails, new SampleAttempts(services.admission(), cost, choice, context));
    }

    /** Prepares the next attempt, or says that none is worth making. */
    private boolean remedy(RetryCause cause, MinitableException failure) {
        switch (cause) {
            case SNAPSHOT_LOST -> {
                return startOver();
            }
            case SOURCE_CHANGED -> {
                return readAtChange((SourceChanged) failure) || startOver();
            }
            case OVERFLOW -> prepareAgain();
            case AGE_UNDERSTATED -> allowanceMillis = ((AnswerAge.Understated) failure).allowanceMillis();
            case NO_ROOM -> hasRoom = false;
            case UNCONFIRMED -> {
                releaseSource();
                attempts().close();
            }
            case AGED -> {
                releaseSource();
                attempts().aged();
            }
            case DECLINED -> {
                releaseSource();
                attempts().declined();
            }
            case OUTLASTED, UNANSWERED -> {
                releaseSource();
                if (samples == null
                        || !(cause == RetryCause.OUTLASTED
                                ? attempts().retriesOutlasted()
                                : attempts().retriesUnanswered(failure))) {
                    return false;
                }
                meters.retries.increment();
            }
        }
        return true;
    }

    /** A block's snapshot cannot be taken again. */
    private boolean startOver() {
        if (context.snapshot() != null) {
            return false;
        }
        prepareAgain();
        return true;
    }

    private void prepareAgain() {
        close();
        query = retries.contains(RetryCause.OVERFLOW)
                ? services.preparer().prepareAnew(asked.bound(), context, true)
                : services.preparer().prepare(asked, context);
    }

    /** Has the samples read at the time of the source's change, if the query is free to choose that. */
    private boolean readAtChange(SourceChanged change) {
        if (context.fixedWatermark().isPresent() || change.rightWatermark().isEmpty() || heldSource != null) {
            return false;
        } else if (context.snapshot() != null) {
            attempts().notBefore(change.rightWatermark().getAsLong());
            return true;
        }
        SourceReader.Held held =
                services.source().hold(query.possibleReads(attempts().view().watermark()), context.cancellation());
        heldSource = held.snapshot();
        attempts().notBefore(held.unchangedSince());
        return true;
    }

    private SampleAttempts attempts() {
        return requireNonNull(samples).attempts;
    }

    /** Only the answer that the client gets moves the watermarks of its connection and its block. */
    private Answer deliver(Answered answered) {
        older = null;
        long watermark = answered.freshness.watermark();
        if (context.settings().readAt().isEmpty()) {
            if (watermark < context.seen().highest() && context.settings().markStale()) {
                answered.answer.warn("this watermark is below that of an earlier read of another table or the source, "
                        + context.seen().highest());
            }
            context.seen()
                    .note(
                            watermark,
                            query.origins().rates().keySet().stream()
                                    .map(Table.Stored::id)
                                    .toList());
            context.pinAt(watermark);
            meters.answerAge.record(answered.freshness.ageMillis(), TimeUnit.MILLISECONDS);
        }
        return answered.answer;
    }

    private void dropOlder() {
        if (older != null) {
            older.answer.close();
            older = null;
        }
    }

    private void releaseSource() {
        if (heldSource != null) {
            heldSource.close();
            heldSource = null;
        }
    }

    /** Lets go of all but the answer that was given. */
    @Override
    public void close() {
        if (samples != null) {
            samples.attempts.close();
            samples = null;
        }
        releaseSource();
        dropOlder();
    }
}
