package io.minitable.control.leader;

import io.minitable.protocol.RouteNews;
import io.minitable.protocol.RouteNewsPosition;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletRoute;
import java.util.Optional;
import java.util.function.LongFunction;

/** The tablets that have lately moved, split or merged, in order. Each client asks for those after the last that it has heard of. */
final class ChangedRoutes {
    private static final int KEPT = 8_192;
    private static final int ROUTES_AN_ANSWER = 256;

    private final long listId;

    /** A ring: change number n is at {@code n % KEPT}. */
    private final long[] tabletIds = new long[KEPT];

    private long count;

    ChangedRoutes(long listId) {
        this.listId = listId;
    }

    void add(TabletDescriptor tablet) {
        tabletIds[(int) (count++ % KEPT)] = tablet.getTabletId();
    }

    /** {@code routeOf} gives a tablet's present route, unless it has ended. */
    RouteNews.Builder after(RouteNewsPosition heard, LongFunction<Optional<TabletRoute>> routeOf) {
        boolean hasGap =
                heard.getListId() != listId || heard.getCount() > count || heard.getCount() < Math.max(0, count - KEPT);
        long first = hasGap ? count : heard.getCount();
        long end = Math.min(count, first + ROUTES_AN_ANSWER);
        RouteNews.Builder news = RouteNews.newBuilder()
                .setHasGap(hasGap)
                .setNext(RouteNewsPosition.newBuilder().setListId(listId).setCount(end));
        for (long change = first; change < end; change++) {
            routeOf.apply(tabletIds[(int) (change % KEPT)]).ifPresent(news::addRoutes);
        }
        return news;
    }
}
