package io.minitable.rpc.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test begins with a server that takes turns, and a writer whose socket waits for them. */
class WaitingSocketsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Method<KeySpan, KeySpan> URGENT =
            Method.live("test.urgent", KeySpan.parser(), KeySpan.parser());
    private static final Method<KeySpan, KeySpan> UNHURRIED =
            Method.live("test.unhurried", KeySpan.parser(), KeySpan.parser()).withUrgency(_ -> Urgency.NONE);
    private static final Method<KeySpan, KeySpan> READ =
            Method.live("test.read", KeySpan.parser(), KeySpan.parser()).withUrgency(_ -> Urgency.OVERTAKING);

    private final List<Throwable> halts = new CopyOnWriteArrayList<>();
    private final ProcessEnvironment server = newProcess();
    private final ProcessEnvironment writer = newProcess();
    private final ProcessEnvironment peer = newProcess();
    private String address;

    private ProcessEnvironment newProcess() {
        return ProcessEnvironment.start(
                NodeRef.getDefaultInstance(),
                Settings.defaults(),
                new SimpleMeterRegistry(),
                (_, cause) -> halts.add(cause));
    }

    @BeforeEach
    void beginTurns() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        server.listen(Address.parse(address).resolve());
        server.rpc().serve(URGENT, CompletableFuture::completedFuture);
        server.rpc().serve(UNHURRIED, CompletableFuture::completedFuture);
        server.rpc().serve(READ, CompletableFuture::completedFuture);
        for (int i = 0; i < 20; i++) {
            takeTurnsUntil(call(writer, UNHURRIED, 1));
        }
    }

    @AfterEach
    void close() {
        List.of(writer, peer, server).forEach(ProcessEnvironment::close);
        assertThat(halts).isEmpty();
    }

    private CompletableFuture<KeySpan> call(ProcessEnvironment from, Method<KeySpan, KeySpan> method, int bytes) {
        KeySpan request = KeySpan.newBuilder()
                .setStart(ByteString.copyFrom(new byte[bytes]))
                .build();
        return from.rpc().call(address, method, request, PATIENCE);
    }

    private void takeTurnsUntil(CompletableFuture<KeySpan> answer) {
        await().atMost(PATIENCE)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    CompletableFuture.runAsync(server.rpc()::readWaitingSockets, server.loop())
                            .join();
                    return answer.isDone();
                });
        assertThat(answer).isCompleted();
    }

    private CompletableFuture<KeySpan> overtakenCall() {
        CompletableFuture<KeySpan> answer = call(writer, UNHURRIED, 1);
        for (int i = 0; i < 20; i++) {
            var _ = Futures.await(call(peer, URGENT, 1));
        }
        assertThat(answer).isNotDone();
        return answer;
    }

    @Test
    void itsRequestsAreReadOnlyAtATurnAndAllOthersGoAhead() {
        takeTurnsUntil(overtakenCall());
    }

    @Test
    void itsReadsSoonTakeASocketThatNeedsNoTurn() {
        CompletableFuture<KeySpan> write = overtakenCall();
        var anyRead = new CompletableFuture<KeySpan>();

        await().atMost(PATIENCE).until(() -> {
            var _ = call(writer, UNHURRIED, 1);
            var _ = call(writer, READ, 1).thenAccept(anyRead::complete);
            return anyRead.isDone();
        });

        assertThat(write).isNotDone();
    }

    @Test
    void whatHasWaitedIsReadWhenTurnsEnd() {
        CompletableFuture<KeySpan> answer = overtakenCall();

        server.rpc().readAllPromptly();

        var _ = Futures.await(answer);
        var _ = Futures.await(call(writer, UNHURRIED, 1));
    }

    @Test
    void afterAnUrgentRequestTheNextOnesNeedNoTurn() {
        takeTurnsUntil(call(writer, URGENT, 1));

        var _ = Futures.await(call(writer, UNHURRIED, 1));
    }

    @Test
    void norDoThoseAfterALargeOne() {
        takeTurnsUntil(call(writer, UNHURRIED, 3_000_000));

        assertThat(Futures.await(call(writer, UNHURRIED, 3_000_000)).getStart()).hasSize(3_000_000);
    }
}
