package io.minitable.query.fetch;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds a gateway's hedges to a tenth of its requests to shards, beyond a burst. In an overload every server looks late, and hedges would
 * otherwise double it. Any thread may use it.
 */
final class HedgeBudget {
    private static final int REQUESTS_FOR_A_HEDGE = 10;

    /** In hedges. It covers the dashboards that are under way when a server stops. */
    static final int BURST = 200;

    private static final int FULL = BURST * REQUESTS_FOR_A_HEDGE;

    private final AtomicInteger savedRequests = new AtomicInteger(FULL);

    void earn(int requests) {
        savedRequests.updateAndGet(saved -> Math.min(FULL, saved + requests));
    }

    /** Pays for a hedge, if it can. Half of the burst is kept for servers that are silent, and not merely slower than the others. */
    boolean trySpend(boolean isForSilence) {
        int least = REQUESTS_FOR_A_HEDGE + (isForSilence ? 0 : FULL / 2);
        return savedRequests.getAndUpdate(saved -> saved < least ? saved : saved - REQUESTS_FOR_A_HEDGE) >= least;
    }
}
