package io.minitable.scheduling;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.minitable.core.LiveSettings;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.FetchPageRequest;
import io.minitable.protocol.QueryLeases;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.rpc.methods.QueryMethods;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a role's partial queries off its loop, and serves their later pages and their cancellation. Used on the loop.
 *
 * <p>A query lives only while its gateway renews its lease. So it frees its turn, cursor and memory soon after the gateway has
 * died, and also if its cancel was lost or came before it.
 */
public final class QueryHost<S extends QuerySession> {

    /** A first page up to this size is never refused for want of memory. */
    private static final int SMALL_PAGE_BYTES = 64 << 10;

    private static final Duration HANG_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration STUCK_PAGE = Duration.ofSeconds(5);

    /** Intervals are counted and not timed, so that a pause of this process ends no lease. */
    private static final int INTERVALS_A_LEASE = 10;

    private final Loop loop;
    private final MemoryAccount memory;
    private final Supplier<S> sessions;
    private final Function<Lane, QuerySlots> lanes;
    private final SharedBuilds builds = new SharedBuilds();

    private final Settings settings;
    private final LiveSettings.QueryLimits limits;
    private final Map<Long, Paged> queries = new ConcurrentHashMap<>();
    private final Counter refused;
    private final Timer pageTime;
    private int cursors;

    /**
     * Starts serving the paging methods.
     *
     * @param role the prefix of the settings and metrics
     * @param sessions called on a worker
     */
    public QueryHost(
            Environment environment, String role, QueryMethods.Paging paging, int threads, Supplier<S> sessions) {
        this.loop = environment.loop();
        this.memory = environment.memory();
        this.sessions = sessions;
        Map<Lane, QuerySlots> used = new EnumMap<>(Lane.class);
        this.lanes = lane -> used.computeIfAbsent(lane, _ -> new QuerySlots(environment, role, lane, threads));
        this.settings = environment.settings();
        this.limits = LiveSettings.queryLimitsOf(role);
        this.refused = Counter.builder("minitable." + role + ".queries.refused")
                .description("Queries refused because too many were open")
                .register(environment.meters());
        this.pageTime = Timer.builder("minitable." + role + ".query.page")
                .description("Time for one page of a partial query, waiting included")
                .register(environment.meters());
        Gauge.builder("minitable." + role + ".queries.open", queries::size)
                .description("Partial queries that wait, run or are partly read")
                .register(environment.meters());
        environment.rpc().serve(paging.fetch(), this::fetch);
        environment.rpc().serve(paging.probe(), CompletableFuture::completedFuture);
        environment.rpc().receive(paging.renew(), this::renew);
        loop.every(QueryMethods.RENEWAL_INTERVAL, this::stopForsaken);
        environment
                .rpc()
                .receive(
                        paging.cancel(),
                        request -> stop(
                                request.getQueryId(),
                                SqlState.QUERY_CANCELED.error("canceling statement due to user request")));
    }

    /**
     * Runs a query once {@code admission} gives its source, and answers with the first page.
     *
     * @param timeoutMillis for each page, waiting included; 0 for this node's limit
     */
    public CompletableFuture<QueryPage> start(
            long queryId,
            Requester requester,
            long timeoutMillis,
            Supplier<CompletableFuture<PageSource<S>>> admission) {
        Paged repeated = queries.get(queryId);
        if (repeated != null) {
            return repeated.page(0);
        }
        if (queries.size() >= settings.get(limits.maxQueries())) {
            return CompletableFuture.failedFuture(overloaded("queries"));
        }
        Duration timeLimit = settings.get(limits.timeLimit());
        long limitMillis = timeoutMillis > 0 ? Math.min(timeoutMillis, timeLimit.toMillis()) : timeLimit.toMillis();
        var event = new PartialQueryEvent(queryId);
        var query = new Paged(
                queryId,
                requester,
                Duration.ofMillis(limitMillis),
                admission.get().whenComplete((_, _) -> event.admit()),
                new HostedQuery<>(sessions, event::beginPage));
        queries.put(queryId, query);
        return query.page(0).whenComplete((page, _) -> event.finish(page));
    }

