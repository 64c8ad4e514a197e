package io.minitable.simulation;

import com.google.protobuf.MessageLite;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Failure;
import io.minitable.protocol.Roster;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.Urgency;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's calls over the virtual network. Messages are immutable, so they travel without being encoded. */
final class VirtualRpc implements Rpc {
    private static final Duration REFUSAL_DELAY = Duration.ofMillis(1);

    private final VirtualProcess process;
    private final VirtualNetwork network;
    private final Map<String, Function<?, ?>> handlers = new HashMap<>();
    private final Map<Long, Call> inFlight = new LinkedHashMap<>();
    private List<String> controllers = List.of();
    private long calls;

    private final List<Consumer<String>> refusalListeners = new ArrayList<>();

    /** While sockets are read in turns, the requests that wait for the next. */
    private @Nullable List<Runnable> unread;

    private record Call(String address, CompletableFuture<?> result) {}

    VirtualRpc(VirtualProcess process, VirtualNetwork network) {
        this.process = process;
        this.network = network;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, Method<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> result = new CompletableFuture<>();
        VirtualProcess peer = network.processAt(address);
        if ((peer == null || !peer.virtualRpc().handlers.containsKey(method.name()))
                && !network.isCut(self(), address)) {
            process.schedule(
                    REFUSAL_DELAY,
                    () -> result.completeExceptionally(new NoAnswerException(address, "refused", false)));
            return result;
        }
        Loop.Timer timer = process.schedule(
                timeout, () -> result.completeExceptionally(new NoAnswerException(address, "timed out", true)));
        long id = ++calls;
        inFlight.put(id, new Call(address, result));
        result.whenComplete((_, _) -> {
            timer.cancel();
            inFlight.remove(id);
        });
        deliver(address, method, request, (response, thrown) -> {
            if (thrown == null) {
                answer(address, method, response, () -> result.complete(response));
            } else {
                Failure failure = Messages.of(MinitableException.from(thrown));
                answer(address, method, failure, () -> result.completeExceptionally(Messages.error(failure)));
            }
        });
        return result;
    }

    @Override
    public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {
        deliver(address, method, message, (_, _) -> {});
        if (network.refuses(self(), address)) {
            process.schedule(REFUSAL_DELAY, () -> refusalListeners.forEach(listener -> listener.accept(address)));
        }
    }

    @Override
    public void onRefusal(Consumer<String> listener) {
        refusalListeners.add(listener);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void serve(
            Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        if (handlers.put(method.name(), handler) != null) {
            throw new IllegalStateException(method.name() + " is served twice");
        }
    }

    @Override
    public void nameNodes(Roster roster, boolean isServer) {
        controllers = roster.getControllersList();
    }

    @Override
    public List<String> controllers() {
        return controllers;
    }

    @Override
    public void readWaitingSockets() {
        readAllPromptly();
        unread = new ArrayList<>();
    }

    @Override
    public void readAllPromptly() {
        List<Runnable> requests = unread;
        unread = null;
        if (requests != null && !requests.isEmpty()) {
            process.meters().counter("minitable.rpc.requests.read.in.turns").increment(requests.size());
            requests.forEach(Runnable::run);
        }
    }

    private void read(Urgency urgency, Runnable request) {
        if (unread != null && urgency == Urgency.NONE) {
            unread.add(request);
        } else {
            request.run();
        }
    }

    /** Fails the calls to the address that are in flight. */
    void hangUp(String address) {
        for (Call call : inFlight.values()) {
            if (call.address.equals(address)) {
                process.execute(() ->
                        call.result.completeExceptionally(new NoAnswerException(address, "the link is cut", true)));
            }
        }
    }

    private <Q extends MessageLite, R extends MessageLite> void deliver(
            String address, Method<Q, R> method, Q request, BiConsumer<R, @Nullable Throwable> outcome) {
        if (!process.isAlive()) {
            return;
        }
        network.carry(new Packet(self(), address, method, request, false), () -> {
            VirtualProcess peer = network.processAt(address);
            if (peer != null) {
                peer.run(() -> peer.virtualRpc()
                        .read(
                                method.urgency().apply(request),
                                () -> peer.virtualRpc().handle(method, request, outcome)));
            }
        });
    }

    @SuppressWarnings("unchecked") // serve stored the handler under its method's name.
    private <Q extends MessageLite, R extends MessageLite> void handle(
            Method<Q, R> method, Q request, BiConsumer<R, @Nullable Throwable> outcome) {
        Function<Q, CompletableFuture<R>> handler = (Function<Q, CompletableFuture<R>>) handlers.get(method.name());
        if (handler == null) {
            return;
        }
        CompletableFuture.completedFuture(request).thenCompose(handler).whenComplete((response, thrown) -> {
            if (thrown != null && MinitableException.from(thrown).is(SqlState.INTERNAL_ERROR)) {
                // A real node logs this and goes on. Here it is a bug to bring to light.
                process.halt(method.name() + " failed", thrown);
            }
            if (process.isAlive()) {
                outcome.accept(response, thrown);
            }
        });
    }

    private void answer(String peer, Method<?, ?> method, MessageLite message, Runnable completion) {
        network.carry(new Packet(peer, self(), method, message, true), () -> process.run(completion));
    }

    private String self() {
        return process.self().getAddress();
    }
}
