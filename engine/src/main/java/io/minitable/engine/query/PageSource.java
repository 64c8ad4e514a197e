package io.minitable.engine.query;

import io.minitable.engine.QuerySession;
import io.minitable.protocol.QueryPage;

/** The work of one admitted query. Its methods are called on workers, one at a time. */
public interface PageSource<S extends QuerySession> extends AutoCloseable {
    /** The size at which a page is cut. */
    int PAGE_BYTES = 1 << 20;

    /** Whether its next page will probably take long.  */
    default boolean isHeavy() {
        return false;
    }

    /** Computes the next page. The session is the same for all the pages, and is closed by the caller. */
    QueryPage next(S session);

    /** Releases what the query holds. Its session, if it ever had one, has been closed. */
    @Override
    void close();
}