    /** As the other {@code start}, for queries that all take their turns as one user's. */
    public CompletableFuture<QueryPage> start(
            long queryId, long timeoutMillis, Supplier<CompletableFuture<PageSource<S>>> admission) {
        return start(queryId, Requester.UNKNOWN, timeoutMillis, admission);
    }

    /** Makes a query fail with this reason, or frees its unread pages. */
    public void stop(long queryId, MinitableException reason) {
        Paged query = queries.get(queryId);
        if (query != null) {
            query.stop(reason);
        }
    }

    /** Gives up the pages that are slow to come while the disk hangs, so that another replica is asked. */
    public void abandonStuckWhile(BooleanSupplier diskHangs) {
        loop.every(HANG_CHECK_INTERVAL, () -> {
            if (diskHangs.getAsBoolean()) {
                abandonPagesOlderThan(
                        STUCK_PAGE, SqlState.UNAVAILABLE.error("this replica cannot be read: one of its files hangs"));
            }
        });
    }

    /** Stops the queries whose pages have been awaited for so long, and answers for them, as their threads may never return. */
    public void abandonPagesOlderThan(Duration age, MinitableException reason) {
        for (Paged query : queries.values()) {
            if (!query.idle && loop.nanoTime() - query.askedNanos > age.toNanos()) {
                query.stop(reason);
                query.latest.completeExceptionally(reason);
            }
        }
    }

    private void renew(QueryLeases leases) {
        for (long queryId : leases.getQueryIdsList()) {
            Paged query = queries.get(queryId);
            if (query != null) {
                query.unrenewedIntervals = 0;
            }
        }
    }

    private void stopForsaken() {
        for (Paged query : queries.values()) {
            if (++query.unrenewedIntervals == INTERVALS_A_LEASE) {
                query.stop(SqlState.UNAVAILABLE.error(
                        "a server gave the query up, as it did not hear from the gateway", "Run the query again."));
            }
        }
    }

    private MinitableException overloaded(String what) {
        refused.increment();
        return SqlState.OVERLOADED.error("a server has too many open " + what, "Try again shortly.");
    }

    private CompletableFuture<QueryPage> fetch(FetchPageRequest request) {
        Paged query = queries.get(request.getQueryId());
        return query == null ? lost() : query.page(request.getPage());
    }

    private CompletableFuture<QueryPage> lost() {
        return CompletableFuture.failedFuture(SqlState.UNAVAILABLE.error(
                "the server no longer has the rest of this result",
                "It restarted, it did not hear from the gateway, or the result went unread for "
                        + settings.get(limits.idleLimit()).toSeconds() + " s. Run the query again."));
    }

    /** A query that is either computing a page or idle between two. It is forgotten with its last page. */
    private final class Paged {
        private final long id;
        private final Requester requester;
        private final Duration pageLimit;
        private final CompletableFuture<PageSource<S>> source;
        private final HostedQuery<S> hosted;
        private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

        /** The latest page, which is kept for a repeated request. */
        private final Claim kept = memory.claim(Use.REPLIES);

        private int latestNumber = -1;
        private CompletableFuture<QueryPage> latest = new CompletableFuture<>();
        private Loop.@Nullable Timer timer;
        private long askedNanos;
        private boolean idle;
        private int unrenewedIntervals;

        Paged(
                long id,
                Requester requester,
                Duration pageLimit,
                CompletableFuture<PageSource<S>> source,
                HostedQuery<S> hosted) {
            this.hosted = hosted;
            this.id = id;
            this.requester = requester;
            this.pageLimit = pageLimit;
            this.source = source;
        }

