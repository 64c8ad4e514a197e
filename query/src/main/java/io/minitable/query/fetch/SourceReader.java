package io.minitable.query.fetch;

import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletVersion;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table.Stored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads all that a query needs of the source at one timestamp. A gateway has one. */
public final class SourceReader {
    /** Finding the start of a range costs a tablet about as much as reading so many rows. */
    private static final int ROWS_FOR_A_SEEK = 10;

    private final Cluster cluster;
    private final MinitableClient client;
    private final ScanGuard guard;
    private final Snapshots snapshots;
    private final TabletFetcher tablets;
    private final SourceRows rows;

    /**
     * What a session asks of its reads.
     *
     * @param block null outside a {@code REPEATABLE READ} block
     * @param namesCheck runs whenever the moment of a read has been fixed, and fails if the query's names may have ended before that
     */
    public record Options(
            OptionalLong readAt,
            @Nullable BlockSnapshot block,
            boolean allowLargeScans,
            Trace trace,
            Runnable namesCheck) {}

    /** What a read needs of the source. */
    private record Keys(Stored table, List<KeyRange> ranges) {
        static Optional<Keys> of(Read read) {
            return switch (read) {
                case Read.Rows whole
                when !whole.ranges().isEmpty() && whole.limit() > 0 ->
                    Optional.of(new Keys(whole.table(), whole.ranges()));
                case Read.Partial partial
                when partial.rate() == null -> Optional.of(new Keys(partial.table(), partial.ranges()));
                default -> Optional.empty();
            };
        }
    }

    public SourceReader(Environment environment, Cluster cluster, MinitableClient client, Spools spools) {
        this.cluster = cluster;
        this.client = client;
        this.guard = ScanGuard.of(environment, cluster);
        this.snapshots = new Snapshots(environment);
        this.tablets = new TabletFetcher(environment.rpc(), spools, guard, environment.meters());
        this.rows = new SourceRows(environment.rpc(), guard, spools);
    }

    /** The reads of one query. The feeds that it has given outlast it. */
    public final class Reading implements AutoCloseable {
        private final Map<Keys, Snapshots.Wanted> wanted = new LinkedHashMap<>();
        /** The answers about whole tables that came after the last read. */
        private final Map<Stored, Set<TabletVersion>> latestVersions = new HashMap<>();

        private final int readCount;
        private final OptionalLong watermark;
        private final Options options;
        private final Cancellation cancellation;
        private @Nullable Snapshot own;

        /** Those of the reads that are not of the source are left out. The watermark is the query's, if it has one. */
        public Reading(List<Read> reads, OptionalLong watermark, Options options, Cancellation cancellation) {
            this.watermark = watermark;
            this.options = options;
            this.cancellation = cancellation;
            List<Keys> all =
                    reads.stream().flatMap(read -> Keys.of(read).stream()).toList();
            all.forEach(keys -> wanted.put(keys, new Snapshots.Wanted(open(client, keys.table), keys.ranges)));
            this.readCount = all.size();
        }

        /** Whether it reads the source as it is now. */
        public boolean isCurrent() {
            return options.block() == null && options.readAt().isEmpty();
        }

        /** Stands for what the table holds now. It equals an earlier answer only if no row has changed since. */
        public Object version(Stored table) {
            Set<TabletVersion> versions = versionsOf(table, List.of(KeyRange.ALL));
            latestVersions.put(table, versions);
            return versions;
        }

        private Set<TabletVersion> versionsOf(Stored table, List<KeyRange> ranges) {
            return TabletVersions.of(open(client, table), ranges, watermark.orElse(0), cancellation);
        }

        /** Once all is read, fails with {@link SourceChanged} unless those are the rows that the source had at the watermark. */
        public void requireAsAtWatermark() {
            if (options.readAt().isEmpty()) {
                watermark.ifPresent(this::requireAsAt);
            }
        }

        private void requireAsAt(long watermark) {
            wanted.keySet().stream()
                    .map(keys -> Map.entry(keys.table, unchangedSince(keys)))
                    .max(Map.Entry.comparingByValue())
                    .filter(latest -> latest.getValue() > watermark)
                    .ifPresent(latest -> {
                        throw new SourceChanged(latest.getKey().name(), watermark, OptionalLong.of(latest.getValue()));
                    });
            BlockSnapshot block = options.block();
            if (block == null ? own != null : !block.isOfStatement()) {
                wanted.forEach((keys, pinned) -> {
                    long readAt = snapshotOf(pinned).timestamp();
                    if (readAt < watermark && lastChange(keys) > readAt) {
                        throw new SourceChanged(
                                keys.table.name(),
                                watermark,
                                block == null ? OptionalLong.of(watermark) : OptionalLong.empty());
                    }
                });
            }
        }

        /** From when on the keys have held the rows that were read. */
        private long unchangedSince(Keys keys) {
            return own == null && options.block() == null
                    ? lastChange(keys)
                    : snapshotOf(Objects.requireNonNull(wanted.get(keys))).unchangedSince(keys.table.id(), keys.ranges);
        }

