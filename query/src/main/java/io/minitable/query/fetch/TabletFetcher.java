package io.minitable.query.fetch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.TabletQueryRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.plan.Read;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs a partial query on tablets. */
final class TabletFetcher {
    private static final int MAX_TABLETS_AT_ONCE = 16;
    private static final int LISTED_TABLETS_AT_ONCE = 4;

    private final Liveness servers;
    private final Spools spools;
    private final ScanGuard guard;
    private final Counter retries;

    TabletFetcher(Rpc rpc, Spools spools, ScanGuard guard, MeterRegistry meters) {
        this.servers = new Liveness(rpc, QueryMethods.TABLET_PAGING);
        this.spools = spools;
        this.guard = guard;
        this.retries = Counter.builder("minitable.gateway.tablet.query.retries")
                .description("Partial queries repeated because a tablet was unavailable")
                .register(meters);
    }

    /** The answer of one tablet's leader for its present rows, if that is all that the read needs. */
    Optional<Feed> fetchAtOnce(Read.Partial read, Table table, Trace trace, Cancellation cancellation) {
        Key first = read.ranges().getFirst().start();
        if (cancellation.await(table.knownLeader(KeyRange.only(first))).isEmpty()) {
            var _ = cancellation.await(table.leaderAddress(first));
        }
        List<KeyRange> pieces =
                inReadingOrder(read, new Cuts(table, read.ranges(), cancellation).pieces(read.ranges()));
        KeyRange keys = pieces.getFirst();
        Optional<String> leader = pieces.size() == 1 || mayStopEarly(read)
                ? cancellation.await(table.knownLeader(keys))
                : Optional.empty();
        if (leader.isEmpty()) {
            return Optional.empty();
        }
        try (RemoteQuery query = start(request(read, keys), leader.get())) {
            // A tablet that has split answers for the first of the keys.
            if (!Messages.range(query.await(cancellation).getKeys()).equals(keys)) {
                return Optional.empty();
            }
            Spools.Spool rows = collect(read, query, keys, trace, cancellation);
            if (pieces.size() == 1 || rows.rowCount() >= read.enough().rows()) {
                return Optional.of(rows);
            }
            rows.close();
            return Optional.empty();
        } catch (MinitableException failure) {
            if (!PinnedTablet.isWorthAnother(failure)) {
                throw failure;
            }
            retries.increment();
            return Optional.empty();
        }
    }

    /** Starts the query on a snapshot. Tablets are read a little ahead, so a reader that stops early spares the others. */
    Feed fetch(
            Read.Partial read,
            List<Snapshot.Piece> inKeyOrder,
            SourceReader.Options options,
            Cancellation cancellation) {
        List<Snapshot.Piece> pieces = inReadingOrder(read, inKeyOrder);
        boolean mayStopEarly = mayStopEarly(read);
        if (!mayStopEarly) {
            guard.check(read.table(), pieces.size() - read.ranges().size() + 1, options.allowLargeScans());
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
                    guard.check(read.table(), piece - read.ranges().size() + 2, options.allowLargeScans());
                    Spools.Spool rows = fetch(read, pieces.get(piece), options.trace(), stop);
                    rowCounts.set(piece, rows.rowCount());
                    return rows;
                })
                .toList();
        int width = read.fragment().aggregated() || read.fragment().top() != null
                ? MAX_TABLETS_AT_ONCE
                : LISTED_TABLETS_AT_ONCE;
        return new FanOut(parts, mayStopEarly ? 1 : width, width, cancellation);
    }

    private static boolean mayStopEarly(Read.Partial read) {
        return !read.enough().equals(Read.Enough.ALL);
    }

    private static <T> List<T> inReadingOrder(Read.Partial read, List<T> inKeyOrder) {
        return read.enough().which() == Read.Enough.Which.HIGHEST_KEYS ? inKeyOrder.reversed() : inKeyOrder;
    }

    private Spools.Spool fetch(Read.Partial read, Snapshot.Piece piece, Trace trace, Cancellation cancellation) {
        TabletQueryRequest.Builder request =
                request(read, piece.keys()).setPin(piece.tablet().pin());
        return piece.tablet().read(cancellation, server -> {
            try (RemoteQuery query = start(request, server)) {
                KeyRange answered = Messages.range(query.await(cancellation).getKeys());
                if (!answered.equals(piece.keys())) {
                    throw SqlState.INTERNAL_ERROR.error(
                            server + " answered for the keys " + answered + " instead of " + piece.keys());
                }
                return collect(read, query, piece.keys(), trace, cancellation);
            } catch (MinitableException failure) {
                retries.increment(PinnedTablet.isWorthAnother(failure) ? 1 : 0);
                throw failure;
            }
        });
    }

    private Spools.Spool collect(
            Read.Partial read, RemoteQuery query, KeyRange keys, Trace trace, Cancellation cancellation) {
        boolean anyWillDo = read.enough().which() == Read.Enough.Which.ANY;
        Spools.Spool rows = query.collect(spools, anyWillDo ? read.enough().rows() : Long.MAX_VALUE, cancellation);
        return query.traced(trace, read, () -> "the tablet of " + keys, rows);
    }

    private static TabletQueryRequest.Builder request(Read.Partial read, KeyRange keys) {
        return TabletQueryRequest.newBuilder()
                .setTableId(read.table().id())
                .setSchema(Messages.of(read.table().schema()))
                .setKeys(Messages.of(keys))
                .setQuery(Fragments.encode(read.fragment()));
    }

    private RemoteQuery start(TabletQueryRequest.Builder request, String address) {
        Liveness.Server server = servers.of(address);
        return new RemoteQuery(
                server,
                id -> server.ask(
                        QueryMethods.TABLET_QUERY, request.setQueryId(id).build()));
    }
}
