package io.minitable.rpc.methods;

import io.minitable.protocol.DescribeTableRequest;
import io.minitable.protocol.DescribeTableResponse;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.rpc.Method;

/** What the Java client asks of the controllers. */
public final class RoutingMethods {
    public static final Method<DescribeTableRequest, DescribeTableResponse> DESCRIBE_TABLE = Method.live(
                    "routing.describe_table", DescribeTableRequest.parser(), DescribeTableResponse.parser())
            .forClients();
    public static final Method<LocateRequest, LocateResponse> LOCATE = Method.live(
                    "routing.locate", LocateRequest.parser(), LocateResponse.parser())
            .forClients();

    private RoutingMethods() {}
}
