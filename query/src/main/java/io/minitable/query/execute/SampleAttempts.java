package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ShardWork;
import io.minitable.query.fetch.Trace;
import io.minitable.rpc.cluster.WatermarkOffers.Offer;
import io.minitable.scheduling.Lane;
import io.minitable.scheduling.Turns;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Places the attempts at one sample query: it chooses the lane of each, waits for a turn there, and then takes the watermark. A query
 * waits outside any turn for a sample that is behind, for servers that are down, and for another's build of its shape.
 *
 * <p>The light lane is for refreshes, so its queries forbid the shards to build. One that they decline moves to a lane for builds.
 */
final class SampleAttempts implements AutoCloseable {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(10);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

    /** A build may take this many times the staleness limit, but must end while shards still have the changes since its start. */
    private static final int LIMITS_FOR_A_BUILD = 6;

    private static final Duration LEAST_GRACE = Duration.ofSeconds(10);
    private static final Duration MOST_GRACE = Duration.ofSeconds(90);

    /** An answer is computed again only if it is this old, and would become so much younger. */
    private static final long OLD_MILLIS = 110;

    private static final long LEAST_GAIN_NANOS = Duration.ofMillis(40).toNanos();

    /** The second run must not wait for more than this part of that. On a gateway that is short of CPU, it would lengthen every queue. */
    private static final int WAITS_IN_A_GAIN = 10;

    /** The rerun of a build of 10 s has all the changes of that time, and may be worth another. That ends once a run is not so many times quicker than the one before. */
    private static final int SPEED_UP_OF_A_RERUN = 4;

    /** So often a query that has waited for another's fetch starts over at a new watermark. In an overload it would never get its turn. */
    private static final int MAX_AGINGS = 2;

    /** A queue stands once its first query has waited for this part of the staleness limit. */
    private static final int WAITS_IN_A_LIMIT = 4;

    /** Beside so many others, a query may have been slow for no fault of its own. */
    private static final int CROWD = 4;

    private final Admission admission;
    private final PanelCost cost;
    private final WatermarkChoice choice;
    private final QueryContext context;
    private final AtomicBoolean isSuspect = new AtomicBoolean();
    private Purpose purpose = Purpose.ANSWER;
    private Duration pause = FIRST_PAUSE;
    private Duration waited = Duration.ZERO;
    private @Nullable MinitableException unanswered;
    private boolean hasJoinedBuild;
    private int agings;
    private long firstWatermark = Long.MAX_VALUE;
    private long earlierRunNanos = Long.MAX_VALUE;
    private final boolean hadSnapshot;

    /** These belong to the attempt that is under way. */
    private Lane lane = Lane.LIGHT;

    private Turns.@Nullable Turn turn;
    private @Nullable SampleView view;

    /** The offer that the view is from, until it is confirmed. */
    private @Nullable Offer offer;

    private boolean isBuilder;
    private boolean isFirstOfFamily;

    private enum Purpose {
        /** Nothing is known of what the shards keep. */
        ANSWER,
        /** A shard lacks the shape. */
        BUILD,
        /** There is an answer already, so a younger one is worth no build. */
        REFRESH
    }

    SampleAttempts(Admission admission, PanelCost cost, WatermarkChoice choice, QueryContext context) {
        this.admission = admission;
        this.cost = cost;
        this.choice = choice;
        this.context = context;
        this.hadSnapshot = context.snapshot() != null && context.snapshot().hasBegun();
    }

    /**
     * The timestamp of the block's snapshot of the source, if an earlier attempt has taken it. A block whose watermark is above that
     * fails once the source changes.
     */
    private OptionalLong ownSnapshot() {
        BlockSnapshot block = context.snapshot();
        return (hadSnapshot || block == null || !block.hasBegun())
                ? OptionalLong.empty()
                : OptionalLong.of(block.timestamp());
    }

    /** That of the attempt under way. If there is none, it begins one. */
    SampleView view() {
        if (view == null) {
            view = begin();
        }
        return view;
    }

    /**
     * The same, once nothing can take its watermark back. Fails with {@link QueryOffers.Unconfirmed}. Without an attempt under way there
     * is nothing to confirm, and it is empty.
     */
    Optional<SampleView> confirmedView() {
        if (offer != null && view != null) {
            Offer offered = offer;
            SampleView begun = view;
            Supplier<SampleView> wait = () -> choice.confirmed(offered, begun);
            view = lane.isCheap() && !offered.confirmation().isDone()
                    ? requireNonNull(turn).aside(wait)
                    : wait.get();
            offer = null;
        }
        return Optional.ofNullable(view);
    }