        private long lastChange(Keys keys) {
            return Objects.requireNonNullElseGet(
                            latestVersions.get(keys.table), () -> versionsOf(keys.table, keys.ranges))
                    .stream()
                    .mapToLong(TabletVersion::getUnchangedSince)
                    .max()
                    .orElseThrow();
        }

        public Feed fetch(Read.Rows read) {
            return Keys.of(read).isPresent()
                    ? fetch(
                            read,
                            table -> rows.fetchAtOnce(read, table, cancellation),
                            pieces -> rows.fetch(read, pieces, options.allowLargeScans(), cancellation))
                    : SourceRows.none(read);
        }

        public Feed fetch(Read.Partial read) {
            return fetch(
                    read,
                    table -> tablets.fetchAtOnce(read, table, options.trace(), cancellation),
                    pieces -> tablets.fetch(read, pieces, options, cancellation));
        }

        /** One answer of one tablet is of one moment by itself, and needs no snapshot. */
        private Feed fetch(
                Read read, Function<Table, Optional<Feed>> atOnce, Function<List<Snapshot.Piece>, Feed> pinned) {
            Snapshots.Wanted keys =
                    Objects.requireNonNull(wanted.get(Keys.of(read).orElseThrow()));
            latestVersions.clear();
            boolean isAlone = readCount == 1 && isCurrent();
            return (isAlone ? atOnce.apply(keys.table()).map(this::checked) : Optional.<Feed>empty()).orElseGet(() -> {
                Snapshot snapshot = snapshotOf(keys);
                Feed feed = pinned.apply(snapshot.pieces(keys.table().id(), keys.ranges()));
                return feed.holding(snapshot.share());
            });
        }

        private Feed checked(Feed answer) {
            try {
                options.namesCheck().run();
                return answer;
            } catch (RuntimeException failure) {
                answer.close();
                throw failure;
            }
        }

        private Snapshot snapshotOf(Snapshots.Wanted keys) {
            BlockSnapshot block = options.block();
            List<Snapshots.Wanted> all = List.copyOf(wanted.values());
            if (block != null && (options.readAt().isEmpty() || block.isOfStatement())) {
                block.begin(
                        snapshots,
                        all.stream().map(Snapshots.Wanted::table).toList(),
                        () -> modestTables(cancellation),
                        cancellation);
                block.checkOnce(options.namesCheck());
                return block.of(snapshots, keys, cancellation);
            }
            if (own == null) {
                own = take(all, options.readAt(), cancellation);
                options.namesCheck().run();
            }
            return own;
        }

        @Override
        public void close() {
            if (own != null) {
                own.close();
            }
        }
    }

    /** The tables that a query may scan whole. One that is being restored, or is to succeed another, would be read half loaded, once it has its name. */
    private List<Table> modestTables(Cancellation cancellation) {
        Catalog catalog = cluster.catalog();
        // Later statements can use just the names that have started by the snapshot's timestamp.
        long started = Math.min(catalog.startMicros(), cluster.clock().bounds().reachedMicros());
        cancellation.await(client.awaitStart(started, cluster.clock()).thenApply(_ -> true));
        return catalog.tables().stream()
                .filter(table -> table.descriptor().getRestoringAs().isEmpty()
                        && table.descriptor().getSucceedsId() == 0)
                .map(client::table)
                .filter(table ->
                        new Cuts(table, List.of(KeyRange.ALL), cancellation).tabletCount() <= guard.maxTablets())
                .toList();
    }

    /** Gives a block its timestamp, as its first read of these tables would. */
    public void begin(BlockSnapshot block, List<Stored> tables, Cancellation cancellation) {
        block.begin(
                snapshots,
                tables.stream().map(table -> open(client, table)).toList(),
                () -> modestTables(cancellation),
                cancellation);
    }

    /** Whether a read is narrowed by its keys to at most so many rows. Unless it names each key or is known to be wide, this reads up to that many to find out. */
    public boolean isNarrow(
            Read read, long maxRows, BiPredicate<Stored, List<KeyRange>> isWide, Cancellation cancellation) {
        Keys keys = Keys.of(read).orElse(null);
        if (keys == null || (read instanceof Read.Rows whole && whole.isPoints())) {
            return keys == null || keys.ranges.size() <= maxRows;
        }
        return holdsAtMost(keys.table, keys.ranges, maxRows, isWide, cancellation);
    }

