package io.minitable.rpc.methods;

import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.AbsorbTabletRequest;
import io.minitable.protocol.CheckLeadersRequest;
import io.minitable.protocol.CheckLeadersResponse;
import io.minitable.protocol.CreateTabletRequest;
import io.minitable.protocol.DamagedRowsRequest;
import io.minitable.protocol.DamagedRowsResponse;
import io.minitable.protocol.DeleteReplicaRequest;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ExpectReplicaRequest;
import io.minitable.protocol.FenceIds;
import io.minitable.protocol.FenceTabletRequest;
import io.minitable.protocol.FreezeTabletRequest;
import io.minitable.protocol.FreezeTabletResponse;
import io.minitable.protocol.FrozenState;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.InspectReplicaResponse;
import io.minitable.protocol.SealTabletRequest;
import io.minitable.protocol.ServerList;
import io.minitable.protocol.SetReplicasRequest;
import io.minitable.protocol.SettingAsideResponse;
import io.minitable.protocol.SplitTabletRequest;
import io.minitable.protocol.TabletAdminResponse;
import io.minitable.protocol.TabletServerReport;
import io.minitable.protocol.TabletServerReportResponse;
import io.minitable.protocol.TransferLeaderRequest;
import io.minitable.rpc.Method;

/**
 * What the controllers ask of tablet servers, and the report that they get from them. A command for a leader fails with
 * {@link io.minitable.rpc.NotLeaderException} on any other node.
 */
public final class TabletAdminMethods {
    public static final Method<CreateTabletRequest, TabletAdminResponse> CREATE =
            Method.live("tablet_admin.create", CreateTabletRequest.parser(), TabletAdminResponse.parser());
    public static final Method<SplitTabletRequest, TabletAdminResponse> SPLIT =
            Method.live("tablet_admin.split", SplitTabletRequest.parser(), TabletAdminResponse.parser());
    public static final Method<FreezeTabletRequest, FreezeTabletResponse> FREEZE =
            Method.live("tablet_admin.freeze", FreezeTabletRequest.parser(), FreezeTabletResponse.parser());

    public static final Method<AbsorbTabletRequest, TabletAdminResponse> ABSORB =
            Method.live("tablet_admin.absorb", AbsorbTabletRequest.parser(), TabletAdminResponse.parser());

    /** From the leader that is to absorb a frozen tablet, to any replica of it. */
    public static final Method<InspectReplicaRequest, FrozenState> FETCH_FROZEN =
            Method.bulk("tablet_admin.fetch_frozen", InspectReplicaRequest.parser(), FrozenState.parser());

    /** Between the servers of a tablet that has no sound replica left. */
    public static final Method<DamagedRowsRequest, DamagedRowsResponse> READ_DAMAGED =
            Method.bulk("tablet_admin.read_damaged", DamagedRowsRequest.parser(), DamagedRowsResponse.parser());

    public static final Method<SetReplicasRequest, TabletAdminResponse> SET_REPLICAS =
            Method.live("tablet_admin.set_replicas", SetReplicasRequest.parser(), TabletAdminResponse.parser());
    public static final Method<TransferLeaderRequest, TabletAdminResponse> TRANSFER_LEADER =
            Method.live("tablet_admin.transfer_leader", TransferLeaderRequest.parser(), TabletAdminResponse.parser());
    public static final Method<FenceTabletRequest, TabletAdminResponse> FENCE =
            Method.live("tablet_admin.fence", FenceTabletRequest.parser(), TabletAdminResponse.parser());
    public static final Method<SealTabletRequest, TabletAdminResponse> SEAL =
            Method.live("tablet_admin.seal", SealTabletRequest.parser(), TabletAdminResponse.parser());
    public static final Method<DeleteReplicaRequest, TabletAdminResponse> DELETE_REPLICA =
            Method.live("tablet_admin.delete_replica", DeleteReplicaRequest.parser(), TabletAdminResponse.parser());
    public static final Method<InspectReplicaRequest, InspectReplicaResponse> INSPECT =
            Method.live("tablet_admin.inspect", InspectReplicaRequest.parser(), InspectReplicaResponse.parser());
    public static final Method<ExpectReplicaRequest, Empty> EXPECT =
            Method.live("tablet_admin.expect", ExpectReplicaRequest.parser(), Empty.parser());
    /** Only a leader answers, once it has confirmed that it leads, and only if the tablet is not frozen. */
    public static final Method<InspectReplicaRequest, TabletAdminResponse> CONFIRM =
            Method.live("tablet_admin.confirm", InspectReplicaRequest.parser(), TabletAdminResponse.parser());

    public static final Method<Empty, SettingAsideResponse> SETTING_ASIDE =
            Method.live("tablet_admin.setting_aside", Empty.parser(), SettingAsideResponse.parser());
    public static final Method<AbandonReplicaRequest, TabletAdminResponse> ABANDON =
            Method.live("tablet_admin.abandon", AbandonReplicaRequest.parser(), TabletAdminResponse.parser());
    public static final Method<TabletServerReport, TabletServerReportResponse> REPORT =
            Method.live("tablet_admin.report", TabletServerReport.parser(), TabletServerReportResponse.parser());
    public static final Method<CheckLeadersRequest, CheckLeadersResponse> CHECK_LEADERS =
            Method.live("tablet_admin.check_leaders", CheckLeadersRequest.parser(), CheckLeadersResponse.parser());
    public static final Method<CheckLeadersRequest, CheckLeadersResponse> COMPARE_LEADERS =
            Method.live("tablet_admin.compare_leaders", CheckLeadersRequest.parser(), CheckLeadersResponse.parser());
    public static final Method<ServerList, Empty> GREET =
            Method.live("tablet_admin.greet", ServerList.parser(), Empty.parser());
    public static final Method<FenceIds, FenceIds> CHECK_FENCES =
            Method.live("tablet_admin.check_fences", FenceIds.parser(), FenceIds.parser());

    private TabletAdminMethods() {}
}
