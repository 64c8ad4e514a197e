package io.minitable.rpc.methods;

import io.minitable.protocol.AttendRequest;
import io.minitable.protocol.AttendResponse;
import io.minitable.protocol.DescribeTableRequest;
import io.minitable.protocol.DescribeTableResponse;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.RouteNews;
import io.minitable.protocol.RouteNewsPosition;
import io.minitable.rpc.Method;

/** What the Java client asks of the controllers. */
public final class RoutingMethods {
    public static final Method<DescribeTableRequest, DescribeTableResponse> DESCRIBE_TABLE = Method.live(
                    "routing.describe_table", DescribeTableRequest.parser(), DescribeTableResponse.parser())
            .forClients();
    public static final Method<LocateRequest, LocateResponse> LOCATE = Method.live(
                    "routing.locate", LocateRequest.parser(), LocateResponse.parser())
            .forClients();

    /** Refused with 0A000 before cluster version 0.5. */
    public static final Method<AttendRequest, AttendResponse> ATTEND = Method.live(
                    "routing.attend", AttendRequest.parser(), AttendResponse.parser())
            .forClients();

    public static final Method<RouteNewsPosition, RouteNews> NEWS = Method.live(
                    "routing.news", RouteNewsPosition.parser(), RouteNews.parser())
            .forClients();

    private RoutingMethods() {}
}
