package io.minitable.query.fetch;

import io.minitable.core.MinitableException;
import io.minitable.planner.Read;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.Futures;
import io.minitable.rpc.NoAnswerException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/** One partial query on one server. */
final class RemoteQuery implements AutoCloseable {
    /** After this long without a sign of life, a server is given up. */
    static final Duration SILENCE_LIMIT = Duration.ofSeconds(2);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final Liveness.Server server;
    private final long id = ThreadLocalRandom.current().nextLong();
    private final long startNanos = System.nanoTime();
    private CompletableFuture<QueryPage> page;
    private int pageNumber;
    private volatile long arrivedNanos;

    /** Starts the query, by a call that is given the query's id. */
    RemoteQuery(Liveness.Server server, Function<Long, CompletableFuture<QueryPage>> start) {
        this.server = server;
        server.keep(id);
        try {
            this.page = timed(start.apply(id));
        } catch (RuntimeException unsendable) {
            server.forget(id);
            throw unsendable;
        }
    }

    private CompletableFuture<QueryPage> timed(CompletableFuture<QueryPage> asked) {
        return asked.thenApply(arrived -> {
            arrivedNanos = System.nanoTime();
            return arrived;
        });
    }

    CompletableFuture<QueryPage> page() {
        return page;
    }

    /** How long the first page took, or has taken so far. Ask before any other is fetched. */
    long nanosTaken() {
        return (page.state() == Future.State.SUCCESS ? arrivedNanos : System.nanoTime()) - startNanos;
    }

    /** For how much of this query's time the server has shown no sign of life. */
    Duration silence() {
        return withinOwnTime(server.silence());
    }

    /** For how much of this query's time the server has answered no query at all. */
    Duration stall() {
        return withinOwnTime(server.idleness());
    }

    private Duration withinOwnTime(Duration time) {
        return Duration.ofNanos(Math.min(time.toNanos(), System.nanoTime() - startNanos));
    }

    MinitableException silenceError() {
        return new NoAnswerException(server.address(), "it has stopped responding", true);
    }

    /** Blocks for the current page. Fails with 57P03 if the server falls silent. */
    QueryPage await(Cancellation cancellation) {
        while (!page.isDone() && !cancellation.awaitAny(List.of(page), CHECK_INTERVAL)) {
            if (silence().compareTo(SILENCE_LIMIT) > 0) {
                throw silenceError();
            }
        }
        cancellation.check();
        return Futures.await(page);
    }

    /** Collects the pages, up to the last or until there are enough rows. */
    Spools.Spool collect(Spools spools, long enoughRows, Cancellation cancellation) {
        Spools.Spool spool = spools.new Spool(cancellation);
        try {
            while (true) {
                QueryPage received = await(cancellation);
                if (received.getRestarted()) {
                    spool.close();
                    spool = spools.new Spool(cancellation);
                }
                spool.add(received.getRows());
                if (!received.getMore() || spool.rowCount() >= enoughRows) {
                    return spool;
                }

                page = timed(server.fetch(id, ++pageNumber));
            }
        } catch (RuntimeException failure) {
            spool.close();
            throw failure;
        }
    }

    /** Tells the trace of an answer that has been collected. */
    Spools.Spool traced(Trace trace, Read read, Supplier<String> place, Spools.Spool rows) {
        if (!trace.equals(Trace.NONE)) {
            trace.answered(new Trace.Part(
                    read.name(),
                    place.get(),
                    server.address(),
                    rows.rowCount(),
                    Duration.ofNanos(arrivedNanos - startNanos),
                    page.resultNow().getRefreshed()));
        }
        return rows;
    }

    /** Frees the server of whatever it still does or holds for this query. */
    @Override
    public void close() {
        server.forget(id);
        if (page.state() != Future.State.SUCCESS || page.resultNow().getMore()) {
            server.cancel(id);
        }
    }
}
