package io.minitable.query.fetch;

import com.google.common.cache.CacheBuilder;
import io.minitable.client.MinitableClient;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.estimate.ColumnLimits;
import io.minitable.sql.estimate.ColumnTail;
import io.minitable.sql.estimate.Findings;
import io.minitable.sql.estimate.Inquiry;
import io.minitable.sql.estimate.StoredColumn;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Gets the tails and limits of columns from the tablet servers. A query first waits for the tablets' scans, then chooses
 * its watermark, and is given only what holds at that watermark.
 */
public final class TailFetcher {
    /** Replies are asked to reach back this far, so that one round serves the watermark that is chosen next. */
    private static final long USUAL_LAG_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** How long after a range went missing queries still wait: while it is being scanned, while its server is slow, and otherwise. */
    private static final Duration WAIT_FOR_SCAN = Duration.ofSeconds(15);

    private static final Duration WAIT_FOR_REPLY = Duration.ofSeconds(5);
    private static final Duration WAIT_FOR_LEADER = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int MAX_COLUMNS = 64;

    private final Environment environment;
    private final ClusterClock clock;
    private final MinitableClient client;
    private final Map<Key, TailRounds> columns = CacheBuilder.newBuilder()
            .maximumSize(MAX_COLUMNS)
            .<Key, TailRounds>build()
            .asMap();

    /** A column that is added to the table makes its rows wider, and so needs new rounds. */
    private record Key(long tableId, int width, int position, boolean wantsRows) {}

    private record Answer(StoredColumn column, TailRounds rounds, TailRounds.Round round) {}

    public TailFetcher(Environment environment, ClusterClock clock, MinitableClient client) {
        this.environment = environment;
        this.clock = clock;
        this.client = client;
    }

    /** Blocks until the tablets of the columns that the query asks about are scanned, or for as long as is worth it. */
    public Scans awaitScans(Inquiry inquiry, OptionalLong fixedWatermark, Cancellation cancellation) {
        var scans = new Scans(fixedWatermark.orElse(clock.lowerBoundMicros() - USUAL_LAG_MICROS), cancellation);
        inquiry.limitedColumns().forEach(column -> scans.await(column, rounds(column, false)));
        inquiry.columns().forEach(column -> scans.await(column, rounds(column, true)));
        return scans;
    }

    private TailRounds rounds(StoredColumn column, boolean wantsRows) {
        Table.Stored table = column.table();
        return columns.computeIfAbsent(
                new Key(table.id(), table.schema().columns().size(), column.position(), wantsRows),
                _ -> new TailRounds(
                        (server, request) ->
                                environment.rpc().call(server, QueryMethods.TAILS, request, TailRounds.TIMEOUT),
                        SourceReader.open(client, table)::tablets,
                        column,
                        wantsRows));
    }

    /** What one query has been told. */
    public static final class Scans {
        private final long askedNanos = System.nanoTime();
        private final long wantedSince;
        private final Cancellation cancellation;
        private final List<Answer> answers = new ArrayList<>();

        Scans(long wantedSince, Cancellation cancellation) {
            this.wantedSince = wantedSince;
            this.cancellation = cancellation;
        }

        /** A bound can do without its tail, so it waits only for a table's first scan. Without limits a query is refused. */
        void await(StoredColumn column, TailRounds rounds) {
            long leaderDueNanos = askedNanos;
            while (true) {
                TailRounds.Round round = rounds.recent(wantedSince, cancellation);
                if (round.isScanning() && !(rounds.wantsRows() && round.wasEverWhole())) {
                    leaderDueNanos = System.nanoTime() + WAIT_FOR_LEADER.toNanos();
                }
                // When a tablet gets another leader in mid-scan, for a moment no server says that it is scanning.
                boolean isWorthIt = System.nanoTime() - leaderDueNanos < 0;
                if (round.isWhole() || hasWaited(round, askedNanos, isWorthIt ? WAIT_FOR_SCAN : patienceAfter(round))) {
                    answers.add(new Answer(column, rounds, round));
                    return;
                }
                cancellation.pause(POLL);
            }
        }

        private static Duration patienceAfter(TailRounds.Round round) {
            return round.wasSlow() ? WAIT_FOR_REPLY : WAIT_FOR_LEADER;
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

        /** May block briefly. A column is left out unless every key range has a reply that holds at the watermark. */
        public Findings at(long watermark) {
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
            return Findings.ofSource(tails, limits);
        }

        private Optional<TailPieces> covering(Answer answer, long watermark, long startNanos) {
            TailRounds.Round round = answer.round;
            for (int asked = 0; !round.pieces().holdsAt(watermark); asked++) {
                boolean isBeforeScan = round.wantedSince() <= watermark
                        && watermark < round.pieces().since();
                if (isBeforeScan || hasWaited(round, startNanos, patienceAfter(round))) {
                    return Optional.empty();
                }
                cancellation.pause(asked == 0 ? Duration.ZERO : POLL);
                round = answer.rounds.recent(watermark, cancellation);
            }
            return Optional.of(round.pieces());
        }
    }
}
