package io.minitable.rpc.net;

import com.google.protobuf.MessageLite;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.Urgency;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The answering end of a connection. */
final class InboundConnection extends Connection {
    private static final System.Logger LOG = System.getLogger(InboundConnection.class.getName());

    /** A caller gives up on a silent peer much sooner, so one that takes nothing for this long has stopped. */
    private static final int STALL_SECONDS = 10;

    private static final int HARMLESS_BYTES = 256 << 10;

    private final Map<Integer, Service<?, ?>> services;
    private final ThreadLoop ioLoop;
    private final Claim unsent;
    private final ClientLine.Place place;

    /** Until it first has much to send. Watching for a stall costs something at each read and write. */
    private @Nullable ChannelPipeline unwatched;

    private @Nullable Channel reader;
    private long unsentBytes;
    private long spokeNanos;

    /** A method's handler, and the loop that it runs on. */
    record Service<Q extends MessageLite, R extends MessageLite>(
            Method<Q, R> method, ThreadLoop loop, Function<Q, CompletableFuture<R>> handler) {}

    InboundConnection(
            Map<Integer, Service<?, ?>> services, ThreadLoop ioLoop, ClientLine clients, MemoryAccount memory) {
        this.place = clients.new Place(this::pace);
        this.unsent = memory.claim(Use.REPLIES);
        this.services = services;
        this.ioLoop = ioLoop;
        this.spokeNanos = ioLoop.nanoTime();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        unwatched = context.pipeline();
        reader = context.channel();
    }

    /** The replies that a stopped caller never takes would leave no room for those of others. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event.equals(IdleStateEvent.WRITER_IDLE_STATE_EVENT) && unsentBytes > HARMLESS_BYTES) {
            close("it takes no answers");
        }
    }

    @Override
    void countUnsent(long bytes) {
        unsentBytes += bytes;
        unsent.resize(unsentBytes);
        if (unsentBytes > HARMLESS_BYTES && unwatched != null) {
            unwatched.addFirst(new IdleStateHandler(true, 0, STALL_SECONDS, 0, TimeUnit.SECONDS));
            unwatched = null;
        }
    }

    @Override
    void onFrame(Frame frame) throws IOException {
        Service<?, ?> service = services.get(frame.methodId());
        if (frame.kind() == Frame.PING) {
            write(Frame.PING, 0, 0, Empty.getDefaultInstance());
        } else if (service != null) {
            dispatch(service, frame);
        } else if (frame.kind() == Frame.REQUEST) {
            write(Frame.NOT_SERVED, 0, frame.callId(), Empty.getDefaultInstance());
        }
    }

    private <Q extends MessageLite, R extends MessageLite> void dispatch(Service<Q, R> service, Frame frame)
            throws IOException {
        int frameBytes = frame.body().readableBytes();
        Q request;
        try {
            request = service.method.parseRequest(frame.message());
        } catch (MinitableException unknownField) {
            if (frame.kind() == Frame.REQUEST) {
                refuse(service.method, frame.callId(), unknownField);
            } else if (isWarningDue()) {
                LOG.log(Level.WARNING, "Dropping " + service.method.name() + ": " + unknownField.getMessage());
            }
            return;
        }
        Urgency urgency = service.method.urgency().apply(request);
        noteRequest(urgency);
        if (frame.kind() == Frame.ONE_WAY) {
            service.loop.runSoon(() -> {
                var _ = service.handler.apply(request);
            });
            return;
        }
        long callId = frame.callId();
        if (service.method.isForClients() && urgency != Urgency.HIGH) {
            place.begin(() -> call(service, callId, request), frameBytes);
        } else {
            call(service, callId, request);
        }
    }

    private <Q extends MessageLite, R extends MessageLite> void call(Service<Q, R> service, long callId, Q request) {
        service.loop.runSoon(() -> CompletableFuture.completedFuture(request)
                .thenCompose(service.handler)
                .thenApply(Switchboard::requireSendable)
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        answer(Frame.RESPONSE, callId, response);
                    } else {
                        refuse(service.method, callId, MinitableException.from(failure));
                    }
                }));
    }

    private void refuse(Method<?, ?> method, long callId, MinitableException error) {
        if (error.getCause() instanceof Error fatal) {
            ioLoop.execute(() -> {
                throw fatal;
            });
        } else if (error.is(SqlState.INTERNAL_ERROR)) {
            LOG.log(Level.ERROR, method.name() + " failed", error);
        }
        answer(Frame.FAILURE, callId, Messages.of(error));
    }

    private void answer(byte kind, long callId, MessageLite message) {
        ioLoop.runSoon(() -> {
            spokeNanos = ioLoop.nanoTime();
            write(kind, 0, callId, message);
        });
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        breakSilence();
    }

    /** On a slow link or in the line, the caller's ping waits behind its requests, and it would take that for silence. */
    private void breakSilence() {
        long nowNanos = ioLoop.nanoTime();
        if (nowNanos - spokeNanos >= OutboundConnection.CHECK_INTERVAL.toNanos()) {
            spokeNanos = nowNanos;
            write(Frame.PING, 0, 0, Empty.getDefaultInstance());
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        pace();
    }

    /** A caller gets to ask nothing more while it does not take its answers, or has enough requests waiting. */
    private void pace() {
        if (reader != null) {
            reader.config().setAutoRead(reader.isWritable() && !place.isFull());
        }
        if (place.isFull()) {
            breakSilence();
        }
    }

    @Override
    void close(String reason) {
        place.leave();
        super.close(reason);
    }
}
