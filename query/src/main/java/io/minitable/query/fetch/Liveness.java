package io.minitable.query.fetch;

import com.google.protobuf.MessageLite;
import io.minitable.core.MinitableException;
import io.minitable.protocol.CancelQueryRequest;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FetchPageRequest;
import io.minitable.protocol.QueryLeases;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Tells a busy server from a stopped one, which both keep a query waiting. A server that has been quiet is probed, once
 * for all the queries that wait for it, and any answer from it counts as a sign of life. Any thread may ask.
 */
final class Liveness {
    private static final Duration QUIET = Duration.ofMillis(8);
    private static final Duration PROBE_LIMIT = Duration.ofSeconds(1);
    private static final int MAX_SERVERS = 10_000;
    private static final Executor AFTER_AN_INTERVAL = CompletableFuture.delayedExecutor(
            QueryMethods.RENEWAL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, Runnable::run);

    private final Rpc rpc;
    private final QueryMethods.Paging paging;
    private final Map<String, Server> servers = new ConcurrentHashMap<>();

    Liveness(Rpc rpc, QueryMethods.Paging paging) {
        this.rpc = rpc;
        this.paging = paging;
    }

    Server of(String address) {
        if (servers.size() > MAX_SERVERS) {
            servers.clear();
        }
        return servers.computeIfAbsent(address, Server::new);
    }

    /** One server, and the calls that follow a query to it. */
    final class Server {
        private final String address;
        private long heardNanos = System.nanoTime();
        private long pageNanos = heardNanos;
        private long probedNanos = heardNanos;
        private final Set<Long> openQueries = new HashSet<>();
        private boolean isRenewing;
        private boolean isProbing;
        private OptionalLong unansweredNanos = OptionalLong.empty();

        private Server(String address) {
            this.address = address;
        }

        String address() {
            return address;
        }

        /**
         * Asks for a page of an open query. If the connection is lost but the server lives, as when a link is cut, it asks once more. The
         * server knows the query by its id, and goes on with it. So a call is lost only with its server.
         */
        <Q extends MessageLite> CompletableFuture<QueryPage> ask(long queryId, Method<Q, QueryPage> method, Q request) {
            return call(method, request).exceptionallyCompose(failure -> {
                if (!(MinitableException.from(failure) instanceof NoAnswerException lost && lost.mayHaveArrived())) {
                    return CompletableFuture.failedFuture(failure);
                }
                return probe().thenCompose(isAlive ->
                        isAlive && isOpen(queryId) ? call(method, request) : CompletableFuture.failedFuture(lost));
            });
        }

        /** Servers and statements have time limits of their own, so the call has next to none. */
        private <Q extends MessageLite> CompletableFuture<QueryPage> call(Method<Q, QueryPage> method, Q request) {
            return rpc.call(address, method, request, Duration.ofDays(1)).whenComplete((_, failure) -> {
                if (failure == null) {
                    heard(true);
                }
            });
        }

        CompletableFuture<QueryPage> fetch(long queryId, int page) {
            return ask(
                    queryId,
                    paging.fetch(),
                    FetchPageRequest.newBuilder()
                            .setQueryId(queryId)
                            .setPage(page)
                            .build());
        }

        /** Has the server keep the query until {@link #forget}. All of them share one message an interval. */
        synchronized void keep(long queryId) {
            openQueries.add(queryId);
            if (!isRenewing) {
                isRenewing = true;
                AFTER_AN_INTERVAL.execute(this::renew);
            }
        }

        private synchronized boolean isOpen(long queryId) {
            return openQueries.contains(queryId);
        }

        synchronized void forget(long queryId) {
            openQueries.remove(queryId);
        }

        private synchronized void renew() {
            isRenewing = !openQueries.isEmpty();
            if (isRenewing) {
                AFTER_AN_INTERVAL.execute(this::renew);
                rpc.send(
                        address,
                        paging.renew(),
                        QueryLeases.newBuilder().addAllQueryIds(openQueries).build());
            }
        }

        void cancel(long queryId) {
            rpc.send(
                    address,
                    paging.cancel(),
                    CancelQueryRequest.newBuilder().setQueryId(queryId).build());
        }

        /** For how long the server has owed an answer to a probe. Sends one if it has been quiet. */
        synchronized Duration silence() {
            long now = System.nanoTime();
            if (!isProbing && Math.min(now - heardNanos, now - probedNanos) > QUIET.toNanos()) {
                isProbing = true;
                probedNanos = now;
                unansweredNanos = OptionalLong.of(unansweredNanos.orElse(now));
                var _ = probe().thenAccept(this::probeEnded);
            }
            return Duration.ofNanos(now - unansweredNanos.orElse(now));
        }

        /** Whether it has owed an answer for this long. Only such a server is probed by this question. */
        synchronized boolean isSilentFor(Duration time) {
            return unansweredNanos.isPresent() && silence().compareTo(time) >= 0;
        }

        /** The time since it last gave a page, to any query. */
        synchronized Duration idleness() {
            return Duration.ofNanos(System.nanoTime() - pageNanos);
        }

        private CompletableFuture<Boolean> probe() {
            return rpc.call(address, paging.probe(), Empty.getDefaultInstance(), PROBE_LIMIT)
                    .handle((_, failure) -> failure == null);
        }

        private synchronized void probeEnded(boolean answered) {
            isProbing = false;
            if (answered) {
                heard(false);
            }
        }

        private synchronized void heard(boolean isPage) {
            heardNanos = System.nanoTime();
            pageNanos = isPage ? heardNanos : pageNanos;
            unansweredNanos = OptionalLong.empty();
        }
    }
}
