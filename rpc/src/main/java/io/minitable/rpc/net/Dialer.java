package io.minitable.rpc.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process's connections to its peers for one lane, and the thread that encodes and sends on them. */
final class Dialer {
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(50);
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private final IoThread thread;
    private final ThreadLoop loop;
    private final @Nullable NodeTls tls;
    private final Map<String, OutboundConnection> connections = new HashMap<>();

    Dialer(IoThread thread, ThreadLoop loop, @Nullable NodeTls tls) {
        this.thread = thread;
        this.loop = loop;
        this.tls = tls;
        loop.every(OutboundConnection.CHECK_INTERVAL, () -> {
            connections.values().removeIf(Connection::isClosed);
            List.copyOf(connections.values()).forEach(OutboundConnection::check);
        });
    }

    /** Any thread may call. */
    void withConnectionTo(String address, Consumer<OutboundConnection> use) {
        loop.runSoon(() -> use.accept(connectionTo(address)));
    }

    /** Any thread may call. Every connection of this thread is meant, also those that others have opened. */
    void withSockets(Consumer<SocketSets> use) {
        loop.runSoon(() -> use.accept(thread.sockets()));
    }

    int connectionCount() {
        return connections.size();
    }

    /** Fails the calls in flight. Any thread may call. */
    void hangUp() {
        loop.execute(() ->
                List.copyOf(connections.values()).forEach(connection -> connection.close("this process is closing")));
    }

    /** The same for one address. */
    void hangUp(String address) {
        loop.execute(() -> Optional.ofNullable(connections.get(address))
                .ifPresent(connection -> connection.close("the link is cut")));
    }

    private OutboundConnection connectionTo(String address) {
        OutboundConnection existing = connections.get(address);
        if (existing != null && !existing.shouldBeReplaced(PAUSE_AFTER_REFUSAL)) {
            return existing;
        }
        OutboundConnection connection = new OutboundConnection(address, loop);
        connections.put(address, connection);
        CompletableFuture.supplyAsync(() -> Address.parse(address).resolve(), Thread::startVirtualThread)
                .whenCompleteAsync(
                        (resolved, failure) -> {
                            if (failure == null && !resolved.isUnresolved()) {
                                connect(connection, resolved);
                            } else {
                                connection.close("there is no such host");
                            }
                        },
                        loop);
        return connection;
    }

    private void connect(OutboundConnection connection, InetSocketAddress address) {
        new Bootstrap()
                .group(thread)
                .channel(Transport.BEST.socket())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(Connection.pipeline(tls, () -> connection))
                .connect(address)
                .addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        connection.close(String.valueOf(attempt.cause().getMessage()));
                    }
                });
    }
}
