package io.minitable.replication.group;

import io.minitable.protocol.Empty;
import io.minitable.protocol.FetchEntriesRequest;
import io.minitable.protocol.FetchEntriesResponse;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupPulse;
import io.minitable.protocol.GroupSnapshotRequest;
import io.minitable.protocol.GroupSnapshotResponse;
import io.minitable.rpc.Method;

/** The calls between the hosts that have one name. */
record Methods(
        Method<GroupBatch, Empty> batch,
        Method<GroupPulse, Empty> pulse,
        Method<FetchEntriesRequest, FetchEntriesResponse> fetchEntries,
        Method<GroupSnapshotRequest, GroupSnapshotResponse> snapshot) {
    static Methods of(String hostName) {
        String prefix = "replication." + hostName;
        return new Methods(
                Method.live(prefix + ".batch", GroupBatch.parser(), Empty.parser()),
                Method.bulk(prefix + ".pulse", GroupPulse.parser(), Empty.parser()),
                Method.bulk(prefix + ".fetch_entries", FetchEntriesRequest.parser(), FetchEntriesResponse.parser()),
                Method.bulk(prefix + ".snapshot", GroupSnapshotRequest.parser(), GroupSnapshotResponse.parser()));
    }
}
