package io.minitable.query.execute;

import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.sql.plan.JoinedPlan;
import io.minitable.sql.plan.Read;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Starts the reads of samples that wait for no side all at once, so that a query with several takes as long as its longest. */
final class ReadAhead implements AutoCloseable {
    private static final int MAX_READS = 4;

    private final Function<Read, Feed> fetcher;
    private final Cancellation cancellation;
    private final IdentityHashMap<Read, CompletableFuture<Feed>> started = new IdentityHashMap<>();

    ReadAhead(JoinedPlan plan, Function<Read, Feed> fetcher, Cancellation cancellation) {
        this.fetcher = fetcher;
        this.cancellation = cancellation;
        plan.plan().reads().stream()
                .filter(read -> read instanceof Read.Partial partial
                        && partial.rate() != null
                        && partial.fragment().aggregated()
                        && partial.fragment().joins().isEmpty())
                // The query's own thread makes the first.
                .skip(1)
                .limit(MAX_READS)
                .forEach(read -> started.put(
                        read, CompletableFuture.supplyAsync(() -> fetcher.apply(read), Thread::startVirtualThread)));
    }

    Feed fetch(Read read) {
        CompletableFuture<Feed> ahead = started.get(read);
        if (ahead == null) {
            return fetcher.apply(read);
        }
        Feed feed = cancellation.await(ahead);
        var _ = started.remove(read);
        return feed;
    }

    @Override
    public void close() {
        started.values().forEach(unused -> {
            var _ = unused.thenAccept(Feed::close);
        });
    }
}
