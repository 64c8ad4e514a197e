package io.minitable.rpc.net;

import io.minitable.rpc.Urgency;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process's connections to its peers for one lane, and the thread that encodes and sends on them. */
final class Dialer {
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(50);
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private final IoThread thread;
    private final ThreadLoop loop;
    private final @Nullable NodeTls tls;
    private final Consumer<String> onRefusal;
    private final Map<String, OutboundConnection> connections = new HashMap<>();

    /** For {@link Urgency#OVERTAKING} requests. Only a caller that also sends a peer a stream of unhurried ones has one to it. */
    private final Map<String, OutboundConnection> bypasses = new HashMap<>();

    Dialer(IoThread thread, ThreadLoop loop, @Nullable NodeTls tls, Consumer<String> onRefusal) {
        this.onRefusal = onRefusal;
        this.thread = thread;
        this.loop = loop;
        this.tls = tls;
        loop.every(OutboundConnection.CHECK_INTERVAL, () -> {
            connections.values().removeIf(Connection::isClosed);
            bypasses.values().removeIf(Connection::isClosed);
            all().forEach(OutboundConnection::check);
        });
    }

    private List<OutboundConnection> all() {
        return Stream.concat(connections.values().stream(), bypasses.values().stream())
                .toList();
    }

    /** Any thread may call. */
    void withConnectionTo(String address, Consumer<OutboundConnection> use) {
        loop.runSoon(() -> use.accept(connectionTo(address, connections)));
    }

    /** The same for a request that may overtake others. It waits for no bypass to be opened. */
    void withPromptConnectionTo(String address, Consumer<OutboundConnection> use) {
        withConnectionTo(address, usual -> {
            OutboundConnection bypass = usual.mayWait() ? connectionTo(address, bypasses) : usual;
            use.accept(bypass.isReady() ? bypass : usual);
        });
    }

    /** Any thread may call. Every connection of this thread is meant, also those that others have opened. */
    void withSockets(Consumer<SocketSets> use) {
        loop.runSoon(() -> use.accept(thread.sockets()));
    }

    int connectionCount() {
        return connections.size() + bypasses.size();
    }

    /** Fails the calls in flight. Any thread may call. */
    void hangUp() {
        loop.execute(() -> all().forEach(connection -> connection.close("this process is closing")));
    }

    /** The same for one address. */
    void hangUp(String address) {
        loop.execute(() -> Stream.of(connections.get(address), bypasses.get(address))
                .filter(Objects::nonNull)
                .forEach(connection -> connection.close("the link is cut")));
    }

    private OutboundConnection connectionTo(String address, Map<String, OutboundConnection> kind) {
        OutboundConnection existing = kind.get(address);
        if (existing != null && !existing.shouldBeReplaced(PAUSE_AFTER_REFUSAL)) {
            return existing;
        }
        OutboundConnection connection = new OutboundConnection(address, loop);
        kind.put(address, connection);
        CompletableFuture.supplyAsync(() -> Address.parse(address).resolve(), Thread::startVirtualThread)
                .whenCompleteAsync(
                        (resolved, failure) -> {
                            if (failure == null && !resolved.isUnresolved()) {
                                connect(connection, resolved, () -> onRefusal.accept(address));
                            } else {
                                connection.close("there is no such host");
                            }
                        },
                        loop);
        return connection;
    }

    private void connect(OutboundConnection connection, InetSocketAddress address, Runnable onFailure) {
        new Bootstrap()
                .group(thread)
                .channel(Transport.BEST.socket())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(Connection.pipeline(tls, () -> connection))
                .connect(address)
                .addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        connection.close(String.valueOf(attempt.cause().getMessage()));
                        onFailure.run();
                    }
                });
    }
}
