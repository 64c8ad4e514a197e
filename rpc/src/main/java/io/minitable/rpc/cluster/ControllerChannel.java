package io.minitable.rpc.cluster;

import com.google.protobuf.MessageLite;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.rpc.Backoff;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.RoutingMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Calls the controllers' leader, wherever that is. A call may be carried out more than once, so it has to be
 * idempotent. Any thread may call; futures complete on the loop.
 */
public final class ControllerChannel {
    private static final Duration USUAL_ATTEMPT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Rpc rpc;
    private final List<String> addresses;
    private final AtomicBoolean wentUnanswered = new AtomicBoolean();
    private volatile String leader;
    private volatile String lastAnswerer = "";

    public ControllerChannel(Loop loop, Rpc rpc, List<String> addresses) {
        this.loop = loop;
        this.rpc = rpc;
        this.addresses = List.copyOf(addresses);
        this.leader = addresses.getFirst();
        rpc.nameControllers(addresses);
    }

    public ControllerChannel(Environment environment, Cluster cluster) {
        this(environment.loop(), environment.rpc(), cluster.controllerAddresses());
    }

    /** Asks for routes, and takes note of the other nodes that the answer names. */
    public CompletableFuture<LocateResponse> locate(LocateRequest request, Duration timeout) {
        return call(RoutingMethods.LOCATE, request, timeout).thenApply(located -> {
            rpc.introduce(located.getOtherNodes());
            return located;
        });
    }

    /** Makes a call that the leader answers at once. Fails with 57P03 if no leader has answered within the timeout. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            Method<Q, R> method, Q request, Duration timeout) {
        return call(method, request, USUAL_ATTEMPT, timeout);
    }

    /** Makes a call that the leader may hold, such as a long poll, trying elsewhere after each attempt's timeout. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            Method<Q, R> method, Q request, Duration attemptTimeout, Duration timeout) {
        // Another channel of this process has waited for it in vain. If it still leads, the next one will say so.
        if (rpc.isSilent(leader)) {
            leader = after(leader);
        }
        Call<Q, R> call = new Call<>(method, request, attemptTimeout, new Backoff(loop, timeout));
        call.attempt();
        return call.result;
    }

    /** The address of the leader that answered last, or the empty string. */
    public String lastAnswerer() {
        return lastAnswerer;
    }

    /** Whether an attempt has got no answer since this was last asked. */
    public boolean takeWentUnanswered() {
        return wentUnanswered.getAndSet(false);
    }

    /** The controllers may have changed since this process was given their addresses. */
    private String after(String address) {
        List<String> known = Stream.concat(addresses.stream(), rpc.controllers().stream())
                .distinct()
                .toList();
        return known.get((known.indexOf(address) + 1) % known.size());
    }

    private final class Call<Q extends MessageLite, R extends MessageLite> {
        private final CompletableFuture<R> result = new CompletableFuture<>();
        private final Method<Q, R> method;
        private final Q request;
        private final Duration attemptTimeout;
        private final Backoff backoff;
        private String reason = "";

        Call(Method<Q, R> method, Q request, Duration attemptTimeout, Backoff backoff) {
            this.method = method;
            this.request = request;
            this.attemptTimeout = attemptTimeout;
            this.backoff = backoff;
        }

        void attempt() {
            String target = leader;
            rpc.call(target, method, request, backoff.remaining(attemptTimeout)).whenComplete((response, failure) -> {
                if (failure == null) {
                    lastAnswerer = target;
                    result.complete(response);
                } else {
                    failed(target, MinitableException.from(failure));
                }
            });
        }

        private void failed(String target, MinitableException error) {
            if (!(error instanceof NotLeaderException || error instanceof NoAnswerException)) {
                result.completeExceptionally(error);
                return;
            }
            if (error instanceof NoAnswerException) {
                wentUnanswered.set(true);
            }
            if (leader.equals(target)) {
                leader = error instanceof NotLeaderException redirect && redirect.leaderAddress() != null
                        ? redirect.leaderAddress()
                        : after(target);
            }
            // An attempt that the deadline cut short says less than the one before it.
            if (reason.isEmpty() || !backoff.remaining(attemptTimeout).isZero()) {
                reason = error.getMessage();
            }
            if (!result.isDone() && !backoff.retry(this::attempt)) {
                result.completeExceptionally(
                        SqlState.UNAVAILABLE.error("the controllers cannot be reached (" + reason + ")"));
            }
        }
    }
}
