package io.minitable.query.fetch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import io.minitable.protocol.TabletQueryRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.scheduling.PageSource;
import io.minitable.sql.fragment.Fragments;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs a partial query on tablets. */
final class TabletFetcher {
    private static final int MAX_PIECES_A_REQUEST = 1_024;

    /** The pages of all servers can arrive at once, so together they get about this size. */
    private static final int ALL_PAGES_BYTES = 16 << 20;

    private static final int LEAST_PAGE_BYTES = 16 << 10;

    /** For those of a server that has failed. */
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
            Spools.Spool rows = collect(read, query, keys::toString, trace, cancellation);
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

    /** Starts the query on a snapshot. An aggregate or a top list runs on all servers at once. A listing reads a few tablets ahead, so a reader that stops early spares the others. */
    Feed fetch(
            Read.Partial read,
            List<Snapshot.Piece> inKeyOrder,
            SourceReader.Options options,
            Cancellation cancellation) {
        List<Snapshot.Piece> pieces = inReadingOrder(read, inKeyOrder);
        boolean mayStopEarly = mayStopEarly(read);
        if (!mayStopEarly) {
            guard.check(
                    read.table(), pieces.size() - read.ranges().size() + 1, options.allowLargeScans(), cancellation);
        }
        boolean isReduced = read.fragment().aggregated() || read.fragment().top() != null;
        if (isReduced && !mayStopEarly) {
            return fromAllServers(read, pieces, options.trace(), cancellation);
        }
        List<Integer> starts = requestStarts(pieces);
        var rowCounts = new AtomicLongArray(starts.size());
        List<Function<Cancellation, Feed>> parts = IntStream.range(0, starts.size() - 1)
                .<Function<Cancellation, Feed>>mapToObj(part -> stop -> {
                    if (mayStopEarly
                            && part > 0
                            && IntStream.range(0, part)
                                            .mapToLong(rowCounts::get)
                                            .sum()
                                    >= read.enough().rows()) {
                        return () -> null;
                    }
                    guard.check(
                            read.table(),
                            starts.get(part + 1) - read.ranges().size() + 1,
                            options.allowLargeScans(),
                            stop);
                    Spools.Spool rows = fromTablet(
                            read, pieces.subList(starts.get(part), starts.get(part + 1)), options.trace(), stop);
                    rowCounts.set(part, rows.rowCount());
                    return rows;
                })
                .toList();
        int width = isReduced ? MAX_TABLETS_AT_ONCE : LISTED_TABLETS_AT_ONCE;
        return new FanOut(parts, mayStopEarly ? 1 : width, width, cancellation);
    }

    /** Where each request starts, and the last one ends. Neighbours in one tablet share a request. */
    private static List<Integer> requestStarts(List<Snapshot.Piece> pieces) {
        List<Integer> starts = new ArrayList<>(List.of(0));
        for (int piece = 1; piece <= pieces.size(); piece++) {
            if (piece == pieces.size()
                    || piece - starts.getLast() == MAX_PIECES_A_REQUEST
                    || !pieces.get(piece).tablet().equals(pieces.get(piece - 1).tablet())) {
                starts.add(piece);
            }
        }
        return starts;
    }

    private Feed fromAllServers(
            Read.Partial read, List<Snapshot.Piece> pieces, Trace trace, Cancellation cancellation) {
        Map<String, List<Snapshot.Piece>> byServer = pieces.stream()
                .collect(Collectors.groupingBy(
                        piece -> piece.tablet().server(), LinkedHashMap::new, Collectors.toList()));
        int pageBytes = Math.max(LEAST_PAGE_BYTES, ALL_PAGES_BYTES / byServer.size());
        List<Function<Cancellation, Feed>> requests = new ArrayList<>();
        for (int from = 0; from < pieces.size(); from += MAX_PIECES_A_REQUEST) {
            for (var server : byServer.entrySet()) {
                int count = server.getValue().size();
                if (from < count) {
                    List<Snapshot.Piece> share =
                            server.getValue().subList(from, Math.min(count, from + MAX_PIECES_A_REQUEST));
                    requests.add(stop -> fromServer(read, share, server.getKey(), pageBytes, trace, stop));
                }
            }
        }
        return new FanOut(requests, byServer.size(), byServer.size(), cancellation);
    }

    /** If the server fails, each of its pieces is read from whichever replica can answer. */
    private Feed fromServer(
            Read.Partial read,
            List<Snapshot.Piece> pieces,
            String server,
            int pageBytes,
            Trace trace,
            Cancellation cancellation) {
        try {
            return ask(read, pieces, server, pageBytes, trace, cancellation);
        } catch (MinitableException failure) {
            if (!PinnedTablet.isWorthAnother(failure)) {
                throw failure;
            }
            pieces.forEach(piece -> piece.tablet().passOver(server));
            return new FanOut(
                    pieces.stream()
                            .<Function<Cancellation, Feed>>map(
                                    piece -> stop -> fromTablet(read, List.of(piece), trace, stop))
                            .toList(),
                    MAX_TABLETS_AT_ONCE,
                    MAX_TABLETS_AT_ONCE,
                    cancellation);
        }
    }

    private static boolean mayStopEarly(Read.Partial read) {
        return !read.enough().equals(Read.Enough.ALL);
    }

    private static <T> List<T> inReadingOrder(Read.Partial read, List<T> inKeyOrder) {
        return read.enough().which() == Read.Enough.Which.HIGHEST_KEYS ? inKeyOrder.reversed() : inKeyOrder;
    }

    private Spools.Spool fromTablet(
            Read.Partial read, List<Snapshot.Piece> pieces, Trace trace, Cancellation cancellation) {
        return pieces.getFirst()
                .tablet()
                .read(cancellation, server -> ask(read, pieces, server, PageSource.PAGE_BYTES, trace, cancellation));
    }

    private Spools.Spool ask(
            Read.Partial read,
            List<Snapshot.Piece> pieces,
            String server,
            int pageBytes,
            Trace trace,
            Cancellation cancellation) {
        Snapshot.Piece first = pieces.getFirst();
        TabletQueryRequest.Builder request =
                request(read, first.keys()).setPin(first.tablet().pin()).setPageBytes(pageBytes);
        for (Snapshot.Piece piece : pieces.subList(1, pieces.size())) {
            request.addMoreBuilder().setPin(piece.tablet().pin()).setKeys(Messages.of(piece.keys()));
        }
        try (RemoteQuery query = start(request, server)) {
            KeyRange answered = Messages.range(query.await(cancellation).getKeys());
            if (!answered.equals(first.keys())) {
                throw SqlState.INTERNAL_ERROR.error(
                        server + " answered for the keys " + answered + " instead of " + first.keys());
            }
            return collect(
                    read,
                    query,
                    () -> first.keys() + (pieces.size() == 1 ? "" : " and " + (pieces.size() - 1) + " more"),
                    trace,
                    cancellation);
        } catch (MinitableException failure) {
            retries.increment(PinnedTablet.isWorthAnother(failure) ? 1 : 0);
            throw failure;
        }
    }

    private Spools.Spool collect(
            Read.Partial read, RemoteQuery query, Supplier<String> keys, Trace trace, Cancellation cancellation) {
        boolean anyWillDo = read.enough().which() == Read.Enough.Which.ANY;
        Spools.Spool rows = query.collect(spools, anyWillDo ? read.enough().rows() : Long.MAX_VALUE, cancellation);
        return query.traced(trace, read, () -> "the tablet of " + keys.get(), rows);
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
                        id, QueryMethods.TABLET_QUERY, request.setQueryId(id).build()));
    }
}
