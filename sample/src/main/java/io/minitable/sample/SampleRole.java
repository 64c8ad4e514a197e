package io.minitable.sample;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Role;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.sample.query.QueryService;
import io.minitable.sample.replica.SampleServer;
import io.minitable.sample.store.ColumnStorage;
import java.nio.file.Path;

/** A sample server: its replicas, stored in column blocks, and the queries on them. */
public final class SampleRole {
    private SampleRole() {}

    /** Opens the storage in {@code dataDir}, which blocks, and starts the rest on the environment's loop. */
    public static Role start(Environment environment, Cluster cluster, Path dataDir) {
        var storage = new ColumnStorage(environment, dataDir);
        SampleServer server = SampleServer.start(environment, cluster, storage);
        QueryService.start(environment, server.gate(), dataDir.resolve("engine"));
        return server;
    }
}
