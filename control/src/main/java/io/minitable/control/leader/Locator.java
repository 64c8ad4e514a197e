package io.minitable.control.leader;

import com.google.protobuf.ByteString;
import io.minitable.control.state.TableTablets;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Loop;
import io.minitable.rpc.PackedRoutes;
import io.minitable.rpc.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tells clients where tablets are, within a fixed share of the loop that the watermark keeper needs too. A client asks once at a
 * time for each table, so a late answer slows it down.
 *
 * <p>A hundred new clients of a table of 20,000 tablets want two million routes. So a page of routes is made once, and serves all
 * that ask for any of its keys in the next seconds. A route that has gone stale meanwhile costs them a redirect.
 */
final class Locator {
    /** A route costs a small part of what a survey's look at a tablet does. */
    private static final int MAX_ROUTES = 4 * Survey.TABLETS_PER_TASK;

    /** A client that has missed a leader asks for no more than this, and does not wait behind those that want pages. */
    private static final int FEW_ROUTES = 64;

    private static final int SMALL_ANSWERS_PER_SECOND = 1_000;
    private static final long PAGE_BYTES_PER_SECOND = 32 << 20;
    private static final int MAX_PAGES_UNDER_WAY = 4;
    private static final Duration PAGE_WAIT = Duration.ofMillis(100);
    private static final Duration PAGE_LIFE = Duration.ofSeconds(3);

    /** Beyond so many, a client would give up before its turn. It gets a few routes instead, late enough to keep it from asking often. */
    private static final int MAX_WAITING_FOR_TURNS = 32;

    private static final Duration CROWDED_WAIT = Duration.ofMillis(300);
    private static final int CROWDED_ROUTES = 4;

    private final Term term;
    private final Loop loop;
    private final Survey turns;
    private final Totals totals;
    private final TabletTracker tablets;
    private final Throttle smallAnswers;
    private final Throttle pageBytes;
    private final Map<Long, KeyRangeMap<ByteString>> pagesByTable = new HashMap<>();

    Locator(Term term, Survey turns, Totals totals, TabletTracker tablets) {
        this.term = term;
        this.loop = term.environment().loop();
        this.turns = turns;
        this.totals = totals;
        this.tablets = tablets;
        this.smallAnswers = new Throttle(loop, SMALL_ANSWERS_PER_SECOND);
        this.pageBytes = new Throttle(loop, PAGE_BYTES_PER_SECOND);
    }

    CompletableFuture<LocateResponse> locate(LocateRequest request) {
        int count = Math.clamp(Integer.toUnsignedLong(request.getMaxRoutes()), 1, MAX_ROUTES);
        if (count <= FEW_ROUTES || wantedTablets(request).limit(FEW_ROUTES + 1).count() <= FEW_ROUTES) {
            return awaitPace(smallAnswers, 1)
                    .thenCompose(inTime -> answer(request, Math.min(count, inTime ? FEW_ROUTES : CROWDED_ROUTES)));
        }
        if (request.getTakesPage()) {
            return sendSharedPage(request).orElseGet(() -> awaitPage(request));
        }
        if (turns.walksUnderWay() >= MAX_WAITING_FOR_TURNS) {
            return loop.after(CROWDED_WAIT).thenCompose(_ -> answer(request, CROWDED_ROUTES));
        }
        return turns.turn().thenCompose(_ -> answer(request, count));
    }

    private Optional<CompletableFuture<LocateResponse>> sendSharedPage(LocateRequest request) {
        return sharedPage(request)
                .map(page -> awaitPace(pageBytes, page.size())
                        .thenCompose(inTime -> inTime ? answer(request, page) : answer(request, CROWDED_ROUTES)));
    }

    /** In a crowd, another client's turn will probably make the page. */
    private CompletableFuture<LocateResponse> awaitPage(LocateRequest request) {
        return turns.walksUnderWay() < MAX_PAGES_UNDER_WAY
                ? turns.turn()
                        .thenCompose(_ -> answer(request, sharedPage(request).orElseGet(() -> makePage(request))))
                : loop.after(PAGE_WAIT)
                        .thenCompose(_ -> sendSharedPage(request).orElseGet(() -> answer(request, CROWDED_ROUTES)));
    }

