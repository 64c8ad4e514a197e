package io.minitable.query.execute;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.engine.query.Turns;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SampleView;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The attempts at one sample query. Each runs in a turn, at a watermark of its own. A query waits for a sample that is
 * behind, or for servers that are down, outside any turn, so that a stuck table takes none from the others.
 */
final class SampleAttempts {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(10);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

    /** An attempt that took too long in a crowd is followed by one that weighs this much more, and so has less company. */
    private static final int WEIGHT_FACTOR = 4;

    private final Admission admission;
    private final Turns turns;
    private final WatermarkChoice choice;
    private final QueryContext context;
    private final Counter retries;

    /** The most that ran slowly beside the latest attempt. */
    private final AtomicInteger crowd = new AtomicInteger();

    private int weight = 1;

    SampleAttempts(Admission admission, Rate rate, WatermarkChoice choice, QueryContext context, Counter retries) {
        this.admission = admission;
        this.turns = admission.turnsAt(rate);
        this.choice = choice;
        this.context = context;
        this.retries = retries;
    }

    <T> T run(Function<SampleView, T> attempt) {
        choice.awaitEarlierReads();
        MinitableException earlier = null;
        for (Duration pause = FIRST_PAUSE; ; pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE))) {
            try {
                return inTurn(earlier, attempt);
            } catch (SampleFetcher.Unanswered failure) {
                boolean isGone =
                        failure.is(SqlState.TOO_STALE) && choice.fixed().isPresent();
                if (isGone || failure.equals(earlier) || choice.remaining().compareTo(pause) < 0) {
                    throw failure;
                }
                earlier = failure;
            } catch (Freshness.Outlasted failure) {
                if (crowd.get() < WEIGHT_FACTOR * weight || weight >= turns.heaviest()) {
                    throw failure;
                }
                weight *= WEIGHT_FACTOR;
                choice.renewPatience();
            }
            retries.increment();
            context.cancellation().pause(pause);
        }
    }

    private <T> T inTurn(@Nullable MinitableException earlier, Function<SampleView, T> attempt) {
        SampleView view = choice.choose(earlier);
        if (choice.fixed().isPresent()) {
            // Waiting could only make this watermark older.
            return attempt.apply(view);
        }
        try (Turns.Turn turn = turns.request(context.requester(), weight)) {
            if (!turn.begun().isDone()) {
                long sinceNanos = System.nanoTime();
                admission.await(turn, context.cancellation());
                view = choice.afterWait(Duration.ofNanos(System.nanoTime() - sinceNanos), view, earlier);
            }
            crowd.set(0);
            return attempt.apply(notingCrowd(view));
        }
    }

    /** The view's test of freshness is run every few milliseconds while shards work. */
    private SampleView notingCrowd(SampleView view) {
        return new SampleView(
                view.reading(),
                view.watermark(),
                view.giveUpNanos(),
                view.requester(),
                view.trace(),
                weight > 1,
                view.isSuspect(),
                () -> {
                    crowd.accumulateAndGet(turns.slowLoad(), Math::max);
                    view.requireFresh().run();
                });
    }
}
