package io.minitable.rpc.methods;

import io.minitable.protocol.AheadChunk;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.DeliveryReply;
import io.minitable.protocol.Empty;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Method;

/** What tablet leaders send to sample servers. */
public final class ForwardMethods {
    /** The newest segments, once a tick. */
    public static final Method<Delivery, DeliveryReply> DELIVER =
            Method.live("forward.deliver", Delivery.parser(), DeliveryReply.parser());

    /** Older segments, for a replica that has fallen behind. */
    public static final Method<Delivery, DeliveryReply> CATCH_UP =
            Method.bulk("forward.catch_up", Delivery.parser(), DeliveryReply.parser());

    /** Answers once the chunk's keys have a frontier at or above its timestamp. */
    public static final Method<SnapshotChunk, Empty> INSTALL =
            Method.bulk("forward.install", SnapshotChunk.parser(), Empty.parser());

    /** Changes of a large commit before their time. Fails with 53000 if there is no room for them. */
    public static final Method<AheadChunk, Empty> SEND_AHEAD =
            Method.bulk("forward.ahead", AheadChunk.parser(), Empty.parser());

    private ForwardMethods() {}
}
