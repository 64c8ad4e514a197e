package io.minitable.client;

import io.minitable.protocol.RouteNews;
import io.minitable.protocol.RouteNewsPosition;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.RoutingMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the controllers each second which tablets have moved, so that even an idle client forgets their former servers. Restored from old
 * disks, those could elect a leader, and would serve this client for as long as they reach neither the controllers nor a present server.
 *
 * <p>After a gap in the news, as under a new leader of the controllers, it looks all its routes up again, a few each second.
 */
final class RouteFollower {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Loop loop;
    private final ControllerChannel controllers;
    private final Map<Long, TableSession> sessionsByTableId;
    private RouteNewsPosition heard = RouteNewsPosition.getDefaultInstance();
    private volatile boolean isEnded;

    RouteFollower(Loop loop, ControllerChannel controllers, Map<Long, TableSession> sessionsByTableId) {
        this.loop = loop;
        this.controllers = controllers;
        this.sessionsByTableId = sessionsByTableId;
    }

    /** Any thread may call, once. */
    void begin() {
        loop.execute(this::askLater);
    }

    /** Any thread may call. */
    void end() {
        isEnded = true;
    }

    private void askLater() {
        if (!isEnded) {
            loop.schedule(INTERVAL, () -> ask().whenComplete((_, _) -> askLater()));
        }
    }

    private CompletableFuture<Void> ask() {
        return sessionsByTableId.isEmpty()
                ? Futures.done()
                : controllers.call(RoutingMethods.NEWS, heard, TIMEOUT).thenCompose(this::take);
    }

    private CompletableFuture<Void> take(RouteNews news) {
        heard = news.getNext();
        List<Routes> tables = sessionsByTableId.values().stream()
                .map(session -> session.steps().routes())
                .sorted(Comparator.comparingLong(Routes::tableId))
                .toList();
        for (Routes table : tables) {
            table.abandon(news.getAbandonedTabletIdsList());
            table.renew(news.getRoutesList());
            if (news.getHasGap()) {
                table.doubtAll();
            }
        }
        return tables.stream()
                .filter(Routes::hasDoubts)
                .findFirst()
                .map(Routes::checkSomeDoubted)
                .orElseGet(Futures::done);
    }
}
