package io.minitable.gateway.wire;

import io.minitable.rpc.net.Credentials;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;

/** Takes a client that starts with TLS instead of asking for it, as with {@code sslnegotiation=direct}. */
final class DirectTls extends OptionalSslHandler {
    DirectTls(SslContext tls) {
        super(tls);
    }

    /** As in PostgreSQL, it has to name the protocol, so that no other kind of client can be led here. */
    @Override
    protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext tls) {
        SslHandler handler = super.newSslHandler(context, tls);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess() && !Credentials.SQL_PROTOCOL.equals(handler.applicationProtocol())) {
                context.channel().close();
            }
        });
        return handler;
    }
}
