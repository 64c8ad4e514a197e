package io.minitable.sample.query;

import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.query.exchange.OwnerService;
import io.minitable.query.fetch.Cancellation;
import io.minitable.scheduling.Lane;
import io.minitable.scheduling.PageSource;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A request for a partition of a large result, which this server answers from all the shards and not from its own rows. */
final class OwnerQuery implements PageSource<ShardSession> {
    /** A merge that is stopped halfway loses the partition, so for this long it takes no notice of a cancel. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private final OwnerService owner;
    private final SampleQueryRequest request;
    private final Runnable onClose;
    private @Nullable Iterator<QueryPage> pages;

    OwnerQuery(OwnerService owner, SampleQueryRequest request, Runnable onClose) {
        this.onClose = onClose;
        this.owner = owner;
        this.request = request;
    }

    @Override
    public Route route() {
        return pages == null ? new Route(Lane.OWNER, null) : Route.LIGHT;
    }

    @Override
    public QueryPage next(ShardSession session) {
        if (pages == null) {
            var cancellation = new Cancellation();
            var _ = session.cancellation()
                    .thenAcceptAsync(
                            cancellation::cancel,
                            CompletableFuture.delayedExecutor(GRACE.toNanos(), TimeUnit.NANOSECONDS));
            pages = owner.answer(request, cancellation).iterator();
        }
        return pages.next();
    }

    @Override
    public void close() {
        onClose.run();
    }
}
