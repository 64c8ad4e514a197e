package io.minitable.rpc.methods;

import io.minitable.protocol.AbortCommitRequest;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CountCopiesRequest;
import io.minitable.protocol.CountCopiesResponse;
import io.minitable.protocol.Empty;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.HeartbeatResponse;
import io.minitable.protocol.ListKeptDataResponse;
import io.minitable.protocol.ListNodesResponse;
import io.minitable.protocol.ListTabletsRequest;
import io.minitable.protocol.ListTabletsResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.protocol.SettingsInUse;
import io.minitable.rpc.Method;

/** What nodes and gateways ask of the controllers' leader. */
public final class ControlMethods {
    public static final Method<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
            Method.live("control.heartbeat", HeartbeatRequest.parser(), HeartbeatResponse.parser());
    public static final Method<ReadCatalogRequest, ReadCatalogResponse> READ_CATALOG =
            Method.live("control.read_catalog", ReadCatalogRequest.parser(), ReadCatalogResponse.parser());
    /** To a server or a controller, which answers with the last catalog that it had. */
    public static final Method<ReadCatalogRequest, ReadCatalogResponse> WITNESS_CATALOG =
            Method.live("control.witness_catalog", ReadCatalogRequest.parser(), ReadCatalogResponse.parser());

    /** The same, but the catalog has only its version, and the tablets that forces have given up. */
    public static final Method<ReadCatalogRequest, ReadCatalogResponse> WITNESS_FORCES =
            Method.live("control.witness_forces", ReadCatalogRequest.parser(), ReadCatalogResponse.parser());

    public static final Method<OperationRequest, OperationResponse> OPERATE =
            Method.live("control.operate", OperationRequest.parser(), OperationResponse.parser());
    public static final Method<AbortCommitRequest, CommitOutcome> ABORT_COMMIT =
            Method.live("control.abort_commit", AbortCommitRequest.parser(), CommitOutcome.parser());
    public static final Method<ListTabletsRequest, ListTabletsResponse> LIST_TABLETS =
            Method.bulk("control.list_tablets", ListTabletsRequest.parser(), ListTabletsResponse.parser());
    public static final Method<Empty, ListNodesResponse> LIST_NODES =
            Method.bulk("control.list_nodes", Empty.parser(), ListNodesResponse.parser());

    public static final Method<Empty, ListKeptDataResponse> LIST_KEPT_DATA =
            Method.bulk("control.list_kept_data", Empty.parser(), ListKeptDataResponse.parser());

    public static final Method<CountCopiesRequest, CountCopiesResponse> COUNT_COPIES =
            Method.live("control.count_copies", CountCopiesRequest.parser(), CountCopiesResponse.parser());

    /** To a follower, from a node that it answers far sooner than the leader does. Since cluster version 5. */
    public static final Method<NodeRef, Empty> LEADER_IS_SLOW =
            Method.live("control.leader_is_slow", NodeRef.parser(), Empty.parser());

    /** The same, if the other follower answers the node no sooner. It counts only while that one is down. */
    public static final Method<NodeRef, Empty> OTHERS_ARE_SLOW =
            Method.live("control.others_are_slow", NodeRef.parser(), Empty.parser());

    /** To any node, which looks in its folder now. */
    public static final Method<Empty, ListKeptDataResponse> LOOK_ASIDE =
            Method.bulk("control.look_aside", Empty.parser(), ListKeptDataResponse.parser());

    /** Tells the leader of a catalog that it has forgotten. */
    public static final Method<CatalogState, Empty> REMIND =
            Method.bulk("control.remind", CatalogState.parser(), Empty.parser());

    /** Every node serves it. */
    public static final Method<Empty, SettingsInUse> LIST_SETTINGS =
            Method.live("node.list_settings", Empty.parser(), SettingsInUse.parser());

    private ControlMethods() {}
}
