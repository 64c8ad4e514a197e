package io.minitable.scheduling;

import io.minitable.protocol.QueryPage;
import org.jspecify.annotations.Nullable;

/** The work of one admitted query. Its methods are called on workers, one at a time. */
public interface PageSource<S extends QuerySession> extends AutoCloseable {
    /** The size at which a page is cut. */
    int PAGE_BYTES = 1 << 20;

    /**
     * Where a page is computed.
     *
     * @param build equal for pages whose work, once it is kept, would serve each other; null if it builds nothing
     */
    record Route(Lane lane, @Nullable Object build) {
        public static final Route LIGHT = new Route(Lane.LIGHT, null);
    }

    /** The route of its next page. It is asked in the light lane, and again after a wait for another's build. */
    default Route route() {
        return Route.LIGHT;
    }

    /** Computes the next page. The session is the same for all the pages, and is closed by the caller. */
    QueryPage next(S session);

    /** Releases what the query holds. Its session, if it ever had one, has been closed. */
    @Override
    void close();
}
