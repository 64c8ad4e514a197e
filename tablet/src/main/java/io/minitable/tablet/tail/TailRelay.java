package io.minitable.tablet.tail;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.minitable.protocol.RelayedTailsReply;
import io.minitable.protocol.RelayedTailsRequest;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.rpc.tails.TailCaller;
import io.minitable.rpc.tails.TailDifferences;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest replies of the tablet servers that gateways ask this one about, and renews them for as long as they ask.
 *
 * <p>A gateway wants replies that reach its watermark, which is some tens of milliseconds behind every leader. So under steady use the kept
 * ones do, and no query waits for the slowest server. For use on the loop.
 */
public final class TailRelay {
    /** A gateway waits no longer for one server. Another may have taken over its tablets by now. */
    private static final Duration PATIENCE = Duration.ofMillis(50);

    /** Between the starts of two calls to one server about one column. It is half a tick. */
    private static final Duration INTERVAL = Duration.ofMillis(25);

    private static final Duration KEPT_FOR = Duration.ofMinutes(1);

    /** The most that the askers' {@code max_bytes} add up to. A reply has up to 2.5 times that. */
    private static final long MAX_BYTES = 32 << 20;

    private static final int LEAST_BYTES = 4096;

    /** In place of a reply that is still to come. The gateway treats the server as one whose scan has not ended, and asks again. */
    private static final TailsReply PENDING =
            TailsReply.newBuilder().setVersion(1).setIsScanning(true).build();

    /** In place of the reply of a server that is out of reach. It is that of one that leads nothing. */
    private static final TailsReply NOTHING =
            TailsReply.newBuilder().setVersion(1).build();

    private final Loop loop;
    private final TailCaller caller;
    private final Predicate<String> isTabletServer;
    private final Cache<Key, Source> sources;

    private record Key(String server, long tableId, int width, int column, boolean wantsRows) {}

    private TailRelay(Environment environment, Predicate<String> isTabletServer) {
        this.loop = environment.loop();
        this.caller = TailCaller.direct(environment.rpc());
        this.isTabletServer = isTabletServer;
        this.sources = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .ticker(new Ticker() {
                    @Override
                    public long read() {
                        return loop.nanoTime();
                    }
                })
                .expireAfterAccess(KEPT_FOR)
                .maximumWeight(MAX_BYTES)
                .weigher((Key _, Source source) -> Math.max(LEAST_BYTES, source.request.getMaxBytes()))
                .build();
    }

    /** Starts serving. It calls only the addresses that pass the test. */
    public static void start(Environment environment, Predicate<String> isTabletServer) {
        var relay = new TailRelay(environment, isTabletServer);
        environment.rpc().serve(QueryMethods.RELAY_TAILS, relay::serve);
        environment.loop().every(KEPT_FOR, relay.sources::cleanUp);
    }

    private CompletableFuture<RelayedTailsReply> serve(RelayedTailsRequest bundle) {
        TailsRequest request = bundle.getRequest();
        List<Source> asked = bundle.getServersList().stream()
                .map(server -> source(server.getAddress(), request))
                .toList();
        CompletableFuture<?> ready = Futures.all(asked.stream()
                .map(source -> source.want(request, bundle.getWantedThrough()))
                .toList());
        return (ready.isDone() ? ready : CompletableFuture.anyOf(ready, loop.after(PATIENCE))).thenApply(_ -> {
            RelayedTailsReply.Builder replies = RelayedTailsReply.newBuilder();
            for (int i = 0; i < asked.size(); i++) {
                RelayedTailsRequest.Server known = bundle.getServers(i);
                replies.addReplies(TailDifferences.abridged(
                        asked.get(i).replyFor(request.getWantedSince()),
                        known.getKnownVersion(),
                        known.getKnownThrough()));
            }
            return replies.build();
        });
    }

    private Source source(String server, TailsRequest request) {
        var key = new Key(
                server,
                request.getTableId(),
                request.getSchema().getColumnsCount(),
                request.getColumn(),
                request.getMaxBytes() > 0);
        return sources.asMap().computeIfAbsent(key, _ -> new Source(server, request));
    }

    /** One server's tail of one column. At most one call is due or under way. */
    private final class Source {
        private final String server;
        private TailsRequest request;
        private TailsReply latest = PENDING;

        /** What {@link #latest} was asked to reach back to, and the earliest that anyone has wanted since the last call began. */
        private long askedSince = Long.MIN_VALUE;

        private long wantedSince = Long.MAX_VALUE;

        /** When the last call began, or the next will. */
        private long callNanos = loop.nanoTime() - INTERVAL.toNanos();

        private @Nullable CompletableFuture<Void> renewal;
        private boolean isKnown;

        Source(String server, TailsRequest request) {
            this.server = server;
            this.request = request;
        }

        /** Has the reply renewed. Completes once that is done, or at once if it is not worth waiting for. */
        CompletableFuture<Void> want(TailsRequest wanted, long wantedThrough) {
            request = wanted;
            wantedSince = Math.min(wantedSince, wanted.getWantedSince());
            if (renewal == null || renewal.isDone()) {
                long pauseNanos = Math.max(0, callNanos + INTERVAL.toNanos() - loop.nanoTime());
                callNanos = loop.nanoTime() + pauseNanos;
                renewal = (pauseNanos == 0 ? Futures.done() : loop.after(Duration.ofNanos(pauseNanos)))
                        .thenCompose(_ -> call());
            }
            boolean suffices = reachesBackTo(wanted.getWantedSince())
                    && !latest.getIsScanning()
                    && (latest.getRangesCount() == 0 || latest.getThrough() >= wantedThrough);
            return suffices || loop.nanoTime() - callNanos > PATIENCE.toNanos() ? Futures.done() : renewal;
        }

        TailsReply replyFor(long since) {
            return reachesBackTo(since) ? latest : PENDING;
        }

        /** Or as far as the server can. */
        private boolean reachesBackTo(long since) {
            return Math.min(latest.getSince(), askedSince) <= since;
        }

        private CompletableFuture<Void> call() {
            isKnown = isKnown || isTabletServer.test(server);
            if (!isKnown) {
                latest = NOTHING;
                return Futures.done();
            }
            TailsReply known = latest;
            TailsRequest sent = request.toBuilder()
                    .setWantedSince(wantedSince)
                    .setKnownVersion(known.getVersion())
                    .setKnownThrough(known.getThrough())
                    .build();
            wantedSince = Long.MAX_VALUE;
            return caller.call(server, sent)
                    .thenCompose(reply -> TailDifferences.completed(reply, known, caller, server, sent))
                    .exceptionally(_ -> NOTHING)
                    .thenAccept(reply -> {
                        latest = reply;
                        askedSince = sent.getWantedSince();
                    });
        }
    }
}
