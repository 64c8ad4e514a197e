package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.Read;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.SourceChanged;
import io.minitable.query.fetch.SourceReader;
import io.minitable.query.fetch.TailFetcher;
import io.minitable.rpc.Histogram;
import io.minitable.sql.tree.Table;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One query, from its first attempt to its answer. An attempt ends with an {@link Outcome}. Each {@link Setback} has a remedy, which
 * changes one thing about the next attempt.
 */
final class QueryRun implements AutoCloseable {
    private final Steps steps;
    private final Meters meters;
    private final QueryContext context;
    private final Multiset<Setback> setbacks = EnumMultiset.create(Setback.class);
    private PreparedQuery query;
    private @Nullable Samples samples;
    private boolean hasRoom = true;
    private boolean hasAwaitedAgain;
    private long allowanceMillis = AnswerAge.FIRST_ALLOWANCE_MILLIS;

    /** Keeps the source unchanged for the attempts at one watermark. */
    private @Nullable BlockSnapshot heldSource;

    /** An answer that is good enough, while a younger one is tried for. */
    private @Nullable Answered older;

    /** What a run asks of its gateway. */
    interface Steps {
        PreparedQuery prepare(boolean testsAddends);

        /** Waits for whatever must come before a watermark starts to age. */
        Samples await(PreparedQuery query);

        Answer readSource(PreparedQuery query, long allowanceMillis);

        Answered readSamples(SampleRead read);

        SourceReader.Held hold(List<Read> reads);
    }

    record Samples(TailFetcher.Scans tails, SampleAttempts attempts) {}

    /** One attempt at a query of samples. */
    record SampleRead(
            PreparedQuery query,
            TailFetcher.Scans tails,
            SampleView view,
            boolean hasRoom,
            long allowanceMillis,
            QueryContext context) {}

    sealed interface Outcome {}

    private record Exact(Answer answer) implements Outcome {}

    record Answered(Answer answer, Freshness freshness) implements Outcome {}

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

    QueryRun(Steps steps, Meters meters, QueryContext context) {
        this.steps = steps;
        this.meters = meters;
        this.context = context;
        this.query = steps.prepare(false);
    }

    Answer answer() {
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
                    if (older != null) {
                        return deliver(older);
                    }
                    Setback setback = Setback.of(failure).orElseThrow(() -> failure);
                    if (setbacks.add(setback, 1) == setback.maxRetries() || !remedy(setback, failure)) {
                        throw failure;
                    }
                }
            }
        }
    }

    private boolean missedTails() {
        return requireNonNull(samples).tails.isOutdated()
                && !hasAwaitedAgain
                && context.fixedWatermark().isEmpty();
    }

    private Outcome attempt() {
        try {
            if (query.origins().rates().isEmpty()) {
                return new Exact(steps.readSource(query, allowanceMillis));
            }
            Samples awaited = samples == null ? steps.await(query) : samples;
            samples = awaited;
            QueryContext reading = heldSource == null ? context : context.readingFrom(heldSource);
            var read = new SampleRead(query, awaited.tails, awaited.attempts.view(), hasRoom, allowanceMillis, reading);
            return awaited.attempts.run(() -> steps.readSamples(read));
        } catch (MinitableException failure) {
            return new Failed(failure);
        }
    }

    /** Prepares the next attempt, or says that none is worth making. */
    private boolean remedy(Setback setback, MinitableException failure) {
        switch (setback) {
            case SNAPSHOT_LOST -> {
                return startOver();
            }
            case SOURCE_CHANGED -> {
                return readAtChange((SourceChanged) failure) || startOver();
            }
            case OVERFLOW -> prepareAgain();
            case AGE_UNDERSTATED -> allowanceMillis = ((AnswerAge.Understated) failure).allowanceMillis();
            case NO_ROOM -> hasRoom = false;
            case DECLINED -> {
                releaseSource();
                attempts().declined();
            }
            case OUTLASTED, UNANSWERED -> {
                releaseSource();
                if (samples == null
                        || !(setback == Setback.OUTLASTED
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
        query = steps.prepare(setbacks.contains(Setback.OVERFLOW));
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
                steps.hold(query.possibleReads(attempts().view().watermark()));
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