    /** Waits for those that have paid before, and pays. Gives false, after a shorter wait, if they are too many. */
    private CompletableFuture<Boolean> awaitPace(Throttle pace, long cost) {
        Duration owed = pace.owed();
        if (owed.compareTo(CROWDED_WAIT) > 0) {
            return loop.after(CROWDED_WAIT).thenApply(_ -> false);
        }
        var _ = pace.pay(cost);
        return owed.isZero()
                ? CompletableFuture.completedFuture(true)
                : loop.after(owed).thenApply(_ -> true);
    }

    private Optional<ByteString> sharedPage(LocateRequest request) {
        return Optional.ofNullable(pagesByTable.get(request.getTableId()))
                .map(pages -> pages.get(Key.from(request.getStartKey())));
    }

    /** It ends where the next page begins, whatever this client knows. */
    private ByteString makePage(LocateRequest request) {
        long tableId = request.getTableId();
        KeyRangeMap<ByteString> pages = pagesByTable.getOrDefault(tableId, new KeyRangeMap<>());
        KeyRange gap = pages.gaps(new KeyRange(Key.from(request.getStartKey()), Key.EMPTY))
                .getFirst();
        List<TabletRoute> routes =
                routes(request.toBuilder().setEndKey(gap.end().toByteString()).build(), MAX_ROUTES);
        KeyRange keys = new KeyRange(
                Key.from(routes.getFirst().getKeys().getStart()),
                Key.from(routes.getLast().getKeys().getEnd()));
        ByteString page = PackedRoutes.pack(routes);
        pages.put(keys, page);
        if (pagesByTable.put(tableId, pages) == null) {
            loop.schedule(PAGE_LIFE, () -> pagesByTable.remove(tableId));
        }
        return page;
    }

    /** The route of the key itself is always fresh, since the client may ask because the page's has failed. */
    private CompletableFuture<LocateResponse> answer(LocateRequest request, ByteString page) {
        return answer(request, 1)
                .thenApply(response -> response.toBuilder().setPage(page).build());
    }

    private CompletableFuture<LocateResponse> answer(LocateRequest request, int count) {
        TableTablets table = table(request);
        LocateResponse.Builder response = LocateResponse.newBuilder()
                .addAllRoutes(routes(request, count))
                .addAllAbandonedTabletIds(table.abandonedIds());
        if (!request.getWantsSize()) {
            return CompletableFuture.completedFuture(response.build());
        }
        return totals.recent().thenApply(tally -> {
            tally.bytesOf(table.id()).ifPresent(response::setTableBytes);
            return response.build();
        });
    }

    /** Stops before a tablet that has not started, so that nothing is written to one that may be created again. */
    private List<TabletRoute> routes(LocateRequest request, int count) {
        TableTablets table = table(request);
        List<TabletDescriptor> found = wantedTablets(request)
                .limit(count)
                .takeWhile(TabletEntry::getStarted)
                .map(TabletEntry::getTablet)
                .toList();
        List<TabletRoute> routes = new ArrayList<>(found.size());
        for (int i = 0; i < found.size(); i++) {
            TabletDescriptor tablet = found.get(i);
            routes.add(
                    count <= FEW_ROUTES || i + 1 == found.size()
                            ? tablets.route(table, tablet)
                            : tablets.likelyRoute(
                                    tablet,
                                    tablet.getKeys().toBuilder()
                                            .setEnd(found.get(i + 1).getKeys().getStart())
                                            .build()));
        }
        // A write to a generation that was filled beside the old one must not be followed by a read of that.
        if (routes.isEmpty() || term.directory().unsealedPredecessor(table).isPresent()) {
            throw term.tryAgain();
        }
        return routes;
    }

    private Stream<TabletEntry> wantedTablets(LocateRequest request) {
        Key end = Key.from(request.getEndKey());
        return table(request)
                .tabletsFrom(Key.from(request.getStartKey()))
                .takeWhile(entry -> end.equals(Key.EMPTY)
                        || Key.from(entry.getTablet().getKeys().getStart()).compareTo(end) < 0);
    }

    private TableTablets table(LocateRequest request) {
        return term.directory()
                .table(request.getTableId())
                .filter(found -> !found.isRetired())
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error("the table has been dropped or truncated"));
    }
}
