package io.minitable.rpc.methods;

import io.minitable.protocol.AuditReply;
import io.minitable.protocol.AuditRequest;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.protocol.SourceRowsRequest;
import io.minitable.rpc.Method;

/** The upkeep of sample shards. */
public final class ShardMethods {
    /** To a sample server. Repeat it until it is done. */
    public static final Method<AuditRequest, AuditReply> AUDIT =
            Method.live("shard.audit", AuditRequest.parser(), AuditReply.parser());

    /** To a tablet server. */
    public static final Method<SourceRowsRequest, SnapshotChunk> SOURCE_ROWS =
            Method.bulk("shard.source_rows", SourceRowsRequest.parser(), SnapshotChunk.parser());

    private ShardMethods() {}
}
