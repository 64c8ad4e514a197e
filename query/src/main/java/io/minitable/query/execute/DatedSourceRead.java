package io.minitable.query.execute;

import com.google.common.collect.Comparators;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ShardWork;
import io.minitable.query.fetch.SourceReader;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An exact query that stands in for a sample's. The timestamp of its snapshot is its watermark, and keeps every promise of one.
 *
 * <p>The source is ahead of the samples. So the answer is held back until their watermarks have reached its timestamp, or the next read of
 * a sample, on any gateway, could be older than this one. While they are stuck it names no watermark, and holds only its own connection and block to its timestamp.
 */
final class DatedSourceRead {
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

    private final SourceReader source;
    private final WatermarkReader watermarks;
    private final KeyLookups lookups;
    private final List<Table.Stored> tables;
    private final List<Long> sampledIds;
    private final QueryContext context;
    private final ReadSettings settings;
    private final Duration patience;

    DatedSourceRead(
            SourceReader source,
            WatermarkReader watermarks,
            Catalog catalog,
            Relation query,
            KeyLookups lookups,
            QueryContext context) {
        this.source = source;
        this.watermarks = watermarks;
        this.lookups = lookups;
        this.tables = Origins.storedTables(Trees.scans(query));
        this.sampledIds = sampledIds(tables, catalog);
        this.context = context;
        this.settings = context.settings();
        this.patience = WatermarkChoice.patienceOf(settings);
    }

    private static List<Long> sampledIds(List<Table.Stored> tables, Catalog catalog) {
        return tables.stream()
                .filter(table -> Origins.hasSample(table, catalog))
                .map(Table.Stored::id)
                .toList();
    }

    /** Each runs the query from the context's snapshot. The first gives it the view's watermark. */
    record Reader(BiFunction<SampleView, QueryContext, Answer> dated, Function<QueryContext, Answer> undated) {}

    Answer run(Reader reader) {
        BlockSnapshot block = context.snapshot();
        OptionalLong fixed = context.fixedWatermark();
        if (block != null
                && settings.readAt().isEmpty()
                && (fixed.isEmpty() || (block.hasBegun() && block.timestamp() == fixed.getAsLong()))) {
            if (!block.hasBegun()) {
                // A block gets only one snapshot, so this waits until the tablets' time is late enough.
                pinLateEnough().close();
                source.begin(block, tables, context.cancellation());
            }
            return read(block, reader);
        }
        try (BlockSnapshot own = fixed.isPresent() ? lookups.pin(fixed, context) : pinLateEnough()) {
            return read(own, reader);
        }
    }

    /** Other tablets' time, from which the connection may have had a watermark, can be a little ahead of these. */
    private BlockSnapshot pinLateEnough() {
        long least = Math.max(settings.minWatermark().orElse(0), context.seen().highest());
        long startNanos = System.nanoTime();
        for (Duration pause = PAUSE; ; pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE)) {
            BlockSnapshot snapshot = lookups.pin(OptionalLong.empty(), context);
            long timestamp = snapshot.timestamp();
            if (timestamp >= least) {
                return snapshot;
            }
            snapshot.close();
            if (System.nanoTime() - startNanos > patience.toNanos()) {
                throw tooEarly(timestamp, least);
            }
            context.cancellation().pause(pause);
        }
    }

    private static MinitableException tooEarly(long timestamp, long least) {
        return SqlState.TOO_STALE.error(
                "the source's timestamp %d is below %d, which is minitable.min_watermark or an earlier read's"
                        .formatted(timestamp, least),
                "Timestamps are microseconds since 1970.");
    }

    private Answer read(BlockSnapshot snapshot, Reader reader) {
        long timestamp = snapshot.timestamp();
        if (timestamp < settings.minWatermark().orElse(0)) {
            throw tooEarly(timestamp, settings.minWatermark().getAsLong());
        }
        WatermarkReading reading = context.cancellation().await(watermarks.read(sampledIds, patience));
        Freshness first = Freshness.now(reading, timestamp, settings).requireAccepted(settings);
        SampleView view = new WatermarkChoice(watermarks, Map.of(), context)
                .viewAt(
                        new WatermarkChoice.Chosen(reading, timestamp),
                        new ShardWork(new ShardWork.Terms(false, Duration.ZERO, Duration.ZERO), new AtomicBoolean()));
        long longAgo = timestamp - TimeUnit.MICROSECONDS.convert(patience);
        Function<QueryContext, Answer> dated = scan -> reader.dated.apply(view, scan);
        QueryContext pinned = context.readingFrom(snapshot);
        if (settings.readAt().isPresent()) {
            return whileFresh(first.ageMillis(), pinned, dated);
        }
        // Samples that have been behind for as long as this read would wait are not waited for.
        if (sampledIds.stream().allMatch(id -> reading.covers(id, longAgo) || !reading.covers(id, 1))) {
            Answer answer = whileFresh(first.ageMillis(), pinned, dated);
            boolean isDated = false;
            try {
                isDated = awaitSamples(reading, timestamp);
            } finally {
                if (!isDated) {
                    answer.close();
                }
            }
            if (isDated) {
                context.seen()
                        .note(timestamp, tables.stream().map(Table.Stored::id).toList());
                context.pinAt(timestamp);
                return answer;
            } else if (context.pin() == null) {
                // The wait has aged the snapshot.
                try (BlockSnapshot later = pinLateEnough()) {
                    return undated(later, reader);
                }
            }
        }
        return undated(snapshot, reader);
    }

    private Answer undated(BlockSnapshot snapshot, Reader reader) {
        Answer answer = whileFresh(0, context.readingFrom(snapshot), reader.undated);
        answer.note(
                "sample=off, without a watermark: the table's samples are behind, so another connection may read older rows from them");
        context.seen().noteAheadOfSamples(snapshot.timestamp());
        context.pinAt(snapshot.timestamp());
        return answer;
    }

    /** Stops a scan as soon as its first rows would be refused as stale. */
    private static Answer whileFresh(long ageMillis, QueryContext context, Function<QueryContext, Answer> work) {
        ReadSettings settings = context.settings();
        Duration left = settings.maxStaleness().minusMillis(ageMillis);
        return settings.markStale()
                ? work.apply(context)
                : context.cancellation()
                        .within(
                                left,
                                new Freshness.Outlasted(left.toMillis(), settings.maxStaleness()),
                                scan -> work.apply(context.cancelledBy(scan)));
    }

    /** Whether they reach the timestamp in time. A sample that is still being built counts too. One that is created after the first reading starts later than the snapshot. */
    private boolean awaitSamples(WatermarkReading first, long timestamp) {
        List<Long> awaited = sampledIds(tables, first.catalog());
        Predicate<WatermarkReading> hasReached =
                reading -> awaited.stream().allMatch(id -> reading.hasReached(id, timestamp));
        return (sampledIds.containsAll(awaited) && hasReached.test(first))
                || hasReached.test(context.cancellation().await(watermarks.readAtLeast(awaited, timestamp, patience)));
    }
}
