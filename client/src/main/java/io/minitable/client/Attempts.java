package io.minitable.client;

import com.google.protobuf.MessageLite;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.VersionRequest;
import io.minitable.rpc.Backoff;
import io.minitable.rpc.Method;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Decides whether and when an operation on a tablet is tried again. On the loop only. */
final class Attempts<R extends MessageLite> {
    /** How long a server may be silent before another replica is asked who leads. */
    static final Duration PATIENCE = Duration.ofSeconds(1);

    /** A refusal costs an overloaded server too, and it has thousands of requests to refuse. */
    private static final Duration LONGEST_OVERLOAD_PAUSE = Duration.ofSeconds(1);

    private static final Duration FOREVER = Duration.ofNanos(Long.MAX_VALUE);

    /** With the keys, since a read may ask for as many as its tablet is believed to have. */
    private record Place(long tabletId, KeySpan keys, String address) {}

    private final Servers servers;
    private final Routes routes;
    private final Backoff backoff;
    private final Map<Place, OpenCall<R>> open = new HashMap<>(2);
    private int failures;

    Attempts(Servers servers, Routes routes, Duration timeout) {
        this.servers = servers;
        this.routes = routes;
        this.backoff = new Backoff(servers.loop(), timeout);
    }

    /** Makes one attempt at the route's target. Its answer may be that to an earlier attempt there. */
    <Q extends MessageLite> CompletableFuture<R> ask(
            Routes.Route route, Method<Q, R> method, Q request, Duration patience) {
        Optional<String> objection = servers.objectionTo(route.tablet());
        if (objection.isPresent()) {
            return CompletableFuture.failedFuture(SqlState.UNAVAILABLE.error(objection.get()));
        }
        var place = new Place(
                route.tablet().getTabletId(),
                route.tablet().getKeys(),
                route.target().getAddress());
        Servers.Server server = servers.at(place.address);
        OpenCall<R> call = open.computeIfAbsent(place, _ -> new OpenCall<>(servers, server, patience));
        CompletableFuture<R> outcome = call.ask(method, request, backoff.remaining(FOREVER));
        long askedNanos = servers.loop().nanoTime();
        NodeRef target = route.target();
        Runnable watch = () -> {
            call.watch(askedNanos, outcome);
            // A call that is given longer may keep its server silent, and is dear to repeat.
            if (patience.compareTo(PATIENCE) <= 0 && route.tablet().getReplicasCount() > 1) {
                server.vigil.watch(askedNanos, outcome, () -> isDeposed(route.tablet(), target));
            }
        };
        if (server.unansweredNanos() < YoungCalls.MAX_AGE.toNanos()) {
            servers.youngCalls.watchUnlessDoneSoon(outcome, watch);
        } else {
            watch.run();
        }
        return outcome.whenComplete((_, _) -> {
            if (call.isAnswered()) {
                open.remove(place);
            }
        });
    }

    /** Asks the replica after this one whether some other leads the tablet now. Only a leader answers without a redirect. */
    private CompletableFuture<Boolean> isDeposed(TabletRoute tablet, NodeRef node) {
        servers.suggestRelays(node, tablet);
        NodeRef other = tablet.getReplicas((tablet.getReplicasList().indexOf(node) + 1) % tablet.getReplicasCount());
        VersionRequest request = VersionRequest.newBuilder()
                .setTableId(tablet.getTableId())
                .setTabletId(tablet.getTabletId())
                .setKey(tablet.getKeys().getStart())
                .build();
        return servers.callAside(other.getAddress(), TabletMethods.VERSION, request, PATIENCE)
                .thenApply(answer -> !answer.hasRedirect()
                        || answer.getRedirect().getRoutesList().stream()
                                .anyMatch(route -> route.getLeaderId() != 0 && route.getLeaderId() != node.getId()));
    }

    /** The request has changed, so the answers to those sent so far say nothing about it. */
    void forgetCopies() {
        open.clear();
    }

    /** Whether the error says "not here" or "not now", rather than "no". */
    static boolean isPassing(MinitableException error) {
        return error.is(SqlState.UNAVAILABLE) || error.is(SqlState.OVERLOADED) || error.is(SqlState.OUTCOME_UNKNOWN);
    }

    static MinitableException redirected(Redirect redirect) {
        return SqlState.UNAVAILABLE.error(
                redirect.getRoutesCount() == 0 ? "the tablet is not where it was" : "the tablet has no leader");
    }

    /** Runs the attempt once the controllers have had a chance to say where the key is. */
    void locateThen(Key key, Runnable attempt, Consumer<MinitableException> giveUp) {
        routes.refresh(key).thenRun(() -> {
            if (routes.find(key) == null) {
                retry(key, SqlState.UNAVAILABLE.error("the controllers cannot be reached"), attempt, giveUp);
            } else {
                attempt.run();
            }
        });
    }

    /** Schedules the attempt, or gives up with the reason why there will be none. */
    void retry(Key key, MinitableException cause, Runnable attempt, Consumer<MinitableException> giveUp) {
        // One redirect is the ordinary way to learn of a new leader. More may mean that all our routes are stale.
        if (++failures > 1 && !cause.is(SqlState.OVERLOADED)) {
            routes.refresh(key);
        }
        if (routes.tableIsGone()) {
            routes.refresh(key).thenRun(() -> {
                if (routes.tableIsGone()) {
                    giveUp.accept(SqlState.UNDEFINED_TABLE.error("the table has been dropped or truncated"));
                } else {
                    retry(key, cause, attempt, giveUp);
                }
            });
        } else if (!isPassing(cause)) {
            giveUp.accept(cause);
        } else if (!(cause.is(SqlState.OVERLOADED)
                ? backoff.retry(attempt, LONGEST_OVERLOAD_PAUSE)
                : backoff.retry(attempt))) {
            giveUp.accept(
                    cause.is(SqlState.OVERLOADED)
                            ? cause
                            : SqlState.UNAVAILABLE.error(
                                    tabletOf(key) + " did not answer in time: " + cause.getMessage()));
        }
    }

    /** Without the key, which may be that of another caller's write in the same request. */
    private String tabletOf(Key key) {
        Routes.Route route = routes.find(key);
        return route == null ? "the tablet" : "tablet " + route.tablet().getTabletId();
    }
}
