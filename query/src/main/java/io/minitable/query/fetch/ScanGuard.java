package io.minitable.query.fetch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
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
import java.util.concurrent.CompletableFuture;

/** Keeps a query that forgot its sample from scanning a huge source, or a large table from being read as a small one. */
final class ScanGuard {
    private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SIZE_LIFETIME = Duration.ofSeconds(2);
    private static final int REMEMBERED_TABLES = 10_000;

    private final ControllerChannel controllers;
    private final int maxTablets;
    private final long freeBytes;
    private final int maxSmallRows;
    private final Cache<Long, Long> lastBytesByTable =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_TABLES).build();
    private final LoadingCache<Long, CompletableFuture<Boolean>> lightByTable =
            CacheBuilder.newBuilder().expireAfterWrite(SIZE_LIFETIME).build(CacheLoader.from(this::isLight));

    ScanGuard(Environment environment, Cluster cluster) {
        Settings settings = environment.settings().orZero();
        this.controllers = new ControllerChannel(environment, cluster);
        this.maxTablets = settings.count("gateway.max_scan_tablets", 200);
        this.freeBytes = settings.bytes("gateway.free_scan_bytes", 1L << 30);
        this.maxSmallRows = settings.count("gateway.small_table_rows", 100_000);
    }

    int maxTablets() {
        return maxTablets;
    }

    /** A table whose size is not known is taken for what it last was, or else for heavy. */
    private CompletableFuture<Boolean> isLight(long tableId) {
        LocateRequest request = LocateRequest.newBuilder()
                .setTableId(tableId)
                .setWantsSize(true)
                .build();
        return controllers
                .call(RoutingMethods.LOCATE, request, SIZE_TIMEOUT)
                .exceptionally(_ -> LocateResponse.getDefaultInstance())
                .thenApply(response -> {
                    if (response.hasTableBytes()) {
                        lastBytesByTable.put(tableId, response.getTableBytes());
                    }
                    Long bytes = lastBytesByTable.getIfPresent(tableId);
                    return bytes != null && bytes < freeBytes;
                });
    }

    /** It blocks for a moment if the tablets are too many, since they may hold next to nothing. */
    void check(Stored table, int tablets, boolean allowLargeScans) {
        if (tablets > maxTablets && !allowLargeScans && !Futures.await(lightByTable.getUnchecked(table.id()))) {
            throw new ScanTooLarge(table.name(), maxTablets);
        }
    }

    void checkSmall(String table, long rows) {
        if (rows > maxSmallRows) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "table \"" + table + "\" has no sample, and more than the " + maxSmallRows
                            + " rows that are read whole",
                    "CALL minitable.create_sample(table, rate), or SET minitable.sample = 'off'.");
        }
    }
}