        CompletableFuture<QueryPage> page(int number) {
            if (number == latestNumber) {
                return latest;
            }
            if (number != latestNumber + 1 || (number > 0 && !idle)) {
                return lost();
            }
            latestNumber = number;
            unrenewedIntervals = 0;
            kept.close();
            setIdle(false);
            stopAfter(pageLimit, "canceling statement due to statement timeout");
            askedNanos = loop.nanoTime();
            latest = source.thenCompose(admitted -> nextPage(admitted, true))
                    .whenComplete((page, _) -> {
                        pageTime.record(loop.nanoTime() - askedNanos, TimeUnit.NANOSECONDS);
                        afterPage(page);
                    })
                    .copy();
            return latest;
        }

        /** It waits for another's build only once, since that one's work may turn out not to be kept. */
        private CompletableFuture<QueryPage> nextPage(PageSource<S> admitted, boolean mayShare) {
            return lanes.apply(Lane.LIGHT)
                    .run(requester, () -> hosted.route(admitted))
                    .thenCompose(routed -> {
                        Object build = routed.route().build();
                        if (routed.page() != null) {
                            return CompletableFuture.completedFuture(routed.page());
                        } else if (build == null || !mayShare) {
                            return pageIn(routed.route().lane(), admitted);
                        }
                        return builds.joinOrBegin(build)
                                .map(end -> CompletableFuture.anyOf(end, stopped)
                                        .thenCompose(_ -> nextPage(admitted, false)))
                                .orElseGet(() -> pageIn(routed.route().lane(), admitted)
                                        .whenComplete((_, _) -> builds.end(build)));
                    });
        }

        /** A query that is stopped while it waits lets go of its rows at once, in the light lane. */
        private CompletableFuture<QueryPage> pageIn(Lane lane, PageSource<S> admitted) {
            QuerySlots slots = lanes.apply(lane);
            Turns.Turn turn = slots.request(requester);
            return CompletableFuture.anyOf(turn.begun(), stopped).thenCompose(_ -> {
                if (turn.begun().isDone()) {
                    return slots.runIn(turn, () -> hosted.nextPage(admitted));
                }
                turn.close();
                return nextPage(admitted, false);
            });
        }

        private void afterPage(@Nullable QueryPage page) {
            // A result that has begun is let finish, or in a crowd none might.
            boolean hasRoom = page == null
                    || latestNumber > 0
                    || page.getSerializedSize() <= SMALL_PAGE_BYTES
                    || kept.tryResize(page.getSerializedSize());
            if (page == null || !page.getMore()) {
                forget();
                if (!hasRoom) {
                    throw overloaded("results");
                }
                return;
            }
            kept.resize(page.getSerializedSize());
            setIdle(true);
            boolean isCrowded = cursors > settings.get(limits.maxCursors()) || !hasRoom;
            if (hosted.isStopped() || isCrowded) {
                MinitableException reason = isCrowded ? overloaded("results") : null;
                release();
                if (reason != null) {
                    throw reason;
                }
            } else {
                stopAfter(settings.get(limits.idleLimit()), "the result went unread");
            }
        }

        private void setIdle(boolean nowIdle) {
            cursors += Boolean.compare(nowIdle, idle);
            idle = nowIdle;
        }

        private void stopAfter(Duration delay, String message) {
            cancelTimer();
            timer = loop.schedule(delay, () -> stop(SqlState.QUERY_CANCELED.error(message)));
        }

        void stop(MinitableException reason) {
            hosted.stop(reason);
            stopped.complete(true);
            if (idle) {
                release();
            }
        }

        private void release() {
            setIdle(false);
            forget();
            source.thenCompose(admitted -> lanes.apply(Lane.LIGHT).run(requester, () -> {
                hosted.release(admitted);
                return true;
            }));
        }

        private void forget() {
            kept.close();
            cancelTimer();
            queries.remove(id, this);
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel();
            }
        }
    }
}
