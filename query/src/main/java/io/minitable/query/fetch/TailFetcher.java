package io.minitable.query.fetch;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.minitable.client.MinitableClient;
import io.minitable.core.ValueRange;
import io.minitable.estimate.ColumnLimits;
import io.minitable.estimate.ColumnTail;
import io.minitable.estimate.Inquiry;
import io.minitable.estimate.SourceExtremes;
import io.minitable.estimate.StoredColumn;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.KeptLimits;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Gets the tails and limits of columns from the tablet servers. A query first waits for the tablets' scans, then chooses
 * its watermark, and is given only what holds at that watermark.
 */
public final class TailFetcher {
    /** Replies are asked to reach back this far, so that one round serves the watermark that is chosen next. */
    private static final long USUAL_LAG_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** A new leader is found by the next round, so the first pauses are short. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(1);

    private static final Duration LONGEST_PAUSE = Duration.ofMillis(50);

    /** More than any server scans in a second. */
    private static final long SCANNED_BYTES_A_SECOND = 64 << 20;

    private static final int MAX_COLUMNS = 64;

    private final Environment environment;
    private final Cluster cluster;
    private final MinitableClient client;
    private final Map<Key, TailRounds> columns = CacheBuilder.newBuilder()
            .maximumSize(MAX_COLUMNS)
            .<Key, TailRounds>build()
            .asMap();

    /** A column that is added to the table makes its rows wider, and so needs new rounds. */
    private record Key(long tableId, int width, int position, boolean wantsRows) {}

    private record Answer(StoredColumn column, TailRounds rounds, TailRounds.Round round) {}

    /**
     * How long after some keys went missing a query still waits for them.
     *
     * @param forScan while a server is scanning, which it does at a low priority
     * @param forLeader otherwise, as in an election or while a server is slow to reply
     */
    record Patience(Duration forScan, Duration forLeader) {
        /** An analyst who allows slow queries would rather wait than go without bounds. */
        static Patience of(Duration maxStaleness) {
            long seconds = maxStaleness.toSeconds();
            return new Patience(
                    Duration.ofSeconds(Math.clamp(seconds, 15, 180)),
                    Duration.ofSeconds(Math.clamp(seconds / 2, 5, 15)));
        }
    }

    public TailFetcher(Environment environment, Cluster cluster, MinitableClient client) {
        this.environment = environment;
        this.cluster = cluster;
        this.client = client;
    }

    /** Blocks until the tablets of the columns that the query asks about are scanned, or for as long as is worth it. */
    public Scans awaitScans(
            Inquiry inquiry, OptionalLong fixedWatermark, Duration maxStaleness, Cancellation cancellation) {
        var scans = new Scans(
                fixedWatermark.orElse(cluster.clock().lowerBoundMicros() - USUAL_LAG_MICROS),
                Patience.of(maxStaleness),
                cancellation);
        List<Runnable> waits = new ArrayList<>();
        for (StoredColumn column : inquiry.limitedColumns()) {
            if (column.table().isHistory()) {
                scans.recorded.put(column, watermark -> recordedLimits(column, watermark));
            } else {
                waits.add(scans.begin(column, rounds(column, false)));
            }
        }
        inquiry.columns().forEach(column -> waits.add(scans.begin(column, rounds(column, true))));
        waits.forEach(Runnable::run);
        return scans;
    }

    /** A history's tablets have only sampled rows, so its limits are those that its source had. */
    private Optional<ValueRange> recordedLimits(StoredColumn column, long watermark) {
        return cluster.catalog()
                .table(column.table().id())
                .flatMap(table -> new KeptLimits(table).of(column.position(), watermark));
    }

    /** The limits that hold at a timestamp which has just passed. It waits for the tablets' scans as a query does. */
    public Map<StoredColumn, ColumnLimits> awaitLimits(
            List<StoredColumn> wanted, long timestamp, Cancellation cancellation) {
        var scans = new Scans(timestamp, Patience.of(Duration.ZERO), cancellation);
        wanted.stream()
                .map(column -> scans.begin(column, rounds(column, false)))
                .toList()
                .forEach(Runnable::run);
        return scans.at(timestamp).limits();
    }

    private TailRounds rounds(StoredColumn column, boolean wantsRows) {
        Table.Stored table = column.table();
        return columns.computeIfAbsent(
                new Key(table.id(), table.schema().columns().size(), column.position(), wantsRows),
                _ -> new TailRounds(
                        new RelayedTailCaller(environment),
                        SourceReader.open(client, table)::tablets,
                        column,
                        wantsRows));
    }

