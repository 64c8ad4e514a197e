package io.minitable.rpc.net;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.net.InboundConnection.Service;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process's listening socket, its connections to peers, and the handlers of its methods. */
final class Switchboard {
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(50);
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private final EventLoop ioThread;
    private final ThreadLoop ioLoop;
    private final @Nullable Credentials credentials;
    private final @Nullable SslContext clientTls;
    private final Map<Integer, Service<?, ?>> services = new ConcurrentHashMap<>();
    private final Map<Line, OutboundConnection> connections = new HashMap<>();
    private final Counter dropped;

    private record Line(String address, Method.Lane lane) {}

    Switchboard(EventLoop ioThread, ThreadLoop ioLoop, @Nullable Credentials credentials, MeterRegistry meters) {
        this.ioThread = ioThread;
        this.ioLoop = ioLoop;
        this.credentials = credentials;
        this.clientTls = credentials == null ? null : credentials.forNodeClient();
        this.dropped = Counter.builder("minitable.rpc.dropped")
                .description("One-way messages dropped because the peer was unreachable or far behind")
                .register(meters);
        Gauge.builder("minitable.rpc.connections", connections, Map::size)
                .description("Connections that this node has opened to others")
                .register(meters);
        ioLoop.every(OutboundConnection.CHECK_INTERVAL, () -> {
            connections.values().removeIf(Connection::isClosed);
            List.copyOf(connections.values()).forEach(OutboundConnection::check);
        });
    }

    void listen(InetSocketAddress address) {
        ChannelFuture bound = new ServerBootstrap()
                .group(ioThread)
                .channel(Transport.BEST.listener())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(pipeline(
                        credentials == null ? null : credentials.forNodeServer(),
                        () -> new InboundConnection(services, ioLoop)))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw SqlState.CONFIGURATION_ERROR.error("cannot listen on " + address + ": " + bound.cause());
        }
    }

    /** The calls of the code on one loop. */
    Rpc rpcOn(ThreadLoop loop) {
        return new LoopRpc(loop);
    }

    /** Fails the calls in flight. On the I/O loop. */
    void hangUp() {
        List.copyOf(connections.values()).forEach(connection -> connection.close("this process is closing"));
    }

    static <M extends MessageLite> M requireSendable(M message) {
        if (message.getSerializedSize() > Rpc.MAX_MESSAGE_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error("a message of " + message.getSerializedSize() + " bytes is too large");
        }
        return message;
    }

    private OutboundConnection connectionTo(String address, Method.Lane lane) {
        Line line = new Line(address, lane);
        OutboundConnection existing = connections.get(line);
        if (existing != null && !existing.shouldBeReplaced(PAUSE_AFTER_REFUSAL)) {
            return existing;
        }
        OutboundConnection connection = new OutboundConnection(address, ioLoop);
        connections.put(line, connection);
        CompletableFuture.supplyAsync(() -> Address.parse(address).resolve(), Thread::startVirtualThread)
                .whenCompleteAsync(
                        (resolved, failure) -> {
                            if (failure == null && !resolved.isUnresolved()) {
                                connect(connection, resolved);
                            } else {
                                connection.close("there is no such host");
                            }
                        },
                        ioLoop);
        return connection;
    }

    private void connect(OutboundConnection connection, InetSocketAddress address) {
        new Bootstrap()
                .group(ioThread)
                .channel(Transport.BEST.socket())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(pipeline(clientTls, () -> connection))
                .connect(address)
                .addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        connection.close(String.valueOf(attempt.cause().getMessage()));
                    }
                });
    }

    private static ChannelInitializer<Channel> pipeline(@Nullable SslContext tls, Supplier<Connection> connection) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config()
                        .setWriteBufferWaterMark(
                                new WriteBufferWaterMark(Connection.MAX_UNSENT_BYTES / 2, Connection.MAX_UNSENT_BYTES));
                if (tls != null) {
                    channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(Frame.splitter(), connection.get());
            }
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
            ioLoop.runSoon(() -> connectionTo(address, method.lane()).call(method, request, timeout, answer));
            return result;
        }

        @Override
        public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {
            requireSendable(message);
            ioLoop.runSoon(() -> {
                if (!connectionTo(address, method.lane()).send(method, message)) {
                    dropped.increment();
                }
            });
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
