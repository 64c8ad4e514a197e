package io.minitable.rpc.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import javax.net.ssl.SSLSession;

/** Secures one end of the connections between members of a cluster. */
interface NodeTls {
    /** For a connection that begins now. */
    SslContext context();

    /** Called on the channel's thread, once its handshake has succeeded. */
    default void noteSecured(Channel channel, SSLSession session) {}
}
