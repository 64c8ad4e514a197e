package io.minitable.gateway.statement;

import io.minitable.client.MinitableClient;
import io.minitable.gateway.backup.Backups;
import io.minitable.gateway.history.HistorySchedule;
import io.minitable.query.execute.QueryRunner;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.memory.MemoryAccount;
import java.util.concurrent.CompletableFuture;

/**
 * What all the sessions of a gateway share.
 *
 * @param hasAdminPasswordFile whether the built-in admin has a password here even if the catalog holds none
 */
public record Services(
        Cluster cluster,
        Controllers controllers,
        MinitableClient client,
        QueryRunner queries,
        int maxResultRowBytes,
        Backups backups,
        HistorySchedule histories,
        MemoryAccount memory,
        SendWindows sendWindows,
        KeyLocks keyLocks,
        Deadlocks deadlocks,
        OpenSessions sessions,
        TemporaryTables temporaries,
        TemporaryQuotas quotas,
        KeyChecks keyChecks,
        SlowStatements slowStatements,
        PanelStatistics panels,
        GatewayMeters meters,
        boolean hasAdminPasswordFile) {
    /** Blocks until the start of a name has come. Writes and pins then lie above it. */
    public void awaitStart(long micros, Cancellation cancellation) {
        CompletableFuture<Void> come = client.awaitStart(micros, cluster.clock());
        if (!come.isDone()) {
            cancellation.await(come.thenApply(_ -> true));
        }
    }
}
