package io.minitable.rpc.net;

import com.google.protobuf.MessageLite;
import io.minitable.core.MinitableException;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Failure;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of a connection. It gives up on a peer that stays silent, because after a partition TCP's own
 * retransmissions can take minutes to notice that the way is free.
 */
final class OutboundConnection extends Connection {
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    // Counted in checks, not in time, so that a pause of this process does not look like the peer's silence.
    private static final int MAX_SILENT_CHECKS = 4;
    private static final int MAX_IDLE_CHECKS = 60;

    private final String address;
    private final Loop loop;
    private final Map<Long, Call<?>> calls = new HashMap<>();
    private long lastCallId;
    private int silentChecks;
    private int idleChecks;
    private long closedAtNanos;
    private String closeReason = "";

    private static final class Call<R extends MessageLite> {
        final Method<?, R> method;
        final CompletableFuture<R> result;
        final long deadlineNanos;

        /** Null while the deadline is so far off that a later check is in time to set it. Most calls never need one. */
        Loop.@Nullable Timer timeout;

        Call(Method<?, R> method, CompletableFuture<R> result, long deadlineNanos) {
            this.method = method;
            this.result = result;
            this.deadlineNanos = deadlineNanos;
        }

        void cancelTimeout() {
            if (timeout != null) {
                timeout.cancel();
            }
        }

        void answer(Frame frame) throws IOException {
            try {
                result.complete(method.parseResponse(frame.message()));
            } catch (MinitableException unknownField) {
                result.completeExceptionally(unknownField);
            }
        }
    }

    OutboundConnection(String address, Loop loop) {
        this.address = address;
        this.loop = loop;
        greet();
    }

    <Q extends MessageLite, R extends MessageLite> void call(
            Method<Q, R> method, Q request, Duration timeout, CompletableFuture<R> result) {
        if (isClosed() || (isBacklogged() && method.lane() != Method.Lane.PROBE)) {
            result.completeExceptionally(
                    new NoAnswerException(address, isClosed() ? closeReason : "it is far behind", false));
            return;
        }
        long callId = ++lastCallId;
        long nowNanos = loop.nanoTime();
        Call<R> call = new Call<>(method, result, nowNanos + timeout.toNanos());
        calls.put(callId, call);
        setTimeoutIfNear(callId, call, nowNanos);
        idleChecks = 0;
        noteRequest(method.urgency().apply(request));
        write(Frame.REQUEST, method.id(), callId, request);
    }

    private void setTimeoutIfNear(long callId, Call<?> call, long nowNanos) {
        long leftNanos = call.deadlineNanos - nowNanos;
        if (call.timeout == null && leftNanos < 2 * CHECK_INTERVAL.toNanos()) {
            call.timeout = loop.schedule(Duration.ofNanos(leftNanos), () -> fail(callId, "timed out", true));
        }
    }

    /** Says whether the message was queued. */
    <Q extends MessageLite> boolean send(Method<Q, Empty> method, Q message) {
        if (isClosed() || isBacklogged()) {
            return false;
        }
        idleChecks = 0;
        noteRequest(method.urgency().apply(message));
        write(Frame.ONE_WAY, method.id(), 0, message);
        return true;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        silentChecks = 0;
    }

    @Override
    void onFrame(Frame frame) throws IOException {
        Call<?> call = calls.get(frame.callId());
        if (call == null) {
            return;
        }
        switch (frame.kind()) {
            case Frame.RESPONSE -> call.answer(frame);
            case Frame.FAILURE -> call.result.completeExceptionally(Messages.error(Failure.parseFrom(frame.message())));
            default -> fail(frame.callId(), "it does not serve " + call.method.name(), false);
        }
        calls.remove(frame.callId());
        call.cancelTimeout();
    }

    /** To be called once in each {@link #CHECK_INTERVAL}. */
    void check() {
        long nowNanos = loop.nanoTime();
        calls.forEach((callId, call) -> setTimeoutIfNear(callId, call, nowNanos));
        if (calls.isEmpty() && ++idleChecks > MAX_IDLE_CHECKS) {
            close("idle");
        } else if (calls.isEmpty() && idleChecks > 1 && silentChecks == 0) {
            return;
        } else if (++silentChecks > MAX_SILENT_CHECKS) {
            close("it has been silent for " + MAX_SILENT_CHECKS + " seconds");
        } else if (silentChecks > 1) {
            write(Frame.PING, 0, 0, Empty.getDefaultInstance());
        }
    }

    /** Whether to open another in its place. A peer that refused is left alone for a moment. */
    boolean shouldBeReplaced(Duration pauseAfterRefusal) {
        return isClosed() && (wasEverOpen() || loop.nanoTime() - closedAtNanos > pauseAfterRefusal.toNanos());
    }

    @Override
    void close(String reason) {
        if (!isClosed()) {
            closedAtNanos = loop.nanoTime();
            closeReason = reason;
            super.close(reason);
            List.copyOf(calls.keySet()).forEach(callId -> fail(callId, reason, wasEverOpen()));
        }
    }

    private void fail(long callId, String reason, boolean mayHaveArrived) {
        Call<?> call = calls.remove(callId);
        if (call != null) {
            call.cancelTimeout();
            call.result.completeExceptionally(new NoAnswerException(address, reason, mayHaveArrived));
        }
    }
}