    /** The same for any ranges of a table. */
    public boolean holdsAtMost(
            Stored table,
            List<KeyRange> ranges,
            long maxRows,
            BiPredicate<Stored, List<KeyRange>> isWide,
            Cancellation cancellation) {
        if (ranges.contains(KeyRange.ALL) || ranges.size() > maxRows / ROWS_FOR_A_SEEK || isWide.test(table, ranges)) {
            return false;
        }
        var listing = new Fragment(
                List.of(), List.of(), List.of(Columns.COMMIT_TIMESTAMP), false, List.of(), List.of(), null);
        var probe = new Read.Partial(
                "probe", table, null, ranges, listing, new Read.Enough(maxRows + 1, Read.Enough.Which.ANY), null);
        try (var reading = new Reading(
                        List.of(probe),
                        OptionalLong.empty(),
                        new Options(OptionalLong.empty(), null, false, Trace.NONE, () -> {}),
                        cancellation);
                Feed feed = reading.fetch(probe)) {
            long count = 0;
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = count > maxRows ? null : feed.next()) {
                count += chunk.rowCount();
            }
            return count <= maxRows;
        }
    }

    /** Fails as the read would with {@link ScanTooLarge}, but without first pinning each of its tablets. */
    public void requireScannable(Read read, Cancellation cancellation) {
        if (read instanceof Read.Partial scan
                && scan.enough().equals(Read.Enough.ALL)
                && !scan.ranges().isEmpty()) {
            requireScannable(scan.table(), scan.ranges(), cancellation);
        }
    }

    /** The same for a scan of these ranges to their ends. */
    public void requireScannable(Stored table, List<KeyRange> ranges, Cancellation cancellation) {
        int known = tabletsFilledBy(table, ranges, false, cancellation);
        guard.check(
                table,
                known > guard.maxTablets() ? known : tabletsFilledBy(table, ranges, true, cancellation),
                false,
                cancellation);
    }

    /** Pins the keys that a query could read, for any number of queries that are made of its parts. It must scan a table. */
    public BlockSnapshot pin(Relation query, OptionalLong readAt, Cancellation cancellation) {
        Map<Relation, List<Scalar>> conditions = new HashMap<>();
        Relation filtered = Trees.rewrite(PushFiltersDown.apply(query), operator -> {
            if (operator instanceof Relation.Filter filter && filter.input() instanceof Relation.Scan scan) {
                // A scan that occurs twice is pinned whole.
                conditions.merge(scan, Scalars.conjuncts(filter.condition()), (_, _) -> List.of());
            }
            return operator;
        });
        Map<Relation.Scan, KeySelection> keys = new LinkedHashMap<>();
        for (Relation.Scan scan : Trees.scans(filtered)) {
            if (scan.table() instanceof Stored table) {
                keys.put(
                        scan,
                        KeySelection.of(table.schema(), scan.columns(), conditions.getOrDefault(scan, List.of())));
            }
        }
        return pin(keys, readAt, cancellation);
    }

    /** Pins these keys of some scans of stored tables. A table of which none is wanted still has a tablet pinned, for its time. */
    public BlockSnapshot pin(Map<Relation.Scan, KeySelection> keys, OptionalLong readAt, Cancellation cancellation) {
        List<Snapshots.Wanted> wanted = new ArrayList<>();
        keys.forEach((scan, some) -> wanted.add(new Snapshots.Wanted(
                open(client, (Stored) scan.table()),
                some.ranges().isEmpty() ? List.of(KeyRange.only(Key.EMPTY)) : some.ranges())));
        return new BlockSnapshot(take(wanted, readAt, cancellation));
    }

    /** About how many tablets the ranges would fill, going by how often they cross from one into the next. */
    public int tabletsFilledBy(
            Stored table, List<KeyRange> ranges, boolean asksControllers, Cancellation cancellation) {
        if (ranges.isEmpty()) {
            return 0;
        }
        var cuts = new Cuts(open(client, table), ranges, cancellation);
        if (asksControllers) {
            cuts.refine(open(client, table), cancellation);
        }
        return cuts.pieces(ranges).size() - ranges.size() + 1;
    }

    /** What some reads need of the source, pinned as it is now, and from when on it has held those rows. */
    public record Held(BlockSnapshot snapshot, long unchangedSince) {}

    /** Some of the reads must be of the source. */
    public Held hold(List<Read> reads, Cancellation cancellation) {
        List<Snapshots.Wanted> wanted = reads.stream()
                .flatMap(read -> Keys.of(read).stream())
                .map(keys -> new Snapshots.Wanted(open(client, keys.table), keys.ranges))
                .toList();
        Snapshot snapshot = snapshots.take(wanted, cancellation);
        return new Held(
                new BlockSnapshot(snapshot),
                wanted.stream()
                        .mapToLong(keys -> snapshot.unchangedSince(keys.table().id(), keys.ranges()))
                        .max()
                        .orElseThrow());
    }

    private Snapshot take(List<Snapshots.Wanted> wanted, OptionalLong readAt, Cancellation cancellation) {
        return readAt.isPresent()
                ? snapshots.takeAt(readAt.getAsLong(), wanted, cancellation)
                : snapshots.take(wanted, cancellation);
    }

    static Table open(MinitableClient client, Stored table) {
        return client.table(new Catalog.Table(
                TableDescriptor.newBuilder()
                        .setId(table.id())
                        .setName(table.name())
                        .build(),
                table.schema()));
    }
}