    private SampleView begin() {
        WatermarkChoice.Chosen chosen = choice.choose(unanswered);
        if (choice.fixed().isPresent()) {
            // Waiting could only make this watermark older.
            return choice.viewAt(chosen, new ShardWork(new ShardWork.Terms(true, Duration.ZERO, grace()), isSuspect));
        }
        Duration waitedBefore = waited;
        if (purpose == Purpose.ANSWER && !hasJoinedBuild && admission.builds().isUnderWay(cost)) {
            purpose = Purpose.BUILD;
        }
        lane = chooseLane();
        if (lane.isForBuilds() && !hasJoinedBuild && purpose != Purpose.REFRESH) {
            Optional<CompletableFuture<Boolean>> others = admission.builds().joinOrBegin(cost);
            isBuilder = others.isEmpty();
            if (others.isPresent()) {
                hasJoinedBuild = true;
                await(others.get());
                purpose = Purpose.ANSWER;
                lane = chooseLane();
            }
        }
        Turns queue = turnsIn(lane);
        admission.requireNoBacklog(
                lane,
                queue,
                context.requester().user(),
                context.settings().maxStaleness().dividedBy(WAITS_IN_A_LIMIT));
        turn = queue.request(context.requester());
        await(turn.begun());
        isFirstOfFamily = lane == Lane.UNTRIED && cost.beginFirstBuild();
        // A long attempt would gain little by an offer, and a refusal could double its cost.
        boolean isLong = lane.givesWay() && lane != Lane.SHORT_REPEAT;
        chosen = choice.afterWait(waited.minus(waitedBefore), chosen, unanswered, !isLong);
        long most = ownSnapshot().orElse(Long.MAX_VALUE);
        if (most < chosen.watermark()
                && !Freshness.now(chosen.reading(), most, context.settings()).isStale()) {
            chosen = new WatermarkChoice.Chosen(chosen.reading(), Math.max(most, firstWatermark));
        }
        firstWatermark = Math.min(firstWatermark, chosen.watermark());
        var work = new ShardWork(terms(), isSuspect, lane.isCheap() ? turn : null);
        // Its other reads are done again too, so those must be cheap.
        if (agings < MAX_AGINGS && ownSnapshot().isEmpty() && context.trace().equals(Trace.NONE)) {
            work.limitQueueing(Duration.ofMillis(OLD_MILLIS).plusNanos(2 * cost.rerunNanos()));
        }
        offer = chosen.offer();
        return choice.viewAt(chosen, work);
    }

    private Lane chooseLane() {
        Lane build = cost.buildLane();
        if (purpose == Purpose.REFRESH) {
            return rerunLane();
        } else if (purpose == Purpose.BUILD) {
            boolean isLong = build == Lane.LONG_BUILD || build == Lane.HUGE_BUILD;
            return (cost.isKnown() && cost.repeatLane() == Lane.LIGHT && !isLong) ? Lane.REBUILD : build;
        } else if (cost.isKnown()) {
            return cost.repeatLane();
        }
        // Another gateway may have had it built, which is worth a round trip to find out before it waits.
        return turnsIn(build).waiting() > 0 && cost.repeatLane() == Lane.LIGHT ? Lane.LOOK_UP : build;
    }

    /** A dear one queues as a build, since it is asked for only where there is room. */
    private Lane rerunLane() {
        long nanos = cost.rerunNanos();
        return Lane.of(nanos, Lane.of(nanos, false) != Lane.LIGHT);
    }

    private Turns turnsIn(Lane chosen) {
        return admission.turnsOf(chosen, cost.isMostlyOnGateway(chosen));
    }

    private ShardWork.Terms terms() {
        if (purpose == Purpose.REFRESH) {
            // All who waited for a build now take turns at its result. A rerun gains as long as it is quicker than the
            // run before.
            return new ShardWork.Terms(false, Duration.ZERO, Duration.ofNanos(earlierRunNanos));
        }
        boolean mayBuild = lane != Lane.LIGHT && lane != Lane.LOOK_UP;
        // A dear repeat cannot be refreshed afterwards, so it must not begin with most of the staleness limit gone.
        boolean isUrgent =
                mayBuild && !lane.isForBuilds() && !context.settings().markStale();
        return new ShardWork.Terms(
                mayBuild,
                isUrgent ? context.settings().maxStaleness().dividedBy(2) : Duration.ZERO,
                mayBuild && lane != Lane.HUGE_REPEAT ? grace() : Duration.ZERO);
    }

    private Duration grace() {
        Duration limit = Comparators.min(context.settings().maxStaleness(), MOST_GRACE);
        return Comparators.min(Comparators.max(limit.multipliedBy(LIMITS_FOR_A_BUILD), LEAST_GRACE), MOST_GRACE);
    }

    private void await(CompletableFuture<?> event) {
        if (!event.isDone()) {
            long sinceNanos = System.nanoTime();
            admission.await(event, waited, context.cancellation());
            waited = waited.plusNanos(System.nanoTime() - sinceNanos);
        }
    }

    /** Does the work of the attempt that is under way. */
    <T> T run(Supplier<T> work) {
        return admission.runIn(lane, work);
    }

    /** Moves the attempt that is under way on to this timestamp, unless its watermark is there already. */
    void notBefore(long sourceChange) {
        view = choice.notBefore(requireNonNull(view), sourceChange);
    }

