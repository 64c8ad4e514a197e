package io.minitable.rpc.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Settings;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.Urgency;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server is so short of CPU that each request of a client takes a whole slice. */
class BusyClientsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Method<KeySpan, KeySpan> WRITE = Method.live("test.write", KeySpan.parser(), KeySpan.parser())
            .forClients()
            .withUrgency(_ -> Urgency.NONE);
    private static final Method<KeySpan, KeySpan> LAST_WRITE = Method.live(
                    "test.last", KeySpan.parser(), KeySpan.parser())
            .forClients()
            .withUrgency(_ -> Urgency.NONE);

    private final List<Throwable> halts = new CopyOnWriteArrayList<>();
    private final ProcessEnvironment server = newProcess();
    private final ProcessEnvironment first = newProcess();
    private final ProcessEnvironment second = newProcess();

    /** The requests' numbers as they were begun, with -1 for the timer that each has set. */
    private final List<Integer> events = new CopyOnWriteArrayList<>();

    private String address;

    private ProcessEnvironment newProcess() {
        return ProcessEnvironment.start(
                NodeRef.getDefaultInstance(),
                Settings.defaults(),
                new SimpleMeterRegistry(),
                (_, cause) -> halts.add(cause));
    }

    @BeforeEach
    void serve() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        server.listen(Address.parse(address).resolve());
        server.rpc().serve(WRITE, request -> {
            events.add(Integer.valueOf(request.getStart().toStringUtf8()));
            server.loop().schedule(Duration.ZERO, () -> events.add(-1));
            for (long beganNanos = System.nanoTime(); System.nanoTime() - beganNanos < ClientLine.SLICE.toNanos(); ) {
                LockSupport.parkNanos(ClientLine.SLICE.toNanos());
            }
            return CompletableFuture.completedFuture(KeySpan.getDefaultInstance());
        });
    }

    @AfterEach
    void close() {
        List.of(first, second, server).forEach(ProcessEnvironment::close);
        assertThat(halts).isEmpty();
    }

    /** They leave together. */
    private CompletableFuture<List<KeySpan>> write(ProcessEnvironment client, int from, int to, int bytes) {
        return client.loop().submit(() -> send(client, from, to, bytes));
    }

    private CompletableFuture<List<KeySpan>> send(ProcessEnvironment client, int from, int to, int bytes) {
        return Futures.all(IntStream.range(from, to)
                .mapToObj(number -> KeySpan.newBuilder()
                        .setStart(ByteString.copyFromUtf8(Integer.toString(number)))
                        .setEnd(ByteString.copyFrom(new byte[bytes]))
                        .build())
                .map(request -> client.rpc().call(address, WRITE, request, PATIENCE))
                .toList());
    }

    @Test
    void aTimerWaitsForOneRequestHoweverManyHaveCome() {
        write(first, 0, 20, 1).join();

        List<Integer> expected = new ArrayList<>();
        IntStream.range(0, 19).forEach(number -> expected.addAll(List.of(number, -1)));
        assertThat(events).startsWith(expected.toArray(Integer[]::new));
    }

    @Test
    void moreThanMayWaitIsReadLaterAndInOrder() {
        write(first, 0, 60, ClientLine.MAX_WAITING_BYTES / 10).join();

        assertThat(events.stream().filter(number -> number >= 0))
                .containsExactlyElementsOf(IntStream.range(0, 60).boxed().toList());
    }

    @Test
    void thoseThatAreHeldKeepTheirConnectionAndAreBegunLater() {
        server.rpc().holdClients(true);
        CompletableFuture<?> writes = write(first, 0, 20, ClientLine.MAX_WAITING_BYTES / 10);

        Futures.await(first.loop().after(OutboundConnection.CHECK_INTERVAL.multipliedBy(7)));
        assertThat(events).isEmpty();
        assertThat(server.rpc().clientBacklogNanos()).isZero();
        server.rpc().holdClients(false);

        assertThat(writes).succeedsWithin(PATIENCE);
    }

    @Test
    void aBacklogShowsUntilItHasEnded() {
        var backlogNanos = new AtomicLong();
        server.rpc().serve(LAST_WRITE, request -> {
            backlogNanos.set(server.rpc().clientBacklogNanos());
            return CompletableFuture.completedFuture(request);
        });

        first.loop()
                .submit(() -> {
                    var _ = send(first, 0, 20, 1);
                    return first.rpc().call(address, LAST_WRITE, KeySpan.getDefaultInstance(), PATIENCE);
                })
                .join();

        assertThat(backlogNanos.get()).isPositive();
        assertThat(server.rpc().clientBacklogNanos()).isZero();
    }

    @Test
    void aClientsRequestsDoNotWaitForAllOfAnothers() {
        write(first, 0, 1, 1).join();
        write(second, 1, 2, 1).join();
        var resumed = new CompletableFuture<Void>();
        server.loop().execute(resumed::join);
        List<CompletableFuture<?>> writes = List.of(write(first, 100, 150, 1), write(second, 200, 250, 1));
        for (ProcessEnvironment client : List.of(first, second)) {
            Futures.await(client.loop().after(Duration.ofMillis(1)));
        }
        Futures.complete(resumed);
        writes.forEach(CompletableFuture::join);

        assertThat(events).containsSubsequence(100, 249).containsSubsequence(200, 149);
    }
}
