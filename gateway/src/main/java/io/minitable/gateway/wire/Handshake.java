package io.minitable.gateway.wire;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the packets that come before a session, then hands frames to its connection. */
final class Handshake extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final int SSL_REQUEST = 80_877_103;
    private static final int GSS_REQUEST = 80_877_104;
    private static final int MAJOR_VERSION = 3;
    private static final String EXTENSION_PREFIX = "_pq_.";
    private static final int LOGIN_TIMEOUT_SECONDS = 60;

    private final FrameDecoder decoder;
    private final Connection connection;
    private final Sessions sessions;
    private final @Nullable SslContext tls;
    private final Set<Integer> encryptionRequests = new HashSet<>();
    private @Nullable Future<?> loginTimeout;

    Handshake(FrameDecoder decoder, Connection connection, Sessions sessions, @Nullable SslContext tls) {
        this.decoder = decoder;
        this.connection = connection;
        this.sessions = sessions;
        this.tls = tls;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable closeIfStranger = () -> {
            if (!connection.isAuthenticated()) {
                context.close();
            }
        };
        loginTimeout = context.executor().schedule(closeIfStranger, LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Frame frame = (Frame) message;
        if (frame.type() != Frame.STARTUP) {
            connection.received(frame);
            return;
        }
        if (!context.channel().isActive()) {
            return;
        }
        Fields fields = new Fields(frame);
        int code = fields.int32();
        switch (code) {
            case SSL_REQUEST, GSS_REQUEST -> answerEncryptionRequest(context, code);
            case CANCEL_REQUEST -> {
                sessions.cancel(fields.int32(), fields.int32());
                context.close();
            }
            default -> startUp(code, fields);
        }
    }

    private void answerEncryptionRequest(ChannelHandlerContext context, int code) {
        // Bytes sent ahead of the answer would later pass for encrypted ones.
        if (!encryptionRequests.add(code) || decoder.hasUnreadBytes() || connection.isEncrypted()) {
            throw Fields.violation("unexpected data with a request for encryption");
        }
        SslContext offered = code == SSL_REQUEST ? tls : null;

        context.writeAndFlush(Unpooled.buffer(1).writeByte(offered == null ? 'N' : 'S'));
        if (offered != null) {
            context.pipeline().addFirst(offered.newHandler(context.alloc()));
        }
    }

    private void startUp(int version, Fields fields) {
        int major = version >>> Short.SIZE;
        int minor = version & 0xffff;
        if (major != MAJOR_VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "unsupported frontend protocol %d.%d: server supports 3.0".formatted(major, minor));
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        List<String> extensions = new ArrayList<>();
        for (String name = fields.string(); !name.isEmpty(); name = fields.string()) {
            String value = fields.string();
            if (name.startsWith(EXTENSION_PREFIX)) {
                extensions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        fields.end();
        if (minor > 0 || !extensions.isEmpty()) {
            connection.output().negotiateVersion(MAJOR_VERSION << Short.SIZE, extensions);
        }
        decoder.expectTypedFrames();
        sessions.open(connection, parameters);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        connection.deliver();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.wake();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (loginTimeout != null) {
            loginTimeout.cancel(false);
        }
        connection.wake();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
        Throwable cause = thrown instanceof DecoderException ? thrown.getCause() : thrown;
        if (cause instanceof MinitableException refusal) {
            Output farewell = new Output((bytes, awaitRoom) -> send(context, bytes));
            farewell.fatal(refusal);
            farewell.flushAtClose();
        } else if (!(cause instanceof IOException)) {
            LOG.warn("Closing the SQL connection from {}", context.channel().remoteAddress(), thrown);
        }
        context.close();
    }

    private static void send(ChannelHandlerContext context, ByteBuf bytes) {
        context.writeAndFlush(bytes);
    }
}
