package io.minitable.sql.fetch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.TabletQueryRequest;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.plan.Read;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a partial query on the leader of each tablet. Each tablet is read at one point in time of its own. */
public final class TabletFetcher {
    private static final int MAX_TABLETS_AT_ONCE = 16;
    private static final int LISTED_TABLETS_AT_ONCE = 4;
    private static final Duration RETRY_LIMIT = Duration.ofSeconds(30);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private final Liveness servers;
    private final Spools spools;
    private final ScanGuard guard;
    private final Counter retries;

    public TabletFetcher(Rpc rpc, Spools spools, ScanGuard guard, MeterRegistry meters) {
        this.servers = new Liveness(rpc, QueryMethods.TABLET_PAGING);
        this.spools = spools;
        this.guard = guard;
        this.retries = Counter.builder("minitable.gateway.tablet.query.retries")
                .description("Partial queries repeated because a tablet was unavailable")
                .register(meters);
    }

    /** Starts the query. Tablets are read a little ahead of the feed, so a reader that stops early spares the others. */
    public Feed fetch(
            Read.Partial read, io.minitable.client.Table table, boolean allowLargeScans, Cancellation cancellation) {
        var span = new KeyRange(
                read.ranges().getFirst().start(), read.ranges().getLast().end());
        // A range with two ends is mostly small, and then the calls that find its tablet would take longer than it.
        String knownLeader = span.hasEnd() && !span.start().equals(Key.EMPTY)
                ? cancellation.await(table.knownLeader(span)).orElse(null)
                : null;
        List<KeyRange> inKeyOrder =
                knownLeader != null ? read.ranges() : byTablet(read.ranges(), cancellation.await(table.tablets(span)));
        List<KeyRange> pieces =
                read.enough().which() == Read.Enough.Which.HIGHEST_KEYS ? inKeyOrder.reversed() : inKeyOrder;
        boolean mayStopEarly = !read.enough().equals(Read.Enough.ALL);
        if (!mayStopEarly) {
            guard.check(table.name(), pieces.size() - read.ranges().size() + 1, allowLargeScans);
        }
        var rowCounts = new AtomicLongArray(pieces.size());
        List<Function<Cancellation, Feed>> parts = IntStream.range(0, pieces.size())
                .<Function<Cancellation, Feed>>mapToObj(piece -> stop -> {
                    if (mayStopEarly
                            && piece > 0
                            && IntStream.range(0, piece)
                                            .mapToLong(rowCounts::get)
                                            .sum()
                                    >= read.enough().rows()) {
                        return () -> null;
                    }
                    guard.check(table.name(), piece - read.ranges().size() + 2, allowLargeScans);
                    return fetchRange(
                            read,
                            table,
                            pieces.get(piece),
                            knownLeader,
                            rows -> rowCounts.addAndGet(piece, rows),
                            stop);
                })
                .toList();
        int width = read.query().getAggregated() || !read.query().getFinish().isEmpty()
                ? MAX_TABLETS_AT_ONCE
                : LISTED_TABLETS_AT_ONCE;
        return new FanOut(parts, mayStopEarly ? 1 : width, width, cancellation);
    }

    /** Cuts the ranges where tablets end. The cuts only divide the work, so it does no harm if they are out of date. */
    private static List<KeyRange> byTablet(List<KeyRange> ranges, List<TabletRoute> tablets) {
        NavigableSet<Key> cuts = new TreeSet<>();
        tablets.forEach(route -> cuts.add(Key.from(route.getKeys().getStart())));
        List<KeyRange> pieces = new ArrayList<>();
        for (KeyRange range : ranges) {
            Key start = range.start();
            for (Key cut = cuts.higher(start); cut != null && range.contains(cut); cut = cuts.higher(start)) {
                pieces.add(new KeyRange(start, cut));
                start = cut;
            }
            pieces.add(new KeyRange(start, range.end()));
        }
        return pieces;
    }

    /** If the tablet has split, it answers for the first of the keys, and the rest are read when the feed gets there. */
    private Feed fetchRange(
            Read.Partial read,
            io.minitable.client.Table table,
            KeyRange keys,
            @Nullable String knownLeader,
            LongConsumer rowCounter,
            Cancellation cancellation) {
        long giveUpNanos = 0;
        for (int attempt = 0; ; attempt++) {
            String leader = attempt == 0 && knownLeader != null
                    ? knownLeader
                    : cancellation.await(table.leaderAddress(keys.start()));
            try (RemoteQuery query = start(read, keys, leader)) {
                KeyRange answered = Messages.range(query.await(cancellation).getKeys());
                if (!answered.start().equals(keys.start()) || !keys.encloses(answered)) {
                    throw SqlState.INTERNAL_ERROR.error(
                            leader + " answered for the keys " + answered + " instead of " + keys);
                }
                Spools.Spool first = query.collect(
                        spools,
                        read.enough().which() == Read.Enough.Which.ANY
                                ? read.enough().rows()
                                : Long.MAX_VALUE,
                        cancellation);
                rowCounter.accept(first.rowCount());
                return keys.after(answered)
                        .map(rest -> first.then(() -> fetchRange(read, table, rest, null, rowCounter, cancellation)))
                        .orElse(first);
            } catch (MinitableException failure) {
                giveUpNanos = attempt == 0 ? System.nanoTime() + RETRY_LIMIT.toNanos() : giveUpNanos;
                if (!(failure.is(SqlState.UNAVAILABLE) || failure.is(SqlState.OVERLOADED))
                        || System.nanoTime() - giveUpNanos > 0) {
                    throw failure;
                }
                retries.increment();
                cancellation.pause(RETRY_PAUSE);
            }
        }
    }

    private RemoteQuery start(Read.Partial read, KeyRange keys, String leader) {
        var request = TabletQueryRequest.newBuilder()
                .setTableId(read.table().id())
                .setSchema(Messages.of(read.table().schema()))
                .setKeys(Messages.of(keys))
                .setQuery(read.query());
        Liveness.Server server = servers.of(leader);
        return new RemoteQuery(
                server,
                id -> server.ask(
                        QueryMethods.TABLET_QUERY, request.setQueryId(id).build()));
    }
}
