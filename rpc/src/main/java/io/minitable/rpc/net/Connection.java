package io.minitable.rpc.net;

import static io.netty.handler.flush.FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES;

import com.google.protobuf.MessageLite;
import io.minitable.core.Build;
import io.minitable.protocol.BuildDescription;
import io.minitable.protocol.Empty;
import io.minitable.rpc.Urgency;
import io.minitable.rpc.cluster.Versions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** What both ends of a connection share: frames in, and frames out gathered over a turn. On its I/O thread only. */
abstract class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    /** Past this many unsent bytes, a caller is refused and a server stops reading. */
    static final int MAX_UNSENT_BYTES = 16 * 1024 * 1024;

    private static final System.Logger LOG = System.getLogger(Connection.class.getName());
    private static final Duration BETWEEN_WARNINGS = Duration.ofSeconds(5);
    private static final AtomicLong NEXT_WARNING_NANOS = new AtomicLong(System.nanoTime());
    private static final int BUFFER_BYTES = 16 * 1024;

    /** A larger frame would take several turns to pass through a socket. */
    private static final int MAX_WAITING_FRAME_BYTES = 64 * 1024;

    private static final int LEAD_TO_WAIT = 8;

    /** The later steps of a commit or a query should find the socket still prompt, though many writes come between them. */
    private static final int LEAD_AFTER_URGENT = -56;

    private final List<ByteBuf> gathered = new ArrayList<>();
    private final CompletableFuture<Optional<Build>> peerBuild = new CompletableFuture<>();
    private @Nullable Channel channel;
    private SocketSets.@Nullable Member socket;

    /** By how many the latest requests of no urgency outnumber the others, up to twice what lets the socket wait. */
    private int unhurriedLead;

    private long gatheredBytes;
    private boolean hasGreeted;
    private boolean hasReceived;
    private boolean closed;

    static ChannelInitializer<Channel> pipeline(@Nullable NodeTls tls, Supplier<Connection> connection) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config()
                        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES));
                if (tls != null) {
                    // A handshake's signatures take milliseconds, and hundreds of peers connect when a zone returns.
                    SslHandler handler = tls.context().newHandler(channel.alloc(), Thread::startVirtualThread);
                    handler.handshakeFuture().addListener(handshake -> {
                        if (handshake.isSuccess()) {
                            tls.noteSecured(channel, handler.engine().getSession());
                        }
                    });
                    // The flush waits behind the thread's other tasks. So all of a turn's records are encrypted and
                    // then all are sent,
                    // each while its code is in the processor's cache. That saves a busy tablet server a twentieth of
                    // its loop's time.
                    channel.pipeline()
                            .addLast(
                                    new FlushConsolidationHandler(DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true), handler);
                }
                channel.pipeline().addLast(Frame.splitter(), connection.get());
            }
        };
    }

    abstract void onFrame(Frame frame) throws IOException;

    /** Hears that so many more bytes wait to be sent, or with a negative count that they have left or were dropped. */
    void countUnsent(long bytes) {}

    final void write(byte kind, int methodId, long callId, MessageLite message) {
        if (closed) {
            return;
        }
        if (gathered.isEmpty() && channel != null) {
            channel.eventLoop().execute(this::flush);
        }
        int size = Frame.size(message);
        noteFrame(size);
        if (gathered.isEmpty() || gathered.getLast().writableBytes() < size) {
            gathered.add(ByteBufAllocator.DEFAULT.directBuffer(Math.max(size, BUFFER_BYTES)));
        }
        Frame.write(gathered.getLast(), kind, methodId, callId, message);
        gatheredBytes += size;
        countUnsent(size);
    }

    /** Notes a request that goes either way, and so whether the socket may wait for turns. */
    final void noteRequest(Urgency urgency) {
        unhurriedLead = switch (urgency) {
            case NONE -> Math.min(unhurriedLead + 1, 2 * LEAD_TO_WAIT);
            case SOME, OVERTAKING -> unhurriedLead > 0 ? unhurriedLead - 1 : unhurriedLead;
            case HIGH -> LEAD_AFTER_URGENT;
        };
        if (socket != null) {
            socket.allowWaiting(mayWait());
        }
    }

    /** Both ends count the same requests, so they agree on it. */
    final boolean mayWait() {
        return unhurriedLead >= LEAD_TO_WAIT;
    }

    /** Whether the peer has said what it runs, and the connection has not ended. */
    final boolean isReady() {
        return peerBuild.isDone() && !closed;
    }

    private void noteFrame(int bytes) {
        if (bytes > MAX_WAITING_FRAME_BYTES) {
            noteRequest(Urgency.HIGH);
        }
    }

    /** Says which build this is, once. */
    final void greet() {
        if (!hasGreeted) {
            hasGreeted = true;
            write(Frame.HELLO, 0, 0, Versions.OWN_BUILD);
        }
    }

    /** Completes when the peer has said what it runs, or with nothing if the connection ends first. */
    final CompletableFuture<Optional<Build>> peerBuild() {
        return peerBuild;
    }

    private void flush() {
        if (channel != null) {
            List<ByteBuf> buffers = List.copyOf(gathered);
            gathered.clear();
            gatheredBytes = 0;
            for (ByteBuf buffer : buffers) {
                int bytes = buffer.readableBytes();
                channel.write(buffer).addListener(_ -> countUnsent(-bytes));
            }
            channel.flush();
            if (mayWait()) {
                Transport.delayAcknowledgement(channel);
            }
        }
    }

    final boolean isBacklogged() {
        return gatheredBytes > MAX_UNSENT_BYTES || (channel != null && !channel.isWritable());
    }

    final boolean wasEverOpen() {
        return channel != null;
    }

    final boolean isClosed() {
        return closed;
    }

    /** Ends the connection and drops what was not sent. */
    void close(String reason) {
        closed = true;
        peerBuild.complete(Optional.empty());
        gathered.forEach(ByteBuf::release);
        gathered.clear();
        countUnsent(-gatheredBytes);
        gatheredBytes = 0;
        if (channel != null) {
            channel.close();
        }
    }

    @Override
    public final void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        socket = channel.eventLoop() instanceof IoThread thread
                ? thread.sockets().memberOf(channel)
                : null;
        if (closed) {
            context.close();
        } else {
            flush();
        }
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
        hasReceived = true;
        noteFrame(bytes.readableBytes());
        Frame frame = Frame.read(bytes);
        if (frame.kind() == Frame.HELLO) {
            greet();
            Build peer = Versions.build(BuildDescription.parseFrom(frame.message()));
            if (!Build.CURRENT.canTalkTo(peer)) {
                throw new Frame.OtherVersionException(peer);
            }
            peerBuild.complete(Optional.of(peer));
        } else if (!closed) {
            onFrame(frame);
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        close(
                hasReceived
                        ? "the connection was closed"
                        : "it hung up before any answer, perhaps for want of certificates, or as it is of an older release");
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
        Throwable cause = thrown instanceof DecoderException && thrown.getCause() != null ? thrown.getCause() : thrown;
        String reason = explain(cause);
        // A peer that goes away, even during a handshake, is ordinary. One that talks nonsense or is refused is worth a
        // line.
        boolean isOrdinary = cause instanceof IOException
                && !(cause instanceof NotSslRecordException
                        || cause instanceof SSLHandshakeException
                        || cause instanceof Frame.OtherVersionException);
        if (!isOrdinary && !closed && isWarningDue()) {
            LOG.log(
                    Level.WARNING,
                    "Closing the connection with " + context.channel().remoteAddress() + ": " + reason);
        }
        if (cause instanceof Frame.OtherVersionException other) {
            peerBuild.complete(Optional.of(other.peer));
            // Any frame tells it this end's version, so that it can give the reason too.
            write(Frame.PING, 0, 0, Empty.getDefaultInstance());
            flush();
        }
        close(reason);
    }

    private static String explain(Throwable cause) {
        return switch (cause) {
            // Netty's message quotes what the peer sent, which may be rows.
            case NotSslRecordException _ -> "it does not use TLS, so it needs the cluster's certificates";
            case SSLHandshakeException _
            when String.valueOf(cause.getMessage()).contains("protocol") -> "it does not use TLS 1.3";
            case SSLHandshakeException _ ->
                "the two ends do not have the same cluster's certificates, or one's are damaged or expired: "
                        + String.valueOf(cause.getMessage()).replaceFirst("(?s)^\\((\\w+)\\).*", "$1");
            default -> String.valueOf(cause.getMessage());
        };
    }

    /** A peer that is set up wrongly tries again many times a second. */
    static boolean isWarningDue() {
        long nowNanos = System.nanoTime();
        long dueNanos = NEXT_WARNING_NANOS.get();
        return nowNanos - dueNanos >= 0
                && NEXT_WARNING_NANOS.compareAndSet(dueNanos, nowNanos + BETWEEN_WARNINGS.toNanos());
    }
}
