package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Comparators;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ShardWork;
import io.minitable.query.fetch.TailFetcher;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkOffers;
import io.minitable.rpc.cluster.WatermarkOffers.Offer;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the watermark for each attempt at one query. It takes the keeper's {@linkplain WatermarkOffers offer} if that will do as it is.
 * Whatever needs a wait or an error is decided by linearizable reads.
 */
final class WatermarkChoice {
    /** However small the staleness limit, servers get this long to answer. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

    /** However large, a query does not wait longer than this for servers that are down. */
    private static final Duration MOST_PATIENCE = Duration.ofSeconds(30);

    /** A watermark that is too old gets this long to catch up, as it does just after a restart. */
    private static final Duration CATCH_UP = Duration.ofSeconds(1);

    private static final Duration REACH_THE_PRESENT = Duration.ofSeconds(5);

    /** After a shorter wait, reading the watermark again would cost more than it could gain. */
    private static final Duration NEGLIGIBLE_WAIT = Duration.ofMillis(5);

    /** A wait for tails that is longer was for a scan, and the offer from before it is too old. */
    private static final Duration LONGEST_ROUND_OF_TAILS = Duration.ofMillis(100);

    private final WatermarkReader reader;
    private final QueryOffers offers;
    private final Map<Table.Stored, Rate> rates;
    private final List<Long> tableIds;
    private final QueryContext context;

    private final ReadSettings settings;
    private long startNanos = System.nanoTime();
    private long patienceStartNanos = startNanos;

    /** A reading that was taken for this query a moment ago, and that its first attempt can use. */
    private @Nullable WatermarkReading justRead;

    private final long patienceNanos;

    /** The offer for the first attempt, if its tails decide which. */
    private @Nullable Chosen justOffered;

    private boolean hasAwaitedEarlierReads;

    /** That of the latest view, when its attempt began. */
    private @Nullable Freshness firstFreshness;

    /** A watermark, and a reading in which every table has reached it, or else the offer that it is from. */
    record Chosen(
            WatermarkReading reading,
            long watermark,
            @Nullable Offer offer) {
        Chosen(WatermarkReading reading, long watermark) {
            this(reading, watermark, null);
        }
    }

    WatermarkChoice(WatermarkReader reader, Map<Table.Stored, Rate> rates, QueryContext context) {
        this(reader, null, rates, context);
    }

    /** A caller that gives {@code offers} must show nothing of an attempt until it is {@link #confirmed}. */
    WatermarkChoice(
            WatermarkReader reader,
            @Nullable WatermarkOffers offers,
            Map<Table.Stored, Rate> rates,
            QueryContext context) {
        this.reader = reader;
        this.rates = rates;
        this.tableIds = rates.keySet().stream().map(Table.Stored::id).distinct().toList();
        this.offers = new QueryOffers(offers, rates, tableIds, context);
        this.context = context;
        this.settings = context.settings();
        // A tenth is kept back, so that the error arrives within the limit.
        this.patienceNanos = patienceOf(settings).toNanos() * 9 / 10;
    }

    private Optional<Chosen> offered() {
        return offers.latest().map(offer -> new Chosen(offer.reading(), offer.watermark(), offer));
    }

    /** Blocks for the view of an attempt that began at an offer, with the keeper's word for it. Fails with {@link QueryOffers.Unconfirmed}. */
    SampleView confirmed(Offer offer, SampleView view) {
        return viewAt(
                offers.confirm(offer, this::renewPatience),
                view.watermark(),
                view.work(),
                requireNonNull(firstFreshness));
    }

    /** How long a query waits for servers that do not answer. */
    static Duration patienceOf(ReadSettings settings) {
        return Comparators.min(Comparators.max(settings.maxStaleness(), LEAST_PATIENCE), MOST_PATIENCE);
    }

    private long giveUpNanos() {
        return patienceStartNanos + patienceNanos;
    }

    Duration remaining() {
        return Duration.ofNanos(giveUpNanos() - System.nanoTime());
    }

    void renewPatience() {
        patienceStartNanos = System.nanoTime();
    }

    /** The watermark for a query that has waited for its turn. That time is not held against the servers. */
    Chosen afterWait(Duration wait, Chosen before, @Nullable MinitableException earlier, boolean takesOffer) {
        patienceStartNanos += wait.toNanos();
        if (wait.compareTo(NEGLIGIBLE_WAIT) < 0 && (before.offer == null || takesOffer)) {
            return before;
        }
        return takesOffer ? choose(earlier) : read(earlier);
    }

    OptionalLong fixed() {
        return context.fixedWatermark();
    }

