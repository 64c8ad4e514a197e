package io.minitable.query.fetch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.sql.tree.Table.Stored;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Keeps a query that forgot its sample from scanning a huge source, or a large table from being read as a small one. */
final class ScanGuard {
    private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SIZE_LIFETIME = Duration.ofSeconds(2);
    private static final Duration WAIT_FOR_SIZE = Duration.ofSeconds(30);
    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);
    private static final int REMEMBERED_TABLES = 10_000;

    private final Function<LocateRequest, CompletableFuture<LocateResponse>> locator;
    private final Settings settings;
    private final Cache<Long, Long> lastBytesByTable =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_TABLES).build();
    private final LoadingCache<Long, CompletableFuture<Long>> bytesByTable = CacheBuilder.newBuilder()
            .expireAfterWrite(SIZE_LIFETIME)
            .build(CacheLoader.from(tableId -> awaitBytes(tableId, System.nanoTime())));

    static ScanGuard of(Environment environment, Cluster cluster) {
        var controllers = new ControllerChannel(environment, cluster);
        return new ScanGuard(
                environment.settings(), request -> controllers.call(RoutingMethods.LOCATE, request, SIZE_TIMEOUT));
    }

    ScanGuard(Settings settings, Function<LocateRequest, CompletableFuture<LocateResponse>> locator) {
        this.locator = locator;
        this.settings = settings;
    }

    int maxTablets() {
        return settings.get(LiveSettings.MAX_SCAN_TABLETS);
    }

    /** Asks the controllers. If they cannot say, a table is as large as it last was. */
    private CompletableFuture<Optional<Long>> askBytes(long tableId) {
        LocateRequest request = LocateRequest.newBuilder()
                .setTableId(tableId)
                .setWantsSize(true)
                .build();
        return locator.apply(request)
                .exceptionally(_ -> LocateResponse.getDefaultInstance())
                .thenApply(response -> {
                    if (response.hasTableBytes()) {
                        lastBytesByTable.put(tableId, response.getTableBytes());
                    }
                    return Optional.ofNullable(lastBytesByTable.getIfPresent(tableId));
                });
    }

    /** A table has no size until its tablets have reported, as when it or the controllers' leader is new. One that gets none is heavy. */
    private CompletableFuture<Long> awaitBytes(long tableId, long sinceNanos) {
        return askBytes(tableId)
                .thenCompose(bytes -> bytes.isPresent() || System.nanoTime() - sinceNanos > WAIT_FOR_SIZE.toNanos()
                        ? CompletableFuture.completedFuture(bytes.orElse(Long.MAX_VALUE))
                        : Futures.done().thenComposeAsync(_ -> awaitBytes(tableId, sinceNanos), AFTER_A_PAUSE));
    }

    /** It blocks for the table's size if the tablets are too many, since they may hold next to nothing. */
    void check(Stored table, int tablets, boolean allowLargeScans, Cancellation cancellation) {
        int maxTablets = maxTablets();
        long freeBytes = settings.get(LiveSettings.FREE_SCAN_BYTES);
        if (tablets > maxTablets
                && !allowLargeScans
                && (freeBytes == 0 || cancellation.await(bytesByTable.getUnchecked(table.id())) >= freeBytes)) {
            throw new ScanTooLarge(table.name(), maxTablets);
        }
    }

    void checkSmall(String table, long rows) {
        int maxSmallRows = settings.get(LiveSettings.SMALL_TABLE_ROWS);
        if (rows > maxSmallRows) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "table \"" + table + "\" has no sample, and more than the " + maxSmallRows
                            + " rows that are read whole",
                    "CALL minitable.create_sample(table, rate), or SET minitable.sample = 'off'.");
        }
    }
}
