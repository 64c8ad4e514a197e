package io.minitable.scheduling;

import io.minitable.core.MinitableException;
import io.minitable.protocol.QueryPage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a query that workers touch: its session and its source of pages. Any thread may stop it. */
final class HostedQuery<S extends QuerySession> {
    private final Supplier<S> sessions;
    private final Runnable beforePage;
    private @Nullable S session;
    private @Nullable MinitableException stopped;

    HostedQuery(Supplier<S> sessions, Runnable beforePage) {
        this.sessions = sessions;
        this.beforePage = beforePage;
    }

    /** A page's route, with the page itself if that is the light lane. */
    record Routed(PageSource.Route route, @Nullable QueryPage page) {}

    /** Finds the next page's route, and goes on as {@link #nextPage} if it is light. */
    Routed route(PageSource<S> source) {
        PageSource.Route route;
        try {
            route = isStopped() ? PageSource.Route.LIGHT : source.route();
        } catch (RuntimeException failure) {
            release(source);
            throw failure;
        }
        return new Routed(route, route.lane() == Lane.LIGHT ? nextPage(source) : null);
    }

    /** Computes a page, and releases everything unless more pages follow. */
    QueryPage nextPage(PageSource<S> source) {
        beforePage.run();
        boolean more = false;
        try {
            QueryPage page = source.next(session());
            more = page.getMore();
            return page;
        } finally {
            if (!more) {
                release(source);
            }
        }
    }

    private synchronized S session() {
        if (stopped != null) {
            throw stopped;
        }
        if (session == null) {
            session = sessions.get();
        }
        return session;
    }

    synchronized void stop(MinitableException reason) {
        if (stopped == null) {
            stopped = reason;
        }
        if (session != null) {
            session.cancel(reason);
        }
    }

    synchronized boolean isStopped() {
        return stopped != null;
    }

    void release(PageSource<S> source) {
        S open;
        synchronized (this) {
            open = session;
            session = null;
        }
        try (source) {
            if (open != null) {
                open.close();
            }
        }
    }
}
