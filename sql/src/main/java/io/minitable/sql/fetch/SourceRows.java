package io.minitable.sql.fetch;

import com.google.common.collect.Lists;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.TabletCall;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.StoredRow;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.sql.plan.Read;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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

    SourceRows(Rpc rpc, ScanGuard guard) {
        this.rpc = rpc;
        this.guard = guard;
    }

    static Feed none(Read.Rows read) {
        return Feed.of(chunk(read, Stream.empty()));
    }

    /** The rows as they are now, if one answer of one tablet has them all. */
    Optional<Feed> fetchAtOnce(Read.Rows read, Table table, Cancellation cancellation) {
        Optional<List<Row>> rows =
                read.isPoints() ? getAtOnce(read.ranges(), table, cancellation) : scanAtOnce(read, table, cancellation);
        return rows.map(all -> {
            checkSmall(read, all.size());
            return Feed.of(chunk(read, all.stream()));
        });
    }

    private static Optional<List<Row>> getAtOnce(List<KeyRange> points, Table table, Cancellation cancellation) {
        if (points.size() > KEYS_AT_ONCE
                || (points.size() > 1 && new Cuts(table, points, cancellation).tabletCount() > 1)) {
            return Optional.empty();
        }
        AtomicBoolean hasAll = new AtomicBoolean();
        CompletableFuture<GetResponse> answer = table.call(new TabletCall<>(
                points.getFirst().start(),
                TabletMethods.GET,
                tablet -> {
                    hasAll.set(Messages.range(tablet.getKeys()).encloses(points.getLast()));
                    return get(table.id(), hasAll.get() ? points : points.subList(0, 1))
                            .setTabletId(tablet.getTabletId())
                            .build();
                },
                response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                GET_TIMEOUT));
        return unlessTooLarge(() -> cancellation.await(answer), points.size())
                .filter(_ -> hasAll.get())
                .map(response -> response.getRowsList().stream()
                        .map(row -> Row.of(table.schema(), row))
                        .toList());
    }

    private static GetRequest.Builder get(long tableId, List<KeyRange> points) {
        GetRequest.Builder request = GetRequest.newBuilder().setTableId(tableId);
        points.forEach(point -> request.addKeys(point.start().toByteString()));
        return request;
    }

    private static Optional<GetResponse> unlessTooLarge(Supplier<GetResponse> lookUp, int keys) {
        try {
            return Optional.of(lookUp.get());
        } catch (MinitableException failure) {
            if (keys == 1 || !failure.is(SqlState.LIMIT_EXCEEDED)) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private static Optional<List<Row>> scanAtOnce(Read.Rows read, Table table, Cancellation cancellation) {
        List<KeyRange> ranges = read.ranges();
        if (read.limit() > FIRST_PAGE_ROWS
                && (ranges.size() > 1 || new Cuts(table, ranges, cancellation).tabletCount() > 1)) {
            return Optional.empty();
        }
        Table.Page page =
                cancellation.await(table.scanPage(ranges.getFirst(), (int) Math.min(read.limit(), FIRST_PAGE_ROWS)));
        return Optional.of(page.rows())
                .filter(rows -> rows.size() >= read.limit()
                        || (ranges.size() == 1 && page.rest().isEmpty()));
    }

    /** The rows of a snapshot's pieces. */
    Feed fetch(Read.Rows read, List<Snapshot.Piece> pieces, boolean allowLargeScans, Cancellation cancellation) {
        boolean mayScanAll = allowLargeScans || read.isPoints() || read.mustBeSmall() || read.limit() != Long.MAX_VALUE;
        int tablets = Snapshot.tabletCount(pieces);
        Feed all = read.isPoints()
                ? new FanOut(lookups(read, pieces), LOOKUPS_AT_ONCE, LOOKUPS_AT_ONCE, cancellation)
                : new FanOut(scans(read, pieces), 1, SCANS_AT_ONCE, cancellation);
        return new Feed() {
            private long rowCount;

            @Override
            public @Nullable Chunk next() {
                Chunk chunk = rowCount < read.limit() ? all.next() : null;
                rowCount += chunk == null ? 0 : chunk.rowCount();
                checkSmall(read, rowCount);
                if (rowCount >= GUARDED_ROWS) {
                    guard.check(read.table(), tablets, mayScanAll);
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
                        .forEach(some -> parts.add(stop -> lookUp(read, tablet, some, stop))));
        return parts;
    }

    private Feed lookUp(Read.Rows read, PinnedTablet tablet, List<KeyRange> points, Cancellation cancellation) {
        GetRequest request = get(read.table().id(), points).setPin(tablet.pin()).build();
        int half = points.size() / 2;
        return unlessTooLarge(
                        () -> tablet.read(
                                cancellation,
                                server ->
                                        cancellation.await(rpc.call(server, TabletMethods.GET, request, PAGE_TIMEOUT))),
                        points.size())
                .map(response -> feed(read, response.getRowsList()))
                .orElseGet(() -> lookUp(read, tablet, points.subList(0, half), cancellation)
                        .then(() -> lookUp(read, tablet, points.subList(half, points.size()), cancellation)));
    }

    private List<Function<Cancellation, Feed>> scans(Read.Rows read, List<Snapshot.Piece> pieces) {
        return pieces.stream()
                .<Function<Cancellation, Feed>>map(piece -> stop -> new Pages(read, piece, stop))
                .toList();
    }

    /** One piece's rows. */
    private final class Pages implements Feed {
        private final Read.Rows read;
        private final Snapshot.Piece piece;
        private final Cancellation cancellation;
        private @Nullable CompletableFuture<ScanResponse> pending;
        private long rowCount;

        Pages(Read.Rows read, Snapshot.Piece piece, Cancellation cancellation) {
            this.read = read;
            this.piece = piece;
            this.cancellation = cancellation;
            this.pending = CompletableFuture.completedFuture(page(piece.keys(), FIRST_PAGE_ROWS));
        }

        @Override
        public @Nullable Chunk next() {
            if (pending == null) {
                return null;
            }
            ScanResponse page = cancellation.await(pending);
            rowCount += page.getRowsCount();
            pending = page.hasResumeKey() && rowCount < read.limit()
                    ? CompletableFuture.supplyAsync(
                            () -> page(
                                    new KeyRange(
                                            Key.from(page.getResumeKey()),
                                            piece.keys().end()),
                                    PAGE_ROWS),
                            Thread::startVirtualThread)
                    : null;
            return stored(read, page.getRowsList());
        }

        private ScanResponse page(KeyRange keys, int maxRows) {
            ScanRequest request = ScanRequest.newBuilder()
                    .setTableId(read.table().id())
                    .setKeys(Messages.of(keys))
                    .setMaxRows((int) Math.min(read.limit() - rowCount, maxRows))
                    .setPin(piece.tablet().pin())
                    .build();
            return piece.tablet()
                    .read(
                            cancellation,
                            server -> cancellation.await(rpc.call(server, TabletMethods.SCAN, request, PAGE_TIMEOUT)));
        }
    }

    private static Feed feed(Read.Rows read, List<StoredRow> rows) {
        return Feed.of(stored(read, rows));
    }

    private static Feed.Chunk stored(Read.Rows read, List<StoredRow> rows) {
        return chunk(read, rows.stream().map(row -> Row.of(read.table().schema(), row)));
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
        List<@Nullable Object> values = row.values();
        @Nullable Object[] picked = new Object[positions.size()];
        for (int i = 0; i < picked.length; i++) {
            int position = positions.get(i);
            picked[i] = position == values.size() ? (Object) row.commitTimestamp() : values.get(position);
        }
        return picked;
    }
}
