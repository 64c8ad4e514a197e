package io.minitable.rpc.net;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Build;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.Urgency;
import io.minitable.rpc.detour.Detours;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.net.InboundConnection.Service;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process's listening socket, the handlers of its methods, and its calls to peers. */
final class Switchboard {
    private final IoThread ioThread;
    private final ThreadLoop ioLoop;
    private final @Nullable Certificates certificates;
    private final Map<Integer, Service<?, ?>> services = new ConcurrentHashMap<>();
    private final List<Consumer<String>> refusalListeners = new CopyOnWriteArrayList<>();
    private final Dialers live;
    private final Dialer bulk;

    private final Counter dropped;
    private final Detours detours;

    /** The bulk lane's calls are made on {@code bulkThread}, which may be the I/O thread. */
    Switchboard(
            String selfAddress,
            IoThread ioThread,
            IoThread bulkThread,
            Supplier<IoThread> newThread,
            Function<IoThread, ThreadLoop> loops,
            @Nullable Certificates certificates,
            MeterRegistry meters) {
        this.ioThread = ioThread;
        this.ioLoop = loops.apply(ioThread);
        this.certificates = certificates;
        NodeTls tls = certificates == null ? null : certificates.forNodeClient();
        this.live = new Dialers(new Dialer(ioThread, ioLoop, tls, this::noteRefusal), () -> {
            IoThread thread = newThread.get();
            return new Dialer(thread, loops.apply(thread), tls, this::noteRefusal);
        });
        this.bulk = new Dialer(bulkThread, loops.apply(bulkThread), tls, _ -> {});

        this.dropped = Counter.builder("minitable.rpc.dropped")
                .description("One-way messages dropped because the peer was unreachable or far behind")
                .register(meters);
        Gauge.builder(
                        "minitable.rpc.connections",
                        () -> live.all().stream()
                                        .mapToInt(Dialer::connectionCount)
                                        .sum()
                                + bulk.connectionCount())
                .description("Connections that this node has opened to others")
                .register(meters);
        this.detours = new Detours(
                selfAddress,
                ioLoop,
                new LoopRpc(ioLoop),
                address -> List.of(live.of(address), bulk).forEach(dialer -> dialer.hangUp(address)),
                new SplittableRandom(),
                meters);
    }

    void listen(InetSocketAddress address, MemoryAccount memory) {
        ChannelFuture bound = new ServerBootstrap()
                .group(ioThread)
                .channel(Transport.BEST.listener())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(Connection.pipeline(
                        certificates == null ? null : certificates.forNodeServer(),
                        () -> new InboundConnection(
                                services, ioLoop, ioThread.sockets().clients(), memory)))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw SqlState.CONFIGURATION_ERROR.error("cannot listen on " + address + ": " + bound.cause());
        }
    }

    /** The calls of the code on one loop. */
    Rpc rpcOn(ThreadLoop loop) {
        return detours.rpcOn(loop, new LoopRpc(loop));
    }

    /** Any thread may call, and any may complete the result. */
    CompletableFuture<Optional<Build>> buildAt(String address) {
        CompletableFuture<Optional<Build>> build = new CompletableFuture<>();
        live.of(address)
                .withConnectionTo(address, connection -> connection.peerBuild().thenAccept(build::complete));
        return build;
    }

    /** Fails the calls in flight. */
    void hangUp() {
        live.all().forEach(Dialer::hangUp);
        bulk.hangUp();
    }

    static <M extends MessageLite> M requireSendable(M message) {
        if (message.getSerializedSize() > Rpc.MAX_MESSAGE_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error("a message of " + message.getSerializedSize() + " bytes is too large");
        }
        return message;
    }

    private void noteRefusal(String address) {
        refusalListeners.forEach(listener -> listener.accept(address));
    }

    private Dialer dialer(Method<?, ?> method, String address) {
        return switch (method.lane()) {
            case LIVE, PROBE -> live.of(address);
            case BULK -> bulk;
        };
    }

    private final class LoopRpc implements Rpc {
        private final ThreadLoop loop;

        LoopRpc(ThreadLoop loop) {
            this.loop = loop;
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                String address, Method<Q, R> method, Q request, Duration timeout) {
            requireSendable(request);
            CompletableFuture<R> answer = new CompletableFuture<>();
            CompletableFuture<R> result = new CompletableFuture<>();
            // Always in a later task, so that a refusal never calls back into a caller that has not returned yet.
            answer.whenCompleteAsync((response, failure) -> Futures.settle(result, response, failure), loop);
            Consumer<OutboundConnection> call = connection -> connection.call(method, request, timeout, answer);
            if (method.urgency().apply(request) == Urgency.OVERTAKING && live.mayBypass(address)) {
                dialer(method, address).withPromptConnectionTo(address, call);
            } else {
                dialer(method, address).withConnectionTo(address, call);
            }
            return result;
        }

        @Override
        public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {
            requireSendable(message);
            dialer(method, address).withConnectionTo(address, connection -> {
                if (!connection.send(method, message)) {
                    dropped.increment();
                }
            });
        }

        @Override
        public void onRefusal(Consumer<String> listener) {
            refusalListeners.add(address -> loop.execute(() -> listener.accept(address)));
        }

        @Override
        public void readWaitingSockets() {
            live.all().forEach(dialer -> dialer.withSockets(SocketSets::readWaiting));
        }

        @Override
        public void readAllPromptly() {
            live.all().forEach(dialer -> dialer.withSockets(SocketSets::endTurns));
        }

        @Override
        public void holdClients(boolean isHeld) {
            ioLoop.runSoon(() -> ioThread.sockets().clients().hold(isHeld));
        }

        @Override
        public long clientBacklogNanos() {
            return ioThread.sockets().clients().backlogNanos();
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> void serve(
                Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            if (services.putIfAbsent(method.id(), new Service<>(method, loop, handler)) != null) {
                throw new IllegalStateException(method.name() + " is served twice, or its id is another method's");
            }
        }
    }
}
