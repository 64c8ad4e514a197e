package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.PackedRoutes;
import io.minitable.rpc.cluster.ControllerChannel;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the client believes about where one table's tablets are. A belief may be stale, which costs a redirect and never
 * a wrong answer, unless a force has given the tablet up. On the loop only, but for {@link #abandon}.
 */
final class Routes {
    private static final int ROUTES_A_REQUEST = 2_000;
    private static final int ROUTES_A_CHECK = 64;
    private static final int MAX_UNKNOWN_KEYS = 4_096;
    private static final Duration LOCATE_TIMEOUT = Duration.ofSeconds(2);
    private static final long MIN_REFRESH_INTERVAL_NANOS =
            Duration.ofMillis(100).toNanos();

    private final long tableId;
    private final Loop loop;
    private final ControllerChannel controllers;
    private final KeyRangeMap<Route> routes = new KeyRangeMap<>();
    private final Set<Long> abandonedIds = ConcurrentHashMap.newKeySet();
    private CompletableFuture<Void> locating = Futures.done();

    /** Keys without a route that were asked for while another request was under way. */
    private final NavigableSet<Key> unknownKeys = new TreeSet<>();

    /** The part that was last looked up. The next key is mostly in it too, and a search of thousands is slow. */
    private KeyRangeMap.@Nullable Part<Route> recent;

    /** The routes from this key on may have changed unheard. Null if none may. */
    private @Nullable Key firstDoubted;

    /** Counts the changes to {@link #routes}. */
    private long version;

    private long lastLocateNanos;
    private boolean tableIsGone;

    private enum Source {
        REPLICA,
        CONTROLLERS,
        /** Nobody has asked for it, so it fills no gaps. */
        NEWS,
        /** It may be seconds old, so it only fills gaps. */
        PAGE
    }

    /** A tablet, and which of its replicas to try. */
    static final class Route {
        private final TabletRoute tablet;
        private final KeyRange keys;
        private int target;
        private int misses;

        private Route(TabletRoute tablet) {
            this.tablet = tablet;
            this.keys = Messages.range(tablet.getKeys());
            prefer(tablet.getLeaderId());
        }

        private void prefer(long leaderId) {
            for (int i = 0; i < tablet.getReplicasCount(); i++) {
                if (tablet.getReplicas(i).getId() == leaderId) {
                    target = i;
                }
            }
        }

        /** Epochs fall when the cluster goes back in time, so a route that keeps failing gives way whatever its epoch. */
        private boolean givesWayTo(TabletRoute listed) {
            return misses > 2 * tablet.getReplicasCount()
                    && !(listed.getKeys().equals(tablet.getKeys())
                            && listed.getTabletId() == tablet.getTabletId()
                            && listed.getReplicasList().equals(tablet.getReplicasList()));
        }

        TabletRoute tablet() {
            return tablet;
        }

        NodeRef target() {
            return tablet.getReplicas(target);
        }
    }

    /** Spares whoever keeps coming back to one key the search for it, for as long as no route changes. */
    final class Bookmark {
        private final Key key;
        private KeyRangeMap.@Nullable Part<Route> part;
        private long partVersion;

        Bookmark(Key key) {
            this.key = key;
        }

        /** Gives the key's route, and makes the next searches for that tablet's keys quick. */
        @Nullable
        Route open() {
            if (part == null || partVersion != version) {
                part = partAt(key);
                partVersion = version;
            }
            recent = part;
            return usable(part);
        }
    }

    Routes(long tableId, Loop loop, ControllerChannel controllers) {
        this.tableId = tableId;
        this.loop = loop;
        this.controllers = controllers;
        this.lastLocateNanos = loop.nanoTime() - MIN_REFRESH_INTERVAL_NANOS;
    }

    long tableId() {
        return tableId;
    }

    /** Whether the controllers last said that there is no such table. One that they forgot can be recovered. */
    boolean tableIsGone() {
        return tableIsGone;
    }

    /** Takes the ids of the tablets that forces have given up. From now on none of them is asked or believed. */
    void abandon(List<Long> tabletIds) {
        abandonedIds.addAll(tabletIds);
    }

    /** The failure of a call to a tablet, which for one that has been given up meanwhile is in doubt whatever it said. */
    @Nullable
    Throwable outcome(Route route, @Nullable Throwable failure) {
        return isAbandoned(route.tablet)
                ? SqlState.OUTCOME_UNKNOWN.error("tablet " + route.tablet.getTabletId() + " was forced")
                : failure;
    }

    private boolean isAbandoned(TabletRoute tablet) {
        return !abandonedIds.isEmpty() && abandonedIds.contains(tablet.getTabletId());
    }

    @Nullable
    Route find(Key key) {
        return usable(partAt(key));
    }

    private @Nullable Route usable(KeyRangeMap.@Nullable Part<Route> part) {
        return part == null || isAbandoned(part.value().tablet) ? null : part.value();
    }

    private KeyRangeMap.@Nullable Part<Route> partAt(Key key) {
        if (recent == null || !recent.range().contains(key)) {
            recent = routes.partAt(key);
        }
        return recent;
    }

    /** The range cut at every tablet boundary that is known, in no order. */
    List<KeyRange> pieces(KeyRange range) {
        List<KeyRange> pieces = routes.gaps(range);
        routes.within(range).forEach(part -> pieces.add(part.range()));
        return pieces;
    }

    /** The keys that are believed to share a tablet with the range, or null if a known boundary lies inside it. */
    @Nullable
    KeyRange tabletAround(KeyRange range) {
        KeyRangeMap.Part<Route> part = partAt(range.start());
        if (part == null) {
            return routes.overlapping(range).isEmpty() ? range : null;
        }
        return part.range().encloses(range) ? part.range() : null;
    }

    /** The routes of the tablets that are believed to have the keys, each with the replica that would be asked as its leader. */
    List<TabletRoute> believedFor(KeyRange range) {
        return routes.overlapping(range).stream()
                .map(KeyRangeMap.Part::value)
                .distinct()
                .map(route -> route.tablet.toBuilder()
                        .setLeaderId(route.target().getId())
                        .build())
                .toList();
    }

    /** Takes routes that another client believed a while ago. */
    void hear(List<TabletRoute> tablets) {
        learn(tablets, Source.CONTROLLERS);
    }

    /** Takes those of these routes, of any tables, that are newer than some that it has. */
    void renew(List<TabletRoute> tablets) {
        learn(tablets, Source.NEWS);
    }

    void doubtAll() {
        doubtFrom(Key.EMPTY);
    }

    private void doubtFrom(Key key) {
        Iterator<KeyRangeMap.Part<Route>> known = routes.partsFrom(key).iterator();
        firstDoubted = partAt(key) != null
                ? key
                : known.hasNext() ? known.next().range().start() : null;
    }

    boolean hasDoubts() {
        return firstDoubted != null;
    }

    /** Looks the first few doubted routes up again. */
    CompletableFuture<Void> checkSomeDoubted() {
        LocateRequest request = LocateRequest.newBuilder()
                .setTableId(tableId)
                .setStartKey(Objects.requireNonNull(firstDoubted).toByteString())
                .setMaxRoutes(ROUTES_A_CHECK)
                .build();
        return controllers.locate(request, LOCATE_TIMEOUT).handle((response, failure) -> {
            if (failure == null) {
                abandon(response.getAbandonedTabletIdsList());
                renew(response.getRoutesList());
                KeyRange last =
                        Messages.range(response.getRoutesList().getLast().getKeys());
                firstDoubted = null;
                if (last.hasEnd()) {
                    doubtFrom(last.end());
                }
            } else if (MinitableException.from(failure).is(SqlState.UNDEFINED_TABLE)) {
                firstDoubted = null;
            }
            return null;
        });
    }

    /** Notes that the node did not serve the key, so that the next attempt goes somewhere better. */
    void missed(Route route, NodeRef node, Redirect redirect, MinitableException cause) {
        route.misses++;
        if (route.target().equals(node) && (cause.is(SqlState.UNAVAILABLE) || cause.is(SqlState.OUTCOME_UNKNOWN))) {
            route.target = (route.target + 1) % route.tablet.getReplicasCount();
        }
        learn(redirect.getRoutesList(), Source.REPLICA);
    }

    /** Asks the controllers for the routes from this key on, unless they were asked a moment ago. Never fails. */
    CompletableFuture<Void> refresh(Key key) {
        boolean isUnknown = find(key) == null;
        if (!locating.isDone()) {
            if (isUnknown && unknownKeys.size() < MAX_UNKNOWN_KEYS) {
                unknownKeys.add(key);
            }
        } else if (isUnknown || loop.nanoTime() - lastLocateNanos >= MIN_REFRESH_INTERVAL_NANOS) {
            locate(key);
        }
        return locating;
    }

    private void locate(Key key) {
        lastLocateNanos = loop.nanoTime();
        LocateRequest.Builder request = LocateRequest.newBuilder()
                .setTableId(tableId)
                .setStartKey(key.toByteString())
                .setTakesPage(true)
                .setMaxRoutes(find(key) == null ? ROUTES_A_REQUEST : 16);
        Iterator<KeyRangeMap.Part<Route>> later = routes.partsFrom(key).iterator();
        if (partAt(key) == null && later.hasNext()) {
            request.setEndKey(later.next().range().start().toByteString());
        }
        CompletableFuture<Void> answered = new CompletableFuture<>();
        locating = answered;
        controllers.locate(request.build(), LOCATE_TIMEOUT).whenComplete((response, failure) -> {
            try {
                if (failure == null) {
                    tableIsGone = false;
                    abandon(response.getAbandonedTabletIdsList());
                    learn(response.getRoutesList(), Source.CONTROLLERS);
                    if (response.hasPage()) {
                        learn(PackedRoutes.unpack(response.getPage()), Source.PAGE);
                    }
                    locateNextAfter(key);
                } else {
                    tableIsGone |= MinitableException.from(failure).is(SqlState.UNDEFINED_TABLE);
                    unknownKeys.clear();
                }
            } finally {
                Futures.complete(answered);
            }
        });
    }

    /**
     * Goes round the unknown keys in order, so that a client which writes all over a table reads its routes in full pages.
     * In the order of their arrival, each answer would leave a gap before itself for several more requests.
     */
    private void locateNextAfter(Key last) {
        unknownKeys.removeIf(key -> key.equals(last) || find(key) != null);
        if (!unknownKeys.isEmpty()) {
            locate(Objects.requireNonNullElse(unknownKeys.higher(last), unknownKeys.first()));
        }
    }

    private void put(KeyRange keys, Route route) {
        routes.put(keys, route);
        recent = null;
        version++;
    }

    /** A replica's word on who leads is fresher than the controllers', so only that overrules what we have. */
    private void learn(List<TabletRoute> tablets, Source source) {
        for (TabletRoute tablet : tablets) {
            if (tablet.getTableId() != tableId || tablet.getReplicasCount() == 0 || isAbandoned(tablet)) {
                continue;
            }
            Route route = new Route(tablet);
            if (source != Source.NEWS) {
                routes.gaps(route.keys).forEach(gap -> put(gap, route));
            }
            if (source == Source.PAGE) {
                continue;
            }
            for (KeyRangeMap.Part<Route> part : routes.within(route.keys)) {
                TabletRoute known = part.value().tablet;
                if (known.getEpoch() < tablet.getEpoch()
                        || isAbandoned(known)
                        || (source == Source.CONTROLLERS && part.value().givesWayTo(tablet))) {
                    put(part.range(), route);
                } else if (source == Source.REPLICA && known.getTabletId() == tablet.getTabletId()) {
                    part.value().prefer(tablet.getLeaderId());
                }
            }
        }
    }
}