    /**
     * Waits for the tails, which must come before the watermark, and gets that meanwhile. If they take long, it is dropped as too old. The
     * latest offer may be past them by then, so the one from before is kept for that case, which spares a second round.
     */
    TailFetcher.Scans readingAheadOf(boolean wantsTails, Supplier<TailFetcher.Scans> wait) {
        long beganNanos = System.nanoTime();
        Optional<Chosen> early = offered();
        if (wantsTails) {
            var _ = early.map(Chosen::offer).map(Offer::confirmation);
        }
        boolean reads = fixed().isEmpty() && early.isEmpty();
        CompletableFuture<WatermarkReading> reading =
                reads ? reader.readAtLeast(tableIds, 0, atLeastBriefly(remaining())) : new CompletableFuture<>();
        CompletableFuture<Long> readNanos = reading.handle((_, _) -> System.nanoTime());
        TailFetcher.Scans tails = wait.get();
        startNanos = System.nanoTime();
        renewPatience();
        if (reads && startNanos - readNanos.getNow(startNanos) < NEGLIGIBLE_WAIT.toNanos()) {
            justRead = requireReady(context.cancellation().await(reading));
        } else if (wantsTails && startNanos - beganNanos < LONGEST_ROUND_OF_TAILS.toNanos()) {
            justOffered = Stream.concat(offered().stream(), early.stream())
                    .filter(offer -> tails.holdAt(offer.watermark))
                    .findFirst()
                    .orElse(null);
        }
        return tails;
    }

    /** The watermarks as they are now, once they are beyond doubt or cover a fixed one. Fails with 55000 unless each table has a ready sample that is large enough. */
    WatermarkReading current() {
        if (fixed().isPresent()) {
            WatermarkReading first = context.cancellation().await(reader.read(tableIds, atLeastBriefly(remaining())));
            if (covers(first, fixed().getAsLong())) {
                return requireReady(first);
            }
        }
        return requireReady(context.cancellation().await(reader.readAtLeast(tableIds, 0, atLeastBriefly(remaining()))));
    }

    /**
     * Waits until the tables have reached the watermark that this connection last got from others. An analyst who has asked
     * for marked answers in place of refusals is kept waiting only briefly.
     */
    private void awaitEarlierReads() {
        OptionalLong awaited = context.seen().awaitedBy(tableIds);
        if (awaited.isEmpty() || fixed().isPresent() || hasAwaitedEarlierReads) {
            return;
        }
        hasAwaitedEarlierReads = true;
        long earlier = awaited.getAsLong();
        WatermarkReading reading = justRead == null ? current() : justRead;
        long endNanos = settings.markStale() ? startNanos + catchUpNanos() : giveUpNanos();
        while (lowest(reading) < earlier && endNanos - System.nanoTime() > 0) {
            reading = await(earlier, Duration.ofNanos(Math.min(endNanos - System.nanoTime(), catchUpNanos())));
            Freshness.now(reading, lowest(reading), settings).requireAccepted(settings);
        }
        if (lowest(reading) < earlier && !settings.markStale()) {
            throw SqlState.TOO_STALE.error(
                    "the watermark %d has not reached %d, at which this connection has read another table or the source"
                            .formatted(lowest(reading), earlier),
                    "minitable.samples shows each sample's watermark. SET minitable.on_stale = 'mark' to get the answer anyway.");
        }
        justRead = reading;
    }

    /** Gives the watermarks time to reach a timestamp that has just passed, and goes on whether or not they do. */
    void awaitBriefly(long timestamp) {
        if (fixed().isEmpty() && (justRead == null || !covers(justRead, timestamp))) {
            justRead = null;
            justOffered = null;
            await(timestamp, Collections.min(List.of(settings.maxStaleness(), REACH_THE_PRESENT)));
            renewPatience();
        }
    }

    private long catchUpNanos() {
        return Math.min(CATCH_UP.toMillis(), settings.maxStaleness().toMillis() / 2) * 1_000_000;
    }

    /** If an earlier attempt found a shard unreachable, that is the better explanation of a stale watermark. */
    Chosen choose(@Nullable MinitableException earlier) {
        Optional<Chosen> suited = Optional.ofNullable(justOffered);
        justOffered = null;
        return suited.or(() -> justRead == null ? offered() : Optional.empty()).orElseGet(() -> read(earlier));
    }

    private Chosen read(@Nullable MinitableException earlier) {
        awaitEarlierReads();
        Chosen chosen = choose(justRead == null ? current() : justRead);
        justRead = null;
        Freshness freshness = Freshness.now(chosen.reading, chosen.watermark, settings);
        if (earlier != null && freshness.isStale() && !settings.markStale()) {
            throw earlier;
        }
        freshness.requireAccepted(settings);
        return chosen;
    }

    private Chosen choose(WatermarkReading first) {
        WatermarkReading reading = first;
        long minimum = settings.minWatermark().orElse(Long.MIN_VALUE);
        if (fixed().isPresent()) {
            return atFixed(reading, fixed().getAsLong(), minimum);
        }
        if (lowest(reading) < minimum) {
            reading = reach(reading, minimum, "minitable.min_watermark");
        }
        if (!settings.markStale()) {
            reading = caughtUp(reading);
        }
        // Any of the tables may have been read at its own watermark before, so only the highest is safe.
        long highest = highest(reading);
        return new Chosen(reach(reading, highest, "the other tables' watermark"), highest);
    }