    /** Ends an attempt that has given an answer of this age. Says whether another would give a much younger one, and cheaply. */
    boolean refreshesAfter(long ageMillis) {
        ShardWork work = requireNonNull(view).work();
        ShardWork.Spent spent = work.spent();
        cost.finished(spent);
        close();
        admission.countAnswer();
        long elapsedNanos = work.elapsedNanos();
        long rerunNanos = cost.rerunNanos();
        long gainNanos = elapsedNanos - rerunNanos;
        boolean wasDearOnce =
                spent.hasBuilt() || spent.totalNanos() - rerunNanos >= Math.max(LEAST_GAIN_NANOS, rerunNanos);
        boolean isWorthIt = elapsedNanos < earlierRunNanos / SPEED_UP_OF_A_RERUN
                && choice.fixed().isEmpty()
                && ownSnapshot().isEmpty()
                && context.trace().equals(Trace.NONE)
                && ageMillis >= OLD_MILLIS
                && gainNanos >= Math.max(LEAST_GAIN_NANOS, rerunNanos)
                && turnsIn(rerunLane())
                                .backlogOf(context.requester().user())
                                .age()
                                .toNanos()
                        < gainNanos / WAITS_IN_A_GAIN
                && (wasDearOnce || (rerunLane() == Lane.LIGHT && admission.takeSecondRun()));
        earlierRunNanos = elapsedNanos;
        purpose = Purpose.REFRESH;
        choice.renewPatience();
        return isWorthIt;
    }

    /** Ends an attempt whose watermark has aged while it waited for another query. */
    void aged() {
        agings++;
        close();
        choice.renewPatience();
    }

    /**
     * Whether a rerun that a shard has declined should build instead. That pays if the answer in hand is old from waiting, as for a paused
     * server, and not from its own work.
     */
    boolean isWorthARebuild() {
        return purpose == Purpose.REFRESH
                && cost.buildNanos() < earlierRunNanos / SPEED_UP_OF_A_RERUN
                && turnsIn(Lane.REBUILD).waiting() == 0;
    }

    /** Ends an attempt that a shard has declined. There is always another, until the query has waited for too long. */
    void declined() {
        ShardWork work = requireNonNull(view).work();
        close();
        if (work.terms().mayBuild()) {
            waited = waited.plusNanos(work.elapsedNanos());
            admission.requireWithinLimit(waited);
        } else {
            purpose = Purpose.BUILD;
        }
        choice.renewPatience();
    }

    /** Notes that the rows have shown the query to be biased. Its dashboard will ask again, so it needs a lane like any other. */
    void refused() {
        if (view != null) {
            cost.finished(view.work().spent());
        }
    }

    /** Ends an attempt that found no replica of some shard. If there is time for another, it pauses and says so. */
    boolean retriesUnanswered(MinitableException failure) {
        close();
        boolean isGone = failure.is(SqlState.TOO_STALE) && choice.fixed().isPresent();
        if (isGone || failure.equals(unanswered) || choice.remaining().compareTo(pause) < 0) {
            return false;
        }
        unanswered = failure;
        context.cancellation().pause(pause);
        pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE);
        return true;
    }

    /** Ends an attempt that has outlasted the staleness limit. Says whether another has less to do, or less company. */
    boolean retriesOutlasted() {
        ShardWork work = requireNonNull(view).work();
        boolean isHopeful = admission.crowd() > CROWD && lane != Lane.HUGE_BUILD && lane != Lane.HUGE_REPEAT;
        if (work.isWithinGrace()) {
            ShardWork.Spent spent = work.spent();
            cost.finished(spent);
            isHopeful |= spent.repeatNanos() < Math.max(spent.totalNanos(), work.elapsedNanos()) / 2;
            purpose = Purpose.ANSWER;
        } else if (work.terms().mayBuild()) {
            cost.stopped(work.elapsedNanos());
        } else {
            // A shard has found that it could not refresh what it kept.
            isHopeful = true;
            purpose = Purpose.BUILD;
        }
        close();
        choice.renewPatience();
        return isHopeful && choice.fixed().isEmpty();
    }

    /** Notes that the statement was cancelled, perhaps because the attempt under way took too long. */
    void cancelled() {
        if (view != null && view.work().terms().mayBuild()) {
            cost.stopped(view.work().elapsedNanos());
        }
    }

    /** Ends the attempt that is under way, if any. */
    @Override
    public void close() {
        if (view != null && purpose == Purpose.REFRESH) {
            cost.reran(view.work().spent().totalNanos());
        }
        view = null;
        offer = null;
        if (turn != null) {
            turn.close();
            turn = null;
        }
        if (isFirstOfFamily) {
            isFirstOfFamily = false;
            cost.endFirstBuild();
        }
        if (isBuilder) {
            isBuilder = false;
            admission.builds().end(cost);
        }
    }
}
