package io.minitable.sample;

import io.minitable.query.exchange.OwnerService;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Role;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.sample.query.QueryService;
import io.minitable.sample.replica.SampleServer;
import io.minitable.sample.store.ColumnStorage;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A sample server: its replicas, stored in column blocks, and the queries on them. */
public final class SampleRole {
    private static final Logger LOG = LoggerFactory.getLogger(SampleRole.class);

    /** A server with fewer rows scans them soon enough by code that is not compiled. */
    private static final long MANY_ROWS = 250_000;

    private static final Duration BETWEEN_COUNTS = Duration.ofMillis(500);

    private static final int REHEARSALS = 40;

    private SampleRole() {}

    /** Whether the rows come from its disk, from another server or from the source, it rehearses as they arrive. */
    private static void rehearseOnceLarge(Environment environment, ColumnStorage storage, QueryService queries) {
        if (storage.isClosed()) {
            return;
        }
        if (storage.rowCount() < MANY_ROWS) {
            environment.loop().schedule(BETWEEN_COUNTS, () -> rehearseOnceLarge(environment, storage, queries));
            return;
        }
        queries.rehearse(REHEARSALS).exceptionally(failure -> {
            LOG.warn("The first queries will be slow, since the rehearsal failed", failure);
            return null;
        });
    }

    /** Opens the storage in {@code dataDir}, which blocks, and starts the rest on the environment's loop. */
    public static Role start(Environment environment, Cluster cluster, Path dataDir) {
        var storage = new ColumnStorage(environment, dataDir);
        SampleServer server = SampleServer.start(environment, cluster, storage);
        QueryService queries = QueryService.start(environment, server.gate(), dataDir.resolve("engine"));
        queries.abandonStuckWhile(server::diskHangs);
        queries.refreshIdleResults(server::watermark);
        queries.ownPartitions(new OwnerService(environment, cluster, dataDir.resolve("engine")));
        rehearseOnceLarge(environment, storage, queries);
        return server;
    }
}