    /** The view, or a later one at the timestamp from which the source has had the rows that the query joins. */
    SampleView notBefore(SampleView view, long sourceChange) {
        renewPatience();
        return sourceChange <= view.watermark()
                ? view
                : viewAt(
                        new Chosen(
                                reach(
                                        view.reading(),
                                        sourceChange,
                                        "the latest change of a joined table that has no sample"),
                                sourceChange),
                        view.work());
    }

    private Chosen atFixed(WatermarkReading reading, long watermark, long minimum) {
        if (watermark < minimum) {
            throw SqlState.TOO_STALE.error(
                    "the fixed watermark " + watermark + " is below minitable.min_watermark " + minimum,
                    "End the REPEATABLE READ block, or RESET minitable.read_at or minitable.min_watermark.");
        }
        return new Chosen(reach(reading, watermark, "the watermark asked for"), watermark);
    }

    /** The confirmation of an offer is asked for now, so that it runs beside the attempt. */
    SampleView viewAt(Chosen chosen, ShardWork work) {
        if (chosen.offer != null) {
            var _ = chosen.offer.confirmation();
        }
        firstFreshness = Freshness.now(chosen.reading, chosen.watermark, settings);
        return viewAt(chosen.reading, chosen.watermark, work, firstFreshness);
    }

    private SampleView viewAt(WatermarkReading reading, long watermark, ShardWork work, Freshness first) {
        return new SampleView(
                reading,
                watermark,
                giveUpNanos(),
                context.requester(),
                context.trace(),
                work,
                () -> Freshness.now(reading, watermark, settings).requireAcceptedSince(first, settings));
    }

    private WatermarkReading caughtUp(WatermarkReading first) {
        long endNanos = startNanos + catchUpNanos();
        WatermarkReading reading = first;
        while (Freshness.now(reading, highest(reading), settings).isStale() && endNanos - System.nanoTime() > 0) {
            reading = await(lowest(reading) + 1, Duration.ofNanos(endNanos - System.nanoTime()));
        }
        return reading;
    }

    private WatermarkReading reach(WatermarkReading reading, long timestamp, String what) {
        if (covers(reading, timestamp)) {
            return reading;
        }
        Duration limit = Collections.min(List.of(settings.maxStaleness(), Duration.ofDays(1)));
        WatermarkReading last = await(timestamp, limit.minusNanos(System.nanoTime() - patienceStartNanos));
        if (lowest(last) < timestamp) {
            throw SqlState.TOO_STALE.error(
                    "the watermark %d has not reached %s, %d, within minitable.max_staleness, %d ms"
                            .formatted(lowest(last), what, timestamp, limit.toMillis()),
                    "Timestamps are microseconds since 1970. minitable.samples shows each sample's watermark.");
        }
        return last;
    }

    private WatermarkReading await(long timestamp, Duration wait) {
        return requireReady(
                context.cancellation().await(reader.readAtLeast(tableIds, timestamp, atLeastBriefly(wait))));
    }

    private static Duration atLeastBriefly(Duration wait) {
        return Collections.max(List.of(wait, Duration.ofMillis(200)));
    }

    private WatermarkReading requireReady(WatermarkReading reading) {
        rates.forEach((table, rate) -> {
            Catalog.Table known = reading.catalog()
                    .table(table.id())
                    .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error(
                            "relation \"" + table.name() + "\" was dropped or truncated while it was being read"));
            var wanted = new Sample(table.by(), rate);
            boolean isDeclared = known.sampleRates(table.by()).stream().anyMatch(each -> each.compareTo(rate) >= 0);
            if (!isReady(reading, table.id(), wanted)) {
                String there = known.samples().stream()
                        .map(each -> each.describe(known.schema())
                                + (reading.isReady(table.id(), each) ? "" : " (backfilling)"))
                        .collect(joining(", "));
                throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        "table \"%s\" has no ready sample of %s or more; it has %s"
                                .formatted(
                                        table.name(),
                                        wanted.describe(table.schema()),
                                        there.isEmpty() ? "none" : there),
                        isDeclared
                                ? "Wait until minitable.samples shows it ready."
                                : "Use a smaller rate, or CALL minitable.create_sample(table, rate, %swait => true)."
                                        .formatted(table.by().isRows() ? "" : "by => columns, "));
            }
        });
        return reading;
    }

    /** Whether the table has a ready sample that holds this one. */
    static boolean isReady(WatermarkReading reading, long tableId, Sample wanted) {
        return reading.catalog().table(tableId).stream()
                .flatMap(table -> table.samples().stream())
                .anyMatch(each -> each.by().equals(wanted.by())
                        && each.rate().compareTo(wanted.rate()) >= 0
                        && reading.isReady(tableId, each));
    }

    private boolean covers(WatermarkReading reading, long timestamp) {
        return tableIds.stream().allMatch(id -> reading.covers(id, timestamp));
    }

    private long lowest(WatermarkReading reading) {
        return tableIds.stream().mapToLong(reading::watermark).min().orElseThrow();
    }

    private long highest(WatermarkReading reading) {
        return tableIds.stream().mapToLong(reading::watermark).max().orElseThrow();
    }
}
