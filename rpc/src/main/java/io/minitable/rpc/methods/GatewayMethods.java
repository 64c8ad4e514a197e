package io.minitable.rpc.methods;

import io.minitable.protocol.Empty;
import io.minitable.protocol.ListSessionsRequest;
import io.minitable.protocol.LockWaitList;
import io.minitable.protocol.Owner;
import io.minitable.protocol.PanelList;
import io.minitable.protocol.RecentHistogramList;
import io.minitable.protocol.SessionList;
import io.minitable.protocol.SlowStatementList;
import io.minitable.protocol.StopSessionRequest;
import io.minitable.protocol.TemporaryUsage;
import io.minitable.rpc.Method;

/** What gateways ask of each other, so that any of them can show and stop the sessions of all. */
public final class GatewayMethods {
    public static final Method<ListSessionsRequest, SessionList> LIST_SESSIONS =
            Method.live("gateway.list_sessions", ListSessionsRequest.parser(), SessionList.parser());

    public static final Method<StopSessionRequest, Empty> STOP_SESSION =
            Method.live("gateway.stop_session", StopSessionRequest.parser(), Empty.parser());

    public static final Method<Empty, SlowStatementList> LIST_SLOW_STATEMENTS =
            Method.live("gateway.list_slow_statements", Empty.parser(), SlowStatementList.parser());

    public static final Method<ListSessionsRequest, PanelList> LIST_PANELS =
            Method.bulk("gateway.list_panels", ListSessionsRequest.parser(), PanelList.parser());

    public static final Method<Empty, RecentHistogramList> RECENT_HISTOGRAMS =
            Method.live("gateway.recent_histograms", Empty.parser(), RecentHistogramList.parser());

    /** It needs {@code Gate.TRANSACTION_LOCKS}. */
    public static final Method<Empty, LockWaitList> LIST_LOCK_WAITS =
            Method.live("gateway.list_lock_waits", Empty.parser(), LockWaitList.parser());

    public static final Method<Owner, TemporaryUsage> TEMPORARY_USAGE =
            Method.live("gateway.temporary_usage", Owner.parser(), TemporaryUsage.parser());

    private GatewayMethods() {}
}
