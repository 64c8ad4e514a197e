package io.minitable.rpc.cluster;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.Micros;
import io.minitable.protocol.TableWatermark;
import io.minitable.protocol.WatermarkReply;
import io.minitable.protocol.WatermarkRequest;
import io.minitable.protocol.WatermarkWatch;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The watermarks that the keeper has pushed to this gateway, before committing them. A query can ask the shards at one without any wait,
 * since each replica judges a read for itself. But it may show nothing that it has read, not even an error in the rows, until the keeper has
 * {@linkplain Offer#confirmation confirmed} the offer. Any thread may call. A node has at most one.
 */
public final class WatermarkOffers {
    /** After this long the table is stuck or the offers are lost, and only the keeper can say which. */
    private static final Duration LIFETIME = Duration.ofSeconds(1);

    /** A new leader of the controllers knows of no watch. */
    private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);

    /** Tables are read at the highest of their offers. The shards of the others then wait for it, which must not take long. */
    private static final long WIDEST_SPREAD_MICROS = Micros.PER_SECOND / 10;

    private static final Duration WAIT_FOR_COMMIT = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Further confirmations wait, and share their requests. */
    private static final int REQUESTS_IN_FLIGHT = 8;

    /**
     * A refusal costs a second attempt. A gateway that is overloaded, or much further from the keeper than the others, gets many, and
     * so takes no offers while more than this share of the recent ones was refused.
     */
    private static final double MOST_REFUSED = 0.25;

    private static final int REMEMBERED_OUTCOMES = 16;

    private final Environment environment;
    private final Loop loop;
    private final Cluster cluster;
    private final WatermarkReader reader;
    private final ControllerChannel controllers;
    private final Counter confirmed;
    private final Counter refused;
    private final Map<Long, Received> received = new ConcurrentHashMap<>();

    /** The tables whose watch was renewed within the interval. */
    private final Map<Long, Boolean> watched = new ConcurrentHashMap<>();

    /** A query may share only a request that is sent after it began. */
    private final SequencedMap<WatermarkRequest, CompletableFuture<WatermarkReading>> unsent = new LinkedHashMap<>();

    private int inFlight;
    private volatile double refusedShare;

    /** One table's offer, and the message that brought it. */
    private record Received(TableWatermark table, WatermarkReply message, long atNanos) {}

    /** A watermark at which one attempt at a query may read some tables. */
    public final class Offer {
        private final WatermarkReading reading;
        private final long watermark;
        private final List<Long> tableIds;
        private @Nullable CompletableFuture<Optional<WatermarkReading>> confirmation;

        private Offer(WatermarkReading reading, List<Long> tableIds, long watermark) {
            this.reading = reading;
            this.watermark = watermark;
            this.tableIds = tableIds;
        }

        /** For choosing shards, replicas and plans. An age must come from the confirmation's. */
        public WatermarkReading reading() {
            return reading;
        }

        public long watermark() {
            return watermark;
        }

        /**
         * Asks the keeper, once. The reading has this watermark for every table and the same catalog, and keeps every promise of a
         * linearizable read. It is empty if the keeper refuses, and fails if that cannot be reached.
         */
        public synchronized CompletableFuture<Optional<WatermarkReading>> confirmation() {
            if (confirmation == null) {
                confirmation = confirm(tableIds, watermark, reading.catalog());
            }
            return confirmation;
        }
    }

    public WatermarkOffers(Environment environment, Cluster cluster, WatermarkReader reader) {
        this.environment = environment;
        this.loop = environment.loop();
        this.cluster = cluster;
        this.reader = reader;
        this.controllers = new ControllerChannel(environment, cluster);
        this.confirmed = outcomes("confirmed");
        this.refused = outcomes("refused");
        environment.rpc().receive(KeeperMethods.OFFER, this::take);
        loop.every(WATCH_INTERVAL, () -> {
            noteOutcome(false);
            watched.clear();
            received.values().removeIf(this::isOld);
        });
    }

    private Counter outcomes(String outcome) {
        return Counter.builder("minitable.gateway.watermark.offers")
                .description("Watermarks that queries began at before the keeper had confirmed them")
                .tag("outcome", outcome)
                .register(environment.meters());
    }

    /** Each second counts as a confirmation, so that offers are tried again. */
    private void noteOutcome(boolean isRefusal) {
        double share = refusedShare;
        refusedShare = share + ((isRefusal ? 1 : 0) - share) / REMEMBERED_OUTCOMES;
    }

    private void take(WatermarkReply message) {
        for (TableWatermark table : message.getTablesList()) {
            received.put(table.getTableId(), new Received(table, message, loop.nanoTime()));
        }
    }

    private boolean isOld(Received offer) {
        return loop.nanoTime() - offer.atNanos > LIFETIME.toNanos();
    }

    /** Empty unless each table has a recent offer, under this node's catalog. It has the keeper send more of them. */
    public Optional<Offer> latest(List<Long> tableIds) {
        Catalog catalog = cluster.catalog();
        if (tableIds.isEmpty()) {
            return Optional.empty();
        }
        watch(tableIds);
        if (refusedShare > MOST_REFUSED) {
            return Optional.empty();
        }
        WatermarkReply.Builder all = WatermarkReply.newBuilder();
        var watermarks = new LongSummaryStatistics();
        for (long tableId : tableIds) {
            Received offer = received.get(tableId);
            if (offer == null
                    || isOld(offer)
                    || offer.table.getInDoubt()
                    || offer.message.getCatalogVersion() != catalog.version()) {
                return Optional.empty();
            }
            all.setClock(offer.message.getClock()).addTables(offer.table);
            watermarks.accept(offer.table.getWatermark());
        }
        var reading = new WatermarkReading(all.build(), catalog, cluster.clock(), cluster.nearNodeIds());
        return watermarks.getMax() - watermarks.getMin() > WIDEST_SPREAD_MICROS
                ? Optional.empty()
                : Optional.of(new Offer(reading, tableIds, watermarks.getMax()));
    }

    private void watch(List<Long> tableIds) {
        WatermarkWatch.Builder watch = WatermarkWatch.newBuilder();
        for (long tableId : tableIds) {
            if (watched.putIfAbsent(tableId, true) == null) {
                watch.addTableIds(tableId);
            }
        }
        if (watch.getTableIdsCount() > 0) {
            var _ = controllers.call(
                    KeeperMethods.WATCH,
                    watch.setAddress(environment.self().getAddress()).build(),
                    TIMEOUT);
        }
    }

    /** A change of the catalog may have dropped a column, or renamed a table, below the watermark. The query has not seen that. */
    private CompletableFuture<Optional<WatermarkReading>> confirm(List<Long> tableIds, long watermark, Catalog used) {
        WatermarkRequest request = WatermarkRequest.newBuilder()
                .addAllTableIds(tableIds)
                .setMinimum(watermark)
                .setWaitMillis((int) WAIT_FOR_COMMIT.toMillis())
                .build();
        return loop.submit(() -> {
                    if (unsent.isEmpty()) {
                        loop.execute(this::send);
                    }
                    return unsent.computeIfAbsent(request, _ -> new CompletableFuture<>());
                })
                .thenApplyAsync(
                        reading -> {
                            boolean stands = reading.reply().getTablesCount() > 0
                                    && reading.reply().getCatalogVersion() == used.version();
                            (stands ? confirmed : refused).increment();
                            noteOutcome(!stands);
                            return Optional.of(reading).filter(_ -> stands);
                        },
                        loop);
    }

    private void send() {
        while (inFlight < REQUESTS_IN_FLIGHT && !unsent.isEmpty()) {
            var next = unsent.pollFirstEntry();
            inFlight++;
            reader.call(KeeperMethods.CONFIRM, next.getKey(), TIMEOUT)
                    .whenCompleteAsync(
                            (reading, failure) -> {
                                inFlight--;
                                Futures.settle(next.getValue(), reading, failure);
                                send();
                            },
                            loop);
        }
    }
}
