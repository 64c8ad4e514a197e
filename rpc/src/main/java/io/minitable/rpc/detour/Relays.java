package io.minitable.rpc.detour;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.RelayedAnswer;
import io.minitable.protocol.RelayedCall;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** The three parts in a relayed call: the caller wraps it, the relay passes it on, and the target unwraps it. */
final class Relays {
    private final Rpc direct;
    private final Predicate<String> isKnown;
    private final Map<String, Function<ByteString, CompletableFuture<ByteString>>> handlers = new ConcurrentHashMap<>();

    /** Starts to pass calls on to the known addresses, and to take those that others pass on. */
    Relays(Rpc direct, Predicate<String> isKnown) {
        this.direct = direct;
        this.isKnown = isKnown;
        for (Method.Lane lane : Method.Lane.values()) {
            direct.serve(hop("relay", lane), call -> passOn(lane, call));
            direct.serve(hop("relayed", lane), this::unwrap);
        }
    }

    private static Method<RelayedCall, RelayedAnswer> hop(String name, Method.Lane lane) {
        return new Method<>(
                "rpc." + name + "." + lane.name().toLowerCase(Locale.ROOT),
                lane,
                RelayedCall.parser(),
                RelayedAnswer.parser());
    }

    /** As {@link Rpc#call}, through the relay. */
    static <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            Rpc direct, String relay, String target, Method<Q, R> method, Q request, Duration timeout) {
        RelayedCall call = RelayedCall.newBuilder()
                .setTarget(target)
                .setMethod(method.name())
                .setRequest(request.toByteString())
                .setTimeoutMillis(timeout.toMillis())
                .build();
        return orSilence(direct.call(relay, hop("relay", method.lane()), call, timeout))
                .thenApply(answer -> {
                    if (answer.hasSilence()) {
                        throw new NoAnswerException(
                                target,
                                answer.getSilence().getReason(),
                                answer.getSilence().getMayHaveArrived());
                    }
                    return parse(method::parseResponse, answer.getResponse());
                });
    }

    <Q extends MessageLite, R extends MessageLite> void serve(
            Loop loop, Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        handlers.put(method.name(), bytes -> {
            Q request = parse(method::parseRequest, bytes);
            return loop.submit(() -> handler.apply(request)).thenApply(MessageLite::toByteString);
        });
    }

    private CompletableFuture<RelayedAnswer> passOn(Method.Lane lane, RelayedCall call) {
        return isKnown.test(call.getTarget())
                ? orSilence(direct.call(
                        call.getTarget(), hop("relayed", lane), call, Duration.ofMillis(call.getTimeoutMillis())))
                : silence("the relay does not know it", false);
    }

    private CompletableFuture<RelayedAnswer> unwrap(RelayedCall call) {
        Function<ByteString, CompletableFuture<ByteString>> handler = handlers.get(call.getMethod());
        return handler == null
                ? silence("it does not serve " + call.getMethod(), false)
                : handler.apply(call.getRequest())
                        .thenApply(response ->
                                RelayedAnswer.newBuilder().setResponse(response).build());
    }

    private static CompletableFuture<RelayedAnswer> orSilence(CompletableFuture<RelayedAnswer> answer) {
        return answer.exceptionallyCompose(failure -> MinitableException.from(failure) instanceof NoAnswerException none
                ? silence(String.valueOf(none.getMessage()), none.mayHaveArrived())
                : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<RelayedAnswer> silence(String reason, boolean mayHaveArrived) {
        return CompletableFuture.completedFuture(RelayedAnswer.newBuilder()
                .setSilence(RelayedAnswer.Silence.newBuilder().setReason(reason).setMayHaveArrived(mayHaveArrived))
                .build());
    }

    private interface Reader<M> {
        M read(ByteString bytes) throws InvalidProtocolBufferException;
    }

    private static <M> M parse(Reader<M> reader, ByteString bytes) {
        try {
            return reader.read(bytes);
        } catch (InvalidProtocolBufferException malformed) {
            throw SqlState.PROTOCOL_VIOLATION.error("a relayed message is malformed: " + malformed.getMessage());
        }
    }
}
