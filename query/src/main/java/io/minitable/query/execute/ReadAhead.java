package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.planner.Gathering;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Overlaps a query's reads of samples, so that several take as long as the longest. Whenever the query's own thread fetches a read,
 * those that are expected after it start too.
 */
final class ReadAhead implements AutoCloseable {
    private static final int MAX_READS_AHEAD = 7;

    private final Function<Read, Feed> fetcher;
    private final Cancellation cancellation;
    private final Queue<Read> expected = new ArrayDeque<>();
    /** Those whose spot checks come before any more reads, since one that fails makes them all needless. */
    private final Queue<Read.Partial> unchecked = new ArrayDeque<>();

    private final IdentityHashMap<Read, CompletableFuture<Feed>> started = new IdentityHashMap<>();

    ReadAhead(Function<Read, Feed> fetcher, Cancellation cancellation) {
        this.fetcher = fetcher;
        this.cancellation = cancellation;
    }

    /** Expects the reads that wait for no side. Those of dimensions are left out, since their rows are mostly kept. */
    void expectUnjoined(JoinedPlan plan) {
        plan.sides().stream().filter(side -> !side.isOfDimensions()).forEach(side -> expectUnjoined(side.plan()));
        plan.plan().reads().stream().filter(read -> !Sides.isJoined(read)).forEach(this::expect);
    }

    /** Says that this very object will be fetched. Rows that are not aggregated could be many, and so wait for their turn. */
    void expect(Read read) {
        if (read instanceof Read.Partial partial
                && partial.rate() != null
                && partial.fragment().aggregated()) {
            expected.add(read);
            if (partial.gathering() instanceof Gathering.Filled) {
                unchecked.add(partial);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // Comparing reads would compare their sides.
    Feed fetch(Read read) {
        expected.removeIf(each -> each == read);
        for (Read.Partial doubtful = unchecked.poll(); doubtful != null; doubtful = unchecked.poll()) {
            if (doubtful != read || !expected.isEmpty()) {
                spotCheck(doubtful);
            }
        }
        while (started.size() < MAX_READS_AHEAD && !expected.isEmpty()) {
            var _ = started.computeIfAbsent(
                    expected.remove(),
                    next -> CompletableFuture.supplyAsync(() -> fetcher.apply(next), Thread::startVirtualThread));
        }
        CompletableFuture<Feed> ahead = started.get(read);
        if (ahead == null) {
            return fetcher.apply(read);
        }
        Feed feed = cancellation.await(ahead);
        var _ = started.remove(read);
        return feed;
    }

    /** An error in a value is left to the read itself, which may be of a subquery that no row reaches. */
    private void spotCheck(Read.Partial read) {
        try {
            fetcher.apply(read.with(Read.Enough.NONE)).close();
        } catch (MinitableException failure) {
            if (!DeferFailures.isOfValue(failure)) {
                throw failure;
            }
        }
    }

    @Override
    public void close() {
        started.values().forEach(unused -> {
            var _ = unused.thenAccept(Feed::close);
        });
    }
}
