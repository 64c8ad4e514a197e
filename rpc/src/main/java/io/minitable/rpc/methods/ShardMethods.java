package io.minitable.rpc.methods;

import io.minitable.protocol.AuditReply;
import io.minitable.protocol.AuditRequest;
import io.minitable.protocol.MergeKeys;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.protocol.SourceRowsRequest;
import io.minitable.protocol.SplitAtKey;
import io.minitable.rpc.Method;

/** The upkeep of sample shards. */
public final class ShardMethods {
    /** To the controllers' leader. Repeat it until it is done. */
    public static final Method<SplitAtKey, OperationResponse> SPLIT =
            Method.live("shard.split", SplitAtKey.parser(), OperationResponse.parser());

    /** To the controllers' leader. Repeat it until it is done. */
    public static final Method<MergeKeys, OperationResponse> MERGE =
            Method.live("shard.merge", MergeKeys.parser(), OperationResponse.parser());

    /** To a sample server. Repeat it until it is done. */
    public static final Method<AuditRequest, AuditReply> AUDIT =
            Method.live("shard.audit", AuditRequest.parser(), AuditReply.parser());

    /** To a tablet server. */
    public static final Method<SourceRowsRequest, SnapshotChunk> SOURCE_ROWS =
            Method.bulk("shard.source_rows", SourceRowsRequest.parser(), SnapshotChunk.parser());

    private ShardMethods() {}
}
