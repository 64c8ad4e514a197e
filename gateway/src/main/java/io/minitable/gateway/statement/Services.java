package io.minitable.gateway.statement;

import io.minitable.client.MinitableClient;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.sql.execute.QueryRunner;

/** What all the sessions of a gateway share. */
public record Services(
        Cluster cluster,
        Controllers controllers,
        MinitableClient client,
        QueryRunner queries,
        SpoolSpace spools,
        MemoryBudget memory,
        KeyLocks keyLocks,
        OpenSessions sessions,
        GatewayMeters meters) {}
