package io.minitable.query.fetch;

import com.google.common.collect.Lists;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.TabletCall;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.planner.Read;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.TableCells;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.sql.generated.GeneratedColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches whole rows of the source, in key order. The next page is fetched while one is being used. */
final class SourceRows {
    private static final int KEYS_AT_ONCE = 512;
    private static final int KEYS_A_PART = 64;
    private static final int LOOKUPS_AT_ONCE = KEYS_AT_ONCE / KEYS_A_PART;
    private static final int SCANS_AT_ONCE = 4;
    private static final int FIRST_PAGE_ROWS = 2_000;
    private static final int PAGE_ROWS = 8_000;
    /** A scan that has given fewer rows is no burden, however many tablets it crosses. */
    private static final int GUARDED_ROWS = 500;

    private static final Duration GET_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);

    private final Rpc rpc;
    private final ScanGuard guard;
    private final Spools spools;

    SourceRows(Rpc rpc, ScanGuard guard, Spools spools) {
        this.spools = spools;
        this.rpc = rpc;
        this.guard = guard;
    }

    static Feed none(Read.Rows read) {
        return Feed.of(chunk(read, Stream.empty()));
    }

    /** The rows as they are now, if one answer of one tablet has them all. */
    Optional<Feed> fetchAtOnce(Read.Rows read, Table table, Cancellation cancellation) {
        try (Claim reply = newReply()) {
            Optional<List<Row>> rows = read.isPoints()
                    ? getAtOnce(read.ranges(), table, reply, cancellation)
                    : scanAtOnce(read, table, reply, cancellation);
            return rows.map(all -> {
                checkSmall(read, all.size());
                return spooled(read, all, cancellation);
            });
        }
    }

    private Claim newReply() {
        return spools.memory().claim(Use.FETCHES);
    }

    private static Optional<List<Row>> getAtOnce(
            List<KeyRange> points, Table table, Claim reply, Cancellation cancellation) {
        if (points.size() > KEYS_AT_ONCE
                || (points.size() > 1 && new Cuts(table, points, cancellation).tabletCount() > 1)) {
            return Optional.empty();
        }
        AtomicBoolean hasAll = new AtomicBoolean();
        IntFunction<CompletableFuture<GetResponse>> answer = maxBytes -> table.call(new TabletCall<>(
                points.getFirst().start(),
                TabletMethods.GET,
                tablet -> {
                    hasAll.set(Messages.range(tablet.getKeys()).encloses(points.getLast()));
                    return get(table.id(), hasAll.get() ? points : points.subList(0, 1))
                            .setTabletId(tablet.getTabletId())
                            .setMaxBytes(maxBytes)
                            .build();
                },
                response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                GET_TIMEOUT));
        return ReplySizes.read(
                        reply, ReplySizes.SMALL_BYTES, cancellation, bytes -> cancellation.await(answer.apply(bytes)))
                .filter(_ -> hasAll.get())
                .map(response -> rowsOf(table.schema(), response));
    }

    private static GetRequest.Builder get(long tableId, List<KeyRange> points) {
        GetRequest.Builder request = GetRequest.newBuilder().setTableId(tableId);
        points.forEach(point -> request.addKeys(point.start().toByteString()));
        return request;
    }

    private static Optional<List<Row>> scanAtOnce(Read.Rows read, Table table, Claim reply, Cancellation cancellation) {
        List<KeyRange> ranges = read.ranges();
        if (read.limit() > FIRST_PAGE_ROWS
                && (ranges.size() > 1 || new Cuts(table, ranges, cancellation).tabletCount() > 1)) {
            return Optional.empty();
        }
        int maxRows = (int) Math.min(read.limit(), FIRST_PAGE_ROWS);
        IntFunction<Table.Page> scan = bytes -> cancellation.await(table.scanPage(ranges.getFirst(), maxRows, bytes));
        Table.Page small = ReplySizes.read(reply, ReplySizes.SMALL_BYTES, cancellation, scan)
                .orElseThrow();
        Table.Page page = small.rows().size() < maxRows && small.rest().isPresent()
                ? ReplySizes.read(reply, ReplySizes.ROW_BYTES, cancellation, scan)
                        .orElseThrow()
                : small;
        return Optional.of(page.rows())
                .filter(rows -> rows.size() >= read.limit()
                        || (ranges.size() == 1 && page.rest().isEmpty()));
    }

    /** The rows of a snapshot's pieces. */
    Feed fetch(Read.Rows read, List<Snapshot.Piece> pieces, boolean allowLargeScans, Cancellation cancellation) {
        boolean mayScanAll = allowLargeScans || read.isPoints() || read.mustBeSmall();
        // A read with a limit may stop early, so it answers only for the pieces that it has come to.
        var reached = new AtomicInteger(read.limit() == Long.MAX_VALUE ? pieces.size() : 0);
        Feed all = read.isPoints()
                ? new FanOut(lookups(read, pieces), LOOKUPS_AT_ONCE, LOOKUPS_AT_ONCE, cancellation)
                : new FanOut(scans(read, pieces, reached), 1, SCANS_AT_ONCE, cancellation);
        return new Feed() {
            private long rowCount;

            @Override
            public @Nullable Chunk next() {
                Chunk chunk = rowCount < read.limit() ? all.next() : null;
                rowCount += chunk == null ? 0 : chunk.rowCount();
                checkSmall(read, rowCount);
                if (rowCount >= GUARDED_ROWS) {
                    guard.check(read.table(), reached.get() - read.ranges().size() + 1, mayScanAll, cancellation);
                }
                return chunk;
            }

            @Override
            public void close() {
                all.close();
            }
        };
    }

    private void checkSmall(Read.Rows read, long rowCount) {
        if (read.mustBeSmall()) {
            guard.checkSmall(read.table().name(), rowCount);
        }
    }

    private List<Function<Cancellation, Feed>> lookups(Read.Rows read, List<Snapshot.Piece> points) {
        List<Function<Cancellation, Feed>> parts = new ArrayList<>();
        points.stream()
                .collect(Collectors.groupingBy(
                        Snapshot.Piece::tablet,
                        LinkedHashMap::new,
                        Collectors.mapping(Snapshot.Piece::keys, Collectors.toList())))
                .forEach((tablet, keys) -> Lists.partition(keys, KEYS_A_PART)
                        .forEach(some -> parts.add(stop -> lookUp(read, tablet, some, ReplySizes.SMALL_BYTES, stop))));
        return parts;
    }

    private Feed lookUp(
            Read.Rows read, PinnedTablet tablet, List<KeyRange> points, int leastBytes, Cancellation cancellation) {
        GetRequest.Builder request = get(read.table().id(), points).setPin(tablet.pin());
        try (Claim reply = newReply()) {
            Optional<GetResponse> response = ReplySizes.read(
                    reply,
                    leastBytes,
                    cancellation,
                    bytes -> tablet.read(
                            cancellation,
                            server -> cancellation.await(rpc.call(
                                    server,
                                    TabletMethods.GET,
                                    request.setMaxBytes(bytes).build(),
                                    PAGE_TIMEOUT))));
            if (response.isPresent()) {
                return spooled(read, rowsOf(read.table().schema(), response.get()), cancellation);
            }
        }
        Function<List<KeyRange>, Feed> some =
                keys -> lookUp(read, tablet, keys, ReplySizes.LARGEST_BYTES, cancellation);
        int half = points.size() / 2;
        return some.apply(points.subList(0, half)).then(() -> some.apply(points.subList(half, points.size())));
    }

    private List<Function<Cancellation, Feed>> scans(
            Read.Rows read, List<Snapshot.Piece> pieces, AtomicInteger reached) {
        return IntStream.range(0, pieces.size())
                .<Function<Cancellation, Feed>>mapToObj(index -> stop ->
                        new Pages(read, pieces.get(index), () -> reached.accumulateAndGet(index + 1, Math::max), stop))
                .toList();
    }

    /** Some rows of a scan, and the keys that are still to be read. */
    private record Page(Spools.Spool rows, Optional<KeyRange> rest) {}

    /** One piece's rows. */
    private final class Pages implements Feed {
        private final Read.Rows read;
        private final Snapshot.Piece piece;
        private final Runnable onRead;
        private final Cancellation cancellation;
        private @Nullable CompletableFuture<Page> pending;
        private Feed current = () -> null;
        private long rowCount;

        Pages(Read.Rows read, Snapshot.Piece piece, Runnable onRead, Cancellation cancellation) {
            this.read = read;
            this.onRead = onRead;
            this.piece = piece;
            this.cancellation = cancellation;
            this.pending =
                    CompletableFuture.completedFuture(page(piece.keys(), FIRST_PAGE_ROWS, ReplySizes.SMALL_BYTES));
        }

        @Override
        public @Nullable Chunk next() {
            onRead.run();
            Chunk chunk = current.next();
            if (chunk != null || pending == null) {
                return chunk;
            }
            current.close();
            Page page = cancellation.await(pending);
            current = page.rows;
            rowCount += page.rows.rowCount();
            pending = page.rest
                    .filter(_ -> rowCount < read.limit())
                    .map(rest -> CompletableFuture.supplyAsync(
                            () -> page(rest, PAGE_ROWS, ReplySizes.ROW_BYTES), Thread::startVirtualThread))
                    .orElse(null);
            return current.next();
        }

        private Page page(KeyRange keys, int maxRows, int leastBytes) {
            ScanRequest.Builder request = ScanRequest.newBuilder()
                    .setTableId(read.table().id())
                    .setKeys(Messages.of(keys))
                    .setMaxRows((int) Math.min(read.limit() - rowCount, maxRows))
                    .setPin(piece.tablet().pin());
            try (Claim reply = newReply()) {
                ScanResponse page = ReplySizes.read(
                                reply,
                                leastBytes,
                                cancellation,
                                bytes -> piece.tablet()
                                        .read(
                                                cancellation,
                                                server -> cancellation.await(rpc.call(
                                                        server,
                                                        TabletMethods.SCAN,
                                                        request.setMaxBytes(bytes)
                                                                .build(),
                                                        PAGE_TIMEOUT))))
                        .orElseThrow();
                return new Page(
                        spooled(read, rowsOf(read.table().schema(), page.getRowsList(), page.getCells()), cancellation),
                        Optional.of(page)
                                .filter(ScanResponse::hasResumeKey)
                                .map(_ -> new KeyRange(Key.from(page.getResumeKey()), keys.end())));
            }
        }

        @Override
        public void close() {
            if (pending != null) {
                var _ = pending.thenAccept(unread -> unread.rows.close());
                pending = null;
            }
            current.close();
        }
    }

    private static List<Row> rowsOf(TableSchema schema, GetResponse response) {
        return rowsOf(schema, response.getRowsList(), response.getCells());
    }

    private static List<Row> rowsOf(TableSchema schema, List<StoredRow> rows, TableCells cells) {
        return rows.stream().map(row -> Row.of(schema, row, cells)).toList();
    }

    private Spools.Spool spooled(Read.Rows read, List<Row> rows, Cancellation cancellation) {
        rows.forEach(row -> read.table().schema().requireUndropped(read.positions()::contains, row.dropped()));
        Spools.Decoder decoder =
                bytes -> chunk(read, rowsOf(read.table().schema(), GetResponse.parseFrom(bytes)).stream());
        Spools.Spool spool = spools.new Spool(cancellation);
        try {
            if (mayHaveLongArrays(read, rows)) {
                pieces(rows).forEach(piece -> spool.addPacked(piece, piece.getRowsCount(), decoder));
            } else {
                Feed.Chunk chunk = chunk(read, rows.stream());
                spool.add(
                        chunk,
                        chunk.rows().stream().mapToLong(Rows::heapBytesOf).sum(),
                        () -> pieces(rows),
                        decoder);
            }
            return spool;
        } catch (RuntimeException failure) {
            spool.close();
            throw failure;
        }
    }

    private static boolean mayHaveLongArrays(Read.Rows read, List<Row> rows) {
        return read.table().columns().stream()
                        .anyMatch(column -> column.type().kind().isArray())
                && rows.stream().mapToLong(row -> row.bytes().size()).sum() > Spools.PIECE_BYTES;
    }

    private static List<GetResponse> pieces(List<Row> rows) {
        List<GetResponse> pieces = new ArrayList<>();
        GetResponse.Builder piece = GetResponse.newBuilder();
        long bytes = 0;
        for (Row row : rows) {
            StoredRow stored = StoredRow.newBuilder()
                    .setKey(row.key().toByteString())
                    .setValue(row.bytes())
                    .setCommitTimestamp(row.commitTimestamp())
                    .build();
            if (bytes > 0 && bytes + stored.getSerializedSize() > Spools.PIECE_BYTES) {
                pieces.add(piece.build());
                piece.clear();
                bytes = 0;
            }
            piece.addRows(stored);
            bytes += stored.getSerializedSize();
        }
        pieces.add(piece.build());
        return pieces;
    }

    private static Feed.Chunk chunk(Read.Rows read, Stream<Row> rows) {
        var columns = read.table().columns();
        return new Feed.Chunk.Decoded(
                read.positions().stream()
                        .map(position -> columns.get(position).type())
                        .toList(),
                rows.<@Nullable Object[]>map(row -> columnsOf(row, read.positions()))
                        .toList());
    }

    private static @Nullable Object[] columnsOf(Row row, List<Integer> positions) {
        List<@Nullable Object> values = GeneratedColumns.decode(row.schema(), row.key(), row.bytes());
        @Nullable Object[] picked = new Object[positions.size()];
        for (int i = 0; i < picked.length; i++) {
            int position = positions.get(i);
            picked[i] = position == values.size() ? (Object) row.commitTimestamp() : values.get(position);
        }
        return picked;
    }
}