    /** What one query has been told. */
    public static final class Scans {
        private final long askedNanos = System.nanoTime();
        private final long wantedSince;
        private final Patience patience;
        private final Cancellation cancellation;
        private final List<Answer> answers = new ArrayList<>();
        private final Map<StoredColumn, LongFunction<Optional<ValueRange>>> recorded = new HashMap<>();
        private boolean isOutdated;

        Scans(long wantedSince, Patience patience, Cancellation cancellation) {
            this.patience = patience;
            this.wantedSince = wantedSince;
            this.cancellation = cancellation;
        }

        /**
         * Begins a round, so that those of all columns run side by side, and gives the wait for it. Without its tail a bound is open, and without
         * limits a query is refused. So that waits for any scan that may end in time.
         */
        Runnable begin(StoredColumn column, TailRounds rounds) {
            CompletableFuture<TailRounds.Round> begun = rounds.begin(wantedSince);
            return () -> {
                TailRounds.Round first = cancellation.await(begun);
                answers.add(new Answer(
                        column,
                        rounds,
                        first.isWhole()
                                ? first
                                : roundWith(TailRounds.Round::isWhole, rounds, wantedSince, askedNanos)));
            };
        }

        /** The first round that passes the test, or else the last before the patience that began at this time has run out. */
        private TailRounds.Round roundWith(
                Predicate<TailRounds.Round> test, TailRounds rounds, long since, long startNanos) {
            long leaderDueNanos = startNanos;
            for (Duration pause = FIRST_PAUSE; ; pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE)) {
                TailRounds.Round round = rounds.recent(since, cancellation);
                if (round.isScanning()) {
                    leaderDueNanos = System.nanoTime() + patience.forLeader().toNanos();
                }
                // When a tablet gets another leader in mid-scan, for a moment no server says that it is scanning.
                boolean isBeingScanned = round.isScanning() || System.nanoTime() - leaderDueNanos < 0;
                if (test.test(round)
                        || round.unscannedBytes()
                                > SCANNED_BYTES_A_SECOND * patience.forScan().toSeconds()
                        || hasWaited(round, startNanos, isBeingScanned ? patience.forScan() : patience.forLeader())) {
                    return round;
                }
                cancellation.pause(pause);
            }
        }

        private static boolean hasWaited(TailRounds.Round round, long sinceNanos, Duration patience) {
            long now = System.nanoTime();
            return now - sinceNanos > patience.toNanos()
                    || (!round.isWhole() && now - round.missingSinceNanos() > patience.toNanos());
        }

        /** The watermark that the query should wait for, if a scan is so new that the current one may be before it. */
        public OptionalLong awaitedWatermark() {
            return answers.stream()
                    .mapToLong(answer -> answer.round.pieces().since())
                    .filter(since -> since > wantedSince)
                    .max();
        }

        /** Whether {@link #at} would need no further round. */
        public boolean holdAt(long watermark) {
            return answers.stream().allMatch(answer -> answer.round.pieces().holdsAt(watermark));
        }

        /** Whether {@link #at} has left out a column that a later watermark would have, since a tablet was scanned anew meanwhile. */
        public boolean isOutdated() {
            return isOutdated;
        }

        /** May block. A column is left out unless every key range has a reply that holds at the watermark. */
        public SourceExtremes at(long watermark) {
            Map<StoredColumn, ColumnTail> tails = new HashMap<>();
            Map<StoredColumn, ColumnLimits> limits = new HashMap<>();
            long startNanos = System.nanoTime();
            for (Answer answer : answers) {
                covering(answer, watermark, startNanos).ifPresent(pieces -> {
                    if (answer.rounds.wantsRows()) {
                        tails.put(answer.column, pieces.tailAt(watermark));
                    } else {
                        limits.put(answer.column, ColumnLimits.of(answer.column, pieces.limits()));
                    }
                });
            }
            recorded.forEach((column, range) ->
                    range.apply(watermark).ifPresent(values -> limits.put(column, ColumnLimits.of(column, values))));
            return new SourceExtremes(tails, limits);
        }

        /** A tablet may have got another leader since the query last asked. No wait helps a watermark from before that leader's scan. */
        private Optional<TailPieces> covering(Answer answer, long watermark, long startNanos) {
            Predicate<TailRounds.Round> settles = round -> round.pieces().holdsAt(watermark)
                    || (round.isWhole()
                            && round.wantedSince() <= watermark
                            && watermark < round.pieces().since());
            TailRounds.Round last = settles.test(answer.round) || !answer.round.isWhole()
                    ? answer.round
                    : roundWith(settles, answer.rounds, watermark, startNanos);
            isOutdated |= last.pieces().since()
                    > Math.max(watermark, answer.round.pieces().since());
            return Optional.of(last.pieces()).filter(pieces -> pieces.holdsAt(watermark));
        }
    }
}
